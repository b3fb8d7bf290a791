package io.tierlog.objectstore.s3;

import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.UploadPacer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;

/** A request body whose reads block as an {@link UploadPacer} demands. */
final class PacedInputStream extends ByteBufInputStream {
    static final int RESERVATION_BYTES = 32 << 10;

    private final UploadPacer pacer;
    private int reservedBytes;

    PacedInputStream(ByteBuffer body, UploadPacer pacer) {
        super(Unpooled.wrappedBuffer(body));
        this.pacer = pacer;
    }

    static ObjectStoreException createAbandonment() {
        return new ObjectStoreException(
                ObjectStoreException.Reason.NOT_SENT, "The upload has left its bandwidth to others", null);
    }

    @Override
    public int read(byte[] destination, int offset, int length) throws IOException {
        if (available() == 0) {
            return -1;
        }
        if (reservedBytes == 0) {
            reservedBytes = Math.min(RESERVATION_BYTES, available());
            waitForReservation();
        }
        int byteCount = super.read(destination, offset, Math.min(length, reservedBytes));
        reservedBytes -= byteCount;
        return byteCount;
    }

    private void waitForReservation() throws IOException {
        try {
            for (long delayNanos = pacer.reserveBytes(reservedBytes);
                    delayNanos != 0;
                    delayNanos = pacer.reserveBytes(reservedBytes)) {
                if (delayNanos == UploadPacer.ABANDON) {
                    throw createAbandonment();
                }
                Thread.sleep(Duration.ofNanos(delayNanos));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The upload was interrupted while it was paced");
        }
    }
}
