package io.tierlog.simulation.check;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import io.tierlog.simulation.cluster.TinyConfigs;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.SegmentReader;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.directory.DiskStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Reads which records a disk or the bucket holds, without asking a node and without changing either. */
final class StoredRecords {
    /** The offset and the leader epoch identify a record; {@code proven} if its copy alone shows that it is committed. */
    record StoredRecord(PartitionId partitionId, long offset, int epoch, boolean proven) {}

    private StoredRecords() {}

    /** Returns the records of the logs that local storage recovers from a copy of the disk. */
    static List<StoredRecord> readLogs(SimulatedDisk.Snapshot disk) {
        Simulation simulation = new Simulation(0);
        SimulatedNode node = simulation.createNode("inspection");
        node.getDisk().restoreSnapshot(disk);
        NodeEnvironment environment = node.start();
        EventLoop loop = environment.threads().createEventLoop("inspection");
        StorageConfig config = TinyConfigs.createStorageConfig(SimulatedBroker.DATA_DIRECTORY, 1, Duration.ofDays(7));
        List<StoredRecord> records = new ArrayList<>();
        try {
            for (LocalLog log : DiskStorage.open(environment, config, List.of(loop))
                    .getLogStore(0)
                    .getLogs()) {
                for (LocalSegment segment : List.copyOf(log.getSegments())) {
                    SegmentReader reader = simulation.await(
                            CompletableFuture.supplyAsync(() -> log.openSegment(segment, segment.getEndOffset()), loop)
                                    .thenCompose(Function.identity()));
                    readSegment(log, reader, segment.getStartOffset(), records);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return records;
    }

    /** Returns the records of every file, in any directory, that has the partition in its path and starts with a batch. */
    static List<StoredRecord> readFiles(SimulatedDisk disk, PartitionId partitionId) {
        List<StoredRecord> records = new ArrayList<>();
        try {
            for (Path path : disk.listFiles()) {
                if (path.toString().contains(partitionId + "/")) {
                    addBatches(partitionId, ByteBuffer.wrap(disk.getFileAccess().readFile(path)), 0, records);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return records;
    }

    /** Returns the records of the partition's complete segment objects, except those that are recorded as aborted. */
    static List<StoredRecord> readObjects(SimulatedCluster cluster, PartitionId partitionId) {
        List<StoredRecord> records = new ArrayList<>();
        for (OpenUpload upload : cluster.getPartition(partitionId).remoteLog().openUploads()) {
            String key = ObjectKeys.formatKey(cluster.getImage().clusterId(), partitionId, upload);
            byte[] object = cluster.getSimulation().getObjectStore().getBucket().findObject(key);
            if (object != null && upload.kind() == OpenUpload.Kind.SEGMENT) {
                SegmentFooter footer = decodeFooter(key, object);
                LongStream.range(upload.startOffset(), footer.createEntry(0).endOffset())
                        .forEach(
                                offset -> records.add(new StoredRecord(partitionId, offset, footer.dataEpoch(), true)));
            }
        }
        return records;
    }

    static SegmentFooter decodeFooter(String key, byte[] object) {
        int footerBytes = ByteBuffer.wrap(object).getInt(object.length - SegmentFooter.TRAILER_BYTES);
        try {
            return SegmentFooter.decodeFooter(
                    Arrays.copyOfRange(object, object.length - footerBytes, object.length), key);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void readSegment(LocalLog log, SegmentReader reader, long startOffset, List<StoredRecord> records) {
        try {
            long offset = startOffset;
            while (offset < reader.getEndOffset()) {
                ByteBuf batches = reader.readBatches(offset, reader.getEndOffset(), Integer.MAX_VALUE / 2);
                addBatches(log.getPartitionId(), batches.nioBuffer(), log.getHighWatermark(), records);
                offset = RecordBatches.findEndOffset(batches);
                batches.release();
            }
        } catch (IOException _) {
            // The rest of a damaged segment is no copy.
        }
    }

    private static void addBatches(
            PartitionId partitionId, ByteBuffer batches, long highWatermark, List<StoredRecord> records) {
        try {
            for (RecordBatch batch : MemoryRecords.readableRecords(batches).batches()) {
                batch.ensureValid();
                LongStream.range(batch.baseOffset(), batch.baseOffset() + batch.countOrNull())
                        .forEach(offset -> records.add(new StoredRecord(
                                partitionId, offset, batch.partitionLeaderEpoch(), offset < highWatermark)));
            }
        } catch (CorruptRecordException _) {
            // Padding, an index or the contents of a reused file follow the last batch.
        }
    }
}
