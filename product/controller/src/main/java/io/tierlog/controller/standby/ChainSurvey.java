package io.tierlog.controller.standby;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * The segments of one partition that a replica of the bucket holds. Where a committed object is missing, its predecessors or its
 * successor of a compaction may be present instead, and later segments may precede their metadata.
 *
 * @param keptPages the first pages of the chain, which are present, and whose entries were not examined
 * @param startOffset where the examined part of the chain starts
 * @param segments present objects from {@code startOffset} on, in offset order, without overlap and possibly with holes
 * @param substituteIds those of {@code segments} that the metadata does not list
 * @param missingObjects the committed objects that are not present
 */
record ChainSurvey(
        List<PageReference> keptPages,
        long startOffset,
        List<RemoteSegment> segments,
        Set<UUID> substituteIds,
        List<MissingObject> missingObjects) {

    /** A segment or a page. Its first record was written at or after {@code minTimestampMs}, by the clock of its producer. */
    record MissingObject(String key, OffsetRange offsets, long commitTimeMs, long minTimestampMs) {}

    /** Surveys every partition of {@code image}, and the further partitions of its topics that have a segment. */
    static Map<PartitionId, ChainSurvey> surveyChains(ReplicaBucket bucket, MetadataImage image)
            throws IOException, InterruptedException {
        List<PartitionId> partitionIds = new ArrayList<>();
        image.forEachPartition((partitionId, _) -> partitionIds.add(partitionId));
        Map<PartitionId, ChainSearch> searches = new ConcurrentHashMap<>();
        ReplicaBucket.applyToAll(partitionIds, partitionId -> ChainSearch.startSearch(bucket, image, partitionId))
                .forEach(search -> searches.put(search.getPartitionId(), search));
        Map<PartitionId, List<ObjectSummary>> unlistedObjects = bucket.listSegments(
                image.clusterId(),
                "",
                key -> image.getTopic(key.partitionId().topicId()) != null
                        && searches.computeIfAbsent(
                                        key.partitionId(),
                                        partitionId -> new ChainSearch(bucket, image, partitionId, RemoteLog.EMPTY))
                                .visitObject(key.upload()));
        return ReplicaBucket.applyToAll(
                        searches.values(),
                        search -> Map.entry(
                                search.getPartitionId(),
                                search.completeSearch(
                                        unlistedObjects.getOrDefault(search.getPartitionId(), List.of()))))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
