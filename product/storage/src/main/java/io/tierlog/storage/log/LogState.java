package io.tierlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.IdCodec;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.producer.ProducerCodec;
import io.tierlog.storage.producer.ProducerSnapshot;
import io.tierlog.storage.producer.ProducerState;
import io.tierlog.storage.producer.ProducerTable;
import io.tierlog.storage.producer.ShardProducers;
import io.tierlog.storage.producer.TransactionIndex;
import io.tierlog.storage.segment.BlockIndex;
import io.tierlog.storage.segment.SegmentFile;
import io.tierlog.storage.segment.SegmentSummary;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Everything about one log that a checkpoint stores. It performs no I/O. */
public final class LogState implements ShardProducers.TableOwner {
    /** Bounds the epoch history of an idle partition. */
    private static final int MAX_MARKERS_PER_OFFSET = 64;

    private final PartitionId partitionId;
    private final Path directory;
    private final List<Segment> segments = new ArrayList<>();
    private final List<LocalSegment> segmentsView = Collections.unmodifiableList(segments);
    private List<EpochStart> epochs = List.of();
    private final TransactionIndex transactions = new TransactionIndex(this::getHighWatermark);
    private ProducerTable producers = new ProducerTable();
    private int lastEpoch = LogPosition.NO_EPOCH;
    private long endOffset;
    private long highWatermark;
    private long sizeBytes;
    private long savedBytes;
    private long precedingMaxTimestamp = Long.MIN_VALUE;

    /** The size of the segment that this process closed last, which estimates that of the next. It is not stored. */
    private long lastClosedBytes;

    LogState(PartitionId partitionId, Path logsDirectory) {
        this.partitionId = partitionId;
        this.directory = logsDirectory.resolve(partitionId.toString());
    }

    static LogState readFrom(ByteBuf input, int version, Path logsDirectory) throws CorruptDataException {
        LogState state = new LogState(IdCodec.readPartitionId(input), logsDirectory);
        state.endOffset = input.readLong();
        state.highWatermark = input.readLong();
        List<EpochStart> epochs = new ArrayList<>();
        for (int count = Decoder.readCount(input, "epochCount", Long.BYTES); count > 0; count--) {
            epochs.add(new EpochStart(input.readInt(), input.readLong()));
        }
        state.setEpochs(epochs);
        for (int count = Decoder.readCount(input, "segmentCount", Long.BYTES); count > 0; count--) {
            long fileId = input.readLong();
            boolean isClosed = input.readBoolean();
            SegmentSummary summary = SegmentSummary.readFrom(input);
            Segment segment = state.addSegment(fileId, summary, isClosed, version == 1 || input.readBoolean());
            if (version > 1) {
                state.setSavedBytes(segment, input.readLong());
                segment.setHasRemovedBatches(input.readBoolean());
            }
        }
        if (version > 1) {
            state.transactions.readFrom(input, state.endOffset);
        }
        state.precedingMaxTimestamp = version > 2 ? input.readLong() : getTimestampBound(state.getStartOffset());
        state.producers = ProducerCodec.readTable(input, version);
        return state;
    }

    @Override
    public PartitionId getPartitionId() {
        return partitionId;
    }

    public List<String> getFileNames() {
        return segments.stream().map(segment -> segment.getFile().getName()).toList();
    }

    /** Writes all but the producers, and returns those, which follow in the stored form. */
    ProducerSnapshot writeTo(ByteBuf output) {
        IdCodec.writePartitionId(output, partitionId);
        output.writeLong(endOffset).writeLong(highWatermark).writeInt(epochs.size());
        for (EpochStart epoch : epochs) {
            output.writeInt(epoch.epoch()).writeLong(epoch.startOffset());
        }
        output.writeInt(segments.size());
        for (Segment segment : segments) {
            segment.getSummary()
                    .writeTo(output.writeLong(segment.getFile().getFileId()).writeBoolean(segment.isClosed()));
            output.writeBoolean(segment.getFile().isPlain())
                    .writeLong(segment.getSavedBytes())
                    .writeBoolean(segment.hasRemovedBatches());
        }
        transactions.writeTo(output);
        output.writeLong(precedingMaxTimestamp);
        return producers.takeSnapshot(endOffset, highWatermark);
    }

    Path getDirectory() {
        return directory;
    }

    List<LocalSegment> getSegments() {
        return segmentsView;
    }

    Segment getLastSegment() {
        return segments.getLast();
    }

    List<EpochStart> getEpochs() {
        return epochs;
    }

    @Override
    public ProducerTable getProducers() {
        return producers;
    }

    TransactionIndex getTransactions() {
        return transactions;
    }

    @Override
    public int getLastEpoch() {
        return lastEpoch;
    }

    long getEndOffset() {
        return endOffset;
    }

    @Override
    public long getHighWatermark() {
        return highWatermark;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    long getStoredBytes() {
        return sizeBytes - savedBytes;
    }

    /** Records how much smaller than its batches the file of {@code segment} is. */
    void setSavedBytes(Segment segment, long segmentSavedBytes) {
        savedBytes += segmentSavedBytes - segment.getSavedBytes();
        segment.setSavedBytes(segmentSavedBytes);
    }

    /** Returns the block index of the open segment, or null. */
    @Nullable
    BlockIndex getOpenBlocks() {
        return segments.isEmpty() ? null : segments.getLast().getBlocks();
    }

    long getStartOffset() {
        return segments.isEmpty() ? endOffset : segments.getFirst().getStartOffset();
    }

    long getPrecedingMaxTimestamp() {
        return precedingMaxTimestamp;
    }

    /** Returns the bound for the unknown records below {@code startOffset}. */
    private static long getTimestampBound(long startOffset) {
        return startOffset == 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    @Nullable
    Segment getOpenSegment() {
        return segments.isEmpty() || segments.getLast().isClosed() ? null : segments.getLast();
    }

    @Nullable
    Segment findSegment(long offset) {
        if (offset >= endOffset || segments.isEmpty()) {
            return null;
        }
        int high = segments.size() - 1;
        if (segments.get(high).getStartOffset() <= offset) {
            return segments.get(high);
        }
        int low = -1;
        while (low + 1 < high) {
            int middle = (low + high) >>> 1;
            if (segments.get(middle).getStartOffset() <= offset) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low < 0 ? null : segments.get(low);
    }

    Segment addSegment(long fileId, SegmentSummary summary, boolean isClosed, boolean isPlain) {
        SegmentFile file = new SegmentFile(directory, summary.getStartOffset(), fileId, lastClosedBytes, isPlain);
        Segment segment = new Segment(file, summary, isClosed);
        segments.add(segment);
        sizeBytes += summary.getSizeBytes();
        return segment;
    }

    /** Adds the batch at {@code index} of {@code buffer}, which has its final offsets, to the open segment. */
    void addBatch(ByteBuf buffer, int index, int indexIntervalBytes) {
        Segment segment = segments.getLast();
        segment.getSummary().addBatch(buffer, index, indexIntervalBytes);
        endOffset = segment.getEndOffset();
        sizeBytes += RecordBatches.getSizeBytes(buffer, index);
        if (RecordBatches.isTransactional(buffer, index)) {
            transactions.addBatch(buffer, index, segment.getStartOffset());
        }
    }

    void closeLastSegment() {
        segments.getLast().markClosed();
        lastClosedBytes = segments.getLast().getStoredBytes();
    }

    void advanceHighWatermark(long offset) {
        highWatermark = Math.max(highWatermark, Math.min(offset, endOffset));
    }

    void addEpochMarker(int epoch) {
        List<EpochStart> markers = new ArrayList<>(epochs);
        markers.add(new EpochStart(epoch, endOffset));
        int oldestIndex = markers.size() - 1 - MAX_MARKERS_PER_OFFSET;
        if (oldestIndex >= 0 && markers.get(oldestIndex).startOffset() == endOffset) {
            // The oldest stays, so a follower that ends in the removed epoch truncates no further than to it.
            markers.remove(oldestIndex + 1);
        }
        setEpochs(markers);
    }

    /** Returns the epoch markers that remain after a truncation to {@code position}. */
    List<EpochStart> getEpochsUpTo(LogPosition position) {
        return epochs.stream()
                .filter(epochMarker ->
                        epochMarker.epoch() <= position.epoch() && epochMarker.startOffset() <= position.endOffset())
                .toList();
    }

    /**
     * Cuts the log and returns the removed segments.
     *
     * @param reopened what remains of the last segment, which becomes open; null if that segment does not change
     */
    List<Segment> truncateTo(LogPosition position, @Nullable SegmentSummary reopened) {
        int retainedCount = segments.size();
        while (retainedCount > 0 && segments.get(retainedCount - 1).getStartOffset() >= position.endOffset()) {
            retainedCount--;
        }
        List<Segment> removed = removeSegments(retainedCount, segments.size());
        if (reopened != null) {
            Segment last = segments.getLast();
            sizeBytes += reopened.getSizeBytes() - last.getSizeBytes();
            savedBytes -= last.getSavedBytes();
            last.truncateTo(reopened);
            savedBytes += last.getSavedBytes();
        }
        setEpochs(getEpochsUpTo(position));
        endOffset = position.endOffset();
        highWatermark = Math.min(highWatermark, endOffset);
        transactions.truncateAt(endOffset);
        producers.truncateAt(endOffset, highWatermark);
        return removed;
    }

    /** Restarts the log and returns the removed segments. */
    List<Segment> resetTo(LogPosition position, ProducerState producerState) {
        endOffset = position.endOffset();
        highWatermark = endOffset;
        precedingMaxTimestamp = getTimestampBound(endOffset);
        producers = producerState.table();
        transactions.resetTo(producerState.openTransactions());
        setEpochs(
                position.epoch() == LogPosition.NO_EPOCH
                        ? List.of()
                        : List.of(new EpochStart(position.epoch(), endOffset)));
        return removeSegments(0, segments.size());
    }

    int countClosedSegmentsBelow(long offset) {
        int count = 0;
        while (count < segments.size()
                && segments.get(count).isClosed()
                && segments.get(count).getEndOffset() <= offset) {
            count++;
        }
        return count;
    }

    /** Removes and returns the closed segments that end at or below {@code offset}. */
    List<Segment> removeSegmentsBelow(long offset) {
        List<Segment> removed = removeSegments(0, countClosedSegmentsBelow(offset));
        removed.forEach(segment -> precedingMaxTimestamp = Math.max(precedingMaxTimestamp, segment.getMaxTimestamp()));
        long startOffset = getStartOffset();
        highWatermark = Math.max(highWatermark, startOffset);
        transactions.removeMarkersBelow(startOffset);
        int firstIndex = 0;
        while (firstIndex + 1 < epochs.size() && epochs.get(firstIndex + 1).startOffset() < startOffset) {
            firstIndex++;
        }
        setEpochs(epochs.subList(firstIndex, epochs.size()));
        return removed;
    }

    private List<Segment> removeSegments(int startIndex, int endIndex) {
        List<Segment> range = segments.subList(startIndex, endIndex);
        List<Segment> removed = List.copyOf(range);
        range.clear();
        for (Segment segment : removed) {
            sizeBytes -= segment.getSizeBytes();
            savedBytes -= segment.getSavedBytes();
            segment.getFile().invalidateReaders();
        }
        return removed;
    }

    private void setEpochs(List<EpochStart> newEpochs) {
        epochs = List.copyOf(newEpochs);
        lastEpoch = epochs.isEmpty() ? LogPosition.NO_EPOCH : epochs.getLast().epoch();
    }
}
