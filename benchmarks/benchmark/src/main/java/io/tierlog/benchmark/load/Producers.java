package io.tierlog.benchmark.load;

/** The producers of a generator. They send the arrivals of {@link LoadContext#phase}. */
interface Producers extends AutoCloseable {
    /** Returns whether every producer can send. */
    boolean isReady();

    /** Returns an estimate of the batch bytes per value byte. */
    double getBatchSizeRatio();

    @Override
    void close();
}
