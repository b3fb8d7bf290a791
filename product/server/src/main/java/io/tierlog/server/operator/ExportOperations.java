package io.tierlog.server.operator;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.storage.RetainedCopies;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Answers the requests of {@code tierlog partition export} from this broker's retained segments. Owned by a shard. */
public final class ExportOperations {
    private static final int CHUNK_BYTES = 1 << 20;

    private final ShardMetadata metadata;
    private final RetainedCopies retainedCopies;
    private final Disk disk;
    private final Worker worker;

    public ExportOperations(ShardMetadata metadata, RetainedCopies retainedCopies, Disk disk, Worker worker) {
        this.metadata = metadata;
        this.retainedCopies = retainedCopies;
        this.disk = disk;
        this.worker = worker;
    }

    CompletableFuture<RetainedFiles> listFiles(Permissions permissions, OperatorRequest.ListRetainedFiles request) {
        PartitionId partitionId = resolvePartition(permissions, request.topic(), request.partitionIndex());
        RemoteLog log = Objects.requireNonNull(metadata.getImage().getPartition(partitionId))
                .remoteLog();
        return readDisk(() -> new RetainedFiles(
                retainedCopies.listFiles(partitionId).stream()
                        .map(ExportOperations::getName)
                        .toList(),
                Stream.concat(log.gaps().stream(), log.damagedRanges().stream()).toList(),
                log.epochs(),
                log.endOffset()));
    }

    CompletableFuture<RetainedFiles.Chunk> readChunk(
            Permissions permissions, OperatorRequest.ReadRetainedFile request) {
        PartitionId partitionId = resolvePartition(permissions, request.topic(), request.partitionIndex());
        return readDisk(() -> {
            // The name is only compared, and never becomes part of a path.
            Optional<Path> path = retainedCopies.listFiles(partitionId).stream()
                    .filter(file -> getName(file).equals(request.name()))
                    .findFirst();
            if (path.isEmpty() || request.position() < 0) {
                throw new RequestException(
                        Errors.INVALID_REQUEST,
                        "No retained file has name=%s and position=%d".formatted(request.name(), request.position()));
            }
            try (DiskFile file = disk.openFile(path.get(), Disk.Mode.READ)) {
                ByteBuffer buffer = ByteBuffer.allocate(CHUNK_BYTES);
                return new RetainedFiles.Chunk(Arrays.copyOf(buffer.array(), file.read(buffer, request.position())));
            }
        });
    }

    private PartitionId resolvePartition(Permissions permissions, @Nullable String topic, int partitionIndex) {
        if (topic == null) {
            throw new RequestException(Errors.INVALID_REQUEST, "The request requires the field 'topic'");
        }
        permissions.requireTopic(topic, AclOperation.READ);
        return ImageQueries.requirePartition(metadata.getImage(), topic, partitionIndex);
    }

    private <T> CompletableFuture<T> readDisk(Callable<T> read) {
        return worker.submit(read)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        Futures.unwrapCause(error) instanceof IOException failure
                                ? new RequestException(
                                        Errors.KAFKA_STORAGE_ERROR, "Cannot read the retained segments: " + failure)
                                : error));
    }

    private static String getName(Path file) {
        return String.valueOf(file.getFileName());
    }
}
