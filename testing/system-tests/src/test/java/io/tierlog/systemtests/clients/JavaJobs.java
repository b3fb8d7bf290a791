package io.tierlog.systemtests.clients;

import io.tierlog.systemtests.harness.Programs;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The jobs in {@code src/test/resources/clients}, which need the jars of a framework. */
final class JavaJobs {
    private JavaJobs() {}

    /** Compiles {@code className} into {@code directory}, with the jars of a profile of external-jars.xml, and returns its process. */
    static ProcessBuilder createProcess(String className, String profile, Path directory, String... jvmOptions)
            throws IOException, InterruptedException {
        Path binDirectory = Path.of(System.getProperty("java.home"), "bin");
        String classPath = Programs.TOOLS_DIRECTORY.resolve("maven/" + profile + "/*") + File.pathSeparator + directory;
        Programs.runProgram(
                        "",
                        binDirectory.resolve("javac").toString(),
                        "-proc:none",
                        "-cp",
                        classPath,
                        "-d",
                        directory.toString(),
                        "src/test/resources/clients/" + className + ".java")
                .requireSuccess();
        ProcessBuilder builder = new ProcessBuilder(
                binDirectory.resolve("java").toString(),
                "-Xmx768m",
                "-XX:TieredStopAtLevel=1",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-Djava.io.tmpdir=" + directory);
        builder.command().addAll(List.of(jvmOptions));
        builder.command().addAll(List.of("-cp", classPath, className));
        return builder;
    }
}
