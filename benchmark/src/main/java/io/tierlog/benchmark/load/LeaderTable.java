package io.tierlog.benchmark.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The fleet's view of the partition leaders, from Metadata responses and from the hints in Produce responses (KIP-951).
 * A leader is never replaced by one from an older epoch. Thread-safe.
 */
final class LeaderTable {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderTable.class);
    private static final short METADATA_VERSION = 12;
    private static final int METADATA_TIMEOUT_MS = 1000;
    private static final int MAX_RESPONSE_BYTES = 64 << 20;
    private static final Duration REFRESH_BACKOFF = Duration.ofMillis(100);

    record Leader(int epoch, InetSocketAddress address) {}

    private final String topic;
    private final List<InetSocketAddress> bootstrapAddresses;
    private final Map<Integer, Leader> leaders = new ConcurrentHashMap<>();
    private final Semaphore refreshRequests = new Semaphore(0);
    private volatile Uuid topicId = Uuid.ZERO_UUID;

    LeaderTable(String bootstrapServers, String topic) {
        this.topic = topic;
        bootstrapAddresses = Arrays.stream(bootstrapServers.split(","))
                .map(String::strip)
                .map(server -> new InetSocketAddress(Utils.getHost(server), Utils.getPort(server)))
                .toList();
    }

    Uuid getTopicId() {
        return topicId;
    }

    @Nullable
    InetSocketAddress getLeaderAddress(int partition) {
        Leader leader = leaders.get(partition);
        return leader == null ? null : leader.address();
    }

    void updateLeader(int partition, int leaderEpoch, InetSocketAddress address) {
        leaders.merge(
                partition,
                new Leader(leaderEpoch, address),
                (known, reported) -> reported.epoch() >= known.epoch() ? reported : known);
    }

    void requestRefresh() {
        refreshRequests.release();
    }

    /** Refreshes on request and every {@code maxAgeMs}, from each broker in turn, until the thread is interrupted. */
    void runRefreshLoop(long maxAgeMs) {
        try {
            for (int attempt = 0; ; attempt++) {
                refreshRequests.drainPermits();
                List<InetSocketAddress> addresses = Stream.concat(
                                bootstrapAddresses.stream(),
                                leaders.values().stream().map(Leader::address))
                        .distinct()
                        .toList();
                InetSocketAddress address = addresses.get(attempt % addresses.size());
                try {
                    applyMetadata(fetchMetadata(address));
                } catch (IOException e) {
                    LOG.debug("Metadata request to {} failed", address, e);
                    requestRefresh();
                }
                Thread.sleep(REFRESH_BACKOFF);
                refreshRequests.tryAcquire(maxAgeMs, TimeUnit.MILLISECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private MetadataResponseData fetchMetadata(InetSocketAddress address) throws IOException {
        MetadataRequestData request = new MetadataRequestData()
                .setAllowAutoTopicCreation(false)
                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topic)));
        try (Socket socket = new Socket()) {
            socket.connect(address, METADATA_TIMEOUT_MS);
            socket.setSoTimeout(METADATA_TIMEOUT_MS);
            ByteBuf frame = FleetProtocol.encodeRequest(UnpooledByteBufAllocator.DEFAULT, request, METADATA_VERSION, 0);
            try {
                frame.readBytes(socket.getOutputStream(), frame.readableBytes());
            } finally {
                frame.release();
            }
            DataInputStream input = new DataInputStream(socket.getInputStream());
            int size = input.readInt();
            if (size < 0 || size > MAX_RESPONSE_BYTES) {
                throw new IOException(
                        "Metadata response size=%d is outside [0, %d]".formatted(size, MAX_RESPONSE_BYTES));
            }
            byte[] response = new byte[size];
            input.readFully(response);
            return FleetProtocol.decodeResponse(
                    ByteBuffer.wrap(response), new MetadataResponseData(), METADATA_VERSION, 0);
        }
    }

    private void applyMetadata(MetadataResponseData metadata) {
        MetadataResponseData.MetadataResponseTopic description =
                metadata.topics().find(topic);
        if (description == null || description.errorCode() != Errors.NONE.code()) {
            return;
        }
        topicId = description.topicId();
        for (MetadataResponseData.MetadataResponsePartition partition : description.partitions()) {
            MetadataResponseData.MetadataResponseBroker broker =
                    metadata.brokers().find(partition.leaderId());
            if (broker != null) {
                updateLeader(
                        partition.partitionIndex(),
                        partition.leaderEpoch(),
                        new InetSocketAddress(broker.host(), broker.port()));
            }
        }
    }
}
