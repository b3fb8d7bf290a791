package io.tierlog.controller.bucket;

import static io.tierlog.objectformat.TailPosition.WINDOW_SIZE;

import io.tierlog.common.Backoff;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectstore.ObjectStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to make a stream immutable and to find what it holds. The writer starts no key beyond a window above its highest object,
 * so a seal under each absent key of that window, and under each unconfirmed one below it, ends the stream. Owned by {@code loop}.
 */
final class SealAttempt {
    /** Receives the progress of the attempt, and then one of the last four calls. */
    interface Listener {
        /** The store has answered a step. */
        void onProgress();

        /**
         * The search for the end is complete.
         *
         * @param objectEndSequence the sequence after the highest object, and at least the trim
         * @param sealSequence where the first whole window of seals above the objects starts, or 0. If it exceeds {@code
         *     objectEndSequence}, the object before it has vanished since those seals were written
         */
        void onListed(long objectEndSequence, long sealSequence);

        /** A key was taken after the search, so another attempt is required. */
        void onKeyTaken();

        void onSealed(List<TailExtent> extents);

        /** The stream is immutable, but the index of the object {@code key} is missing or corrupt. */
        void onUnreadableObject(String key, Throwable error);

        void onFailure(Throwable error);
    }

    private static final long MAX_EXTRA_SEAL_DISTANCE = 1 << 16;
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);

    private final EventLoop loop;
    private final ObjectStore store;
    private final Supplier<Backoff> backoffFactory;
    private final TailKey firstKey;
    private final StreamIndexReader indexReader;
    private final long extraSealDistance;
    private final @Nullable String unreadableKey;
    private final Listener listener;

    /** The listed objects and seals, from one window below the highest object on. */
    private final NavigableMap<Long, ObjectStore.ObjectSummary> listedBySequence = new TreeMap<>();

    private long objectEndSequence;

    /**
     * @param extraSealDistance how far above the window one more key is sealed, to stop a writer that is faster than an attempt; or 0
     * @param unreadableKey an object that an earlier attempt has listed and could not read
     */
    SealAttempt(
            EventLoop loop,
            ObjectStore store,
            Supplier<Backoff> backoffFactory,
            UUID clusterId,
            TailStream stream,
            long extraSealDistance,
            @Nullable String unreadableKey,
            Listener listener) {
        this.loop = loop;
        this.store = store;
        this.backoffFactory = backoffFactory;
        this.firstKey = new TailKey(clusterId, stream, stream.trimSequence());
        this.indexReader = new StreamIndexReader(store, firstKey);
        this.extraSealDistance = extraSealDistance;
        this.unreadableKey = unreadableKey;
        this.listener = listener;
    }

    /** Returns the distance of the extra seal after a running writer has outrun an attempt with {@code distance}. */
    static long raiseExtraSealDistance(long distance) {
        return Math.clamp(2 * distance, 4 * WINDOW_SIZE, MAX_EXTRA_SEAL_DISTANCE);
    }

    void startAttempt() {
        loop.handleCompletion(
                new StreamEndSearch(loop, store, backoffFactory, firstKey, listener::onProgress).findEnd(),
                end -> {
                    objectEndSequence = end.objectEndSequence();
                    listedBySequence.putAll(end.objectsBySequence());
                    listener.onListed(objectEndSequence, findSealSequence());
                    sealWindow();
                },
                listener::onFailure);
    }

    private long findSealSequence() {
        return listedBySequence.tailMap(objectEndSequence).keySet().stream()
                .filter(sequence ->
                        listAbsentKeys(sequence, sequence + WINDOW_SIZE).isEmpty())
                .findFirst()
                .orElse(0L);
    }

    private void sealWindow() {
        List<Long> sequences = new ArrayList<>(listAbsentKeys(objectEndSequence, objectEndSequence + WINDOW_SIZE));
        if (!sequences.isEmpty() && extraSealDistance > 0) {
            sequences.add(objectEndSequence + WINDOW_SIZE + extraSealDistance);
        }
        writeSeals(sequences, () -> {
            if (objectEndSequence == firstKey.sequence()) {
                listener.onSealed(List.of());
            } else {
                readIndexes(objectEndSequence - 1, objectEndSequence, indexes -> sealHoles(indexes.getFirst()));
            }
        });
    }

    /** An absent key that {@code last} shows as confirmed gets no seal: a later object repeats it, or it is lost. */
    private void sealHoles(TailObject last) {
        long startSequence = Math.max(firstKey.sequence(), last.position().confirmedSequence());
        writeSeals(listAbsentKeys(startSequence, objectEndSequence), () -> {
            long baseSequence = Math.max(firstKey.sequence(), startSequence - 1);
            boolean hasLostObject = (baseSequence < startSequence && !hasObject(baseSequence))
                    || (unreadableKey != null && !hasObject(TailKey.parseSequence(unreadableKey)));
            // With extents that include a lost object's records, a recovery stops at them and reports the loss.
            if (hasLostObject
                    || LongStream.range(startSequence, last.position().firstSequence())
                            .allMatch(this::hasObject)) {
                listener.onSealed(last.streamExtents());
            } else {
                readIndexes(
                        baseSequence,
                        objectEndSequence,
                        indexes -> listener.onSealed(SealedExtents.computeExtents(firstKey.sequence(), indexes)));
            }
        });
    }

    private void writeSeals(List<Long> sequences, Runnable onWritten) {
        List<CompletableFuture<Boolean>> writes = sequences.stream()
                .map(sequence -> writeSeal(firstKey.withSequence(sequence).formatKey()))
                .toList();
        loop.handleCompletion(
                CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)),
                _ -> {
                    listener.onProgress();
                    if (writes.stream().allMatch(CompletableFuture::resultNow)) {
                        onWritten.run();
                    } else {
                        listener.onKeyTaken();
                    }
                },
                listener::onFailure);
    }

    /** A second PUT follows a late one. If it finds the first one's seal, another attempt lists that. Only the first can fail the attempt. */
    private CompletableFuture<Boolean> writeSeal(String key) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        Timer timer = loop.schedule(HEDGE_DELAY, () -> {
            if (!result.isDone()) {
                store.putObjectIfAbsent(key, ByteBuffer.allocate(0)).thenAccept(result::complete);
            }
        });
        Futures.forwardOutcome(store.putObjectIfAbsent(key, ByteBuffer.allocate(0)), result);
        loop.handleCompletion(result, _ -> timer.cancel(), _ -> timer.cancel());
        return result;
    }

    private void readIndexes(long startSequence, long endSequence, Consumer<List<TailObject>> onRead) {
        List<ObjectStore.ObjectSummary> objects = listedBySequence.subMap(startSequence, endSequence).values().stream()
                .filter(object -> object.sizeBytes() > 0)
                .toList();
        List<CompletableFuture<TailObject>> reads =
                objects.stream().map(indexReader::readIndex).toList();
        loop.handleCompletion(
                CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)),
                _ -> {
                    listener.onProgress();
                    onRead.accept(
                            reads.stream().map(CompletableFuture::resultNow).toList());
                },
                error -> {
                    for (int index = 0; index < reads.size(); index++) {
                        Throwable cause = reads.get(index).isCompletedExceptionally()
                                ? reads.get(index).exceptionNow()
                                : null;
                        if (cause != null && StreamIndexReader.indicatesDamage(cause)) {
                            listener.onUnreadableObject(objects.get(index).key(), cause);
                            return;
                        }
                    }
                    listener.onFailure(error);
                });
    }

    private List<Long> listAbsentKeys(long startSequence, long endSequence) {
        return LongStream.range(startSequence, endSequence)
                .filter(sequence -> !listedBySequence.containsKey(sequence))
                .boxed()
                .toList();
    }

    private boolean hasObject(long sequence) {
        ObjectStore.ObjectSummary object = listedBySequence.get(sequence);
        return object != null && object.sizeBytes() > 0;
    }
}
