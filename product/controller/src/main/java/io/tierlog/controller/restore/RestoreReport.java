package io.tierlog.controller.restore;

import java.util.SortedMap;
import java.util.UUID;

/**
 * What a restore found.
 *
 * @param adoptedSegmentCount the segments that were uploaded after the snapshot and extend a chain
 * @param unreachableSegmentCount the intact segments above a hole in their partition's chain, which stay unused
 * @param foreignObjectCount the segments of partitions that the snapshot lacks, such as those created after it
 * @param damageByKey the segments uploaded after the snapshot that failed verification, with the reason
 */
public record RestoreReport(
        UUID clusterId,
        int generation,
        long snapshotTimeMs,
        int topicCount,
        int partitionCount,
        long adoptedSegmentCount,
        long unreachableSegmentCount,
        long foreignObjectCount,
        SortedMap<String, String> damageByKey) {}
