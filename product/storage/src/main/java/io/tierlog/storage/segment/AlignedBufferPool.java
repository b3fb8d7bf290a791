package io.tierlog.storage.segment;

import io.tierlog.common.io.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** Reusable buffers for direct I/O. It grows to the number of threads that use one at the same time. Thread-safe. */
public final class AlignedBufferPool {
    private final Disk disk;
    private final int bufferBytes;
    private final ArrayDeque<ByteBuffer> freeBuffers = new ArrayDeque<>();

    public AlignedBufferPool(Disk disk, int bufferBytes) {
        this.disk = disk;
        this.bufferBytes = bufferBytes;
    }

    public synchronized ByteBuffer acquireBuffer() {
        return freeBuffers.isEmpty()
                ? disk.allocateAlignedBuffer(bufferBytes)
                : freeBuffers.pop().clear();
    }

    public synchronized void releaseBuffer(ByteBuffer buffer) {
        freeBuffers.push(buffer);
    }
}
