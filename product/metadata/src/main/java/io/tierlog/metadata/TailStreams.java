package io.tierlog.metadata;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The metadata of the tail objects in the bucket.
 *
 * @param nextStreamId above the id of every stream so far; its high bits are the generation
 * @param confirmedEnds for each partition, a position up to which the bucket has every record. It is recorded with the {@link CommittedLog}, and can be as old
 * @param streamIdLimits for each partition that has lost its writable leader, {@code nextStreamId} at that time. The broker of a
 *     later stream knew of the loss, so that stream has no record of the partition
 */
public record TailStreams(
        long nextStreamId,
        TreePMap<Long, TailStream> streams,
        TreePMap<PartitionId, LogPosition> confirmedEnds,
        TreePMap<PartitionId, Long> streamIdLimits) {
    public static final TailStreams EMPTY = new TailStreams(0, TreePMap.empty(), TreePMap.empty(), TreePMap.empty());

    private static final int ID_COUNTER_BITS = 40;

    public @Nullable TailStream getStream(long streamId) {
        return streams.get(streamId);
    }

    /** Returns the id below which every stream precedes the latest restore. */
    public long getFirstIdOfGeneration() {
        return (nextStreamId >>> ID_COUNTER_BITS) << ID_COUNTER_BITS;
    }

    /** Returns the unsealed streams that may hold records of a partition that has no writable leader. */
    public List<TailStream> listUnsealedStreams(PartitionId partitionId) {
        // A partition without a limit has had no writable leader in this generation.
        long limit = streamIdLimits.getOrDefault(partitionId, getFirstIdOfGeneration());
        return streams.headMap(limit).values().stream()
                .filter(stream -> !stream.hasSeal())
                .toList();
    }

    /** See {@link TailStream#requiresSeal}. */
    boolean requiresSeals() {
        return streams.values().stream().anyMatch(TailStream::requiresSeal);
    }

    /** Returns what the sealed streams hold of a partition, in the order of the start offsets. */
    public List<TailExtent> listSealedExtents(PartitionId partitionId) {
        return streams.values().stream()
                .flatMap(stream -> stream.listExtents(partitionId).stream())
                .sorted(Comparator.comparingLong(TailExtent::startOffset))
                .toList();
    }

    /** Returns the latest position of a partition in the sealed streams. It was committed. */
    public LogPosition findSealedEnd(PartitionId partitionId) {
        return listSealedExtents(partitionId).stream()
                .map(TailExtent::end)
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.EMPTY);
    }

    /** Returns the latest position up to which the sealed streams or {@link #confirmedEnds} continue a chain that ends at {@code remoteEndOffset}. */
    public LogPosition findConfirmedEnd(PartitionId partitionId, long remoteEndOffset) {
        LogPosition end = confirmedEnds.getOrDefault(partitionId, LogPosition.EMPTY);
        for (TailExtent extent : listSealedExtents(partitionId)) {
            if (extent.startOffset() <= Math.max(remoteEndOffset, end.endOffset())
                    && extent.end().compareTo(end) > 0) {
                end = extent.end();
            }
        }
        return end;
    }

    /** Returns a stream with {@link #findSealedEnd}, or null if no sealed stream has records of the partition. */
    public @Nullable TailStream findLatestSealedStream(PartitionId partitionId) {
        LogPosition end = findSealedEnd(partitionId);
        return streams.values().stream()
                .filter(stream -> stream.listExtents(partitionId).stream()
                        .anyMatch(extent -> extent.end().equals(end)))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether a tail object may have had records of a partition from {@code offset} on, even one that is missing now. */
    boolean mayHaveHadRecords(PartitionId partitionId, long offset) {
        return findSealedEnd(partitionId).endOffset() > offset
                || confirmedEnds.getOrDefault(partitionId, LogPosition.EMPTY).endOffset() > offset
                || streams.values().stream().anyMatch(TailStream::lacksLastObject);
    }

    /** Returns the exclusive offset up to which a replay must extend a log that ends at {@code logEndOffset}. It stops at a hole as at an unreadable object. */
    public long findReplayEndOffset(PartitionId partitionId, long logEndOffset) {
        return TailExtent.findEndOffset(listSealedExtents(partitionId), logEndOffset);
    }

    /** Returns whether the objects of every stream below {@code streamIdLimit}, an earlier {@link #nextStreamId}, are deleted. */
    public boolean isDeletedBelow(long streamIdLimit) {
        return streams.headMap(streamIdLimit).values().stream()
                .allMatch(stream -> stream.status() == TailStream.Status.DELETED);
    }

    /** Returns the state for the first image of {@code generation}, whose log indexes start again. */
    public TailStreams restoreStreams(int generation) {
        TailStreams restored =
                new TailStreams((long) generation << ID_COUNTER_BITS, streams, confirmedEnds, TreePMap.empty());
        for (TailStream stream : streams.values()) {
            restored = restored.withStream(stream.withTrim(stream.trimSequence(), MetadataPosition.NONE.index()));
        }
        return restored;
    }

    TailStreams applyRecord(MetadataRecord.TailRecord record, long index) {
        return switch (record) {
            case MetadataRecord.TailStreamChanged(TailStream stream) -> withStream(stream);
            case MetadataRecord.TailStreamTrimmed(long streamId, long sequence) ->
                withStream(Objects.requireNonNull(getStream(streamId)).withTrim(sequence, index));
            case MetadataRecord.TailStreamRemoved(long streamId) ->
                new TailStreams(nextStreamId, streams.minus(streamId), confirmedEnds, streamIdLimits);
            case MetadataRecord.TailEndsConfirmed(List<TailExtent> extents) -> {
                TreePMap<PartitionId, LogPosition> ends = confirmedEnds;
                for (TailExtent extent : extents) {
                    ends = ends.plus(extent.partitionId(), extent.end());
                }
                yield new TailStreams(nextStreamId, streams, ends, streamIdLimits);
            }
        };
    }

    TailStreams applyStateChange(PartitionId partitionId, PartitionState previous, PartitionState current) {
        if (previous.hasWritableLeader() == current.hasWritableLeader()) {
            return this;
        }
        return new TailStreams(
                nextStreamId,
                streams,
                confirmedEnds,
                current.hasWritableLeader()
                        ? streamIdLimits.minus(partitionId)
                        : streamIdLimits.plus(partitionId, nextStreamId));
    }

    TailStreams withoutPartition(PartitionId partitionId) {
        return new TailStreams(
                nextStreamId, streams, confirmedEnds.minus(partitionId), streamIdLimits.minus(partitionId));
    }

    private TailStreams withStream(TailStream stream) {
        return new TailStreams(
                Math.max(nextStreamId, stream.streamId() + 1),
                streams.plus(stream.streamId(), stream),
                confirmedEnds,
                streamIdLimits);
    }
}
