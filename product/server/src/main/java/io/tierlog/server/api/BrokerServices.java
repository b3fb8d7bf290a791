package io.tierlog.server.api;

import io.tierlog.broker.control.ControllerStatus;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.tiering.TieringStatus;
import io.tierlog.tiering.verify.HistoryVerifier;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The thread-safe parts of the broker that request handlers use.
 *
 * @param worker runs the blocking calls of administrative requests
 */
public record BrokerServices(
        NodeEnvironment environment,
        NodeConfig config,
        SecurityServices security,
        ControllerClient controller,
        Supplier<CompletableFuture<List<ControllerStatus>>> controllerStatuses,
        Supplier<TieringStatus> tieringStatus,
        HistoryVerifier verifier,
        Worker worker) {

    /** The size and the free bytes of the file system that holds the data directory. */
    public record DiskSpace(long totalBytes, long usableBytes) {}

    public CompletableFuture<DiskSpace> measureDiskSpace() {
        Disk disk = environment.disk();
        return worker.submit(() ->
                new DiskSpace(disk.getTotalBytes(config.dataDirectory()), disk.getUsableBytes(config.dataDirectory())));
    }
}
