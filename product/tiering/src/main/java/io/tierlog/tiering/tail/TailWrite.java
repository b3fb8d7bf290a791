package io.tierlog.tiering.tail;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Backoff;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.tiering.health.StoreHealth;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The conditional PUT of one tail object, repeated with the same bytes until the key has the object or a seal. A slow attempt is
 * hedged, because the stream cannot go on without it. Owned by the uploader's event loop.
 */
final class TailWrite {
    private final Clock clock;
    private final EventLoop loop;
    private final ObjectStore store;
    private final StoreHealth health;
    private final UploadRate rate;
    private final Backoff backoff;
    private final String key;
    private final ByteBuf content;
    private final Runnable onFailedAttempt;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private int runningAttemptCount;
    private @Nullable Timer timer;

    /** Takes ownership of {@code content}. */
    TailWrite(
            Clock clock,
            EventLoop loop,
            ObjectStore store,
            StoreHealth health,
            UploadRate rate,
            Backoff backoff,
            String key,
            ByteBuf content,
            Runnable onFailedAttempt) {
        this.clock = clock;
        this.loop = loop;
        this.store = store;
        this.health = health;
        this.rate = rate;
        this.backoff = backoff;
        this.key = key;
        this.content = content;
        this.onFailedAttempt = onFailedAttempt;
    }

    /** The result is true if the object is stored, and false if the stream has ended. It never fails. */
    CompletableFuture<Boolean> writeObject() {
        startAttempt();
        return result;
    }

    private void startAttempt() {
        runningAttemptCount++;
        int sizeBytes = content.readableBytes();
        long startNanos = clock.getMonotonicNanos();
        if (runningAttemptCount < HedgeSchedule.MAX_CONCURRENT_ATTEMPTS) {
            timer = loop.schedule(
                    Math.max(
                            HedgeSchedule.computeDelayNanos(runningAttemptCount, sizeBytes),
                            rate.computeTransferNanos(sizeBytes)),
                    this::startAttempt);
        }
        ByteBuffer bytes = content.retain().nioBuffer();
        loop.handleCompletion(
                health.sendWrite(key, () -> store.putObjectIfAbsent(key, bytes))
                        .thenCompose(isWritten ->
                                isWritten ? CompletableFuture.completedFuture(true) : checkEarlierAttempt()),
                isStored -> {
                    finishAttempt();
                    if (isStored && !result.isDone()) {
                        rate.recordUpload(sizeBytes, clock.getMonotonicNanos() - startNanos);
                    }
                    if (result.complete(isStored)) {
                        content.release();
                    }
                },
                _ -> {
                    finishAttempt();
                    if (!result.isDone()) {
                        onFailedAttempt.run();
                        timer = loop.schedule(backoff.computeNextDelay(), this::startAttempt);
                    }
                });
    }

    private void finishAttempt() {
        runningAttemptCount--;
        content.release();
        if (timer != null) {
            timer.cancel();
        }
    }

    /** Only this process writes anything but a seal under the key. */
    private CompletableFuture<Boolean> checkEarlierAttempt() {
        return health.sendRead(key, () -> store.listObjects(key, null))
                .thenApply(page ->
                        page.objects().stream().anyMatch(object -> object.key().equals(key) && object.sizeBytes() > 0));
    }
}
