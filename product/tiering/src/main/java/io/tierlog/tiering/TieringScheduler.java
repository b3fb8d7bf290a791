package io.tierlog.tiering;

import io.tierlog.common.Metrics;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Slices;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.storage.LocalLog;
import io.tierlog.tiering.pressure.DiskMonitor;
import io.tierlog.tiering.read.ColdReads;
import io.tierlog.tiering.read.PeerReader;
import io.tierlog.tiering.retention.LocalEviction;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides when the replicas of one shard re-examine their state: after a change, or at a deadline in cluster time. An idle
 * replica costs nothing. Owned by the shard's event loop.
 */
final class TieringScheduler implements ShardTiering {
    /** How long changes of the logs are collected, which keeps tiering off the hot path. */
    private static final Duration LOG_CHANGE_DELAY = Duration.ofMillis(20);

    /**
     * Under load every log changes within {@link #LOG_CHANGE_DELAY}. Each round evaluates a part of them in the order of
     * their changes, and reaches any of them within this many rounds. See journal/ingest-rates.md.
     */
    private static final int MAX_LOG_CHANGE_ROUNDS = 10;

    private static final int MIN_REPLICAS_PER_ROUND = 32;

    private record Deadline(long clusterTimeMs, PartitionId partitionId) {}

    private final Clock clock;
    private final DiskMonitor diskMonitor;
    private final ColdReads coldReads;
    private final PartitionComponents components;
    private final EventLoop loop;
    final LongAdder throttledWriteCount;
    final LongAdder refusedWriteCount;

    private final LongAdder earlyEvictedBytes;
    private final Set<ScheduledPartitionTiering> replicas = new LinkedHashSet<>();
    private final TreeMap<Deadline, ScheduledPartitionTiering> replicasByDeadline =
            new TreeMap<>(Comparator.comparingLong(Deadline::clusterTimeMs).thenComparing(Deadline::partitionId));
    private final Map<PartitionId, Deadline> deadlines = new HashMap<>();
    private final Set<ScheduledPartitionTiering> changedReplicas = new LinkedHashSet<>();
    private final Set<ScheduledPartitionTiering> replicasWithLogChange = new LinkedHashSet<>();
    private MetadataImage image = MetadataImage.EMPTY;
    private boolean evaluationQueued;
    private boolean evaluationScheduled;
    private boolean sliceScheduled;

    TieringScheduler(
            Clock clock,
            Metrics metrics,
            DiskMonitor diskMonitor,
            ColdReads coldReads,
            PartitionComponents components,
            EventLoop loop) {
        this.clock = clock;
        this.diskMonitor = diskMonitor;
        this.components = components;
        this.coldReads = coldReads;
        this.loop = loop;

        this.earlyEvictedBytes = metrics.createCounter(
                "tiering_early_evicted_bytes_total",
                "Bytes evicted before the end of local retention, for lack of space.");
        this.throttledWriteCount =
                metrics.createCounter("tiering_throttled_writes_total", "Writes delayed by disk pressure.");
        this.refusedWriteCount =
                metrics.createCounter("tiering_refused_writes_total", "Writes refused by disk pressure.");
    }

    @Override
    public PartitionTiering openTieredLog(LocalLog log, PeerReader peers) {
        ScheduledPartitionTiering replica =
                new ScheduledPartitionTiering(this, log, peers, clock, loop, diskMonitor, coldReads, components);
        replicas.add(replica);
        return replica;
    }

    @Override
    public void updateImage(MetadataImage newImage) {
        image = newImage;
        while (!replicasByDeadline.isEmpty()
                && replicasByDeadline.firstKey().clusterTimeMs() <= image.clusterTimeMs()) {
            Map.Entry<Deadline, ScheduledPartitionTiering> entry = replicasByDeadline.pollFirstEntry();
            deadlines.remove(entry.getKey().partitionId());
            evaluateSoon(entry.getValue());
        }
    }

    @Override
    public float getDiskPressure() {
        return diskMonitor.getPressure();
    }

    /** Returns a live view. */
    Collection<ScheduledPartitionTiering> getReplicas() {
        return Collections.unmodifiableSet(replicas);
    }

    MetadataImage getImage() {
        return image;
    }

    /** Evaluates {@code replica} at the end of this loop iteration. */
    void evaluateSoon(ScheduledPartitionTiering replica) {
        changedReplicas.add(replica);
        if (!evaluationQueued) {
            evaluationQueued = true;
            loop.execute(() -> {
                evaluationQueued = false;
                evaluateChangedReplicas();
            });
        }
    }

    /** Evaluates {@code replica} within {@link #MAX_LOG_CHANGE_ROUNDS} rounds, and in the next one under disk pressure. */
    void evaluateAfterLogChange(ScheduledPartitionTiering replica) {
        replicasWithLogChange.add(replica);
        scheduleRound();
    }

    void evaluateAllReplicas() {
        changedReplicas.addAll(replicas);
        evaluateChangedReplicas();
    }

    /** Replaces the deadline of {@code replica}; {@link Long#MAX_VALUE} is none. */
    void setDeadline(ScheduledPartitionTiering replica, long clusterTimeMs) {
        PartitionId partitionId = replica.getPartitionId();
        Deadline previous = deadlines.get(partitionId);
        if (previous != null) {
            if (previous.clusterTimeMs() == clusterTimeMs) {
                return;
            }
            deadlines.remove(partitionId);
            replicasByDeadline.remove(previous);
        }
        if (clusterTimeMs != Long.MAX_VALUE) {
            Deadline deadline = new Deadline(clusterTimeMs, partitionId);
            deadlines.put(partitionId, deadline);
            replicasByDeadline.put(deadline, replica);
        }
    }

    void removeReplica(ScheduledPartitionTiering replica) {
        setDeadline(replica, Long.MAX_VALUE);
        replicas.remove(replica);
        changedReplicas.remove(replica);
        replicasWithLogChange.remove(replica);
    }

    private void scheduleRound() {
        if (!evaluationScheduled && !replicasWithLogChange.isEmpty()) {
            evaluationScheduled = true;
            loop.schedule(LOG_CHANGE_DELAY, this::runRound);
        }
    }

    private void runRound() {
        evaluationScheduled = false;
        int maxReplicaCount = getDiskPressure() >= DiskMonitor.UPLOAD_PRIORITY_PRESSURE
                ? replicas.size()
                : Math.max(MIN_REPLICAS_PER_ROUND, Math.ceilDiv(replicas.size(), MAX_LOG_CHANGE_ROUNDS));
        replicasWithLogChange.stream().limit(maxReplicaCount).forEach(changedReplicas::add);
        evaluateChangedReplicas();
        scheduleRound();
    }

    private void evaluateChangedReplicas() {
        List<ScheduledPartitionTiering> evaluatedReplicas =
                changedReplicas.stream().limit(Slices.SLICE_LENGTH).toList();
        evaluatedReplicas.forEach(changedReplicas::remove);
        evaluatedReplicas.forEach(replicasWithLogChange::remove);
        boolean hasFurtherSlice = !changedReplicas.isEmpty();
        evaluatedReplicas.forEach(ScheduledPartitionTiering::evaluateState);
        if (hasFurtherSlice && !sliceScheduled) {
            sliceScheduled = true;
            loop.schedule(0, () -> {
                sliceScheduled = false;
                evaluateChangedReplicas();
            });
        }
        evictEarly();
        diskMonitor.updatePressure();
    }

    /** Evicts the segments that were uploaded first until the local bytes are within their limit. */
    private void evictEarly() {
        long excessBytes = diskMonitor.computeExcessBytes();
        if (excessBytes <= 0) {
            return;
        }
        PriorityQueue<LocalEviction> candidates =
                new PriorityQueue<>(Comparator.comparingLong(LocalEviction::getOldestCommitTimeMs));
        replicas.stream()
                .map(ScheduledPartitionTiering::getEviction)
                .filter(eviction -> eviction.getOldestCommitTimeMs() != Long.MAX_VALUE)
                .forEach(candidates::add);
        while (excessBytes > 0 && !candidates.isEmpty()) {
            LocalEviction eviction = candidates.remove();
            long freedBytes = eviction.evictOldestSegment();
            earlyEvictedBytes.add(freedBytes);
            excessBytes -= freedBytes;
            if (freedBytes > 0 && eviction.getOldestCommitTimeMs() != Long.MAX_VALUE) {
                candidates.add(eviction);
            }
        }
    }
}
