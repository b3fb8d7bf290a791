package io.tierlog.controller.restore;

import java.util.SortedMap;
import java.util.SortedSet;
import java.util.UUID;

/**
 * What a restore found.
 *
 * @param adoptedSegmentCount the segments that were uploaded after the snapshot and extend a chain
 * @param unreachableSegmentCount the segments at or above a hole in their partition's chain, which join it later unless
 *     a replica uploads their offsets again
 * @param foreignObjectCount the segments of partitions that the snapshot lacks, such as those created after it
 * @param damageByKey a newer snapshot, and the segments uploaded after the snapshot, that failed verification, with the reason
 * @param missingKeys the pages and recent segments that the snapshot lists, and the bucket lacks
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
        SortedMap<String, String> damageByKey,
        SortedSet<String> missingKeys) {}
