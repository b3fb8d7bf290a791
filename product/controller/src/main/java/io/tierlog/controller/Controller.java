package io.tierlog.controller;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.Metrics;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.controller.bucket.BucketJobs;
import io.tierlog.controller.bucket.BucketMetrics;
import io.tierlog.controller.consensus.ConsensusLog;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.access.AuditAction;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.wire.BrokerMessage;
import io.tierlog.metadata.wire.ControllerMessage;
import io.tierlog.metadata.wire.LogEntry;
import io.tierlog.metadata.wire.NullComponents;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One controller node. It follows the metadata log, reports to every connected broker whether it is the active controller,
 * and runs an {@link ActiveController} while it leads. Its state belongs to one event loop.
 */
public final class Controller {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
    private static final long STATUS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long CONNECTION_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long CLIENT_SILENCE_NANOS = Duration.ofSeconds(5).toNanos();
    private static final int WAIT_LOG_STATUS_COUNT = 10;
    private static final Duration LEADERSHIP_RESTART_DELAY = Duration.ofMillis(20);

    /** Limits the changes of the active controller while every controller has the same fault. */
    private static final long TRANSFER_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

    private final NodeEnvironment environment;
    private final ControllerConfig config;
    private final ConsensusLog log;
    private final Worker snapshotWorker;
    private final RunningClock runningClock;
    private final ClusterClock clusterClock;
    private final DeltaHistory history;
    private final ReplicaMover mover;
    private final BucketJobs.Factory bucketJobsFactory;
    private final EventLoop loop;
    private final Events events = new Events();
    private final Set<BrokerConnection> connections = new LinkedHashSet<>();
    private volatile ControllerState state = ControllerState.EMPTY;
    private volatile boolean announced;
    private volatile int clientCount;
    private volatile @Nullable String haltReason;
    private ControllerMessage.@Nullable Claim claim;
    private @Nullable ActiveController activeController;
    private long leaderTerm = ConsensusLog.NOT_LEADER;
    private long lastStatusNanos;
    private long nextTransferNanos = Long.MIN_VALUE;
    private int waitingStatusCount;

    public Controller(NodeEnvironment environment, ControllerConfig config, ConsensusLog log, ObjectStore store) {
        this.loop = environment.threads().createEventLoop("controller");
        this.environment = environment;
        this.config = config;
        this.log = log;
        this.snapshotWorker = environment.threads().createWorker("controller-snapshot", 2, Threads.Priority.BACKGROUND);
        this.runningClock = new RunningClock(environment.clock());
        this.clusterClock = new ClusterClock(environment.clock());
        this.history = new DeltaHistory(config.deltaHistoryBytes());
        this.mover = new ReplicaMover(environment, config);
        BucketMetrics bucketMetrics = BucketMetrics.register(environment.metrics());
        this.bucketJobsFactory = (scopedLoop, host) ->
                new BucketJobs(environment, config.bucket(), scopedLoop, snapshotWorker, store, bucketMetrics, host);
        Metrics metrics = environment.metrics();
        metrics.registerGauge("controller_active", "1 on the active controller", () -> announced ? 1 : 0);
        metrics.registerGauge(
                "controller_halted", "1 if this controller refuses to decide", () -> haltReason == null ? 0 : 1);
        metrics.registerGauge("controller_metadata_index", "Index of the last applied metadata entry", () ->
                (double) state.getIndex());
        metrics.registerGauge(
                "controller_pending_deletions",
                "Queued object deletions",
                () -> getImage().deletionQueue().deletions().size());
    }

    /** Returns the snapshot with which a consensus log starts from {@code image}, the first image of a generation. */
    public static byte[] encodeInitialSnapshot(MetadataImage image) {
        return new ControllerState(image, List.of(), LogEntry.UNKNOWN_WALL_CLOCK).encodeSnapshot();
    }

    /** Listens for brokers and starts the consensus log. Called once, during start-up. */
    public void start() throws IOException {
        environment
                .network()
                .listen(config.listenAddress(), List.of(new Network.Service(loop, this::acceptConnection)));
        loop.execute(this::handleTick);
        log.start(new MetadataStateMachine(loop, environment.release().levels(), events));
    }

    /** Returns the latest committed image that this controller has applied. Thread-safe. */
    public MetadataImage getImage() {
        return state.image();
    }

    /** Returns whether this controller serves brokers. Another one may already have replaced it. Thread-safe. */
    public boolean isActive() {
        return announced;
    }

    /** Returns the number of brokers and readers that have recently sent a frame; 0 after a halt. Thread-safe. */
    public int getClientCount() {
        return haltReason == null ? clientCount : 0;
    }

    /** Returns why this controller has halted, or null. Thread-safe. */
    public @Nullable String getHaltReason() {
        return haltReason;
    }

    /** Adds {@code action} to the audit log. The future may never complete if the leadership ends. Thread-safe. */
    public CompletableFuture<Void> recordAction(AuditAction action) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        loop.execute(() -> {
            if (announced && activeController != null) {
                activeController.proposeDecision(
                        entry -> entry.decideRequest(new ControllerRequest.RecordActions(List.of(action))),
                        () -> result.complete(null));
            } else {
                result.completeExceptionally(new IOException("This controller is not the active one"));
            }
        });
        return result;
    }

    private void handleTick() {
        loop.schedule(RunningClock.TICK_INTERVAL, this::handleTick);
        runningClock.recordTick();
        long nowNanos = runningClock.getRunningNanos();
        clientCount = (int) connections.stream()
                .filter(connection -> nowNanos - connection.lastFrameNanos < CLIENT_SILENCE_NANOS)
                .count();
        if (nowNanos - lastStatusNanos >= STATUS_INTERVAL_NANOS) {
            lastStatusNanos = nowNanos;
            List.copyOf(connections).stream()
                    .filter(connection -> nowNanos - connection.lastFrameNanos > CONNECTION_TIMEOUT_NANOS)
                    .forEach(BrokerConnection::closeConnection);
            broadcastStatus();
            broadcastMessage(new ControllerMessage.ClockReading(
                    environment.clock().getWallClockMillis(),
                    announced && activeController != null ? activeController.readClocks() : null));
            logWaitReason();
        }
        if (activeController != null) {
            activeController.handleTick();
        }
    }

    private void logWaitReason() {
        String reason = log.findWaitReason();
        waitingStatusCount = reason == null ? 0 : waitingStatusCount + 1;
        if (reason != null && waitingStatusCount % WAIT_LOG_STATUS_COUNT == 0) {
            LOG.warn(
                    "This controller is in no quorum: {}. Check that the others run, and that the controllers setting of each has the present addresses",
                    reason);
        }
    }

    private void startLeadership() {
        if (activeController == null && leaderTerm != ConsensusLog.NOT_LEADER && haltReason == null) {
            activeController = new ActiveController(
                    environment,
                    config,
                    log,
                    snapshotWorker,
                    runningClock,
                    clusterClock,
                    history,
                    mover,
                    bucketJobsFactory,
                    loop,
                    events,
                    leaderTerm);
            activeController.start();
        }
    }

    private void stopLeadership(String reason) {
        if (activeController != null) {
            LOG.info("No longer the active controller: {}", reason);
            activeController.stop();
            activeController = null;
            announced = false;
            connections.removeIf(connection -> connection.session != null);
            broadcastStatus();
        }
    }

    private ControllerMessage getStatus() {
        ControllerMessage announcement = activeController == null ? null : activeController.getAnnouncement();
        return announcement == null
                ? new ControllerMessage.Standby(
                        haltReason, log.findWaitReason(), getImage().featureLevel(), claim)
                : announcement;
    }

    private void broadcastStatus() {
        broadcastMessage(getStatus());
    }

    private void broadcastMessage(ControllerMessage message) {
        Map<Integer, byte[]> framesByLevel = new HashMap<>();
        for (BrokerConnection handler : connections) {
            handler.connection.send(Unpooled.wrappedBuffer(framesByLevel.computeIfAbsent(
                    handler.connection.getFeatureLevel(),
                    level -> ControllerMessage.CODEC.encodeMessage(message, level))));
        }
    }

    private ConnectionHandler acceptConnection(Connection connection) {
        BrokerConnection handler = new BrokerConnection(connection);
        connections.add(handler);
        ControllerMessage.CODEC.sendMessage(connection, getStatus());
        return handler;
    }

    private final class Events implements MetadataStateMachine.Listener, ActiveController.Owner {
        private long lastChangeTimeMs;

        @Override
        public long getLastChangeTimeMs() {
            return lastChangeTimeMs;
        }

        @Override
        public void onStateChanged(ControllerState newState, ControllerMessage.@Nullable Delta delta) {
            if (delta == null || setsTime(delta.entry(), newState)) {
                clusterClock.resetTime(newState.image().clusterTimeMs());
            }
            // A removal of ACLs without a match is not audited, but supersedes delayed additions.
            if (delta == null
                    || delta.entry().records().stream()
                            .anyMatch(change -> change instanceof MetadataRecord.ActionAudited
                                    || change instanceof MetadataRecord.AclsChanged)) {
                lastChangeTimeMs = newState.image().clusterTimeMs();
            }
            state = newState;
            mover.followImage(newState.image(), delta == null);
            if (delta == null) {
                history.resetHistory(newState.getIndex());
                restartLeadership("a snapshot replaced the state");
                return;
            }
            byte[] frame = history.appendDelta(delta, newState.image().featureLevel());
            if (activeController != null) {
                activeController.handleDelta(delta.entry(), frame);
            }
        }

        /** Returns whether {@code entry} is a tick, or the first entry, of a leadership that uses another clock. */
        private boolean setsTime(LogEntry entry, ControllerState newState) {
            return (activeController == null || !activeController.hasProposed(entry))
                    && (newState.image().clusterTimeMs() != state.image().clusterTimeMs()
                            || !newState.leaderships().equals(state.leaderships()));
        }

        @Override
        public ControllerState getState() {
            return state;
        }

        @Override
        public void onLeadershipChanged(long term) {
            leaderTerm = term;
            stopLeadership("the Raft leadership ended");
            startLeadership();
        }

        @Override
        public void onActivated() {
            announced = true;
            LOG.info(
                    "Active controller of clusterId={}, generation={} in term={} at index={}",
                    getImage().clusterId(),
                    getImage().generation(),
                    leaderTerm,
                    state.getIndex());
            broadcastStatus();
        }

        @Override
        public void restartLeadership(String reason) {
            stopLeadership(reason);
            loop.schedule(LEADERSHIP_RESTART_DELAY, Controller.this::startLeadership);
        }

        @Override
        public void transferLeadership(String reason) {
            long nowNanos = runningClock.getRunningNanos();
            if (nowNanos >= nextTransferNanos) {
                nextTransferNanos = nowNanos + TRANSFER_INTERVAL_NANOS;
                LOG.warn("This controller offers its leadership to another one, because {}", reason);
                log.requestLeadershipTransfer();
            }
        }

        @Override
        public void haltController(String reason, ControllerMessage.@Nullable Claim newClaim) {
            claim = newClaim;
            LOG.error("This controller makes no further decision, because {}", reason);
            haltReason = reason;
            stopLeadership("it has halted");
        }
    }

    private final class BrokerConnection implements ConnectionHandler {
        private final Connection connection;
        private long lastFrameNanos = runningClock.getRunningNanos();
        private @Nullable BrokerSession session;

        BrokerConnection(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onFrame(ByteBuf frame) {
            lastFrameNanos = runningClock.getRunningNanos();
            BrokerMessage message;
            try {
                message = BrokerMessage.CODEC.decodeFrame(frame);
            } catch (IOException e) {
                LOG.warn("Closing a connection to the controller port: {}", e.getMessage());
                closeConnection();
                return;
            }
            Optional<String> nullPath = NullComponents.findNullPath(message);
            if (nullPath.isPresent()) {
                refuseMessage(message, message.getClass().getSimpleName() + nullPath.get() + " must not be null");
            } else if (activeController != null && session != null) {
                activeController.handleMessage(session, message);
            } else if (message instanceof BrokerMessage.Hello hello) {
                if (activeController == null) {
                    closeConnection();
                } else {
                    session = activeController.openSession(connection, hello);
                }
            } else if (message instanceof BrokerMessage.ReaderHello(BrokerMessage.Hello hello)) {
                if (activeController == null) {
                    closeConnection();
                } else {
                    session = activeController.openReaderSession(connection, hello);
                }
            }
        }

        @Override
        public void onClosed() {
            connections.remove(this);
            if (activeController != null && session != null) {
                activeController.handleClosedConnection(session);
            }
        }

        private void refuseMessage(BrokerMessage message, String reason) {
            if (message instanceof BrokerMessage.Request request) {
                ControllerMessage.CODEC.sendMessage(
                        connection,
                        new ControllerMessage.Rejection(request.requestId(), Errors.INVALID_REQUEST.code(), reason));
            } else {
                LOG.warn("Closing a connection to the controller port: {}", reason);
                closeConnection();
            }
        }

        private void closeConnection() {
            connections.remove(this);
            connection.close();
            if (session != null) {
                session.close(false);
            }
        }
    }
}
