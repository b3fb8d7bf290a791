package io.tierlog.controller.bucket;

import io.tierlog.common.Backoff;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PendingDeletion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works off the deletion queue of the metadata log, one batch at a time. A deletion runs only when a snapshot in the
 * bucket records it and the generation has just been checked, and it leaves the queue only after it has succeeded.
 *
 * <p>An aborted key stays in the queue until its final deletion. The sweeps before that are not recorded; a new leader
 * repeats them.
 */
final class DeletionJob {
    private static final Logger LOG = LoggerFactory.getLogger(DeletionJob.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final BucketContext context;
    private final LongSupplier publishedIndexSupplier;
    private final ObjectDeleter deleter;
    private final Backoff listingBackoff;

    /** The failed deletions by id. They wait, so that one that always fails does not block the others. */
    private final Map<Long, Retry> retries = new HashMap<>();

    /** For each aborted key by deletion id, the number of sweep delays that have passed before its last deletion. */
    private final Map<Long, Integer> completedSweepCounts = new HashMap<>();

    private record Retry(Backoff backoff, long dueNanos) {}

    DeletionJob(BucketContext context, LongSupplier publishedIndexSupplier) {
        this.context = context;
        this.publishedIndexSupplier = publishedIndexSupplier;
        this.deleter =
                new ObjectDeleter(context.store(), context.host().getImage().clusterId(), context.metrics());
        this.listingBackoff = context.createBackoff();
    }

    void runBatch() {
        MetadataImage image = context.host().getImage();
        List<PendingDeletion> batch = selectBatch(image);
        if (batch.isEmpty()) {
            context.loop().schedule(POLL_INTERVAL, this::runBatch);
            return;
        }
        context.checkGeneration(
                _ -> context.loop()
                        .handleCompletion(
                                deleter.deleteObjects(batch),
                                failures -> completeBatch(batch, image.clusterTimeMs(), failures),
                                context.environment().fatalErrorHandler()),
                error -> {
                    context.metrics().failureCount().increment();
                    LOG.warn("Cannot check the generation before deleting objects; retrying: {}", error.toString());
                    context.loop().schedule(listingBackoff.computeNextDelay(), this::runBatch);
                });
    }

    private List<PendingDeletion> selectBatch(MetadataImage image) {
        BucketConfig config = context.config();
        long nowNanos = context.environment().clock().getMonotonicNanos();
        // Aborted keys are returned from their first sweep on, and filtered here.
        return image
                .deletionQueue()
                .getDueDeletions(
                        image.clusterTimeMs(),
                        config.gracePeriod().toMillis(),
                        config.abortedSweepDelays().getFirst().toMillis(),
                        publishedIndexSupplier.getAsLong(),
                        config.deletionBatchSize() + retries.size() + completedSweepCounts.size())
                .stream()
                .filter(deletion -> isFinal(deletion, image.clusterTimeMs())
                        || countDueSweeps(deletion, image.clusterTimeMs())
                                > completedSweepCounts.getOrDefault(deletion.deletionId(), 0))
                .filter(deletion -> {
                    Retry retry = retries.get(deletion.deletionId());
                    return retry == null || nowNanos - retry.dueNanos() >= 0;
                })
                .limit(config.deletionBatchSize())
                .toList();
    }

    private void completeBatch(List<PendingDeletion> batch, long startTimeMs, SortedMap<Long, String> failures) {
        listingBackoff.reset();
        List<Long> completedIds = new ArrayList<>();
        for (PendingDeletion deletion : batch) {
            long id = deletion.deletionId();
            Retry retry = retries.remove(id);
            if (failures.containsKey(id)) {
                Backoff backoff = retry == null ? context.createBackoff() : retry.backoff();
                retries.put(
                        id,
                        new Retry(
                                backoff,
                                context.environment().clock().getMonotonicNanos()
                                        + backoff.computeNextDelay().toNanos()));
            } else if (isFinal(deletion, startTimeMs)) {
                completedSweepCounts.remove(id);
                completedIds.add(id);
            } else {
                completedSweepCounts.put(id, countDueSweeps(deletion, startTimeMs));
            }
        }
        if (!failures.isEmpty()) {
            context.metrics().failureCount().add(failures.size());
            LOG.warn(
                    "{} of {} deletions failed and will be retried; the first: {}",
                    failures.size(),
                    batch.size(),
                    failures.firstEntry().getValue());
        }
        if (completedIds.isEmpty()) {
            context.loop().schedule(failures.isEmpty() ? Duration.ZERO : POLL_INTERVAL, this::runBatch);
        } else {
            // Only a full batch is followed at once, so that a steady trickle costs one listing per interval.
            Duration delay = batch.size() == context.config().deletionBatchSize() ? Duration.ZERO : POLL_INTERVAL;
            context.host()
                    .proposeDecision(
                            entry -> entry.confirmDeletions(completedIds),
                            () -> context.loop().schedule(delay, this::runBatch));
        }
    }

    /** Returns whether a success at {@code clusterTimeMs} removes the deletion from the queue. */
    private boolean isFinal(PendingDeletion deletion, long clusterTimeMs) {
        return deletion.reason() != PendingDeletion.Reason.ABORTED_SECOND_PASS
                || clusterTimeMs - deletion.queuedTimeMs()
                        >= context.config().abortedFinalDelay().toMillis();
    }

    private int countDueSweeps(PendingDeletion deletion, long clusterTimeMs) {
        return (int) context.config().abortedSweepDelays().stream()
                .filter(delay -> clusterTimeMs - deletion.queuedTimeMs() >= delay.toMillis())
                .count();
    }
}
