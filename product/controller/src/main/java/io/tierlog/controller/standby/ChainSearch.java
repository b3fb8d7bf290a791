package io.tierlog.controller.standby;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.Topic;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Compares the chain of one partition with a listing of the bucket, and yields its {@link ChainSurvey}. */
final class ChainSearch {
    /** An older segment that is missing is an ordinary lost object, which {@code verify} finds. */
    static final Duration MAX_REPLICATION_DELAY = Duration.ofDays(1);

    private final ReplicaBucket bucket;
    private final MetadataImage image;
    private final PartitionId partitionId;
    private final RemoteLog log;
    private final List<RemoteSegment> committedEntries = new ArrayList<>();
    private final List<PageReference> missingPages = new ArrayList<>();
    private final Set<UUID> unseenIds = ConcurrentHashMap.newKeySet();
    private int keptPageCount;
    private long startOffset;

    /** Creates the search of a chain without entries. */
    ChainSearch(ReplicaBucket bucket, MetadataImage image, PartitionId partitionId, RemoteLog log) {
        this.bucket = bucket;
        this.image = image;
        this.partitionId = partitionId;
        this.log = log;
        this.startOffset = log.endOffset();
    }

    /** Reads the pages that have recent entries or that the old site may still replace, and those from a missing one on. */
    static ChainSearch startSearch(ReplicaBucket bucket, MetadataImage image, PartitionId partitionId)
            throws IOException, InterruptedException {
        ChainSearch search = new ChainSearch(
                bucket,
                image,
                partitionId,
                Objects.requireNonNull(image.getPartition(partitionId)).remoteLog());
        search.readEntries();
        return search;
    }

    /** Returns whether the segments of {@code topic} leave its chain only because of their age, or by an operator's command. */
    static boolean hasStableSegments(Topic topic) {
        return topic.getPolicy().appliesRetention()
                && topic.config().compaction() == null
                && topic.config().retentionBytes() < 0;
    }

    PartitionId getPartitionId() {
        return partitionId;
    }

    /** Notes a listed object, and returns whether it lies in the examined offsets without being committed. Thread-safe. */
    boolean visitObject(OpenUpload object) {
        return object.startOffset() >= startOffset && !unseenIds.remove(object.objectId());
    }

    /** {@code unlistedObjects} are those for which {@link #visitObject} has returned true. */
    ChainSurvey completeSearch(List<ObjectSummary> unlistedObjects) throws IOException {
        Map<Boolean, List<RemoteSegment>> entriesByAbsence = committedEntries.stream()
                .collect(Collectors.partitioningBy(entry ->
                        unseenIds.contains(entry.segmentId()) && entry.hasFooter() && !log.isDiscarded(entry)));
        List<ChainSurvey.MissingObject> missingObjects = Stream.concat(
                        missingPages.stream().map(this::describeMissingPage),
                        Objects.requireNonNull(entriesByAbsence.get(true)).stream()
                                .map(this::describeMissingSegment))
                .toList();
        long minOffset = missingObjects.isEmpty() ? log.endOffset() : startOffset;
        List<ObjectSummary> candidates = unlistedObjects.stream()
                .filter(object -> Objects.requireNonNull(ObjectKeys.parseKey(object.key()))
                                .upload()
                                .startOffset()
                        >= minOffset)
                .toList();
        List<RemoteSegment> substitutes = ReplicaBucket.applyToAll(candidates, bucket::readFooter).stream()
                .flatMap(Optional::stream)
                .map(footer -> footer.createEntry(0))
                .filter(this::isUsable)
                .map(entry -> entry.withCommitTime(findCommitTimeMs(entry.endOffset())))
                .toList();
        List<RemoteSegment> segments =
                SegmentCover.selectSegments(Objects.requireNonNull(entriesByAbsence.get(false)), substitutes);
        Set<UUID> substituteIds = segments.stream()
                .filter(Set.copyOf(substitutes)::contains)
                .map(RemoteSegment::segmentId)
                .collect(Collectors.toSet());
        return new ChainSurvey(
                log.pages().subList(0, keptPageCount), startOffset, segments, substituteIds, missingObjects);
    }

    private ChainSurvey.MissingObject describeMissingPage(PageReference page) {
        return new ChainSurvey.MissingObject(
                formatKey(page),
                new OffsetRange(page.startOffset(), page.endOffset()),
                page.lastCommitTimeMs(),
                page.maxTimestamp() - (page.lastCommitTimeMs() - page.firstCommitTimeMs()) - getSegmentMs());
    }

    private ChainSurvey.MissingObject describeMissingSegment(RemoteSegment entry) {
        return new ChainSurvey.MissingObject(
                ObjectKeys.formatSegmentKey(image.clusterId(), partitionId, entry),
                new OffsetRange(entry.startOffset(), entry.endOffset()),
                entry.commitTimeMs(),
                entry.maxTimestamp() - getSegmentMs());
    }

    private long getSegmentMs() {
        return Math.min(
                MAX_REPLICATION_DELAY.toMillis(),
                Objects.requireNonNull(image.getTopic(partitionId.topicId()))
                        .config()
                        .segmentMs());
    }

    private void readEntries() throws IOException, InterruptedException {
        int maxKeptCount = hasStableSegments(Objects.requireNonNull(image.getTopic(partitionId.topicId())))
                ? log.pages().size() - 1
                : 0;
        while (keptPageCount < maxKeptCount && isSettled(log.pages().get(keptPageCount))) {
            keptPageCount++;
        }
        for (PageReference page : log.pages().subList(keptPageCount, log.pages().size())) {
            bucket.readPage(image.clusterId(), partitionId, page)
                    .ifPresentOrElse(committedEntries::addAll, () -> missingPages.add(page));
        }
        committedEntries.addAll(log.segments());
        committedEntries.removeIf(entry -> entry.endOffset() <= log.getRetainedStartOffset());
        committedEntries.forEach(entry -> unseenIds.add(entry.segmentId()));
        startOffset = LongStream.concat(
                        committedEntries.stream().mapToLong(RemoteSegment::startOffset),
                        missingPages.stream().mapToLong(PageReference::startOffset))
                .reduce(log.endOffset(), Math::min);
    }

    private boolean isSettled(PageReference page) throws IOException, InterruptedException {
        return image.clusterTimeMs() - page.lastCommitTimeMs() > MAX_REPLICATION_DELAY.toMillis()
                && bucket.callStore(store -> store.findObjectSize(formatKey(page)))
                        .isPresent();
    }

    /** An object inside a gap has arrived after an earlier promotion, and the gap stays empty. */
    private boolean isUsable(RemoteSegment entry) {
        return entry.endOffset() > log.getRetainedStartOffset()
                && (entry.isCompacted()
                        || log.gaps().stream()
                                .noneMatch(new OffsetRange(entry.startOffset(), entry.endOffset())::overlapsRange));
    }

    /** Returns the latest time at which the records below {@code endOffset} can have been committed, so that none expires early. */
    private long findCommitTimeMs(long endOffset) {
        return LongStream.concat(
                        committedEntries.stream()
                                .filter(entry -> entry.endOffset() >= endOffset)
                                .limit(1)
                                .mapToLong(RemoteSegment::commitTimeMs),
                        missingPages.stream()
                                .filter(page -> page.endOffset() >= endOffset)
                                .mapToLong(PageReference::lastCommitTimeMs))
                .reduce(image.clusterTimeMs(), Math::min);
    }

    private String formatKey(PageReference page) {
        return ObjectKeys.formatPageKey(image.clusterId(), partitionId, page);
    }
}
