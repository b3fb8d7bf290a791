package io.tierlog.objectformat;

import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.codec.MetadataCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.UUID;

/** Identifies the object with the snapshot of the image at {@code index}. */
public record SnapshotId(UUID clusterId, int generation, long index) {
    private static final BlobFormat FORMAT = new BlobFormat("Metadata snapshot", 0x544C4D53, 1);
    private static final BlobFormat POINTER_FORMAT = new BlobFormat("Snapshot pointer", 0x544C5350, 1);

    public static SnapshotId fromImage(MetadataImage image) {
        return new SnapshotId(
                image.clusterId(), image.generation(), image.position().index());
    }

    public static byte[] encodeSnapshot(MetadataImage image) {
        return FORMAT.encode(MetadataCodec.encodeSnapshot(image));
    }

    /** Decodes the object under {@link MetadataListing#formatPointerKey}. */
    public static SnapshotId decodePointer(UUID clusterId, byte[] content) throws IOException {
        byte[] payload = POINTER_FORMAT
                .decode(content, MetadataListing.formatPointerKey(clusterId))
                .payload();
        return Decoder.decodeAll(
                POINTER_FORMAT.name(),
                Unpooled.wrappedBuffer(payload),
                input -> new SnapshotId(clusterId, input.readInt(), input.readLong()));
    }

    public byte[] encodePointer() {
        return POINTER_FORMAT.encode(ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(generation)
                .putLong(index)
                .array());
    }

    public String formatKey() {
        return String.format(
                Locale.ROOT, "%ssnapshot_%09d_%018d", MetadataListing.formatPrefix(clusterId), generation, index);
    }

    /** Returns this id if {@code content} has the right checksum, which needs less memory than decoding it. */
    public SnapshotId checkSnapshot(byte[] content) throws IOException {
        FORMAT.decode(content, formatKey());
        return this;
    }

    /** Decodes the object of this snapshot; throws {@link CorruptDataException} if it is damaged or holds another one. */
    public MetadataImage decodeSnapshot(byte[] content) throws IOException {
        MetadataImage image =
                MetadataCodec.decodeSnapshot(FORMAT.decode(content, formatKey()).payload());
        if (!fromImage(image).equals(this)) {
            throw new CorruptDataException("Object %s holds the snapshot %s".formatted(formatKey(), fromImage(image)));
        }
        return image;
    }
}
