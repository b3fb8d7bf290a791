package io.tierlog.broker.health;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.replication.ShardReplication;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether the replication port of one start of another broker answers. A request holds the sender's broker id, epoch and metadata index. A
 * response holds the responder's broker id, whether it has a controller session, whether the sender's port answers it, and whether
 * it confirms the sender for its {@link ServingLease}.
 * Owned by the metadata client's loop.
 */
final class PeerProbe implements ConnectionHandler {
    static final int REQUEST_BYTES = Integer.BYTES + 2 * Long.BYTES;

    private static final int RESPONSE_BYTES = 7;

    /** A firewall can pass established connections and drop new ones, so a connection is replaced after this time. */
    private static final int CONNECTION_TICKS = 150;

    private static final int REQUEST_TICKS = 5;
    private static final int TIMEOUT_TICKS = 15;

    /** The minimum of this many round trips counts: a queue lengthens some of them, and a slow link lengthens all. */
    private static final int ROUND_TRIP_SAMPLE_COUNT = 4;

    private final Network network;
    private final Clock clock;
    private final EventLoop loop;
    private final BrokerRegistration self;
    private final BrokerRegistration peer;
    /** The send times of the unanswered requests of the connection. */
    private final ArrayDeque<Long> requestNanos = new ArrayDeque<>();

    private final int[] roundTripsMs = new int[ROUND_TRIP_SAMPLE_COUNT];
    private @Nullable Connection connection;
    private int tickCount;
    private int connectionTicks;
    private int silentTicks;
    private int sampleIndex;
    private boolean answered;
    private boolean peerHasSession;
    private boolean peerReachesThisBroker;
    private OptionalLong confirmationNanos = OptionalLong.empty();

    PeerProbe(Network network, Clock clock, EventLoop loop, BrokerRegistration self, BrokerRegistration peer) {
        this.network = network;
        this.clock = clock;
        this.loop = loop;
        this.self = self;
        this.peer = peer;
    }

    static ByteBuf createResponse(int brokerId, boolean hasSession, boolean reachesSender, boolean confirmsSender) {
        return Unpooled.buffer(RESPONSE_BYTES)
                .writeInt(brokerId)
                .writeBoolean(hasSession)
                .writeBoolean(reachesSender)
                .writeBoolean(confirmsSender);
    }

    BrokerRegistration getPeer() {
        return peer;
    }

    boolean isUnreachable() {
        return silentTicks >= TIMEOUT_TICKS;
    }

    /** Returns whether {@link #hasPeerSession} and {@link #isReachedByPeer} come from a recent response. */
    boolean hasRecentResponse() {
        return answered && !isUnreachable();
    }

    int computeMinRoundTripMs() {
        return Arrays.stream(roundTripsMs).min().orElseThrow();
    }

    boolean hasPeerSession() {
        return peerHasSession;
    }

    boolean isReachedByPeer() {
        return peerReachesThisBroker;
    }

    /** Returns the send time of the last request that the peer has confirmed. */
    OptionalLong getConfirmationNanos() {
        return confirmationNanos;
    }

    /** While {@code measuresRoundTrips}, each tick sends a request unless one is unanswered. */
    void onTick(boolean measuresRoundTrips, long imageIndex) {
        silentTicks = Math.min(silentTicks + 1, TIMEOUT_TICKS);
        if (++connectionTicks >= (isUnreachable() ? TIMEOUT_TICKS : CONNECTION_TICKS)) {
            onClosed();
        }
        if (tickCount++ % REQUEST_TICKS == 0 || (measuresRoundTrips && connection != null && requestNanos.isEmpty())) {
            if (connection == null) {
                connectionTicks = 0;
                connection = network.connect(
                        peer.replicationAddress(), ShardReplication.countServices(peer.shardCount()), loop, this);
            }
            requestNanos.add(clock.getMonotonicNanos());
            connection.send(Unpooled.buffer(REQUEST_BYTES)
                    .writeInt(self.brokerId())
                    .writeLong(self.brokerEpoch())
                    .writeLong(imageIndex));
        }
    }

    @Override
    public void onFrame(ByteBuf response) {
        // Another broker answers if two of them advertise the same address.
        if (response.readableBytes() == RESPONSE_BYTES && response.readInt() == peer.brokerId()) {
            silentTicks = 0;
            answered = true;
            peerHasSession = response.readBoolean();
            peerReachesThisBroker = response.readBoolean();
            if (!requestNanos.isEmpty()) {
                long sendNanos = requestNanos.remove();
                sampleIndex = (sampleIndex + 1) % ROUND_TRIP_SAMPLE_COUNT;
                roundTripsMs[sampleIndex] = (int) TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - sendNanos);
                if (response.readBoolean()) {
                    confirmationNanos = OptionalLong.of(sendNanos);
                }
            }
        }
    }

    @Override
    public void onClosed() {
        requestNanos.clear();
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }
}
