package io.tierlog.tiering.compaction;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.RequestException;
import io.tierlog.common.SortedLists;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.CompactionState;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.upload.CompactedUploads;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One compaction of a partition's first entries. In each round it fills a {@link KeyWindow} with the next dirty records and
 * marks the earlier records that they supersede, with one bit for each record. So a partition with more keys than the table
 * holds is read several times, but written once. Owned by the shard's event loop.
 */
final class CompactionPass {
    private static final Logger LOG = LoggerFactory.getLogger(CompactionPass.class);
    private static final int CONCURRENT_SCAN_COUNT = 4;

    /** A shorter pass writes no progress to the metadata log. */
    private static final long PROGRESS_INTERVAL_MS = 2_000;

    private final CompactionResources resources;
    private final CompactionResources.Lane lane;
    private final TieringInputs replica;
    private final int leaderEpoch;
    private final CompactionPlan plan;
    private final SourceReader reader;
    private final SegmentRewriter rewriter;
    private final long salt;

    /** The segments that have not been passed to the rewriter. */
    private final List<SourceSegment> sources = new ArrayList<>();

    /** The end of the latest window. */
    private long cleanEndOffset;

    /** In the current round, the segments that start below it have been compared with the window. */
    private long markedEndOffset;

    private long reportedEndOffset;
    private long reportTimeMs;
    private int roundCount;
    private boolean lastRound;
    private boolean hasNewTombstones;

    CompactionPass(
            CompactionResources resources,
            CompactionResources.Lane lane,
            CompactedUploads uploads,
            SourceReader reader,
            TieringInputs replica,
            int leaderEpoch,
            CompactionPlan plan) {
        this.resources = resources;
        this.lane = lane;
        this.replica = replica;
        this.leaderEpoch = leaderEpoch;
        this.plan = plan;
        this.reader = reader;
        this.rewriter = new SegmentRewriter(resources, uploads, reader, replica, plan);
        this.salt = resources.random.nextLong();
        this.cleanEndOffset = plan.state().cleanEndOffset();
        this.reportedEndOffset =
                plan.entries().isEmpty() ? 0 : plan.entries().getFirst().startOffset();
        this.reportTimeMs = replica.getImage().clusterTimeMs();
        plan.entries().forEach(entry -> sources.add(new SourceSegment(entry)));
    }

    CompletableFuture<Void> runPass() {
        long maxKeyCount = plan.entries().stream()
                .mapToLong(entry -> Math.max(0, entry.endOffset() - Math.max(entry.startOffset(), cleanEndOffset)))
                .sum();
        return reader.runTask(() -> new KeyTable(maxKeyCount, lane.keyTableBytes()))
                .thenCompose(table -> reader.repeatWhile(() -> !lastRound, () -> runRound(table)))
                .thenCompose(_ -> rewriteSegmentsBelow(cleanEndOffset))
                .thenCompose(_ -> rewriter.rewriteGroup())
                .thenCompose(_ -> reportCompletion())
                .thenRun(() -> {
                    resources.passCount.increment();
                    LOG.atLevel(roundCount > 1 ? Level.INFO : Level.DEBUG)
                            .log(
                                    "Compacted partition={} up to cleanEndOffset={} in roundCount={}",
                                    replica.getPartitionId(),
                                    cleanEndOffset,
                                    roundCount);
                });
    }

    private CompletableFuture<?> runRound(KeyTable table) {
        roundCount++;
        KeyWindow window = new KeyWindow(table, salt, cleanEndOffset);
        return reader.runTask(() -> {
                    table.removeAllKeys();
                    return table;
                })
                .thenCompose(_ -> reader.repeatWhile(
                        () -> hasDirtyRecords() && !window.isFull() && !exceedsMarkLimit(), () -> extendWindow(window)))
                .thenCompose(_ -> {
                    hasNewTombstones |= window.hasTombstones();
                    lastRound = !hasDirtyRecords() || exceedsMarkLimit();
                    markedEndOffset = 0;
                    return reader.repeatWhile(
                            () -> markedEndOffset < window.getStartOffset(), () -> markNextSegments(window));
                });
    }

    private boolean hasDirtyRecords() {
        return !sources.isEmpty() && cleanEndOffset < sources.getLast().entry.endOffset();
    }

    private boolean exceedsMarkLimit() {
        return sources.stream().mapToLong(SourceSegment::getMarkBytes).sum() > lane.markBytes();
    }

    private CompletableFuture<?> extendWindow(KeyWindow window) {
        SourceSegment source = sources.get(findSourceIndex(cleanEndOffset));
        OffsetRange offsets = new OffsetRange(source.entry.startOffset(), source.entry.endOffset());
        return reader.retryRead(() -> resources.coldReads.findAbortedTransactions(
                        replica.getChain(), offsets, Long.MAX_VALUE, SourceReader.CLIENT_KEY))
                .thenCompose(aborted ->
                        scanSegment(source, new TransactionFilter(source, aborted, window.createAppender(source))))
                .thenRun(() -> cleanEndOffset = window.getEndOffset());
    }

    private CompletableFuture<?> markNextSegments(KeyWindow window) {
        List<SourceSegment> nextSources = sources.subList(findSourceIndex(markedEndOffset), sources.size()).stream()
                .limit(CONCURRENT_SCAN_COUNT)
                .filter(source -> source.entry.startOffset() < window.getStartOffset())
                .toList();
        markedEndOffset = nextSources.isEmpty()
                ? window.getStartOffset()
                : nextSources.getLast().entry.endOffset();
        return CompletableFuture.allOf(nextSources.stream()
                        .filter(source -> !source.isWhollyRemoved())
                        .map(source -> scanSegment(source, window.createMarker(source, plan.expiredEndOffset())))
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> {
                    // At the limit of the marks the pass ends with this window, and the rewriting frees them.
                    lastRound = lastRound || exceedsMarkLimit();
                    return rewriteSegmentsBelow(lastRound ? markedEndOffset : 0);
                });
    }

    private CompletableFuture<Void> rewriteSegmentsBelow(long offset) {
        return reader.repeatWhile(
                () -> !sources.isEmpty() && sources.getFirst().entry.startOffset() < offset,
                () -> rewriter.addSegment(sources.removeFirst()).thenCompose(_ -> reportProgress()));
    }

    /** Lets the next leader skip the clean entries that are finished. The window must end with an entry, so that it can be repeated. */
    private CompletableFuture<?> reportProgress() {
        long comparedEndOffset =
                Math.min(rewriter.getFinishedEndOffset(), plan.state().cleanEndOffset());
        long nowMs = replica.getImage().clusterTimeMs();
        if (comparedEndOffset <= reportedEndOffset
                || cleanEndOffset != plan.entries().getLast().endOffset()
                || nowMs - reportTimeMs < PROGRESS_INTERVAL_MS) {
            return CompletableFuture.allOf();
        }
        reportedEndOffset = comparedEndOffset;
        reportTimeMs = nowMs;
        return sendRequest(new ControllerRequest.AdvanceCompaction(
                replica.getPartitionId(),
                leaderEpoch,
                rewriter.getReplacementCount(),
                plan.state().cleanEndOffset(),
                new CompactionState.PassProgress(comparedEndOffset, cleanEndOffset, plan.expiredEndOffset())));
    }

    private int findSourceIndex(long offset) {
        return SortedLists.findFirstAbove(sources, source -> source.entry.endOffset(), offset);
    }

    private CompletableFuture<Void> scanSegment(SourceSegment source, SourceReader.BatchVisitor visitor) {
        if (CompactionLimits.isPurged(replica, source.entry)) {
            return CompletableFuture.allOf();
        }
        return reader.openCursor(replica.getChain(), source.entry, visitor)
                .thenCompose(cursor -> reader.repeatWhile(cursor::hasNextRange, cursor::visitNextRange)
                        .thenRun(() -> source.finishScan(cursor.getRecordCount())));
    }

    private CompletableFuture<ControllerRequest.Done> reportCompletion() {
        return sendRequest(new ControllerRequest.CompleteCompaction(
                replica.getPartitionId(),
                leaderEpoch,
                rewriter.getReplacementCount(),
                cleanEndOffset,
                plan.expiredEndOffset(),
                hasNewTombstones));
    }

    private CompletableFuture<ControllerRequest.Done> sendRequest(ControllerRequest<ControllerRequest.Done> request) {
        return Futures.retryOperation(
                replica.getEventLoop(),
                resources.retryPolicy.createBackoff(),
                () -> resources.controller.sendRequest(request),
                error -> !(error instanceof RequestException) && !replica.isClosed());
    }
}
