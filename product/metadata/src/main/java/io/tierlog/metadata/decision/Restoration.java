package io.tierlog.metadata.decision;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.DamagedRanges;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.RestoreState;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.pcollections.TreePMap;

/** Turns a snapshot from the bucket into the first image of a new generation. */
public final class Restoration {
    /** The highest generation that fits into a leader epoch. */
    public static final int MAX_GENERATION = PartitionState.getGeneration(Integer.MAX_VALUE);

    /** The number of low bits of a producer id that count allocations; the bits above them hold the generation. */
    private static final int PRODUCER_ID_COUNTER_BITS = 48;

    private Restoration() {}

    /** Returns the first image of {@code generation} if none of {@code foundSegments} has damaged records. */
    public static MetadataImage createFirstImage(
            MetadataImage snapshot, int generation, Map<PartitionId, List<RemoteSegment>> foundSegments) {
        return createFirstImage(snapshot, generation, foundSegments, (_, _) -> false);
    }

    /**
     * Returns the first image of {@code generation}. No partition has a leader, and its replicas count as
     * restarted. Open uploads are dropped, since their objects may have been committed since. Deletion is off.
     *
     * @param foundSegments segment objects from the bucket, in any order; those that continue a chain extend it, and
     *     the others become {@link RemoteLog#detachedSegments}. A partition that the snapshot lacks is created for them
     * @param isDamaged selects the segments that failed verification. They stay detached, so that a disk or the tail objects
     *     can replace them, and their offsets become {@link RemoteLog#damagedRanges}
     */
    public static MetadataImage createFirstImage(
            MetadataImage snapshot,
            int generation,
            Map<PartitionId, List<RemoteSegment>> foundSegments,
            BiPredicate<PartitionId, RemoteSegment> isDamaged) {
        if (generation <= snapshot.generation() || generation > MAX_GENERATION) {
            throw new IllegalArgumentException("generation=%d must be above the snapshot's generation=%d and at most %d"
                    .formatted(generation, snapshot.generation(), MAX_GENERATION));
        }
        MetadataImage image = snapshot.withChanges(restored -> {
            restored.bucketId = null;
            restored.generation = generation;
            restored.position = MetadataPosition.NONE;
            restored.brokers = snapshot.brokers().values().stream()
                    .collect(TreePMap.toTreePMap(BrokerRegistration::brokerId, Restoration::restoreBroker));
            restored.topics = snapshot.topics().values().stream()
                    .collect(TreePMap.toTreePMap(Topic::topicId, topic -> restoreTopic(topic, generation)));
            restored.nextProducerId = (long) generation << PRODUCER_ID_COUNTER_BITS;
            restored.firstTrackedProducerId = restored.nextProducerId;
            restored.deletionQueue = snapshot.deletionQueue().restoreQueue();
            restored.unpublishedGaps = TreePMap.empty();
            restored.restoreState = RestoreState.fromSnapshot(snapshot);
            restored.tail = snapshot.tail().restoreStreams(generation);
        });
        for (Map.Entry<PartitionId, List<RemoteSegment>> found : new TreeMap<>(foundSegments).entrySet()) {
            image = image.applyEntry(image.position(), UnknownPartitions.createRecords(image, found.getKey()));
            image = extendChain(
                    image, found.getKey(), found.getValue(), segment -> isDamaged.test(found.getKey(), segment));
        }
        return image;
    }

    static BrokerRegistration restoreBroker(BrokerRegistration broker) {
        return new BrokerRegistration(
                broker.brokerId(),
                broker.brokerEpoch(),
                BrokerRegistration.NO_START_ID,
                broker.directoryId(),
                broker.clientAddress(),
                broker.externalAddress(),
                broker.replicationAddress(),
                broker.rack(),
                broker.shardCount(),
                BrokerRegistration.Status.FENCED,
                broker.drained(),
                null,
                broker.heapBytes());
    }

    private static Topic restoreTopic(Topic topic, int generation) {
        List<Partition> partitions = topic.partitions().stream()
                .map(partition -> restorePartition(partition, topic.config(), generation))
                .toList();
        return topic.withPartitions(partitions);
    }

    private static Partition restorePartition(Partition partition, TopicConfig config, int generation) {
        RemoteLog log = partition.remoteLog();
        return new Partition(
                restoreState(
                        partition.state(), config, generation, partition.state().fullyUploaded()),
                log.withChanges(restored -> {
                    restored.openUploads = List.of();
                    restored.detachedSegments = List.of();
                    restored.supersededOffset = findSupersededGapEnd(log);
                    restored.reservedEndOffset = RemoteLog.NO_RESERVATION;
                    // The damage of detached segments is dropped with them.
                    restored.damagedRanges = DamagedRanges.updateRanges(
                            log.damagedRanges(), new OffsetRange(log.endOffset(), Long.MAX_VALUE), false);
                    restored.lostEndOffset = log.findLostEndOffset();
                }));
    }

    /** Returns the end of the last superseded gap, or 0. A skipped upload must not become a lost range. */
    private static long findSupersededGapEnd(RemoteLog log) {
        return log.gaps().stream()
                .mapToLong(OffsetRange::endOffset)
                .filter(endOffset -> endOffset <= log.supersededOffset())
                .max()
                .orElse(0);
    }

    /**
     * Returns {@code state} without a leader, and with the number of reports that its first election needs.
     *
     * @param wasFullyUploaded the restored remote chain has every record that was committed at the time of {@code state}
     */
    static PartitionState restoreState(
            PartitionState state, TopicConfig config, int generation, boolean wasFullyUploaded) {
        int replicaCount = state.replicas().size();
        // The leader may have applied a lowered setting since.
        int minIsrSize = Math.min(state.minIsrSize(), config.minIsrSize());
        int copyCount = wasFullyUploaded ? minIsrSize : Math.clamp(countCompleteReplicas(state), 0, minIsrSize);
        // Any reportCount replicas include one of the copies of each committed record.
        int reportCount = Math.max(replicaCount - copyCount + 1, Math.min(2, replicaCount));
        List<Integer> eligibleReplicas = reportCount > replicaCount ? List.of() : state.replicas();
        // The leader may have withdrawn fullyUploaded and accepted writes after the snapshot.
        boolean fullyUploaded = false;
        return new PartitionState(
                state.replicas(),
                List.of(),
                eligibleReplicas,
                eligibleReplicas,
                state.addingReplicas(),
                state.removingReplicas(),
                PartitionState.NO_LEADER,
                PartitionState.getFirstLeaderEpoch(generation),
                state.partitionEpoch() + 1,
                minIsrSize,
                false,
                fullyUploaded,
                state.resetEpoch(),
                reportCount,
                List.of(),
                null,
                state.getReadAhead(),
                state.pinned());
    }

    /**
     * Returns the least number of replicas that hold every committed record. A record is committed on
     * {@code minIsrSize} replicas, but those that were erased or damaged before the snapshot may not have copied it again.
     */
    private static int countCompleteReplicas(PartitionState state) {
        if (state.restoreReportCount() == 0) {
            return state.isr().size() + state.eligibleReplicas().size();
        }
        // A replica that was lost since the earlier restore may have moved the partition to other brokers.
        return state.eligibleReplicas().containsAll(state.replicas())
                ? state.eligibleReplicas().size() - state.restoreReportCount() + 1
                : 0;
    }

    /** Only committed records are uploaded, so any copy of a segment is right. The latest is least likely to be aborted. */
    private static MetadataImage extendChain(
            MetadataImage initialImage,
            PartitionId partitionId,
            List<RemoteSegment> segments,
            Predicate<RemoteSegment> isDamaged) {
        Comparator<RemoteSegment> order = Comparator.comparingLong(RemoteSegment::startOffset)
                .thenComparingInt(segment -> -segment.uploaderEpoch())
                .thenComparing(RemoteSegment::segmentId);
        MetadataImage image = initialImage;

        for (RemoteSegment segment :
                segments.stream().filter(isDamaged.negate()).sorted(order).toList()) {
            Partition partition = image.getPartition(partitionId);
            if (partition != null && UploadDecisions.continuesChain(partition.remoteLog(), segment)) {
                image = image.applyEntry(
                        image.position(),
                        List.of(new MetadataRecord.SegmentCommitted(
                                partitionId, segment.withCommitTime(image.clusterTimeMs()))));
            }
        }
        Partition partition = image.getPartition(partitionId);
        if (partition == null) {
            return image;
        }
        List<MetadataRecord> records =
                new ArrayList<>(DetachedSegments.createDetachRecords(partitionId, partition.remoteLog(), segments));
        for (RemoteSegment segment : segments) {
            if (segment.hasFooter()
                    && isDamaged.test(segment)
                    && segment.startOffset() >= partition.remoteLog().endOffset()) {
                records.add(new MetadataRecord.ObjectChecked(
                        partitionId, new OffsetRange(segment.startOffset(), segment.endOffset()), true));
            }
        }
        return image.applyEntry(image.position(), records);
    }
}
