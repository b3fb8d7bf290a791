package io.tierlog.benchmark.compare;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The CPU time of the threads of some processes since its construction. Threads that have ended do not count. */
final class ThreadCpuCounter {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadCpuCounter.class);

    private record ThreadTime(String pool, double seconds) {}

    private final List<ProcessHandle> processes;
    private final Map<Path, ThreadTime> initialTimes;

    ThreadCpuCounter(List<ProcessHandle> processes) {
        this.processes = processes;
        initialTimes = readThreadTimes();
    }

    /** A pool is the threads whose names differ only in a numeric suffix. */
    Map<String, Double> sampleSecondsByPool() {
        Map<String, Double> secondsByPool = new TreeMap<>();
        readThreadTimes().forEach((thread, time) -> {
            ThreadTime initialTime = initialTimes.get(thread);
            secondsByPool.merge(
                    time.pool(), time.seconds() - (initialTime == null ? 0 : initialTime.seconds()), Double::sum);
        });
        return secondsByPool;
    }

    private Map<Path, ThreadTime> readThreadTimes() {
        Map<Path, ThreadTime> times = new HashMap<>();
        for (ProcessHandle process : processes) {
            try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
                threads.forEach(thread -> readThreadTime(thread, times));
            } catch (IOException | UncheckedIOException e) {
                LOG.debug("The process with pid={} has ended", process.pid(), e);
            }
        }
        return times;
    }

    private static void readThreadTime(Path thread, Map<Path, ThreadTime> times) {
        try {
            String pool = Files.readString(thread.resolve("comm")).replaceFirst("[-#\\d\\s]+$", "");
            String runNanos = Files.readString(thread.resolve("schedstat")).split(" ", 2)[0];
            times.put(thread, new ThreadTime(pool, Long.parseLong(runNanos) / 1e9));
        } catch (IOException e) {
            LOG.debug("The thread {} has ended", thread, e);
        }
    }
}
