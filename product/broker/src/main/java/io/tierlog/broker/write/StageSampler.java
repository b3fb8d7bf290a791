package io.tierlog.broker.write;

import io.tierlog.common.Histogram;
import io.tierlog.common.Metrics;
import io.tierlog.common.ProduceStage;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import org.jspecify.annotations.Nullable;

/** Times the append and the replication of every 16th batch that arrives on one event loop. Owned by that loop. */
public final class StageSampler {
    private static final int SAMPLE_DISTANCE = 16;

    /** One timed batch. It moves to the partition's shard with its operation. */
    public final class Sample implements OffsetWaiters.Callback {
        private long stageStartNanos = clock.getMonotonicNanos();

        void onAppended() {
            endStage(appendDurations);
        }

        @Override
        public void onReached() {
            endStage(replicationDurations);
        }

        @Override
        public void onFailed(RequestException failure) {}

        private void endStage(Histogram durations) {
            long nowNanos = clock.getMonotonicNanos();
            durations.recordDurations(nowNanos - stageStartNanos, SAMPLE_DISTANCE);
            stageStartNanos = nowNanos;
        }
    }

    private final Clock clock;
    private final Histogram appendDurations;
    private final Histogram replicationDurations;
    private long batchCount;

    public StageSampler(Clock clock, Metrics metrics) {
        this.clock = clock;
        this.appendDurations = ProduceStage.APPEND.createHistogram(metrics);
        this.replicationDurations = ProduceStage.REPLICATION.createHistogram(metrics);
    }

    /** Counts the arrival of a batch, and returns null unless it is timed. */
    public @Nullable Sample sampleArrival() {
        return batchCount++ % SAMPLE_DISTANCE == 0 ? new Sample() : null;
    }
}
