package io.tierlog.server.network;

import io.netty.buffer.ByteBuf;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.RecordsSend;

/** Record batches in a response message. {@link ResponseWriter} sends and releases {@code buffer}. */
public record BufferRecords(ByteBuf buffer) implements BaseRecords {
    @Override
    public int sizeInBytes() {
        return buffer.readableBytes();
    }

    @Override
    public RecordsSend<? extends BaseRecords> toSend() {
        throw new UnsupportedOperationException("BufferRecords can be written only by ResponseWriter");
    }
}
