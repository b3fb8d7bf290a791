package io.tierlog.coordinator.log;

import io.tierlog.common.io.Clock;
import io.tierlog.metadata.RemoteLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Keeps one partition short: it writes every group again, a few per entry between the ordinary records, and then deletes
 * what precedes them. An incomplete checkpoint is harmless. The deletion waits until the checkpoint is uploaded, so the
 * bucket alone always holds a complete state; the replicas' copies do not wait for that. Owned by the shard.
 */
public final class GroupCheckpointer {
    /** The state to write. */
    public interface Source {
        /** Returns one task for each group or transaction, which writes its state at that time and returns the number of values. */
        List<IntSupplier> listStateWriters();
    }

    /**
     * When a checkpoint is due.
     *
     * @param minGrowthBytes the growth of the log that causes one, if it also exceeds the size of the previous checkpoint
     * @param maxInterval the time after which any write causes one
     * @param valuesPerEntry the number of offsets and members after which an entry takes no further group
     */
    public record Policy(long minGrowthBytes, Duration maxInterval, int valuesPerEntry) {}

    /** A committed checkpoint in {@code [startOffset, endOffset)}. */
    private record Checkpoint(long startOffset, long endOffset) {}

    private final LogChannel channel;
    private final LogWriter writer;
    private final Clock clock;
    private final Policy policy;
    private final Source source;
    private final List<Checkpoint> awaitingUpload = new ArrayList<>();
    private boolean deleting;
    private boolean active;
    private long dueWrittenBytes;
    private long dueNanos;

    public GroupCheckpointer(
            LogChannel channel, LogWriter writer, Clock clock, Policy policy, Source source, long loadedBytes) {
        this.channel = channel;
        this.writer = writer;
        this.clock = clock;
        this.policy = policy;
        this.source = source;
        this.dueWrittenBytes = policy.minGrowthBytes() - loadedBytes;
        this.dueNanos = clock.getMonotonicNanos() + policy.maxInterval().toNanos();
    }

    /** Records the last loaded checkpoint, which began at {@code startOffset}, if its coordinator failed before it did. */
    public void resumeCheckpoint(long startOffset) {
        RemoteLog remoteLog = channel.getRemoteLog();
        if (startOffset > remoteLog.getObsoleteEndOffset() && startOffset >= findGapEndOffset(remoteLog)) {
            channel.supersedeRecords(startOffset);
        }
    }

    /** Starts a checkpoint if one is due. Only a write triggers this, so an idle partition stays fully uploaded. */
    public void onEntryCommitted() {
        if (!active && (writer.getWrittenBytes() >= dueWrittenBytes || clock.getMonotonicNanos() - dueNanos >= 0)) {
            active = true;
            writeGroups(source.listStateWriters().iterator(), writer.getEndOffset(), writer.getWrittenBytes());
        }
    }

    /** Deletes the records before the last uploaded checkpoint. After a failure, the next call tries again. */
    public void deleteObsoleteRecords() {
        RemoteLog remoteLog = channel.getRemoteLog();
        long gapEndOffset = findGapEndOffset(remoteLog);
        awaitingUpload.removeIf(checkpoint ->
                checkpoint.startOffset() < gapEndOffset || checkpoint.startOffset() <= remoteLog.logStartOffset());
        long deletableOffset = awaitingUpload.stream()
                .filter(checkpoint -> checkpoint.endOffset() <= remoteLog.endOffset())
                .mapToLong(Checkpoint::startOffset)
                .max()
                .orElse(0);
        if (deletableOffset > 0 && !deleting) {
            deleting = true;
            channel.deleteRecords(deletableOffset, () -> deleting = false);
        }
    }

    /** Part of a checkpoint that starts below the result may be lost, or may never be uploaded. */
    private static long findGapEndOffset(RemoteLog remoteLog) {
        return remoteLog.gaps().isEmpty() ? 0 : remoteLog.gaps().getLast().endOffset();
    }

    private void writeGroups(Iterator<IntSupplier> stateWriters, long startOffset, long startBytes) {
        int valueCount = 0;
        while (stateWriters.hasNext() && valueCount < policy.valuesPerEntry()) {
            valueCount += 1 + stateWriters.next().getAsInt();
        }
        if (!stateWriters.hasNext()) {
            writer.writeRecord(new GroupRecord.CheckpointCompleted(startOffset));
        }
        writer.awaitCommit(() -> {
            if (stateWriters.hasNext()) {
                channel.postTask(() -> writeGroups(stateWriters, startOffset, startBytes));
                return;
            }
            active = false;
            awaitingUpload.add(new Checkpoint(startOffset, writer.getEndOffset()));
            channel.supersedeRecords(startOffset);
            dueWrittenBytes =
                    writer.getWrittenBytes() + Math.max(policy.minGrowthBytes(), writer.getWrittenBytes() - startBytes);
            dueNanos = clock.getMonotonicNanos() + policy.maxInterval().toNanos();
        });
    }
}
