package io.tierlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Histogram;
import io.tierlog.common.Metrics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchedulerMonitorTest {
    @TempDir
    Path procDirectory;

    @Test
    void recordsTheGrowthForItsThreadsAndAllowedCpus() throws IOException {
        Metrics metrics = new Metrics();
        SchedulerMonitor monitor = new SchedulerMonitor(procDirectory, metrics);
        writeFile("self/status", "Name:\tjava\nCpus_allowed:\t00000002,00000001\nCpus_allowed_list:\t0,33\n");
        writeCounters(5_000, 100);
        monitor.addCurrentThread();
        monitor.takeSample();
        writeCounters(7_005_000, 103);
        monitor.takeSample();

        assertThat(metrics.createHistogram("shard_run_queue_seconds", "").getSumNanos())
                .isEqualTo(7_000_000);
        Histogram stealTime = metrics.createHistogram("cpu_steal_seconds", "");
        assertThat(Arrays.stream(stealTime.getBucketCounts()).sum()).isEqualTo(2);
        assertThat(stealTime.getSumNanos()).isEqualTo(60_000_000);
    }

    private void writeCounters(long runQueueNanos, long stealTicks) throws IOException {
        writeFile("thread-self/schedstat", "123 %d 9\n".formatted(runQueueNanos));
        writeFile(
                "stat",
                "cpu  X\ncpu0 X\ncpu1 X\ncpu33 X\nctxt 1\n".replace("X", "1 2 3 4 5 6 7 " + stealTicks + " 0 0"));
    }

    private void writeFile(String name, String content) throws IOException {
        Path file = procDirectory.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, content);
    }
}
