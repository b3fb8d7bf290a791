package io.tierlog.simulation.client;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import io.tierlog.storage.LocalLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks, after every event, the invariants that can be read from the logs, the metadata and the bucket. */
public final class InvariantChecker {
    private static final Logger LOG = LoggerFactory.getLogger(InvariantChecker.class);

    /** What has been observed of one partition. */
    private static final class Observation {
        private final PartitionHistory history;
        /** The highest high watermark that any replica has had. */
        private long committedOffset;

        /** The metadata drops a gap below the log start offset, possibly before a response across it arrives. */
        private final Set<OffsetRange> gaps = new LinkedHashSet<>();

        private long checkedOffset;
        private @Nullable Partition partition;

        Observation(PartitionId partitionId) {
            this.history = new PartitionHistory(partitionId);
        }
    }

    private final SimulatedCluster cluster;
    private final SimulatedBucket bucket;
    private final Map<PartitionId, Observation> observations = new LinkedHashMap<>();
    private final Map<String, RemoteSegment> committedSegments = new HashMap<>();

    public InvariantChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.bucket = cluster.getSimulation().getObjectStore().getBucket();
        cluster.getSimulation().addEventHook(this::checkInvariants);
        bucket.addDeletionListener(this::checkDeletion);
    }

    /** Returns the history of a partition, and checks the partition from now on. */
    public PartitionHistory getHistory(PartitionId partitionId) {
        return observations.computeIfAbsent(partitionId, Observation::new).history;
    }

    /** Checks that what a client was told about the offsets below {@code endOffset} is committed. */
    public void checkCommitted(PartitionId partitionId, long endOffset) {
        Observation observation = Objects.requireNonNull(observations.get(partitionId));
        long committedOffset = Math.max(
                observation.committedOffset,
                cluster.getPartition(partitionId).remoteLog().endOffset());
        observation.history.checkCondition(
                endOffset <= committedOffset,
                "High watermark: a client saw endOffset=%d above committedOffset=%d",
                endOffset,
                committedOffset);
    }

    /** Returns the first offset at or after {@code offset} that {@code partition recover} has never skipped. */
    public long skipGaps(PartitionId partitionId, long offset) {
        long nextOffset = offset;
        for (OffsetRange gap : Objects.requireNonNull(observations.get(partitionId)).gaps) {
            nextOffset = gap.containsOffset(nextOffset) ? gap.endOffset() : nextOffset;
        }
        return nextOffset;
    }

    /** Accepts the loss of the records above the remote end offset, after the destruction of every disk. */
    public void acceptTailLoss(PartitionId partitionId) {
        Observation observation = Objects.requireNonNull(observations.get(partitionId));
        observation.history.removeRecordsFrom(
                cluster.getPartition(partitionId).remoteLog().endOffset());
    }

    /** Starts again from a restored image, which may have an older log start offset and other copies of recent segments. */
    public void acceptRestore() {
        observations.values().forEach(observation -> observation.partition = null);
    }

    /** Returns the data objects and incomplete multipart uploads that the metadata does not refer to. */
    public List<String> findOrphans() {
        Stream<String> objects =
                bucket.getKeys().stream().filter(key -> ObjectKeys.parseKey(key) != null && !isReferenced(key));
        return Stream.concat(
                        objects, bucket.getOpenUploads().stream().map(upload -> "multipart upload of " + upload.key()))
                .toList();
    }

    private boolean isReferenced(String key) {
        ObjectKeys.ParsedKey parsed = ObjectKeys.parseKey(key);
        Partition partition = parsed == null ? null : cluster.getImage().getPartition(parsed.partitionId());
        if (parsed == null || partition == null) {
            return false;
        }
        RemoteSegment segment = committedSegments.get(key);
        return segment != null
                ? segment.endOffset() > partition.remoteLog().logStartOffset()
                : partition.remoteLog().pages().stream()
                        .anyMatch(page -> page.pageId().equals(parsed.upload().objectId()));
    }

    private void checkDeletion(String key) {
        if (isReferenced(key)) {
            cluster.getSimulation().schedule(Duration.ZERO, () -> {
                throw new AssertionError(
                        "Publish, then delete: the referenced object key=%s was deleted".formatted(key));
            });
        }
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    private void checkInvariants() {
        MetadataImage image = cluster.getImage();
        for (Observation observation : observations.values()) {
            Partition partition = image.getPartition(observation.history.getPartitionId());
            if (partition == null) {
                continue;
            }
            checkReplicas(observation, partition);
            Partition previous = observation.partition;
            if (partition != previous || observation.committedOffset != observation.checkedOffset) {
                checkDurability(observation, partition);
            }
            if (previous == null) {
                partition
                        .remoteLog()
                        .segments()
                        .forEach(segment ->
                                recordSegment(image.clusterId(), observation.history.getPartitionId(), segment));
            } else if (partition.remoteLog() != previous.remoteLog()) {
                checkRemoteChain(observation, previous, partition.remoteLog(), image.clusterId());
            }
            if (previous != null && partition.state() != previous.state()) {
                LOG.debug(
                        "partition={} is now {}",
                        observation.history.getPartitionId().index(),
                        partition.state());
            }
            if (partition != previous) {
                observation.gaps.addAll(partition.remoteLog().gaps());
            }
            observation.partition = partition;
        }
    }

    private void checkReplicas(Observation observation, Partition partition) {
        // A leader that a reassignment has removed still commits until it learns of that.
        for (SimulatedBroker broker : cluster.getBrokers()) {
            int brokerId = broker.getBrokerId();
            LocalLog log = broker.findLog(observation.history.getPartitionId());
            if (log != null) {
                observation.committedOffset = Math.max(observation.committedOffset, log.getHighWatermark());
                if (partition.state().replicas().contains(brokerId)
                        && log.getStartOffset() > partition.remoteLog().endOffset()) {
                    observation.history.checkCondition(
                            false,
                            "Publish, then delete: brokerId=%d has startOffset=%d above remoteEndOffset=%d",
                            brokerId,
                            log.getStartOffset(),
                            partition.remoteLog().endOffset());
                }
            }
        }
    }

    private void checkDurability(Observation observation, Partition partition) {
        PartitionState state = partition.state();
        observation.checkedOffset = observation.committedOffset;
        if (observation.committedOffset <= partition.remoteLog().endOffset()) {
            return;
        }
        observation.history.checkCondition(
                !state.fullyUploaded(),
                "The partition is marked fully uploaded with committedOffset=%d",
                observation.committedOffset);
        List<Integer> holders = new ArrayList<>(state.isr());
        state.eligibleReplicas().stream()
                .filter(brokerId -> !state.restartedReplicas().contains(brokerId))
                .forEach(holders::add);
        for (int brokerId : holders) {
            LocalLog log = cluster.getBroker(brokerId).findLog(observation.history.getPartitionId());
            observation.history.checkCondition(
                    log == null || log.getSyncedPosition().endOffset() >= observation.committedOffset,
                    "Durable acknowledgement: brokerId=%d has synced %s, below committedOffset=%d, in %s",
                    brokerId,
                    log == null ? null : log.getSyncedPosition(),
                    observation.committedOffset,
                    state);
        }
    }

    /** Returns whether the segment is newly committed. */
    private boolean recordSegment(UUID clusterId, PartitionId partitionId, RemoteSegment segment) {
        return committedSegments.putIfAbsent(ObjectKeys.formatSegmentKey(clusterId, partitionId, segment), segment)
                == null;
    }

    private void checkRemoteChain(Observation observation, Partition previous, RemoteLog remoteLog, UUID clusterId) {
        PartitionHistory history = observation.history;
        RemoteLog previousLog = previous.remoteLog();
        history.checkCondition(
                remoteLog.logStartOffset() >= previousLog.logStartOffset()
                        && remoteLog.logStartOffset() <= history.getDeletableEndOffset(),
                "logStartOffset moved from %d to %d, with deletableEndOffset=%d",
                previousLog.logStartOffset(),
                remoteLog.logStartOffset(),
                history.getDeletableEndOffset());
        long expectedOffset = previousLog.endOffset();
        for (RemoteSegment segment : remoteLog.segments()) {
            String key = ObjectKeys.formatSegmentKey(clusterId, history.getPartitionId(), segment);
            if (!recordSegment(clusterId, history.getPartitionId(), segment)) {
                continue;
            }
            // A segment that is committed below the log start offset leaves the chain in the same entry.
            history.checkCondition(
                    segment.startOffset() == expectedOffset
                            || (segment.startOffset() > expectedOffset
                                    && segment.startOffset() <= remoteLog.logStartOffset()),
                    "One remote chain: %s was committed at remoteEndOffset=%d",
                    segment,
                    expectedOffset);
            history.checkCondition(
                    segment.endOffset() <= observation.committedOffset,
                    "One remote chain: %s is above committedOffset=%d",
                    segment,
                    observation.committedOffset);
            history.checkCondition(
                    segment.uploaderEpoch() == previous.state().leaderEpoch(),
                    "Fencing: %s was committed in leaderEpoch=%d",
                    segment,
                    previous.state().leaderEpoch());
            history.checkCondition(
                    bucket.findObject(key) != null, "The object of the committed %s does not exist", segment);
            expectedOffset = segment.endOffset();
        }
        history.checkCondition(
                remoteLog.skipGaps(expectedOffset) == remoteLog.endOffset()
                        || remoteLog.endOffset() <= remoteLog.logStartOffset(),
                "One remote chain: the segments end at %d, but remoteEndOffset=%d",
                expectedOffset,
                remoteLog.endOffset());
    }
}
