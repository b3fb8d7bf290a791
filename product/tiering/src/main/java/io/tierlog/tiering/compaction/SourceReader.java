package io.tierlog.tiering.compaction;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.SortedLists;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.ObjectReader;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.health.StoreHealth;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Downloads the objects of one pass within the cold budget, past the chunk cache. It repeats failed reads until the pass is
 * cancelled or an object has proven damaged. Its futures complete on the shard's event loop.
 */
final class SourceReader implements ObjectReader {
    static final String CLIENT_KEY = "compaction";

    /** One response proves no damage. */
    private static final int MAX_DAMAGED_READS = 4;

    /** Gets the verified batches of one object in order, on cold threads. */
    interface BatchVisitor {
        /** {@code firstRecordIndex} is the number of records before this batch in the object. */
        void visitBatch(ByteBuf batches, int index, int firstRecordIndex) throws IOException;
    }

    private final CompactionResources resources;
    private final EventLoop loop;
    private final BooleanSupplier isCancelled;
    private final ObjectReader delegate;

    SourceReader(CompactionResources resources, EventLoop loop, BooleanSupplier isCancelled) {
        this.resources = resources;
        this.loop = loop;
        this.isCancelled = isCancelled;
        this.delegate = resources.coldReads.createObjectReader(CLIENT_KEY);
    }

    @Override
    public <T> CompletableFuture<T> readRange(String key, long position, int length, ResponseDecoder<T> decoder) {
        resources.readBytes.add(length);
        return retryRead(() -> delegate.readRange(key, position, length, decoder));
    }

    @Override
    public <T> CompletableFuture<T> readObject(String key, ResponseDecoder<T> decoder) {
        return retryRead(() -> delegate.readObject(key, decoder));
    }

    <T> CompletableFuture<T> retryRead(Supplier<CompletableFuture<T>> read) {
        AtomicInteger damagedCount = new AtomicInteger();
        return Futures.retryOperation(
                loop,
                resources.retryPolicy.createBackoff(),
                () -> isCancelled.getAsBoolean()
                        ? CompletableFuture.<T>failedFuture(new CancellationException("The compaction was cancelled"))
                        : read.get(),
                error -> StoreHealth.indicatesDamage(error)
                        ? damagedCount.incrementAndGet() < MAX_DAMAGED_READS
                        : error instanceof ObjectStoreException);
    }

    /** Runs {@code task} on a cold thread. */
    <T> CompletableFuture<T> runTask(Callable<T> task) {
        return Futures.completeOn(loop, resources.coldReads.runLocalTask(CLIENT_KEY, task));
    }

    /** Runs {@code step} again and again on the event loop while {@code condition} holds, up to its first failure. */
    CompletableFuture<Void> repeatWhile(BooleanSupplier condition, Supplier<CompletableFuture<?>> step) {
        return condition.getAsBoolean()
                ? Futures.completeOn(loop, step.get()).thenCompose(_ -> repeatWhile(condition, step))
                : CompletableFuture.allOf();
    }

    CompletableFuture<Cursor> openCursor(RemoteChain chain, RemoteSegment entry, BatchVisitor visitor) {
        return SegmentFooter.readCommittedFooter(this, chain.formatSegmentKey(entry), entry)
                .thenApply(footer -> new Cursor(footer, visitor));
    }

    /** A position in one object. */
    final class Cursor {
        final SegmentFooter footer;
        private final BatchVisitor visitor;
        private int chunkIndex;
        private int recordCount;

        private Cursor(SegmentFooter footer, BatchVisitor visitor) {
            this.footer = footer;
            this.visitor = visitor;
        }

        boolean hasNextRange() {
            return chunkIndex < footer.chunks().size();
        }

        /** Returns the number of records before the position. */
        int getRecordCount() {
            return recordCount;
        }

        /** Passes the batches of one GET to the visitor. */
        CompletableFuture<?> visitNextRange() {
            return visitNextRange(() -> false);
        }

        /** Like {@link #visitNextRange()}, but ends after a chunk if {@code isPaused} holds. The next GET repeats the others. */
        CompletableFuture<?> visitNextRange(BooleanSupplier isPaused) {
            List<Chunk> chunks = footer.chunks();
            long maxBatchPosition =
                    chunks.get(chunkIndex).batchPosition() + resources.coldReads.getMaxReadBytes() * 3L / 4;
            int endIndex = SortedLists.findFirstAbove(chunks, Chunk::batchPosition, maxBatchPosition);
            List<Chunk> rangeChunks = chunks.subList(chunkIndex, endIndex);
            String key = footer.identity().formatKey();
            long position = rangeChunks.getFirst().block().position();
            int length = Math.toIntExact(rangeChunks.getLast().block().getEndPosition() - position);
            // A repeated download continues at the chunk that failed its verification.
            return readRange(key, position, length, response -> {
                while (chunkIndex < endIndex) {
                    visitChunk(resources.codec.decodeChunk(
                            chunks.get(chunkIndex), footer.dataEpoch(), response, position, key));
                    chunkIndex++;
                    if (isPaused.getAsBoolean()) {
                        break;
                    }
                }
                return this;
            });
        }

        private void visitChunk(ByteBuf batches) {
            try {
                for (int index = 0;
                        index < batches.writerIndex();
                        index += RecordBatches.getSizeBytes(batches, index)) {
                    int firstRecordIndex = recordCount;
                    recordCount = Math.addExact(recordCount, RecordBatches.getRecordCount(batches, index));
                    visitor.visitBatch(batches, index, firstRecordIndex);
                }
            } catch (IOException e) {
                // Unchecked, because the visitor must not get the first batches of the chunk a second time.
                throw new UncheckedIOException(e);
            } finally {
                batches.release();
            }
        }
    }
}
