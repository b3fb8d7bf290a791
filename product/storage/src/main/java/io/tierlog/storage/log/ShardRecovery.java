package io.tierlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.DamageClassifier;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.segment.AlignedBufferPool;
import io.tierlog.storage.segment.SegmentIo;
import io.tierlog.storage.wal.WalFiles;
import io.tierlog.storage.wal.WalReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one shard's logs from its checkpoint and WAL. Replay writes each batch to the same batch position of the same file
 * as the original run, and repeats every later truncation and deletion, so it is correct over files in any later state.
 * It changes no byte after the batches that it writes, since batches that bypassed the WAL may lie there.
 */
public final class ShardRecovery implements WalReader.Handler {
    /**
     * @param store has not been started
     * @param damage why synced changes may be missing, or null; a damaged WAL must not be continued
     */
    public record Result(ShardLogStore store, @Nullable String damage) {}

    private final ShardLogStore store;
    private final Map<Integer, DiskLocalLog> logsById = new HashMap<>();

    private ShardRecovery(ShardLogStore store) {
        this.store = store;
    }

    /** Blocking. It throws for every failure that is not damage, such as an inaccessible file or a newer format. */
    public static Result recoverShard(
            NodeEnvironment environment,
            StorageConfig config,
            SegmentIo segmentIo,
            ShardThreads threads,
            ShardPaths paths)
            throws IOException {
        Disk disk = environment.disk();
        if (disk.exists(paths.walDirectory())) {
            // The previous process may have crashed between a rename and its sync.
            disk.syncDirectory(paths.walDirectory());
        }
        WalFiles files = new WalFiles(disk, paths.walDirectory(), config.wal().fileBytes());
        Checkpoint checkpoint;
        try {
            checkpoint = Checkpoint.readFile(disk, paths.walDirectory(), paths.logsDirectory());
        } catch (IOException e) {
            if (!DamageClassifier.indicatesDamage(e)) {
                throw e;
            }
            ShardLogStore empty = new ShardLogStore(
                    environment, config, segmentIo, threads, paths, files, new Checkpoint(0, 0, new TreeMap<>()));
            return new Result(empty, "the checkpoint is unreadable: " + e);
        }
        return new ShardRecovery(new ShardLogStore(environment, config, segmentIo, threads, paths, files, checkpoint))
                .replayWal(checkpoint, files, paths.salt(), segmentIo.buffers());
    }

    @Override
    public void releaseBelow(long position) {
        store.getFlusher().writeBelow(position);
    }

    @Override
    public void replayBatch(int logId, long highWatermark, long position) throws CorruptDataException {
        DiskLocalLog log = getLog(logId);
        int index = store.getRing().getIndex(position);
        long baseOffset = RecordBatches.getBaseOffset(store.getRing().getBuffer(), index);
        int epoch = RecordBatches.getLeaderEpoch(store.getRing().getBuffer(), index);
        if (baseOffset != log.getEndOffset() || epoch != log.getLastEpoch()) {
            throw new CorruptDataException("A batch of partition=%s has baseOffset=%d and epoch=%d, expected %d and %d"
                    .formatted(log.getPartitionId(), baseOffset, epoch, log.getEndOffset(), log.getLastEpoch()));
        }
        log.advanceHighWatermark(highWatermark);
        log.applyBatch(position, position - store.getRing().getCapacityBytes(), false);
    }

    @Override
    public void replayBypassedBatch(int logId, long highWatermark, long position) throws CorruptDataException {
        replayBatch(logId, highWatermark, position);
        store.getFlusher().markFlushed(getLog(logId));
    }

    @Override
    public void replayChange(ByteBuf encoded) throws IOException {
        int logId = encoded.readInt();
        LogChange change = Decoder.decodeAll("log change", encoded, LogChange::readFrom);
        if (change instanceof LogChange.Create(PartitionId partitionId)) {
            logsById.put(logId, store.restoreLog(logId, store.createState(partitionId)));
        } else {
            getLog(logId).applyChange(change);
        }
    }

    private Result replayWal(Checkpoint checkpoint, WalFiles files, long salt, AlignedBufferPool buffers)
            throws IOException {
        checkpoint.logs().forEach((logId, state) -> logsById.put(logId, store.restoreLog(logId, state)));

        ByteBuffer scratch = buffers.acquireBuffer();
        try {
            WalReader.Result result =
                    new WalReader(store.getRing(), files, salt, scratch, this).replayFrames(checkpoint.walPosition());
            store.resumeWal(result);
            return new Result(store, result.damage());
        } finally {
            buffers.releaseBuffer(scratch);
        }
    }

    private DiskLocalLog getLog(int logId) throws CorruptDataException {
        DiskLocalLog log = logsById.get(logId);
        if (log == null) {
            throw new CorruptDataException("A record has an unknown logId=" + logId);
        }
        return log;
    }
}
