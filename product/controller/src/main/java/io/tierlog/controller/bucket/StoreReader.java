package io.tierlog.controller.bucket;

import io.netty.buffer.Unpooled;
import io.tierlog.objectformat.ObjectReader;
import io.tierlog.objectformat.ObjectReader.ResponseDecoder;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Reads from the store into the heap, and decodes on the thread that completes the call. No call is retried. */
public record StoreReader(ObjectStore store) implements ObjectReader {
    @Override
    public <T> CompletableFuture<T> readRange(String key, long position, int length, ResponseDecoder<T> decoder) {
        byte[] bytes = new byte[length];
        return store.getRange(key, position, ByteBuffer.wrap(bytes)).thenApply(_ -> decodeBytes(bytes, decoder));
    }

    @Override
    public <T> CompletableFuture<T> readObject(String key, ResponseDecoder<T> decoder) {
        return store.getObject(key).thenApply(bytes -> decodeBytes(bytes, decoder));
    }

    private static <T> T decodeBytes(byte[] bytes, ResponseDecoder<T> decoder) {
        try {
            return decoder.decodeResponse(Unpooled.wrappedBuffer(bytes));
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }
}
