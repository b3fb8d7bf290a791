package io.tierlog.tiering.read;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Clock;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.limit.DecayingRate;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Detects sequential readers by their offsets, and downloads ahead of them, across segments. Owned by the tiering event
 * loop. A reader's window is at most half of what it has read, which bounds the waste when it stops. It covers two seconds of its
 * recent rate; that of a slow reader up to ten, to fill a whole GET. Together the windows take at most two thirds of the cache.
 * Positions and windows count uncompressed bytes.
 */
final class ReadAhead {
    private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();
    private static final int MAX_STREAM_COUNT = 50_000;
    private static final double WINDOW_SECONDS = 2;
    private static final double MAX_WINDOW_SECONDS = 10;
    private static final double CACHE_FRACTION = 2.0 / 3;

    /** Where the next read of a stream is expected. */
    record StreamKey(PartitionId partitionId, long nextOffset) {}

    /**
     * One sequence of reads.
     *
     * @param lastOffset where its last read began; the client may have taken only a part of that read
     * @param desiredCacheBytes the stored size of the window that it would have in an unlimited cache
     * @param requestedBytes how far downloads have been started, from the chunk that contains the next offset
     */
    record ReadStream(
            StreamKey key,
            long lastOffset,
            long readBytes,
            DecayingRate rate,
            long desiredCacheBytes,
            long requestedBytes) {}

    private final Clock clock;
    private final ColdReadConfig config;
    private final int chunkBytes;
    private final RemoteCatalog catalog;
    private final ChunkLoader loader;
    private final TreeMap<StreamKey, ReadStream> streams =
            new TreeMap<>(Comparator.comparing(StreamKey::partitionId).thenComparingLong(StreamKey::nextOffset));
    private final LinkedHashSet<StreamKey> keysByLastUse = new LinkedHashSet<>();
    private long totalDesiredCacheBytes;

    ReadAhead(Clock clock, ColdReadConfig config, int chunkBytes, RemoteCatalog catalog, ChunkLoader loader) {
        this.clock = clock;
        this.config = config;
        this.chunkBytes = chunkBytes;
        this.catalog = catalog;
        this.loader = loader;
    }

    /** Returns the stream that a read at {@code offset} continues, or null. */
    @Nullable
    ReadStream findStream(PartitionId partitionId, long offset) {
        Map.Entry<StreamKey, ReadStream> entry = streams.ceilingEntry(new StreamKey(partitionId, offset));
        return entry != null
                        && entry.getKey().partitionId().equals(partitionId)
                        && entry.getValue().lastOffset() <= offset
                ? entry.getValue()
                : null;
    }

    /** Records that {@code read} returned {@code sizeBytes} of one segment, up to {@code endOffset}, and downloads ahead. */
    void recordRead(
            RemoteReadRequest read,
            @Nullable ReadStream previous,
            SegmentFooter footer,
            long endOffset,
            int sizeBytes) {

        long nowNanos = clock.getMonotonicNanos();
        long position = findChunkPosition(footer, endOffset);
        long readBytes = sizeBytes;
        long requestedBytes = 0;
        DecayingRate rate =
                (previous == null ? new DecayingRate(0, nowNanos) : previous.rate()).addBytes(sizeBytes, nowNanos);
        if (previous != null) {
            removeStream(previous.key());
            long previousPosition = findChunkPosition(footer, previous.key().nextOffset());
            readBytes = Math.max(sizeBytes, previous.readBytes() + position - previousPosition);
            requestedBytes = Math.max(0, previous.requestedBytes() - (position - previousPosition));
        }
        expireStreams(nowNanos);
        Chunk lastChunk = footer.chunks().getLast();
        double storedFraction = lastChunk.block().getEndPosition()
                / (double) (lastChunk.batchPosition() + lastChunk.block().sizeBytes());
        long rangeBytes = (long) (config.maxRangeBytes() / storedFraction);
        long desiredBytes = previous == null || endOffset >= read.readAheadLimitOffset()
                ? 0
                : computeDesiredWindowBytes(readBytes, rate.bytesPerSecond(), rangeBytes);
        long desiredCacheBytes = (long) (desiredBytes * storedFraction);
        double share = config.chunkCacheBytes() * CACHE_FRACTION / (totalDesiredCacheBytes + desiredCacheBytes + 1);
        long windowBytes = (long) (desiredBytes * Math.min(1, share));
        long missingBytes = windowBytes - requestedBytes;
        // Refilling late keeps the GETs large: when half of the window is left, or less if that lasts for a second.
        long minRemainingBytes = Math.min(windowBytes / 2, Math.max(sizeBytes, (long) rate.bytesPerSecond()));
        if (missingBytes >= Math.max(chunkBytes, Math.min(rangeBytes, windowBytes - minRemainingBytes))) {
            long stepBytes = missingBytes < rangeBytes ? missingBytes : missingBytes - missingBytes % rangeBytes;
            requestedBytes += requestRange(read, footer.identity().startOffset(), position + requestedBytes, stepBytes);
        }
        StreamKey key = new StreamKey(read.chain().partitionId(), endOffset);
        addStream(new ReadStream(key, read.offset(), readBytes, rate, desiredCacheBytes, requestedBytes));
    }

    /** {@code rangeBytes} is what the largest GET covers. */
    private long computeDesiredWindowBytes(long readBytes, double bytesPerSecond, long rangeBytes) {
        long rateBytes = Math.clamp(
                rangeBytes, (long) (bytesPerSecond * WINDOW_SECONDS), (long) (bytesPerSecond * MAX_WINDOW_SECONDS));
        return Math.min(Math.min(readBytes / 2, config.maxReadAheadBytes()), rateBytes);
    }

    /** Returns the uncompressed position of the chunk that contains {@code offset}, or the size of the segment. */
    private static long findChunkPosition(SegmentFooter footer, long offset) {
        int index = footer.findChunkIndex(offset);
        Chunk lastChunk = footer.chunks().getLast();
        return index < footer.chunks().size()
                ? footer.chunks().get(index).batchPosition()
                : lastChunk.batchPosition() + lastChunk.block().sizeBytes();
    }

    /**
     * Starts to download {@code length} uncompressed bytes at {@code position}, counted from the segment that starts at
     * {@code segmentOffset}, and returns how many of them exist in the entries that are known now.
     */
    private long requestRange(RemoteReadRequest read, long segmentOffset, long position, long length) {
        long offset = segmentOffset;
        long segmentPosition = 0;
        while (segmentPosition < position + length && offset < read.readAheadLimitOffset()) {
            CompletableFuture<List<RemoteSegment>> entries =
                    catalog.loadEntries(read.chain(), offset, read.clientKey());
            RemoteSegment segment = entries.isDone() ? RemoteChain.findEntry(entries.resultNow(), offset) : null;
            if (segment == null || read.chain().remoteLog().isDiscarded(segment)) {
                break;
            }
            long startPosition = position - segmentPosition;
            if (startPosition < segment.sizeBytes()) {
                // A failure is ignored: the reader requests what is missing when it gets there.
                catalog.loadFooter(read.chain(), segment, read.clientKey())
                        .thenAccept(footer ->
                                loader.requestChunks(footer, startPosition, startPosition + length, read.clientKey()));
            }
            segmentPosition += segment.sizeBytes();
            offset = segment.endOffset();
        }
        return Math.clamp(segmentPosition - position, 0, length);
    }

    private void addStream(ReadStream stream) {
        ReadStream existing = streams.get(stream.key());
        if (existing == null || existing.readBytes() <= stream.readBytes()) {
            removeStream(stream.key());
            streams.put(stream.key(), stream);
            keysByLastUse.add(stream.key());
            totalDesiredCacheBytes += stream.desiredCacheBytes();
        }
    }

    private void removeStream(StreamKey key) {
        ReadStream stream = streams.remove(key);
        if (stream != null) {
            keysByLastUse.remove(key);
            totalDesiredCacheBytes -= stream.desiredCacheBytes();
        }
    }

    private void expireStreams(long nowNanos) {
        while (!keysByLastUse.isEmpty()) {
            ReadStream oldest = Objects.requireNonNull(streams.get(keysByLastUse.getFirst()));
            if (streams.size() < MAX_STREAM_COUNT && nowNanos - oldest.rate().updatedNanos() < IDLE_TIMEOUT_NANOS) {
                return;
            }
            removeStream(oldest.key());
        }
    }
}
