package io.tierlog.tiering;

import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.storage.LocalSegment;
import io.tierlog.tiering.context.RemoteChain;
import org.jspecify.annotations.Nullable;

/** Where one replica finds an offset; a component is null if that tier does not have it. */
public record OffsetLocation(
        @Nullable LocalFile localFile, @Nullable RemoteObject remoteObject) {
    /** A local segment. The newest batches of an open one may be only in the WAL. */
    public record LocalFile(String path, OffsetRange offsets, long sizeBytes, boolean open, boolean damaged) {
        static LocalFile describeSegment(LocalSegment segment) {
            return new LocalFile(
                    segment.getPath().toString(),
                    new OffsetRange(segment.getStartOffset(), segment.getEndOffset()),
                    segment.getSizeBytes(),
                    !segment.isClosed(),
                    segment.isDamaged());
        }
    }

    /** A committed segment object; {@code sizeBytes} is its stored size. */
    public record RemoteObject(String key, OffsetRange offsets, long sizeBytes) {
        static RemoteObject describeEntry(RemoteChain chain, RemoteSegment entry) {
            return new RemoteObject(
                    chain.formatSegmentKey(entry),
                    new OffsetRange(entry.startOffset(), entry.endOffset()),
                    entry.objectSizeBytes());
        }
    }
}
