package io.tierlog.objectformat;

/**
 * The index entry of the whole batches {@code [startOffset, endOffset)} of a segment object.
 *
 * @param batchPosition the uncompressed size of the preceding chunks
 */
public record Chunk(long startOffset, long endOffset, long maxTimestamp, long batchPosition, StoredBlock block) {}
