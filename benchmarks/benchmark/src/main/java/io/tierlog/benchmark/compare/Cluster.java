package io.tierlog.benchmark.compare;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/** A running system with three brokers and three controllers. Its {@link Workspace} stops it. Thread-safe. */
interface Cluster {
    int CONTROLLER_COUNT = 3;

    /** Returns the most recent process of each broker, in the order of the broker ids. */
    List<ProcessHandle> getBrokers();

    List<ProcessHandle> getControllers();

    /** Returns the URL of each broker's Prometheus metrics, if they are served without a login. */
    default List<URI> listMetricsEndpoints() {
        return List.of();
    }

    /** Returns the data directory of the broker {@code brokerId} (from 1). */
    Path getDataDirectory(int brokerId);

    /** Starts the broker {@code brokerId} (from 1), which must not be running. Its data directory may be missing. */
    void startBroker(int brokerId) throws IOException, InterruptedException;
}
