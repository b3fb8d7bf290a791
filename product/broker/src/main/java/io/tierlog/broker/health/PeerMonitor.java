package io.tierlog.broker.health;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Endpoint;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Probes the replication ports of the other active brokers, and answers their probes. Owned by the metadata client's loop. */
final class PeerMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(PeerMonitor.class);

    /** Longer than a {@link PeerProbe} keeps its connection. */
    private static final Duration MAX_CONNECTION_DURATION = Duration.ofMinutes(1);

    private final Network network;
    private final Clock clock;
    private final EventLoop loop;
    private final int brokerId;
    private final BooleanSupplier hasSession;
    private final Map<Integer, PeerProbe> probes = new TreeMap<>();

    /** For each broker, the index of the image in which its last fencing ended. It may lack acknowledged changes below that index. */
    private final Map<Integer, Long> activationIndexes = new TreeMap<>();

    private Map<Integer, BrokerRegistration> brokers = Map.of();

    /** Null until the broker has registered. */
    private @Nullable UUID clusterId;

    PeerMonitor(Network network, Clock clock, EventLoop loop, int brokerId, BooleanSupplier hasSession) {
        this.network = network;
        this.clock = clock;
        this.loop = loop;
        this.brokerId = brokerId;
        this.hasSession = hasSession;
    }

    void updateBrokers(MetadataImage image) {
        clusterId = image.clusterId();
        brokers.values().stream()
                .filter(PeerMonitor::isFenced)
                .forEach(broker -> activationIndexes.put(
                        broker.brokerId(), image.position().index()));
        brokers = image.brokers();
        BrokerRegistration self = Objects.requireNonNull(brokers.get(brokerId));
        probes.values().removeIf(probe -> {
            BrokerRegistration current = brokers.get(probe.getPeer().brokerId());
            boolean ended = current == null
                    || current.status() != BrokerRegistration.Status.ACTIVE
                    || current.brokerEpoch() != probe.getPeer().brokerEpoch();
            if (ended) {
                probe.onClosed();
            }
            return ended;
        });
        for (BrokerRegistration broker : brokers.values()) {
            if (broker.brokerId() != brokerId && broker.status() == BrokerRegistration.Status.ACTIVE) {
                probes.computeIfAbsent(broker.brokerId(), _ -> new PeerProbe(network, clock, loop, self, broker));
            }
        }
    }

    /** Advances the probes and returns the unreachable brokers; the differences from {@code previousIds} are logged. */
    List<Integer> onTick(List<Integer> previousIds, boolean measuresRoundTrips, long imageIndex) {
        List<Integer> unreachableIds = new ArrayList<>();
        probes.forEach((peerId, probe) -> {
            probe.onTick(measuresRoundTrips, imageIndex);
            Endpoint address = probe.getPeer().replicationAddress();
            if (probe.isUnreachable()) {
                unreachableIds.add(peerId);
                if (!previousIds.contains(peerId)) {
                    LOG.warn("The replication port {} of brokerId={} is unreachable", address, peerId);
                }
            } else if (previousIds.contains(peerId)) {
                LOG.info("The replication port {} of brokerId={} is reachable again", address, peerId);
            }
        });
        return List.copyOf(unreachableIds);
    }

    boolean hasAnsweringPeer() {
        return streamAnsweringPeers().findAny().isPresent();
    }

    /** Returns the latest time at which more than half of the brokers that are not drained have confirmed this one. */
    OptionalLong findMajorityConfirmationNanos() {
        long nowNanos = clock.getMonotonicNanos();
        List<BrokerRegistration> voters =
                brokers.values().stream().filter(broker -> !broker.drained()).toList();
        return voters.stream()
                .flatMapToLong(voter -> findConfirmationNanos(voter, nowNanos).stream())
                .map(confirmationNanos -> nowNanos - confirmationNanos)
                .sorted()
                .skip(voters.size() / 2)
                .map(ageNanos -> nowNanos - ageNanos)
                .findFirst();
    }

    /** Returns whether this broker's image shows it as fenced. */
    boolean isSelfFenced() {
        return isFenced(Objects.requireNonNull(brokers.get(brokerId)));
    }

    /** Returns the lower median, which a slow minority of the peers does not raise, or 0 without peers. */
    int computeMedianRoundTripMs() {
        int[] roundTripsMs = streamAnsweringPeers()
                .mapToInt(PeerProbe::computeMinRoundTripMs)
                .sorted()
                .toArray();
        return roundTripsMs.length == 0 ? 0 : roundTripsMs[(roundTripsMs.length - 1) / 2];
    }

    boolean hasPeerWithSession() {
        return streamAnsweringPeers().anyMatch(PeerProbe::hasPeerSession);
    }

    /** Returns whether some peers answer, and none of them can reach this broker's replication port. */
    boolean isOwnPortUnreachable() {
        return hasAnsweringPeer() && streamAnsweringPeers().noneMatch(PeerProbe::isReachedByPeer);
    }

    ConnectionHandler acceptProbe(Connection connection) {
        // The timer closes the connection of a peer that has lost its power.
        Timer timer = loop.schedule(MAX_CONNECTION_DURATION, connection::close);
        return new ConnectionHandler() {
            @Override
            public void onFrame(ByteBuf request) {
                if (request.readableBytes() == PeerProbe.REQUEST_BYTES) {
                    int senderId = request.readInt();
                    PeerProbe probe = probes.get(senderId);
                    connection.send(PeerProbe.createResponse(
                            brokerId,
                            hasSession.getAsBoolean(),
                            probe == null || !probe.isUnreachable(),
                            confirmsBroker(senderId, request.readLong(), request.readLong())));
                } else {
                    ClusterProbe.answerRequest(connection, request, clusterId);
                }
            }

            @Override
            public void onClosed() {
                timer.cancel();
            }
        };
    }

    /** Returns whether that start of {@code senderId} is not fenced, and has applied the end of its last fencing. */
    private boolean confirmsBroker(int senderId, long brokerEpoch, long imageIndex) {
        BrokerRegistration sender = brokers.get(senderId);
        return sender != null
                && sender.brokerEpoch() == brokerEpoch
                && !isFenced(sender)
                && imageIndex >= activationIndexes.getOrDefault(senderId, 0L);
    }

    private static boolean isFenced(BrokerRegistration broker) {
        return broker.status() == BrokerRegistration.Status.FENCED;
    }

    private OptionalLong findConfirmationNanos(BrokerRegistration voter, long nowNanos) {
        if (voter.brokerId() == brokerId) {
            return OptionalLong.of(nowNanos);
        }
        PeerProbe probe = probes.get(voter.brokerId());
        return probe == null ? OptionalLong.empty() : probe.getConfirmationNanos();
    }

    private Stream<PeerProbe> streamAnsweringPeers() {
        return probes.values().stream().filter(PeerProbe::hasRecentResponse);
    }
}
