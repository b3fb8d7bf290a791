package io.tierlog.replication.repair;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Endpoint;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.replication.protocol.ClusterView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Reads committed batches from the local segments of other replicas, through their {@link RepairSource}, for a replica
 * that lacks them and cannot get them from the store. One connection to each peer shard serves all partitions, and the
 * callers bound the number of reads. Owned by the shard's event loop.
 */
public final class PeerReads {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    private record Service(int brokerId, Endpoint address, int index) {}

    private record Read(PartitionId partitionId, int epoch, long offset, long limitOffset, int maxBytes) {}

    private record Request(Read read, CompletableFuture<ByteBuf> result) {}

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final Map<Service, PeerConnection> connections = new HashMap<>();

    /** The brokers whose last request got no response. They are queried last. */
    private final Set<Integer> unresponsiveBrokerIds = new HashSet<>();

    public PeerReads(NodeEnvironment environment, EventLoop loop, ClusterView cluster) {
        this.environment = environment;
        this.loop = loop;
        this.cluster = cluster;
    }

    /**
     * Returns verified batches of {@code epoch} from the one that contains {@code offset} on: at least one, none at or above
     * {@code limitOffset}, and otherwise at most {@code maxBytes}. It queries each active replica at most once.
     */
    public CompletableFuture<ByteBuf> readBatches(
            PartitionId partitionId, int epoch, long offset, long limitOffset, int maxBytes) {
        MetadataImage image = cluster.getImage();
        Partition partition = image.getPartition(partitionId);
        List<BrokerRegistration> peers = Stream.ofNullable(partition)
                .flatMap(found -> found.state().replicas().stream())
                .filter(brokerId -> brokerId != cluster.getBrokerId() && image.isBrokerActive(brokerId))
                .sorted(Comparator.comparing(unresponsiveBrokerIds::contains))
                .flatMap(brokerId -> Stream.ofNullable(image.getBroker(brokerId)))
                .toList();
        Read read = new Read(partitionId, epoch, offset, limitOffset, maxBytes);
        CompletableFuture<ByteBuf> result =
                CompletableFuture.failedFuture(new IOException("No other replica is active"));
        for (BrokerRegistration peer : peers) {
            result = result.exceptionallyCompose(_ -> sendRequest(peer, read));
        }
        return result;
    }

    /** Completes once {@code brokerId} has read and verified the {@code offsets} of {@code epoch} on its disk, and fails if it cannot. */
    public CompletableFuture<Void> verifyCopy(int brokerId, PartitionId partitionId, int epoch, OffsetRange offsets) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        verifyRemainingBatches(
                brokerId,
                new Read(partitionId, epoch, offsets.startOffset(), offsets.endOffset(), Integer.MAX_VALUE),
                result);
        return result;
    }

    private void verifyRemainingBatches(int brokerId, Read read, CompletableFuture<Void> result) {
        BrokerRegistration peer = cluster.findBroker(brokerId);
        if (read.offset() >= read.limitOffset()) {
            result.complete(null);
        } else if (peer == null) {
            result.completeExceptionally(new IOException("brokerId=%d is not registered".formatted(brokerId)));
        } else {
            loop.handleCompletion(
                    sendRequest(peer, read),
                    batches -> {
                        long nextOffset = read.offset();
                        for (int index = batches.readerIndex();
                                index < batches.writerIndex();
                                index += RecordBatches.getSizeBytes(batches, index)) {
                            nextOffset = RecordBatches.getEndOffset(batches, index);
                        }
                        batches.release();
                        verifyRemainingBatches(
                                brokerId,
                                new Read(
                                        read.partitionId(),
                                        read.epoch(),
                                        nextOffset,
                                        read.limitOffset(),
                                        read.maxBytes()),
                                result);
                    },
                    result::completeExceptionally);
        }
    }

    private CompletableFuture<ByteBuf> sendRequest(BrokerRegistration peer, Read read) {
        Service service = new Service(
                peer.brokerId(), peer.replicationAddress(), RepairSource.getServiceIndex(peer, read.partitionId()));
        Request request = new Request(read, new CompletableFuture<>());
        connections.computeIfAbsent(service, PeerConnection::new).addRequest(request);
        return request.result();
    }

    /** Returns a copy of the batches of {@code response} that {@code read} requests. */
    private ByteBuf extractBatches(ByteBuf response, Read read) throws IOException {
        if (response.readableBytes() <= RecordBatches.HEADER_BYTES || !response.readBoolean()) {
            throw new IOException("The replica has no intact local copy of " + read);
        }
        int startIndex = response.readerIndex();
        long baseOffset = RecordBatches.getBaseOffset(response, startIndex);
        long endOffset = RecordBatches.verifyBatches(response, baseOffset, read.epoch());
        if (baseOffset > read.offset()
                || RecordBatches.getEndOffset(response, startIndex) <= read.offset()
                || endOffset > read.limitOffset()) {
            throw new CorruptDataException(
                    "The replica answered %s with the offsets [%d, %d)".formatted(read, baseOffset, endOffset));
        }
        int sizeBytes = RecordBatches.findPrefixBytes(response, read.maxBytes());
        return environment.allocator().buffer(sizeBytes).writeBytes(response, startIndex, sizeBytes);
    }

    private final class PeerConnection implements ConnectionHandler {
        private final Service service;
        private final Connection connection;

        /** The first one is in flight. */
        private final ArrayDeque<Request> requests = new ArrayDeque<>();

        private Timer timer;

        PeerConnection(Service service) {
            this.service = service;
            this.connection = environment.network().connect(service.address(), service.index(), loop, this);
            this.timer = loop.schedule(IDLE_TIMEOUT, this::onClosed);
        }

        void addRequest(Request request) {
            requests.add(request);
            if (requests.size() == 1) {
                sendNextRequest();
            }
        }

        @Override
        public void onPartialFrame() {
            restartTimer();
        }

        @Override
        public void onFrame(ByteBuf response) {
            Request request = requests.poll();
            if (request == null) {
                onClosed();
                return;
            }
            unresponsiveBrokerIds.remove(service.brokerId());
            sendNextRequest();
            try {
                request.result().complete(extractBatches(response, request.read()));
            } catch (IOException e) {
                request.result().completeExceptionally(e);
            }
        }

        @Override
        public void onClosed() {
            timer.cancel();
            connection.close();
            connections.remove(service, this);
            while (!requests.isEmpty()) {
                unresponsiveBrokerIds.add(service.brokerId());
                requests.remove()
                        .result()
                        .completeExceptionally(
                                new IOException("brokerId=%d did not answer".formatted(service.brokerId())));
            }
        }

        private void restartTimer() {
            timer.cancel();
            timer = loop.schedule(requests.isEmpty() ? IDLE_TIMEOUT : RESPONSE_TIMEOUT, this::onClosed);
        }

        private void sendNextRequest() {
            restartTimer();
            if (!requests.isEmpty()) {
                Read read = requests.getFirst().read();
                connection.send(RepairSource.createRequest(
                        environment.allocator(),
                        cluster.getClusterId(),
                        read.partitionId(),
                        read.epoch(),
                        read.offset(),
                        read.limitOffset()));
            }
        }
    }
}
