package io.tierlog.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tierlog.common.io.EventLoop;
import io.tierlog.server.session.ClientSession;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. Consecutive Produce requests run concurrently, and so do commits and heartbeats behind a commit that awaits
 * the bucket; any other request runs alone. Responses are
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

    /** ApiVersions, the login, Metadata and InitProducerId or FindCoordinator, some of them twice. */
    private static final int SETUP_REQUEST_COUNT = 10;

    private static final int READINESS_INTERVAL_MS = 10;

    /** Bounds the group requests that run concurrently. */
    private static final int MAX_GROUP_REQUEST_COUNT = 128;

    /** Above this sum of their frames, concurrent group requests are charged to the request budget. */
    private static final int MAX_UNCHARGED_GROUP_REQUEST_BYTES = 64 << 10;

    /** The heap of a parsed commit and its response, for each byte of its frame. */
    private static final int GROUP_REQUEST_CHARGE_FACTOR = 4;

    private final Channel channel;
    private final InetSocketAddress remoteAddress;
    private final ListenerConfig.ConnectionLimits limits;
    private final FrameReader frames;
    private final ClientSession session;
    private final FrameAdmission admission;
    private final ConnectionMemory memory;
    private final ConnectionProgress progress;
    private final ConnectionProbe probe;
    private final InputArrival inputArrival;
    private final boolean external;
    private final long acceptNanos;
    private final ShardAffinity affinity = new ShardAffinity();
    private final WriteFrequency writeFrequency = new WriteFrequency();
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(4);

    private ListenerShard shard;
    private @Nullable ListenerShard migrationTarget;
    private @Nullable ShardState shardState;
    private State state = State.OPEN;
    private long startedRequestCount;
    private int lastFrameBytes;
    private long lastArrivalNanos;
    private long previousArrivalNanos;
    private boolean paced;
    private boolean flushScheduled;
    private boolean throttled;
    private boolean reading = true;

    /** Whether the last Produce request had {@code acks} other than 0. */
    private boolean expectsResponses = true;

    ClientConnection(Channel channel, InetSocketAddress remoteAddress, boolean external, ListenerShard shard) {
        this.external = external;
        this.acceptNanos = shard.getClock().getMonotonicNanos();
        this.lastArrivalNanos = acceptNanos;
        this.inputArrival = new InputArrival(acceptNanos);
        this.channel = channel;
        this.remoteAddress = remoteAddress;
        this.shard = shard;
        this.limits = shard.getConfig().connectionLimits();
        this.admission = new FrameAdmission(
                shard.getFrameBudget(), shard.getClock(), () -> this.shard.getEventLoop(), this::scheduleFlush);
        this.frames = new FrameReader(shard.getConfig().frameLimits(), channel.alloc(), admission);
        this.memory = new ConnectionMemory(shard.getFrameBudget(), shard.getResponseBudget());
        this.progress = new ConnectionProgress(channel);
        this.probe = new ConnectionProbe(channel, shard.getClock());
        this.session = new ClientSession(
                shard.getSecurity().policy(), remoteAddress.getAddress().getHostAddress());
        frames.setSmallFramesOnly(!session.isAuthenticated());
        channel.config()
                .setRecvByteBufAllocator(
                        shard.getSecurity().tls() == null
                                ? ReadBufferSources.createForPlaintext(
                                        () -> frames.acquireReadBuffer(this.shard.getReadBuffer(), hasRequestBudget()))
                                : ReadBufferSources.createForTls(this::hasRequestBudget));
    }

    public InetSocketAddress getRemoteAddress() {
        return remoteAddress;
    }

    /** Returns whether the client connected to {@code external.listen.address}. */
    public boolean isExternal() {
        return external;
    }

    public long getAcceptNanos() {
        return acceptNanos;
    }

    public ClientSession getSession() {
        return session;
    }

    /** Lifts the limits on unauthenticated connections. */
    public void markAuthenticated() {
        frames.setSmallFramesOnly(false);
        shard.getPendingLogins().removeChannel(channel);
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

    /** Returns how many of {@code requestedBytes} a fetch response may have, given the unwritten responses of the broker. */
    public int limitResponseBytes(int requestedBytes) {
        return memory.limitResponseBytes(requestedBytes);
    }

    /**
     * Records a Produce request that wrote only to {@code shardIndex}, or {@link #NO_SHARD}.
     *
     * @param expectsResponse false for {@code acks=0}, whose sender may disconnect before its requests have started
     */
    public void recordWriteTarget(int shardIndex, boolean expectsResponse) {
        expectsResponses = expectsResponse;
        shard.countProduceRequest();
        if (exchanges.size() > 1 || !expectsResponse) {
            writeFrequency.recordPipelining();
        }
        writeFrequency.recordRequest(shard.getClock());
        int loopIndex = shardIndex != NO_SHARD && writeFrequency.isInfrequent()
                ? shard.getConnectionLoopIndex(shardIndex)
                : shardIndex;
        if (affinity.recordRequest(loopIndex, shard.getIndex()) && shardState == null && !isClosed()) {
            migrationTarget = shard.getSibling(loopIndex);
        }
    }

    /** Returns whether this is a frequent writer that sends each request after the response to the previous one. */
    public boolean isRoundTripBound() {
        return writeFrequency.isRoundTripBound();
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

    /** Like {@link #close}, for any thread. The caller's request must not have completed. */
    public void closeChannel() {
        channel.close();
    }

    /**
     * Completes with the earliest monotonic time at which the running request can have arrived, once the client's socket is known
     * to be open, and fails if it is closed. For any thread, and at most once for a request, which must be incomplete and not Produce.
     */
    public CompletableFuture<Long> probeClient() {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        // The byte belongs to the next response. A commit that runs beside earlier ones relies on the probe of the
        // first.
        channel.eventLoop()
                .execute(() ->
                        probe.startProbe(ConnectionProbe.canProbe(lastFrameBytes) && exchanges.size() == 1, result));
        // Without a probe, the network may have delayed the request ever since the previous one.
        return result.thenApply(
                _ -> ConnectionProbe.canProbe(lastFrameBytes) ? lastArrivalNanos : previousArrivalNanos);
    }

    /**
     * Returns a task, for any thread, which reports that the request that is being parsed has taken effect and that only its response is
     * delayed. The following commits and heartbeats can then start.
     */
    public Runnable createAppliedListener() {
        long requestNumber = startedRequestCount + 1;
        EventLoop loop = shard.getEventLoop();
        return () -> loop.execute(() -> {
            if (startedRequestCount == requestNumber && !exchanges.isEmpty()) {
                exchanges.getLast().isApplied = true;
                scheduleFlush();
            }
        });
    }

    @Override
    public String toString() {
        return remoteAddress.toString();
    }

    /** Hands the channel, which is not registered and has finished any TLS handshake, to its first shard. */
    void register(@Nullable String certificateName) {
        // A handshake turns reading off before the move.
        reading = channel.config().isAutoRead();
        if (certificateName != null) {
            session.acceptCertificate(certificateName);
            frames.setSmallFramesOnly(false);
        }
        channel.pipeline().addLast(new ChannelEvents());
        shard.registerChannel(channel);
    }

    Channel getChannel() {
        return channel;
    }

    void reportInvalidRequest(RuntimeException cause) {
        shard.getMetrics().reportInvalidRequest(remoteAddress, cause);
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
                memory.releaseRequest(shard.getRequestBudget(), exchange);
                if (exchange.pacingRelease != null) {
                    exchange.pacingRelease.run();
                }
                progress.recordProgress();
                shard.getMetrics().recordResponse(exchange);
                exchange.writeResponse(writer);
                probe.removeSentByte(writer);
                if (exchanges.isEmpty() && shard.hasPollInterval()) {
                    writeFrequency.recordIdleStart(shard.getClock());
                }
            }
        } catch (RuntimeException e) {
            LOG.error("Closing the connection of client={}: a response could not be encoded", this, e);
            close();
            // Later exchanges may be complete and still hold budget.
            shard.scheduleFlush(this);
        }
        sendResponses(writer);
        flushScheduled = false;
        processInput(false);
        if (migrationTarget != null
                && exchanges.isEmpty()
                && memory.getUnwrittenBytes() == 0
                && !throttled
                && !admission.isWaiting()
                && !paced
                && !flushScheduled) {
            migrateTo(migrationTarget);
        }
    }

    /** Starts the request that {@link RequestPacer} has held back. */
    private void resumePacedRequest() {
        paced = false;
        processInput(true);
    }

    /** Called once per sweep of the shard; returns the number of consecutive sweeps that have found no progress. */
    int countSweepsWithoutProgress(Duration sweepInterval, long stallSweepCount) {
        // Only a Produce request waits for the broker; a fetch waits for as long as its client chooses.
        boolean waitsForServer = paced
                || admission.isWaiting()
                || (!exchanges.isEmpty() && exchanges.getFirst().allowsPipelining());
        // A trickled frame is throttled nearly all the time, by the pauses between its reads.
        if (!waitsForServer) {
            admission.countReceiveSweep(frames.getReceivedBytes(), stallSweepCount);
        }
        return progress.countSweep(sweepInterval, memory.getUnwrittenBytes() > 0, throttled || waitsForServer);
    }

    boolean hasOverdueFrame(long stallSweepCount, int timeoutFactor) {
        return admission.isOverdue(stallSweepCount, timeoutFactor);
    }

    long getReservedInputBytes() {
        return admission.getReservedBytes();
    }

    long getUnreservedInputBytes() {
        return memory.getInputBytes();
    }

    long getUnwrittenBytes() {
        return memory.getUnwrittenBytes();
    }

    boolean hasRequestInFlight() {
        return !exchanges.isEmpty();
    }

    private void sendResponses(ResponseWriter writer) {
        int sizeBytes = writer.getSizeBytes();
        if (isClosed() || sizeBytes == 0) {
            writer.discard();
            return;
        }
        shard.getMetrics().sentBytes().add(sizeBytes);
        ChannelFuture write = writer.sendTo(channel);
        if (write.isDone()) {
            memory.recordDrainedWrite(sizeBytes, false);
            return;
        }
        memory.chargeWrite(sizeBytes);
        long startSweepCount = progress.getSweepCount();
        write.addListener(_ -> {
            memory.releaseWrite(sizeBytes);
            memory.recordDrainedWrite(sizeBytes, progress.getSweepCount() - startSweepCount > 1);
            progress.recordProgress();
            scheduleFlush();
        });
    }

    /** With {@code hasTurn}, the first request starts without consulting {@link RequestPacer}. */
    private void processInput(boolean hasTurn) {
        try {
            int frameBytes;
            boolean skipsPacer = hasTurn;
            while ((frameBytes = frames.getCompleteFrameBytes()) != FrameReader.INCOMPLETE) {
                boolean isSlow = admission.classifyFrame(frameBytes) && frames.isProduceFrame();
                if (!canStartRequest(frameBytes) || (!skipsPacer && !passesPacer(isSlow))) {
                    break;
                }
                skipsPacer = false;
                startRequest(frameBytes, isSlow);
            }
            boolean hasCompleteFrame = frameBytes != FrameReader.INCOMPLETE;
            if (isClosed() && !hasCompleteFrame) {
                discardInput();
            }
            // A throttled client's requests wait in its socket, where they hold none of the broker's memory.
            frames.retainRemainder(!throttled);
            boolean needsBudget = memory.getInFlightBytes() > 0 && !hasRequestBudget() && !frames.hasInput();
            if (needsBudget && !isClosed()) {
                shard.awaitRequestBudget(this);
            }
            setReading(!hasCompleteFrame && !needsBudget && !throttled && !admission.isWaiting());
        } catch (RuntimeException e) {
            reportInvalidRequest(e);
            close();
        }
        memory.setInputBytes(shard.getRequestBudget(), frames.getUnreservedBytes());
    }

    private boolean canStartRequest(int frameBytes) {
        if (!shard.getProcessor().isReady()) {
            throttleRequests(READINESS_INTERVAL_MS);
        }
        if (throttled || paced || migrationTarget != null || memory.getUnwrittenBytes() >= limits.maxUnwrittenBytes()) {
            return false;
        }
        return exchanges.isEmpty()
                || canStartGroupRequest(frameBytes)
                || (frames.isProduceFrame()
                        && exchanges.getLast().allowsPipelining()
                        && exchanges.size() < limits.maxRequestCount()
                        && memory.getInFlightBytes() < limits.maxRequestBytes());
    }

    /** Otherwise a consumer's asynchronous commits would take one upload each, and its heartbeats would queue behind them. */
    private boolean canStartGroupRequest(int frameBytes) {
        return exchanges.getFirst().isApplied
                && (exchanges.getLast().isApplied || exchanges.getLast().isComplete())
                && frames.isCommitOrHeartbeatFrame()
                && exchanges.size() < MAX_GROUP_REQUEST_COUNT
                && (!exceedsUnchargedBytes(frameBytes)
                        || (hasRequestBudget() && memory.getInFlightBytes() < limits.maxRequestBytes()));
    }

    private boolean exceedsUnchargedBytes(int frameBytes) {
        return exchanges.stream().mapToLong(exchange -> exchange.frameBytes).sum() + frameBytes
                > MAX_UNCHARGED_GROUP_REQUEST_BYTES;
    }

    private boolean passesPacer(boolean isSlowProduce) {
        if (isSlowProduce) {
            paced = !shard.getPacer().admitBacklogRequest(this::resumePacedRequest);
        } else if (!session.isAuthenticated()
                || (startedRequestCount < SETUP_REQUEST_COUNT && !frames.isProduceFrame())) {
            paced = !shard.getPacer().admitSetupRequest(this::resumePacedRequest);
        }
        return !paced;
    }

    private void startRequest(int frameBytes, boolean isSlowProduce) {
        lastFrameBytes = frameBytes;
        previousArrivalNanos = lastArrivalNanos;
        lastArrivalNanos = inputArrival.getArrivalNanos();
        boolean isProduce = frames.isProduceFrame();
        int reservedBytes = Math.min(frameBytes, admission.getReservedBytes());
        ByteBuf frame = frames.takeFrame(frameBytes);
        try {
            short apiKey = frame.getShort(frame.readerIndex());
            Exchange exchange = shard.getProcessor().parseRequest(this, frame);
            exchange.frameBytes = frameBytes;
            // Other requests can wait for as long as their client chooses, so they must not hold the producers' budget.
            if (isProduce) {
                exchange.chargedBytes = frameBytes + ConnectionMemory.TRACKING_BYTES;
                exchange.reservedBytes = reservedBytes;
                exchange.reservation = admission.finishFrame(frameBytes);
                exchange.pacingRelease = isSlowProduce ? shard.getPacer().chargeBacklogRequest(frameBytes) : null;
                memory.chargeRequest(shard.getRequestBudget(), exchange);
            } else {
                admission.cancelFrame();
                if (!exchanges.isEmpty() && exceedsUnchargedBytes(frameBytes)) {
                    exchange.chargedBytes = GROUP_REQUEST_CHARGE_FACTOR * frameBytes;
                    memory.chargeRequest(shard.getRequestBudget(), exchange);
                }
            }
            startedRequestCount++;
            shard.getMetrics().recordRequest(exchange, apiKey);
            shard.getMetrics().receivedBytes().add(frameBytes);
            exchanges.addLast(exchange);
            exchange.start();
        } finally {
            frame.release();
        }
    }

    private boolean hasRequestBudget() {
        return shard.getRequestBudget().hasCapacity();
    }

    private void setReading(boolean enabled) {
        if (reading != enabled && !isClosed()) {
            reading = enabled;
            if (enabled) {
                inputArrival.recordResumedReading(shard.getClock().getMonotonicNanos());
            }
            channel.config().setAutoRead(enabled);
        }
    }

    /** A slow link would cause a read for every packet, so it is read at intervals, and not on a shard if possible. */
    private void deferLongUpload() {
        if (migrationTarget != null || !exchanges.isEmpty() || !reading) {
            return;
        }
        migrationTarget = shardState == null && frames.isProduceFrame() ? shard.findConnectionLoop() : null;
        if (migrationTarget != null) {
            scheduleFlush();
            return;
        }
        int pauseMs = frames.computeReadPauseMs();
        if (pauseMs > 0) {
            throttleRequests(pauseMs);
            setReading(false);
        }
    }

    private void migrateTo(ListenerShard target) {
        migrationTarget = null;
        setReading(false);
        state = State.MIGRATING;
        memory.setInputBytes(shard.getRequestBudget(), 0);
        shard.removeConnection(this);
        shard.getMetrics().migratedConnections().increment();
        channel.deregister().addListener(_ -> {
            shard = target;
            target.registerChannel(channel);
        });
    }

    private void discardInput() {
        frames.release();
        admission.cancelFrame();
        memory.setInputBytes(shard.getRequestBudget(), 0);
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
            if (!shard.addConnection(ClientConnection.this)) {
                close();
            } else if (!reading) {
                scheduleFlush();
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (!frames.hasInput()) {
                inputArrival.recordFirstRead(shard.getProcessor().getPollNanos());
            }
            frames.addInput((ByteBuf) message);
            if (isClosed()) {
                discardInput();
            }
            if (state == State.MIGRATING) {
                // TLS completes a record that it has begun, even after reading was turned off.
                frames.retainRemainder(false);
            } else {
                processInput(false);
            }
        }

        /** Unlike {@link #channelRead}, this also follows a read that delivers only a part of a TLS record. */
        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            progress.recordProgress();
            if (state != State.OPEN) {
                return;
            }
            if (reading && !frames.hasInput()) {
                inputArrival.recordDrain();
            }
            if (!session.isAuthenticated()) {
                shard.getPendingLogins().recordProgress(channel);
            } else if (admission.isLongUpload()) {
                deferLongUpload();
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
            if (cause.getCause() instanceof SSLException failure) {
                reportInvalidRequest(TlsHandshake.describeFailure(failure));
            } else if (cause instanceof IOException) {
                LOG.debug("The connection of client={} failed: {}", ClientConnection.this, cause.toString());
            } else {
                LOG.error(
                        "Closing the connection of client={} after an unexpected error", ClientConnection.this, cause);
            }
            context.close();
        }
    }
}
