package io.tierlog.tiering.context;

import io.tierlog.common.PartitionId;
import io.tierlog.common.SortedLists;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.storage.LocalSegment;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The committed chain of one partition at one time, with what its object keys need. Immutable. */
public record RemoteChain(UUID clusterId, PartitionId partitionId, RemoteLog remoteLog) {
    public String formatSegmentKey(RemoteSegment segment) {
        return ObjectKeys.formatSegmentKey(clusterId, partitionId, segment);
    }

    public String formatPageKey(PageReference page) {
        return ObjectKeys.formatPageKey(clusterId, partitionId, page);
    }

    /** Returns the first page that ends above {@code offset}, or null if only recent entries do. */
    public @Nullable PageReference findPage(long offset) {
        return SortedLists.findElementAbove(remoteLog.pages(), PageReference::endOffset, offset);
    }

    /** Returns the first of {@code entries} that ends above {@code offset}, or null. */
    public static @Nullable RemoteSegment findEntry(List<RemoteSegment> entries, long offset) {
        return SortedLists.findElementAbove(entries, RemoteSegment::endOffset, offset);
    }

    /** Returns whether {@code segment} holds the batches that {@code entry} commits. */
    public static boolean isSameSegment(LocalSegment segment, RemoteSegment entry) {
        return segment.getStartOffset() == entry.startOffset()
                && segment.getEndOffset() == entry.endOffset()
                && segment.getSizeBytes() == entry.sizeBytes()
                && segment.getChecksum() == entry.checksum();
    }
}
