package io.tierlog.metadata;

/**
 * The state of a partition's recent producers, which the metadata keeps when a deletion leaves no object that has it.
 *
 * @param endOffset the state is valid for a log that ends at or below this offset
 * @param snapshot a producer snapshot in Base64
 */
public record SavedProducers(long endOffset, String snapshot) {
    public static final int MAX_BATCH_COUNT = 256;

    /** Above the length of any snapshot with {@link #MAX_BATCH_COUNT} batches. */
    public static final int MAX_SNAPSHOT_LENGTH = 32 << 10;
}
