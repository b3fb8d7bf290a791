package io.tierlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.NewerVersionException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Disk;
import io.tierlog.storage.segment.AlignedBufferPool;
import io.tierlog.storage.wal.WalFiles;
import io.tierlog.storage.wal.WalReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one shard's logs from its checkpoint and WAL. Replay writes each batch to the same position of the same file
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

    /** Blocking. It throws if a write or sync fails, or if the data has a newer format. */
    public static Result recoverShard(StorageContext context, ShardPaths paths) throws IOException {
        Disk disk = context.environment().disk();
        if (disk.exists(paths.walDirectory())) {
            // The previous process may have died between a rename and its sync.
            disk.syncDirectory(paths.walDirectory());
        }
        WalFiles files =
                new WalFiles(disk, paths.walDirectory(), context.config().wal().fileBytes());
        Checkpoint checkpoint;
        try {
            checkpoint = Checkpoint.readFile(disk, paths.walDirectory(), paths.logsDirectory());
        } catch (NewerVersionException e) {
            throw e;
        } catch (IOException e) {
            ShardLogStore empty = new ShardLogStore(context, paths, files, new Checkpoint(0, 0, new TreeMap<>()));
            return new Result(empty, "the checkpoint is unreadable: " + e);
        }
        return new ShardRecovery(new ShardLogStore(context, paths, files, checkpoint))
                .replayWal(checkpoint, files, paths.salt());
    }

    @Override
    public void releaseBelow(long position) {
        store.flusher.writeBelow(position);
    }

    @Override
    public void replayBatch(int logId, long highWatermark, long position) throws CorruptDataException {
        DiskLocalLog log = getLog(logId);
        int index = store.ring.getIndex(position);
        long baseOffset = RecordBatches.getBaseOffset(store.ring.getBuffer(), index);
        int epoch = RecordBatches.getLeaderEpoch(store.ring.getBuffer(), index);
        if (baseOffset != log.getEndOffset() || epoch != log.getLastEpoch()) {
            throw new CorruptDataException("A batch of partition=%s has baseOffset=%d and epoch=%d, expected %d and %d"
                    .formatted(log.getPartitionId(), baseOffset, epoch, log.getEndOffset(), log.getLastEpoch()));
        }
        log.advanceHighWatermark(highWatermark);
        log.applyBatch(position, position - store.ring.getCapacityBytes());
    }

    @Override
    public void replayBypassedBatch(int logId, long highWatermark, long position) throws CorruptDataException {
        replayBatch(logId, highWatermark, position);
        store.flusher.markFlushed(getLog(logId));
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

    private Result replayWal(Checkpoint checkpoint, WalFiles files, long salt) throws IOException {
        checkpoint.logs().forEach((logId, state) -> logsById.put(logId, store.restoreLog(logId, state)));
        AlignedBufferPool buffers = store.context.segmentIo().buffers();
        ByteBuffer scratch = buffers.acquireBuffer();
        try {
            WalReader.Result result =
                    new WalReader(store.ring, files, salt, scratch, this).replayFrames(checkpoint.walPosition());
            store.wal.resumeAt(result);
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
