package io.tierlog.coordinator.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;

/** Replays one partition from its latest recorded checkpoint to its confirmed high watermark. Owned by the shard. */
public final class LogLoader {
    private final LogChannel channel;
    private final Consumer<GroupRecord> recordConsumer;
    private final LongConsumer completionListener;
    private EntryCodec.Decoder decoder = new EntryCodec.Decoder();
    private long nextOffset;
    private long endOffset;
    private long loadedBytes;

    /** Creates a loader; {@code completionListener} receives the size of the log in bytes. */
    public LogLoader(LogChannel channel, Consumer<GroupRecord> recordConsumer, LongConsumer completionListener) {
        this.channel = channel;
        this.recordConsumer = recordConsumer;
        this.completionListener = completionListener;
    }

    public void startLoading() {
        channel.confirmHighWatermark(highWatermark -> {
            nextOffset = channel.getRemoteLog().getObsoleteEndOffset();
            endOffset = highWatermark;
            readNextBatches();
        });
    }

    private void readNextBatches() {
        skipGaps();
        if (nextOffset >= endOffset) {
            completionListener.accept(loadedBytes);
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
            decoder.decodeFragment(fragment.value(), source).forEach(recordConsumer);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
