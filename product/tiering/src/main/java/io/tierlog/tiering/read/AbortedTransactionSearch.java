package io.tierlog.tiering.read;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.SortedLists;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.common.transaction.OpenTransaction;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.tiering.context.RemoteChain;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects the aborted transactions that overlap a range from the footers of a remote chain. It follows the catalog until every
 * transaction that began below the range's end has ended, and loads only the footers that abort one or adjoin a gap. Owned by the tiering event loop.
 */
final class AbortedTransactionSearch {
    private final RemoteCatalog catalog;
    private final LostMarkerReporter lostMarkers;
    private final RemoteChain chain;
    private final OffsetRange range;
    private final long markerEndOffset;
    private final String clientKey;
    private final List<AbortedTransaction> transactions = new ArrayList<>();
    private @Nullable RemoteSegment previousEntry;

    /** Creates a search for the transactions whose marker is below {@code markerEndOffset}. */
    AbortedTransactionSearch(
            RemoteCatalog catalog,
            LostMarkerReporter lostMarkers,
            RemoteChain chain,
            OffsetRange range,
            long markerEndOffset,
            String clientKey) {
        this.catalog = catalog;
        this.lostMarkers = lostMarkers;
        this.chain = chain;
        this.range = range;
        this.markerEndOffset = markerEndOffset;
        this.clientKey = clientKey;
    }

    /** Returns the transactions by marker offset. */
    CompletableFuture<List<AbortedTransaction>> findTransactions() {
        return searchFrom(range.startOffset()).thenApply(_ -> transactions);
    }

    private CompletableFuture<Void> searchFrom(long offset) {
        return catalog.loadEntries(chain, offset, clientKey)
                .thenCompose(entries -> searchEntries(entries.subList(
                        SortedLists.findFirstAbove(entries, RemoteSegment::endOffset, offset), entries.size())));
    }

    private CompletableFuture<Void> searchEntries(List<RemoteSegment> entries) {
        CompletableFuture<Void> loads = CompletableFuture.completedFuture(null);
        for (RemoteSegment entry : entries) {
            if (chain.remoteLog().isDiscarded(entry)) {
                if (hasOnlyCommits(entry)) {
                    // Its last stable offset does not end the search: a leader that has resumed without it may abort a
                    // transaction later.
                    previousEntry = entry;
                } else if (chain.remoteLog().skipGaps(entry.endOffset())
                        >= chain.remoteLog().endOffset()) {
                    return CompletableFuture.failedFuture(new IOException(
                            "Only the next upload of partition=%s shows which transactions have ended in the discarded object at offset=%d"
                                    .formatted(chain.partitionId(), entry.startOffset())));
                }
                continue;
            }
            RemoteSegment previous = previousEntry;
            previousEntry = entry;
            // Entries are compacted in offset order, so no aborted record precedes a compacted one.
            if (previous != null && previous.endOffset() < entry.startOffset() && !entry.isCompacted()) {
                loads = loads.thenCompose(_ -> addLostMarkers(previous, entry));
            }
            if (entry.startOffset() >= markerEndOffset) {
                return loads;
            }
            // An object without a readable footer may hold an abort marker, so its load must fail the search.
            if (!entry.hasFooter()
                    || (entry.abortedOffsetCount() > 0 && entry.getFirstAbortedOffset() < range.endOffset())) {
                loads = loads.thenCompose(_ -> catalog.loadFooter(chain, entry, clientKey))
                        .thenAccept(this::addTransactions);
            }
            if (entry.getLastStableOffset() >= range.endOffset()) {
                return loads;
            }
        }
        return entries.isEmpty()
                ? loads
                : loads.thenCompose(_ -> searchFrom(entries.getLast().endOffset()));
    }

    /** Returns whether no marker is lost with the discarded {@code entry}: it has no abort, and no other gap adjoins it. */
    private boolean hasOnlyCommits(RemoteSegment entry) {
        return entry.hasFooter()
                && entry.abortedOffsetCount() == 0
                && chain.remoteLog().skipGaps(entry.endOffset()) == entry.endOffset()
                && (previousEntry == null || previousEntry.endOffset() == entry.startOffset());
    }

    /**
     * Aborts the transactions whose markers are in the gap between two entries. Such a gap lies below an object that a recovery
     * has attached, so no leader has seen them open after it. A read never crosses a gap, so clients need no marker.
     */
    private CompletableFuture<Void> addLostMarkers(RemoteSegment previous, RemoteSegment next) {
        return catalog.loadFooter(chain, previous, clientKey)
                .thenAcceptBoth(
                        catalog.loadFooter(chain, next, clientKey),
                        (before, after) -> before.transactions()
                                .listEndedBefore(after.transactions())
                                .forEach(open -> abortTransaction(open, previous.endOffset() - 1)));
    }

    private void abortTransaction(OpenTransaction open, long markerOffset) {
        AbortedTransaction aborted = new AbortedTransaction(open.producerId(), open.firstOffset(), markerOffset);
        if (aborted.overlapsRange(range)) {
            lostMarkers.reportTransaction(chain.partitionId(), open);
            transactions.add(aborted);
        }
    }

    private void addTransactions(SegmentFooter footer) {
        footer.transactions().aborted().stream()
                .filter(transaction -> transaction.overlapsRange(range) && transaction.markerOffset() < markerEndOffset)
                .forEach(transactions::add);
    }
}
