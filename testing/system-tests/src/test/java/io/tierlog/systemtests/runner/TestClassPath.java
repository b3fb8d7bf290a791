package io.tierlog.systemtests.runner;

import io.tierlog.cli.TierlogCommand;
import io.tierlog.cli.node.JvmOptions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/** The class path of the test JVMs, which their nodes inherit, and a class data archive that saves CPU time at each start. */
final class TestClassPath implements Closeable {
    private final Path directory;
    private final List<String> jars = new ArrayList<>();
    private final List<String> testDirectories = new ArrayList<>();
    private final List<String> archiveOptions = new ArrayList<>();

    /** Packs the modules on this JVM's class path into {@code directory}, because an archive has only classes from jars. */
    TestClassPath(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
            Path path = Path.of(entry).toAbsolutePath();
            if (path.endsWith("test-classes")) {
                testDirectories.add(path.toString());
            } else {
                jars.add(Files.isDirectory(path) ? createJar(path) : entry);
            }
        }
    }

    List<String> createJavaCommand() {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                String.join(
                        File.pathSeparator,
                        Stream.concat(jars.stream(), testDirectories.stream()).toList())));
        command.addAll(archiveOptions);
        return command;
    }

    /** Archives the classes that the processes of {@code tierlog demo} load. */
    void createArchive(List<String> commandPrefix) throws IOException, InterruptedException {
        String listOption = "-XX:DumpLoadedClassList=" + directory.resolve("%p.classlist");
        ProcessBuilder demo = new ProcessBuilder(createJavaCommand());
        demo.command().addAll(List.of(listOption, TierlogCommand.class.getName(), "demo"));
        demo.command().addAll(0, commandPrefix);
        demo.environment().putAll(TestCluster.NODE_ENVIRONMENT);
        demo.environment().merge(JvmOptions.EXTRA_OPTIONS_VARIABLE, " " + listOption, String::concat);
        Programs.runProgram(demo, "").requireSuccess();

        Set<String> entries = new LinkedHashSet<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".classlist")).toList()) {
                // An id is unique only within one list, and a killed process can leave an incomplete last line.
                List<String> lines = Files.readAllLines(file);
                lines.stream()
                        .limit(lines.size() - 1L)
                        .filter(line -> !line.contains(" source: "))
                        .forEach(line -> entries.add(line.replaceFirst(" id: \\d+$", "")));
            }
        }
        String archiveOption = "-XX:SharedArchiveFile=" + directory.resolve("classes.jsa");
        ProcessBuilder dump = new ProcessBuilder(
                createJavaCommand().getFirst(),
                "-Xshare:dump",
                "-XX:TieredStopAtLevel=1",
                "-XX:SharedClassListFile=" + Files.write(directory.resolve("classes.txt"), entries),
                archiveOption,
                "-cp",
                String.join(File.pathSeparator, jars));
        dump.command().addAll(0, commandPrefix);
        Programs.runProgram(dump, "").requireSuccess();
        // A JVM would report on stdout that it cannot use the archived module graph, or an archive of another class
        // path.
        archiveOptions.addAll(List.of(archiveOption, "-Xlog:cds=off", "-Xlog:aot=off"));
    }

    @Override
    public void close() throws IOException {
        Utils.delete(directory.toFile());
    }

    private String createJar(Path classDirectory) throws IOException {
        String jar = directory
                .resolve(classDirectory.getParent().getParent().getFileName() + ".jar")
                .toString();
        int exitCode = ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(System.out, System.err, "-c0Mf", jar, "-C", classDirectory.toString(), ".");
        if (exitCode != 0) {
            throw new IOException("jar exited with code %d for classDirectory=%s".formatted(exitCode, classDirectory));
        }
        return jar;
    }
}
