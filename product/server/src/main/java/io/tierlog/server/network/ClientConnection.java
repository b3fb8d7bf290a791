package io.tierlog.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.tierlog.runtime.security.TlsIdentitySource;
import io.tierlog.server.session.ClientSession;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. Consecutive Produce requests run concurrently; any other request runs alone. Responses are
 * written in request order, once per loop iteration. Owned by its current shard.
 */
public final class ClientConnection {
    /** State of a connection that belongs to one shard. A connection that has such state does not move. */
    public interface ShardState {
        void close();
    }

    /** For {@link #recordWriteTarget}: the request wrote to several shards or to none. */
    public static final int NO_SHARD = ShardAffinity.NO_SHARD;

    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

    private enum State {
        OPEN,
        /** The channel has left one shard and is not yet registered with the next. */
        MIGRATING,
        CLOSED
    }

    private static final int MAX_READS_PER_ITERATION = 8;

    private final Channel channel;
    private final InetSocketAddress remoteAddress;
    private final ListenerConfig.ConnectionLimits limits;
    private final FrameReader frames;
    private final ClientSession session;
    private final ConnectionMemory memory = new ConnectionMemory();
    private final ShardAffinity affinity = new ShardAffinity();
    private final WriteFrequency writeFrequency = new WriteFrequency();
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(4);

    private ListenerShard shard;
    private @Nullable ListenerShard migrationTarget;
    private @Nullable ShardState shardState;
    private State state = State.OPEN;
    private long lastActivityNanos;
    private boolean flushScheduled;
    private boolean throttled;
    private boolean reading = true;

    /** Whether the last Produce request had {@code acks} other than 0. */
    private boolean expectsResponses = true;

    ClientConnection(Channel channel, InetSocketAddress remoteAddress, ListenerShard shard) {
        this.channel = channel;
        this.remoteAddress = remoteAddress;
        this.shard = shard;
        this.limits = shard.getConfig().connectionLimits();
        this.frames = new FrameReader(shard.getConfig().frameLimits(), channel.alloc());
        this.session = new ClientSession(
                shard.getSecurity().policy(), remoteAddress.getAddress().getHostAddress());
        frames.setSmallFramesOnly(!session.isAuthenticated());
    }

    public InetSocketAddress getRemoteAddress() {
        return remoteAddress;
    }

    public ClientSession getSession() {
        return session;
    }

    /** Lifts the limits on unauthenticated connections. */
    public void markAuthenticated() {
        frames.setSmallFramesOnly(false);
        shard.markAuthenticated(this);
    }

    public boolean isClosed() {
        return state == State.CLOSED;
    }

    public @Nullable ShardState getShardState() {
        return shardState;
    }

    /** Closes the previous state and keeps {@code newState} until the connection closes. */
    public void replaceShardState(@Nullable ShardState newState) {
        ShardState previousState = shardState;
        shardState = newState;
        if (previousState != null) {
            previousState.close();
        }
    }

    /** Returns whether the shard's unwritten responses are below their limit. */
    public boolean hasResponseBudget() {
        return shard.getResponseBudget().hasCapacity();
    }

    /**
     * Records a Produce request that wrote only to {@code shardIndex}, or {@link #NO_SHARD}.
     *
     * @param expectsResponse false for {@code acks=0}, whose sender may disconnect before its requests have started
     */
    public void recordWriteTarget(int shardIndex, boolean expectsResponse) {
        expectsResponses = expectsResponse;
        writeFrequency.recordRequest(shard.getClock());
        int loopIndex = shardIndex != NO_SHARD && writeFrequency.isInfrequent()
                ? shard.getConnectionLoopIndex(shardIndex)
                : shardIndex;
        if (affinity.recordRequest(loopIndex, shard.getIndex()) && shardState == null && !isClosed()) {
            migrationTarget = shard.getSibling(loopIndex);
        }
    }

    /** Starts no further request for {@code throttleTimeMs}. */
    public void throttleRequests(int throttleTimeMs) {
        if (!throttled) {
            throttled = true;
            shard.getEventLoop().schedule(Duration.ofMillis(throttleTimeMs), () -> {
                throttled = false;
                scheduleFlush();
            });
        }
    }

    /** Closes the connection and drops the requests that have not started. */
    public void close() {
        discardInput();
        markClosed();
        channel.close();
    }

    @Override
    public String toString() {
        return remoteAddress.toString();
    }

    /** Hands the accepted channel to its first shard. */
    void register() {
        TlsIdentitySource tls = shard.getSecurity().tls();
        if (tls == null) {
            channel.config().setRecvByteBufAllocator(new ReadBufferSource());
        } else {
            ClientTlsHandler.addToPipeline(
                    channel, this, tls, shard.getSecurity().authenticationTimeout());
        }
        channel.pipeline().addLast(new ChannelEvents());
        shard.registerChannel(channel);
    }

    void reportInvalidRequest(RuntimeException cause) {
        shard.reportInvalidRequest(this, cause);
    }

    boolean awaitsSingleAcknowledgement() {
        return exchanges.size() == 1 && exchanges.getFirst().allowsPipelining();
    }

    void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            shard.scheduleFlush(this);
        }
    }

    /** Writes the responses that are next in order, then starts the requests that they held back. */
    void flush(ResponseWriter writer) {
        try {
            while (!exchanges.isEmpty() && exchanges.getFirst().isComplete()) {
                Exchange exchange = exchanges.removeFirst();
                memory.releaseRequest(shard, exchange.chargedBytes);
                lastActivityNanos = shard.getCoarseNanos();
                shard.getMetrics().recordResponse(exchange);
                exchange.writeResponse(writer);
            }
        } catch (RuntimeException e) {
            LOG.error("Closing the connection of client={}: a response could not be encoded", this, e);
            close();
            // Later exchanges may be complete and still hold budget.
            shard.scheduleFlush(this);
        }
        sendResponses(writer);
        flushScheduled = false;
        processInput();
        if (migrationTarget != null
                && exchanges.isEmpty()
                && memory.getUnwrittenBytes() == 0
                && !throttled
                && !flushScheduled) {
            migrateTo(migrationTarget);
        }
    }

    /** Returns the memory of the input that has not become a request since {@code deadlineNanos}. */
    long getStalledInputBytes(long deadlineNanos) {
        // Only a Produce request waits for the broker; a fetch waits for as long as its client chooses.
        boolean waitsForServer =
                throttled || (!exchanges.isEmpty() && exchanges.getFirst().allowsPipelining());
        return waitsForServer ? 0 : memory.getStalledInputBytes(deadlineNanos);
    }

    long getStalledOutputBytes(long deadlineNanos) {
        return memory.getStalledOutputBytes(deadlineNanos);
    }

    boolean isIdleSince(long deadlineNanos) {
        return lastActivityNanos - deadlineNanos < 0 && exchanges.isEmpty();
    }

    private void sendResponses(ResponseWriter writer) {
        int sizeBytes = writer.getSizeBytes();
        if (isClosed() || sizeBytes == 0) {
            writer.discard();
            return;
        }
        shard.getMetrics().sentBytes().add(sizeBytes);
        ChannelFuture write = writer.sendTo(channel);
        if (!write.isDone()) {
            memory.chargeWrite(shard, sizeBytes);
            write.addListener(_ -> {
                memory.releaseWrite(shard, sizeBytes);
                scheduleFlush();
            });
        }
    }

    private void processInput() {
        try {
            int frameBytes;
            while ((frameBytes = frames.getCompleteFrameBytes()) != FrameReader.INCOMPLETE && canStartRequest()) {
                startRequest(frameBytes);
            }
            boolean hasCompleteFrame = frameBytes != FrameReader.INCOMPLETE;
            if (isClosed() && !hasCompleteFrame) {
                frames.release();
            }
            boolean hasBudget = shard.getRequestBudget().hasCapacity();
            boolean hasReadSpace = frames.retainRemainder(hasBudget);
            boolean needsBudget = !hasReadSpace || (!hasBudget && memory.getInFlightBytes() > 0 && !frames.hasInput());
            if (needsBudget && !isClosed()) {
                shard.awaitRequestBudget(this);
            }
            // A throttled client's requests wait in its socket, where they hold none of the shard's memory.
            setReading(!hasCompleteFrame && !needsBudget && !throttled);
        } catch (RuntimeException e) {
            reportInvalidRequest(e);
            close();
        }
        memory.setInputBytes(shard, frames.getPrivateBytes());
    }

    private boolean canStartRequest() {
        if (throttled || migrationTarget != null || memory.getUnwrittenBytes() >= limits.maxUnwrittenBytes()) {
            return false;
        }
        return exchanges.isEmpty()
                || (frames.isProduceFrame()
                        && exchanges.getLast().allowsPipelining()
                        && exchanges.size() < limits.maxRequestCount()
                        && memory.getInFlightBytes() < limits.maxRequestBytes());
    }

    private void startRequest(int frameBytes) {
        // Other requests can wait for as long as their client chooses, so they must not hold the producers' budget.
        int chargedBytes = frames.isProduceFrame() ? frameBytes + ConnectionMemory.TRACKING_BYTES : 0;
        ByteBuf frame = frames.takeFrame(frameBytes);
        try {
            short apiKey = frame.getShort(frame.readerIndex());
            Exchange exchange = shard.getProcessor().parseRequest(this, frame);
            exchange.chargedBytes = chargedBytes;
            memory.chargeRequest(shard, chargedBytes);
            shard.getMetrics().recordRequest(exchange, apiKey);
            shard.getMetrics().receivedBytes().add(frameBytes);
            exchanges.addLast(exchange);
            exchange.start();
        } finally {
            frame.release();
        }
    }

    private void setReading(boolean enabled) {
        if (reading != enabled && !isClosed()) {
            reading = enabled;
            channel.config().setAutoRead(enabled);
        }
    }

    private void migrateTo(ListenerShard target) {
        migrationTarget = null;
        setReading(false);
        state = State.MIGRATING;
        memory.setInputBytes(shard, 0);
        shard.removeConnection(this);
        shard.getMetrics().migratedConnections().increment();
        channel.deregister().addListener(_ -> {
            shard = target;
            target.registerChannel(channel);
        });
    }

    private void discardInput() {
        frames.release();
        memory.setInputBytes(shard, 0);
    }

    private void markClosed() {
        if (!isClosed()) {
            state = State.CLOSED;
            migrationTarget = null;
            shard.removeConnection(this);
            replaceShardState(null);
            scheduleFlush();
        }
    }

    private final class ChannelEvents extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRegistered(ChannelHandlerContext context) {
            if (state == State.MIGRATING) {
                state = State.OPEN;
            }
            lastActivityNanos = shard.getCoarseNanos();
            if (!shard.addConnection(ClientConnection.this)) {
                close();
            } else if (!reading) {
                scheduleFlush();
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            frames.addInput((ByteBuf) message);
            if (isClosed()) {
                frames.release();
            }
            if (state == State.MIGRATING) {
                // TLS completes a record that it has begun, even after reading was turned off.
                frames.retainRemainder(true);
            } else {
                processInput();
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            // The complete requests of a producer with acks=0 still run after it has disconnected.
            if (expectsResponses) {
                discardInput();
            }
            markClosed();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (cause instanceof IOException) {
                LOG.debug("The connection of client={} failed: {}", ClientConnection.this, cause.toString());
            } else {
                LOG.error(
                        "Closing the connection of client={} after an unexpected error", ClientConnection.this, cause);
            }
            context.close();
        }
    }

    /** Lets the frame reader choose the buffer of each read. Netty reads again only after a read that filled it. */
    private final class ReadBufferSource extends DefaultMaxMessagesRecvByteBufAllocator {
        ReadBufferSource() {
            super(MAX_READS_PER_ITERATION);
        }

        @Override
        public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public ByteBuf allocate(ByteBufAllocator allocator) {
                    return frames.acquireReadBuffer(
                            shard.getReadBuffer(), shard.getRequestBudget().hasCapacity());
                }

                @Override
                public int guess() {
                    return FrameReader.SMALL_FRAME_BYTES;
                }
            };
        }
    }
}
