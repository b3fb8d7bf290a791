package io.tierlog.controller.bucket;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.TailExtent;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectformat.TailPosition;
import io.tierlog.objectformat.TailSection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Computes what a stream holds if some of its last keys have no object. */
final class SealedExtents {
    private record ExtentStart(PartitionId partitionId, long startOffset) {
        ExtentStart(TailExtent extent) {
            this(extent.partitionId(), extent.startOffset());
        }
    }

    private SealedExtents() {}

    /**
     * Returns the extents of the last object below which no block is missing, extended by each later section that leaves no hole in
     * its partition.
     *
     * @param objects in key order: those from the last key that the highest one shows as confirmed on, unless they are trimmed
     */
    static List<TailExtent> computeExtents(long trimSequence, List<TailObject> objects) {
        long completeSequence = TailPosition.findCompleteSequence(
                trimSequence, objects.stream().map(TailObject::position).toList());
        int completeCount = (int) objects.stream()
                .filter(object -> object.position().sequence() < completeSequence)
                .count();
        Map<PartitionId, List<TailExtent>> extentsByPartition = new LinkedHashMap<>();
        if (completeCount > 0) {
            for (TailExtent extent : objects.get(completeCount - 1).streamExtents()) {
                extentsByPartition
                        .computeIfAbsent(extent.partitionId(), _ -> new ArrayList<>())
                        .add(extent);
            }
        }
        for (TailObject object : objects.subList(completeCount, objects.size())) {
            Set<ExtentStart> starts = new HashSet<>();
            object.streamExtents().forEach(extent -> starts.add(new ExtentStart(extent)));
            for (TailSection section : object.sections()) {
                TailExtent added = section.extent();
                List<TailExtent> extents =
                        extentsByPartition.computeIfAbsent(added.partitionId(), _ -> new ArrayList<>());
                if (!added.tryExtendLast(extents) && starts.contains(new ExtentStart(added))) {
                    extents.add(added);
                }
            }
        }
        return extentsByPartition.values().stream().flatMap(List::stream).toList();
    }
}
