package io.tierlog.tiering.tail;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.TailExtent;
import io.tierlog.objectformat.TailBlock;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectformat.TailPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the extents that each object of one stream lists, so that idle partitions do not make the objects larger. An object omits
 * none only after its predecessors together have listed as many. Not thread-safe.
 */
final class IndexPlanner {
    /** See {@link TailObject}. */
    record Index(List<TailExtent> extents, TailObject.@Nullable Bases bases) {}

    /** The last key with a new block of each partition, unless the older base has that block. */
    private final Map<PartitionId, Long> lastSequences = new HashMap<>();

    /** The keys without bases that the store is known to have. An object that repeats one does not repeat its index. */
    private final NavigableSet<Long> storedBaseSequences = new TreeSet<>();

    private long listedExtentCount;

    /**
     * Returns the index of the object at {@code position}.
     *
     * @param newBlocks the blocks that no earlier object has
     * @param streamExtents all extents of the stream with those blocks
     */
    Index planIndex(TailPosition position, List<TailBlock> newBlocks, List<TailExtent> streamExtents) {
        newBlocks.forEach(block -> lastSequences.put(block.partitionId(), position.sequence()));
        Long newerSequence = storedBaseSequences.lower(position.confirmedSequence());
        Long olderSequence = newerSequence == null ? null : storedBaseSequences.lower(newerSequence);
        if (newerSequence != null && olderSequence != null) {
            storedBaseSequences.headSet(olderSequence).clear();
            lastSequences.values().removeIf(sequence -> sequence <= olderSequence);
            List<TailExtent> extents = streamExtents.stream()
                    .filter(extent -> lastSequences.containsKey(extent.partitionId()))
                    .toList();
            listedExtentCount += extents.size();
            if (listedExtentCount < streamExtents.size()) {
                return new Index(extents, new TailObject.Bases(olderSequence, newerSequence));
            }
        }
        listedExtentCount = 0;
        return new Index(streamExtents, null);
    }

    /** Reports that the store has the object {@code sequence}, which has no bases. */
    void addStoredBase(long sequence) {
        storedBaseSequences.add(sequence);
    }
}
