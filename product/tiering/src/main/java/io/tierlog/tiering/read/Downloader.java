package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.Metrics;
import io.tierlog.common.format.NewerVersionException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.objectformat.ObjectReader.ResponseDecoder;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.limit.BufferPool;
import io.tierlog.tiering.limit.FairBudget;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Downloads and decodes parts of committed objects, within the download memory and fairly among clients. A download holds
 * its memory until it is decoded, so the cold threads' progress limits the download rate. It makes one attempt; the reader
 * retries with current metadata. Owned by the tiering event loop, on which its futures complete.
 */
final class Downloader {
    private static final int MAX_REQUEST_COUNT = 128;

    private final ColdReadConfig config;
    private final int chunkBytes;
    private final ObjectStore store;
    private final StoreHealth health;
    private final EventLoop loop;
    private final ColdExecutor executor;
    private final FairBudget.Share budget;
    private final BufferPool buffers;
    private final RequestHedger smallRequestHedger;
    private final RequestHedger largeRequestHedger;
    private final LongAdder downloadedBytes;
    private final LongAdder requestCount;

    Downloader(
            NodeEnvironment environment,
            ColdReadConfig config,
            int chunkBytes,
            ObjectStore store,
            StoreHealth health,
            EventLoop loop,
            ColdExecutor executor,
            FairBudget.Share budget) {
        this.config = config;
        this.chunkBytes = chunkBytes;
        this.store = store;
        this.health = health;
        this.loop = loop;
        this.executor = executor;
        this.budget = budget;
        this.buffers = new BufferPool(environment.allocator(), config.downloadMemoryBytes());
        this.smallRequestHedger = new RequestHedger(environment.clock(), environment.metrics(), loop);
        this.largeRequestHedger = new RequestHedger(environment.clock(), environment.metrics(), loop);
        Metrics metrics = environment.metrics();
        this.downloadedBytes =
                metrics.createCounter("tiering_downloaded_bytes_total", "Bytes received from the store.");
        this.requestCount = metrics.createCounter("tiering_get_requests_total", "GET requests of cold reads.");
    }

    <T> CompletableFuture<T> downloadRange(
            String key, long position, int length, String clientKey, ResponseDecoder<T> decoder) {
        Supplier<CompletableFuture<ByteBuf>> call = () -> {
            ByteBuf buffer = buffers.acquireBuffer(length);
            return store.getRange(key, position, buffer.nioBuffer(0, length))
                    .whenComplete((_, error) -> {
                        if (error != null) {
                            buffers.releaseBuffer(buffer);
                        }
                    })
                    .thenApply(_ -> buffer.writerIndex(length));
        };
        return download(new Request(key, position, length, clientKey, call, buffers::releaseBuffer), decoder);
    }

    /** Downloads a whole, small object. */
    <T> CompletableFuture<T> downloadObject(String key, String clientKey, ResponseDecoder<T> decoder) {
        Supplier<CompletableFuture<ByteBuf>> call = () -> store.getObject(key).thenApply(Unpooled::wrappedBuffer);
        return download(new Request(key, 0, chunkBytes, clientKey, call, ByteBuf::release), decoder);
    }

    private record Request(
            String key,
            long position,
            int length,
            String clientKey,
            Supplier<CompletableFuture<ByteBuf>> call,
            Consumer<ByteBuf> releaseResponse) {}

    private <T> CompletableFuture<T> download(Request request, ResponseDecoder<T> decoder) {
        long weight = Math.max(
                BufferPool.computeCapacityBytes(request.length()), config.downloadMemoryBytes() / MAX_REQUEST_COUNT);
        RequestHedger hedger = request.length() <= config.maxRangeBytes() / 4 ? smallRequestHedger : largeRequestHedger;
        return budget.runWithPermit(
                loop,
                request.clientKey(),
                weight,
                () -> hedger.sendRequest(() -> sendCall(request), request.releaseResponse())
                        .thenCompose(response -> executor.runTask(
                                        request.clientKey(), request.length(), () -> decoder.decodeResponse(response))
                                .whenComplete(
                                        (_, _) -> request.releaseResponse().accept(response)))
                        .whenComplete((_, error) -> recordOutcome(request, error)));
    }

    private CompletableFuture<ByteBuf> sendCall(Request request) {
        return health.sendRead(request.key(), () -> {
            requestCount.increment();
            return request.call().get().thenApply(response -> {
                downloadedBytes.add(response.readableBytes());
                return response;
            });
        });
    }

    private void recordOutcome(Request request, @Nullable Throwable error) {
        if (error == null) {
            health.recordIntactRange(request.key(), request.position(), request.position() + request.length());
            return;
        }
        Throwable cause = Futures.unwrapCause(error);
        if (StoreHealth.indicatesDamage(cause) || cause instanceof NewerVersionException) {
            health.recordDamage(request.key(), request.position(), cause);
        }
    }
}
