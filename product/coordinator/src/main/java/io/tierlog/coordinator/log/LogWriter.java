package io.tierlog.coordinator.log;

import io.tierlog.common.io.Clock;
import io.tierlog.common.io.Worker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the records of one partition. All records that arrive during one append form the next entry. Only one batch is in
 * flight, so the log never holds a record without those before it. Owned by the shard.
 */
public final class LogWriter {
    /** An entry with more offsets and partitions takes too long to encode on the shard. */
    private static final int MAX_INLINE_VALUE_COUNT = 4000;

    private final LogChannel channel;
    private final Worker encoder;
    private final Clock clock;
    private final int maxFragmentBytes;
    private final Runnable commitListener;
    private List<GroupRecord> pendingRecords = new ArrayList<>();
    private List<Runnable> pendingCallbacks = new ArrayList<>();
    private @Nullable List<Runnable> inFlightCallbacks;
    private long entryCount;
    private long endOffset;
    private long writtenBytes;

    /** Creates a writer; {@code commitListener} runs after each committed entry. */
    public LogWriter(LogChannel channel, Worker encoder, Clock clock, int maxFragmentBytes, Runnable commitListener) {
        this.channel = channel;
        this.encoder = encoder;
        this.clock = clock;
        this.maxFragmentBytes = maxFragmentBytes;
        this.commitListener = commitListener;
    }

    /** Queues {@code record}. The records of one event loop task are committed atomically. A commit drops the one
     * before it in the same entry if it replaces all of its offsets. */
    public void writeRecord(GroupRecord record) {
        if (pendingRecords.isEmpty()) {
            entryCount++;
            if (inFlightCallbacks == null) {
                channel.postTask(this::flushRecords);
            }
        } else if (record instanceof GroupRecord.OffsetsCommitted commit
                && pendingRecords.getLast() instanceof GroupRecord.OffsetsCommitted previous
                && commit.replacesCommit(previous)) {
            pendingRecords.removeLast();
        }
        pendingRecords.add(record);
    }

    /** Runs {@code callback} when every record queued so far is committed, possibly within this call. */
    public void awaitCommit(Runnable callback) {
        if (!pendingRecords.isEmpty()) {
            pendingCallbacks.add(callback);
        } else if (inFlightCallbacks != null) {
            inFlightCallbacks.add(callback);
        } else {
            callback.run();
        }
    }

    /** Runs {@code callback} when every batch of an earlier writer of this epoch is committed, by appending an empty entry. */
    public void commitEarlierAppends(Runnable callback) {
        appendFragments(encodeEntry(List.of(), channel.getFeatureLevel()).iterator(), callback);
    }

    public boolean hasUncommittedRecords() {
        return !pendingRecords.isEmpty() || inFlightCallbacks != null;
    }

    /** Returns the offset after the last batch that this writer has committed, or 0. */
    long getEndOffset() {
        return endOffset;
    }

    /** Returns the number of entries with records, including one that is still being collected. */
    long getEntryCount() {
        return entryCount;
    }

    long getWrittenBytes() {
        return writtenBytes;
    }

    private void flushRecords() {
        if (pendingRecords.isEmpty() || inFlightCallbacks != null) {
            return;
        }
        List<GroupRecord> records = pendingRecords;
        int featureLevel = channel.getFeatureLevel();
        List<Runnable> callbacks = pendingCallbacks;
        inFlightCallbacks = callbacks;
        pendingRecords = new ArrayList<>();
        pendingCallbacks = new ArrayList<>();
        Runnable onCommitted = () -> {
            inFlightCallbacks = null;
            callbacks.forEach(Runnable::run);
            commitListener.run();
            flushRecords();
        };
        if (records.stream().mapToInt(LogWriter::countValues).sum() <= MAX_INLINE_VALUE_COUNT) {
            appendFragments(encodeEntry(records, featureLevel).iterator(), onCommitted);
        } else {
            channel.awaitResult(
                    encoder.submit(() -> encodeEntry(records, featureLevel)),
                    batches -> appendFragments(batches.iterator(), onCommitted));
        }
    }

    private static int countValues(GroupRecord record) {
        return switch (record) {
            case GroupRecord.OffsetsCommitted commit -> commit.offsets().size();
            case GroupRecord.OffsetsImported imported -> imported.offsets().size();
            case GroupRecord.OffsetsDeleted deletion -> deletion.partitionIds().size();
            case GroupRecord.ConsumerGroupChanged group ->
                group.partitionCounts().size();
            case GroupRecord.ConsumerMemberChanged member ->
                member.assignedPartitions().size()
                        + member.revokingPartitions().size()
                        + member.targetPartitions().size()
                        + member.subscription().topicNames().size();
            default -> 1;
        };
    }

    private List<ByteBuffer> encodeEntry(List<GroupRecord> records, int featureLevel) {
        return EntryCodec.encodeEntry(records, maxFragmentBytes, Math.max(clock.getWallClockMillis(), 0), featureLevel);
    }

    private void appendFragments(Iterator<ByteBuffer> batches, Runnable onCommitted) {
        ByteBuffer batch = batches.next();
        writtenBytes += batch.remaining();
        channel.appendBatch(batch, baseOffset -> {
            endOffset = baseOffset + 1;
            if (batches.hasNext()) {
                appendFragments(batches, onCommitted);
            } else {
                onCommitted.run();
            }
        });
    }
}
