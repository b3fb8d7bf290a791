package io.tierlog.benchmark.measure;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimelineTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void attributesLatencyToTheScheduledIntervalAndCountsUnsentRecords() {
        Timeline timeline = new Timeline(1, 1000);
        timeline.recordDeliveries(12_000 * MILLISECOND, LongList.of(9000 * MILLISECOND, 11_990 * MILLISECOND), 2000, 0);
        timeline.recordUnsent(25_000 * MILLISECOND, 4000 * MILLISECOND);
        LoadResult result = timeline.getResult(0, 30, List.of());
        assertThat(result.intervals().get(0).p99Ms()).isBetween(3000.0, 3030.0);
        assertThat(result.intervals().get(1).p99Ms()).isBetween(10.0, 10.1);
        assertThat(result.intervals().get(2).p99Ms()).isBetween(4000.0, 4040.0);
        assertThat(result.unsentCount()).isEqualTo(1);
    }

    @Test
    void excludesIdleTimeFromTheGap() {
        GapTracker tracker = new GapTracker();
        tracker.recordDelivery(0, MILLISECOND);
        assertThat(tracker.recordDelivery(9000 * MILLISECOND, 9005 * MILLISECOND))
                .isEqualTo(5 * MILLISECOND);
    }

    @Test
    void findsTheGapWhenTheOldestRecordIsDeliveredLast() {
        GapTracker tracker = new GapTracker();
        tracker.recordDelivery(0, MILLISECOND);
        tracker.recordDelivery(2900 * MILLISECOND, 3000 * MILLISECOND);
        assertThat(tracker.recordDelivery(1000 * MILLISECOND, 3010 * MILLISECOND))
                .isEqualTo(2000 * MILLISECOND);
    }

    @Test
    void distinguishesAGrowingUploadBacklogFromASawtooth() {
        assertThat(summarizeBacklog(index -> index % 3 * 5000L).growing()).isFalse();
        assertThat(summarizeBacklog(index -> index % 3 * 5000L + index * 1000L).growing())
                .isTrue();
    }

    private static UploadLag summarizeBacklog(IntFunction<Long> getBacklogBytes) {
        return UploadLag.summarizeSamples(
                IntStream.range(0, 30)
                        .mapToObj(index -> new UploadLag.Sample(0, getBacklogBytes.apply(index), 0, index * 5000L))
                        .toList(),
                1000);
    }
}
