package io.tierlog.metadata;

/** The metadata of one partition. An unchanged part keeps its object identity from one image to the next. */
public record Partition(PartitionState state, RemoteLog remoteLog) {
    /** Returns the number of hidden offsets, without those in gaps. */
    public long countHiddenOffsets() {
        long startOffset = remoteLog.getRetainedStartOffset();
        long endOffset = remoteLog.logStartOffset();
        long gapCount = remoteLog.gaps().stream()
                .mapToLong(gap ->
                        Math.max(0, Math.min(gap.endOffset(), endOffset) - Math.max(gap.startOffset(), startOffset)))
                .sum();
        return endOffset - startOffset - gapCount;
    }
    /**
     * Returns the offset below which a log that ends in {@code lastEpoch} needs no record. Later records supersede only what
     * their writer had read, which excludes a log from before a recovery.
     */
    public long findObsoleteEndOffset(int lastEpoch) {
        return lastEpoch < state.resetEpoch() ? remoteLog.getRetainedStartOffset() : remoteLog.getObsoleteEndOffset();
    }
}
