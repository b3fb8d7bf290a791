package io.tierlog.controller.bucket;

import io.tierlog.common.Backoff;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectstore.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals the abandoned streams of tail objects: it repeats a {@link SealAttempt} until no PUT can change the
 * stream, and records what the stream holds. Owned by the loop of one leadership.
 */
final class TailSealer {
    private static final Logger LOG = LoggerFactory.getLogger(TailSealer.class);

    /** A request fails after this many failed attempts to seal a stream; the sealing goes on. */
    private static final int MAX_AWAITED_FAILURE_COUNT = 4;

    /** The attempts to seal one stream. */
    private final class Sealing implements SealAttempt.Listener {
        final long streamId;
        final Backoff backoff = backoffFactory.get();
        CompletableFuture<Void> completion = new CompletableFuture<>();
        /** Set while the index of one of the stream's last objects is missing or corrupt. */
        @Nullable
        UnreadableTailObject unreadableObject;

        int failureCount;
        long extraSealDistance;

        /** The highest {@code sealSequence} so far: the attempt that finds a vanished object seals its key, so no later one finds it. */
        long listedSealSequence;

        long objectEndSequence;

        Sealing(long streamId) {
            this.streamId = streamId;
        }

        @Override
        public void onListed(long newObjectEndSequence, long sealSequence) {
            objectEndSequence = newObjectEndSequence;
            listedSealSequence = Math.max(listedSealSequence, sealSequence);
        }

        /** Keeps the elections waiting while the store answers, unless the attempts fail repeatedly at a later call. */
        @Override
        public void onProgress() {
            TailStream stream = host.getImage().tail().getStream(streamId);
            if (stream != null
                    && stream.statusTimeMs() < host.getImage().clusterTimeMs()
                    && failureCount < MAX_AWAITED_FAILURE_COUNT) {
                host.proposeDecision(entry -> entry.getTailDecisions().recordSealProgress(streamId), () -> {});
            }
        }

        /** A broker that is cut off from the controllers still writes. */
        @Override
        public void onKeyTaken() {
            extraSealDistance = SealAttempt.raiseExtraSealDistance(extraSealDistance);
            startAttempt(this);
        }

        /** The decision ignores a seal that a trim has passed, and the next attempt then writes another. */
        @Override
        public void onSealed(List<TailExtent> extents) {
            long endSequence = Math.max(objectEndSequence, listedSealSequence);
            host.proposeDecision(
                    entry -> entry.getTailDecisions().recordSeal(streamId, endSequence, extents, objectEndSequence),
                    () -> {
                        extents.forEach(TailSealer.this::reportReplacedRecords);
                        startAttempt(this);
                    });
        }

        /** No number of failed reads proves that the object is lost, so its stream stays unsealed until no recovery can need it. */
        @Override
        public void onUnreadableObject(String key, Throwable error) {
            if (unreadableObject == null || !unreadableObject.getKey().equals(key)) {
                unreadableObject = new UnreadableTailObject(key, error, host.getImage());
            }
            if (unreadableObject.checkRedundancy(host.getImage(), host::getCommittedLog)) {
                onSealed(List.of());
            } else {
                onFailure(unreadableObject.getFailure());
            }
        }

        @Override
        public void onFailure(Throwable error) {
            metrics.failureCount().increment();
            if (++failureCount == MAX_AWAITED_FAILURE_COUNT) {
                LOG.warn("Cannot seal the tail streamId={}; retrying: {}", streamId, error.toString());
            }
            if (failureCount >= MAX_AWAITED_FAILURE_COUNT && !(error instanceof CorruptDataException)) {
                completion.completeExceptionally(error);
                completion = new CompletableFuture<>();
            }
            loop.schedule(backoff.computeNextDelay(), () -> startAttempt(this));
        }
    }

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
                Sealing sealing = new Sealing(stream.streamId());
                sealingsByStreamId.put(stream.streamId(), sealing);
                startAttempt(sealing);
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

    private void startAttempt(Sealing sealing) {
        TailStream stream = host.getImage().tail().getStream(sealing.streamId);
        if (stream == null || stream.hasSeal()) {
            sealingsByStreamId.remove(sealing.streamId);
            sealing.completion.complete(null);
            return;
        }
        SealAttempt attempt = new SealAttempt(
                loop,
                store,
                backoffFactory,
                host.getImage().clusterId(),
                stream,
                sealing.extraSealDistance,
                sealing.unreadableObject == null ? null : sealing.unreadableObject.getKey(),
                sealing);
        generationCheck.checkGenerationPromptly(
                _ -> {
                    sealing.onProgress();
                    attempt.startAttempt();
                },
                sealing::onFailure);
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
}
