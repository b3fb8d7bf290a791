package io.tierlog.tiering.read;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.SortedLists;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.tiering.context.RemoteChain;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Collects the aborted transactions that overlap a range from the footers of a remote chain. It follows the catalog until every
 * transaction that began below the range's end has ended, and loads only the footers that abort one. Owned by the tiering event loop.
 */
final class AbortedTransactionSearch {
    private final RemoteCatalog catalog;
    private final RemoteChain chain;
    private final OffsetRange range;
    private final long markerEndOffset;
    private final String clientKey;
    private final List<AbortedTransaction> transactions = new ArrayList<>();

    /** Creates a search for the transactions whose marker is below {@code markerEndOffset}. */
    AbortedTransactionSearch(
            RemoteCatalog catalog, RemoteChain chain, OffsetRange range, long markerEndOffset, String clientKey) {
        this.catalog = catalog;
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

    private void addTransactions(SegmentFooter footer) {
        footer.transactions().aborted().stream()
                .filter(transaction -> transaction.overlapsRange(range) && transaction.markerOffset() < markerEndOffset)
                .forEach(transactions::add);
    }
}
