package io.tierlog.kafkapeer;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/** Reads objects by ranged GETs, with read-ahead and one download per chunk however many readers wait. Thread-safe. */
final class ChunkCache {
    private static final int CHUNK_BYTES = 4 << 20;
    private static final int READ_AHEAD_CHUNK_COUNT = 4;
    private static final long CAPACITY_BYTES = 512L << 20;

    /** {@code range} is an HTTP byte range, or null for the whole object. */
    private record Chunk(String key, @Nullable String range) {}

    private final S3Client client;
    private final String bucket;
    private final AsyncLoadingCache<Chunk, byte[]> chunks;

    ChunkCache(S3Client client, String bucket) {
        this.client = client;
        this.bucket = bucket;
        chunks = Caffeine.newBuilder()
                .maximumWeight(CAPACITY_BYTES)
                .<Chunk, byte[]>weigher((chunk, bytes) -> bytes.length)
                .executor(Executors.newCachedThreadPool(
                        Thread.ofPlatform().daemon().name("s3-download-", 0).factory()))
                .buildAsync(this::downloadChunk);
    }

    byte[] readObject(String key) throws IOException {
        return readChunk(new Chunk(key, null));
    }

    /** Returns the bytes [startPosition, endPosition) of an object of {@code objectBytes}. */
    InputStream openStream(String key, int objectBytes, int startPosition, int endPosition) {
        return new InputStream() {
            private int position = startPosition;
            private int chunkIndex = -1;
            private byte[] chunk = {};

            @Override
            public int read() throws IOException {
                byte[] oneByte = new byte[1];
                return read(oneByte, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(oneByte[0]);
            }

            @Override
            public int read(byte[] destination, int offset, int length) throws IOException {
                if (position >= endPosition) {
                    return length == 0 ? 0 : -1;
                }
                if (position / CHUNK_BYTES != chunkIndex) {
                    chunkIndex = position / CHUNK_BYTES;
                    chunk = readWithReadAhead(key, objectBytes, chunkIndex);
                }
                int count = Math.min(Math.min(length, endPosition - position), chunk.length - position % CHUNK_BYTES);
                System.arraycopy(chunk, position % CHUNK_BYTES, destination, offset, count);
                position += count;
                return count;
            }
        };
    }

    private byte[] readWithReadAhead(String key, int objectBytes, int chunkIndex) throws IOException {
        int lastIndex = Math.min(chunkIndex + READ_AHEAD_CHUNK_COUNT, (objectBytes - 1) / CHUNK_BYTES);
        for (int index = chunkIndex; index <= lastIndex; index++) {
            var _ = chunks.get(createChunk(key, index));
        }
        return readChunk(createChunk(key, chunkIndex));
    }

    private byte[] readChunk(Chunk chunk) throws IOException {
        try {
            // Kafka interrupts a remote fetch at its timeout. join ignores that, so the reader does not log a failure.
            return chunks.get(chunk).join();
        } catch (CompletionException e) {
            throw new IOException("Cannot download " + chunk, e);
        }
    }

    private static Chunk createChunk(String key, long index) {
        return new Chunk(key, "bytes=" + index * CHUNK_BYTES + "-" + ((index + 1) * CHUNK_BYTES - 1));
    }

    private byte[] downloadChunk(Chunk chunk) throws IOException {
        try (ResponseInputStream<GetObjectResponse> body = client.getObject(
                request -> request.bucket(bucket).key(chunk.key()).range(chunk.range()))) {
            byte[] bytes = new byte[Math.toIntExact(body.response().contentLength())];
            if (body.readNBytes(bytes, 0, bytes.length) != bytes.length) {
                throw new IOException(
                        "The response for %s is shorter than contentLength=%d".formatted(chunk, bytes.length));
            }
            return bytes;
        }
    }
}
