package io.tierlog.broker.write;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.CompressionConfig;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.storage.batch.BatchRecompressor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Converts validated batches to their topic's codec on workers. A copy can be far larger than the request that the listener
 * has counted, so the copies have their own memory limit. Owned by the event loop that receives the batches.
 */
final class RecompressionQueue {
    private static final long MAX_COPY_BYTES = 8 << 20;

    /** Another shard releases a copy, without a message to this one. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    private record Request(
            ValidationScheduler.Task task, TopicConfig config, Worker worker, CompletableFuture<Void> completion) {}

    private record Copy(ByteBuf batch, int sizeBytes) {}

    private final EventLoop loop;
    private final ArrayDeque<Request> waitingRequests = new ArrayDeque<>();
    private final ArrayDeque<Copy> copies = new ArrayDeque<>();
    private long reservedBytes;
    private boolean isPollScheduled;

    RecompressionQueue(EventLoop loop) {
        this.loop = loop;
    }

    static boolean needsRecompression(ByteBuf batch, TopicConfig config) {
        CompressionConfig compression = config.compression();
        return compression != null && compression.codecId() != RecordBatches.getCodecId(batch, batch.readerIndex());
    }

    /** Replaces the batch of {@code task} and reports it as validated, or refuses it, and then completes the future. */
    CompletableFuture<Void> recompressBatch(ValidationScheduler.Task task, TopicConfig config, Worker worker) {
        Request request = new Request(task, config, worker, new CompletableFuture<>());
        waitingRequests.add(request);
        startRequests();
        return request.completion();
    }

    private void startRequests() {
        while (!copies.isEmpty() && copies.getFirst().batch().refCnt() == 0) {
            reservedBytes -= copies.removeFirst().sizeBytes();
        }
        while (!waitingRequests.isEmpty() && reservedBytes < MAX_COPY_BYTES) {
            startRequest(waitingRequests.remove());
        }
        if (!waitingRequests.isEmpty() && !isPollScheduled) {
            isPollScheduled = true;
            loop.schedule(POLL_INTERVAL, () -> {
                isPollScheduled = false;
                startRequests();
            });
        }
    }

    private void startRequest(Request request) {
        ByteBuf batch = request.task().getBatch();
        CompressionConfig compression = Objects.requireNonNull(request.config().compression());
        int maxBytes = request.config().maxMessageBytes();
        reservedBytes += maxBytes;
        loop.handleCompletion(
                request.worker()
                        .submit(() -> BatchRecompressor.recompressBatch(
                                batch, compression.codecId(), compression.level(), maxBytes)),
                copy -> {
                    copies.add(new Copy(copy, copy.array().length));
                    reservedBytes += copy.array().length;
                    request.task().replaceBatch(copy);
                    request.task().onValidated();
                    finishRequest(request);
                },
                failure -> {
                    if (!(failure instanceof RequestException refusal)) {
                        throw new IllegalStateException("The recompression of a batch failed", failure);
                    }
                    request.task().onRefused(refusal);
                    finishRequest(request);
                });
    }

    private void finishRequest(Request request) {
        reservedBytes -= request.config().maxMessageBytes();
        request.completion().complete(null);
        startRequests();
    }
}
