package io.tierlog.controller.bucket;

import static io.tierlog.objectformat.TailPosition.WINDOW_SIZE;

import io.tierlog.common.Backoff;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.Timer;
import io.tierlog.objectformat.ReadAttempts;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last objects of a stream, and the seals around them. Owned by {@code loop}.
 *
 * <p>It lists the stream from its trim on. If that takes too long, it also reads single keys, in a number of rounds that is logarithmic in
 * the stream's length. That relies on the writer's window: a whole window without an object is above the end, unless the store has
 * lost all of it. Only a listing sees past any such loss, so a second one checks the result, if it is not much slower than the reads.
 */
final class StreamEndSearch {
    /**
     * @param objectEndSequence the sequence after the highest object, and at least the trim
     * @param objectsBySequence the objects and seals, from one window below the highest object on
     */
    record Result(long objectEndSequence, NavigableMap<Long, ObjectSummary> objectsBySequence) {}

    private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_READ_ATTEMPTS = 4;

    /** The distances of a round's reads double up to this power of two. */
    private static final int MAX_DISTANCE_EXPONENT = 24;

    /** A writer that still runs can be faster than the rounds. The seals then find its keys taken. */
    private static final int MAX_ROUND_COUNT = MAX_DISTANCE_EXPONENT + 8;

    private final EventLoop loop;
    private final ObjectStore store;
    private final Supplier<Backoff> backoffFactory;
    private final TailKey firstKey;
    private final Runnable progressListener;
    private final NavigableMap<Long, ObjectSummary> objectsBySequence = new TreeMap<>();
    private final CompletableFuture<Result> result;
    private long objectEndSequence;
    private boolean hasCompetitor;

    /** {@code firstKey} is the key at the trim; {@code progressListener} runs whenever the store has answered a step. */
    StreamEndSearch(
            EventLoop loop,
            ObjectStore store,
            Supplier<Backoff> backoffFactory,
            TailKey firstKey,
            Runnable progressListener) {
        this(loop, store, backoffFactory, firstKey, progressListener, new CompletableFuture<>());
    }

    private StreamEndSearch(
            EventLoop loop,
            ObjectStore store,
            Supplier<Backoff> backoffFactory,
            TailKey firstKey,
            Runnable progressListener,
            CompletableFuture<Result> result) {
        this.result = result;
        this.loop = loop;
        this.store = store;
        this.backoffFactory = backoffFactory;
        this.firstKey = firstKey;
        this.progressListener = progressListener;
        this.objectEndSequence = firstKey.sequence();
    }

    /** Called once. The future completes on the loop. */
    CompletableFuture<Result> findEnd() {
        CompletableFuture<Void> listing = listKeys();
        Timer timer = loop.schedule(LISTING_TIMEOUT, () -> {
            // The listing goes on and may still win. Each search needs its own keys, because only a finished one has
            // whole windows.
            hasCompetitor = true;
            StreamEndSearch competitor =
                    new StreamEndSearch(loop, store, backoffFactory, firstKey, progressListener, result);
            competitor.objectEndSequence = objectEndSequence;
            competitor.searchByReads();
        });
        listing.whenComplete((_, error) -> {
            timer.cancel();
            if (error == null || !hasCompetitor) {
                finishSearch(error);
            }
        });
        return result;
    }

    private void searchByReads() {
        readUntilEnd(MAX_ROUND_COUNT)
                .thenCompose(_ -> {
                    CompletableFuture<Void> listing = listKeys().exceptionallyCompose(_ -> CompletableFuture.allOf());
                    return readLastWindows().thenCompose(_ -> {
                        loop.schedule(LISTING_TIMEOUT, () -> listing.complete(null));
                        return listing;
                    });
                })
                .whenComplete((_, error) -> finishSearch(error));
    }

    private void finishSearch(@Nullable Throwable error) {
        if (error == null) {
            result.complete(new Result(objectEndSequence, new TreeMap<>(objectsBySequence)));
        } else {
            result.completeExceptionally(Futures.unwrapCause(error));
        }
    }

    /** Lists from the window below the highest known object on. */
    private CompletableFuture<Void> listKeys() {
        return listPage(firstKey.withSequence(getLowestSequence()).formatPreviousKey(), null);
    }

    private CompletableFuture<Void> listPage(@Nullable String startAfterKey, @Nullable String continuationToken) {
        return runStep(() -> store.listObjectsAfter(firstKey.formatStreamPrefix(), startAfterKey, continuationToken))
                .thenCompose(page -> {
                    addObjects(page.objects());
                    return page.continuationToken() == null
                            ? CompletableFuture.allOf()
                            : listPage(startAfterKey, page.continuationToken());
                });
    }

    /** Starts {@code step} unless the search has ended, and completes on the loop. */
    private <T> CompletableFuture<T> runStep(Supplier<CompletableFuture<T>> step) {
        return result.isDone()
                ? CompletableFuture.failedFuture(new CancellationException())
                : Futures.completeOn(loop, step.get());
    }

    /** Each round reads the window above the highest known object, and keys at doubling distances. */
    private CompletableFuture<Void> readUntilEnd(int maxRoundCount) {
        long startSequence = objectEndSequence;
        LongStream distances = LongStream.concat(
                LongStream.range(0, WINDOW_SIZE),
                LongStream.iterate(
                        WINDOW_SIZE, distance -> distance <= 1L << MAX_DISTANCE_EXPONENT, distance -> 2 * distance));
        return readKeys(distances.map(distance -> startSequence + distance))
                .thenAccept(this::addObjects)
                .thenCompose(_ -> objectEndSequence == startSequence || maxRoundCount == 1
                        ? CompletableFuture.allOf()
                        : readUntilEnd(maxRoundCount - 1));
    }

    /** Reads the window below the end, and the seals of the second window above it, which show that the last objects have vanished. */
    private CompletableFuture<Void> readLastWindows() {
        long endSequence = objectEndSequence;
        return readKeys(LongStream.concat(
                        LongStream.range(getLowestSequence(), endSequence),
                        LongStream.range(endSequence + WINDOW_SIZE, endSequence + 2 * WINDOW_SIZE)))
                .thenAccept(objects -> addObjects(objects.stream()
                        .filter(object -> object.sizeBytes() == 0 || TailKey.parseSequence(object.key()) < endSequence)
                        .toList()));
    }

    private CompletableFuture<List<ObjectSummary>> readKeys(LongStream sequences) {
        List<CompletableFuture<List<ObjectSummary>>> reads = sequences
                .filter(sequence -> !objectsBySequence.containsKey(sequence))
                .mapToObj(sequence -> readKey(firstKey.withSequence(sequence).formatKey()))
                .toList();
        return Futures.completeOn(loop, CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)))
                .thenApply(_ -> reads.stream()
                        .flatMap(read -> read.resultNow().stream())
                        .toList());
    }

    private CompletableFuture<List<ObjectSummary>> readKey(String key) {
        return ReadAttempts.retryRead(
                        loop, backoffFactory.get(), MAX_READ_ATTEMPTS, () -> runStep(() -> store.findObjectSize(key)))
                .thenApply(size -> size.stream()
                        .mapToObj(sizeBytes -> new ObjectSummary(key, sizeBytes))
                        .toList());
    }

    private void addObjects(List<ObjectSummary> objects) {
        for (ObjectSummary object : objects) {
            long sequence = TailKey.parseSequence(object.key());
            objectsBySequence.put(sequence, object);
            if (object.sizeBytes() > 0) {
                objectEndSequence = Math.max(objectEndSequence, sequence + 1);
            }
        }
        objectsBySequence.headMap(getLowestSequence()).clear();
        progressListener.run();
    }

    private long getLowestSequence() {
        return Math.max(firstKey.sequence(), objectEndSequence - WINDOW_SIZE - 1);
    }
}
