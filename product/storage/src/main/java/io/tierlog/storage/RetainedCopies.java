package io.tierlog.storage;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import io.tierlog.common.io.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies of segments that a broker had to remove from a log although they may hold the last copy of an acknowledged
 * record. Each is a file {@code retained/TOPIC_ID-PARTITION/START_OFFSET-EPOCH.log} of plain record batches, which only an
 * operator deletes. Thread-safe.
 */
public final class RetainedCopies {
    private static final Logger LOG = LoggerFactory.getLogger(RetainedCopies.class);

    private interface BatchSource {
        void writeBatches(DiskFile output) throws IOException;
    }

    private final Disk disk;
    private final Worker worker;
    private final Path directory;

    public RetainedCopies(Disk disk, Worker worker, Path dataDirectory) {
        this.disk = disk;
        this.worker = worker;
        this.directory = dataDirectory.resolve(StorageConfig.RETAINED_DIRECTORY_NAME);
    }

    /** Returns the files of a partition in the order of their start offsets; their offsets may overlap. Blocking. */
    public List<Path> listFiles(PartitionId partitionId) throws IOException {
        Path partitionDirectory = directory.resolve(partitionId.toString());
        return disk.listDirectory(partitionDirectory).stream()
                .filter(name -> name.endsWith(".log"))
                .map(partitionDirectory::resolve)
                .toList();
    }

    /**
     * Durably copies {@code segments}, which must not change until the future completes. Called on the
     * log's event loop. The future is already complete if there is nothing to copy.
     */
    public CompletableFuture<?> retainSegments(LocalLog log, List<LocalSegment> segments) {
        List<CompletableFuture<?>> copies = new ArrayList<>();
        for (LocalSegment segment : segments) {
            Path source = segment.getPath();
            long sizeBytes = segment.getSizeBytes();
            Path target = resolveFile(log.getPartitionId(), segment.getStartOffset(), segment.getEpoch());
            // Opening a segment writes its cached batches to the file. The bytes are copied unverified, since a damaged
            // segment still has intact batches.
            copies.add(log.openSegment(segment, segment.getEndOffset())
                    .thenCompose(reader -> worker.submit(() -> disk.exists(source)
                            ? copyFile(reader::copyUnverifiedBatches, sizeBytes, target)
                            : target)));
        }
        return CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new));
    }

    /** Durably stores {@code batches}, which start at {@code startOffset} and have one {@code epoch}. */
    public CompletableFuture<?> retainBatches(
            PartitionId partitionId, long startOffset, int epoch, ByteBuffer batches) {
        return worker.submit(() -> copyFile(
                output -> output.write(batches, 0), batches.remaining(), resolveFile(partitionId, startOffset, epoch)));
    }

    private Path resolveFile(PartitionId partitionId, long startOffset, int epoch) {
        return directory.resolve(partitionId.toString()).resolve("%020d-%d.log".formatted(startOffset, epoch));
    }

    private Path copyFile(BatchSource source, long sizeBytes, Path target) throws IOException {
        Path targetDirectory = Objects.requireNonNull(target.getParent());
        if (!disk.exists(target) || disk.getFileSize(target) < sizeBytes) {
            disk.createDirectoriesDurably(directory);
            disk.createDirectoriesDurably(targetDirectory);
            Path temporaryPath = target.resolveSibling(target.getFileName() + ".tmp");
            try {
                long copyBytes = writeCopy(source, temporaryPath);
                if (!disk.exists(target) || disk.getFileSize(target) < copyBytes) {
                    disk.rename(temporaryPath, target);
                    LOG.warn("Retained {} bytes as {}: they may be the last copy of their records", copyBytes, target);
                }
            } finally {
                disk.delete(temporaryPath);
            }
        }
        disk.syncDirectory(targetDirectory);
        return target;
    }

    private long writeCopy(BatchSource source, Path target) throws IOException {
        try (DiskFile output = disk.openFile(target, Disk.Mode.WRITE)) {
            output.truncate(0);
            source.writeBatches(output);
            output.sync();
            return output.getSize();
        }
    }
}
