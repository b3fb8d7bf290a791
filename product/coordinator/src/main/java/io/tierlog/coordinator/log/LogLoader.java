package io.tierlog.coordinator.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;

/** Replays one partition from its latest recorded checkpoint to its confirmed high watermark. Owned by the shard. */
public final class LogLoader {
    /** Receives the size of the log, and whether it ends with a loss, so that its latest changes may be missing. */
    public interface CompletionListener {
        void onLoaded(long loadedBytes, boolean endsWithLoss);
    }

    private final LogChannel channel;
    private final Consumer<GroupRecord> recordConsumer;
    private final CompletionListener completionListener;
    private EntryCodec.Decoder decoder = new EntryCodec.Decoder();
    private long nextOffset;
    private long endOffset;
    private long loadedBytes;
    private long startOffset;
    private long lastGapEndOffset;

    /** The end of the last entry with a record. A reload in the same leader epoch may have appended an empty one. */
    private long recordEndOffset;

    /** Whether this pass only moves {@link #startOffset} to the last checkpoint that no gap interrupts. */
    private boolean searchingCheckpoint;

    public LogLoader(LogChannel channel, Consumer<GroupRecord> recordConsumer, CompletionListener completionListener) {
        this.channel = channel;
        this.recordConsumer = recordConsumer;
        this.completionListener = completionListener;
    }

    public void startLoading() {
        channel.confirmHighWatermark(highWatermark -> {
            startOffset = channel.getRemoteLog().getObsoleteEndOffset();
            nextOffset = startOffset;
            endOffset = highWatermark;
            // A checkpoint only adds to the earlier state, whose removals may be in the gap.
            searchingCheckpoint = channel.getRemoteLog().gaps().stream().anyMatch(gap -> gap.endOffset() > startOffset);
            readNextBatches();
        });
    }

    private void readNextBatches() {
        skipGaps();
        if (nextOffset >= endOffset && searchingCheckpoint) {
            searchingCheckpoint = false;
            nextOffset = startOffset;
            decoder = new EntryCodec.Decoder();
            loadedBytes = 0;
            skipGaps();
        }
        if (nextOffset >= endOffset) {
            completionListener.onLoaded(loadedBytes, channel.getRemoteLog().findLostEndOffset() >= recordEndOffset);
            return;
        }
        channel.readBatches(nextOffset, batches -> {
            loadedBytes += batches.remaining();
            MemoryRecords.readableRecords(batches).records().forEach(this::replayFragment);
            readNextBatches();
        });
    }

    private void skipGaps() {
        long offset = channel.getRemoteLog().skipGaps(nextOffset);
        if (offset != nextOffset) {
            nextOffset = offset;
            lastGapEndOffset = offset;
            // A gap can start and end inside an entry, whose fragments must not be joined.
            decoder = new EntryCodec.Decoder();
        }
    }

    private void replayFragment(Record fragment) {
        String source = "partition=" + channel.getPartitionId() + ", offset=" + fragment.offset();
        skipGaps();
        if (fragment.offset() != nextOffset) {
            throw new IllegalStateException("Read %s instead of offset=%d".formatted(source, nextOffset));
        }
        nextOffset++;
        try {
            List<GroupRecord> records = decoder.decodeFragment(fragment.value(), source);
            if (!records.isEmpty()) {
                recordEndOffset = nextOffset;
            }
            records.forEach(searchingCheckpoint ? this::inspectRecord : recordConsumer);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void inspectRecord(GroupRecord record) {
        if (record instanceof GroupRecord.CheckpointCompleted(long checkpointOffset)
                && checkpointOffset >= lastGapEndOffset) {
            startOffset = Math.max(startOffset, checkpointOffset);
        }
    }
}
