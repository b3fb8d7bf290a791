package io.tierlog.tiering.read;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.SegmentReader;
import io.tierlog.storage.TimestampMatch;
import io.tierlog.tiering.context.ReadInputs;
import io.tierlog.tiering.context.RemoteChain;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a timestamp look-up across both tiers. Owned by the shard's event loop. It divides the offsets between
 * the tiers when it is created, and fails if a local segment that it needs is removed later.
 */
final class TimestampLookup {
    private record LocalRange(OffsetRange offsets, boolean wholeSegment, long maxTimestamp) {}

    private interface SegmentSearch {
        @Nullable
        TimestampMatch searchSegment(SegmentReader reader) throws IOException;
    }

    private final ColdReads coldReads;
    private final ReadInputs replica;
    private final BooleanSupplier isAbandoned;
    private final RemoteChain chain;
    private final OffsetRange remoteRange;
    private final List<LocalRange> localRanges = new ArrayList<>();

    TimestampLookup(
            ColdReads coldReads, ReadInputs replica, long minOffset, long limitOffset, BooleanSupplier isAbandoned) {
        this.coldReads = coldReads;
        this.replica = replica;
        this.isAbandoned = isAbandoned;
        this.chain = replica.getChain();
        RemoteLog remoteLog = chain.remoteLog();
        LocalLog log = replica.getLog();
        long boundaryOffset = log == null ? limitOffset : Math.min(limitOffset, findLocalStartOffset(log, remoteLog));
        long startOffset = Math.max(minOffset, remoteLog.getRetainedStartOffset());
        this.remoteRange = new OffsetRange(startOffset, boundaryOffset);
        long localStartOffset = Math.max(boundaryOffset, startOffset);
        for (LocalSegment segment : log == null ? List.<LocalSegment>of() : log.getSegments()) {
            OffsetRange offsets = new OffsetRange(
                    Math.max(segment.getStartOffset(), localStartOffset),
                    Math.min(segment.getEndOffset(), limitOffset));
            if (offsets.startOffset() < offsets.endOffset()) {
                boolean wholeSegment =
                        offsets.equals(new OffsetRange(segment.getStartOffset(), segment.getEndOffset()));
                localRanges.add(new LocalRange(offsets, wholeSegment, segment.getMaxTimestamp()));
            }
        }
    }

    CompletableFuture<Optional<TimestampMatch>> findTimestamp(long timestamp) {
        Iterator<LocalRange> candidates = localRanges.stream()
                .filter(range -> range.maxTimestamp() >= timestamp)
                .iterator();
        return searchRemoteRange(search -> search.findTimestamp(timestamp), Optional.empty())
                .thenCompose(match -> continueSearch(match, candidates, timestamp));
    }

    /** Computes the maximum first, mostly from metadata, so that only the tier that holds it is searched. */
    CompletableFuture<Optional<TimestampMatch>> findMaxTimestamp() {
        long wholeMaximum = localRanges.stream()
                .filter(LocalRange::wholeSegment)
                .mapToLong(LocalRange::maxTimestamp)
                .max()
                .orElse(Long.MIN_VALUE);
        CompletableFuture<Long> maximum = searchRemoteRange(RemoteTimestampSearch::computeMaxTimestamp, Long.MIN_VALUE)
                .thenApply(remoteMaximum -> Math.max(remoteMaximum, wholeMaximum));
        for (LocalRange range : localRanges) {
            if (range.maxTimestamp() > wholeMaximum) {
                maximum = maximum.thenCombine(
                        searchLocalRange(range, reader -> reader.findMaxTimestamp(range.offsets())),
                        (timestamp, match) -> Math.max(
                                timestamp, match.map(TimestampMatch::timestamp).orElse(Long.MIN_VALUE)));
            }
        }
        return maximum.thenCompose(this::findTimestamp);
    }

    /** Returns the offset from which on the local log is used: behind the last damaged segment that is uploaded. */
    private static long findLocalStartOffset(LocalLog log, RemoteLog remoteLog) {
        long startOffset = log.getStartOffset();
        for (LocalSegment segment : log.getSegments()) {
            if (segment.isDamaged() && segment.getEndOffset() <= remoteLog.endOffset()) {
                startOffset = segment.getEndOffset();
            }
        }
        return Math.max(startOffset, remoteLog.getCompaction().compactedEndOffset());
    }

    private CompletableFuture<Optional<TimestampMatch>> continueSearch(
            Optional<TimestampMatch> match, Iterator<LocalRange> candidates, long timestamp) {
        if (match.isPresent() || !candidates.hasNext()) {
            return CompletableFuture.completedFuture(match);
        }
        LocalRange range = candidates.next();
        return searchLocalRange(range, reader -> reader.findTimestamp(timestamp, range.offsets()))
                .thenCompose(nextMatch -> continueSearch(nextMatch, candidates, timestamp));
    }

    private <T> CompletableFuture<T> searchRemoteRange(
            Function<RemoteTimestampSearch, CompletableFuture<T>> search, T emptyResult) {
        return remoteRange.startOffset() < remoteRange.endOffset()
                ? Futures.completeOn(
                        replica.getEventLoop(), coldReads.searchRemoteChain(chain, remoteRange, isAbandoned, search))
                : CompletableFuture.completedFuture(emptyResult);
    }

    private CompletableFuture<Optional<TimestampMatch>> searchLocalRange(LocalRange range, SegmentSearch search) {
        long startOffset = range.offsets().startOffset();
        LocalLog log = Objects.requireNonNull(replica.getLog());
        LocalSegment segment = replica.isClosed() ? null : log.findSegment(startOffset);
        if (segment == null || segment.getEndOffset() < range.offsets().endOffset()) {
            return CompletableFuture.failedFuture(
                    new IOException("The local segment at offset=%d of partition=%s was removed"
                            .formatted(startOffset, chain.partitionId())));
        }
        return Futures.completeOn(
                replica.getEventLoop(),
                log.openSegment(segment, range.offsets().endOffset())
                        .thenCompose(reader ->
                                coldReads.searchLocalSegment(() -> Optional.ofNullable(search.searchSegment(reader)))));
    }
}
