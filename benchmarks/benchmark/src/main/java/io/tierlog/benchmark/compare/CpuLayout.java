package io.tierlog.benchmark.compare;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The CPUs of a comparison. Each broker has a contiguous range, and the hyperthread siblings of its CPUs stay idle.
 *
 * @param supportCpus the CPUs of the controllers and the store, in {@code taskset} syntax like the others
 */
record CpuLayout(List<String> brokerCpus, String supportCpus, String generatorCpus) {

    private static final int SUPPORT_CPU_COUNT = 3;

    /** Divides the CPUs that this process may use. */
    static CpuLayout detectLayout(int brokerCount, int cpusPerBroker) {
        return divideCpus(
                parseCpuList(readAllowedCpus()),
                cpu -> parseCpuList(ProcFiles.readText(
                        Path.of("/sys/devices/system/cpu/cpu" + cpu + "/topology/thread_siblings_list"))),
                brokerCount,
                cpusPerBroker);
    }

    int getBrokerCount() {
        return brokerCpus.size();
    }

    static String readAllowedCpus() {
        return ProcFiles.readStatusField(ProcessHandle.current().pid(), "Cpus_allowed_list")
                .orElseThrow();
    }

    static CpuLayout divideCpus(
            List<Integer> allowedCpus, IntFunction<List<Integer>> getSiblings, int brokerCount, int cpusPerBroker) {
        NavigableSet<Integer> freeCpus = new TreeSet<>(allowedCpus);
        String shortage =
                "The allowed CPUs %s do not suffice for %d brokers with %d CPUs each, %d CPUs for controllers and store, and the generator"
                        .formatted(allowedCpus, brokerCount, cpusPerBroker, SUPPORT_CPU_COUNT);
        List<String> brokerCpus = new ArrayList<>();
        for (int index = 0; index < brokerCount; index++) {
            int firstCpu = freeCpus.stream()
                    .filter(cpu -> freeCpus.subSet(cpu, cpu + cpusPerBroker).size() == cpusPerBroker)
                    .findFirst()
                    .orElseThrow(() -> new IllegalStateException(shortage));
            IntStream.range(firstCpu, firstCpu + cpusPerBroker)
                    .forEach(cpu -> freeCpus.removeAll(getSiblings.apply(cpu)));
            brokerCpus.add(firstCpu + "-" + (firstCpu + cpusPerBroker - 1));
        }
        List<Integer> supportCpus = freeCpus.stream().limit(SUPPORT_CPU_COUNT).toList();
        supportCpus.forEach(cpu -> freeCpus.removeAll(getSiblings.apply(cpu)));
        if (freeCpus.isEmpty()) {
            throw new IllegalStateException(shortage);
        }
        return new CpuLayout(brokerCpus, formatCpuList(supportCpus), formatCpuList(freeCpus));
    }

    /** Parses a list such as {@code 0-3,8}. */
    static List<Integer> parseCpuList(String text) {
        return Arrays.stream(text.strip().split(","))
                .map(range -> range.split("-"))
                .flatMap(bounds -> IntStream.rangeClosed(
                                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                        .boxed())
                .toList();
    }

    private static String formatCpuList(Collection<Integer> cpus) {
        return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
