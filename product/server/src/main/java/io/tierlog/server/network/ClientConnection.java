package io.tierlog.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tierlog.common.WindowLimit;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.server.session.ClientSession;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. {@link RequestQueue} decides which requests run concurrently. Responses are written in request order,
 * once per loop iteration. Owned by its current shard.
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

    /** After this many consecutive commits, the other connections of the event loop get their turn. */
    private static final int MAX_COMMITS_PER_TASK = 64;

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
    private final WindowUsage windowUsage = new WindowUsage();
    private final RequestQueue requests;

    private ListenerShard shard;
    private @Nullable ListenerShard migrationTarget;
    private @Nullable ShardState shardState;

    /** Set while {@link ResponsePacer} delays the first response, until {@link #responseDueNanos} at the latest. */
    private @Nullable Timer responseTimer;

    private long responseDueNanos;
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
        this.requests = new RequestQueue(limits);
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
        if (requests.getSize() > 1 || !expectsResponse) {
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

    /** Records the start of a Produce request, and returns whether it should call {@link #reportFullWindow}. */
    public boolean recordWindowUsage() {
        return windowUsage.recordRequest(requests.getSize());
    }

    /** Reports the contents of a request whose producer nearly always has a full window. */
    public void reportFullWindow(String clientId, int largestBatchBytes, long oldestTimestampMs) {
        shard.getMetrics()
                .limitedProducers()
                .addProducer(
                        this,
                        clientId,
                        windowUsage.getWindowSize(),
                        largestBatchBytes,
                        shard.getClock().getWallClockMillis() - oldestTimestampMs);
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
                        probe.startProbe(ConnectionProbe.canProbe(lastFrameBytes) && requests.getSize() == 1, result));
        // Without a probe, the network may have delayed the request ever since the previous one.
        return result.thenApply(
                _ -> ConnectionProbe.canProbe(lastFrameBytes) ? lastArrivalNanos : previousArrivalNanos);
    }

    /**
     * Returns a task, for any thread, which reports that the commit that is being parsed will take effect before any later request.
     * Those can then start. It must run before the commit completes.
     */
    public Runnable createOrderListener() {
        long requestNumber = startedRequestCount + 1;
        EventLoop loop = shard.getEventLoop();
        Runnable markOrdered = () -> {
            if (startedRequestCount == requestNumber && !requests.isEmpty()) {
                requests.getLast().isOrdered = true;
                scheduleFlush();
            }
        };
        return () -> {
            if (requestNumber % MAX_COMMITS_PER_TASK != 0 && channel.eventLoop().inEventLoop()) {
                markOrdered.run();
            } else {
                loop.execute(markOrdered);
            }
        };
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
        return requests.getSize() == 1 && awaitsAcknowledgement();
    }

    /** Makes the response of {@code exchange}, the last request, subject to pacing. */
    WindowLimit startPacing(Exchange exchange, BatchSummary batches) {
        exchange.startNanos = shard.getClock().getMonotonicNanos();
        requests.getPacer().recordRequest(batches, requests.getSize(), exchange.startNanos);
        return requests.getPacer().getWindowLimit();
    }

    void recordCompletion(Exchange exchange) {
        shard.getMetrics().recordCompletion(exchange);
        if (exchange.allowsPacing()) {
            requests.getPacer().recordCompletion(shard.getClock().getMonotonicNanos() - exchange.startNanos);
        }
        scheduleFlush();
    }

    /** Makes the next flush decide again about a delayed response. */
    void reviewDelayedResponse() {
        if (responseTimer != null) {
            scheduleFlush();
        }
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
            while (admitFirstResponse()) {
                Exchange exchange = requests.removeFirst();
                memory.releaseRequest(shard.getRequestBudget(), exchange);
                if (exchange.pacingRelease != null) {
                    exchange.pacingRelease.run();
                }
                progress.recordProgress();
                shard.getMetrics().recordResponse(exchange);
                exchange.writeResponse(writer);
                probe.removeSentByte(writer);
                if (requests.isEmpty() && shard.hasPollInterval()) {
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
                && requests.isEmpty()
                && memory.getUnwrittenBytes() == 0
                && !throttled
                && !admission.isWaiting()
                && !paced
                && !flushScheduled) {
            migrateTo(migrationTarget);
        }
    }

    /** Returns whether the first request must be answered now. If its response is only delayed, a later flush is scheduled. */
    private boolean admitFirstResponse() {
        Exchange first = requests.peekFirst();
        if (first == null || !(first.isComplete() || (isClosed() && first instanceof DeferredRequest))) {
            return false;
        }
        if (first.allowsPacing() && !isClosed() && !shard.isClosed() && migrationTarget == null) {
            long nowNanos = shard.getClock().getMonotonicNanos();
            long delayNanos = requests.admitResponse(nowNanos);
            if (delayNanos > 0) {
                scheduleResponse(nowNanos, delayNanos);
                return false;
            }
        }
        cancelResponseTimer();
        return true;
    }

    private void scheduleResponse(long nowNanos, long delayNanos) {
        if (responseTimer == null || responseDueNanos - nowNanos > delayNanos) {
            cancelResponseTimer();
            responseDueNanos = nowNanos + delayNanos;
            responseTimer = shard.getEventLoop().schedule(delayNanos, () -> {
                responseTimer = null;
                scheduleFlush();
            });
        }
    }

    private void cancelResponseTimer() {
        if (responseTimer != null) {
            responseTimer.cancel();
            responseTimer = null;
        }
    }

    private boolean awaitsAcknowledgement() {
        Exchange first = requests.peekFirst();
        return first != null && first.kind == RequestKind.PRODUCE && first.allowsPipelining();
    }

    /** Starts the request that {@link RequestPacer} has held back. */
    private void resumePacedRequest() {
        paced = false;
        processInput(true);
    }

    /** Called once per sweep of the shard; returns the number of consecutive sweeps that have found no progress. */
    int countSweepsWithoutProgress(Duration sweepInterval, long stallSweepCount) {
        windowUsage.recordSweep(awaitsAcknowledgement() && !throttled && !paced ? requests.getSize() : 0);
        // Only a Produce request waits for the broker; a fetch waits for as long as its client chooses.
        boolean waitsForServer = paced || admission.isWaiting() || awaitsAcknowledgement();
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
        return !requests.isEmpty();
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
            startDeferredRequest();
            int frameBytes;
            boolean skipsPacer = hasTurn;
            while ((frameBytes = frames.getCompleteFrameBytes()) != FrameReader.INCOMPLETE) {
                boolean isSlow = admission.classifyFrame(frameBytes) && frames.isProduceFrame();
                // The bytes of a raw SASL message are no API key.
                RequestKind kind = session.isAuthenticated() && !session.expectsRawMessage()
                        ? frames.classifyRequest(frameBytes)
                        : RequestKind.EXCLUSIVE;
                if (!canStartRequest(kind, frameBytes) || (!skipsPacer && !passesPacer(isSlow))) {
                    break;
                }
                skipsPacer = false;
                startRequest(kind, frameBytes, isSlow);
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

    private boolean canStartRequest(RequestKind kind, int frameBytes) {
        return acceptsWork()
                && !paced
                && migrationTarget == null
                && requests.canAddRequest(kind, frameBytes, memory.getInFlightBytes(), shard.getRequestBudget());
    }

    private boolean acceptsWork() {
        if (!shard.getProcessor().isReady()) {
            throttleRequests(READINESS_INTERVAL_MS);
        }
        return !throttled && memory.getUnwrittenBytes() < limits.maxUnwrittenBytes();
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

    private void startRequest(RequestKind kind, int frameBytes, boolean isSlowProduce) {
        lastFrameBytes = frameBytes;
        previousArrivalNanos = lastArrivalNanos;
        lastArrivalNanos = inputArrival.getArrivalNanos();
        int reservedBytes = Math.min(frameBytes, admission.getReservedBytes());
        ByteBuf frame = frames.takeFrame(frameBytes);
        try {
            short apiKey = frame.getShort(frame.readerIndex());
            Exchange exchange = kind == RequestKind.INDEPENDENT && !requests.isEmpty()
                    ? new DeferredRequest(this, ByteBufUtil.getBytes(frame))
                    : shard.getProcessor().parseRequest(this, frame);
            exchange.chargedBytes = requests.computeChargeBytes(kind, frameBytes);
            if (kind == RequestKind.PRODUCE) {
                exchange.reservedBytes = reservedBytes;
                exchange.reservation = admission.finishFrame(frameBytes);
                exchange.pacingRelease = isSlowProduce ? shard.getPacer().chargeBacklogRequest(frameBytes) : null;
            } else {
                admission.cancelFrame();
            }
            memory.chargeRequest(shard.getRequestBudget(), exchange);
            startedRequestCount++;
            shard.getMetrics().recordRequest(exchange, apiKey);
            shard.getMetrics().receivedBytes().add(frameBytes);
            requests.addLast(exchange, kind, frameBytes);
            exchange.start();
            reviewDelayedResponse();
        } finally {
            frame.release();
        }
    }

    private void startDeferredRequest() {
        if (requests.peekFirst() instanceof DeferredRequest deferred && !isClosed() && acceptsWork()) {
            Exchange exchange = shard.getProcessor().parseRequest(this, Unpooled.wrappedBuffer(deferred.getFrame()));
            memory.releaseRequest(shard.getRequestBudget(), deferred);
            requests.replaceFirst(exchange);
            exchange.start();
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
        if (migrationTarget != null || !requests.isEmpty() || !reading) {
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
