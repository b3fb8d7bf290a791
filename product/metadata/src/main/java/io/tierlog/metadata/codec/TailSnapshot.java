package io.tierlog.metadata.codec;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.TailStream;
import io.tierlog.metadata.TailStreams;
import java.util.List;
import org.pcollections.TreePMap;

/** The stored form of {@link TailStreams}. */
record TailSnapshot(
        long nextStreamId,
        List<TailStream> streams,
        List<ConfirmedTailEnd> confirmedEnds,
        List<StreamIdLimit> streamIdLimits) {
    record ConfirmedTailEnd(PartitionId partitionId, LogPosition end) {}

    record StreamIdLimit(PartitionId partitionId, long streamId) {}

    static TailSnapshot fromStreams(TailStreams tail) {
        return new TailSnapshot(
                tail.nextStreamId(),
                List.copyOf(tail.streams().values()),
                Snapshot.listEntries(tail.confirmedEnds(), ConfirmedTailEnd::new),
                Snapshot.listEntries(tail.streamIdLimits(), StreamIdLimit::new));
    }

    TailStreams toStreams() {
        return new TailStreams(
                nextStreamId,
                streams.stream().collect(TreePMap.toTreePMap(TailStream::streamId, stream -> stream)),
                confirmedEnds.stream()
                        .collect(TreePMap.toTreePMap(ConfirmedTailEnd::partitionId, ConfirmedTailEnd::end)),
                streamIdLimits.stream()
                        .collect(TreePMap.toTreePMap(StreamIdLimit::partitionId, StreamIdLimit::streamId)));
    }
}
