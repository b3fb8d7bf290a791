package io.tierlog.broker.control;

import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.wire.AppliedPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the cluster, the generation and the highest metadata position that this broker has applied, encoded at the
 * cluster's feature level. Writes are
 * asynchronous and at most one per {@link #WRITE_INTERVAL}, so no failover waits for them. Owned by the metadata
 * client's loop.
 */
public final class PositionFile {
    private static final Logger LOG = LoggerFactory.getLogger(PositionFile.class);
    private static final BlobFormat FORMAT = new BlobFormat("Metadata position", 0x544C4250, 1);
    private static final String FILE_NAME = "metadata-position";
    private static final Duration WRITE_INTERVAL = Duration.ofSeconds(1);

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final Worker worker;
    private final Path path;
    private @Nullable AppliedPosition unwrittenPosition;
    private int featureLevel;
    private boolean writing;

    PositionFile(NodeEnvironment environment, EventLoop loop, Path dataDirectory) {
        this.environment = environment;
        this.loop = loop;
        this.worker = environment.threads().createWorker("metadata-position", 1, Threads.Priority.BACKGROUND);
        this.path = dataDirectory.resolve(FILE_NAME);
    }

    /** Returns the cluster's level when {@code dataDirectory} was last used, unless it is new or the file is damaged. Throws for a newer level. */
    public static OptionalInt readFeatureLevel(Disk disk, Path dataDirectory) throws IOException {
        Path path = dataDirectory.resolve(FILE_NAME);
        try {
            return disk.exists(path)
                    ? OptionalInt.of(MetadataCodec.readFeatureLevel(
                            FORMAT.decode(disk.readFile(path), path).payload(), path))
                    : OptionalInt.empty();
        } catch (CorruptDataException _) {
            return OptionalInt.empty();
        }
    }

    /** Passes the stored position to {@code callback}; it is empty for a new directory and for a damaged file. */
    void readPosition(Consumer<Optional<AppliedPosition>> callback) {
        loop.handleCompletion(worker.submit(this::readFile), callback, environment.fatalErrorHandler());
    }

    /** Stores {@code position} at once, and runs {@code onDurable} afterwards. */
    void writePosition(AppliedPosition position, int level, Runnable onDurable) {
        unwrittenPosition = null;
        loop.handleCompletion(
                worker.submit(() -> {
                    environment.disk().replaceFile(path, FORMAT.encode(MetadataCodec.encodeValue(position, level)));
                    return position;
                }),
                _ -> onDurable.run(),
                environment.fatalErrorHandler());
    }

    /** Stores {@code position} or a later one soon. */
    void updatePosition(AppliedPosition position, int level) {
        featureLevel = level;
        unwrittenPosition = position;
        if (!writing) {
            writeLatestPosition();
        }
    }

    private void writeLatestPosition() {
        writing = unwrittenPosition != null;
        if (unwrittenPosition != null) {
            writePosition(
                    unwrittenPosition, featureLevel, () -> loop.schedule(WRITE_INTERVAL, this::writeLatestPosition));
        }
    }

    private Optional<AppliedPosition> readFile() throws IOException {
        if (!environment.disk().exists(path)) {
            return Optional.empty();
        }
        try {
            return Optional.of(MetadataCodec.decodeValue(
                    FORMAT.decode(environment.disk().readFile(path), path).payload(), AppliedPosition.class));
        } catch (CorruptDataException e) {
            LOG.warn("{}; the broker continues without it", e.getMessage());
            return Optional.empty();
        }
    }
}
