package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.format.ZstdCodec;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.storage.StorageConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** What the readers, writers and repairs of one data directory share. Thread-safe. */
public record SegmentIo(
        Disk disk,
        ByteBufAllocator allocator,
        AlignedBufferPool buffers,
        SpareFiles spareFiles,
        int indexIntervalBytes,
        FooterCache footers,
        ZstdCodec codec,
        AtomicInteger blockIds,
        LongAdder readBytes,
        LongAdder storedBytes) {
    public static SegmentIo create(NodeEnvironment environment, StorageConfig config, SpareFiles spareFiles) {
        return new SegmentIo(
                environment.disk(),
                environment.allocator(),
                new AlignedBufferPool(environment.disk(), config.segmentFiles().ioBufferBytes()),
                spareFiles,
                config.segmentFiles().indexIntervalBytes(),
                new FooterCache(),
                new ZstdCodec(environment.allocator()),
                new AtomicInteger(environment.random().nextInt()),
                environment.metrics().createCounter("segment_read_bytes_total", "Bytes read from local segment files"),
                environment
                        .metrics()
                        .createCounter("segment_stored_bytes_total", "Bytes of blocks written to segment files"));
    }

    /** Returns the most batch bytes of a block with more than one batch. */
    int getMaxBlockBytes() {
        return (int) Math.min(2L * indexIntervalBytes, RecordBatches.MAX_BATCH_BYTES);
    }

    /** Returns the batch bytes below which a block compresses too poorly to be copied to an object. */
    int getMinChunkBytes() {
        return getMaxBlockBytes() / 3;
    }

    /** Reads exactly {@code length} bytes, bypassing the page cache. The caller releases them. */
    ByteBuf readRange(DiskFile file, long startPosition, int length) throws IOException {
        ByteBuf result = allocator.buffer(length, length);
        ByteBuffer staging = buffers.acquireBuffer();
        try {
            while (result.isWritable()) {
                readBlocks(file, startPosition + result.writerIndex(), result, staging);
            }
            return result.retain();
        } finally {
            buffers.releaseBuffer(staging);
            result.release();
        }
    }

    private void readBlocks(DiskFile file, long position, ByteBuf result, ByteBuffer staging) throws IOException {
        int skippedBytes = (int) (position % Disk.BLOCK_SIZE);
        int endIndex = Math.min(staging.capacity(), skippedBytes + result.writableBytes());
        staging.clear().limit(Math.ceilDiv(endIndex, Disk.BLOCK_SIZE) * Disk.BLOCK_SIZE);
        int length = file.read(staging, position - skippedBytes);
        if (length < endIndex) {
            throw new CorruptDataException("The file ends before position=" + (position - skippedBytes + endIndex));
        }
        readBytes.add(length);
        result.writeBytes(staging.limit(endIndex).position(skippedBytes));
    }
}
