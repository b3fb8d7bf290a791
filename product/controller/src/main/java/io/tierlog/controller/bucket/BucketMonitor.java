package io.tierlog.controller.bucket;

import io.tierlog.common.Backoff;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.Worker;
import io.tierlog.objectformat.ReadAttempts;
import io.tierlog.objectformat.SnapshotId;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the cluster's metadata periodically, also while nothing changes. That notices a store which refuses this
 * controller, and shows a restore that the cluster is running. It also scrubs the snapshots that a restore would use,
 * and keeps the pointer to the newest one.
 */
public final class BucketMonitor {
    /** The time within which the active controller deletes a probe, without the duration of its store calls. */
    public static final Duration LISTING_INTERVAL = Duration.ofSeconds(2);

    private static final Logger LOG = LoggerFactory.getLogger(BucketMonitor.class);
    private static final Duration MIN_SCRUB_INTERVAL = Duration.ofSeconds(10);
    private static final long SCRUB_BYTES_PER_SECOND = 128 << 10;
    private static final int MAX_SCRUB_ATTEMPTS = 2;

    private final EventLoop loop;
    private final Worker worker;
    private final ObjectStore store;
    private final GenerationCheck generationCheck;
    private final SnapshotPublisher publisher;
    private final Supplier<Backoff> backoffFactory;
    private @Nullable String failure;

    BucketMonitor(
            EventLoop loop,
            Worker worker,
            ObjectStore store,
            GenerationCheck generationCheck,
            SnapshotPublisher publisher,
            Supplier<Backoff> backoffFactory) {
        this.loop = loop;
        this.worker = worker;
        this.store = store;
        this.generationCheck = generationCheck;
        this.publisher = publisher;
        this.backoffFactory = backoffFactory;
    }

    void start() {
        loop.schedule(LISTING_INTERVAL, this::listMetadata);
        loop.schedule(MIN_SCRUB_INTERVAL, this::scrubSnapshots);
        schedulePointerUpdate(null);
    }

    /** Some stores allow only one write of a key in a second, so not every snapshot gets into the pointer. */
    private void schedulePointerUpdate(@Nullable SnapshotId writtenId) {
        loop.schedule(LISTING_INTERVAL, () -> {
            List<SnapshotId> snapshots = publisher.getVerifiedSnapshots();
            if (snapshots.isEmpty() || snapshots.getLast().equals(writtenId)) {
                schedulePointerUpdate(writtenId);
            } else {
                loop.handleCompletion(
                        new MetadataBucket(store).writePointer(snapshots.getLast()),
                        _ -> schedulePointerUpdate(snapshots.getLast()),
                        _ -> schedulePointerUpdate(null));
            }
        });
    }

    /** Returns why the last listing failed, or null. */
    @Nullable
    String getFailure() {
        return failure;
    }

    private void listMetadata() {
        generationCheck.checkGeneration(
                listing -> {
                    failure = null;
                    if (!listing.probeKeys().isEmpty()) {
                        LOG.warn(
                                "A restore was started on this cluster's bucket; it is refused because this controller is running");
                        store.deleteObjects(listing.probeKeys().stream()
                                .limit(ObjectDeleter.MAX_KEYS_PER_CALL)
                                .toList());
                    }
                    loop.schedule(LISTING_INTERVAL, this::listMetadata);
                },
                error -> {
                    if (failure == null) {
                        LOG.warn("Cannot list the metadata in the bucket; retrying: {}", error.toString());
                    }
                    failure = String.valueOf(error.getMessage());
                    loop.schedule(LISTING_INTERVAL, this::listMetadata);
                });
    }

    private void scrubSnapshots() {
        List<SnapshotId> snapshots = publisher.getVerifiedSnapshots();
        loop.handleCompletion(
                CompletableFuture.allOf(
                        snapshots.stream().map(this::scrubSnapshot).toArray(CompletableFuture<?>[]::new)),
                _ -> scheduleScrub(),
                error -> {
                    if (error instanceof CorruptDataException
                            || ObjectStoreException.hasReason(error, ObjectStoreException.Reason.NOT_FOUND)) {
                        publisher.replaceSnapshots(error);
                    }
                    scheduleScrub();
                });
    }

    /** A snapshot that newer ones have replaced during its check may have been pruned, so its failure does not count. */
    private CompletableFuture<?> scrubSnapshot(SnapshotId id) {
        CompletableFuture<?> check = ReadAttempts.retryRead(
                loop,
                backoffFactory.get(),
                MAX_SCRUB_ATTEMPTS,
                () -> store.getObject(id.formatKey())
                        .thenCompose(content -> worker.submit(() -> id.checkSnapshot(content))));
        return Futures.completeOn(loop, check.thenRun(() -> {}))
                .exceptionallyCompose(error -> publisher.getVerifiedSnapshots().contains(id)
                        ? CompletableFuture.failedFuture(error)
                        : CompletableFuture.allOf());
    }

    private void scheduleScrub() {
        loop.schedule(
                MIN_SCRUB_INTERVAL.plusSeconds(publisher.getLastSizeBytes() / SCRUB_BYTES_PER_SECOND),
                this::scrubSnapshots);
    }
}
