package io.tierlog.benchmark.load;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** The partitions that one of several generators produces to and consumes. Immutable. */
final class GeneratorShare {
    private final LoadConfig config;
    private final BitSet partitions;

    private GeneratorShare(LoadConfig config, BitSet partitions) {
        this.config = config;
        this.partitions = partitions;
    }

    /** The topic must exist, and its replicas must not be reassigned while the generators start. */
    static GeneratorShare selectShare(LoadConfig config, TopicAdmin admin) throws InterruptedException {
        int partitionCount = config.getPartitionCount();
        BitSet partitions = new BitSet();
        if (config.getGeneratorsPerLeader() == 0) {
            IntStream.range(0, partitionCount)
                    .filter(partition -> config.ownsIndex(partition, partitionCount))
                    .forEach(partitions::set);
            return new GeneratorShare(config, partitions);
        }
        List<Integer> leaderIds = admin.waitForPreferredLeaders(config.getTopic(), config.getDrainTimeout());
        LoadConfig.requireRange("partitions", partitionCount, 1, leaderIds.size());
        List<Integer> sortedIds = leaderIds.stream().distinct().sorted().toList();
        int[] assignedCounts = new int[sortedIds.size()];
        for (int partition = 0; partition < partitionCount; partition++) {
            int rank = Collections.binarySearch(sortedIds, leaderIds.get(partition));
            int firstGenerator = rank * config.getGeneratorCount() / sortedIds.size();
            int generator = firstGenerator + assignedCounts[rank]++ % config.getGeneratorsPerLeader();
            partitions.set(partition, generator % config.getGeneratorCount() == config.getGeneratorIndex());
        }
        if (partitions.isEmpty()) {
            throw new IllegalArgumentException(
                    "generator-index=%d gets no partition with generators-per-leader=%d and leaderCount=%d"
                            .formatted(config.getGeneratorIndex(), config.getGeneratorsPerLeader(), sortedIds.size()));
        }
        return new GeneratorShare(config, partitions);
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
