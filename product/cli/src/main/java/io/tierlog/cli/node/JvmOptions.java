package io.tierlog.cli.node;

import com.sun.management.OperatingSystemMXBean;
import io.tierlog.cli.support.CommandException;
import io.tierlog.common.config.NodeConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The JVM options of every long-running process, for {@code bin/tierlog} and for the local cluster launcher. */
public final class JvmOptions {
    /** Overrides the memory of a broker or a reader, heap and direct memory together. */
    public static final String BROKER_MEMORY_VARIABLE = "TIERLOG_JAVA_BROKER_MEMORY_MIB";

    /** Options separated by white space. They come last, so they take precedence. */
    public static final String EXTRA_OPTIONS_VARIABLE = "TIERLOG_JAVA_OPTIONS";

    private static final long DEFAULT_BROKER_MEMORY_MIB = 4096;
    private static final long MIN_BROKER_MEMORY_MIB = 512;

    private static final List<String> COMMON_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            // Netty then does not zero a new pool chunk, which it allocates under a lock that the shards need too.
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "-Dio.netty.tryReflectionSetAccessible=true",
            "-XX:+UseG1GC",
            // Far below the failure detector's timeout and the latency target.
            "-XX:MaxGCPauseMillis=20",
            "-XX:+ExitOnOutOfMemoryError",
            // The memory-mapped counter file can block a safepoint for as long as the disk is busy.
            "-XX:+PerfDisableSharedMem",
            "-Dio.netty.leakDetection.level=disabled");

    private final Map<String, String> environment;

    public JvmOptions(Map<String, String> environment) {
        this.environment = environment;
    }

    /** Prints the options for the {@code tierlog} command line in {@code arguments}. */
    public static void main(String[] arguments) {
        JvmOptions options = new JvmOptions(System.getenv());
        try {
            System.out.println(String.join(
                    " ",
                    options.isBrokerCommand(arguments) ? options.getBrokerOptions(1) : options.getDefaultOptions()));
        } catch (CommandException failure) {
            System.err.println("tierlog: " + failure.getMessage());
            System.exit(1);
        }
    }

    /** Returns the options of one of {@code brokerCount} brokers and readers that share this machine. */
    public List<String> getBrokerOptions(int brokerCount) {
        long machineMemoryMib =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        long memoryMib = chooseBrokerMemoryMib(machineMemoryMib, brokerCount);
        // The tail cache, the read cache and the network buffers are direct memory.
        long heapMib = memoryMib * 3 / 8;
        return combineOptions(
                "-Xms" + heapMib + "m",
                "-Xmx" + heapMib + "m",
                "-XX:MaxDirectMemorySize=" + (memoryMib - heapMib) + "m");
    }

    /** Returns the options of a controller, the local store or a tool. Their heap grows only as needed. */
    public List<String> getDefaultOptions() {
        return combineOptions("-Xms128m", "-Xmx2g");
    }

    /** The brokers get at most 60% of the machine; the rest is for other processes and the page cache. */
    long chooseBrokerMemoryMib(long machineMemoryMib, int brokerCount) {
        String override = environment.get(BROKER_MEMORY_VARIABLE);
        if (override == null) {
            return Math.clamp(machineMemoryMib * 3 / 5 / brokerCount, MIN_BROKER_MEMORY_MIB, DEFAULT_BROKER_MEMORY_MIB);
        }
        if (!override.strip().matches("\\d{1,9}") || Long.parseLong(override.strip()) < MIN_BROKER_MEMORY_MIB) {
            throw new CommandException("%s must be a number of at least %d, but is '%s'"
                    .formatted(BROKER_MEMORY_VARIABLE, MIN_BROKER_MEMORY_MIB, override));
        }
        return Long.parseLong(override.strip());
    }

    private List<String> combineOptions(String... memoryOptions) {
        List<String> options = new ArrayList<>(COMMON_OPTIONS);

        if (hasTransparentHugePages()) {
            // A collection that copies into untouched 4 KiB pages takes several times as long on a virtual machine.
            options.add("-XX:+UseTransparentHugePages");
        }
        options.addAll(List.of(memoryOptions));
        Pattern.compile("\\s+")
                .splitAsStream(environment.getOrDefault(EXTRA_OPTIONS_VARIABLE, ""))
                .filter(option -> !option.isEmpty())
                .forEach(options::add);
        return options;
    }

    private static boolean hasTransparentHugePages() {
        try {
            return !Files.readString(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
                    .contains("[never]");
        } catch (IOException _) {
            return false;
        }
    }

    /** Reads the arguments without the command line parser and the logger, which would delay each start by 0.3 s. */
    boolean isBrokerCommand(String... arguments) {
        if (!arguments[0].equals("server")) {
            return false;
        }
        try {
            Path configFile = arguments.length == 1
                    ? null
                    : Path.of(arguments[arguments.length - 1].replaceFirst("^--config=", ""));
            return NodeConfig.load(configFile, environment).role() != NodeConfig.Role.CONTROLLER;
        } catch (RuntimeException _) {
            // The command itself reports the wrong usage or the invalid configuration.
            return false;
        }
    }
}
