package io.tierlog.link;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;

/** The end offsets of partitions in one cluster, at {@code timeNanos}. */
record EndOffsets(ClusterClient cluster, Map<TopicPartition, Long> offsets, long timeNanos) {
    /** Partitions that have not grown for this long count as having no producer. */
    private static final Duration QUIET_PERIOD = Duration.ofSeconds(2);

    static EndOffsets fetchOffsets(ClusterClient cluster, Collection<TopicPartition> partitions) {
        return new EndOffsets(
                cluster, cluster.fetchEndOffsets(partitions, IsolationLevel.READ_UNCOMMITTED), System.nanoTime());
    }

    long getOffset(TopicPartition partition) {
        return Objects.requireNonNull(offsets.get(partition));
    }

    void awaitQuietPeriod() {
        try {
            Thread.sleep(QUIET_PERIOD.minusNanos(System.nanoTime() - timeNanos));
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    /** Returns a partition whose end has changed since. */
    Optional<TopicPartition> findChangedPartition() {
        return findDifference(cluster.fetchEndOffsets(offsets.keySet(), IsolationLevel.READ_UNCOMMITTED));
    }

    /** Returns a partition in which a transaction is open below the end. */
    Optional<TopicPartition> findOpenTransaction() {
        return cluster.fetchEndOffsets(offsets.keySet(), IsolationLevel.READ_COMMITTED).entrySet().stream()
                .filter(entry -> entry.getValue() < getOffset(entry.getKey()))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Returns how many offsets lie between {@code positions} and these ends. */
    long countRemainingOffsets(ToLongFunction<TopicPartition> positions) {
        return offsets.entrySet().stream()
                .mapToLong(entry -> Math.max(0, entry.getValue() - positions.applyAsLong(entry.getKey())))
                .sum();
    }

    Optional<TopicPartition> findDifference(Map<TopicPartition, Long> otherOffsets) {
        return offsets.keySet().stream()
                .filter(partition -> !Objects.equals(offsets.get(partition), otherOffsets.get(partition)))
                .findFirst();
    }
}
