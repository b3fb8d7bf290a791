package io.tierlog.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.ZstdCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The batches that one shard has compressed in its current flush. The followers of a group of brokers get the same batches, so
 * the second stream finds the result of the first. Owned by the shard's event loop.
 */
public final class SharedCompressions {
    /** Batches beyond this are compressed without being kept. */
    static final int MAX_RETAINED_BYTES = 4 << 20;

    private record Entry(ByteBuf batches, ByteBuf compressed) {}

    private final ZstdCodec codec;
    private final List<Entry> entries = new ArrayList<>();

    private int retainedBytes;

    public SharedCompressions(ZstdCodec codec) {
        this.codec = codec;
    }

    /** Releases the retained buffers, at the end of a flush. */
    public void clearEntries() {
        for (Entry entry : entries) {
            entry.batches().release();
            entry.compressed().release();
        }
        entries.clear();
        retainedBytes = 0;
    }

    ZstdCodec getCodec() {
        return codec;
    }

    /** Like {@link ZstdCodec#compressBytes}. The caller must not modify {@code batches} afterwards, or the result. */
    @Nullable
    ByteBuf compressBatches(ByteBuf batches) {
        for (Entry entry : entries) {
            if (entry.batches().readableBytes() == batches.readableBytes()
                    && entry.batches().nioBuffer().equals(batches.nioBuffer())) {
                return entry.compressed().retain();
            }
        }
        ByteBuf compressed = codec.compressBytes(batches);
        if (compressed != null && retainedBytes + batches.capacity() <= MAX_RETAINED_BYTES) {
            retainedBytes += batches.capacity();
            entries.add(new Entry(batches.retain(), compressed.retain()));
        }
        return compressed;
    }
}
