package io.tierlog.metadata;

/** The position of an entry in the metadata log. Positions are comparable only within one generation. */
public record MetadataPosition(long term, long index) {
    public static final MetadataPosition NONE = new MetadataPosition(0, -1);
}
