package io.tierlog.benchmark.compare;

import io.tierlog.benchmark.load.FleetSecurity;
import io.tierlog.benchmark.load.MetadataProbe;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Observes the leaders of one topic, as one broker reports them to clients. Thread-safe. */
final class LeaderMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderMonitor.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(60);

    private final InetSocketAddress brokerAddress;
    private final String topic;
    private final FleetSecurity security;

    LeaderMonitor(InetSocketAddress brokerAddress, String topic, FleetSecurity security) {
        this.security = security;
        this.brokerAddress = brokerAddress;
        this.topic = topic;
    }

    /** Returns a sum that each election increases, or NaN if the broker does not answer. */
    double sumLeaderEpochs() {
        return fetchMetadata()
                .map(metadata -> streamPartitions(metadata)
                        .mapToDouble(MetadataResponsePartition::leaderEpoch)
                        .sum())
                .orElse(Double.NaN);
    }

    /** Returns the milliseconds from {@code startNanos} until other brokers lead every partition; infinity after the timeout. */
    double waitForNewLeaders(int failedBrokerId, long startNanos) throws InterruptedException {
        return waitForMetadata(
                metadata -> streamPartitions(metadata)
                        .allMatch(partition -> partition.leaderId() >= 0 && partition.leaderId() != failedBrokerId),
                startNanos);
    }

    /** Returns the milliseconds from {@code startNanos} until {@code brokerId} is listed as available; infinity after the timeout. */
    double waitUntilServing(int brokerId, long startNanos) throws InterruptedException {
        return waitForMetadata(metadata -> metadata.brokers().find(brokerId) != null, startNanos);
    }

    private double waitForMetadata(Predicate<MetadataResponseData> condition, long startNanos)
            throws InterruptedException {
        while (System.nanoTime() - startNanos < FAILOVER_TIMEOUT.toNanos()) {
            if (fetchMetadata().filter(condition).isPresent()) {
                return (System.nanoTime() - startNanos) / 1e6;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return Double.POSITIVE_INFINITY;
    }

    /** Returns nothing if the broker does not answer, or does not know the topic. */
    private Optional<MetadataResponseData> fetchMetadata() {
        try {
            return Optional.of(MetadataProbe.fetchMetadata(brokerAddress, topic, security))
                    .filter(metadata -> streamPartitions(metadata).findAny().isPresent());
        } catch (IOException e) {
            LOG.warn("The Metadata request to {} failed: {}", brokerAddress, e.toString());
            return Optional.empty();
        }
    }

    private static Stream<MetadataResponsePartition> streamPartitions(MetadataResponseData metadata) {
        return metadata.topics().stream().flatMap(description -> description.partitions().stream());
    }
}
