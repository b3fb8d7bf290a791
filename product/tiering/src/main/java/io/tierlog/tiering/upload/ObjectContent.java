package io.tierlog.tiering.upload;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** The bytes of one object, part by part. It is called on the shard's event loop, and never during a {@link #fillPart}. */
public interface ObjectContent {
    /** Appends the next bytes to {@code part}: {@code maxBytes} of them, unless the object ends. */
    CompletableFuture<?> fillPart(ByteBuf part, int maxBytes);

    boolean isComplete();

    void releaseBuffers();
}
