package io.tierlog.controller.standby;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailStream;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.decision.Restoration;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Builds the first image of a promotion: that of a restore, from chains and streams that describe what the replica has. Its streams
 * count as sealed although no seal is written, because their extents bound every replay. Blocking.
 */
public final class PromotedImage {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    private final ReplicaSurvey survey;
    private final MetadataImage source;
    private final List<ChainRewrite> rewrites;

    /** @param expectsDeletions whether deletions of the old site may still arrive */
    public PromotedImage(ReplicaSurvey survey, boolean expectsDeletions) {
        this.survey = survey;
        this.source = survey.getImage();
        this.rewrites = survey.getPlans().entrySet().stream()
                .map(plan -> new ChainRewrite(source, plan.getKey(), plan.getValue(), expectsDeletions))
                .toList();
    }

    /** Returns the size of the segments that {@link #buildImage} copies. */
    public long countCopiedBytes() {
        return rewrites.stream()
                .flatMap(rewrite -> rewrite.listSegmentsToCopy().stream())
                .mapToLong(RemoteSegment::objectSizeBytes)
                .sum();
    }

    MetadataImage buildImage(ReplicaBucket bucket, int generation, Consumer<String> messageSink) throws IOException {
        ObjectCopier copier = new ObjectCopier(bucket, source.clusterId(), generation);
        Map<RemoteSegment, RemoteSegment> copies = copySegments(copier, messageSink);
        SortedMap<PartitionId, ChainRewrite.Result> chains = new TreeMap<>();
        ReplicaBucket.applyToAll(
                        rewrites, rewrite -> Map.entry(rewrite.getPartitionId(), rewrite.rewriteChain(copier, copies)))
                .forEach(chain -> chains.put(chain.getKey(), chain.getValue()));
        Map<PartitionId, List<RemoteSegment>> detachedSegments = new TreeMap<>();
        chains.forEach((partitionId, chain) -> detachedSegments.put(partitionId, chain.detachedSegments()));
        detachedSegments.values().removeIf(List::isEmpty);
        MetadataImage image = Restoration.createFirstImage(replaceChains(chains), generation, detachedSegments);
        return image.applyEntry(
                image.position(),
                survey.getStreams().stream()
                        .filter(stream -> stream.stream().status() != TailStream.Status.DELETED
                                || !stream.pieces().isEmpty())
                        .<MetadataRecord>map(stream -> new MetadataRecord.TailStreamChanged(closeStream(stream)))
                        .toList());
    }

    private Map<RemoteSegment, RemoteSegment> copySegments(ObjectCopier copier, Consumer<String> messageSink)
            throws IOException {
        long totalBytes = countCopiedBytes();
        AtomicLong copiedBytes = new AtomicLong();
        AtomicLong messageNanos = new AtomicLong(System.nanoTime());
        List<Map.Entry<PartitionId, RemoteSegment>> originals = rewrites.stream()
                .flatMap(rewrite ->
                        rewrite.listSegmentsToCopy().stream().map(entry -> Map.entry(rewrite.getPartitionId(), entry)))
                .toList();
        return ReplicaBucket.applyToAll(originals, original -> {
                    RemoteSegment copy = copier.copySegment(original.getKey(), original.getValue());
                    long byteCount = copiedBytes.addAndGet(copy.objectSizeBytes());
                    if (System.nanoTime() - messageNanos.get() > PROGRESS_INTERVAL.toNanos()) {
                        messageNanos.set(System.nanoTime());
                        messageSink.accept("Copied %,d of %,d bytes".formatted(byteCount, totalBytes));
                    }
                    return Map.entry(original.getValue(), copy);
                })
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private MetadataImage replaceChains(SortedMap<PartitionId, ChainRewrite.Result> chains) {
        return source.withChanges(changed -> {
            for (Topic topic : source.topics().values()) {
                List<Partition> partitions = new ArrayList<>();
                for (Partition partition : topic.partitions()) {
                    PartitionId partitionId = new PartitionId(topic.topicId(), partitions.size());
                    ChainRewrite.Result chain = Objects.requireNonNull(chains.get(partitionId));
                    partitions.add(new Partition(partition.state(), chain.log()));
                    for (OpenUpload object : chain.replacedObjects()) {
                        changed.deletionQueue = changed.deletionQueue.addDeletion(new PendingDeletion(
                                changed.deletionQueue.nextDeletionId(),
                                partitionId,
                                new PendingDeletion.SingleObject(object),
                                PendingDeletion.Reason.COMPACTED,
                                source.clusterTimeMs(),
                                source.position().index()));
                    }
                }
                changed.topics = changed.topics.plus(topic.topicId(), topic.withPartitions(partitions));
            }
        });
    }

    /**
     * The cluster deletes only the keys below a stream's end. So the stream ends at its first key that is missing or has a record inside a
     * gap, and those records can still be exported.
     */
    private TailStream closeStream(StreamSurvey streamSurvey) {
        TailStream stream = streamSurvey.stream();
        Map<PartitionId, List<TailExtent>> extentsByPartition = new TreeMap<>();
        long firstUsedSequence = stream.trimSequence();
        long firstUnservedSequence = Long.MAX_VALUE;
        for (StreamSurvey.Piece piece : streamSurvey.pieces().stream()
                .sorted(Comparator.comparingLong(piece -> piece.extent().startOffset()))
                .toList()) {
            PartitionPlan plan = survey.getPlans().get(piece.extent().partitionId());
            if (plan == null
                    || !plan.selectUnservedOffsets(piece.extent().getOffsets()).isEmpty()) {
                firstUnservedSequence = Math.min(firstUnservedSequence, piece.startSequence());
            }
            for (TailExtent extent :
                    plan == null ? List.<TailExtent>of() : plan.selectReplayedRecords(piece.extent())) {
                firstUsedSequence = Math.min(firstUsedSequence, piece.startSequence());
                List<TailExtent> extents =
                        extentsByPartition.computeIfAbsent(extent.partitionId(), _ -> new ArrayList<>());
                if (!extent.tryExtendLast(extents)) {
                    extents.add(extent);
                }
            }
        }
        long trimSequence = Math.min(firstUsedSequence, firstUnservedSequence);
        return stream.withTrim(trimSequence, MetadataPosition.NONE.index())
                .withSeal(
                        Math.min(firstUnservedSequence, streamSurvey.findFirstMissingSequence(trimSequence)),
                        extentsByPartition.values().stream()
                                .flatMap(List::stream)
                                .toList(),
                        /* isLastObjectMissing= */ true,
                        source.clusterTimeMs());
    }
}
