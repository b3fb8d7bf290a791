package io.tierlog.benchmark.compare;

import java.io.IOException;
import java.util.List;

/** A running system with three brokers and three controllers. Its {@link Workspace} stops it. Thread-safe. */
interface Cluster {
    int CONTROLLER_COUNT = 3;

    /** Returns the most recent process of each broker, in the order of the broker ids. */
    List<ProcessHandle> getBrokers();

    List<ProcessHandle> getControllers();

    /** Erases the data of the broker {@code brokerId} (from 1), which must not be running, and starts it. */
    void replaceBroker(int brokerId) throws IOException, InterruptedException;
}
