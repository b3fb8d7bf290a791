package io.tierlog.broker.health;

import io.tierlog.broker.control.MetadataClient;
import io.tierlog.common.StoreAccess;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.StoreProbe;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.DemotionCause;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicChange;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.wire.BrokerCondition;
import io.tierlog.metadata.wire.BrokerDelays;
import io.tierlog.tiering.tail.TailUploader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects the failures that leave a broker's process running: a blocked event loop, an unreachable replication port or store, and a
 * broker that is cut off from its cluster. Its state belongs to the metadata client's loop; the getters are thread-safe.
 */
public final class BrokerHealth {
    /** Whether clients should get their metadata from another broker. */
    public enum Isolation {
        /** The broker has a controller session, or has none and reaches the ISRs of all its replicas. */
        NONE,
        /** It reaches neither a controller nor some ISR. Either it is cut off, or those nodes are down. */
        POSSIBLE,
        /** It has no controller session although another broker has one. */
        CERTAIN
    }

    private static final Duration TICK_INTERVAL = Duration.ofMillis(200);

    private static final Logger LOG = LoggerFactory.getLogger(BrokerHealth.class);

    /** Longer than the election of a controller. */
    private static final int CONTROLLER_LOST_TICKS = 25;

    /** When a quorum returns, the brokers get their sessions within this time of each other. */
    private static final int PEER_SESSION_TICKS = 20;

    private static final int REPLICA_CHECK_TICKS = 5;

    /** The peers renew the lease every second. From this age on, the controller is asked too. */
    private static final long LEASE_REQUEST_AGE_NANOS = Duration.ofSeconds(2).toNanos();

    /** The delay probes stop after this time without an append, unless the broker is demoted. */
    private static final int IDLE_TICKS = 50;

    private final int brokerId;
    private final MetadataClient metadataClient;
    private final EventLoop loop;
    private final Clock clock;
    private final ServingLease lease;
    private final LoopWatchdog watchdog;
    private final PeerMonitor peers;
    private final DelayProbes probes;
    private final ResponseRate responseRate;
    private final TailUploader tailUploader;
    private final StoreProbe storeProbe;
    private long tickCount;
    private final BooleanSupplier hasAppends;
    private int idleTicks = IDLE_TICKS;
    private final BiFunction<Boolean, Boolean, CompletableFuture<Boolean>> replicaCheck;
    private @Nullable MetadataImage image;
    private int disconnectedTicks;

    /** The consecutive ticks in which another broker had a controller session and this one had none. */
    private int peerSessionTicks;

    private boolean requestingLease;
    private boolean checkingReplicas;
    private boolean hasCutOffReplica;
    private volatile BrokerCondition condition = BrokerCondition.HEALTHY;
    private volatile Isolation isolation = Isolation.NONE;
    private volatile boolean imageOutdated;
    private volatile boolean ownPortUnreachable;
    private volatile boolean hasAnsweringPeer;

    /**
     * Creates the checks, which start with the first image.
     *
     * @param servingLoops the loops of the shards and of the client connections
     * @param hasAppends returns whether a shard has appended a batch recently
     * @param replicaCheck takes whether the controller is lost and whether the cluster may have continued without this broker,
     *     marks the isolated replicas, and returns whether there is any
     */
    public BrokerHealth(
            NodeEnvironment environment,
            int brokerId,
            MetadataClient metadataClient,
            ServingLease lease,
            Path dataDirectory,
            TailUploader tailUploader,
            List<EventLoop> servingLoops,
            BooleanSupplier hasAppends,
            BiFunction<Boolean, Boolean, CompletableFuture<Boolean>> replicaCheck) {
        this.brokerId = brokerId;
        this.metadataClient = metadataClient;
        this.loop = metadataClient.getEventLoop();
        this.clock = environment.clock();
        this.lease = lease;
        this.watchdog = new LoopWatchdog(servingLoops);
        this.peers = new PeerMonitor(
                environment.network(), environment.clock(), loop, brokerId, metadataClient::isConnected);
        this.replicaCheck = replicaCheck;
        this.probes = new DelayProbes(environment, dataDirectory);
        this.responseRate = new ResponseRate(environment.metrics(), clock);
        this.tailUploader = tailUploader;
        this.storeProbe = new StoreProbe(loop, tailUploader::writeProbe);
        this.hasAppends = hasAppends;
        for (DemotionCause cause : DemotionCause.values()) {
            environment
                    .metrics()
                    .registerGauge(
                            "probe_delay_seconds{cause=\"" + cause.name().toLowerCase(Locale.ROOT) + "\"}",
                            "The delays of the last second that the controller compares between brokers; 0 on an idle broker",
                            () -> condition.delays().getDelayMs(cause) / 1e3);
        }
        environment
                .metrics()
                .registerGauge(
                        "replication_unreachable_peers",
                        "Active brokers whose replication port does not answer this broker",
                        () -> condition.unreachableBrokerIds().size());
    }

    /** Returns the service that answers the probes of other brokers. It directly follows those of replication. */
    public Network.Service createProbeService() {
        return new Network.Service(loop, peers::acceptProbe);
    }

    /** Passes each image. Called on the metadata client's loop. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    public void updateImage(MetadataImage newImage, List<TopicChange> changes) {
        if (image == null) {
            loop.schedule(TICK_INTERVAL, this::handleTick);
        } else {
            IsrChangeLog.logChanges(brokerId, changes);
        }
        if (image == null || image.brokers() != newImage.brokers()) {
            peers.updateBrokers(newImage);
        }
        watchdog.exemptImage(countChangedPartitions(changes));
        image = newImage;
    }

    public List<Integer> getUnreachableBrokerIds() {
        return condition.unreachableBrokerIds();
    }

    public Isolation getIsolation() {
        return isolation;
    }

    /** Returns whether the cluster is known to have continued without this broker. It holds until the next controller session. */
    public boolean isImageOutdated() {
        return imageOutdated;
    }

    public boolean hasLease() {
        return lease.isValid();
    }

    /** Returns why the broker cannot serve its clients or lead. It does not depend on any shard. */
    public Optional<String> findFailure() {
        BrokerCondition current = condition;
        if (current.isBlocked()) {
            return Optional.of("an event loop is blocked for %d ms".formatted(current.blockedMs()));
        }
        if (ownPortUnreachable) {
            return Optional.of("no other broker can reach the replication port");
        }
        return switch (isolation) {
            case NONE -> Optional.empty();
            // Without a quorum this may hold on every broker, and they still serve the partitions whose ISR is intact.
            case POSSIBLE ->
                hasAnsweringPeer
                        ? Optional.empty()
                        : Optional.of("the broker reaches neither an active controller nor another broker");
            case CERTAIN -> Optional.of("the broker is cut off from the active controller");
        };
    }

    private static int countChangedPartitions(List<TopicChange> changes) {
        int count = 0;
        for (TopicChange change : changes) {
            Topic previousTopic = change.previous();
            Topic topic = change.current();
            if (topic != null) {
                count += topic.listChangedIndexes(previousTopic == null ? List.of() : previousTopic.partitions())
                        .size();
            }
        }
        return count;
    }

    private void handleTick() {
        loop.schedule(TICK_INTERVAL, this::handleTick);
        BrokerCondition previous = condition;
        condition = new BrokerCondition(
                (int) Math.min(watchdog.onTick() * TICK_INTERVAL.toMillis(), Integer.MAX_VALUE),
                peers.onTick(
                        previous.unreachableBrokerIds(),
                        isProbing(),
                        Objects.requireNonNull(image).position().index()),
                measureDelays(),
                measureStoreAccess());
        if (!condition.equals(previous)) {
            metadataClient.reportCondition(condition);
        }
        if (condition.isBlocked() && !previous.isBlocked()) {
            LOG.warn("An event loop is blocked for {} ms; the controller may fence this broker", condition.blockedMs());
        } else if (previous.isBlocked() && !condition.isBlocked()) {
            LOG.info("The event loop that was blocked for {} ms runs again", previous.blockedMs());
        }
        ownPortUnreachable = peers.isOwnPortUnreachable();
        hasAnsweringPeer = peers.hasAnsweringPeer();
        renewLease();
        updateIsolation();
    }

    private void renewLease() {
        if (peers.isSelfFenced()) {
            return;
        }
        peers.findMajorityConfirmationNanos().ifPresent(lease::renewLease);
        if (!requestingLease && metadataClient.isConnected() && lease.getAgeNanos() > LEASE_REQUEST_AGE_NANOS) {
            requestingLease = true;
            long requestNanos = clock.getMonotonicNanos();
            loop.handleCompletion(
                    metadataClient.sendRequest(new ControllerRequest.ReadBarrier()),
                    _ -> {
                        requestingLease = false;
                        if (!peers.isSelfFenced()) {
                            lease.renewLease(requestNanos);
                        }
                    },
                    _ -> requestingLease = false);
        }
    }

    private StoreAccess measureStoreAccess() {
        if (++tickCount % StoreProbe.TICK_INTERVAL.dividedBy(TICK_INTERVAL) == 0) {
            storeProbe.onTick(metadataClient.takeStoreProbeRequest() || tailUploader.blocksAcknowledgements());
        }
        return storeProbe.getAccess();
    }

    private boolean isProbing() {
        return idleTicks < IDLE_TICKS;
    }

    private BrokerDelays measureDelays() {
        BrokerRegistration registration = image == null ? null : image.getBroker(brokerId);
        boolean wasProbing = isProbing();
        idleTicks = hasAppends.getAsBoolean() || (registration != null && registration.isDemoted())
                ? 0
                : Math.min(idleTicks + 1, IDLE_TICKS);
        boolean probing = isProbing();
        if (probing != wasProbing) {
            probes.setEnabled(probing);
        }
        int sentMegabytesPerSecond = responseRate.sampleMegabytesPerSecond();
        return probing
                ? new BrokerDelays(
                        probes.getMedianSyncMs(),
                        peers.computeMedianRoundTripMs(),
                        probes.getPausedMs(),
                        sentMegabytesPerSecond)
                : BrokerDelays.NONE;
    }

    private void updateIsolation() {
        disconnectedTicks = metadataClient.isConnected() ? 0 : disconnectedTicks + 1;
        boolean controllerLost = disconnectedTicks >= CONTROLLER_LOST_TICKS;
        peerSessionTicks = disconnectedTicks > 0 && peers.hasPeerWithSession() ? peerSessionTicks + 1 : 0;
        imageOutdated = controllerLost && (imageOutdated || peerSessionTicks >= PEER_SESSION_TICKS);
        if (!checkingReplicas && (controllerLost ? disconnectedTicks % REPLICA_CHECK_TICKS == 0 : hasCutOffReplica)) {
            checkingReplicas = true;
            loop.handleCompletion(
                    replicaCheck.apply(controllerLost, imageOutdated || (controllerLost && !lease.isValid())),
                    found -> {
                        checkingReplicas = false;
                        hasCutOffReplica = found;
                    },
                    _ -> checkingReplicas = false);
        }
        Isolation current = Isolation.NONE;
        if (imageOutdated || (controllerLost && peers.hasPeerWithSession())) {
            current = Isolation.CERTAIN;
        } else if (controllerLost && hasCutOffReplica) {
            current = Isolation.POSSIBLE;
        }
        if (current != isolation) {
            isolation = current;
            if (current == Isolation.NONE) {
                LOG.info("The broker no longer redirects its clients");
            } else {
                LOG.warn(
                        "The broker may be cut off from its cluster (isolation={}), and redirects its clients",
                        current);
            }
        }
    }
}
