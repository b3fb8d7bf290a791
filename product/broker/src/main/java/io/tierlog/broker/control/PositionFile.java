package io.tierlog.broker.control;

import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the cluster, the generation and the highest metadata position that this broker has applied. Writes are
 * asynchronous and at most one per {@link #WRITE_INTERVAL}, so no failover waits for them. Owned by the metadata
 * client's loop.
 */
final class PositionFile {
    private static final Logger LOG = LoggerFactory.getLogger(PositionFile.class);
    private static final BlobFormat FORMAT = new BlobFormat("Metadata position", 0x544C4250, 1);
    private static final Duration WRITE_INTERVAL = Duration.ofSeconds(1);

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final Worker worker;
    private final Path path;
    private @Nullable AppliedPosition unwrittenPosition;
    private boolean writing;

    PositionFile(NodeEnvironment environment, EventLoop loop, Path dataDirectory) {
        this.environment = environment;
        this.loop = loop;
        this.worker = environment.threads().createWorker("metadata-position", 1, Threads.Priority.BACKGROUND);
        this.path = dataDirectory.resolve("metadata-position");
    }

    /** Passes the stored position to {@code callback}; it is empty for a new directory and for a damaged file. */
    void readPosition(Consumer<Optional<AppliedPosition>> callback) {
        loop.handleCompletion(worker.submit(this::readFile), callback, environment.fatalErrorHandler());
    }

    /** Stores {@code position} at once, and runs {@code onDurable} afterwards. */
    void writePosition(AppliedPosition position, Runnable onDurable) {
        unwrittenPosition = null;
        loop.handleCompletion(
                worker.submit(() -> {
                    environment.disk().replaceFile(path, FORMAT.encode(MetadataCodec.encodeValue(position)));
                    return position;
                }),
                _ -> onDurable.run(),
                environment.fatalErrorHandler());
    }

    /** Stores {@code position} or a later one soon. */
    void updatePosition(AppliedPosition position) {
        unwrittenPosition = position;
        if (!writing) {
            writeLatestPosition();
        }
    }

    private void writeLatestPosition() {
        writing = unwrittenPosition != null;
        if (unwrittenPosition != null) {
            writePosition(unwrittenPosition, () -> loop.schedule(WRITE_INTERVAL, this::writeLatestPosition));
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
