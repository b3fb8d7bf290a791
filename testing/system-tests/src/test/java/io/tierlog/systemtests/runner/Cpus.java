package io.tierlog.systemtests.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** CPU affinity and load on Linux. On another system, no process is pinned and no load is known. */
final class Cpus {
    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
    private static final int MAX_CPU_COUNT = 8192;

    private Cpus() {}

    /** Returns the indexes of the CPUs in this process's affinity mask. */
    static List<Integer> listAllowedCpus() throws IOException {
        if (!IS_LINUX) {
            return IntStream.range(0, Runtime.getRuntime().availableProcessors())
                    .boxed()
                    .toList();
        }
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line -> Stream.of(line.split("\\s+")[1].split(",")))
                .map(range -> List.of(range.split("-")))
                .flatMap(bounds -> IntStream.rangeClosed(
                                Integer.parseInt(bounds.getFirst()), Integer.parseInt(bounds.getLast()))
                        .boxed())
                .toList();
    }

    /** Returns the command prefix that runs a program on {@code cpus}, in its own scheduler autogroup like each node. */
    static List<String> createPinningPrefix(Collection<Integer> cpus) {
        return IS_LINUX
                ? List.of(
                        "setsid",
                        "taskset",
                        "-c",
                        cpus.stream().map(String::valueOf).collect(Collectors.joining(",")))
                : List.of();
    }

    /** Returns, by CPU index, the seconds since boot that a CPU was idle or ran processes of a low priority. */
    static double[] readIdleSeconds() throws IOException {
        double[] idleSeconds = new double[MAX_CPU_COUNT];
        for (String line : IS_LINUX ? Files.readAllLines(Path.of("/proc/stat")) : List.<String>of()) {
            // cpuN user nice system idle iowait, in hundredths of a second.
            String[] fields = line.split(" ");
            int cpu = fields[0].matches("cpu\\d+") ? Integer.parseInt(fields[0].substring(3)) : idleSeconds.length;
            if (cpu < idleSeconds.length) {
                idleSeconds[cpu] =
                        (Long.parseLong(fields[2]) + Long.parseLong(fields[4]) + Long.parseLong(fields[5])) / 100.0;
            }
        }
        return idleSeconds;
    }
}
