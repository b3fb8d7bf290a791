package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.ObjectReader;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.limit.FairBudget;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * The cold reads of one broker. Thread-safe: the caches and budgets are owned by the tiering event loop, and futures
 * complete on any thread. Each call is one attempt.
 */
public final class ColdReads {
    /** The client key of the broker's own reads of pages and producer snapshots. */
    private static final String INTERNAL_CLIENT_KEY = "tiering";

    private final ColdReadConfig config;
    private final int chunkBytes;
    private final BlockCodec codec;
    private final EventLoop loop;
    private final ColdReadMemory memory;
    private final ColdExecutor executor;
    private final Downloader downloader;
    private final RemoteCatalog catalog;
    private final LostMarkerReporter lostMarkers;
    private final ChunkReader chunkReader;
    private final RemoteReader reader;
    private final LongAdder localReadBytes;

    /** Creates the service; while {@code hasUploadPriority} holds, cold reads get only their minimum rate, which leaves the store to the uploads. */
    public ColdReads(
            NodeEnvironment environment,
            ColdReadConfig config,
            int chunkBytes,
            ObjectStore store,
            StoreHealth health,
            BlockCodec codec,
            EventLoop loop,
            BooleanSupplier hasUploadPriority) {
        this.config = config;
        this.chunkBytes = chunkBytes;
        this.codec = codec;
        this.loop = loop;
        this.memory = ColdReadMemory.create(config, environment.metrics());
        this.executor = new ColdExecutor(
                environment.clock(),
                environment.threads(),
                environment.metrics(),
                config.maxRangeBytes(),
                loop,
                hasUploadPriority);
        this.downloader =
                new Downloader(environment, config, chunkBytes, store, health, loop, executor, memory.downloads());
        this.catalog = new RemoteCatalog(downloader, config.indexCacheBytes());
        ChunkCache cache = new ChunkCache(environment.clock(), environment.metrics(), config.chunkCacheBytes());
        ChunkLoader loader = new ChunkLoader(config.maxRangeBytes(), codec, health, loop, downloader, cache);
        this.chunkReader = new ChunkReader(environment.allocator(), codec, health, executor, cache, loader);
        this.reader = new RemoteReader(environment, config, chunkBytes, loop, catalog, loader, chunkReader);
        this.lostMarkers = new LostMarkerReporter(environment.metrics());
        this.localReadBytes = environment
                .metrics()
                .createCounter("tiering_local_read_bytes_total", "Batch bytes served from local segment files.");
    }

    /** Registers a shard, to whose live traffic cold reads yield. */
    public void addShardLoop(EventLoop shardLoop) {
        loop.execute(() -> executor.addShardLoop(shardLoop));
    }

    /** Returns the most bytes that one read returns, unless a single batch is larger. */
    public int getMaxReadBytes() {
        return config.maxRangeBytes();
    }

    public CompletableFuture<List<RemoteSegment>> loadPage(RemoteChain chain, PageReference page) {
        return Futures.startOn(loop, () -> catalog.loadPage(chain, page, INTERNAL_CLIENT_KEY));
    }

    /** Returns the first committed entry that ends above {@code offset}. */
    public CompletableFuture<Optional<RemoteSegment>> findEntry(RemoteChain chain, long offset) {
        return Futures.startOn(loop, () -> catalog.loadEntries(chain, offset, INTERNAL_CLIENT_KEY))
                .thenApply(entries -> Optional.ofNullable(RemoteChain.findEntry(entries, offset)));
    }

    /** Returns, by marker offset, the aborted transactions of {@code chain} that overlap {@code range} and end below {@code markerEndOffset}. */
    public CompletableFuture<List<AbortedTransaction>> findAbortedTransactions(
            RemoteChain chain, OffsetRange range, long markerEndOffset, String clientKey) {
        return Futures.startOn(
                loop,
                new AbortedTransactionSearch(catalog, lostMarkers, chain, range, markerEndOffset, clientKey)
                        ::findTransactions);
    }
    /** Returns a reader that bypasses the caches, and takes its share of the budgets as {@code clientKey}. */
    public ObjectReader createObjectReader(String clientKey) {
        return new ObjectReader() {
            @Override
            public <T> CompletableFuture<T> readRange(
                    String key, long position, int length, ResponseDecoder<T> decoder) {
                return Futures.startOn(loop, () -> downloader.downloadRange(key, position, length, clientKey, decoder));
            }

            @Override
            public <T> CompletableFuture<T> readObject(String key, ResponseDecoder<T> decoder) {
                return Futures.startOn(loop, () -> downloader.downloadObject(key, clientKey, decoder));
            }
        };
    }

    /** Reserves the memory for one attempt of a consumer's read from a segment file. */
    CompletableFuture<FairBudget.Permit> reserveLocalResult(String clientKey, int maxBytes) {
        return memory.localResults().acquirePermit(clientKey, maxBytes);
    }

    /** Like {@link #reserveLocalResult}, for a read from the store, which retains at least a whole chunk. */
    CompletableFuture<FairBudget.Permit> reserveRemoteResult(String clientKey, int maxBytes) {
        return memory.remoteResults().acquirePermit(clientKey, Math.max(maxBytes, chunkBytes));
    }

    CompletableFuture<ByteBuf> readRemoteBatches(RemoteReadRequest read) {
        return reader.readBatches(read);
    }

    CompletableFuture<ByteBuf> readLocalBatches(String clientKey, int maxBytes, Callable<ByteBuf> read) {
        return Futures.startOn(loop, () -> executor.runLocalDelivery(clientKey, maxBytes, read))
                .thenApply(batches -> {
                    localReadBytes.add(batches.readableBytes());
                    return batches;
                });
    }

    <T> CompletableFuture<T> searchLocalSegment(Callable<T> search) {
        return runLocalTask(RemoteTimestampSearch.CLIENT_KEY, search);
    }

    /** Runs a blocking read of a local segment that delivers nothing to a client. */
    public <T> CompletableFuture<T> runLocalTask(String clientKey, Callable<T> task) {
        return Futures.startOn(loop, () -> executor.runTask(clientKey, config.maxRangeBytes(), task));
    }

    <T> CompletableFuture<T> searchRemoteChain(
            RemoteChain chain,
            OffsetRange range,
            BooleanSupplier isAbandoned,
            Function<RemoteTimestampSearch, CompletableFuture<T>> search) {
        return memory.remoteResults()
                .runWithPermit(
                        loop,
                        RemoteTimestampSearch.CLIENT_KEY,
                        chunkBytes,
                        () -> isAbandoned.getAsBoolean()
                                ? CompletableFuture.<T>failedFuture(
                                        new CancellationException("The search was abandoned"))
                                : search.apply(
                                        new RemoteTimestampSearch(executor, catalog, chunkReader, chain, range)));
    }

    /** Returns the producer state at the end of the segment that contains {@code offset}. */
    CompletableFuture<byte[]> readProducerSnapshot(RemoteChain chain, long offset) {
        return Futures.startOn(
                loop,
                () -> catalog.findFooter(chain, offset, INTERNAL_CLIENT_KEY)
                        .thenCompose(
                                footer -> footer.readProducerSnapshot(createObjectReader(INTERNAL_CLIENT_KEY), codec)));
    }
}
