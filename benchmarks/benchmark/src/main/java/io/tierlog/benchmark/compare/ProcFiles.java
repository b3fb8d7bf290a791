package io.tierlog.benchmark.compare;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;

/** Reads Linux's process and CPU statistics. */
final class ProcFiles {
    private static final double CLOCK_TICKS_PER_SECOND = 100;

    private ProcFiles() {}

    static String readText(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns a field of {@code /proc/PID/status}, or nothing if the process has ended. */
    static Optional<String> readStatusField(long pid, String name) {
        try {
            return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
                    .filter(line -> line.startsWith(name + ":"))
                    .map(line -> line.substring(name.length() + 1).strip())
                    .findFirst();
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    static long readResidentBytes(long pid) {
        return readStatusField(pid, "VmRSS")
                .map(value -> Long.parseLong(value.split(" ")[0]) << 10)
                .orElse(0L);
    }

    /** Returns the CPU time of the whole machine that was not idle, time stolen by the hypervisor included. */
    static double readBusyCpuSeconds() {
        // user, nice, system, irq, softirq and steal
        return sumCpuSeconds(1, 2, 3, 6, 7, 8);
    }

    /** Returns the time for which the hypervisor did not run this machine's runnable CPUs. */
    static double readStealSeconds() {
        return sumCpuSeconds(8);
    }

    private static double sumCpuSeconds(int... fieldIndexes) {
        String[] fields = readText(Path.of("/proc/stat"))
                .lines()
                .findFirst()
                .orElseThrow()
                .split(" +");
        return IntStream.of(fieldIndexes)
                        .mapToLong(index -> Long.parseLong(fields[index]))
                        .sum()
                / CLOCK_TICKS_PER_SECOND;
    }
}
