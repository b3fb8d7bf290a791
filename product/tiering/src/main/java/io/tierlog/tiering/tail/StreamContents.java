package io.tierlog.tiering.tail;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TailExtent;
import io.tierlog.objectformat.TailBlock;
import io.tierlog.objectformat.TailKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The records that one stream's objects hold, from which its broker derives the trims. Owned by the uploader's event loop. */
final class StreamContents {
    /** The objects below {@code endSequence} hold no needed record outside {@code extents}. */
    private record Checkpoint(long endSequence, List<TailExtent> extents) {}

    /** With more, every second checkpoint is dropped, which only delays trims. */
    private static final int MAX_CHECKPOINT_COUNT = 32;

    /** Twice the longest pause between snapshots. Until one has a segment, a restore that cannot read it needs its records' extent. */
    private static final Duration EXTENT_RETENTION = Duration.ofMinutes(2);

    /** The search for expired extents looks up every partition, which is too slow for each object. */
    private static final Duration EXPIRATION_INTERVAL = Duration.ofSeconds(1);

    private final TailKey firstKey;
    private final IndexPlanner indexPlanner = new IndexPlanner();
    private final NavigableMap<PartitionId, List<TailExtent>> extentsByPartition = new TreeMap<>();
    private final List<Checkpoint> checkpoints = new ArrayList<>();
    private Checkpoint confirmed = new Checkpoint(0, List.of());
    private Map<TailExtent, Long> redundancyTimesMs = Map.of();
    private long checkpointDistance = 1;
    private long trimSequence;
    private long lastExpirationTimeMs;

    StreamContents(TailKey firstKey) {
        this.firstKey = firstKey;
    }

    long getStreamId() {
        return firstKey.streamId();
    }

    String formatKey(long sequence) {
        return firstKey.withSequence(sequence).formatKey();
    }

    IndexPlanner getIndexPlanner() {
        return indexPlanner;
    }

    long getConfirmedSequence() {
        return confirmed.endSequence();
    }

    /** Adds the new blocks of the next key, and returns all extents of the stream. */
    List<TailExtent> addObject(List<TailBlock> blocks, MetadataImage image) {
        if (image.clusterTimeMs() - lastExpirationTimeMs >= EXPIRATION_INTERVAL.toMillis()) {
            lastExpirationTimeMs = image.clusterTimeMs();
            Set<TailExtent> expiredExtents = collectExpiredExtents(image);
            extentsByPartition
                    .values()
                    .removeIf(extents -> extents.removeIf(expiredExtents::contains) && extents.isEmpty());
        }
        for (TailBlock block : blocks) {
            List<TailExtent> extents = extentsByPartition.computeIfAbsent(block.partitionId(), _ -> new ArrayList<>());
            TailExtent added = new TailExtent(block.partitionId(), block.startOffset(), block.end());
            if (!added.tryExtendLast(extents)) {
                extents.add(added);
            }
        }
        List<TailExtent> streamExtents = new ArrayList<>(extentsByPartition.size());
        extentsByPartition.values().forEach(extents -> extents.forEach(streamExtents::add));
        return streamExtents;
    }

    /** Records that the store has the blocks of the first unconfirmed key, for which {@link #addObject} returned {@code extents}. */
    void confirmObject(List<TailExtent> extents) {
        confirmed = new Checkpoint(confirmed.endSequence() + 1, extents);
        if (confirmed.endSequence() % checkpointDistance == 0) {
            checkpoints.add(confirmed);
        }
        if (checkpoints.size() > MAX_CHECKPOINT_COUNT) {
            checkpointDistance *= 2;
            checkpoints.removeIf(checkpoint -> checkpoint.endSequence() % checkpointDistance != 0);
        }
    }

    /** Returns the sequence below which {@code image}, or an earlier image, makes every object redundant. */
    long advanceTrim(MetadataImage image) {
        if (isRedundant(confirmed, image)) {
            trimSequence = confirmed.endSequence();
            checkpoints.clear();
        }
        while (!checkpoints.isEmpty() && isRedundant(checkpoints.getFirst(), image)) {
            trimSequence = checkpoints.removeFirst().endSequence();
        }
        if (checkpoints.size() < MAX_CHECKPOINT_COUNT / 4) {
            checkpointDistance = Math.max(1, checkpointDistance / 2);
        }
        return trimSequence;
    }

    /** Dates the extents that {@code image} makes redundant, and returns those that have been so for {@link #EXTENT_RETENTION}. */
    private Set<TailExtent> collectExpiredExtents(MetadataImage image) {
        Map<TailExtent, Long> previousTimesMs = redundancyTimesMs;
        redundancyTimesMs = new HashMap<>();
        Set<TailExtent> expiredExtents = new HashSet<>();
        for (TailExtent extent : confirmed.extents()) {
            if (extent.isRedundantBeforeSeal(image)) {
                long timeMs = previousTimesMs.getOrDefault(extent, image.clusterTimeMs());
                redundancyTimesMs.put(extent, timeMs);
                if (image.clusterTimeMs() - timeMs >= EXTENT_RETENTION.toMillis()) {
                    expiredExtents.add(extent);
                }
            }
        }
        return expiredExtents;
    }

    private static boolean isRedundant(Checkpoint checkpoint, MetadataImage image) {
        return checkpoint.extents().stream().allMatch(extent -> extent.isRedundantBeforeSeal(image));
    }
}
