package io.tierlog.metadata;

import io.tierlog.common.PartitionId;
import io.tierlog.common.SortedLists;
import io.tierlog.common.format.AddedField;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The tail objects that one broker process writes under sequential keys, from sequence 0 on.
 *
 * @param trimSequence the objects below it are redundant, and are deleted
 * @param trimIndex the index of the entry that set {@code trimSequence}
 * @param endSequence the sequence of the first seal above the objects, or {@link #UNSEALED}. After a promotion, objects from it on may
 *     exist: a replay reads them too, and they are never deleted
 * @param extents the records of a sealed stream that were not redundant when its last object was written, by partition
 * @param statusTimeMs the cluster time of the last change of {@code status}, or of the last progress towards the seal
 * @param requiresSeal a topic has switched {@code remote.ack.enable} off while the stream was unsealed, so the stream may have
 *     the only copy of records that were acknowledged with it
 * @param lacksLastObject the object before the seal is missing, so {@code extents} omit its records
 * @param keySlot the part of the keys that precedes {@code streamId}, or null for a stream of feature level 2 or 3, whose keys have none
 */
public record TailStream(
        long streamId,
        int brokerId,
        long brokerEpoch,
        Status status,
        long statusTimeMs,
        long trimSequence,
        long trimIndex,
        long endSequence,
        List<TailExtent> extents,
        @AddedField boolean requiresSeal,
        @AddedField boolean lacksLastObject,
        @AddedField @Nullable Integer keySlot) {
    /** S3 limits the request rate of each key prefix, and one slot is one prefix. */
    public static final int KEY_SLOT_COUNT = 16;

    public static final long UNSEALED = Long.MAX_VALUE;

    /** The states of a stream, in the order in which it passes them; it may skip {@link #RETIRED}. */
    public enum Status {
        OPEN,
        /** Its broker must replace it, and close the segments whose records it holds. */
        RETIRED,
        /** Its broker must stop writing, and the active controller seals it. */
        ABANDONED,
        SEALED,
        /** Every object but the seal has been deleted once. The deletion is repeated, because a PUT can land late. */
        DELETED
    }

    public TailStream {
        extents = extents.stream()
                .sorted(Comparator.comparing(TailExtent::partitionId))
                .toList();
    }

    /** Returns the {@link #extents} of one partition, in logarithmic time. */
    public List<TailExtent> listExtents(PartitionId partitionId) {
        ToLongFunction<TailExtent> order =
                extent -> Integer.signum(extent.partitionId().compareTo(partitionId));
        return extents.subList(
                SortedLists.findFirstAbove(extents, order, -1), SortedLists.findFirstAbove(extents, order, 0));
    }

    /** Returns whether the stream's broker may write further objects. */
    public boolean isWritable() {
        return status == Status.OPEN || status == Status.RETIRED;
    }

    public boolean hasSeal() {
        return endSequence != UNSEALED;
    }

    public TailStream withStatus(Status newStatus, long clusterTimeMs) {
        return new TailStream(
                streamId,
                brokerId,
                brokerEpoch,
                newStatus,
                clusterTimeMs,
                trimSequence,
                trimIndex,
                endSequence,
                extents,
                requiresSeal,
                lacksLastObject,
                keySlot);
    }

    public TailStream withRequiredSeal() {
        return new TailStream(
                streamId,
                brokerId,
                brokerEpoch,
                status,
                statusTimeMs,
                trimSequence,
                trimIndex,
                endSequence,
                extents,
                true,
                lacksLastObject,
                keySlot);
    }

    public TailStream withSeal(
            long sequence, List<TailExtent> sealedExtents, boolean isLastObjectMissing, long clusterTimeMs) {
        return new TailStream(
                streamId,
                brokerId,
                brokerEpoch,
                Status.SEALED,
                clusterTimeMs,
                trimSequence,
                trimIndex,
                sequence,
                sealedExtents,
                false,
                isLastObjectMissing,
                keySlot);
    }

    public TailStream withTrim(long sequence, long index) {
        return new TailStream(
                streamId,
                brokerId,
                brokerEpoch,
                status,
                statusTimeMs,
                sequence,
                index,
                endSequence,
                sequence == endSequence ? List.of() : extents,
                requiresSeal,
                lacksLastObject,
                keySlot);
    }
}
