package io.tierlog.server.produce;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.WindowLimit;
import io.tierlog.common.io.Timer;
import io.tierlog.coordinator.participant.TransactionalWrite;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.access.AccessControl;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.network.BatchSummary;
import io.tierlog.server.network.ClientConnection;
import io.tierlog.server.network.Exchange;
import io.tierlog.server.network.ResponseWriter;
import io.tierlog.server.session.ClientQuotas;
import io.tierlog.tiering.schedule.FairAdmission;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One Produce request, from its frame to its response. Owned by the shard of its connection. */
public final class ProduceExchange extends Exchange {
    /** Older librdkafka releases disable compression unless version 0 is advertised, although they never send it. */
    public static final short MIN_ADVERTISED_VERSION = 0;

    public static final short MAX_VERSION = ProduceCodec.LAST_SUPPORTED_VERSION;

    private static final short ACKS_ALL = -1;
    private static final short ACKS_NONE = 0;
    private static final short ACKS_LEADER = 1;

    /** A larger request is appended in slices, so that the writes of other clients queue behind at most one. */
    private static final int MAX_SLICE_BATCH_COUNT = 1024;

    private static final int MAX_SLICE_BYTES = 4 << 20;

    /** The next slice starts after this time even if an append still waits for its replicas. */
    private static final Duration MAX_SLICE_WAIT = Duration.ofMillis(100);

    /** A request waits for admission for this part of its timeout at most, since four others may be queued behind it. */
    private static final int ADMISSION_TIMEOUT_DIVISOR = 8;

    private final ShardMetadata metadata;
    private final BatchAppender appender;
    private final ClientQuotas quotas;
    private final Permissions permissions;
    private final long connectionNanos;
    private final int frameIndex;
    private final ProduceCodec.Header header;
    private final List<PartitionAppend> appends;

    /** Valid until the appends have started. */
    private final ByteBuf frame;

    /** While the request waits between two slices, completes when {@link #pendingCount} has fallen to {@link #unstartedCount}. */
    private @Nullable CompletableFuture<Boolean> sliceCompletion;

    private @Nullable TransactionalWrite transaction;

    /** Set if the request waits for the bucket while the store takes less than is offered. */
    private FairAdmission.@Nullable Ticket ticket;

    private boolean wasDelayed;
    private int unstartedCount;
    private int sliceBatchCount;
    private int sliceBytes;
    private boolean appendsStarted;
    private int commonShardIndex = ClientConnection.NO_SHARD;
    private int pendingCount;
    private int throttleTimeMs;
    private int quotaThrottleTimeMs;

    /** Parses {@code frame}, and throws if it is malformed. */
    public ProduceExchange(
            ShardMetadata metadata,
            BatchAppender appender,
            ClientQuotas quotas,
            ClientConnection connection,
            Permissions permissions,
            ByteBuf frame) {
        super(connection);
        this.connectionNanos = connection.getAcceptNanos();
        this.permissions = permissions;
        this.frameIndex = frame.readerIndex();
        this.metadata = metadata;
        this.appender = appender;
        this.quotas = quotas;
        this.frame = frame;
        this.header = ProduceCodec.readHeader(frame);
        this.appends = ProduceCodec.readPartitions(frame, header.version());
    }

    @Override
    protected void start() {
        chargeQuota();
        if (getConnection().recordWindowUsage() && !appends.isEmpty()) {
            getConnection()
                    .reportFullWindow(
                            ProduceCodec.getClientId(frame, frameIndex),
                            summarizeBatches().largestBatchBytes(),
                            appends.stream()
                                    .mapToLong(append -> append.getDeclaredTimestamp(frame))
                                    .min()
                                    .orElseThrow());
        }
        // The extra count keeps the request incomplete while appends finish within their calls.
        pendingCount = appends.size() + 1;
        if (resolvePartitions()) {
            ticket = requestAdmission();
            if (ticket != null && !ticket.getAdmission().isDone()) {
                awaitAdmission(ticket);
                return;
            }
            if (isPaceable()) {
                assignWindowLimit(enablePacing(summarizeBatches()));
            }
            startAppends(0);
        } else {
            // The topic may be newer than this broker's image.
            continueAfter(metadata.refreshImage(), 0);
        }
    }

    @Override
    protected boolean allowsPipelining() {
        return appendsStarted;
    }

    @Override
    protected void writeResponse(ResponseWriter writer) {
        if (header.acks() != ACKS_NONE) {
            ProduceCodec.writeResponse(
                    writer,
                    header,
                    appends,
                    Math.max(
                            Math.max(throttleTimeMs, quotaThrottleTimeMs),
                            ticket == null ? 0 : ticket.computeThrottleMs()),
                    metadata.getImage(),
                    getConnection().isExternal());
        } else if (appends.stream().anyMatch(append -> append.getFailure() != null)) {
            // Without a response, only the disconnection makes the producer refresh its metadata.
            getConnection().close();
        }
        if (throttleTimeMs > 0) {
            getConnection().throttleRequests(throttleTimeMs);
        }
    }

    MetadataImage getImage() {
        return metadata.getImage();
    }

    boolean isRoundTripBound() {
        return appends.size() == 1 && getConnection().isRoundTripBound();
    }

    void failAppend() {
        disablePacing();
        finishAppend(0);
    }

    void finishAppend(int appendThrottleTimeMs) {
        throttleTimeMs = Math.max(throttleTimeMs, appendThrottleTimeMs);
        if (--pendingCount == 0) {
            if (ticket != null) {
                ticket.finishRequest();
            }
            markComplete();
        } else if (sliceCompletion != null && pendingCount == unstartedCount) {
            sliceCompletion.complete(true);
        }
    }

    /** A transaction's readers wait for its commit, which waits for every response, so pacing could only delay them. */
    private boolean isPaceable() {
        if (header.acks() != ACKS_ALL || header.transactionalId() != null || quotaThrottleTimeMs > 0) {
            return false;
        }
        for (PartitionAppend append : appends) {
            if (!append.isRemoteAckEnabled()) {
                return false;
            }
        }
        return !appends.isEmpty();
    }

    private FairAdmission.@Nullable Ticket requestAdmission() {
        int sizeBytes = 0;
        for (PartitionAppend append : appends) {
            sizeBytes += append.isRemoteAckEnabled() ? append.getRecordsBytes() : 0;
        }
        return header.acks() == ACKS_ALL && sizeBytes > 0
                ? appender.requestAdmission(getConnection(), sizeBytes)
                : null;
    }

    private void awaitAdmission(FairAdmission.Ticket waiting) {
        wasDelayed = true;
        Timer timeout = metadata.getEventLoop()
                .schedule(
                        Duration.ofMillis(Math.max(0, header.timeoutMs()) / ADMISSION_TIMEOUT_DIVISOR),
                        waiting::forceAdmission);
        metadata.getEventLoop().handleCompletion(waiting.getAdmission(), _ -> timeout.cancel(), _ -> {});
        continueAfter(waiting.getAdmission(), 0);
    }

    /** Gives {@code limit} to the last batch for each shard. */
    private void assignWindowLimit(WindowLimit limit) {
        if (limit.equals(WindowLimit.NONE)) {
            return;
        }
        Set<Integer> shardIndexes = new HashSet<>();
        for (PartitionAppend append : appends.reversed()) {
            if (shardIndexes.add(appender.getShardIndex(Objects.requireNonNull(append.getPartitionId())))) {
                append.setWindowLimit(limit);
            }
        }
    }

    private BatchSummary summarizeBatches() {
        long recordCount = 0;
        PartitionAppend largest = appends.getFirst();
        for (PartitionAppend append : appends) {
            recordCount += append.getDeclaredRecordCount(frame);
            largest = append.getRecordsBytes() > largest.getRecordsBytes() ? append : largest;
        }
        return new BatchSummary(recordCount, largest.getRecordsBytes(), largest.getDeclaredRecordCount(frame));
    }

    private void chargeQuota() {
        AccessControl access = metadata.getImage().accessControl();
        if (!access.quotas().isEmpty()) {
            ClientQuotas.Account account = getConnection()
                    .getSession()
                    .selectQuotas(access, ProduceCodec.getClientId(frame, frameIndex))
                    .produce();
            quotaThrottleTimeMs = quotas.chargeBytes(account, frame.writerIndex() - frameIndex);
            if (quotaThrottleTimeMs > 0) {
                getConnection().throttleRequests(quotaThrottleTimeMs);
            }
        }
    }

    /** Returns whether the current image has every partition. */
    private boolean resolvePartitions() {
        try {
            for (PartitionAppend append : appends) {
                append.resolvePartition(metadata.getImage(), permissions);
            }
            return true;
        } catch (RequestException e) {
            return false;
        }
    }

    private void startAppends(int startPosition) {
        for (int position = startPosition; position < appends.size(); position++) {
            if (sliceBatchCount >= MAX_SLICE_BATCH_COUNT || sliceBytes >= MAX_SLICE_BYTES) {
                continueAfter(awaitSlice(position), position);
                return;
            }
            PartitionAppend append = appends.get(position);
            sliceBatchCount++;
            sliceBytes += append.getRecordsBytes();
            CompletableFuture<Void> validation = startAppend(append);
            int shardIndex = append.getPartitionId() == null
                    ? ClientConnection.NO_SHARD
                    : appender.getShardIndex(append.getPartitionId());
            commonShardIndex = position == 0 || shardIndex == commonShardIndex ? shardIndex : ClientConnection.NO_SHARD;
            if (validation != null && !validation.isDone()) {
                continueAfter(validation, position + 1);
                return;
            }
        }
        appendsStarted = true;
        getConnection().recordWriteTarget(commonShardIndex, header.acks() != ACKS_NONE);
        finishAppend(0);
    }

    private CompletableFuture<Boolean> awaitSlice(int nextPosition) {
        sliceBatchCount = 0;
        sliceBytes = 0;
        // It includes the extra count of start().
        unstartedCount = appends.size() - nextPosition + 1;
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        sliceCompletion = completion;
        // Even a slice that has been refused completely lets the loop poll its sockets.
        metadata.getEventLoop()
                .schedule(
                        pendingCount == unstartedCount ? Duration.ZERO : MAX_SLICE_WAIT,
                        () -> completion.complete(false));
        return completion;
    }

    /** The later batches and requests of this connection wait for {@code step}, which keeps their order. */
    private void continueAfter(CompletableFuture<?> step, int nextPosition) {
        frame.retain();
        Consumer<Object> resume = _ -> {
            startAppends(nextPosition);
            frame.release();
            if (appendsStarted) {
                resumePipelining();
            }
        };
        metadata.getEventLoop().handleCompletion(step, resume::accept, resume::accept);
    }

    /** Returns the result of {@link BatchAppender#appendBatch}, or null if the append was refused here. */
    private @Nullable CompletableFuture<Void> startAppend(PartitionAppend append) {
        append.setExchange(this);
        PartitionId partitionId = append.getPartitionId();
        try {
            validateRequest(append);
            if (wasDelayed && getConnection().isClosed()) {
                // Its client may have sent it again, and later batches too.
                throw new RequestException(Errors.REQUEST_TIMED_OUT, "The connection closed before the admission");
            }
            partitionId = partitionId != null ? partitionId : append.resolvePartition(metadata.getImage(), permissions);
        } catch (RequestException e) {
            append.onFailed(e);
            return null;
        }
        return appender.appendBatch(
                partitionId,
                append.retainRecords(frame),
                header.acks() == ACKS_ALL,
                header.timeoutMs(),
                transaction,
                append);
    }

    private void validateRequest(PartitionAppend append) {
        if (header.version() < ProduceCodec.FIRST_SUPPORTED_VERSION) {
            throw new RequestException(
                    Errors.UNSUPPORTED_VERSION,
                    "Produce version=%d carries an obsolete record format".formatted(header.version()));
        }
        if (header.acks() < ACKS_ALL || header.acks() > ACKS_LEADER) {
            throw new RequestException(
                    Errors.INVALID_REQUIRED_ACKS, "acks=%d is not -1, 0 or 1".formatted(header.acks()));
        }
        String transactionalId = header.transactionalId();
        if (transactionalId != null && transaction == null) {
            permissions.requireTransactionalId(transactionalId, AclOperation.WRITE);
            transaction = new TransactionalWrite(
                    transactionalId, header.version() >= ProduceCodec.FIRST_IMPLICIT_ADD_VERSION, connectionNanos);
        }
        if (header.version() < ProduceCodec.FIRST_ZSTD_VERSION && append.hasZstdRecords(frame)) {
            throw new RequestException(
                    Errors.UNSUPPORTED_COMPRESSION_TYPE,
                    "Produce version=%d does not allow zstd".formatted(header.version()));
        }
    }
}
