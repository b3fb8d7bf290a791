package io.tierlog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one shard's consumers from outside the tail cache. A read belongs to a client and an offset, not to a
 * fetch, so a client without a session collects its result with a later fetch. Local and remote reads have separate
 * memory limits, so that a store outage does not block local ones; at a limit, reads wait in arrival order. A remote read
 * that makes others wait for seconds, for example at a damaged object, starts again under a third limit. Owned by the
 * shard's event loop.
 */
final class PendingColdReads {
    /** A read that no fetch has waited for during this time is dropped. */
    private static final int EXPIRY_TICKS = 30;

    /** The time after which a remote read yields its memory. It doubles each time, so that a slow read still completes. */
    private static final int MIN_STALL_TICKS = 50;

    private static final int MAX_STALL_TICKS = 600;

    /** A result of about this size counts as full even if the client accepts more. */
    private static final int FULL_RESULT_BYTES = 1 << 20;

    private record Key(String clientKey, PartitionId partitionId, long offset) {}

    private final EventLoop loop;
    private final Budget localBudget;
    private final Budget remoteBudget;
    private final Budget stalledBudget;
    private final Map<Key, Read> reads = new LinkedHashMap<>();

    PendingColdReads(EventLoop loop, int limitBytes) {
        this.loop = loop;
        this.localBudget = new Budget(limitBytes);
        this.remoteBudget = new Budget(limitBytes);
        this.stalledBudget = new Budget(limitBytes / 2);
    }

    /** Returns the client's read at {@code offset}, and starts one for up to {@code maxBytes} if there is none. */
    Read getRead(String clientKey, ServedPartition partition, long offset, int maxBytes) {
        Key key = new Key(clientKey, partition.getPartitionId(), offset);
        Read read = reads.get(key);
        if (read == null) {
            Budget budget = offset < partition.getRecords().getLocalStartOffset() ? remoteBudget : localBudget;
            read = new Read(key, partition, budget, Math.min(maxBytes, budget.limitBytes / 8));
            reads.put(key, read);
            budget.queue.add(read);
            budget.startReads();
        }
        read.idleTicks = 0;
        return read;
    }

    void onTick() {
        if (!reads.isEmpty()) {
            List.copyOf(reads.values()).forEach(Read::onTick);
        }
    }

    /** The memory of the reads that have started and are not yet collected. */
    private static final class Budget {
        private final int limitBytes;
        private final Set<Read> queue = new LinkedHashSet<>();
        private long reservedBytes;

        Budget(int limitBytes) {
            this.limitBytes = limitBytes;
        }

        void startReads() {
            while (!queue.isEmpty() && reservedBytes < limitBytes) {
                Read read = queue.iterator().next();
                queue.remove(read);
                read.startRead();
            }
        }
    }

    /** One read, from its request until a fetch takes its batches. */
    final class Read {
        private final Key key;
        private final ServedPartition partition;
        private Budget budget;
        private final int maxBytes;
        private final List<PartitionFetcher> waitingFetchers = new ArrayList<>(1);
        private @Nullable CompletableFuture<ByteBuf> future;
        private @Nullable ByteBuf batches;
        private int reservedBytes;
        private int idleTicks;
        private int runningTicks;
        private int yieldCount;
        private int stallTicks = MIN_STALL_TICKS;
        private boolean removed;

        private Read(Key key, ServedPartition partition, Budget budget, int maxBytes) {
            this.key = key;
            this.partition = partition;
            this.budget = budget;
            this.maxBytes = maxBytes;
        }

        /** Returns the size of the first batch and the following ones within {@code limitBytes}, or 0 during the read. */
        int getSizeBytes(int limitBytes) {
            if (batches == null) {
                return 0;
            }
            int sizeBytes = RecordBatches.getSizeBytes(batches, batches.readerIndex());
            while (sizeBytes < batches.readableBytes()) {
                int nextSizeBytes = sizeBytes + RecordBatches.getSizeBytes(batches, batches.readerIndex() + sizeBytes);
                if (nextSizeBytes > limitBytes) {
                    break;
                }
                sizeBytes = nextSizeBytes;
            }
            return sizeBytes;
        }

        /**
         * Ends a completed read and returns its first {@code sizeBytes}, which the caller releases. It may start to read
         * the following {@code nextMaxBytes}.
         */
        ByteBuf takeBatches(int sizeBytes, int nextMaxBytes) {
            ByteBuf result = Objects.requireNonNull(batches);
            batches = null;
            removeRead();
            result.writerIndex(result.readerIndex() + sizeBytes);
            // A short result is a look-up's, or the store is the limit. Reads that a fetch awaits need the memory
            // first.
            if (sizeBytes > Math.min(maxBytes, FULL_RESULT_BYTES) / 2 && budget.reservedBytes < budget.limitBytes / 4) {
                startNextRead(result, nextMaxBytes);
            }
            return result;
        }

        /** Reads what follows {@code takenBatches} while the client receives them, so that its next fetch need not wait. */
        private void startNextRead(ByteBuf takenBatches, int nextMaxBytes) {
            long nextOffset = partition.getRemoteLog().skipGaps(RecordBatches.findEndOffset(takenBatches));
            // A fetch with tail partitions does not wait for a read, so every second one would return nothing here.
            if (nextOffset < partition.getRecords().getHighWatermark()
                    && partition.getRecords().findTailRange(nextOffset, 1) == null) {
                getRead(key.clientKey(), partition, nextOffset, nextMaxBytes);
            }
        }

        /** Has {@code fetcher} marked as changed when the read completes or ends. */
        void addFetcher(PartitionFetcher fetcher) {
            if (!waitingFetchers.contains(fetcher)) {
                waitingFetchers.removeIf(PartitionFetcher::isClosed);
                waitingFetchers.add(fetcher);
            }
        }

        private void startRead() {
            reserveBytes(maxBytes);
            if (partition.isDeleted() || key.offset() >= partition.getRecords().getHighWatermark()) {
                // The partition has changed while the read was queued; the next tick removes it.
                idleTicks = EXPIRY_TICKS;
                return;
            }
            future = partition.getRecords().readBatches(key.offset(), maxBytes, key.clientKey());
            int attemptYieldCount = yieldCount;
            runningTicks = 0;
            loop.handleCompletion(
                    future,
                    result -> {
                        if (removed || attemptYieldCount != yieldCount) {
                            result.release();
                            return;
                        }
                        batches = result;
                        idleTicks = 0;
                        reserveBytes(result.readableBytes());
                        notifyFetchers();
                        budget.startReads();
                    },
                    failure -> {
                        if (attemptYieldCount == yieldCount) {
                            removeRead();
                        }
                    });
        }

        private void onTick() {
            boolean awaited = batches == null
                    && !partition.isDeleted()
                    && waitingFetchers.stream().anyMatch(fetcher -> fetcher.isReadingAt(key.offset()));
            boolean abandoned = future == null && reservedBytes > 0;
            // A result that blocks other reads is kept only briefly; reading it again is cheap, as it is cached.
            int expiryTicks = batches != null && !budget.queue.isEmpty() ? EXPIRY_TICKS / 10 : EXPIRY_TICKS;
            if (abandoned || (!awaited && ++idleTicks >= expiryTicks)) {
                removeRead();
            } else if (future != null
                    && !future.isDone()
                    && !budget.equals(localBudget)
                    && ++runningTicks >= stallTicks
                    && !budget.queue.isEmpty()) {
                yieldMemory();
            }
        }

        private void yieldMemory() {
            yieldCount++;
            Objects.requireNonNull(future).cancel(false);
            future = null;
            reserveBytes(0);
            budget.startReads();
            stallTicks = Math.min(2 * stallTicks, MAX_STALL_TICKS);
            budget = stalledBudget;
            budget.queue.add(this);
            budget.startReads();
        }

        private void removeRead() {
            if (removed) {
                return;
            }
            removed = true;
            reads.remove(key);
            budget.queue.remove(this);
            if (future != null) {
                future.cancel(false);
            }
            if (batches != null) {
                batches.release();
                batches = null;
            }
            reserveBytes(0);
            notifyFetchers();
            budget.startReads();
        }

        private void reserveBytes(int sizeBytes) {
            budget.reservedBytes += sizeBytes - reservedBytes;
            reservedBytes = sizeBytes;
        }

        private void notifyFetchers() {
            waitingFetchers.forEach(PartitionFetcher::markChanged);
            waitingFetchers.clear();
        }
    }
}
