package io.tierlog.controller.bucket;

import io.tierlog.common.Backoff;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStoreException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals the abandoned streams of tail objects: it writes an empty object at the first absent key, so that no PUT can extend the
 * stream, and records what the stream holds. Owned by the loop of one leadership.
 */
final class TailSealer {
    private static final Logger LOG = LoggerFactory.getLogger(TailSealer.class);

    /** A request fails after this many failed attempts to seal a stream; the sealing goes on. */
    private static final int MAX_AWAITED_FAILURE_COUNT = 4;

    /** The attempts to seal one stream. */
    private final class Sealing {
        final Backoff backoff = backoffFactory.get();
        CompletableFuture<Void> completion = new CompletableFuture<>();
        /** Set while the index of the stream's last object is missing or corrupt. */
        @Nullable
        UnreadableTailObject unreadableObject;

        int failureCount;
    }

    /** The seal's sequence or else the first absent one, and the last object before it. */
    private record StreamEnd(long sequence, boolean hasSeal, ObjectStore.@Nullable ObjectSummary lastObject) {}

    private final EventLoop loop;
    private final ObjectStore store;
    private final BucketMetrics metrics;
    private final BucketJobs.Host host;
    private final GenerationCheck generationCheck;
    private final Supplier<Backoff> backoffFactory;
    private final Map<Long, Sealing> sealingsByStreamId = new HashMap<>();

    TailSealer(
            EventLoop loop,
            ObjectStore store,
            BucketMetrics metrics,
            BucketJobs.Host host,
            GenerationCheck generationCheck,
            Supplier<Backoff> backoffFactory) {
        this.loop = loop;
        this.store = store;
        this.metrics = metrics;
        this.host = host;
        this.generationCheck = generationCheck;
        this.backoffFactory = backoffFactory;
    }

    /** Starts to seal each abandoned stream of the current image. */
    void sealAbandonedStreams() {
        for (TailStream stream : host.getImage().tail().streams().values()) {
            if (stream.status() == TailStream.Status.ABANDONED && !sealingsByStreamId.containsKey(stream.streamId())) {
                Sealing sealing = new Sealing();
                sealingsByStreamId.put(stream.streamId(), sealing);
                startAttempt(stream.streamId(), sealing);
            }
        }
    }

    boolean hasFailedAttempts() {
        return sealingsByStreamId.values().stream()
                .anyMatch(sealing -> sealing.failureCount > 0 && sealing.unreadableObject == null);
    }

    /** Describes an unreadable object that prevents a seal, or returns null. */
    @Nullable
    String getFailure() {
        return sealingsByStreamId.values().stream()
                .flatMap(sealing -> Stream.ofNullable(sealing.unreadableObject))
                .map(object -> object.getFailure().getMessage())
                .findFirst()
                .orElse(null);
    }

    /** Completes on the loop, once the streams that may hold records of a partition without a writable leader are sealed. */
    CompletableFuture<Void> sealStreams(PartitionId partitionId) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        host.proposeDecision(entry -> entry.getTailDecisions().abandonStreams(partitionId), () -> {
            sealAbandonedStreams();
            Futures.forwardOutcome(
                    CompletableFuture.allOf(host.getImage().tail().listUnsealedStreams(partitionId).stream()
                            .map(stream -> sealingsByStreamId.get(stream.streamId()))
                            .filter(Objects::nonNull)
                            .map(sealing -> sealing.completion)
                            .toArray(CompletableFuture<?>[]::new)),
                    result);
        });
        return result;
    }

    private void startAttempt(long streamId, Sealing sealing) {
        TailStream stream = host.getImage().tail().getStream(streamId);
        if (stream == null || stream.hasSeal()) {
            sealingsByStreamId.remove(streamId);
            sealing.completion.complete(null);
            return;
        }
        UUID clusterId = host.getImage().clusterId();

        Consumer<Throwable> onFailure = error -> scheduleRetry(streamId, sealing, error);
        generationCheck.checkGeneration(
                _ -> {
                    reportProgress(streamId, sealing);
                    loop.handleCompletion(
                            findEnd(
                                    TailKey.formatStreamPrefix(clusterId, streamId),
                                    null,
                                    new StreamEnd(stream.trimSequence(), false, null)),
                            end -> {
                                reportProgress(streamId, sealing);
                                if (end.hasSeal()) {
                                    readExtents(streamId, sealing, end);
                                } else {
                                    writeSeal(new TailKey(clusterId, streamId, end.sequence()), sealing);
                                }
                            },
                            onFailure);
                },
                onFailure);
    }

    /** Keeps the elections waiting while the store answers, unless the attempts fail repeatedly at a later call. */
    private void reportProgress(long streamId, Sealing sealing) {
        TailStream stream = host.getImage().tail().getStream(streamId);
        if (stream != null
                && stream.statusTimeMs() < host.getImage().clusterTimeMs()
                && sealing.failureCount < MAX_AWAITED_FAILURE_COUNT) {
            host.proposeDecision(entry -> entry.getTailDecisions().recordSealProgress(streamId), () -> {});
        }
    }

    /** A broker that is cut off from the controllers still writes, so a taken key is followed by the next without a listing. */
    private void writeSeal(TailKey key, Sealing sealing) {
        loop.handleCompletion(
                store.putObjectIfAbsent(key.formatKey(), ByteBuffer.allocate(0)),
                isWritten -> {
                    if (isWritten) {
                        reportProgress(key.streamId(), sealing);
                        startAttempt(key.streamId(), sealing);
                    } else {
                        writeSeal(new TailKey(key.clusterId(), key.streamId(), key.sequence() + 1), sealing);
                    }
                },
                error -> scheduleRetry(key.streamId(), sealing, error));
    }

    private CompletableFuture<StreamEnd> findEnd(
            String prefix, @Nullable String continuationToken, StreamEnd previousEnd) {
        return store.listObjects(prefix, continuationToken).thenCompose(page -> {
            StreamEnd end = previousEnd;
            for (ObjectStore.ObjectSummary object : page.objects()) {
                long sequence = TailKey.parseSequence(object.key());
                if (sequence >= end.sequence() && object.sizeBytes() == 0) {
                    return CompletableFuture.completedFuture(new StreamEnd(sequence, true, end.lastObject()));
                } else if (sequence >= end.sequence()) {
                    end = new StreamEnd(sequence + 1, false, object);
                }
            }
            return page.continuationToken() == null
                    ? CompletableFuture.completedFuture(end)
                    : findEnd(prefix, page.continuationToken(), end);
        });
    }

    private void readExtents(long streamId, Sealing sealing, StreamEnd end) {
        ObjectStore.ObjectSummary object = end.lastObject();
        loop.handleCompletion(
                object == null
                        ? CompletableFuture.completedFuture(List.<TailExtent>of())
                        : TailObject.readIndex(new StoreReader(store), object.key(), object.sizeBytes())
                                .thenApply(TailObject::streamExtents),
                extents -> recordSeal(streamId, sealing, end, extents),
                error -> {
                    if (object != null
                            && (error instanceof CorruptDataException
                                    || ObjectStoreException.hasReason(error, ObjectStoreException.Reason.NOT_FOUND))) {
                        handleUnreadableObject(streamId, sealing, end, object.key(), error);
                    } else {
                        scheduleRetry(streamId, sealing, error);
                    }
                });
    }

    /** No number of failed reads proves that the object is lost, so its stream stays unsealed until no recovery can need it. */
    private void handleUnreadableObject(long streamId, Sealing sealing, StreamEnd end, String key, Throwable error) {
        UnreadableTailObject object = sealing.unreadableObject;
        if (object == null || !object.getKey().equals(key)) {
            object = new UnreadableTailObject(key, error, host.getImage());
            sealing.unreadableObject = object;
        }
        if (object.checkRedundancy(host.getImage())) {
            recordSeal(streamId, sealing, end, List.of());
        } else {
            scheduleRetry(streamId, sealing, object.getFailure());
        }
    }

    /** The decision ignores a seal that a trim has passed, and the next attempt then writes another. */
    private void recordSeal(long streamId, Sealing sealing, StreamEnd end, List<TailExtent> extents) {
        ObjectStore.ObjectSummary object = end.lastObject();
        long objectEndSequence = object == null ? 0 : TailKey.parseSequence(object.key()) + 1;
        host.proposeDecision(
                entry -> entry.getTailDecisions().recordSeal(streamId, end.sequence(), extents, objectEndSequence),
                () -> {
                    extents.forEach(this::reportReplacedRecords);
                    startAttempt(streamId, sealing);
                });
    }

    /** An election that did not wait for this seal may have chosen a rolled-back log. */
    private void reportReplacedRecords(TailExtent extent) {
        long replacedOffset =
                host.getImage().getCommittedLog(extent.partitionId()).findReplacedOffset(extent.end());
        if (replacedOffset < extent.end().endOffset()) {
            metrics.replacedTailCount().increment();
            LOG.error(
                    "The committed offsets {} to {} of partition={} are lost, and are used again: its replicas returned with old disks while the store was unavailable",
                    replacedOffset,
                    extent.end().endOffset() - 1,
                    extent.partitionId());
        }
    }

    private void scheduleRetry(long streamId, Sealing sealing, Throwable error) {
        metrics.failureCount().increment();
        if (++sealing.failureCount == MAX_AWAITED_FAILURE_COUNT) {
            LOG.warn("Cannot seal the tail streamId={}; retrying: {}", streamId, error.toString());
        }
        if (sealing.failureCount >= MAX_AWAITED_FAILURE_COUNT && !(error instanceof CorruptDataException)) {
            sealing.completion.completeExceptionally(error);
            sealing.completion = new CompletableFuture<>();
        }
        loop.schedule(sealing.backoff.computeNextDelay(), () -> startAttempt(streamId, sealing));
    }
}
