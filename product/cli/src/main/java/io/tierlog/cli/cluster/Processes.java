package io.tierlog.cli.cluster;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds command lines for child processes, and signals them. */
public final class Processes {
    private Processes() {}

    /** Returns the command that runs {@code tierlog arguments} on this JVM's own runtime and class path. */
    public static List<String> createTierlogCommand(List<String> jvmOptions, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions);
        command.add("-cp");
        command.add(Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator)));
        command.add("io.tierlog.cli.TierlogCommand");
        command.addAll(arguments);
        return command;
    }

    /** Wraps {@code command} so that it outlives the terminal. macOS has no setsid. */
    static List<String> detachCommand(List<String> command) {
        String wrapper = System.getProperty("os.name").equals("Linux") ? "setsid" : "nohup";
        return Stream.concat(Stream.of(wrapper), command.stream()).toList();
    }

    /** Sends {@code signalName}, such as STOP or CONT, and returns whether the process still existed. */
    public static boolean sendSignal(long pid, String signalName) throws IOException, InterruptedException {
        return new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", signalName, Long.toString(pid))
                        .redirectError(Redirect.DISCARD)
                        .start()
                        .waitFor()
                == 0;
    }

    /**
     * Runs {@code command} when this JVM ends, even by SIGKILL. Closing the result cancels it. A detached shell waits for
     * the end of a pipe that only this JVM holds open.
     */
    public static Closeable runAfterExit(List<String> command) throws IOException {
        List<String> shellCommand = new ArrayList<>(List.of("sh", "-c", "read -r cancellation || exec \"$@\"", "sh"));
        shellCommand.addAll(command);
        Process watchdog = new ProcessBuilder(detachCommand(shellCommand))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        return () -> {
            try (var pipe = watchdog.getOutputStream()) {
                pipe.write('\n');
            }
            watchdog.onExit().join();
        };
    }
}
