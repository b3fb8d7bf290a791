package io.tierlog.broker.transaction;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Endpoint;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.coordinator.participant.TransactionCodec;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.replication.ShardReplication;
import io.tierlog.storage.LogStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Sends one shard's transaction requests to the leaders of their partitions, and serves those of other brokers. A request fails
 * with a retriable error when it times out or its partition gets another leader. Owned by the shard's event loop.
 */
public final class TransactionRouter implements TransactionRequest.Sender {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    private static final int TIMEOUT_CHECK_COUNT = 80;

    private record Service(Endpoint address, int index) {}

    private record Call(
            PartitionId target,
            int leaderEpoch,
            long deadline,
            @Nullable Client client,
            CompletableFuture<TransactionRequest.Response> result) {}

    private final int brokerId;
    private final LogStore logStore;
    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final Supplier<MetadataImage> imageSupplier;
    private final TransactionRequest.Sender localHandler;
    private final Map<Service, Client> clients = new HashMap<>();
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private long nextCallId;
    private long checkCount;
    private boolean checkScheduled;

    /** {@code localHandler} serves the partitions that this broker leads, on any shard. */
    public TransactionRouter(
            int brokerId,
            NodeEnvironment environment,
            EventLoop loop,
            Supplier<MetadataImage> imageSupplier,
            TransactionRequest.Sender localHandler,
            LogStore logStore) {
        this.logStore = logStore;
        this.brokerId = brokerId;
        this.environment = environment;
        this.loop = loop;
        this.imageSupplier = imageSupplier;
        this.localHandler = localHandler;
    }

    public ConnectionHandler acceptConnection(Connection connection) {
        return new Server(connection);
    }

    public boolean hasMarkerCapacity(int sizeBytes) {
        return logStore.hasAppendCapacity(sizeBytes);
    }

    public MetadataImage getImage() {
        return imageSupplier.get();
    }

    @Override
    public CompletableFuture<TransactionRequest.Response> sendRequest(TransactionRequest request) {
        PartitionId target = request.target();
        Partition partition = getImage().getPartition(target);
        BrokerRegistration leader = partition == null
                ? null
                : getImage().getBroker(partition.state().leaderId());
        if (partition == null || leader == null) {
            return CompletableFuture.failedFuture(createFailure(target, "is unknown"));
        }
        Client client = leader.brokerId() == brokerId
                ? null
                : clients.computeIfAbsent(
                        new Service(
                                leader.replicationAddress(),
                                ShardReplication.getTransactionServiceIndex(leader.shardCount())
                                        + target.getShardIndex(leader.shardCount())),
                        Client::new);
        long callId = nextCallId++;
        Call call = new Call(
                target,
                partition.state().leaderEpoch(),
                checkCount + TIMEOUT_CHECK_COUNT,
                client,
                new CompletableFuture<>());
        calls.put(callId, call);
        scheduleCheck();
        if (client == null) {
            handleLocally(
                    request,
                    response -> finishCall(callId, CompletableFuture.completedFuture(response)),
                    refusal -> finishCall(callId, CompletableFuture.failedFuture(refusal)));
        } else {
            TransactionCodec.writeRequest(client.frames.startMessage(callId), request);
        }
        return call.result();
    }

    private void handleLocally(
            TransactionRequest request,
            Consumer<TransactionRequest.Response> onResponse,
            Consumer<RequestException> onRefusal) {
        loop.handleCompletion(localHandler.sendRequest(request), onResponse, failure -> {
            if (!(failure instanceof RequestException refusal)) {
                throw new IllegalStateException("Cannot handle " + request, failure);
            }
            onRefusal.accept(refusal);
        });
    }

    private void finishCall(long callId, CompletableFuture<TransactionRequest.Response> outcome) {
        Call call = calls.remove(callId);
        if (call != null) {
            Futures.forwardOutcome(outcome, call.result());
        }
    }

    private void scheduleCheck() {
        if (!checkScheduled && !calls.isEmpty()) {
            checkScheduled = true;
            loop.schedule(CHECK_INTERVAL, this::checkCalls);
        }
    }

    private void checkCalls() {
        checkScheduled = false;
        checkCount++;
        calls.values().stream()
                .filter(call -> call.deadline() <= checkCount)
                .flatMap(call -> Stream.ofNullable(call.client()))
                .distinct()
                .toList()
                .forEach(Client::onClosed);
        failCalls(call -> {
            Partition partition = getImage().getPartition(call.target());
            return call.deadline() <= checkCount
                    || partition == null
                    || partition.state().leaderEpoch() != call.leaderEpoch();
        });
        scheduleCheck();
    }

    private void failCalls(Predicate<Call> hasFailed) {
        List<Call> failed = new ArrayList<>();
        calls.values().removeIf(call -> hasFailed.test(call) && failed.add(call));
        failed.forEach(call -> call.result().completeExceptionally(createFailure(call.target(), "did not answer")));
    }

    private static RequestException createFailure(PartitionId target, String reason) {
        return new RequestException(
                Errors.COORDINATOR_NOT_AVAILABLE, "The leader of partition=%s %s".formatted(target, reason));
    }

    /** Joins the messages of one event loop iteration into one frame. Each starts with its call id. */
    private final class FrameBuilder {
        private final Connection connection;
        private @Nullable ByteBuf frame;

        FrameBuilder(Connection connection) {
            this.connection = connection;
        }

        ByteBuf startMessage(long callId) {
            if (frame == null) {
                ByteBuf started = environment.allocator().buffer();
                frame = started;
                loop.execute(() -> {
                    frame = null;
                    connection.send(started);
                });
            }
            return frame.writeLong(callId);
        }
    }

    private record Message<T>(long callId, T content) {}

    private static <T> List<Message<T>> decodeFrame(ByteBuf frame, Decoder<T> decoder) throws IOException {
        return Decoder.decodeAll("transaction frame", frame, input -> {
            List<Message<T>> messages = new ArrayList<>();
            while (input.isReadable()) {
                messages.add(new Message<>(input.readLong(), decoder.readValue(input)));
            }
            return messages;
        });
    }

    private final class Client implements ConnectionHandler {
        private final Service service;
        private final FrameBuilder frames;

        Client(Service service) {
            this.service = service;
            this.frames =
                    new FrameBuilder(environment.network().connect(service.address(), service.index(), loop, this));
        }

        @Override
        public void onFrame(ByteBuf frame) {
            try {
                decodeFrame(frame, TransactionCodec::readResponse)
                        .forEach(message -> finishCall(message.callId(), message.content()));
            } catch (IOException _) {
                onClosed();
            }
        }

        @Override
        public void onClosed() {
            frames.connection.close();
            clients.remove(service, this);
            failCalls(call -> equals(call.client()));
        }
    }

    private final class Server implements ConnectionHandler {
        private final FrameBuilder frames;

        Server(Connection connection) {
            this.frames = new FrameBuilder(connection);
        }

        @Override
        public void onFrame(ByteBuf frame) {
            try {
                decodeFrame(frame, TransactionCodec::readRequest)
                        .forEach(message -> handleLocally(
                                message.content(),
                                response ->
                                        TransactionCodec.writeResponse(frames.startMessage(message.callId()), response),
                                refusal ->
                                        TransactionCodec.writeRefusal(frames.startMessage(message.callId()), refusal)));
            } catch (IOException | RequestException _) {
                frames.connection.close();
            }
        }

        @Override
        public void onClosed() {}
    }
}
