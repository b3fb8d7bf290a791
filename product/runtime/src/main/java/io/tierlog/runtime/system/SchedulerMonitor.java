package io.tierlog.runtime.system;

import io.tierlog.common.Histogram;
import io.tierlog.common.Metrics;
import io.tierlog.common.io.EventLoop;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records, on Linux, for how long in each second the kernel left the monitored threads in its run queue, and the
 * hypervisor left this process's CPUs waiting. The samples are taken on one event loop.
 */
public final class SchedulerMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(SchedulerMonitor.class);
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    /** The unit of /proc/stat. */
    private static final long CLOCK_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final Pattern STEAL_TICKS = Pattern.compile("^cpu(\\d+)(?: \\d+){7} (\\d+)", Pattern.MULTILINE);
    private static final Pattern AFFINITY_MASK = Pattern.compile("^Cpus_allowed:\\s+(\\S+)", Pattern.MULTILINE);

    private final Path procDirectory;
    private final Histogram runQueueDelay;
    private final Histogram stealTime;
    private final List<Path> schedstatFiles = new CopyOnWriteArrayList<>();
    private final Map<String, Long> previousNanos = new HashMap<>();

    SchedulerMonitor(Path procDirectory, Metrics metrics) {
        this.procDirectory = procDirectory;
        runQueueDelay = metrics.createHistogram(
                "shard_run_queue_seconds", "Time in each second for which a shard's thread waited for a CPU");
        stealTime = metrics.createHistogram(
                "cpu_steal_seconds", "Time in each second for which a CPU of this process waited for the hypervisor");
    }

    /** Samples the threads of {@code shardLoops} on {@code samplingLoop}. Without /proc, the histograms stay empty. */
    public static void start(EventLoop samplingLoop, List<EventLoop> shardLoops, Metrics metrics) {
        SchedulerMonitor monitor = new SchedulerMonitor(Path.of("/proc"), metrics);
        shardLoops.forEach(loop -> loop.execute(monitor::addCurrentThread));
        samplingLoop.execute(() -> monitor.sampleRepeatedly(samplingLoop));
    }

    void addCurrentThread() {
        try {
            schedstatFiles.add(procDirectory.resolve("thread-self/schedstat").toRealPath());
        } catch (IOException e) {
            LOG.debug("The run queue of this thread is not measured", e);
        }
    }

    void takeSample() throws IOException {
        Matcher mask = AFFINITY_MASK.matcher(Files.readString(procDirectory.resolve("self/status")));
        BigInteger allowedCpus = mask.find() ? new BigInteger(mask.group(1).replace(",", ""), 16) : BigInteger.ZERO;
        Matcher cpu = STEAL_TICKS.matcher(Files.readString(procDirectory.resolve("stat")));
        while (cpu.find()) {
            if (allowedCpus.testBit(Integer.parseInt(cpu.group(1)))) {
                recordGrowth(stealTime, cpu.group(1), Long.parseLong(cpu.group(2)) * CLOCK_TICK_NANOS);
            }
        }
        for (Path file : schedstatFiles) {
            // The fields are the run time, the run queue time and the number of time slices.
            String[] fields = Files.readString(file).split(" ", 3);
            recordGrowth(runQueueDelay, file.toString(), Long.parseLong(fields[1]));
        }
    }

    private void recordGrowth(Histogram histogram, String counterName, long totalNanos) {
        Long previous = previousNanos.put(counterName, totalNanos);
        if (previous != null) {
            histogram.recordDuration(totalNanos - previous);
        }
    }

    private void sampleRepeatedly(EventLoop loop) {
        try {
            takeSample();
        } catch (IOException | RuntimeException e) {
            // A failed sample must not stop the node, and a later one may succeed, for example with free descriptors.
            LOG.debug("Cannot read the scheduler's statistics", e);
            previousNanos.clear();
        }
        loop.schedule(SAMPLE_INTERVAL, () -> sampleRepeatedly(loop));
    }
}
