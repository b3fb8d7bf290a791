package io.tierlog.benchmark.load;

import java.util.List;
import java.util.Locale;

/** The presets of {@code docs/benchmarks.md}. {@link LoadConfig} can override each of their parameters. */
public enum Workload {
    FLEET(ProducerType.FLEET, 200, 10_000),
    GATEWAY(ProducerType.GATEWAY, 200, 10_000),
    STOCK(ProducerType.STOCK, 200, 10_000),
    LARGE_BATCH(ProducerType.STOCK, 200, 10_000),
    BATCHING_FLEET(ProducerType.FLEET, 200, 10_000),
    DENSE(ProducerType.STOCK, 1000, 2500),
    BULK(ProducerType.BULK, 48, Double.POSITIVE_INFINITY),
    ONE_PARTITION(ProducerType.BULK, 1, Double.POSITIVE_INFINITY),
    FAILOVER(ProducerType.STOCK, 1000, 2500),
    REPLAY(ProducerType.STOCK, 200, 10_000),
    REPLAY_REBUILD(ProducerType.STOCK, 300, 20_000),
    DEVICES(ProducerType.STOCK, 200, 5000),
    BURST(ProducerType.MIXED, 150, 30_000),
    MANY_CLIENTS(ProducerType.SERVICE, 600, 30_000),
    SLOW_BROKER(ProducerType.STOCK, 400, 60_000),
    MOVING_PAUSE(ProducerType.STOCK, 400, 40_000),
    SMALL_FLEET(ProducerType.FLEET, 1200, 35_000),
    COMPRESSED(ProducerType.COMPRESSING, 240, 80_000),
    LAGGING_CONSUMER(ProducerType.STOCK, 3000, 30_000);

    /** A client implementation with its default producer count, key count and skew. */
    enum ProducerType {
        FLEET(4000, 4000, 0.536),
        GATEWAY(8, 60_000, 0.7),
        STOCK(8, 60_000, 0.7),
        BULK(4, 60_000, 0),
        MIXED(24, 60_000, 1),
        SERVICE(100, 60_000, 0.7),
        COMPRESSING(48, 60_000, 0.7);

        final int producerCount;
        final int keyCount;
        final double skew;

        ProducerType(int producerCount, int keyCount, double skew) {
            this.producerCount = producerCount;
            this.keyCount = keyCount;
            this.skew = skew;
        }
    }

    final ProducerType producerType;
    final int partitionCount;
    final double rate;

    Workload(ProducerType producerType, int partitionCount, double rate) {
        this.producerType = producerType;
        this.partitionCount = partitionCount;
        this.rate = rate;
    }

    RateProfile getRateProfile() {
        return switch (this) {
            case BURST -> RateProfile.BURST;
            case COMPRESSED -> RateProfile.SINE;
            default -> RateProfile.STEADY;
        };
    }

    /** Returns the codecs, which the producers use in turn. */
    List<String> getCodecs() {
        return switch (this) {
            case BURST -> List.of("none", "lz4", "zstd", "snappy", "gzip");
            case COMPRESSED -> List.of("lz4", "zstd", "snappy", "gzip");
            default -> List.of("none");
        };
    }

    /** Returns the mean value sizes, which the producers use in turn. */
    List<Integer> getRecordSizes() {
        return switch (this) {
            case BURST -> List.of(200, 800, 2000);
            case SMALL_FLEET, COMPRESSED -> List.of(200);
            default -> List.of(1000);
        };
    }

    int getMaxInFlightCount() {
        return producerType == ProducerType.GATEWAY || this == SMALL_FLEET ? 1 : 5;
    }

    /** Returns the value bytes at which a fleet connection adds no further waiting record to a batch. */
    int getFleetBatchBytes() {
        return this == BATCHING_FLEET ? 256 << 10 : 1;
    }

    int getConsumerSetCount() {
        return this == MANY_CLIENTS ? 2 : 1;
    }

    int getSegmentBytes() {
        return switch (producerType) {
            case BULK -> 64 << 20;
            case COMPRESSING -> 1 << 20;
            default -> 32 << 20;
        };
    }

    /** Returns the name on the command line, such as {@code one-partition}. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
