package io.tierlog.storage.directory;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.IdCodec;
import io.tierlog.storage.StorageConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;

/**
 * The root of a data directory's state. Its format version is that of the directory's layout and of the WAL.
 *
 * @param walId names the current set of WALs, and salts their checksums. The three values after it are fixed for the set.
 */
public record DirectoryMetadata(
        UUID directoryId, boolean isDamaged, long walId, int shardCount, int tailCacheBytes, int walFileBytes) {
    private static final BlobFormat FORMAT = new BlobFormat("storage metadata", 0x544C534D, 1);

    static DirectoryMetadata decodeFile(byte[] content, Path path) throws IOException {
        return Decoder.decodeBlob(
                FORMAT,
                content,
                path,
                input -> new DirectoryMetadata(
                        IdCodec.readId(input),
                        input.readBoolean(),
                        input.readLong(),
                        input.readInt(),
                        input.readInt(),
                        input.readInt()));
    }

    byte[] encodeFile() {
        ByteBuf output = Unpooled.buffer();
        IdCodec.writeId(output, directoryId);
        output.writeBoolean(isDamaged).writeLong(walId);
        output.writeInt(shardCount).writeInt(tailCacheBytes).writeInt(walFileBytes);
        return FORMAT.encode(ByteBufUtil.getBytes(output));
    }

    public DirectoryMetadata withoutDamage() {
        return new DirectoryMetadata(directoryId, false, walId, shardCount, tailCacheBytes, walFileBytes);
    }

    /** Returns {@code config} with the sizes that the WALs were written with. */
    public StorageConfig applyLayout(StorageConfig config) {
        return config.withWalLayout(shardCount, tailCacheBytes, walFileBytes);
    }
}
