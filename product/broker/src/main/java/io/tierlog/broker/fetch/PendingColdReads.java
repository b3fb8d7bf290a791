package io.tierlog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.tiering.read.ColdReadResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one shard's consumers from outside the tail cache. A read belongs to a client and an offset, not to a
 * fetch, so a client without a session collects its result with a later fetch. Tiering queues the reads and budgets their
 * memory. Owned by the shard's event loop.
 */
final class PendingColdReads {
    /** A read that no fetch has waited for during this time is dropped. */
    private static final int EXPIRY_TICKS = 30;

    /** A result of about this size counts as full even if the client accepts more. */
    private static final int FULL_RESULT_BYTES = 1 << 20;

    private static final int MAX_EXPIRED_KEY_COUNT = 16_384;

    private record Key(String clientKey, PartitionId partitionId, long offset, boolean readCommitted) {}

    private final EventLoop loop;

    private final Map<Key, Read> reads = new LinkedHashMap<>();

    /** The latest read of each share key, which another connection takes over once the requesting session has closed. */
    private final Map<Key, Read> readsByShareKey = new HashMap<>();

    /** The latest reads whose result no fetch took in time. */
    private final SequencedSet<Key> expiredKeys = new LinkedHashSet<>();

    PendingColdReads(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns the client's read at {@code offset}, and adds one for up to {@code maxBytes} to {@code round} if there is none. */
    Read getRead(
            ReadClient client,
            PartitionFetcher fetcher,
            ServedPartition partition,
            long offset,
            int maxBytes,
            boolean readCommitted,
            ColdReadRound round) {
        Key key = new Key(client.connectionKey(), partition.getPartitionId(), offset, readCommitted);
        Read read = reads.get(key);
        if (read == null) {
            Key shareKey = new Key(client.shareKey(), partition.getPartitionId(), offset, readCommitted);
            read = readsByShareKey.get(shareKey);
            // Otherwise a client that reconnects would wait for the memory of the results that it left behind.
            if (read != null && read.lastFetcher.isClosed()) {
                reads.remove(read.key);
                read.key = key;
            } else {
                Read newRead = new Read(key, shareKey, fetcher, partition, maxBytes);
                readsByShareKey.put(shareKey, newRead);
                round.addRead(newRead::startRead);
                read = newRead;
            }
            reads.put(key, read);
        }
        read.lastFetcher = fetcher;
        read.idleTicks = 0;
        return read;
    }

    void onTick() {
        if (!reads.isEmpty()) {
            List.copyOf(reads.values()).forEach(Read::onTick);
        }
    }

    /** One read, from its request until a fetch takes its batches. */
    final class Read {
        private final Key shareKey;
        private final ServedPartition partition;
        private final List<PartitionFetcher> waitingFetchers = new ArrayList<>(1);
        private final boolean isRepeated;
        private int maxBytes;
        private @Nullable CompletableFuture<ColdReadResult> future;
        private Key key;
        private PartitionFetcher lastFetcher;
        private @Nullable ColdReadResult result;
        private int idleTicks;
        private boolean removed;

        private Read(Key key, Key shareKey, PartitionFetcher fetcher, ServedPartition partition, int maxBytes) {
            this.key = key;
            this.isRepeated = expiredKeys.remove(key);
            this.shareKey = shareKey;
            this.lastFetcher = fetcher;
            this.partition = partition;
            this.maxBytes = maxBytes;
        }

        /** Starts to read at most {@code shareBytes}, unless the partition has changed since an earlier slice of the round. */
        void startRead(int shareBytes) {
            if (removed
                    || partition.isDeleted()
                    || key.offset() >= partition.getRecords().getReadLimitOffset(key.readCommitted())) {
                removeRead();
                return;
            }
            maxBytes = Math.max(Math.min(maxBytes, shareBytes), 1);
            future = partition
                    .getRecords()
                    .readBatches(key.offset(), maxBytes, key.readCommitted(), shareKey.clientKey());
            loop.handleCompletion(future, this::completeRead, _ -> removeRead());
        }

        /** Returns whether the read has completed with only batches that have no records. */
        boolean hasOnlyEmptyBatches() {
            return result != null
                    && RecordBatches.findEmptyPrefixBytes(result.getBatches())
                            == result.getBatches().readableBytes();
        }

        /** Returns whether the client fetches too rarely to collect this result, unless a fetch waits for it. */
        boolean isRepeated() {
            return isRepeated;
        }

        /** Returns whether the read has a result, and other reads wait for memory. */
        boolean holdsContendedMemory() {
            return result != null && result.isMemoryContended();
        }

        /** Returns the size of the first batch and the following ones within {@code limitBytes}, or 0 during the read. */
        int getSizeBytes(int limitBytes) {
            return result == null ? 0 : RecordBatches.findPrefixBytes(result.getBatches(), limitBytes);
        }

        /**
         * Ends a completed read and returns its first {@code sizeBytes}, which the caller releases. It may add a read of
         * the following {@code nextMaxBytes} to {@code round}.
         */
        ByteBuf takeBatches(int sizeBytes, int nextMaxBytes, ColdReadRound round) {
            ColdReadResult taken = Objects.requireNonNull(result);
            result = null;
            removeRead();
            ByteBuf batches = taken.takeBatches();
            boolean isWhole = sizeBytes == batches.readableBytes();
            batches.writerIndex(batches.readerIndex() + sizeBytes);
            // After a short result, the consumer made a look-up or the store is the limit.
            if (sizeBytes > Math.min(maxBytes, FULL_RESULT_BYTES) / 2 && taken.allowsReadAhead()) {
                requestNextRead(
                        isWhole ? taken.getEndOffset() : RecordBatches.findEndOffset(batches), nextMaxBytes, round);
            }
            return batches;
        }

        /** Reads what follows {@code endOffset} while the client receives the taken batches, so that its next fetch need not wait. */
        private void requestNextRead(long endOffset, int nextMaxBytes, ColdReadRound round) {
            long nextOffset = partition.getRemoteLog().skipGaps(endOffset);
            // A fetch with tail partitions does not wait for a read, so every second one would return nothing here.
            if (nextOffset < partition.getRecords().getReadLimitOffset(key.readCommitted())
                    && partition.getRecords().findTailRange(nextOffset, 1, key.readCommitted()) == null) {
                getRead(
                        new ReadClient(key.clientKey(), shareKey.clientKey()),
                        lastFetcher,
                        partition,
                        nextOffset,
                        nextMaxBytes,
                        key.readCommitted(),
                        round);
            }
        }

        /** Returns those of a completed read. Clients ignore the ones that begin after the batches that they receive. */
        List<AbortedTransaction> getAbortedTransactions() {
            return Objects.requireNonNull(result).getAbortedTransactions();
        }
        /** Has {@code fetcher} marked as changed when the read completes or ends. */
        void addFetcher(PartitionFetcher fetcher) {
            if (!waitingFetchers.contains(fetcher)) {
                waitingFetchers.removeIf(PartitionFetcher::isClosed);
                waitingFetchers.add(fetcher);
            }
        }

        private void completeRead(ColdReadResult newResult) {
            if (removed) {
                newResult.discardBatches();
                return;
            }
            result = newResult;
            idleTicks = 0;
            notifyFetchers();
        }

        private void onTick() {
            boolean awaited = result == null
                    && !partition.isDeleted()
                    && waitingFetchers.stream().anyMatch(fetcher -> fetcher.isReadingAt(key.offset()));
            // A result that blocks other reads is kept only briefly; reading it again is cheap, as it is cached.
            int expiryTicks = holdsContendedMemory() ? EXPIRY_TICKS / 10 : EXPIRY_TICKS;
            if (!awaited && ++idleTicks >= expiryTicks) {
                if (result != null && expiredKeys.add(key) && expiredKeys.size() > MAX_EXPIRED_KEY_COUNT) {
                    expiredKeys.removeFirst();
                }
                removeRead();
            }
        }

        private void removeRead() {
            if (removed) {
                return;
            }
            removed = true;
            reads.remove(key);
            readsByShareKey.remove(shareKey, this);
            if (future != null) {
                future.cancel(false);
            }
            if (result != null) {
                result.discardBatches();
                result = null;
            }
            notifyFetchers();
        }

        private void notifyFetchers() {
            waitingFetchers.forEach(PartitionFetcher::markChanged);
            waitingFetchers.clear();
        }
    }
}
