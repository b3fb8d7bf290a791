package io.tierlog.benchmark.load;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** The partitions that one of several generators produces to and consumes. Immutable. */
final class GeneratorShare {
    private final LoadConfig config;
    private final BitSet partitions = new BitSet();

    /** Partitions with equal {@code groupIds} have the same generator. */
    private GeneratorShare(LoadConfig config, List<Integer> groupIds) {
        this.config = config;
        List<Integer> sortedIds = groupIds.stream().distinct().sorted().toList();
        LoadConfig.requireRange("generator-count", config.getGeneratorCount(), 1, sortedIds.size());
        IntStream.range(0, config.getPartitionCount())
                .filter(partition -> config.ownsIndex(
                        Collections.binarySearch(sortedIds, groupIds.get(partition)), sortedIds.size()))
                .forEach(partitions::set);
    }

    /** The topic must exist, and its replicas must not be reassigned while the generators start. */
    static GeneratorShare selectShare(LoadConfig config, TopicAdmin admin) throws InterruptedException {
        List<Integer> groupIds = config.doGeneratorsOwnLeaders()
                ? admin.waitForPreferredLeaders(config.getTopic(), config.getDrainTimeout())
                : IntStream.range(0, config.getPartitionCount()).boxed().toList();
        LoadConfig.requireRange("partitions", config.getPartitionCount(), 1, groupIds.size());
        return new GeneratorShare(config, groupIds);
    }

    List<TopicPartition> listPartitions() {
        return partitions.stream()
                .mapToObj(partition -> new TopicPartition(config.getTopic(), partition))
                .toList();
    }

    /** Starts the producers of the keys that belong to the partitions. */
    Producers startProducers(LoadContext context) {
        int keyCount = context.keySpace.getKeyCount();
        int firstDirectKey = keyCount - config.getDirectConnectionCount();
        int[] skewedKeys = selectKeys(context, 0, firstDirectKey);
        if (config.isFleet()) {
            return new FleetProducers(context, skewedKeys);
        }
        if (firstDirectKey == keyCount) {
            return new StockProducers(context, skewedKeys);
        }
        Producers direct = new FleetProducers(context, selectKeys(context, firstDirectKey, keyCount));
        try {
            return new MixedProducers(new StockProducers(context, skewedKeys), direct);
        } catch (RuntimeException e) {
            direct.close();
            throw e;
        }
    }

    private int[] selectKeys(LoadContext context, int startIndex, int endIndex) {
        return IntStream.range(startIndex, endIndex)
                .filter(keyIndex -> partitions.get(context.keySpace.getPartition(keyIndex)))
                .toArray();
    }

    private record MixedProducers(Producers gateways, Producers direct) implements Producers {
        @Override
        public boolean isReady() {
            return gateways.isReady() && direct.isReady();
        }

        /** The gateways send most of the bytes. */
        @Override
        public double getBatchSizeRatio() {
            return gateways.getBatchSizeRatio();
        }

        @Override
        public void close() {
            gateways.close();
            direct.close();
        }
    }
}
