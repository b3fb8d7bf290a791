package io.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.storage.directory.DiskStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** One shard on a simulated node, with tiny sizes, for scenario tests. */
public final class SimulatedStorage {
    static final Path DIRECTORY = Path.of("/data");
    static final PartitionId PARTITION = new PartitionId(new UUID(1, 2), 0);
    static final Duration PRODUCER_EXPIRATION = Duration.ofHours(1);

    final Simulation simulation = new Simulation(1);
    final SimulatedNode node = simulation.createNode("broker");
    final SimulatedDisk disk = node.getDisk();
    LocalStorage storage;
    LogStore store;
    LocalLog log;

    SimulatedStorage() throws IOException {
        restartNode();
        log.appendEpochMarker(1);
    }

    static LocalStorage openStorage(NodeEnvironment environment, StorageConfig config) throws IOException {
        List<EventLoop> loops = IntStream.range(0, config.shardCount())
                .mapToObj(index -> environment.threads().createEventLoop("shard-" + index))
                .toList();
        return DiskStorage.open(environment, config, loops);
    }

    void restartNode() throws IOException {
        node.losePower();
        storage = openStorage(node.start(), createStorageConfig(DIRECTORY, 1, PRODUCER_EXPIRATION));
        store = storage.getLogStore(0);
        log = store.openLog(PARTITION);
    }

    void appendSynced(ByteBuf batch) {
        appendSynced(log, batch);
    }

    /** Appends one batch in a WAL write of its own. */
    void appendSynced(LocalLog target, ByteBuf batch) {
        simulation.runUntil(() -> store.hasAppendCapacity(batch.readableBytes()));
        target.appendAsLeader(batch);
        simulation.runUntil(() -> target.getSyncedPosition().endOffset() == target.getEndOffset());
    }

    void appendSynced(int batchCount, int valueBytes) {
        for (int index = 0; index < batchCount; index++) {
            appendSynced(TestBatches.createBatch(valueBytes));
        }
    }

    void deleteDurably(Path path) throws IOException {
        disk.getFileAccess().delete(path);
        disk.getFileAccess().syncDirectory(path.getParent());
    }

    SegmentReader openReader(LocalSegment segment) {
        return simulation.await(log.openSegment(segment, segment.getEndOffset()));
    }

    /** Reads and verifies all segment files of the log, and returns the number of batches. */
    int readAllBatches() throws IOException {
        int batchCount = 0;
        for (LocalSegment segment : log.getSegments()) {
            SegmentReader reader = openReader(segment);
            long sizeBytes = 0;
            for (long offset = segment.getStartOffset(); offset < segment.getEndOffset(); batchCount++) {
                ByteBuf batch = reader.readBatches(offset, segment.getEndOffset(), 1);
                offset = RecordBatches.getEndOffset(batch, batch.readerIndex());
                sizeBytes += batch.readableBytes();
                batch.release();
            }
            assertThat(sizeBytes).isEqualTo(segment.getSizeBytes());
        }
        return batchCount;
    }

    List<Path> findFiles(String directoryName, String suffix) {
        return disk.listFiles().stream()
                .filter(path -> path.startsWith(DIRECTORY.resolve(directoryName))
                        && path.toString().endsWith(suffix))
                .toList();
    }

    /** Returns sizes with which a few small batches reach every limit. */
    public static StorageConfig createStorageConfig(Path directory, int shardCount, Duration producerExpiration) {
        return new StorageConfig(
                directory,
                shardCount,
                new WalConfig(
                        /* tailCacheBytes= */ 64 << 10,
                        /* fileBytes= */ 32 << 10,
                        /* checkpointBytes= */ 128 << 10,
                        /* checkpointInterval= */ Duration.ofSeconds(10),
                        /* bypassBytes= */ 2 << 10),
                new SegmentFileConfig(
                        /* ioBufferBytes= */ 8 << 10,
                        /* indexIntervalBytes= */ 512,
                        /* maxOpenFiles= */ 4,
                        /* flushDelay= */ Duration.ofSeconds(2)),
                new SpareFileConfig(
                        /* minFileBytes= */ 1 << 10,
                        /* maxBytes= */ 256 << 10,
                        /* expiration= */ Duration.ofSeconds(10)),
                producerExpiration,
                /* producerStateBytes= */ 4 << 20);
    }
}
