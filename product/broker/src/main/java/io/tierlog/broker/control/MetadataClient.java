package io.tierlog.broker.control;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TopicChange;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.rpc.BrokerStart;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.wire.AppliedPosition;
import io.tierlog.metadata.wire.BrokerCondition;
import io.tierlog.metadata.wire.BrokerMessage;
import io.tierlog.metadata.wire.ControllerMessage;
import io.tierlog.metadata.wire.ReaderRegistration;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's end of the controller protocol (see {@link BrokerMessage}): it follows the active controller, registers
 * this start, sends heartbeats and requests, and hands over each new image. Its state belongs to its own event loop;
 * the public methods are thread-safe.
 */
public final class MetadataClient implements ControllerClient {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataClient.class);
    private static final long NO_BROKER_EPOCH = -1;

    /** A standby controller needs a heartbeat only to keep the connection open. */
    private static final int STANDBY_HEARTBEAT_TICKS = 10;

    private static final int WAIT_LOG_TICKS = 50;
    private static final int REPORT_CLEANUP_TICKS = 100;

    /** Receives the images of a broker. */
    public interface Listener {
        /** Called in order on the client's loop, and only with images that contain this start's registration. */
        void onImage(MetadataImage image, List<TopicChange> changes, long brokerEpoch);
    }

    /** The stages of a session. */
    private enum Stage {
        SYNCHRONIZING,
        /** The cluster and the generation are being stored, which precedes the registration. */
        STORING_IDENTITY,
        SYNCHRONIZED
    }

    private final NodeEnvironment environment;
    private final MetadataClientConfig config;
    private final Listener listener;
    private final Supplier<CompletableFuture<?>> imageBarrier;
    private final Function<PartitionId, CompletableFuture<Boolean>> logQuery;
    private final EventLoop loop;
    private final UUID startId;
    private final PositionFile positionFile;
    private final AssignmentFile assignmentFile;
    private final RequestTable requests;
    private final SentReports sentReports;
    private final ClockMonitor clockMonitor;
    private final ImageFollower follower = new ImageFollower();
    private final List<ControllerLink> links = new ArrayList<>();
    private final CompletableFuture<Void> shutdown = new CompletableFuture<>();

    private @Nullable ControllerLink sessionLink;
    private Stage stage = Stage.SYNCHRONIZING;
    private long sessionNumber;

    /** The {@code previousBrokerEpoch} of the last registration in this session. */
    private @Nullable Long challengedBrokerEpoch;

    private long brokerEpoch = NO_BROKER_EPOCH;
    private boolean storeProbeRequested;
    private BrokerCondition condition = BrokerCondition.HEALTHY;
    private boolean stopping;
    private boolean failed;
    private long tickCount;
    private volatile boolean connected;
    private volatile List<ReaderRegistration> readers = List.of();

    /**
     * Creates a client that is not yet connected.
     *
     * @param imageBarrier returns a future that completes when the images that {@code listener} has received are in force
     * @param logQuery returns whether this broker has a log of a partition
     * @param assignmentListener receives the replicas of this broker's partitions, as its disk has them
     */
    public MetadataClient(
            NodeEnvironment environment,
            MetadataClientConfig config,
            Listener listener,
            Supplier<CompletableFuture<?>> imageBarrier,
            Function<PartitionId, CompletableFuture<Boolean>> logQuery,
            Consumer<Map<PartitionId, List<Integer>>> assignmentListener) {
        this.environment = environment;
        this.config = config;
        this.listener = listener;
        this.imageBarrier = imageBarrier;
        this.logQuery = logQuery;
        this.loop = environment.threads().createEventLoop("metadata-client");
        this.startId = environment.generateId();
        this.positionFile = new PositionFile(environment, loop, config.dataDirectory());
        this.assignmentFile = new AssignmentFile(
                environment.disk(),
                environment.threads().createWorker("assignments", 1, Threads.Priority.LIVE),
                loop,
                config.dataDirectory(),
                config.brokerId(),
                assignmentListener);
        this.clockMonitor = new ClockMonitor(environment.clock(), environment.metrics(), config.controllers());
        this.requests = new RequestTable(loop, environment.clock());
        this.sentReports = new SentReports(requests::addRequest);
        environment
                .metrics()
                .registerGauge(
                        "controller_connected",
                        "1 while the broker has a session with the active controller",
                        () -> connected ? 1 : 0);
    }

    /** Starts to connect. A fatal fault goes to {@link NodeEnvironment#fatalErrorHandler}. */
    public void start() {
        loop.execute(() -> positionFile.readPosition(storedPosition -> {
            storedPosition.ifPresent(follower::setStoredPosition);
            assignmentFile.readSnapshot(this::connectLinks, environment.fatalErrorHandler());
        }));
    }

    @Override
    @SuppressWarnings("unchecked") // The controller answers each request with the result type that it declares.
    public <R> CompletableFuture<R> sendRequest(ControllerRequest<R> request) {
        CompletableFuture<Object> result = new CompletableFuture<>();
        loop.execute(() -> {
            if (request instanceof ControllerRequest.ReportLog report) {
                sentReports.sendReport(report, result);
            } else {
                requests.addRequest(request, result);
            }
        });
        return (CompletableFuture<R>) result;
    }

    /**
     * Asks the controller to move leadership and ISR membership away. The future completes after the image that shows this
     * has been handed over, or at once if the broker has not registered. The caller applies the timeout.
     */
    public CompletableFuture<Void> requestShutdown() {
        loop.execute(() -> {
            stopping = true;
            if (brokerEpoch == NO_BROKER_EPOCH) {
                shutdown.complete(null);
            } else {
                sendSessionHeartbeat();
            }
        });
        return shutdown;
    }

    public EventLoop getEventLoop() {
        return loop;
    }

    /** Returns whether the controller has requested a probe of the store since the last call. Called on the event loop. */
    public boolean takeStoreProbeRequest() {
        boolean isRequested = storeProbeRequested;
        storeProbeRequested = false;
        return isRequested;
    }

    /** Sets the condition that the heartbeats report, and reports a change other than of the delays at once. */
    public void reportCondition(BrokerCondition newCondition) {
        loop.execute(() -> {
            boolean requiresImmediateHeartbeat = condition.blockedMs() != newCondition.blockedMs()
                    || !condition.unreachableBrokerIds().equals(newCondition.unreachableBrokerIds());
            condition = newCondition;
            if (requiresImmediateHeartbeat) {
                sendSessionHeartbeat();
            }
        });
    }

    /** Returns whether the broker is registered and has a session with a controller that reports itself as active. */
    @Override
    public boolean isConnected() {
        return connected;
    }

    /** Returns the running readers, or none without a session. */
    public List<ReaderRegistration> getReaders() {
        return readers;
    }

    /** Returns the state of each configured controller. */
    public CompletableFuture<List<ControllerStatus>> describeControllers() {
        return ControllerLink.describeControllers(loop, links);
    }

    private void connectLinks() {
        LinkEvents events = new LinkEvents();
        config.controllers().forEach(address -> links.add(new ControllerLink(environment, loop, address, events)));
        links.forEach(ControllerLink::connect);
        loop.schedule(ControllerLink.TICK_INTERVAL, this::handleTick);
    }

    private void handleTick() {
        if (failed) {
            return;
        }
        loop.schedule(ControllerLink.TICK_INTERVAL, this::handleTick);
        tickCount++;
        links.forEach(ControllerLink::handleTick);
        sendSessionHeartbeat();
        if (tickCount % STANDBY_HEARTBEAT_TICKS == 0) {
            links.stream()
                    .filter(link -> !link.equals(sessionLink))
                    .forEach(link -> link.sendMessage(createHeartbeat()));
        }
        MetadataImage image = follower.getImage();
        if (image != null && tickCount % REPORT_CLEANUP_TICKS == 0) {
            sentReports.removeObsoleteReports(image);
        }
        if (!connected && tickCount % WAIT_LOG_TICKS == 0) {
            LOG.warn("No session with an active controller: {}", ControllerLink.formatStatuses(links));
        }
    }

    private void sendSessionHeartbeat() {
        if (sessionLink != null && !failed) {
            sessionLink.sendMessage(createHeartbeat());
        }
    }

    private BrokerMessage createHeartbeat() {
        return new BrokerMessage.Heartbeat(environment.clock().getWallClockMillis(), stopping, condition);
    }

    /** Opens a session with the active controller of the highest generation and term, unless one is open. */
    private void selectController() {
        ControllerLink bestLink = ControllerLink.selectActiveLink(links, this::isAcceptable);
        if (failed || Objects.equals(bestLink, sessionLink)) {
            return;
        }
        if (sessionLink != null) {
            // This ends the session and selects again.
            sessionLink.resetConnection();
        } else if (bestLink != null) {
            sessionLink = bestLink;
            stage = Stage.SYNCHRONIZING;
            challengedBrokerEpoch = null;
            follower.discardPartialSnapshot();
            bestLink.sendMessage(new BrokerMessage.Hello(
                    config.brokerId(),
                    startId,
                    ++sessionNumber,
                    follower.getHighestApplied(),
                    follower.getImage() != null,
                    environment.clock().getWallClockMillis(),
                    environment.release()));
        }
    }

    private boolean isAcceptable(ControllerLink link, ControllerMessage.Active active) {
        AppliedPosition applied = follower.getHighestApplied();
        FeatureLevels levels = environment.release().levels();
        if (!levels.containsLevel(active.featureLevel())
                && (applied == null || applied.clusterId().equals(active.clusterId()))) {
            stopBroker(levels.describeMismatch(active.featureLevel()));
            return false;
        }
        if (applied == null) {
            return true;
        }
        if (!applied.clusterId().equals(active.clusterId())) {
            // A running broker keeps serving the partitions whose ISR is intact.
            if (brokerEpoch == NO_BROKER_EPOCH) {
                stopBroker("data.directory=%s belongs to clusterId=%s, but the controller at %s has clusterId=%s"
                        .formatted(config.dataDirectory(), applied.clusterId(), link.getAddress(), active.clusterId()));
            }
            return false;
        }
        if (active.generation() > applied.generation() && brokerEpoch != NO_BROKER_EPOCH) {
            stopBroker(
                    "The cluster was restored as generation=%d while this broker ran in generation=%d; start it again to join"
                            .formatted(active.generation(), applied.generation()));
        }
        return active.generation() >= applied.generation();
    }

    /** A broker serves without a controller, also writes that do not wait for the sealed bucket. */
    private void checkClaim(ControllerMessage.@Nullable Claim claim) {
        AppliedPosition applied = follower.getHighestApplied();
        if (claim != null
                && applied != null
                && brokerEpoch != NO_BROKER_EPOCH
                && claim.clusterId().equals(applied.clusterId())
                && claim.generation() > applied.generation()) {
            stopBroker(
                    "A restore, or the promotion of another site, has claimed generation=%d while this broker ran in generation=%d"
                            .formatted(claim.generation(), applied.generation()));
        }
    }

    private void handleSessionMessage(ControllerLink link, ControllerMessage message) throws IOException {
        switch (message) {
            case ControllerMessage.SnapshotChunk chunk -> follower.applyChunk(chunk);
            case ControllerMessage.Delta delta -> {
                follower.applyDelta(delta);
                if (stage == Stage.SYNCHRONIZED) {
                    handleImage(link, delta.entry().hasDecisions());
                }
            }
            case ControllerMessage.Synchronized _ -> handleSynchronized(link);
            case ControllerMessage.ConfirmImage(long round) ->
                sendAnswer(link, imageBarrier.get().thenApply(_ -> new BrokerMessage.ImageConfirmed(round)));
            case ControllerMessage.QueryLog(long surveyId, PartitionId partitionId) ->
                sendAnswer(
                        link,
                        logQuery.apply(partitionId)
                                .thenApply(hasLog -> new BrokerMessage.LogQueryAnswer(surveyId, hasLog)));
            case ControllerMessage.RepeatReport(PartitionId partitionId) -> sentReports.removeReport(partitionId);
            case ControllerMessage.ProbeStore _ -> storeProbeRequested = true;
            case ControllerMessage.ReaderList list -> readers = list.readers();
            case ControllerMessage.RegistrationRefused(String reason) ->
                stopBroker("The controller refused the registration: " + reason);
            case ControllerMessage.Result(long requestId, byte[] result) ->
                requests.completeRequest(requestId, MetadataCodec.decodeResult(result));
            case ControllerMessage.Rejection(long requestId, short errorCode, String reason) ->
                requests.failRequest(requestId, new RequestException(Errors.forCode(errorCode), reason));
            case ControllerMessage.ClockReading _, ControllerMessage.Active _, ControllerMessage.Standby _ ->
                throw new IllegalStateException("The link handles " + message);
        }
    }

    /** Sends {@code answer} when it completes, unless the session has ended. */
    private void sendAnswer(ControllerLink link, CompletableFuture<BrokerMessage> answer) {
        long currentSessionNumber = sessionNumber;
        loop.handleCompletion(
                answer,
                message -> {
                    if (link.equals(sessionLink) && sessionNumber == currentSessionNumber) {
                        link.sendMessage(message);
                    }
                },
                environment.fatalErrorHandler());
    }

    private void handleSynchronized(ControllerLink link) {
        long currentSessionNumber = sessionNumber;
        Runnable completeSession = () -> {
            if (link.equals(sessionLink) && sessionNumber == currentSessionNumber && !failed) {
                LOG.info("Following the active controller at {}", link.getAddress());
                stage = Stage.SYNCHRONIZED;
                sendSessionHeartbeat();
                handleImage(link, true);
            }
        };
        if (brokerEpoch == NO_BROKER_EPOCH) {
            stage = Stage.STORING_IDENTITY;
            positionFile.writePosition(
                    Objects.requireNonNull(follower.getHighestApplied()),
                    Objects.requireNonNull(follower.getImage()).featureLevel(),
                    completeSession);
        } else {
            completeSession.run();
        }
    }

    private void handleImage(ControllerLink link, boolean hasDecisions) {
        MetadataImage image = Objects.requireNonNull(follower.getImage());
        BrokerRegistration registration = image.getBroker(config.brokerId());
        if (registration == null || !registration.startId().equals(startId)) {
            handleForeignRegistration(link, image, registration);
            return;
        }
        if (hasDecisions) {
            positionFile.updatePosition(Objects.requireNonNull(follower.getHighestApplied()), image.featureLevel());
        }
        brokerEpoch = registration.brokerEpoch();
        List<TopicChange> changes = follower.takeChanges();
        assignmentFile.updateImage(image, changes);
        listener.onImage(image, changes, brokerEpoch);
        connected = true;
        requests.attachSession(link);
        if (registration.status() == BrokerRegistration.Status.STOPPING) {
            shutdown.complete(null);
        }
    }

    private void handleForeignRegistration(
            ControllerLink link, MetadataImage image, @Nullable BrokerRegistration registration) {
        if (brokerEpoch != NO_BROKER_EPOCH) {
            stopBroker(
                    registration == null
                            ? "An operator has unregistered broker node.id=" + config.brokerId()
                            : "Another process has registered as broker node.id=%d (at %s) and supersedes this one; give each broker its own node.id"
                                    .formatted(config.brokerId(), registration.clientAddress()));
            return;
        }
        Long previousBrokerEpoch = registration == null ? NO_BROKER_EPOCH : registration.brokerEpoch();
        if (!stopping && !previousBrokerEpoch.equals(challengedBrokerEpoch)) {
            challengedBrokerEpoch = previousBrokerEpoch;
            BrokerStart start = new BrokerStart(
                    image.clusterId(),
                    config.brokerId(),
                    startId,
                    config.directoryId(),
                    config.clientAddress(),
                    config.externalAddress(),
                    config.replicationAddress(),
                    config.rack(),
                    config.shardCount(),
                    config.damaged(),
                    config.heapBytes());
            link.sendMessage(
                    new BrokerMessage.Register(start, previousBrokerEpoch, assignmentFile.findMissingSnapshot(image)));
        }
    }

    private void stopBroker(String reason) {
        if (!failed) {
            failed = true;
            connected = false;
            requests.detachSession();
            environment.fatalErrorHandler().accept(new IllegalStateException(reason));
        }
    }

    private final class LinkEvents implements ControllerLink.Listener {
        @Override
        public void onStatusChanged(ControllerLink link) {
            checkClaim(link.getClaim());
            selectController();
        }

        @Override
        public void onSessionMessage(ControllerLink link, ControllerMessage message) {
            if (message instanceof ControllerMessage.ClockReading reading) {
                clockMonitor.recordReading(link.getAddress(), reading);
                return;
            }
            if (failed || !link.equals(sessionLink)) {
                return;
            }
            try {
                handleSessionMessage(link, message);
            } catch (IOException e) {
                LOG.error("Refusing the controller at {}: {}", link.getAddress(), e.getMessage());
                link.resetConnection();
            }
        }

        @Override
        public void onDisconnected(ControllerLink link) {
            clockMonitor.removeReading(link.getAddress());
            if (link.equals(sessionLink)) {
                sessionLink = null;
                connected = false;
                readers = List.of();
                requests.detachSession();
                sentReports.removeAllReports();
                selectController();
            }
        }
    }
}
