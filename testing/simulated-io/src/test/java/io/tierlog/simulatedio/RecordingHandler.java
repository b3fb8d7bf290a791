package io.tierlog.simulatedio;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierlog.common.io.ConnectionHandler;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Records the events of a connection. Thread-safe. */
class RecordingHandler implements ConnectionHandler {
    final List<byte[]> frames = new CopyOnWriteArrayList<>();
    final AtomicInteger closureCount = new AtomicInteger();

    @Override
    public void onFrame(ByteBuf frame) {
        frames.add(ByteBufUtil.getBytes(frame));
    }

    @Override
    public void onClosed() {
        closureCount.incrementAndGet();
    }
}
