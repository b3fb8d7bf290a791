package io.tierlog.benchmark.catalog;

import io.tierlog.localstore.proxy.FaultProxyClient;
import io.tierlog.localstore.proxy.ProxyStatistics.Traffic;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.ObjectKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Finds and reads one old record with a stock consumer, and counts what the store serves for its partition meanwhile. */
final class LookupClient {
    record Result(long getCount, long downloadedBytes, Duration duration) {}

    private final CatalogCluster cluster;
    private final SyntheticCatalog catalog;

    LookupClient(CatalogCluster cluster, SyntheticCatalog catalog) {
        this.cluster = cluster;
        this.catalog = catalog;
    }

    Result lookUpRecord(int partitionIndex, boolean byTimestamp) throws IOException {
        RemoteSegment segment = catalog.getLookupSegment(partitionIndex);
        long expectedOffset = (segment.startOffset() + segment.endOffset()) / 2 + partitionIndex;
        long timestamp = SyntheticSegment.computeTimestamp(expectedOffset, segment.endOffset(), segment.commitTimeMs());
        TopicPartition partition = new TopicPartition(SyntheticCatalog.TOPIC, partitionIndex);
        List<Traffic> trafficBefore = listTraffic(partitionIndex);
        Duration duration;
        try (KafkaConsumer<byte[], byte[]> consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        cluster.getBootstrapServers(),
                        "max.poll.records",
                        1,
                        "auto.offset.reset",
                        "none"),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.partitionsFor(partition.topic());
            long startNanos = System.nanoTime();
            consumer.seek(
                    partition,
                    byTimestamp
                            ? Objects.requireNonNull(consumer.offsetsForTimes(Map.of(partition, timestamp))
                                            .get(partition))
                                    .offset()
                            : expectedOffset);
            List<ConsumerRecord<byte[], byte[]>> records =
                    consumer.poll(CatalogCluster.TIMEOUT).records(partition);
            duration = Duration.ofNanos(System.nanoTime() - startNanos);
            if (records.isEmpty()
                    || records.getFirst().offset() != expectedOffset
                    || !Arrays.equals(records.getFirst().value(), SyntheticSegment.createValue(expectedOffset))) {
                throw new IllegalStateException(
                        "The look-up of offset=%d in %s returned %s".formatted(expectedOffset, partition, records));
            }
        }
        List<Traffic> trafficAfter = listTraffic(partitionIndex);
        return new Result(
                sumTraffic(trafficAfter, Traffic::getCount) - sumTraffic(trafficBefore, Traffic::getCount),
                sumTraffic(trafficAfter, Traffic::downloadedBytes)
                        - sumTraffic(trafficBefore, Traffic::downloadedBytes),
                duration);
    }

    private List<Traffic> listTraffic(int partitionIndex) throws IOException {
        FaultProxyClient proxy = cluster.createProxyClient();
        return proxy.getStatistics().trafficByPath().entrySet().stream()
                .filter(entry -> isPartitionPath(entry.getKey(), partitionIndex))
                .map(Map.Entry::getValue)
                .toList();
    }

    /** {@code path} is {@code /bucket/key}. The synthetic topic is the only one with objects. */
    private static boolean isPartitionPath(String path, int partitionIndex) {
        ObjectKeys.ParsedKey key = ObjectKeys.parseKey(path.substring(path.indexOf('/', 1) + 1));
        return key != null && key.partitionId().index() == partitionIndex;
    }

    private static long sumTraffic(List<Traffic> traffic, ToLongFunction<Traffic> getValue) {
        return traffic.stream().mapToLong(getValue).sum();
    }
}
