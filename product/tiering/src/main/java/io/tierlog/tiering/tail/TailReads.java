package io.tierlog.tiering.tail;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.DamageEvidence;
import io.tierlog.objectformat.ObjectReader;
import io.tierlog.objectformat.TailBlock;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectformat.TailSection;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.tiering.health.RetryPolicy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The reads of a replay. Each is repeated until it succeeds or has often found its object missing or damaged, and then returns nothing. Each is
 * called and completed on {@code loop}.
 */
record TailReads(ObjectReader reader, BlockCodec codec, RetryPolicy retryPolicy) {
    private static final Logger LOG = LoggerFactory.getLogger(TailReads.class);
    private static final int MAX_MISSING_COUNT = 6;

    CompletableFuture<List<TailSection>> readSections(EventLoop loop, ObjectStore.ObjectSummary object) {
        return repeatRead(
                loop,
                () -> TailObject.readIndex(reader, object.key(), object.sizeBytes())
                        .thenApply(TailObject::sections));
    }

    CompletableFuture<List<TailBlock.Batches>> readBlocks(EventLoop loop, TailSection section) {
        return repeatRead(loop, () -> section.readBlocks(reader, codec));
    }

    private <T> CompletableFuture<List<T>> repeatRead(EventLoop loop, Supplier<CompletableFuture<List<T>>> read) {
        DamageEvidence evidence = new DamageEvidence();
        AtomicInteger missingCount = new AtomicInteger();
        return Futures.retryOperation(
                        loop,
                        retryPolicy.createBackoff(),
                        read,
                        error -> ObjectStoreException.hasReason(error, ObjectStoreException.Reason.NOT_FOUND)
                                ? missingCount.incrementAndGet() < MAX_MISSING_COUNT
                                : !evidence.recordFailure(error))
                .exceptionally(error -> {
                    LOG.error("A tail object cannot be replayed: {}", error.getMessage());
                    return List.of();
                });
    }
}
