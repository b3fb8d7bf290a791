package io.tierlog.broker.control;

import io.tierlog.common.Endpoint;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.wire.AppliedPosition;
import io.tierlog.metadata.wire.BrokerCondition;
import io.tierlog.metadata.wire.BrokerMessage;
import io.tierlog.metadata.wire.ControllerMessage;
import io.tierlog.metadata.wire.ReaderRegistration;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A reader's end of the controller protocol: it follows the metadata log and the list of readers, and renews the lease. Its
 * state belongs to its own event loop; the public methods are thread-safe.
 *
 * <p>The lease needs no state at the controller. A read barrier proves that the image has everything that was committed
 * before the barrier was sent, and the reader serves for {@link #LEASE_DURATION} from that moment.
 */
public final class ReaderClient implements MetadataSource {
    /** Longer than a controller failover, and shorter than the grace period before an expired object is deleted. */
    public static final Duration LEASE_DURATION = Duration.ofSeconds(8);

    private static final Logger LOG = LoggerFactory.getLogger(ReaderClient.class);
    private static final int RENEWAL_TICKS = 5;
    private static final int WAIT_LOG_TICKS = 50;

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final UUID startId;
    private final RequestTable requests;
    private final ImageFollower follower = new ImageFollower();
    private final List<ControllerLink> links;
    private Supplier<ReaderRegistration> registration;
    private Listener listener;
    private List<ReaderRegistration> readers = List.of();
    private @Nullable ControllerLink sessionLink;
    private boolean hasCurrentImage;
    private @Nullable String refusal;
    private long sessionNumber;
    private long tickCount;
    private boolean barrierInFlight;

    /** The result of the barrier that has not been sent yet. */
    private @Nullable CompletableFuture<ControllerRequest.Done> nextBarrier;

    @SuppressWarnings("NullAway.Init") // start sets the remaining fields before any connection exists.
    public ReaderClient(NodeEnvironment environment, List<Endpoint> controllers) {
        this.environment = environment;
        this.loop = environment.threads().createEventLoop("metadata-client");
        this.startId = environment.generateId();
        this.requests = new RequestTable(loop, environment.clock());
        LinkEvents events = new LinkEvents();
        this.links = controllers.stream()
                .map(address -> new ControllerLink(environment, loop, address, events))
                .toList();
    }

    @Override
    public String describeMissingLease() {
        return "the reader has no lease from an active controller";
    }

    @Override
    public void start(Supplier<ReaderRegistration> registration, Listener listener) {
        loop.execute(() -> {
            this.registration = registration;
            this.listener = listener;
            links.forEach(ControllerLink::connect);
            loop.schedule(ControllerLink.TICK_INTERVAL, this::handleTick);
        });
    }

    /** Concurrent read barriers share one request, which also renews the lease. */
    @Override
    @SuppressWarnings("unchecked") // The controller answers each request with the result type that it declares.
    public <R> CompletableFuture<R> sendRequest(ControllerRequest<R> request) {
        return (CompletableFuture<R>)
                (request instanceof ControllerRequest.ReadBarrier
                        ? Futures.startOn(loop, this::joinNextBarrier)
                        : Futures.startOn(loop, () -> addRequest(request)));
    }

    /** Returns the state of each configured controller. */
    public CompletableFuture<List<ControllerStatus>> describeControllers() {
        return ControllerLink.describeControllers(loop, links);
    }

    private CompletableFuture<Object> addRequest(ControllerRequest<?> request) {
        CompletableFuture<Object> result = new CompletableFuture<>();
        requests.addRequest(request, result);
        return result;
    }

    private CompletableFuture<ControllerRequest.Done> joinNextBarrier() {
        if (nextBarrier == null) {
            nextBarrier = new CompletableFuture<>();
        }
        CompletableFuture<ControllerRequest.Done> result = nextBarrier;
        sendNextBarrier();
        return result;
    }

    private void sendNextBarrier() {
        CompletableFuture<ControllerRequest.Done> result = nextBarrier;
        if (barrierInFlight || result == null) {
            return;
        }
        nextBarrier = null;
        barrierInFlight = true;
        long sentNanos = environment.clock().getMonotonicNanos();
        addRequest(new ControllerRequest.ReadBarrier())
                .whenComplete((_, failure) -> loop.execute(() -> {
                    barrierInFlight = false;
                    if (failure == null) {
                        listener.onLeaseRenewed(sentNanos + LEASE_DURATION.toNanos());
                        result.complete(new ControllerRequest.Done());
                    } else {
                        result.completeExceptionally(failure);
                    }
                    sendNextBarrier();
                }));
    }

    private void handleTick() {
        loop.schedule(ControllerLink.TICK_INTERVAL, this::handleTick);
        tickCount++;
        links.forEach(ControllerLink::handleTick);
        sendHeartbeat();
        if (tickCount % RENEWAL_TICKS == 0) {
            joinNextBarrier();
            // This keeps open the connections that carry no other message.
            links.stream()
                    .filter(link -> !hasCurrentImage || !link.equals(sessionLink))
                    .forEach(link -> link.sendMessage(new BrokerMessage.Heartbeat(
                            environment.clock().getWallClockMillis(), false, BrokerCondition.HEALTHY)));
        }
        if (!hasCurrentImage && tickCount % WAIT_LOG_TICKS == 0) {
            LOG.warn(
                    "No session with an active controller that has appliedPosition={}: {}",
                    follower.getHighestApplied(),
                    ControllerLink.formatStatuses(links));
        }
    }

    private void sendHeartbeat() {
        if (sessionLink != null && hasCurrentImage) {
            sessionLink.sendMessage(new BrokerMessage.ReaderHeartbeat(registration.get()));
        }
    }

    /** A reader follows its cluster into the generation of a restore, since it has nothing to reconcile. */
    private void selectController() {
        AppliedPosition applied = follower.getHighestApplied();
        ControllerLink bestLink = ControllerLink.selectActiveLink(
                links,
                (_, active) -> applied == null
                        || (applied.clusterId().equals(active.clusterId())
                                && active.generation() >= applied.generation()));
        FeatureLevels levels = environment.release().levels();
        if (bestLink != null && !levels.containsLevel(bestLink.getFeatureLevel())) {
            environment
                    .fatalErrorHandler()
                    .accept(new IllegalStateException(levels.describeMismatch(bestLink.getFeatureLevel())));
            return;
        }
        if (Objects.equals(bestLink, sessionLink)) {
            return;
        }
        if (sessionLink != null) {
            // This ends the session and selects again.
            sessionLink.resetConnection();
        } else if (bestLink != null) {
            sessionLink = bestLink;
            follower.discardPartialSnapshot();
            bestLink.sendMessage(new BrokerMessage.ReaderHello(new BrokerMessage.Hello(
                    registration.get().readerId(),
                    startId,
                    ++sessionNumber,
                    applied,
                    applied != null,
                    environment.clock().getWallClockMillis(),
                    environment.release())));
        }
    }

    private void handleSessionMessage(ControllerLink link, ControllerMessage message) throws IOException {
        switch (message) {
            case ControllerMessage.SnapshotChunk chunk -> follower.applyChunk(chunk);
            case ControllerMessage.Delta delta -> {
                follower.applyDelta(delta);
                publishMetadata();
            }
            case ControllerMessage.Synchronized _ -> {
                LOG.info("Following the active controller at {}", link.getAddress());
                hasCurrentImage = true;
                publishMetadata();
                sendHeartbeat();
                requests.attachSession(link);
                joinNextBarrier();
            }
            case ControllerMessage.ConfirmImage _,
                    ControllerMessage.QueryLog _,
                    ControllerMessage.RepeatReport _,
                    ControllerMessage.ProbeStore _ -> throw new IOException("it sent " + message + " to a reader");
            case ControllerMessage.ReaderList list -> {
                readers = list.readers();
                publishMetadata();
            }
            case ControllerMessage.RegistrationRefused(String reason) -> {
                if (!reason.equals(refusal)) {
                    refusal = reason;
                    LOG.error("The controller does not list this reader: {}", reason);
                }
            }
            case ControllerMessage.Result(long requestId, byte[] result) ->
                requests.completeRequest(requestId, MetadataCodec.decodeResult(result));
            case ControllerMessage.Rejection(long requestId, short errorCode, String reason) ->
                requests.failRequest(requestId, new RequestException(Errors.forCode(errorCode), reason));
            case ControllerMessage.ClockReading _, ControllerMessage.Active _, ControllerMessage.Standby _ -> {}
        }
    }

    private void publishMetadata() {
        if (hasCurrentImage) {
            listener.onMetadata(Objects.requireNonNull(follower.getImage()), follower.takeChanges(), readers);
        }
    }

    private final class LinkEvents implements ControllerLink.Listener {
        @Override
        public void onStatusChanged(ControllerLink link) {
            selectController();
        }

        @Override
        public void onSessionMessage(ControllerLink link, ControllerMessage message) {
            try {
                if (link.equals(sessionLink)) {
                    handleSessionMessage(link, message);
                }
            } catch (IOException e) {
                LOG.error("Refusing the controller at {}: {}", link.getAddress(), e.getMessage());
                link.resetConnection();
            }
        }

        @Override
        public void onDisconnected(ControllerLink link) {
            if (link.equals(sessionLink)) {
                sessionLink = null;
                hasCurrentImage = false;
                requests.detachSession();
                selectController();
            }
        }
    }
}
