package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.RecordBatches;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A sequence of ranges of buffers, which can be visited without an allocation per range. */
@FunctionalInterface
public interface ByteRanges {
    /** Receives one range; it must not change the position or limit of {@code source}. */
    @FunctionalInterface
    interface Visitor {
        void visitRange(ByteBuffer source, int index, int length) throws IOException;
    }

    void visitRanges(Visitor visitor) throws IOException;

    /** Returns each of the readable, verified {@code batches} as one range. */
    static ByteRanges wrapBatches(ByteBuf batches) {
        return visitor -> {
            for (int index = batches.readerIndex();
                    index < batches.writerIndex();
                    index += RecordBatches.getSizeBytes(batches, index)) {
                wrapBuffer(batches.nioBuffer(index, RecordBatches.getSizeBytes(batches, index)))
                        .visitRanges(visitor);
            }
        };
    }

    /** Returns the remaining bytes of {@code source} as one range. */
    static ByteRanges wrapBuffer(ByteBuffer source) {
        return visitor -> visitor.visitRange(source, source.position(), source.remaining());
    }
}
