package io.tierlog.server;

import io.netty.buffer.ByteBuf;
import io.tierlog.broker.health.BrokerHealth;
import io.tierlog.common.io.EventLoop;
import io.tierlog.server.network.ClientConnection;
import io.tierlog.server.network.Exchange;
import io.tierlog.server.network.RequestProcessor;
import io.tierlog.server.network.ResponseWriter;
import io.tierlog.server.operator.OperatorProtocol;
import io.tierlog.server.security.AccessRules;
import io.tierlog.server.session.ClientSession;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Makes the clients of a node that is cut off from its cluster use another one. Its metadata still names it as leader and
 * coordinator, and after an error stock clients query the same connection again, so that connection is closed instead. Owned by
 * one event loop.
 */
final class ClientRedirection implements RequestProcessor {
    /** The requests by which a client finds its leaders and coordinators, and those that it repeats on the same broker after an error. */
    private static final Set<Short> DISCOVERY_KEYS = Set.of(
            ApiKeys.METADATA.id,
            ApiKeys.DESCRIBE_CLUSTER.id,
            ApiKeys.DESCRIBE_TOPIC_PARTITIONS.id,
            ApiKeys.FIND_COORDINATOR.id,
            ApiKeys.JOIN_GROUP.id,
            ApiKeys.SYNC_GROUP.id,
            ApiKeys.OFFSET_COMMIT.id,
            ApiKeys.OFFSET_FETCH.id,
            ApiKeys.INIT_PRODUCER_ID.id,
            ApiKeys.ADD_PARTITIONS_TO_TXN.id,
            ApiKeys.ADD_OFFSETS_TO_TXN.id,
            ApiKeys.TXN_OFFSET_COMMIT.id,
            ApiKeys.END_TXN.id,
            ApiKeys.HEARTBEAT.id,
            ApiKeys.CONSUMER_GROUP_HEARTBEAT.id);

    private final RequestProcessor dispatcher;
    private final BiPredicate<ClientSession, Short> shouldRedirect;
    private final EventLoop loop;

    /** {@code shouldRedirect} gets the session and the API key of each request. */
    ClientRedirection(RequestProcessor dispatcher, BiPredicate<ClientSession, Short> shouldRedirect, EventLoop loop) {
        this.dispatcher = dispatcher;
        this.shouldRedirect = shouldRedirect;
        this.loop = loop;
    }

    @Override
    public Exchange parseRequest(ClientConnection connection, ByteBuf frame) {
        if (!shouldRedirect.test(connection.getSession(), frame.getShort(frame.readerIndex()))) {
            return dispatcher.parseRequest(connection, frame);
        }
        return new Exchange(connection) {
            @Override
            protected void start() {
                // The connection is still reading its input during this call.
                loop.execute(() -> {
                    connection.close();
                    markComplete();
                });
            }

            @Override
            protected void writeResponse(ResponseWriter writer) {}
        };
    }

    /** If the other nodes may merely be down, half of the requests are answered, so that clients progress in both cases. */
    static boolean shouldLeaveBroker(
            BrokerHealth health, RandomGenerator random, ClientSession session, short apiKeyId) {
        // The other brokers may be down instead, but a revocation takes precedence over availability.
        if (health.isImageOutdated() || (!health.hasLease() && session.hasAccessPolicy())) {
            return !isDiagnosticRequest(session, apiKeyId);
        }
        return switch (health.getIsolation()) {
            case NONE -> false;
            case POSSIBLE -> DISCOVERY_KEYS.contains(apiKeyId) && random.nextBoolean();
            case CERTAIN -> DISCOVERY_KEYS.contains(apiKeyId);
        };
    }

    /** Returns whether the request is part of a login, or is an operator request of a super user, which {@code status} needs. */
    private static boolean isDiagnosticRequest(ClientSession session, short apiKeyId) {
        return !session.isAuthenticated()
                || AccessRules.isLoginRequest(apiKeyId)
                || (apiKeyId == OperatorProtocol.API_KEY && !session.isSubjectToAcls());
    }
}
