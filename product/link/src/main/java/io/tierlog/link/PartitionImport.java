package io.tierlog.link;

import io.netty.buffer.ByteBuf;
import io.tierlog.broker.LogService;
import io.tierlog.broker.write.AppendCallback;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.TopicIds;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copy of one partition in one local leader epoch. It stores no position: it resumes at the end of the log, once the source has
 * the same last record. From then on, the source's leader epochs reveal a truncation. Owned by the importer's thread.
 */
final class PartitionImport {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionImport.class);
    private static final int APPEND_TIMEOUT_MS = 30_000;
    private static final long RETRY_DELAY_NANOS = Duration.ofMillis(250).toNanos();

    enum Phase {
        /** The end of the log is unknown. */
        IDLE,
        /** A call to the shard or the controller is in progress. */
        WAITING,
        READING_LAST_RECORD,
        /** The next fetch starts at the last local record, to compare it. */
        COMPARING,
        COPYING
    }

    private final LinkHost host;
    private final Executor executor;
    private final ImportMeter meter;
    private final PartitionId partitionId;
    private final TopicPartition name;
    private final int leaderEpoch;
    private final Uuid sourceTopicId;

    private Phase phase = Phase.IDLE;
    private long endOffset;
    private long sourceEndOffset = -1;
    private Optional<Integer> lastSourceEpoch = Optional.empty();
    private long lastRecordHash;
    private long pendingBytes;
    private long pauseEndNanos = System.nanoTime();
    private boolean isFetching;
    /** Counts the failures; a response to a request from before one is ignored. */
    private int attempt;

    private volatile @Nullable String problem;

    /** {@code executor} runs tasks on the importer's thread. */
    PartitionImport(LinkHost host, Executor executor, ImportMeter meter, Topic topic, int index) {
        this.host = host;
        this.executor = executor;
        this.meter = meter;
        this.partitionId = new PartitionId(topic.topicId(), index);
        this.name = new TopicPartition(topic.name(), index);
        this.leaderEpoch = topic.partitions().get(index).state().leaderEpoch();
        this.sourceTopicId = TopicIds.convertToKafkaId(LinkHost.getLink(topic).sourceTopicId());
    }

    TopicPartition getName() {
        return name;
    }

    int getLeaderEpoch() {
        return leaderEpoch;
    }

    long getPendingBytes() {
        return pendingBytes;
    }

    /** Returns why the last attempt has failed, or null. Any thread may call it. */
    @Nullable
    String getProblem() {
        return problem;
    }

    void setProblem(String description) {
        problem = description;
    }

    /** Returns {@link Phase#WAITING} also during a fetch or a pause. */
    Phase getPhase(long nowNanos) {
        return isFetching || nowNanos - pauseEndNanos < 0 || (phase == Phase.IDLE && pendingBytes > 0)
                ? Phase.WAITING
                : phase;
    }

    void findEndOffset() {
        phase = Phase.WAITING;
        var _ = host.getShard(partitionId)
                .getEndOffset(partitionId)
                .whenCompleteAsync(
                        (offset, failure) -> {
                            Partition partition = host.getImage().getPartition(partitionId);
                            if (failure != null || partition == null) {
                                restartCopy("The partition has no leader yet");
                                return;
                            }
                            endOffset = offset;
                            lastSourceEpoch = Optional.empty();
                            phase = offset > partition.remoteLog().logStartOffset()
                                    ? Phase.READING_LAST_RECORD
                                    : Phase.COPYING;
                        },
                        executor);
    }

    /** Returns the request for the current phase, or null if {@code leader} of the source must not get one. */
    FetchRequest.@Nullable PartitionData createFetch(ClusterConnection.Leader leader, int maxBytes) {
        if (phase != Phase.READING_LAST_RECORD
                && !leader.topicId().equals(sourceTopicId)
                && !sourceTopicId.equals(Uuid.ZERO_UUID)
                && !leader.topicId().equals(Uuid.ZERO_UUID)) {
            stopCopy("The topic was deleted and created again in the source");
            return null;
        }
        if (leader.epoch().orElse(Integer.MAX_VALUE) < lastSourceEpoch.orElse(0)) {
            return null;
        }
        return new FetchRequest.PartitionData(
                leader.topicId(),
                phase == Phase.COPYING ? endOffset : endOffset - 1,
                FetchRequest.INVALID_LOG_START_OFFSET,
                maxBytes,
                leader.epoch(),
                lastSourceEpoch);
    }

    /** Returns the value to pass to {@link #finishFetch}. */
    int startFetch() {
        isFetching = true;
        return attempt;
    }

    /** Applies the {@code response}, which is null if none has arrived, and returns whether it had a whole batch. */
    boolean finishFetch(int fetchAttempt, FetchResponseData.@Nullable PartitionData response) {
        isFetching = false;
        if (response == null || fetchAttempt != attempt) {
            return false;
        }
        Errors error = Errors.forCode(response.errorCode());
        if (error != Errors.NONE) {
            handleError(error);
            return false;
        }
        if (FetchResponse.isDivergingEpoch(response)) {
            stopCopy("The source has truncated its log to offset=%d or below, but the copy ends at offset=%d"
                    .formatted(response.divergingEpoch().endOffset(), endOffset));
            return false;
        }
        MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(response);
        try {
            if (phase != Phase.READING_LAST_RECORD) {
                meter.addSourceOffsets(
                        sourceEndOffset < 0 ? 0 : Math.max(0, response.highWatermark() - sourceEndOffset));
                sourceEndOffset = response.highWatermark();
                problem = null;
            }
            RecordBatch firstBatch = records.firstBatch();
            if (firstBatch != null) {
                applyRecords(records, firstBatch);
            }
            return firstBatch != null;
        } catch (RuntimeException e) {
            // Kafka's classes report invalid batches with various exceptions, which must stop no other partition.
            restartCopy("Cannot copy from offset=%d: %s".formatted(endOffset, ClusterClient.describeFailure(e)));
            return false;
        }
    }

    private void applyRecords(MemoryRecords records, RecordBatch firstBatch) {
        if (phase != Phase.COPYING) {
            // Compaction on either side may have removed the record.
            OptionalLong hash = hashRecord(firstBatch, endOffset - 1);
            if (phase == Phase.READING_LAST_RECORD) {
                lastRecordHash = hash.orElse(0);
                phase = hash.isPresent() ? Phase.COMPARING : Phase.COPYING;
                return;
            }
            if (hash.isPresent() && hash.getAsLong() != lastRecordHash) {
                stopCopy("The source has truncated its log, and has another record at offset=%d"
                        .formatted(endOffset - 1));
                return;
            }
            phase = Phase.COPYING;
        }
        List<ByteBuf> buffers = BatchConverter.convertBatches(records, endOffset, sourceEndOffset);
        // An append may change the bytes of the records.
        lastSourceEpoch =
                records.lastBatch().map(RecordBatch::partitionLeaderEpoch).filter(epoch -> epoch >= 0);
        buffers.forEach(this::appendBatches);
    }

    private static OptionalLong hashRecord(RecordBatch batch, long offset) {
        batch.ensureValid();
        try (var records = BatchConverter.openRecords(batch)) {
            while (records.hasNext()) {
                Record record = records.next();
                if (record.offset() == offset) {
                    return OptionalLong.of(31 * record.timestamp()
                            + Objects.hash(record.key(), record.value(), Arrays.hashCode(record.headers())));
                }
            }
        }
        return OptionalLong.empty();
    }

    private void handleError(Errors error) {
        if (error != Errors.OFFSET_OUT_OF_RANGE) {
            problem = "A fetch from %s has failed with %s"
                    .formatted(phase == Phase.READING_LAST_RECORD ? "this cluster" : "the source", error);
            pauseCopy(RETRY_DELAY_NANOS);
        } else if (phase == Phase.COPYING) {
            stopCopy(
                    "The source does not have offset=%d, the next one to copy: it has expired, deleted or truncated records"
                            .formatted(endOffset));
        } else {
            // Only the last copied record may be gone. Otherwise the next fetch fails too.
            phase = Phase.COPYING;
        }
    }

    private void appendBatches(ByteBuf batches) {
        int sizeBytes = batches.readableBytes();
        long startOffset = endOffset;
        endOffset = RecordBatches.findEndOffset(batches);
        long offsetCount = endOffset - startOffset;
        int appendAttempt = attempt;
        pendingBytes += sizeBytes;
        meter.addPendingBytes(sizeBytes);
        Consumer<Runnable> finishAppend = outcome -> executor.execute(() -> {
            pendingBytes -= sizeBytes;
            meter.addPendingBytes(-sizeBytes);
            if (appendAttempt == attempt) {
                outcome.run();
            }
        });
        LogService shard = host.getShard(partitionId);
        shard.getEventLoop()
                .execute(() ->
                        shard.importBatches(partitionId, leaderEpoch, batches, APPEND_TIMEOUT_MS, new AppendCallback() {
                            @Override
                            public void onAppended(
                                    long baseOffset, long logAppendTimeMs, long logStartOffset, int throttleTimeMs) {
                                finishAppend.accept(() -> {
                                    meter.addCopiedRecords(offsetCount, sizeBytes);
                                    pauseCopy(TimeUnit.MILLISECONDS.toNanos(throttleTimeMs));
                                });
                            }

                            @Override
                            public void onFailed(RequestException failure) {
                                finishAppend.accept(() -> restartCopy(String.valueOf(failure.getMessage())));
                            }
                        }));
    }

    private void pauseCopy(long durationNanos) {
        if (durationNanos > 0) {
            pauseEndNanos = System.nanoTime() + durationNanos;
        }
    }

    private void restartCopy(String reason) {
        problem = reason;
        attempt++;
        phase = Phase.IDLE;
        pauseCopy(RETRY_DELAY_NANOS);
    }

    /** The image that has the reason ends this object. */
    private void stopCopy(String reason) {
        LOG.warn("The link stops copying partition={}: {}", name, reason);
        problem = reason;
        attempt++;
        phase = Phase.WAITING;
        sendStop(new ControllerRequest.StopImport(partitionId, reason));
    }

    private void sendStop(ControllerRequest.StopImport request) {
        var _ = host.controller()
                .sendRequest(request)
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure != null) {
                                sendStop(request);
                            }
                        },
                        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, executor));
    }
}
