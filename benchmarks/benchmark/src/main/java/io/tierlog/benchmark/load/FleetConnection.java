package io.tierlog.benchmark.load;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.tierlog.benchmark.records.RecordFormat;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An idempotent producer of one key, with one batch per request. After a retriable error or a disconnect it resends
 * every unacknowledged batch in order; the leader answers those that it has with their original offsets. Owned by the
 * shard's event loop.
 */
final class FleetConnection {
    private static final Logger LOG = LoggerFactory.getLogger(FleetConnection.class);

    private static final int MAX_BACKLOG_COUNT = 1 << 20;
    private static final long METADATA_MAX_AGE_NANOS = TimeUnit.MINUTES.toNanos(5);
    private static final int RETRY_BACKOFF_MS = 100;
    private static final short API_VERSIONS_VERSION = 0;
    private static final short INIT_PRODUCER_ID_VERSION = 1;

    private enum State {
        DISCONNECTED,
        /** Connecting, or waiting for the ApiVersions response. */
        NEGOTIATING,
        /** A direct connection requests the topic's metadata like a stock client, but only to load the broker. */
        LOADING_METADATA,
        INITIALIZING_PRODUCER_ID,
        PRODUCING,
        /** A request failed, and the responses to the later ones are ignored. */
        BACKING_OFF,
        FAILED
    }

    private record SentRecord(int checksum, long scheduledNanos) {}

    private record Batch(MemoryRecords records, List<SentRecord> sentRecords) {}

    private final FleetShard shard;
    private final LoadContext context;
    private final int keyIndex;
    private final int partition;
    /** The scheduled times of the records that have no sequence number yet. */
    private final LongArrayFIFOQueue backlog = new LongArrayFIFOQueue();
    /** Oldest first. While PRODUCING, the first {@code getInFlightCount()} of them are in flight. */
    private final List<Batch> unacknowledged = new ArrayList<>();

    private State state = State.DISCONNECTED;
    private @Nullable Channel channel;
    private @Nullable InetSocketAddress address;
    private short produceVersion;
    private long producerId = RecordBatch.NO_PRODUCER_ID;
    private short producerEpoch;
    private long nextSequence;
    private long acknowledgedCount;
    private int nextRequestId;
    private int nextResponseId;
    private long lastProgressNanos;
    private long nextMetadataNanos;

    FleetConnection(FleetShard shard, int keyIndex) {
        this.shard = shard;
        this.keyIndex = keyIndex;
        context = shard.context;
        partition = context.keySpace.getPartition(keyIndex);
        nextMetadataNanos = isDirect() ? shard.random.nextLong(METADATA_MAX_AGE_NANOS) : Long.MAX_VALUE;
    }

    boolean isReady() {
        return state == State.PRODUCING;
    }

    void enqueueRecord(long scheduledNanos) {
        if (state == State.FAILED || backlog.size() >= MAX_BACKLOG_COUNT) {
            context.recordUnsent(scheduledNanos, Long.MAX_VALUE);
            return;
        }
        backlog.enqueue(scheduledNanos);
        sendBatches();
    }

    void discardBacklog(long nowNanos) {
        while (!backlog.isEmpty()) {
            long scheduledNanos = backlog.dequeueLong();
            context.recordUnsent(scheduledNanos, nowNanos - scheduledNanos);
        }
    }

    void checkTimeout(long nowNanos) {
        if (channel == null) {
            return;
        }
        if (state == State.NEGOTIATING || getInFlightCount() > 0) {
            if (nowNanos - lastProgressNanos > TimeUnit.MILLISECONDS.toNanos(shard.requestTimeoutMs)) {
                reconnectToLeader();
            }
        } else if (hasLeaderMoved()) {
            reconnectToLeader();
        } else if (state == State.PRODUCING && nowNanos >= nextMetadataNanos) {
            nextMetadataNanos += METADATA_MAX_AGE_NANOS;
            requestMetadata();
        }
    }

    void connectToLeader() {
        if (context.closed) {
            return;
        }
        address = shard.leaders.getLeaderAddress(partition);
        if (address == null) {
            scheduleRetry(this::connectToLeader);
            return;
        }
        state = State.NEGOTIATING;
        nextResponseId = nextRequestId;
        lastProgressNanos = context.timeline.getNanos();
        ChannelFuture connection = shard.bootstrap
                .clone()
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel created) {
                        created.pipeline().addLast(FleetProtocol.createFrameDecoder());
                        shard.security.secureChannel(created, Objects.requireNonNull(address));
                        created.pipeline().addLast(new ResponseHandler());
                    }
                })
                .connect(address);
        Channel opened = connection.channel();
        channel = opened;
        connection.addListener(result -> {
            if (!opened.equals(channel)) {
                return;
            }
            if (result.isSuccess()) {
                writeRequest(new ApiVersionsRequestData(), API_VERSIONS_VERSION).flush();
            } else if (opened.isRegistered() || result.cause() instanceof IOException) {
                reconnectToLeader();
            } else {
                failProducer("cannot open a socket: " + result.cause());
            }
        });
    }

    private void reconnectToLeader() {
        closeChannel();
        state = State.DISCONNECTED;
        if (hasLeaderMoved()) {
            connectToLeader();
        } else {
            scheduleRetry(this::connectToLeader);
        }
    }

    private void scheduleRetry(Runnable retry) {
        shard.leaders.requestRefresh();
        if (!context.closed) {
            shard.eventLoop.schedule(
                    retry, shard.random.nextInt(RETRY_BACKOFF_MS / 2, RETRY_BACKOFF_MS * 3 / 2), TimeUnit.MILLISECONDS);
        }
    }

    /** Runs {@code retry} after the backoff, unless the channel has been closed by then. */
    private void scheduleRetryOnChannel(Runnable retry) {
        Channel current = Objects.requireNonNull(channel);
        scheduleRetry(() -> {
            if (current.equals(channel)) {
                retry.run();
            }
        });
    }

    private boolean hasLeaderMoved() {
        return !Objects.equals(address, shard.leaders.getLeaderAddress(partition));
    }

    private void closeChannel() {
        Channel closing = channel;
        channel = null;
        if (closing != null && closing.isRegistered()) {
            closing.close();
        }
    }

    private int getInFlightCount() {
        return nextRequestId - nextResponseId;
    }

    private Channel writeRequest(ApiMessage request, short version) {
        Channel current = Objects.requireNonNull(channel);
        if (getInFlightCount() == 0) {
            lastProgressNanos = context.timeline.getNanos();
        }
        current.write(
                FleetProtocol.encodeRequest(current.alloc(), request, version, nextRequestId++), current.voidPromise());
        return current;
    }

    private boolean isDirect() {
        return context.config.getDirectConnectionCount() > 0;
    }

    private void requestMetadata() {
        state = State.LOADING_METADATA;
        writeRequest(FleetProtocol.createMetadataRequest(context.config.getTopic()), FleetProtocol.METADATA_VERSION)
                .flush();
    }

    private void requestProducerId() {
        state = State.INITIALIZING_PRODUCER_ID;
        writeRequest(
                        new InitProducerIdRequestData()
                                .setTransactionalId(null)
                                .setTransactionTimeoutMs(Integer.MAX_VALUE),
                        INIT_PRODUCER_ID_VERSION)
                .flush();
    }

    private void startProducing() {
        state = State.PRODUCING;
        sendBatches();
    }

    private void sendBatches() {
        // The first batch is sent alone: Kafka accepts any sequence number from a producer that it does not know.
        int maxInFlightCount =
                acknowledgedCount > 0 ? context.config.getWorkload().getMaxInFlightCount() : 1;
        Channel written = null;
        while (state == State.PRODUCING && getInFlightCount() < maxInFlightCount) {
            if (getInFlightCount() == unacknowledged.size()) {
                if (backlog.isEmpty()) {
                    break;
                }
                unacknowledged.add(createBatch());
            }
            MemoryRecords records = unacknowledged.get(getInFlightCount()).records();
            written = writeRequest(
                    FleetProtocol.createProduceRequest(
                            context.config.getTopic(),
                            shard.leaders.getTopicId(),
                            partition,
                            records,
                            shard.requestTimeoutMs),
                    produceVersion);
        }
        if (written != null) {
            written.flush();
        }
    }

    /** Takes the oldest record of the backlog, and the following ones if the workload batches them. */
    private Batch createBatch() {
        long baseSequence = nextSequence;
        List<byte[]> values = new ArrayList<>(1);
        List<SentRecord> sentRecords = new ArrayList<>(1);
        int valueBytes = 0;
        while (!backlog.isEmpty() && valueBytes < context.config.getWorkload().getFleetBatchBytes()) {
            long scheduledNanos = backlog.dequeueLong();
            byte[] value = context.recordFactory.createValue(shard.random, keyIndex, nextSequence++, scheduledNanos);
            values.add(value);
            sentRecords.add(new SentRecord(RecordFormat.getChecksum(ByteBuffer.wrap(value)), scheduledNanos));
            valueBytes += value.length;
        }
        MemoryRecords records = FleetProtocol.createBatch(
                shard.compression,
                producerId,
                producerEpoch,
                (int) (baseSequence & Integer.MAX_VALUE),
                context.keySpace.getKey(keyIndex),
                values);
        shard.recordBatchSize(valueBytes, records.sizeInBytes());
        return new Batch(records, sentRecords);
    }

    private void handleResponse(ByteBuffer frame) {
        int correlationId = nextResponseId++;
        lastProgressNanos = context.timeline.getNanos();
        switch (state) {
            case NEGOTIATING ->
                handleApiVersions(FleetProtocol.decodeResponse(
                        frame, new ApiVersionsResponseData(), API_VERSIONS_VERSION, correlationId));
            case LOADING_METADATA -> {
                FleetProtocol.skipResponseHeader(
                        frame, ApiKeys.METADATA, FleetProtocol.METADATA_VERSION, correlationId);
                initializeProducer();
            }
            case INITIALIZING_PRODUCER_ID ->
                handleProducerId(FleetProtocol.decodeResponse(
                        frame, new InitProducerIdResponseData(), INIT_PRODUCER_ID_VERSION, correlationId));
            case PRODUCING ->
                handleProduce(
                        FleetProtocol.decodeResponse(frame, new ProduceResponseData(), produceVersion, correlationId));
            case BACKING_OFF -> retryWhenIdle();
            case DISCONNECTED, FAILED -> throw new IllegalStateException("Unexpected response in state=" + state);
        }
    }

    private void handleApiVersions(ApiVersionsResponseData response) {
        ApiVersionsResponseData.ApiVersion produce = response.apiKeys().find(ApiKeys.PRODUCE.id);
        if (produce == null) {
            failProducer("the broker does not advertise Produce, error=" + Errors.forCode(response.errorCode()));
            return;
        }
        produceVersion = (short) Math.min(produce.maxVersion(), ApiKeys.PRODUCE.latestVersion(false));
        if (isDirect()) {
            requestMetadata();
        } else {
            initializeProducer();
        }
    }

    private void initializeProducer() {
        if (producerId == RecordBatch.NO_PRODUCER_ID) {
            requestProducerId();
        } else {
            startProducing();
        }
    }

    private void handleProducerId(InitProducerIdResponseData response) {
        Errors error = Errors.forCode(response.errorCode());
        if (error == Errors.NONE) {
            producerId = response.producerId();
            producerEpoch = response.producerEpoch();
            startProducing();
        } else if (error.exception() instanceof RetriableException) {
            scheduleRetryOnChannel(this::requestProducerId);
        } else {
            failProducer("InitProducerId returned " + error);
        }
    }

    private void handleProduce(ProduceResponseData response) {
        ProduceResponseData.PartitionProduceResponse result =
                response.responses().iterator().next().partitionResponses().getFirst();
        Errors error = Errors.forCode(result.errorCode());
        if (error == Errors.NONE) {
            acknowledgeBatch(unacknowledged.removeFirst(), result.baseOffset());
        } else if (error.exception() instanceof RetriableException) {
            ProduceResponseData.NodeEndpoint hint =
                    response.nodeEndpoints().find(result.currentLeader().leaderId());
            if (hint != null) {
                shard.leaders.updateLeader(
                        partition,
                        result.currentLeader().leaderEpoch(),
                        new InetSocketAddress(hint.host(), hint.port()));
            }
            state = State.BACKING_OFF;
            retryWhenIdle();
        } else {
            failProducer("Produce returned %s for sequence=%d: %s"
                    .formatted(error, acknowledgedCount, result.errorMessage()));
        }
    }

    /** {@code baseOffset} is negative if the broker acknowledged a retry without its offset. */
    private void acknowledgeBatch(Batch batch, long baseOffset) {
        long offset = baseOffset;
        for (SentRecord sent : batch.sentRecords()) {
            context.recordAcknowledgement(
                    keyIndex, sent.checksum(), baseOffset < 0 ? baseOffset : offset++, sent.scheduledNanos());
        }
        acknowledgedCount += batch.sentRecords().size();
    }

    private void retryWhenIdle() {
        if (hasLeaderMoved()) {
            reconnectToLeader();
        } else if (getInFlightCount() == 0) {
            scheduleRetryOnChannel(this::startProducing);
        }
    }

    private void failProducer(String cause) {
        closeChannel();
        state = State.FAILED;
        context.violations.add("Producer failed: %s (keyIndex=%d, partition=%d, producerId=%d)"
                .formatted(cause, keyIndex, partition, producerId));
        context.abandonedCount.add(nextSequence - acknowledgedCount);
        unacknowledged.clear();
        discardBacklog(context.timeline.getNanos());
    }

    /** Ignores the events of a channel that has been replaced. */
    private final class ResponseHandler extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext handlerContext, ByteBuf frame) {
            if (handlerContext.channel().equals(channel)) {
                handleResponse(frame.nioBuffer());
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext handlerContext) {
            sendBatches();
        }

        @Override
        public void channelInactive(ChannelHandlerContext handlerContext) {
            if (handlerContext.channel().equals(channel)) {
                reconnectToLeader();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
            if (cause instanceof IOException) {
                LOG.debug("Connection to {} failed", address, cause);
                handlerContext.close();
            } else if (handlerContext.channel().equals(channel)) {
                failProducer(cause.toString());
            }
        }
    }
}
