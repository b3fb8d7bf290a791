package io.tierlog.benchmark.load;

import io.tierlog.benchmark.measure.Timeline;
import io.tierlog.benchmark.records.KeySpace;
import io.tierlog.benchmark.records.RecordFactory;
import io.tierlog.benchmark.verify.Verifier;
import io.tierlog.benchmark.verify.Violations;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;

/** The state that the producers and consumers of one generator share. Thread-safe. */
final class LoadContext {
    private static final int POOL_SECONDS = 10;

    /** Arrivals are scheduled at {@code rate} in [startNanos, endNanos). */
    record Phase(double rate, long startNanos, long endNanos, boolean discardsBacklog) {}

    final LoadConfig config;
    final KeySpace keySpace;
    final RecordFactory recordFactory;
    final Violations violations = new Violations();
    final Verifier verifier;
    final Timeline timeline;
    final LongAdder scheduledCount = new LongAdder();
    final LongAdder acknowledgedCount = new LongAdder();
    /** Records that were discarded before they were sent, or that failed. */
    final LongAdder abandonedCount = new LongAdder();
    /** The sum over all consumer sets. */
    final LongAdder deliveredCount = new LongAdder();

    volatile Phase phase = new Phase(1, 0, 0, false);
    volatile boolean closed;

    private final List<ArrivalSchedule> schedules = new CopyOnWriteArrayList<>();

    LoadContext(LoadConfig config) {
        this.config = config;
        keySpace = config.createKeySpace();
        recordFactory = new RecordFactory(
                new SplittableRandom().nextLong(),
                config.getRecordBytes(),
                config.isIncompressible(),
                config.getRate() * config.getRecordBytes() * POOL_SECONDS);
        verifier = new Verifier(
                keySpace,
                recordFactory.getRunId(),
                config.getPartitionCount(),
                config.getConsumerSetCount(),
                violations);
        timeline = new Timeline(config.getConsumerSetCount(), config.getSegmentBytes());
    }

    ArrivalSchedule createSchedule(int[] keyIndexes) {
        ArrivalSchedule schedule = new ArrivalSchedule(this, keyIndexes);
        schedules.add(schedule);
        return schedule;
    }

    void recordAcknowledgement(int keyIndex, int checksum, long offset, long scheduledNanos) {
        timeline.recordAcknowledgement(scheduledNanos, timeline.getNanos());
        verifier.recordAcknowledgement(keyIndex, checksum, offset);
        acknowledgedCount.increment();
    }

    void recordUnsent(long scheduledNanos, long waitedNanos) {
        timeline.recordUnsent(scheduledNanos, waitedNanos);
        abandonedCount.increment();
    }

    void recordFailure(int keyIndex, String cause) {
        violations.add("Send failed: %s (keyIndex=%d, partition=%d)"
                .formatted(cause, keyIndex, keySpace.getPartition(keyIndex)));
        abandonedCount.increment();
    }

    /** Returns whether the phase has ended, and each of its records is either abandoned or acknowledged and delivered. */
    boolean isDrained() {
        return schedules.stream().allMatch(ArrivalSchedule::isExhausted)
                && scheduledCount.sum() == acknowledgedCount.sum() + abandonedCount.sum()
                && deliveredCount.sum() >= acknowledgedCount.sum() * config.getConsumerSetCount();
    }
}
