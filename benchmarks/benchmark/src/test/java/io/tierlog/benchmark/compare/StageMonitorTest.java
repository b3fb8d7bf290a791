package io.tierlog.benchmark.compare;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Histogram;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StageMonitorTest {
    @Test
    void combinesTheGrowthOfAllBrokersAcrossARestart() {
        Map<String, long[]> totalCounts = new HashMap<>();
        StageMonitor.addGrowth(totalCounts, parsePutStage(500, 100), parsePutStage(590, 100));
        StageMonitor.addGrowth(totalCounts, parsePutStage(500, 0), parsePutStage(0, 10));

        Map<String, Double> percentiles = StageMonitor.computePercentiles(totalCounts);
        assertThat(percentiles).hasSize(2);
        assertThat(percentiles.get("stage put p50")).isBetween(25.0, 30.0);
        assertThat(percentiles.get("stage put p99")).isEqualTo(195);
    }

    @Test
    void omitsHistogramsWithOtherBuckets() {
        assertThat(StageMonitor.parseBucketCounts("""
                tierlog_wal_sync_seconds_bucket{le="0.001"} 1
                tierlog_wal_sync_seconds_bucket{le="+Inf"} 2
                """)).isEmpty();
    }

    private static Map<String, long[]> parsePutStage(long countAt30Ms, long countAt200Ms) {
        String line = "tierlog_produce_stage_seconds_bucket{stage=\"put\",le=\"%s\"} %d\n";
        StringBuilder text = new StringBuilder();
        for (Duration bound : Histogram.UPPER_BOUNDS) {
            long count = (bound.toMillis() >= 30 ? countAt30Ms : 0) + (bound.toMillis() >= 200 ? countAt200Ms : 0);
            text.append(line.formatted(bound.toNanos() / 1e9, count));
        }
        return StageMonitor.parseBucketCounts(text + line.formatted("+Inf", countAt30Ms + countAt200Ms));
    }
}
