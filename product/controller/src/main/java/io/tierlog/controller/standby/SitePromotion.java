package io.tierlog.controller.standby;

import io.tierlog.common.PartitionId;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStoreException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.UUID;
import java.util.function.Consumer;

/** The steps of a takeover that precede the start of the nodes. Blocking. */
public final class SitePromotion {
    /** The skipped generations are for the fence and for restores in the old site, whose objects may be replicated later. */
    static final int GENERATION_DISTANCE = 3;

    /** A replica that has not changed for this long counts as cut off from the old bucket. */
    private static final Duration QUIET_TIME = Duration.ofSeconds(8);

    private static final Duration SURVEY_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_COPY_ATTEMPTS = 3;

    public record Result(MetadataImage image, PromotionRecord record) {}

    private final ObjectStore store;
    private final UUID clusterId;
    private final Consumer<String> messageSink;
    private final Map<PartitionId, Long> oldEndOffsets = new HashMap<>();
    private ReplicaSurvey survey;
    private long changeNanos;
    private boolean complete;

    /** Surveys the replica {@code store}, which only reads it. */
    public SitePromotion(ObjectStore store, UUID clusterId, Consumer<String> messageSink)
            throws IOException, InterruptedException {
        this.store = store;
        this.clusterId = clusterId;
        this.messageSink = messageSink;
        this.survey = ReplicaSurvey.surveyReplica(store, clusterId);
        this.changeNanos = System.nanoTime();
    }

    public ReplicaSurvey getSurvey() {
        return survey;
    }

    /** Waits until the replica has what the fenced {@code oldStore} has. No later change of the replica then concerns an object in use. */
    public void awaitCompleteReplica(ObjectStore oldStore, Duration timeout) throws IOException, InterruptedException {
        ReplicaSurvey expected = ReplicaSurvey.surveyReplica(oldStore, clusterId);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        repeatSurvey();
        while (!survey.hasSameContents(expected) && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(SURVEY_INTERVAL);
            repeatSurvey();
        }
        complete = survey.hasSameContents(expected);
        expected.getPartitions()
                .forEach(partition -> oldEndOffsets.put(partition.partitionId(), partition.endOffset()));
        messageSink.accept(
                complete
                        ? "The replica has everything that the old bucket has"
                        : "Warning: after %d s the replica still lacks objects of the old bucket"
                                .formatted(timeout.toSeconds()));
    }

    /** Waits until nothing arrives in the replica any more. */
    public void awaitQuietReplica(Duration timeout) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            boolean isQuietTimeOver = System.nanoTime() - changeNanos >= QUIET_TIME.toNanos();
            if (!repeatSurvey() && isQuietTimeOver) {
                return;
            }
            Thread.sleep(SURVEY_INTERVAL);
        }
        if (timeout.isPositive()) {
            messageSink.accept(
                    "Warning: after %d s objects still arrive in the replica".formatted(timeout.toSeconds()));
        }
    }

    /**
     * Claims a generation, builds its first image, and writes its record to the bucket.
     *
     * @param isReplicationStopped whether the operator has stated that the replica gets no further deletion
     */
    public Result restoreImage(SortedMap<String, String> oldLocation, boolean isReplicationStopped)
            throws IOException, InterruptedException {
        ReplicaBucket bucket = new ReplicaBucket(store);
        int minGeneration = survey.getImage().generation() + GENERATION_DISTANCE;
        int generation = bucket.callStore(_ -> new MetadataBucket(store).claimGeneration(clusterId, minGeneration));
        MetadataImage image = buildImage(bucket, generation, !complete && !isReplicationStopped);
        bucket.getDamageByKey()
                .forEach((key, reason) -> messageSink.accept("Warning: %s is damaged: %s".formatted(key, reason)));
        PromotionRecord record = new PromotionRecord(
                clusterId,
                survey.getImage().generation(),
                generation,
                store.describeLocation(),
                oldLocation,
                complete,
                complete && image.topics().values().stream().allMatch(image::hasRemoteAcknowledgements),
                findLossTimeMs(),
                survey.getPartitions().stream().map(this::addOldEndOffset).toList(),
                List.copyOf(survey.getUnknownTopicIds()));
        record.writeObject(bucket);
        return new Result(image, record);
    }

    private PartitionSurvey addOldEndOffset(PartitionSurvey partition) {
        return partition.withLoss(
                partition.endOffset(),
                partition.lostRanges(),
                Math.max(partition.knownEndOffset(), oldEndOffsets.getOrDefault(partition.partitionId(), 0L)));
    }

    /** Returns whether the replica has changed. */
    private boolean repeatSurvey() throws IOException, InterruptedException {
        ReplicaSurvey previous = survey;
        survey = ReplicaSurvey.surveyReplica(store, clusterId);
        boolean hasChanged =
                !survey.hasSameContents(previous) || !survey.getPartitions().equals(previous.getPartitions());
        if (hasChanged) {
            changeNanos = System.nanoTime();
            messageSink.accept("Objects are still arriving in the replica");
        }
        return hasChanged;
    }

    private MetadataImage buildImage(ReplicaBucket bucket, int generation, boolean expectsDeletions)
            throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            PromotedImage image = new PromotedImage(survey, expectsDeletions);
            if (image.countCopiedBytes() > 0) {
                messageSink.accept("Copying %,d bytes of segments that the old site could delete"
                        .formatted(image.countCopiedBytes()));
            }
            try {
                return image.buildImage(bucket, generation, messageSink);
            } catch (ObjectStoreException e) {
                if (attempt == MAX_COPY_ATTEMPTS
                        || !ObjectStoreException.hasReason(e, ObjectStoreException.Reason.NOT_FOUND)) {
                    throw e;
                }
                repeatSurvey();
            }
        }
    }

    /**
     * The lag does not cover a committed segment that is missing. One from over a day ago has rather expired, and older timestamps are rather
     * those of a backfill; either would extend the search for torn transactions to the whole history.
     */
    private long findLossTimeMs() throws IOException, InterruptedException {
        MetadataImage image = survey.getImage();
        Instant completeTime = LagProbe.findCompleteTime(
                store, image, end -> survey.hasTailObjects(end.streamId(), end.endSequence()));
        if (completeTime == null) {
            return 0;
        }
        long maxDelayMs = ChainSearch.MAX_REPLICATION_DELAY.toMillis();
        long timeMs = survey.getPlans().values().stream()
                .flatMap(plan -> plan.chain().missingObjects().stream()
                        .filter(object ->
                                !plan.selectUnservedOffsets(object.offsets()).isEmpty()))
                .filter(object -> image.clusterTimeMs() - object.commitTimeMs() <= maxDelayMs)
                .mapToLong(ChainSurvey.MissingObject::minTimestampMs)
                .reduce(completeTime.toEpochMilli(), Math::min);
        return Math.max(timeMs, completeTime.toEpochMilli() - 2 * maxDelayMs);
    }
}
