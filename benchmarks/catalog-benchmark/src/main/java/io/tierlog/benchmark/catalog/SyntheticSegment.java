package io.tierlog.benchmark.catalog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.SegmentEncoder;
import io.tierlog.objectformat.SegmentFooter;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** A valid segment object whose records follow from their offsets, with one batch per record and 1 ms between them. */
record SyntheticSegment(RemoteSegment entry, byte[] content) {
    private static final int VALUE_BYTES = 1000;

    static SyntheticSegment encodeSegment(
            SegmentFooter.Identity identity, int recordCount, long commitTimeMs, int chunkBytes) throws IOException {
        long endOffset = identity.startOffset() + recordCount;
        RecordSource source = new RecordSource(endOffset, identity.uploaderEpoch(), commitTimeMs);
        long checksum = RecordBatches.updateChecksum(
                RecordBatches.INITIAL_CHECKSUM,
                source.readBatches(identity.startOffset(), endOffset, Integer.MAX_VALUE));
        ByteBuf content = Unpooled.buffer();
        try (SegmentEncoder encoder = new SegmentEncoder(
                new BlockCodec(ByteBufAllocator.DEFAULT),
                chunkBytes,
                identity,
                new SegmentEncoder.Source(source, endOffset, identity.uploaderEpoch(), checksum, new byte[0]))) {
            encoder.fillPart(content, Integer.MAX_VALUE);
            return new SyntheticSegment(encoder.getFooter().createEntry(commitTimeMs), ByteBufUtil.getBytes(content));
        }
    }

    static byte[] createValue(long offset) {
        byte[] value = new byte[VALUE_BYTES];
        new SplittableRandom(offset).nextBytes(value);
        return value;
    }

    static long computeTimestamp(long offset, long endOffset, long commitTimeMs) {
        return commitTimeMs - (endOffset - 1 - offset);
    }

    private record RecordSource(long endOffset, int epoch, long commitTimeMs) implements SegmentEncoder.BatchReader {

        @Override
        public ByteBuf readBatches(long offset, long limitOffset, int maxBytes) {
            int maxCount = Math.max(1, maxBytes / createBatch(offset).sizeInBytes());
            ByteBuf batches = Unpooled.buffer();
            LongStream.range(offset, limitOffset)
                    .limit(maxCount)
                    .forEach(next -> batches.writeBytes(createBatch(next).buffer()));
            return batches;
        }

        private MemoryRecords createBatch(long offset) {
            return MemoryRecords.withRecords(
                    offset,
                    Compression.NONE,
                    epoch,
                    new SimpleRecord(computeTimestamp(offset, endOffset, commitTimeMs), createValue(offset)));
        }
    }
}
