package io.tierlog.server.group;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.Network;
import io.tierlog.common.io.Timer;
import io.tierlog.coordinator.OffsetsTopic;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ConsumerGroupDescribeRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.SyncGroupRequest;

/**
 * Passes a reader's group requests to their coordinators. Clients must not receive a broker's address: several take their
 * metadata from the coordinator, and would then fetch from the brokers. Owned by one event loop.
 */
public final class GroupForwarder implements ApiHandler<AbstractRequest> {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    /** For every request but those that wait for a rebalance. */
    private static final long RESPONSE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

    /** Within this time, the clocks of two nodes drift apart by less than a client's reconnect backoff. */
    private static final long CLOCK_ALIGNMENT_NANOS = Duration.ofMinutes(5).toNanos();

    private static final int MAX_PENDING_BYTES = 32 << 20;

    /** The heap of a pending request, which also bounds their number. */
    private static final int REQUEST_OVERHEAD_BYTES = 1024;

    private record PendingRequest(
            ApiKeys apiKey,
            long sentNanos,
            int sizeBytes,
            Runnable orderListener,
            CompletableFuture<byte[]> response) {}

    private final ShardMetadata metadata;
    private final Network network;
    private final Clock clock;
    private final Map<Integer, BrokerLink> links = new HashMap<>();
    private long nextRequestId;
    private int pendingBytes;

    /** {@code metadata} has the brokers and the leaders of the metadata log. */
    public GroupForwarder(ShardMetadata metadata, Network network, Clock clock) {
        this.metadata = metadata;
        this.network = network;
        this.clock = clock;
    }

    @Override
    public CompletableFuture<ApiMessage> handleRequest(RequestContext context, AbstractRequest request) {
        BrokerRegistration coordinator = OffsetsTopic.findCoordinator(metadata.getImage(), getFirstGroupId(request));
        return forwardRequest(coordinator, context, request)
                .<ApiMessage>thenApply(body -> new EncodedResponse(request.apiKey(), body))
                .whenComplete((_, failure) -> {
                    if (failure != null
                            && (request.apiKey() == ApiKeys.OFFSET_COMMIT
                                    || request.apiKey() == ApiKeys.CONSUMER_GROUP_HEARTBEAT)) {
                        // The request may still arrive. The coordinator orders it before the next one only if that has
                        // a newer
                        // connection.
                        context.connection().closeChannel();
                    }
                });
    }

    /** Returns the body of {@code broker}'s response to {@code request}, which has the type and version of {@code context}. */
    public CompletableFuture<byte[]> forwardRequest(
            BrokerRegistration broker, RequestContext context, AbstractRequest request) {
        BrokerLink link = links.computeIfAbsent(broker.brokerId(), _ -> new BrokerLink(broker));
        long requestId = nextRequestId++;
        ByteBuf frame;
        try {
            frame = new ForwardedRequest(
                            requestId,
                            context.connectionNanos() - link.startNanos,
                            context.getRequester(),
                            request.serializeWithHeader(context.header()))
                    .encodeFrame();
        } catch (IOException e) {
            throw new RequestException(Errors.INVALID_REQUEST, "The request cannot be forwarded: " + e.getMessage());
        }
        PendingRequest pending = new PendingRequest(
                request.apiKey(),
                clock.getMonotonicNanos(),
                frame.readableBytes() + REQUEST_OVERHEAD_BYTES,
                context.orderListener(),
                new CompletableFuture<>());
        if (pendingBytes + pending.sizeBytes() > MAX_PENDING_BYTES) {
            throw new RequestException(
                    Errors.COORDINATOR_LOAD_IN_PROGRESS,
                    "The forwarded requests would exceed maxPendingBytes=" + MAX_PENDING_BYTES);
        }
        pendingBytes += pending.sizeBytes();
        link.pendingRequests.put(requestId, pending);
        link.connection.send(frame);
        return pending.response();
    }

    /** The groups of another coordinator get NOT_COORDINATOR, and the client requests them again. */
    private static String getFirstGroupId(AbstractRequest request) {
        List<String> groupIds = switch (request) {
            case JoinGroupRequest join -> List.of(join.data().groupId());
            case SyncGroupRequest sync -> List.of(sync.data().groupId());
            case HeartbeatRequest heartbeat -> List.of(heartbeat.data().groupId());
            case LeaveGroupRequest leave -> List.of(leave.data().groupId());
            case ConsumerGroupHeartbeatRequest heartbeat ->
                List.of(heartbeat.data().groupId());
            case OffsetCommitRequest commit -> List.of(commit.data().groupId());
            case OffsetFetchRequest fetch ->
                fetch.groups().stream().map(group -> group.groupId()).toList();
            case DescribeGroupsRequest describe -> describe.data().groups();
            case ConsumerGroupDescribeRequest describe -> describe.data().groupIds();
            default -> throw new IllegalArgumentException("%s is not a group request".formatted(request.apiKey()));
        };
        return groupIds.isEmpty() ? "" : groupIds.getFirst();
    }

    /** The connection to one start of a broker. */
    private final class BrokerLink implements ConnectionHandler {
        private final BrokerRegistration broker;
        private final Connection connection;
        private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
        private final long startNanos = clock.getMonotonicNanos();
        private Timer timer;

        BrokerLink(BrokerRegistration broker) {
            this.broker = broker;
            this.connection = network.connect(
                    broker.replicationAddress(),
                    ForwardedRequest.getServiceIndex(broker),
                    metadata.getEventLoop(),
                    this);
            this.timer = metadata.getEventLoop().schedule(CHECK_INTERVAL, this::checkBroker);
        }

        @Override
        public void onFrame(ByteBuf frame) {
            if (frame.readableBytes() < Long.BYTES) {
                onClosed();
                return;
            }
            long requestId = frame.readLong();
            PendingRequest pending =
                    requestId < 0 ? pendingRequests.get(~requestId) : pendingRequests.remove(requestId);
            if (pending == null) {
                onClosed();
            } else if (requestId < 0) {
                pending.orderListener().run();
            } else if (frame.isReadable()) {
                pendingBytes -= pending.sizeBytes();
                pending.response().complete(ByteBufUtil.getBytes(frame));
            } else {
                failRequest(pending);
                if (clock.getMonotonicNanos() - startNanos > CLOCK_ALIGNMENT_NANOS) {
                    // The broker may have refused a commit because drift makes even a new connection appear old.
                    onClosed();
                }
            }
        }

        @Override
        public void onClosed() {
            timer.cancel();
            connection.close();
            links.remove(broker.brokerId());
            pendingRequests.values().forEach(this::failRequest);
        }

        private void failRequest(PendingRequest pending) {
            pendingBytes -= pending.sizeBytes();
            pending.response()
                    .completeExceptionally(new RequestException(
                            Errors.NOT_COORDINATOR,
                            "brokerId=%d has not answered the reader".formatted(broker.brokerId())));
        }

        /** A frozen or unreachable broker does not close the connection. */
        private void checkBroker() {
            BrokerRegistration current = metadata.getImage().getBroker(broker.brokerId());
            long nowNanos = clock.getMonotonicNanos();
            if (current == null
                    || !ImageQueries.isListed(current)
                    || current.brokerEpoch() != broker.brokerEpoch()
                    || pendingRequests.values().stream()
                            .anyMatch(pending -> pending.apiKey() != ApiKeys.JOIN_GROUP
                                    && pending.apiKey() != ApiKeys.SYNC_GROUP
                                    && nowNanos - pending.sentNanos() > RESPONSE_TIMEOUT_NANOS)) {
                onClosed();
            } else {
                timer = metadata.getEventLoop().schedule(CHECK_INTERVAL, this::checkBroker);
            }
        }
    }
}
