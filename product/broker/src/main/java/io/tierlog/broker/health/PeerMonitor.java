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
        Map<Integer, BrokerRegistration> brokers = image.brokers();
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
                probes.computeIfAbsent(broker.brokerId(), _ -> new PeerProbe(network, clock, loop, brokerId, broker));
            }
        }
    }

    /** Advances the probes and returns the unreachable brokers; the differences from {@code previousIds} are logged. */
    List<Integer> onTick(List<Integer> previousIds, boolean measuresRoundTrips) {
        List<Integer> unreachableIds = new ArrayList<>();
        probes.forEach((peerId, probe) -> {
            probe.onTick(measuresRoundTrips);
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

    /** Returns whether this broker and the peers that answer are more than half of the active brokers. */
    boolean reachesMajority() {
        return 2 * (streamAnsweringPeers().count() + 1) > probes.size() + 1;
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
                if (request.readableBytes() == Integer.BYTES) {
                    PeerProbe probe = probes.get(request.readInt());
                    connection.send(PeerProbe.createResponse(
                            brokerId, hasSession.getAsBoolean(), probe == null || !probe.isUnreachable()));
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

    private Stream<PeerProbe> streamAnsweringPeers() {
        return probes.values().stream().filter(PeerProbe::hasRecentResponse);
    }
}
