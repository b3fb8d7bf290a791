package io.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.RequestException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Compares what a log returns with its {@link ModelLog}. */
final class ModelChecks {
    private ModelChecks() {}

    static void checkProducer(LocalLog log, ModelLog model, long producerId) {
        List<ModelLog.Batch> batches = model.getProducerBatches(producerId);
        int epoch = batches.isEmpty() ? 0 : batches.getLast().producerEpoch();
        int nextSequence = batches.isEmpty()
                ? 0
                : batches.getLast().sequence() + batches.getLast().timestamps().length;
        assertThat(log.checkSequence(TestBatches.createProducerBatch(producerId, epoch, nextSequence, 1)))
                .isNull();
        assertThatThrownBy(() ->
                        log.checkSequence(TestBatches.createProducerBatch(producerId, epoch, nextSequence + 1, 1)))
                .isInstanceOf(RequestException.class);
        for (ModelLog.Batch batch : batches.subList(Math.max(0, batches.size() - 5), batches.size())) {
            if (batch.producerEpoch() == epoch) {
                long maxTimestamp = LongStream.of(batch.timestamps()).max().orElseThrow();
                assertThat(log.checkSequence(Unpooled.wrappedBuffer(batch.bytes())))
                        .isEqualTo(new AppendedBatch(batch.baseOffset(), batch.getEndOffset(), maxTimestamp));
            }
        }
    }

    /** Returns whether a random range of {@code segment} was in the tail cache. */
    static boolean checkTailRead(LocalLog log, ModelLog.Segment segment, RandomGenerator random) {
        long offset = random.nextLong(segment.getStartOffset(), segment.getEndOffset());
        long limitOffset = drawLimitOffset(segment, offset, random);
        int maxBytes = random.nextInt(8000);
        TailRange range = log.findTailRange(offset, limitOffset, maxBytes);
        if (range == null) {
            return false;
        }
        ByteBuf bytes = Unpooled.buffer();
        range.copyTo(bytes);
        assertThat(range.getSizeBytes()).isEqualTo(bytes.readableBytes());
        assertThat(range.getEndOffset()).isEqualTo(checkRun(segment, bytes, offset, limitOffset, maxBytes));
        return true;
    }

    static void checkSegmentFile(SegmentReader reader, ModelLog.Segment segment, RandomGenerator random)
            throws IOException {
        for (long offset = segment.getStartOffset(); offset < segment.getEndOffset(); ) {
            offset = checkFileRead(reader, segment, offset, random);
        }
        checkFileRead(reader, segment, random.nextLong(segment.getStartOffset(), segment.getEndOffset()), random);
        long startOffset = random.nextLong(segment.getStartOffset() - 2, segment.getEndOffset());
        OffsetRange range = new OffsetRange(startOffset, random.nextLong(startOffset, segment.getEndOffset() + 1));
        List<TimestampMatch> records = new ArrayList<>();
        for (ModelLog.Batch batch : segment.batches()) {
            for (int delta = 0; delta < batch.timestamps().length; delta++) {
                if (range.containsOffset(batch.baseOffset() + delta)) {
                    records.add(
                            new TimestampMatch(batch.baseOffset() + delta, batch.timestamps()[delta], segment.epoch()));
                }
            }
        }
        long timestamp = random.nextLong(110);
        assertThat(reader.findTimestamp(timestamp, range)).isEqualTo(findFirst(records, timestamp));
        long maxTimestamp =
                records.stream().mapToLong(TimestampMatch::timestamp).max().orElse(0);
        assertThat(reader.findMaxTimestamp(range)).isEqualTo(findFirst(records, maxTimestamp));
    }

    private static TimestampMatch findFirst(List<TimestampMatch> records, long timestamp) {
        return records.stream()
                .filter(match -> match.timestamp() >= timestamp)
                .findFirst()
                .orElse(null);
    }

    private static long checkFileRead(
            SegmentReader reader, ModelLog.Segment segment, long offset, RandomGenerator random) throws IOException {
        long limitOffset = drawLimitOffset(segment, offset, random);
        int maxBytes = random.nextInt(20_000);
        ByteBuf bytes = reader.readBatches(offset, limitOffset, maxBytes);
        long endOffset = checkRun(segment, bytes, offset, limitOffset, maxBytes);
        assertThat(bytes.release()).isTrue();
        return endOffset;
    }

    private static long drawLimitOffset(ModelLog.Segment segment, long offset, RandomGenerator random) {
        List<ModelLog.Batch> batches = segment.batches().stream()
                .filter(batch -> batch.getEndOffset() > offset)
                .toList();
        return batches.get(random.nextInt(batches.size())).getEndOffset();
    }

    /** Checks that {@code actual} is a permitted answer to a read, and returns its end offset. */
    private static long checkRun(
            ModelLog.Segment segment, ByteBuf actual, long offset, long limitOffset, int maxBytes) {
        ByteBuf expected = Unpooled.buffer();
        long endOffset = offset;
        for (ModelLog.Batch batch : segment.batches()) {
            boolean isFirst = !expected.isReadable();
            if (batch.getEndOffset() > offset && (isFirst || expected.readableBytes() < actual.readableBytes())) {
                endOffset = batch.getEndOffset();
                expected.writeBytes(batch.bytes());
                assertThat(isFirst || expected.readableBytes() <= maxBytes).isTrue();
            }
        }
        assertThat(actual).isEqualTo(expected);
        assertThat(endOffset).isLessThanOrEqualTo(limitOffset);
        return endOffset;
    }
}
