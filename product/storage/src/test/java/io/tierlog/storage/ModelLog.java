package io.tierlog.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.format.RecordBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The expected state of one log after one change.
 *
 * @param producerBatches every batch since the producer state was last cleared, also those of deleted segments
 */
record ModelLog(long endOffset, List<EpochStart> epochs, List<Segment> segments, List<Batch> producerBatches) {
    static final ModelLog EMPTY = new ModelLog(0, List.of(), List.of(), List.of());

    record Batch(long baseOffset, long[] timestamps, long producerId, int producerEpoch, int sequence, byte[] bytes) {
        long getEndOffset() {
            return baseOffset + timestamps.length;
        }
    }

    record Segment(int epoch, List<Batch> batches, boolean isClosed) {
        long getStartOffset() {
            return batches.getFirst().baseOffset();
        }

        long getEndOffset() {
            return batches.getLast().getEndOffset();
        }

        ByteBuf getBytes() {
            return concatenateBatches(batches);
        }
    }

    static ByteBuf concatenateBatches(List<Batch> batches) {
        ByteBuf bytes = Unpooled.buffer();
        batches.forEach(batch -> bytes.writeBytes(batch.bytes()));
        return bytes;
    }

    /** Returns a comparable description of a real log; {@link #describeState} gives the expected one. */
    static List<Object> describeLog(LocalLog log) {
        List<Object> values = new ArrayList<>(List.of(log.getStartOffset(), log.getEndOffset(), log.getEpochs()));
        for (LocalSegment segment : log.getSegments()) {
            values.add(List.of(
                    segment.getStartOffset(),
                    segment.getEndOffset(),
                    segment.getEpoch(),
                    segment.isClosed(),
                    segment.getSizeBytes(),
                    segment.getMaxTimestamp(),
                    segment.getChecksum()));
        }
        return values;
    }

    List<Object> describeState() {
        List<Object> values = new ArrayList<>(List.of(getStartOffset(), endOffset, epochs));
        for (Segment segment : segments) {
            ByteBuf bytes = segment.getBytes();
            values.add(List.of(
                    segment.getStartOffset(),
                    segment.getEndOffset(),
                    segment.epoch(),
                    segment.isClosed(),
                    (long) bytes.readableBytes(),
                    segment.batches().stream()
                            .flatMapToLong(batch -> LongStream.of(batch.timestamps()))
                            .max()
                            .orElseThrow(),
                    RecordBatches.updateChecksum(RecordBatches.INITIAL_CHECKSUM, bytes)));
        }
        return values;
    }

    long getStartOffset() {
        return segments.isEmpty() ? endOffset : segments.getFirst().getStartOffset();
    }

    LogPosition getPosition() {
        return new LogPosition(
                epochs.isEmpty() ? LogPosition.NO_EPOCH : epochs.getLast().epoch(), endOffset);
    }

    List<Batch> getBatches() {
        return segments.stream().flatMap(segment -> segment.batches().stream()).toList();
    }

    List<Batch> getProducerBatches(long producerId) {
        return producerBatches.stream()
                .filter(batch -> batch.producerId() == producerId)
                .toList();
    }

    ModelLog appendBatch(Batch batch) {
        List<Segment> result = new ArrayList<>(segments);
        List<Batch> batches = result.isEmpty() || result.getLast().isClosed()
                ? List.of()
                : result.removeLast().batches();
        result.add(new Segment(getPosition().epoch(), addElement(batches, batch), false));
        return new ModelLog(batch.getEndOffset(), epochs, result, addElement(producerBatches, batch));
    }

    ModelLog closeSegment() {
        List<Segment> closed = segments.stream()
                .map(segment -> new Segment(segment.epoch(), segment.batches(), true))
                .toList();
        return new ModelLog(endOffset, epochs, closed, producerBatches);
    }

    ModelLog appendEpochMarker(int epoch) {
        return new ModelLog(
                endOffset,
                addElement(epochs, new EpochStart(epoch, endOffset)),
                closeSegment().segments,
                producerBatches);
    }

    ModelLog truncateTo(LogPosition position) {
        Predicate<Batch> isRetained = batch -> batch.baseOffset() < position.endOffset();
        List<Segment> result = new ArrayList<>();
        for (Segment segment : segments) {
            List<Batch> batches = segment.batches().stream().filter(isRetained).toList();
            if (!batches.isEmpty()) {
                boolean isOpen = segment.epoch() == position.epoch() && segment.getEndOffset() >= position.endOffset();
                result.add(new Segment(segment.epoch(), batches, !isOpen));
            }
        }
        return new ModelLog(
                position.endOffset(),
                epochs.stream()
                        .filter(epochMarker -> epochMarker.epoch() <= position.epoch())
                        .toList(),
                result,
                producerBatches.stream().filter(isRetained).toList());
    }

    ModelLog resetTo(LogPosition position, boolean keepsProducers) {
        return new ModelLog(
                position.endOffset(),
                List.of(new EpochStart(position.epoch(), position.endOffset())),
                List.of(),
                keepsProducers ? producerBatches : List.of());
    }

    ModelLog deleteSegmentsBelow(long offset) {
        List<Segment> result = segments.stream()
                .filter(segment -> !segment.isClosed() || segment.getEndOffset() > offset)
                .toList();
        if (result.size() == segments.size()) {
            return this;
        }
        long startOffset = result.isEmpty() ? endOffset : result.getFirst().getStartOffset();
        long oldCount = epochs.stream()
                .filter(epochMarker -> epochMarker.startOffset() < startOffset)
                .count();
        return new ModelLog(
                endOffset, epochs.stream().skip(Math.max(0, oldCount - 1)).toList(), result, producerBatches);
    }

    private static <T> List<T> addElement(List<T> list, T element) {
        return Stream.concat(list.stream(), Stream.of(element)).toList();
    }
}
