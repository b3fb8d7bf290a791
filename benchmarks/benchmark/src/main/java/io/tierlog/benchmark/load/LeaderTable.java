package io.tierlog.benchmark.load;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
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
    private static final Duration REFRESH_BACKOFF = Duration.ofMillis(100);

    record Leader(int epoch, InetSocketAddress address) {}

    private final String topic;
    private final FleetSecurity security;
    private final List<InetSocketAddress> bootstrapAddresses;
    private final Map<Integer, Leader> leaders = new ConcurrentHashMap<>();
    private final Semaphore refreshRequests = new Semaphore(0);
    private volatile Uuid topicId = Uuid.ZERO_UUID;

    LeaderTable(String bootstrapServers, String topic, FleetSecurity security) {
        this.topic = topic;
        this.security = security;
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
                    applyMetadata(MetadataProbe.fetchMetadata(address, topic, security));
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
