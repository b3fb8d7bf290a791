package io.tierlog.metadata;

/** The last stable offset as the catalog alone proves it. */
public final class StableOffsets {
    private StableOffsets() {}

    /** Returns the offset below which the chain has the outcome of every transaction: at most the remote end offset. */
    public static long findLastStableOffset(RemoteLog log) {
        for (RemoteSegment entry : log.segments().reversed()) {
            // A damaged object cannot be read, so it neither opens nor ends a transaction for a reader.
            if (entry.hasFooter()) {
                return entry.unstableOffsetCount() > 0 ? entry.getLastStableOffset() : log.endOffset();
            }
        }
        PageReference page = log.pages().isEmpty() ? null : log.pages().getLast();
        return page != null && page.unstableOffsetCount() > 0
                ? page.endOffset() - page.unstableOffsetCount()
                : log.endOffset();
    }
}
