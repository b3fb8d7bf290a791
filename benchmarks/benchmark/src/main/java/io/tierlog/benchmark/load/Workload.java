package io.tierlog.benchmark.load;

import java.util.Locale;

/** The presets of {@code docs/benchmarks.md}. {@link LoadConfig} can override each of their parameters. */
public enum Workload {
    FLEET(ProducerType.FLEET, 200, 10_000),
    GATEWAY(ProducerType.GATEWAY, 200, 10_000),
    DENSE(ProducerType.GATEWAY, 1000, 2500),
    BULK(ProducerType.BULK, 48, Double.POSITIVE_INFINITY),
    ONE_PARTITION(ProducerType.BULK, 1, Double.POSITIVE_INFINITY),
    FAILOVER(ProducerType.GATEWAY, 1000, 2500),
    REPLAY(ProducerType.GATEWAY, 200, 10_000),
    REPLAY_REBUILD(ProducerType.GATEWAY, 300, 20_000),
    DEVICES(ProducerType.GATEWAY, 200, 5000);

    /** A client implementation with its default producer count, key count and skew. */
    enum ProducerType {
        FLEET(4000, 4000, 0.536),
        GATEWAY(8, 60_000, 0.7),
        BULK(4, 60_000, 0);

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

    /** Returns the name on the command line, such as {@code one-partition}. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
