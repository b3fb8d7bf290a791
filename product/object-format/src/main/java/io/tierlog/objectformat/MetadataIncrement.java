package io.tierlog.objectformat;

import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.codec.MetadataCodec;
import java.io.IOException;
import java.util.List;

/** Consecutive entries of the metadata log. The increments of different active controllers and of retries may overlap. */
public record MetadataIncrement(IncrementId id, List<Entry> entries) {
    private static final BlobFormat FORMAT = new BlobFormat("Metadata increment", 0x544C4D49, 1);

    /** The records of the entry at {@code position}, which apply to the image at {@code baseIndex}. */
    public record Entry(long baseIndex, MetadataPosition position, List<MetadataRecord> records) {}

    /** Decodes the object {@code key}; throws {@link CorruptDataException} if it is damaged or holds another increment. */
    public static MetadataIncrement decodeObject(byte[] content, String key) throws IOException {
        MetadataIncrement increment =
                MetadataCodec.decodeValue(FORMAT.decode(content, key).payload(), MetadataIncrement.class);
        if (!increment.id().equals(IncrementId.parseKey(key))) {
            throw new CorruptDataException("Object %s holds the increment %s".formatted(key, increment.id()));
        }
        return increment;
    }

    /** {@code featureLevel} is that of the image after the last entry. */
    public byte[] encodeObject(int featureLevel) {
        return FORMAT.encode(MetadataCodec.encodeValue(this, featureLevel));
    }

    /** Applies the entries that {@code image} lacks; throws {@link CorruptDataException} if one does not continue it. */
    public MetadataImage applyEntries(MetadataImage image) throws CorruptDataException {
        MetadataImage current = image;
        for (Entry entry : entries) {
            if (entry.position().index() <= image.position().index()) {
                continue;
            }
            if (entry.baseIndex() != current.position().index()) {
                throw new CorruptDataException("%s has an entry with baseIndex=%d, which does not continue index=%d"
                        .formatted(id, entry.baseIndex(), current.position().index()));
            }
            try {
                current = current.applyEntry(entry.position(), entry.records());
            } catch (RuntimeException e) {
                // The records can be well formed, but inconsistent with the image.
                throw new CorruptDataException("Cannot apply the entry at index=%d of %s: %s"
                        .formatted(entry.position().index(), id.formatKeys(), e));
            }
        }
        return current;
    }
}
