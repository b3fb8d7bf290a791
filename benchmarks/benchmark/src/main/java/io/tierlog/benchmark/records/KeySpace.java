package io.tierlog.benchmark.records;

import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;

/** The keys of a workload. Key n (from 1) has weight n^-skew, and murmur2 chooses its partition. Immutable. */
public final class KeySpace {
    private final byte[][] keys;
    private final int[] partitions;
    private final double[] weights;

    public KeySpace(int keyCount, double skew, int partitionCount) {
        this(keyCount, skew, 0, 0, partitionCount);
    }

    /** Adds {@code uniformKeyCount} keys of equal weight, which together carry {@code uniformShare} of the traffic. */
    public KeySpace(int keyCount, double skew, int uniformKeyCount, double uniformShare, int partitionCount) {
        keys = new byte[keyCount + uniformKeyCount][];
        partitions = new int[keys.length];
        weights = new double[keys.length];
        double totalWeight = IntStream.rangeClosed(1, keyCount)
                .mapToDouble(rank -> Math.pow(rank, -skew))
                .sum();
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            keys[keyIndex] = ("truck-" + (keyIndex + 1)).getBytes(StandardCharsets.US_ASCII);
            partitions[keyIndex] = Utils.toPositive(Utils.murmur2(keys[keyIndex])) % partitionCount;
            weights[keyIndex] = keyIndex < keyCount
                    ? (1 - uniformShare) * Math.pow(keyIndex + 1, -skew) / totalWeight
                    : uniformShare / uniformKeyCount;
        }
    }

    public int getKeyCount() {
        return keys.length;
    }

    public byte[] getKey(int keyIndex) {
        return keys[keyIndex];
    }

    public int getPartition(int keyIndex) {
        return partitions[keyIndex];
    }

    /** Returns the key's fraction of the traffic. */
    public double getWeight(int keyIndex) {
        return weights[keyIndex];
    }
}
