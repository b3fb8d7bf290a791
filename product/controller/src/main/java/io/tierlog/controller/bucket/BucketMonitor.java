package io.tierlog.controller.bucket;

import io.tierlog.common.Backoff;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.Worker;
import io.tierlog.objectformat.MetadataIncrement;
import io.tierlog.objectformat.ReadAttempts;
import io.tierlog.objectformat.SnapshotId;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the cluster's metadata periodically, also while nothing changes. That notices a store which refuses this
 * controller, and shows a restore that the cluster is running. It also scrubs the snapshots and increments that a restore would use,
 * and keeps the pointers to the newest ones.
 */
public final class BucketMonitor {
    /** The time within which the active controller deletes a probe, without the duration of its store calls. */
    public static final Duration LISTING_INTERVAL = Duration.ofSeconds(2);

    private static final Logger LOG = LoggerFactory.getLogger(BucketMonitor.class);
    private static final Duration MIN_SCRUB_INTERVAL = Duration.ofSeconds(10);
    private static final long SCRUB_BYTES_PER_SECOND = 128 << 10;
    private static final int MAX_SCRUB_ATTEMPTS = 2;
    private static final int INCREMENT_KEYS_PER_SCRUB = 8;

    private final EventLoop loop;
    private final Worker worker;
    private final ObjectStore store;
    private final GenerationCheck generationCheck;
    private final SnapshotPublisher publisher;
    private final Supplier<Backoff> backoffFactory;
    private @Nullable String failure;
    private String lastIncrementKey = "";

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
        MetadataBucket bucket = new MetadataBucket(store);
        schedulePointerUpdate(publisher::getSnapshots, bucket::writePointer, null);
        schedulePointerUpdate(publisher::getIncrements, bucket::writeIncrementPointer, null);
    }

    /** Some stores allow only one write of a key in a second, so not every object gets into its pointer. */
    private <T> void schedulePointerUpdate(
            Supplier<List<T>> idSupplier, Function<T, CompletableFuture<Void>> writer, @Nullable T writtenId) {
        loop.schedule(LISTING_INTERVAL, () -> {
            List<T> ids = idSupplier.get();
            if (ids.isEmpty() || ids.getLast().equals(writtenId)) {
                schedulePointerUpdate(idSupplier, writer, writtenId);
            } else {
                loop.handleCompletion(
                        writer.apply(ids.getLast()),
                        _ -> schedulePointerUpdate(idSupplier, writer, ids.getLast()),
                        _ -> schedulePointerUpdate(idSupplier, writer, null));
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
        List<CompletableFuture<?>> checks = new ArrayList<>();
        for (SnapshotId id : publisher.getSnapshots()) {
            checks.add(scrubObject(
                    id.formatKey(),
                    content -> worker.submit(() -> id.checkSnapshot(content)),
                    () -> publisher.getSnapshots().contains(id)));
        }
        for (String key : takeIncrementKeys()) {
            checks.add(scrubObject(
                    key,
                    content -> worker.submit(
                            () -> MetadataIncrement.decodeObject(content, key).id()),
                    () -> publisher.listIncrementKeys().contains(key)));
        }
        loop.handleCompletion(
                CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new)), _ -> scheduleScrub(), error -> {
                    if (error instanceof CorruptDataException
                            || ObjectStoreException.hasReason(error, ObjectStoreException.Reason.NOT_FOUND)) {
                        publisher.replaceSnapshots(error);
                    }
                    scheduleScrub();
                });
    }

    /** Returns the keys that follow those of the previous call, and starts again after the last. */
    private List<String> takeIncrementKeys() {
        List<String> keys = publisher.listIncrementKeys().stream()
                .filter(key -> key.compareTo(lastIncrementKey) > 0)
                .limit(INCREMENT_KEYS_PER_SCRUB)
                .toList();
        lastIncrementKey = keys.size() < INCREMENT_KEYS_PER_SCRUB ? "" : keys.getLast();
        return keys;
    }

    /** An object that newer snapshots have replaced during its check may have been pruned, so its failure does not count. */
    private CompletableFuture<?> scrubObject(
            String key, Function<byte[], CompletableFuture<Object>> decoder, BooleanSupplier isRequired) {
        CompletableFuture<?> check = ReadAttempts.retryRead(
                loop,
                backoffFactory.get(),
                MAX_SCRUB_ATTEMPTS,
                () -> store.getObject(key).thenCompose(decoder));
        return Futures.completeOn(loop, check.thenRun(() -> {}))
                .exceptionallyCompose(error ->
                        isRequired.getAsBoolean() ? CompletableFuture.failedFuture(error) : CompletableFuture.allOf());
    }

    private void scheduleScrub() {
        loop.schedule(
                MIN_SCRUB_INTERVAL.plusSeconds(publisher.getLastSizeBytes() / SCRUB_BYTES_PER_SECOND),
                this::scrubSnapshots);
    }
}
