package io.tierlog.controller.bucket;

import io.tierlog.common.Backoff;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectstore.ObjectStore;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Seals one stream without a metadata log, so that its broker can confirm no further object. Owned by {@code loop}. */
public final class StreamFence implements SealAttempt.Listener {
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final EventLoop loop;
    private final ObjectStore store;
    private final Supplier<Backoff> backoffFactory;
    private final UUID clusterId;
    private final TailStream stream;
    private long extraSealDistance;

    private StreamFence(
            EventLoop loop, ObjectStore store, Supplier<Backoff> backoffFactory, UUID clusterId, TailStream stream) {
        this.loop = loop;
        this.store = store;
        this.backoffFactory = backoffFactory;
        this.clusterId = clusterId;
        this.stream = stream;
    }

    /** Fails with the first call that the store fails. */
    public static CompletableFuture<Void> sealStream(
            EventLoop loop, ObjectStore store, Supplier<Backoff> backoffFactory, UUID clusterId, TailStream stream) {
        StreamFence fence = new StreamFence(loop, store, backoffFactory, clusterId, stream);
        loop.execute(fence::startAttempt);
        return fence.result;
    }

    @Override
    public void onProgress() {}

    @Override
    public void onListed(long objectEndSequence, long sealSequence) {}

    @Override
    public void onKeyTaken() {
        extraSealDistance = SealAttempt.raiseExtraSealDistance(extraSealDistance);
        startAttempt();
    }

    @Override
    public void onSealed(List<TailExtent> extents) {
        result.complete(null);
    }

    @Override
    public void onUnreadableObject(String key, Throwable error) {
        result.complete(null);
    }

    @Override
    public void onFailure(Throwable error) {
        result.completeExceptionally(error);
    }

    private void startAttempt() {
        new SealAttempt(loop, store, backoffFactory, clusterId, stream, extraSealDistance, null, this).startAttempt();
    }
}
