package io.tierlog.controller.standby;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.controller.restore.MetadataLoader;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.decision.UnknownPartitions;
import io.tierlog.objectformat.SnapshotId;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a promotion would keep of a replica of the bucket, whichever objects and deletions have arrived there. It only reads. */
public final class ReplicaSurvey {
    private final MetadataImage image;
    private final List<StreamSurvey> streams;
    private final SortedMap<String, String> damageByKey;
    private final Map<PartitionId, PartitionPlan> plans = new TreeMap<>();
    private final List<PartitionSurvey> partitions = new ArrayList<>();
    private final SortedSet<UUID> unknownTopicIds = new TreeSet<>();

    private ReplicaSurvey(
            MetadataImage loadedImage,
            Map<PartitionId, ChainSurvey> chains,
            List<StreamSurvey> streams,
            SortedMap<String, String> damageByKey) {
        this.streams = streams;
        this.damageByKey = damageByKey;
        Map<PartitionId, List<TailExtent>> tailExtents = streams.stream()
                .flatMap(stream -> stream.pieces().stream())
                .map(StreamSurvey.Piece::extent)
                .sorted(Comparator.comparingLong(TailExtent::startOffset))
                .collect(Collectors.groupingBy(TailExtent::partitionId));
        MetadataImage extendedImage = loadedImage;
        for (PartitionId partitionId : Stream.concat(chains.keySet().stream(), tailExtents.keySet().stream())
                .toList()) {
            if (loadedImage.getTopic(partitionId.topicId()) == null) {
                // It may as well be a purged topic, whose deletions have not arrived.
                unknownTopicIds.add(partitionId.topicId());
            } else if (extendedImage.getPartition(partitionId) == null) {
                extendedImage = extendedImage.applyEntry(
                        loadedImage.position(), UnknownPartitions.createRecords(extendedImage, partitionId));
            }
        }
        this.image = extendedImage;
        image.forEachPartition((partitionId, partition) -> addPartition(
                partitionId,
                partition.remoteLog(),
                chains.getOrDefault(partitionId, new ChainSurvey(List.of(), 0, List.of(), Set.of(), List.of())),
                tailExtents.getOrDefault(partitionId, List.of())));
        partitions.sort(Comparator.comparing(PartitionSurvey::topic).thenComparing(PartitionSurvey::partitionId));
    }

    /** Surveys the latest metadata that has arrived in the bucket. Blocking. */
    public static ReplicaSurvey surveyReplica(ObjectStore store, UUID clusterId)
            throws IOException, InterruptedException {
        ReplicaBucket bucket = new ReplicaBucket(store);
        MetadataImage image = MetadataLoader.loadArrivedImage(store, clusterId, null, bucket.getDamageByKey());
        Map<PartitionId, ChainSurvey> chains = ChainSurvey.surveyChains(bucket, image);
        boolean lacksObjects = chains.values().stream()
                .anyMatch(chain -> !chain.missingObjects().isEmpty());
        return new ReplicaSurvey(
                image, chains, StreamSurvey.surveyStreams(bucket, image, lacksObjects), bucket.getDamageByKey());
    }

    /** Returns the metadata, with the partitions that only their records show. */
    public MetadataImage getImage() {
        return image;
    }

    /** Returns every partition, in the order of the names. */
    public List<PartitionSurvey> getPartitions() {
        return partitions;
    }

    /** Returns the topics that have records in tail objects, but are not in the metadata. A promotion omits them. */
    public SortedSet<UUID> getUnknownTopicIds() {
        return unknownTopicIds;
    }

    /** Returns the objects that count as missing because they are damaged, with the reason. */
    public SortedMap<String, String> getDamageByKey() {
        return damageByKey;
    }

    /** Returns whether a promotion would use the same metadata and segments, and replay the same records. */
    boolean hasSameContents(ReplicaSurvey other) {
        return SnapshotId.fromImage(image).equals(SnapshotId.fromImage(other.image)) && plans.equals(other.plans);
    }

    /** Returns whether the blocks of a stream below {@code sequence} are present or trimmed. */
    boolean hasTailObjects(long streamId, long sequence) {
        return streams.stream()
                .filter(survey -> survey.stream().streamId() == streamId)
                .allMatch(survey ->
                        survey.findFirstMissingSequence(survey.stream().trimSequence()) >= sequence);
    }

    List<StreamSurvey> getStreams() {
        return streams;
    }

    Map<PartitionId, PartitionPlan> getPlans() {
        return plans;
    }

    private void addPartition(PartitionId partitionId, RemoteLog log, ChainSurvey chain, List<TailExtent> tailExtents) {
        PartitionPlan plan = PartitionPlan.planRecovery(log, chain, tailExtents);
        plans.put(partitionId, plan);
        long committedEndOffset = Math.max(
                image.findStoredEndOffset(partitionId),
                image.getCommittedLog(partitionId).endOffset());
        List<OffsetRange> obsoleteRanges = List.of(new OffsetRange(0, log.getRetainedStartOffset()));
        partitions.add(new PartitionSurvey(
                partitionId,
                Objects.requireNonNull(image.getTopic(partitionId.topicId())).name(),
                plan.chainEndOffset(),
                plan.endOffset(),
                plan.lostRanges().stream()
                        .flatMap(range -> range.subtractRanges(obsoleteRanges).stream())
                        .toList(),
                TailExtent.findEndOffset(tailExtents, Math.max(plan.endOffset(), committedEndOffset)),
                OffsetRange.mergeRanges(tailExtents.stream()
                        .flatMap(extent -> plan.selectUnservedOffsets(extent.getOffsets()).stream())
                        .toList()),
                chain.missingObjects().stream()
                        .map(ChainSurvey.MissingObject::key)
                        .toList()));
    }
}
