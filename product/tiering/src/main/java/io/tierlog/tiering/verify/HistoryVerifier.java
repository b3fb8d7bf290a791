package io.tierlog.tiering.verify;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.ObjectReader;
import io.tierlog.objectformat.ObjectReader.ResponseDecoder;
import io.tierlog.objectformat.ReadAttempts;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.read.ColdReads;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares the bucket with the metadata log, in steps of bounded size that keep no state. Thread-safe. It changes nothing,
 * reads within the cold budget, and bypasses the chunk and footer caches. A finding is reported only if it persists and
 * if metadata that is newer than the finding still makes it one, so uploads and retention may run meanwhile.
 */
public final class HistoryVerifier {
    static final String CLIENT_KEY = "verify";
    private static final int MAX_ATTEMPTS = 8;

    final ObjectStore store;
    final StoreHealth health;
    final BlockCodec codec;
    private final RetryPolicy retryPolicy;
    final EventLoop loop;
    final ColdReads coldReads;
    final ObjectReader reader = new RetryingReader();

    public HistoryVerifier(
            ObjectStore store,
            StoreHealth health,
            BlockCodec codec,
            RetryPolicy retryPolicy,
            EventLoop loop,
            ColdReads coldReads) {
        this.health = health;
        this.store = store;
        this.codec = codec;
        this.retryPolicy = retryPolicy;
        this.loop = loop;
        this.coldReads = coldReads;
    }

    /**
     * Verifies the next segments of a partition from {@code startOffset} on.
     *
     * @param limitOffset from the previous step's report, or {@link Long#MAX_VALUE} for the current remote end offset
     * @param confirmImage returns an image with everything that was committed before its call; thread-safe
     */
    public CompletableFuture<ChainReport> verifyChain(
            PartitionId partitionId,
            long startOffset,
            long limitOffset,
            Supplier<CompletableFuture<MetadataImage>> confirmImage) {
        return Futures.startOn(
                loop,
                () -> Futures.completeOn(loop, confirmImage.get())
                        .thenCompose(image -> ChainStep.runStep(
                                this, image, partitionId, new OffsetRange(startOffset, limitOffset), confirmImage)));
    }

    /** Classifies the next page of the cluster's objects; see {@link #verifyChain} for {@code confirmImage}. */
    public CompletableFuture<BucketReport> inspectBucket(
            UUID clusterId,
            @Nullable String continuationToken,
            Supplier<CompletableFuture<MetadataImage>> confirmImage) {
        return new BucketStep(this, clusterId, confirmImage).runStep(continuationToken);
    }

    /** Verifies the metadata snapshots that a restore would use. */
    public CompletableFuture<SnapshotReport> verifySnapshots(UUID clusterId) {
        return new SnapshotStep(this, clusterId).runStep();
    }

    /** Repeats {@code call} for a few seconds, since a single response proves no damage. Completes on the event loop. */
    <T> CompletableFuture<T> retryCall(Supplier<CompletableFuture<T>> call) {
        return Futures.startOn(
                loop, () -> ReadAttempts.retryRead(loop, retryPolicy.createBackoff(), MAX_ATTEMPTS, call));
    }

    /** Returns the size of the object {@code key}, or nothing if it does not exist. */
    CompletableFuture<OptionalLong> findObjectSize(String key) {
        return listPrefix(key).thenApply(page -> findListedSize(page, key));
    }

    CompletableFuture<ObjectStore.ObjectPage> listPrefix(String prefix) {
        return retryCall(() -> store.listObjects(prefix, null));
    }

    static OptionalLong findListedSize(ObjectStore.ObjectPage page, String key) {
        return page.objects().stream()
                .filter(object -> object.key().equals(key))
                .mapToLong(ObjectStore.ObjectSummary::sizeBytes)
                .findFirst();
    }

    private final class RetryingReader implements ObjectReader {
        @Override
        public <T> CompletableFuture<T> readRange(String key, long position, int length, ResponseDecoder<T> decoder) {
            return retryCall(() -> coldReads.createObjectReader(CLIENT_KEY).readRange(key, position, length, decoder));
        }

        @Override
        public <T> CompletableFuture<T> readObject(String key, ResponseDecoder<T> decoder) {
            return retryCall(() -> coldReads.createObjectReader(CLIENT_KEY).readObject(key, decoder));
        }
    }
}
