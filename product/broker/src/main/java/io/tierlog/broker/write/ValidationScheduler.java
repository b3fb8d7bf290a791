package io.tierlog.broker.write;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Metrics;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.storage.batch.BatchValidator;
import io.tierlog.storage.batch.TimestampRange;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * Validates the batches that one event loop receives, with a bounded amount of work in each of its iterations. Work is
 * counted in bytes to decompress, or their equivalent. Batches beyond the bound wait in arrival order, and a batch that
 * decompresses to more than {@link #MAX_INLINE_BYTES} moves to a {@link ValidationLane}. Owned by that event loop.
 */
public final class ValidationScheduler {
    /** The result for a batch whose task has been called within {@link #validateBatch}. */
    private static final CompletableFuture<Void> COMPLETED = CompletableFuture.completedFuture(null);

    private static final int MAX_INLINE_BYTES = 1 << 20;
    private static final int ITERATION_WORK_BYTES = 2 * MAX_INLINE_BYTES;

    /** A batch that would exceed a limit at this compression ratio is not attempted under it. */
    private static final int EXPECTED_RATIO = 4;

    private static final int BATCH_WORK_BYTES = 256;
    private static final int DECODER_WORK_BYTES = 4096;
    private static final int RECORD_WORK_BYTES = 8;

    /** The checksum and the copy of a byte cost about a sixteenth of its decompression. */
    private static final int COPY_WORK_DIVISOR = 16;

    /** One batch, and what follows its validation. */
    public interface Task {
        ByteBuf getBatch();

        /** Releases the batch, and takes its recompressed {@code copy} instead. */
        void replaceBatch(ByteBuf copy);

        void onValidated();

        void onRefused(RequestException refusal);
    }

    private record WaitingTask(Task task, TopicConfig config, CompletableFuture<Void> completion) {}

    private final EventLoop loop;
    private final Clock clock;
    private final List<ValidationLane> lanes;
    private final BatchValidator validator = new BatchValidator();
    private final ArrayDeque<WaitingTask> waitingTasks = new ArrayDeque<>();
    private final RecompressionQueue recompressions;
    private final LongAdder offloadedCount;
    private long workBytes;
    private boolean isResetScheduled;

    public ValidationScheduler(EventLoop loop, Clock clock, List<ValidationLane> lanes, Metrics metrics) {
        this.loop = loop;
        this.clock = clock;
        this.lanes = lanes;
        recompressions = new RecompressionQueue(loop);
        offloadedCount = metrics.createCounter(
                "batch_validations_offloaded_total",
                "Compressed batches that were too large to validate on an event loop");
    }

    /**
     * Calls one method of {@code task} on this event loop, possibly within the call, and then completes the future. Only
     * batches that are and stay uncompressed keep their order if the caller does not wait for it.
     */
    public CompletableFuture<Void> validateBatch(Task task, TopicConfig config) {
        if (waitingTasks.isEmpty() && workBytes < ITERATION_WORK_BYTES) {
            return startTask(task, config);
        }
        WaitingTask waiting = new WaitingTask(task, config, new CompletableFuture<>());
        waitingTasks.add(waiting);
        return waiting.completion();
    }

    private CompletableFuture<Void> startTask(Task task, TopicConfig config) {
        ByteBuf batch = task.getBatch();
        long previousDecompressedBytes = validator.getDecompressedBytes();
        try {
            if (!tryValidation(validator, batch, config, MAX_INLINE_BYTES)) {
                offloadedCount.increment();
                CompletableFuture<Void> completion = new CompletableFuture<>();
                startInLane(0, new WaitingTask(task, config, completion));
                return completion;
            }
            addWork((long) RECORD_WORK_BYTES * RecordBatches.getRecordCount(batch, batch.readerIndex()));
        } catch (RequestException refusal) {
            // The number of records that were scanned before the refusal is unknown.
            addWork(batch.readableBytes());
            task.onRefused(refusal);
            return COMPLETED;
        } finally {
            addWork(BATCH_WORK_BYTES + validator.getDecompressedBytes() - previousDecompressedBytes);
        }
        addWork(
                isCompressed(batch)
                        ? DECODER_WORK_BYTES + batch.readableBytes()
                        : batch.readableBytes() / COPY_WORK_DIVISOR);
        return finishTask(task, config, lanes.getFirst());
    }

    private CompletableFuture<Void> finishTask(Task task, TopicConfig config, ValidationLane lane) {
        if (RecompressionQueue.needsRecompression(task.getBatch(), config)) {
            return recompressions.recompressBatch(task, config, lane.worker());
        }
        task.onValidated();
        return COMPLETED;
    }

    private void startInLane(int laneIndex, WaitingTask waiting) {
        ValidationLane lane = lanes.get(laneIndex);
        ByteBuf batch = waiting.task().getBatch();
        loop.handleCompletion(
                lane.worker()
                        .submit(() ->
                                tryValidation(new BatchValidator(), batch, waiting.config(), lane.workLimitBytes())),
                isValid -> {
                    if (isValid) {
                        Futures.forwardOutcome(
                                finishTask(waiting.task(), waiting.config(), lane), waiting.completion());
                    } else {
                        startInLane(laneIndex + 1, waiting);
                    }
                },
                failure -> {
                    if (!(failure instanceof RequestException refusal)) {
                        throw new IllegalStateException("The validation of a batch failed", failure);
                    }
                    waiting.task().onRefused(refusal);
                    waiting.completion().complete(null);
                });
    }

    /** Thread-safe. Returns false if the batch exceeds {@code workLimitBytes}, and throws if it is invalid. */
    private boolean tryValidation(
            BatchValidator threadValidator, ByteBuf batch, TopicConfig config, long workLimitBytes) {
        if (batch.readableBytes() > workLimitBytes / EXPECTED_RATIO && isCompressed(batch)) {
            return false;
        }
        boolean isValid = config.useLogAppendTime()
                ? threadValidator.validateWithinLimit(
                        batch,
                        config.maxMessageBytes(),
                        clock.getWallClockMillis(),
                        TimestampRange.UNLIMITED,
                        workLimitBytes)
                : threadValidator.validateWithinLimit(
                        batch,
                        config.maxMessageBytes(),
                        BatchValidator.CREATE_TIME,
                        TimestampRange.createRange(clock, config.timestampBeforeMaxMs(), config.timestampAfterMaxMs()),
                        workLimitBytes);
        if (isValid && config.compaction() != null) {
            threadValidator.requireKeys();
        }
        return isValid;
    }

    private static boolean isCompressed(ByteBuf batch) {
        return RecordBatches.getCodecId(batch, batch.readerIndex()) != 0;
    }

    /** The count spans iterations until it reaches half of the bound, so that small batches rarely need a timer. */
    private void addWork(long sizeBytes) {
        workBytes += sizeBytes;
        if (workBytes >= ITERATION_WORK_BYTES / 2 && !isResetScheduled) {
            isResetScheduled = true;
            // Unlike a submitted task, a timer lets the I/O of the next iteration run first.
            loop.schedule(1, this::resumeTasks);
        }
    }

    private void resumeTasks() {
        isResetScheduled = false;
        workBytes = 0;
        while (!waitingTasks.isEmpty() && workBytes < ITERATION_WORK_BYTES) {
            WaitingTask waiting = waitingTasks.remove();
            Futures.forwardOutcome(startTask(waiting.task(), waiting.config()), waiting.completion());
        }
    }
}
