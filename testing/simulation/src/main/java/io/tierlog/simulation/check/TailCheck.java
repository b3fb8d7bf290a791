package io.tierlog.simulation.check;

import io.netty.buffer.Unpooled;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectformat.TailPosition;
import io.tierlog.objectformat.TailSection;
import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the tail objects from the bucket, without asking a node, and compares them with acknowledgements and gaps. */
public final class TailCheck {
    private final SimulatedCluster cluster;
    private final SimulatedBucket bucket;
    private final Map<String, TailObject> indexesByKey = new HashMap<>();
    private boolean hasAcceptedDamage;

    public TailCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.bucket = cluster.getSimulation().getObjectStore().getBucket();
    }

    /** Returns the keys of the tail objects, without the seals. */
    public List<String> listObjectKeys() {
        return bucket.getKeys().subSet("tail/", "tail0").stream()
                .filter(key -> Objects.requireNonNull(bucket.findObject(key)).length > 0)
                .toList();
    }

    /** Damages an object. Its records no longer count as a copy, and the tail may have a hole from now on. */
    public void damageObject(String key, int position) {
        hasAcceptedDamage = true;
        indexesByKey.put(key, new TailObject(readIndex(key).position(), List.of(), List.of()));
        bucket.corruptObject(key, position);
    }

    /** Checks that the bucket has every record below {@code endOffset}, as an acknowledgement with {@code remote.ack.enable} states. */
    public void checkAcknowledgement(PartitionId partitionId, CommitHistory commits, long endOffset) {
        long storedEndOffset =
                findStoredEndOffset(partitionId, commits, listExtents(partitionId, listRecoverableKeys()));
        // The metadata drops a gap below the log start offset, where a surviving record would be removed too.
        boolean isLost = commits.skipGaps(endOffset - 1) >= endOffset
                && endOffset > cluster.getPartition(partitionId).remoteLog().logStartOffset();
        if (endOffset > storedEndOffset || isLost) {
            throw new AssertionError(
                    "Early acknowledgement: endOffset=%d is acknowledged, but the bucket ends at offset=%d with gaps=%s (partition=%s)"
                            .formatted(endOffset, storedEndOffset, commits.getGaps(), partitionId));
        }
    }

    /**
     * Checks a response with the offsets below {@code endOffset} of a topic with {@code remote.ack.enable}. The bucket must have them,
     * unless {@code read_uncommitted} got them within the margin above a stored record of their own epoch, which is not released.
     */
    public void checkRead(PartitionId partitionId, CommitHistory commits, long endOffset, boolean readCommitted) {
        long storedEndOffset = Math.max(
                findStoredEndOffset(partitionId, commits, listExtents(partitionId, listRecoverableKeys())),
                commits.getHiddenEndOffset());
        ReadAhead readAhead = cluster.getPartition(partitionId).state().getReadAhead();
        if (endOffset > storedEndOffset
                && !hasAcceptedDamage
                && (readCommitted
                        || endOffset > storedEndOffset + ReadAhead.MARGIN
                        || storedEndOffset <= readAhead.releasedEnd().endOffset()
                        || commits.getEpoch(storedEndOffset - 1) != commits.getEpoch(endOffset - 1))) {
            throw new AssertionError(
                    "Early read: endOffset=%d was served with readCommitted=%s, but the bucket ends at offset=%d (partition=%s)"
                            .formatted(endOffset, readCommitted, storedEndOffset, partitionId));
        }
    }

    /** Checks that the tail objects continue the remote chain without a hole, except above an unconfirmed PUT, and only with committed records. */
    public void checkObjects(PartitionId partitionId, CommitHistory commits) {
        List<TailExtent> extents = listExtents(partitionId, listObjectKeys());
        long storedEndOffset = findStoredEndOffset(partitionId, commits, extents);
        for (TailExtent extent : listExtents(partitionId, listCompleteKeys())) {
            if (extent.startOffset() > storedEndOffset && !hasAcceptedDamage) {
                throw new AssertionError(
                        "Hole in the tail: no object has offset=%d, below %s".formatted(storedEndOffset, extent));
            }
        }
        for (TailExtent extent : extents) {
            if (!commits.isCommitted(extent.end().endOffset() - 1, extent.end().epoch())) {
                throw new AssertionError("A tail object has the uncommitted records " + extent);
            }
        }
    }

    /** Checks that no tail object has the first record of a gap that a recovery has just recorded. */
    public void checkGap(PartitionId partitionId, OffsetRange gap) {
        long endOffset =
                TailExtent.findContiguousEndOffset(listExtents(partitionId, listObjectKeys()), gap.startOffset());
        if (endOffset > gap.startOffset()) {
            throw new AssertionError(
                    "A surviving copy was given up: gap=%s, but tail objects reach offset=%d (partition=%s)"
                            .formatted(gap, endOffset, partitionId));
        }
    }

    private long findStoredEndOffset(PartitionId partitionId, CommitHistory commits, List<TailExtent> extents) {
        RemoteLog log = cluster.getPartition(partitionId).remoteLog();
        long segmentEndOffset = log.detachedSegments().stream()
                .mapToLong(RemoteSegment::endOffset)
                .reduce(log.endOffset(), Math::max);
        return TailExtent.findContiguousEndOffset(extents, commits.skipObsoleteOffsets(segmentEndOffset));
    }

    /** Returns the complete keys, and all that a seal has enclosed: a recovery takes a partition's records up to its first missing block. */
    private List<String> listRecoverableKeys() {
        Stream<String> sealedKeys = listObjectKeys().stream().filter(key -> {
            TailStream stream = cluster.getImage()
                    .tail()
                    .getStream(Objects.requireNonNull(TailKey.parseKey(key)).streamId());
            long sequence = readIndex(key).position().sequence();
            return stream != null
                    && stream.status() == TailStream.Status.SEALED
                    && sequence >= stream.trimSequence()
                    && sequence < stream.endSequence();
        });
        return Stream.concat(listCompleteKeys().stream(), sealedKeys).distinct().toList();
    }

    /** Returns the keys of the objects, except those above an unconfirmed key whose blocks no object has. */
    private List<String> listCompleteKeys() {
        Map<String, List<String>> keysByPrefix = listObjectKeys().stream()
                .collect(Collectors.groupingBy(
                        key -> key.substring(0, key.lastIndexOf('/')), TreeMap::new, Collectors.toList()));
        List<String> completeKeys = new ArrayList<>();
        keysByPrefix.values().forEach(keys -> {
            long streamId =
                    Objects.requireNonNull(TailKey.parseKey(keys.getFirst())).streamId();
            TailStream stream = cluster.getImage().tail().getStream(streamId);
            long trimSequence = stream == null ? 0 : stream.trimSequence();
            List<TailPosition> positions =
                    keys.stream().map(key -> readIndex(key).position()).toList();
            long trimmedEndSequence = TailPosition.findCompleteSequence(0, positions);
            long endSequence = TailPosition.findCompleteSequence(trimSequence, positions);
            for (String key : keys) {
                long sequence = readIndex(key).position().sequence();
                // A seal also trims the objects above an unconfirmed key, so a trim says nothing about those below it.
                if (sequence < (sequence < trimSequence ? trimmedEndSequence : endSequence)) {
                    completeKeys.add(key);
                }
            }
        });
        return completeKeys;
    }

    private List<TailExtent> listExtents(PartitionId partitionId, List<String> keys) {
        return keys.stream()
                .flatMap(key -> readIndex(key).sections().stream())
                .map(TailSection::extent)
                .filter(extent -> extent.partitionId().equals(partitionId))
                .sorted(Comparator.comparingLong(TailExtent::startOffset))
                .toList();
    }

    public TailObject readIndex(String key) {
        return indexesByKey.computeIfAbsent(key, _ -> {
            byte[] object = Objects.requireNonNull(bucket.findObject(key));
            try {
                return TailObject.decodeIndex(Unpooled.wrappedBuffer(object), key, object.length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
