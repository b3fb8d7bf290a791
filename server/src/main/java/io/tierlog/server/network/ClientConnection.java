package io.tierlog.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.tierlog.common.security.TlsIdentitySource;
import io.tierlog.server.session.ClientSession;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.kafka.common.errors.InvalidRequestException;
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

    /** The approximate memory of the objects that track one request or one incomplete write. */
    private static final int TRACKING_BYTES = 512;

    private static final int MAX_READS_PER_ITERATION = 8;

    private final Channel channel;
    private final InetSocketAddress remoteAddress;
    private final ListenerConfig.ConnectionLimits limits;
    private final FrameReader frames;
    private final ClientSession session;
    private final ShardAffinity affinity = new ShardAffinity();
    private final WriteFrequency writeFrequency = new WriteFrequency();
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(4);

    private ListenerShard shard;
    private @Nullable ListenerShard migrationTarget;
    private @Nullable ShardState shardState;
    private long inFlightBytes;
    private int chargedInputBytes;
    private long unwrittenBytes;
    private long lastActivityNanos;
    private long inputStartNanos;
    private long lastWriteProgressNanos;
    private boolean flushScheduled;
    private boolean throttled;
    private boolean moving;
    private boolean reading = true;
    private boolean closed;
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
        return closed;
    }

    public @Nullable ShardState getShardState() {
        return shardState;
    }

    /** Closes the previous state and keeps {@code state} until the connection closes. */
    public void replaceShardState(@Nullable ShardState state) {
        ShardState previousState = shardState;
        shardState = state;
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
        if (affinity.recordRequest(loopIndex, shard.getIndex()) && shardState == null && !closed) {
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
        expectsResponses = true;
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
            SslHandler handler = tls.getIdentity().publicContext().newHandler(channel.alloc());
            handler.setHandshakeTimeoutMillis(
                    shard.getSecurity().authenticationTimeout().toMillis());
            channel.pipeline().addLast(handler);
        }
        channel.pipeline().addLast(new ChannelEvents());
        shard.registerChannel(channel);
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
                inFlightBytes -= exchange.chargedBytes;
                shard.getRequestBudget().addBytes(-exchange.chargedBytes);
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
        if (migrationTarget != null && exchanges.isEmpty() && unwrittenBytes == 0 && !throttled && !flushScheduled) {
            migrateTo(migrationTarget);
        }
    }

    /** Returns the memory of the input that has not become a request since {@code deadlineNanos}. */
    long getStalledInputBytes(long deadlineNanos) {
        // Only a Produce request waits for the broker; a fetch waits for as long as its client chooses.
        boolean waitsForServer =
                throttled || (!exchanges.isEmpty() && exchanges.getFirst().allowsPipelining());
        return !waitsForServer && inputStartNanos - deadlineNanos < 0 ? chargedInputBytes : 0;
    }

    /** Returns the unwritten response bytes, if no write has completed since {@code deadlineNanos}. */
    long getStalledOutputBytes(long deadlineNanos) {
        return lastWriteProgressNanos - deadlineNanos < 0 ? unwrittenBytes : 0;
    }

    boolean isIdleSince(long deadlineNanos) {
        return lastActivityNanos - deadlineNanos < 0 && exchanges.isEmpty();
    }

    private void sendResponses(ResponseWriter writer) {
        int sizeBytes = writer.getSizeBytes();
        if (closed || sizeBytes == 0) {
            writer.discard();
            return;
        }
        shard.getMetrics().sentBytes().add(sizeBytes);
        ChannelFuture write = writer.sendTo(channel);
        if (!write.isDone()) {
            if (unwrittenBytes == 0) {
                lastWriteProgressNanos = shard.getCoarseNanos();
            }
            addUnwrittenBytes(sizeBytes + TRACKING_BYTES);
            write.addListener(_ -> {
                lastWriteProgressNanos = shard.getCoarseNanos();
                addUnwrittenBytes(-sizeBytes - TRACKING_BYTES);
                scheduleFlush();
            });
        }
    }

    private void addUnwrittenBytes(int bytes) {
        unwrittenBytes += bytes;
        shard.getResponseBudget().addBytes(bytes);
    }

    private void processInput() {
        try {
            int frameBytes;
            while ((frameBytes = frames.getCompleteFrameBytes()) != FrameReader.INCOMPLETE && canStartRequest()) {
                startRequest(frameBytes);
            }
            boolean hasCompleteFrame = frameBytes != FrameReader.INCOMPLETE;
            if (closed && !hasCompleteFrame) {
                frames.release();
            }
            boolean hasBudget = shard.getRequestBudget().hasCapacity();
            boolean hasReadSpace = frames.retainRemainder(hasBudget);
            boolean needsBudget = !hasReadSpace || (!hasBudget && inFlightBytes > 0 && !frames.hasInput());
            if (needsBudget && !closed) {
                shard.awaitRequestBudget(this);
            }
            // A throttled client's requests wait in its socket, where they hold none of the shard's memory.
            setReading(!hasCompleteFrame && !needsBudget && !throttled);
        } catch (RuntimeException e) {
            shard.reportInvalidRequest(this, e);
            close();
        }
        chargeInputBytes(frames.getPrivateBytes());
    }

    private boolean canStartRequest() {
        if (throttled || migrationTarget != null || unwrittenBytes >= limits.maxUnwrittenBytes()) {
            return false;
        }
        return exchanges.isEmpty()
                || (frames.isProduceFrame()
                        && exchanges.getLast().allowsPipelining()
                        && exchanges.size() < limits.maxRequestCount()
                        && inFlightBytes < limits.maxRequestBytes());
    }

    private void startRequest(int frameBytes) {
        // Other requests can wait for as long as their client chooses, so they must not hold the producers' budget.
        int chargedBytes = frames.isProduceFrame() ? frameBytes + TRACKING_BYTES : 0;
        ByteBuf frame = frames.takeFrame(frameBytes);
        try {
            short apiKey = frame.getShort(frame.readerIndex());
            Exchange exchange = shard.getProcessor().parseRequest(this, frame);
            exchange.chargedBytes = chargedBytes;
            inFlightBytes += chargedBytes;
            shard.getRequestBudget().addBytes(chargedBytes);
            shard.getMetrics().recordRequest(exchange, apiKey);
            shard.getMetrics().receivedBytes().add(frameBytes);
            inputStartNanos = shard.getCoarseNanos();
            exchanges.addLast(exchange);
            exchange.start();
        } finally {
            frame.release();
        }
    }

    private void chargeInputBytes(int bytes) {
        if (bytes != chargedInputBytes) {
            if (bytes > chargedInputBytes) {
                inputStartNanos = shard.getCoarseNanos();
            }
            shard.getRequestBudget().addBytes(bytes - chargedInputBytes);
            chargedInputBytes = bytes;
        }
    }

    private void setReading(boolean enabled) {
        if (reading != enabled && !closed) {
            reading = enabled;
            channel.config().setAutoRead(enabled);
        }
    }

    private void migrateTo(ListenerShard target) {
        migrationTarget = null;
        setReading(false);
        moving = true;
        chargeInputBytes(0);
        shard.removeConnection(this);
        shard.getMetrics().migratedConnections().increment();
        channel.deregister().addListener(_ -> {
            shard = target;
            target.registerChannel(channel);
        });
    }

    private void markClosed() {
        if (expectsResponses) {
            frames.release();
            chargeInputBytes(0);
        }
        if (!closed) {
            closed = true;
            migrationTarget = null;
            shard.removeConnection(this);
            replaceShardState(null);
            scheduleFlush();
        }
    }

    private final class ChannelEvents extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRegistered(ChannelHandlerContext context) {
            moving = false;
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
            if (closed) {
                frames.release();
            }
            if (moving) {
                // TLS completes a record that it has begun, even after reading was turned off.
                frames.retainRemainder(true);
            } else {
                processInput();
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
                try {
                    session.acceptCertificate(context.pipeline()
                            .get(SslHandler.class)
                            .engine()
                            .getSession()
                            .getPeerPrincipal()
                            .getName());
                    markAuthenticated();
                } catch (SSLPeerUnverifiedException _) {
                    // A client without a certificate uses SASL.
                }
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            markClosed();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (cause.getCause() instanceof SSLException failure) {
                // The message about a record that is not TLS can quote the input.
                shard.reportInvalidRequest(
                        ClientConnection.this,
                        new InvalidRequestException(
                                failure instanceof NotSslRecordException
                                        ? "This port requires TLS"
                                        : "TLS failed: " + failure.getMessage()));
            } else if (cause instanceof IOException) {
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
