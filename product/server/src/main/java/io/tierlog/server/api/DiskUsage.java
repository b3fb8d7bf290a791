package io.tierlog.server.api;

import io.tierlog.common.io.Disk;
import io.tierlog.common.io.Worker;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** Measures the file system that holds a broker's data directory. Thread-safe. */
public final class DiskUsage {
    /** The size and the free bytes of the file system. */
    public record Space(long totalBytes, long usableBytes) {}

    private final Disk disk;
    private final Path dataDirectory;
    private final Worker worker;

    public DiskUsage(Disk disk, Path dataDirectory, Worker worker) {
        this.disk = disk;
        this.dataDirectory = dataDirectory;
        this.worker = worker;
    }

    public Path getDataDirectory() {
        return dataDirectory;
    }

    public CompletableFuture<Space> measureSpace() {
        return worker.submit(() -> new Space(disk.getTotalBytes(dataDirectory), disk.getUsableBytes(dataDirectory)));
    }
}
