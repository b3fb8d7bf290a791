package io.tierlog.server.network;

import io.netty.channel.Channel;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.runtime.system.CpuAffinity;
import io.tierlog.runtime.system.NettyEventLoop;
import io.tierlog.runtime.system.ThreadPriorities;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The client connections of one shard or connection loop, and the memory that they share. Owned by that event loop. */
final class ListenerShard {

    /**
     * A socket write costs more than all other work for a small request, and one commit can complete hundreds of
     * requests. Polling after a few writes keeps them from delaying the next commit. See journal/request-path.md.
     */
    private static final int MIN_FLUSHES_PER_POLL = 4;

    /** A long queue is served in this many parts, so that it cannot grow behind the reads. */
    private static final int FLUSH_QUEUE_PARTS = 64;

    private final int index;
    private final int shardCount;
    private final List<ListenerShard> shards;
    private final EventLoop eventLoop;
    private final RequestProcessor processor;
    private final ListenerConfig config;
    private final ListenerSecurity security;
    private final PendingLogins pendingLogins;
    private final RequestPacer pacer;
    private final PollPacer pollPacer;
    private final StallDetector stallDetector;
    private final FrameBudget frameBudget;
    private final ListenerMetrics metrics;
    private final Clock clock;
    private final MemoryBudget requestBudget;
    private final ResponseBudget responseBudget;
    private final SharedReadBuffer readBuffer;
    private final ResponseWriter writer;
    private final Set<ClientConnection> connections = new LinkedHashSet<>();
    private final LinkedHashSet<ClientConnection> budgetWaiters = new LinkedHashSet<>();
    private final ArrayDeque<ClientConnection> flushQueue = new ArrayDeque<>();
    private final ArrayDeque<ClientConnection> immediateFlushQueue = new ArrayDeque<>();
    private final Runnable flushTask = this::flushConnections;

    private boolean flushTaskQueued;
    private boolean separatesCpus;
    private boolean closed;

    /** Creates the shard {@code index} of {@code shards}, a list that is complete before the first connection arrives. */
    ListenerShard(
            int index,
            int shardCount,
            List<ListenerShard> shards,
            KafkaListener.Shard shard,
            NodeEnvironment environment,
            ListenerConfig config,
            ListenerSecurity security,
            ListenerMetrics metrics,
            FrameBudget frameBudget,
            ResponseBudget responseBudget) {
        this.security = security;
        this.pendingLogins = new PendingLogins(security, environment.clock());
        this.index = index;
        this.shardCount = shardCount;
        this.shards = shards;
        this.eventLoop = shard.eventLoop();
        this.processor = shard.processor();
        this.config = config;
        this.metrics = metrics;
        this.clock = environment.clock();
        this.requestBudget = new MemoryBudget(config.maxRequestBytes());
        this.frameBudget = frameBudget;
        this.responseBudget = responseBudget;
        this.pacer = new RequestPacer(eventLoop);
        this.pollPacer = new PollPacer(eventLoop, this::applyPollInterval);
        this.stallDetector = new StallDetector(config, metrics, requestBudget, frameBudget, responseBudget);
        this.readBuffer = new SharedReadBuffer(environment.allocator());
        this.writer = new ResponseWriter(environment.allocator());
        environment
                .metrics()
                .registerGauge(
                        ListenerMetrics.REQUEST_BYTES_NAME,
                        ListenerMetrics.REQUEST_BYTES_HELP,
                        requestBudget::getUsedBytes);
    }

    /** Starts the periodic checks. Callable from any thread. */
    void start() {
        if (isConnectionLoop()) {
            ThreadPriorities.applyConnectionLoopPriority(eventLoop);
            // The first call links native functions, which takes too long under load.
            eventLoop.execute(CpuAffinity.ALL::applyToCurrentThread);
        }
        eventLoop.execute(this::sweepConnections);
    }

    /** Hands an unregistered channel to this shard. Callable from any thread. */
    void registerChannel(Channel channel) {
        NettyEventLoop.unwrap(eventLoop).register(channel);
    }

    /** Returns false if the shard is closed, or has too many unauthenticated connections. */
    boolean addConnection(ClientConnection connection) {
        if (!closed
                && !connection.getSession().isAuthenticated()
                && !pendingLogins.addChannel(connection.getChannel())) {
            metrics.rejectedConnections().increment();
            return false;
        }
        return !closed && connections.add(connection);
    }

    void removeConnection(ClientConnection connection) {
        connections.remove(connection);
        pendingLogins.removeChannel(connection.getChannel());
        budgetWaiters.remove(connection);
    }

    /**
     * Flushes {@code connection} after the I/O events of this or a later loop iteration. Only a single
     * acknowledgement may wait: the round trip limits the rate of a producer with several requests in flight.
     */
    void scheduleFlush(ClientConnection connection) {
        (connection.awaitsSingleAcknowledgement() ? flushQueue : immediateFlushQueue).addLast(connection);
        queueFlushTask();
    }

    /** Flushes {@code connection} once the request budget has capacity. */
    void awaitRequestBudget(ClientConnection connection) {
        budgetWaiters.add(connection);
    }

    void close() {
        closed = true;
        connections.forEach(ClientConnection::reviewDelayedResponse);
        flushFirst(immediateFlushQueue, immediateFlushQueue.size());
        flushFirst(flushQueue, flushQueue.size());
        List.copyOf(connections).forEach(ClientConnection::close);
        readBuffer.release();
    }

    boolean isClosed() {
        return closed;
    }

    void countProduceRequest() {
        if (isConnectionLoop()) {
            pollPacer.countRequest();
        }
    }

    boolean hasPollInterval() {
        return pollPacer.hasInterval();
    }

    int getIndex() {
        return index;
    }

    ListenerShard getSibling(int siblingIndex) {
        return shards.get(siblingIndex);
    }

    /** Returns the index of the sibling that serves the infrequent writers of {@code shardIndex}. */
    int getConnectionLoopIndex(int shardIndex) {
        return shards.size() > shardCount ? shardCount + shardIndex : shardIndex;
    }

    /** Returns the connection loop of this shard, or null if there is none or if this is one. */
    @Nullable
    ListenerShard findConnectionLoop() {
        return index < shardCount && shards.size() > shardCount ? shards.get(shardCount + index) : null;
    }

    Clock getClock() {
        return clock;
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    RequestProcessor getProcessor() {
        return processor;
    }

    ListenerConfig getConfig() {
        return config;
    }

    ListenerSecurity getSecurity() {
        return security;
    }

    ListenerMetrics getMetrics() {
        return metrics;
    }

    MemoryBudget getRequestBudget() {
        return requestBudget;
    }

    FrameBudget getFrameBudget() {
        return frameBudget;
    }

    PendingLogins getPendingLogins() {
        return pendingLogins;
    }

    RequestPacer getPacer() {
        return pacer;
    }

    ResponseBudget getResponseBudget() {
        return responseBudget;
    }

    SharedReadBuffer getReadBuffer() {
        return readBuffer;
    }

    private boolean isConnectionLoop() {
        return index >= shardCount;
    }

    /** With an interval, this loop runs for milliseconds at a time, so it must not share a CPU with its shard. */
    private void applyPollInterval(long intervalNanos) {
        NettyEventLoop.setPollInterval(eventLoop, intervalNanos);
        if (separatesCpus != (intervalNanos > 0)) {
            separatesCpus = !separatesCpus;
            (separatesCpus ? CpuAffinity.UPPER_HALF : CpuAffinity.ALL).applyToCurrentThread();
            CpuAffinity shardAffinity = separatesCpus ? CpuAffinity.LOWER_HALF : CpuAffinity.ALL;
            shards.get(index - shardCount).eventLoop.execute(shardAffinity::applyToCurrentThread);
        }
    }

    private void queueFlushTask() {
        if (!flushTaskQueued) {
            flushTaskQueued = true;
            eventLoop.execute(flushTask);
        }
    }

    private void flushConnections() {
        flushFirst(immediateFlushQueue, immediateFlushQueue.size());
        flushFirst(
                flushQueue, Math.min(flushQueue.size(), MIN_FLUSHES_PER_POLL + flushQueue.size() / FLUSH_QUEUE_PARTS));
        while (!budgetWaiters.isEmpty() && requestBudget.hasCapacity()) {
            budgetWaiters.removeFirst().scheduleFlush();
        }
        flushTaskQueued = !immediateFlushQueue.isEmpty() || !flushQueue.isEmpty();
        if (flushTaskQueued) {
            // Unlike a task, a timer runs only after the next poll.
            eventLoop.schedule(0, flushTask);
        }
    }

    private void flushFirst(ArrayDeque<ClientConnection> queue, int connectionCount) {
        for (int index = 0; index < connectionCount; index++) {
            queue.removeFirst().flush(writer);
        }
    }

    private void sweepConnections() {
        if (closed) {
            return;
        }
        pendingLogins.closeExpiredChannels();
        stallDetector.closeStalledConnections(connections);
        if (!budgetWaiters.isEmpty()) {
            queueFlushTask();
        }
        eventLoop.schedule(config.getSweepInterval(), this::sweepConnections);
    }
}
