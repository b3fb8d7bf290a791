package io.tierlog.objectformat;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Downloads objects, in one attempt each and without a cache. Thread-safe. */
public interface ObjectReader {
    /** Verifies a response. It may block, and the response is valid only during the call. */
    interface ResponseDecoder<T> {
        T decodeResponse(ByteBuf response) throws IOException;
    }

    <T> CompletableFuture<T> readRange(String key, long position, int length, ResponseDecoder<T> decoder);

    /** Downloads a whole, small object. */
    <T> CompletableFuture<T> readObject(String key, ResponseDecoder<T> decoder);
}
