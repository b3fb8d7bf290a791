package io.tierlog.tiering.read;

import io.netty.buffer.ByteBufUtil;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.ManifestPages;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.tiering.context.RemoteChain;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds segments in manifest pages and loads their footers. Owned by the tiering event loop. */
final class RemoteCatalog {
    /** The approximate heap size of a decoded page entry or chunk entry. */
    private static final long ENTRY_HEAP_BYTES = 120;

    private final Downloader downloader;
    private final IndexCache<List<RemoteSegment>> pages;
    private final IndexCache<SegmentFooter> footers;

    RemoteCatalog(Downloader downloader, long cacheBytes) {
        this.downloader = downloader;
        this.pages = new IndexCache<>(cacheBytes, entries -> (entries.size() + 1) * ENTRY_HEAP_BYTES);
        this.footers = new IndexCache<>(cacheBytes, footer -> (footer.chunks().size() + 3) * ENTRY_HEAP_BYTES);
    }

    CompletableFuture<List<RemoteSegment>> loadPage(RemoteChain chain, PageReference page, String clientKey) {
        return pages.getValue(
                page.pageId(),
                () -> downloader.downloadObject(
                        chain.formatPageKey(page),
                        clientKey,
                        response ->
                                ManifestPages.decodePage(chain.partitionId(), page, ByteBufUtil.getBytes(response))));
    }

    /** Returns the entries, of a page or the recent ones, among which is the first that ends above {@code offset}. */
    CompletableFuture<List<RemoteSegment>> loadEntries(RemoteChain chain, long offset, String clientKey) {
        PageReference page = chain.findPage(offset);
        return page == null
                ? CompletableFuture.completedFuture(chain.remoteLog().segments())
                : loadPage(chain, page, clientKey);
    }

    /** Returns the footer of the segment that contains {@code offset}. */
    CompletableFuture<SegmentFooter> findFooter(RemoteChain chain, long offset, String clientKey) {
        return findSegment(chain, offset, clientKey).thenCompose(segment -> loadFooter(chain, segment, clientKey));
    }

    /** Returns the entry of the segment that contains {@code offset}. */
    CompletableFuture<RemoteSegment> findSegment(RemoteChain chain, long offset, String clientKey) {
        return loadEntries(chain, offset, clientKey).thenCompose(entries -> {
            RemoteSegment segment = RemoteChain.findEntry(entries, offset);
            return segment != null && segment.startOffset() <= offset
                    ? CompletableFuture.completedFuture(segment)
                    : CompletableFuture.failedFuture(
                            new IOException("No remote segment of partition=%s contains offset=%d"
                                    .formatted(chain.partitionId(), offset)));
        });
    }

    /** Returns the footer of {@code segment}, and starts {@code download} unless it is cached or loading. */
    CompletableFuture<SegmentFooter> loadFooter(
            RemoteSegment segment, Supplier<CompletableFuture<SegmentFooter>> download) {
        return footers.getValue(segment.segmentId(), download);
    }

    CompletableFuture<SegmentFooter> loadFooter(RemoteChain chain, RemoteSegment segment, String clientKey) {
        return loadFooter(segment, () -> {
            String key = chain.formatSegmentKey(segment);
            return downloader.downloadRange(
                    key,
                    segment.objectSizeBytes() - segment.footerSizeBytes(),
                    segment.footerSizeBytes(),
                    clientKey,
                    response -> SegmentFooter.decodeCommittedFooter(ByteBufUtil.getBytes(response), key, segment));
        });
    }
}
