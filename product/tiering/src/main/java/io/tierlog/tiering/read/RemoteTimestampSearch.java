package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.storage.TimestampMatch;
import io.tierlog.storage.batch.TimestampSearch;
import io.tierlog.tiering.context.RemoteChain;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One timestamp look-up in a range of a remote chain. Owned by the tiering event loop. Pages, segments and chunks each
 * store their maximum timestamp, so a look-up descends once, and again only where the range cuts one of them.
 */
final class RemoteTimestampSearch {
    static final String CLIENT_KEY = "timestamp look-ups";

    /** A page, a segment, or a chunk; only a chunk has {@code footer}. */
    private record Node(
            OffsetRange offsets,
            long maxTimestamp,
            Supplier<CompletableFuture<List<Node>>> loadChildren,
            @Nullable SegmentFooter footer) {}

    private interface ChunkSearch {
        @Nullable
        TimestampMatch searchBatches(ByteBuf batches) throws IOException;
    }

    private final ColdExecutor executor;
    private final RemoteCatalog catalog;
    private final ChunkReader chunkReader;
    private final RemoteChain chain;
    private final OffsetRange range;

    RemoteTimestampSearch(
            ColdExecutor executor,
            RemoteCatalog catalog,
            ChunkReader chunkReader,
            RemoteChain chain,
            OffsetRange range) {
        this.executor = executor;
        this.catalog = catalog;
        this.chunkReader = chunkReader;
        this.chain = chain;
        this.range = range;
    }

    /** Returns the first record in the range with a timestamp at or after {@code timestamp}. */
    CompletableFuture<Optional<TimestampMatch>> findTimestamp(long timestamp) {
        return findTimestamp(createTopNodes().iterator(), timestamp);
    }

    /** Returns the highest timestamp in the range, or {@link Long#MIN_VALUE} if it has no record. */
    CompletableFuture<Long> computeMaxTimestamp() {
        return computeMaxTimestamp(createTopNodes());
    }

    private CompletableFuture<Optional<TimestampMatch>> findTimestamp(Iterator<Node> nodes, long timestamp) {
        while (nodes.hasNext()) {
            Node node = nodes.next();
            if (node.maxTimestamp() >= timestamp && overlapsRange(node)) {
                CompletableFuture<Optional<TimestampMatch>> match = node.footer() != null
                        ? searchChunk(node, batches -> TimestampSearch.findTimestamp(batches, timestamp, range))
                        : node.loadChildren()
                                .get()
                                .thenCompose(children -> findTimestamp(children.iterator(), timestamp));
                return match.thenCompose(found ->
                        found.isPresent() ? CompletableFuture.completedFuture(found) : findTimestamp(nodes, timestamp));
            }
        }
        return CompletableFuture.completedFuture(Optional.empty());
    }

    private CompletableFuture<Long> computeMaxTimestamp(List<Node> nodes) {
        long wholeMaximum = nodes.stream()
                .filter(this::isInsideRange)
                .mapToLong(Node::maxTimestamp)
                .max()
                .orElse(Long.MIN_VALUE);
        CompletableFuture<Long> maximum = CompletableFuture.completedFuture(wholeMaximum);
        for (Node node : nodes) {
            if (node.maxTimestamp() > wholeMaximum && overlapsRange(node)) {
                CompletableFuture<Long> partialMaximum = node.footer() != null
                        ? searchChunk(node, batches -> TimestampSearch.findMaxTimestamp(batches, range))
                                .thenApply(match ->
                                        match.map(TimestampMatch::timestamp).orElse(Long.MIN_VALUE))
                        : node.loadChildren().get().thenCompose(this::computeMaxTimestamp);
                maximum = maximum.thenCombine(partialMaximum, Math::max);
            }
        }
        return maximum;
    }

    private CompletableFuture<Optional<TimestampMatch>> searchChunk(Node node, ChunkSearch search) {
        SegmentFooter footer = Objects.requireNonNull(node.footer());
        OffsetRange offsets = node.offsets();
        int sizeBytes = footer.chunks()
                .get(footer.findChunkIndex(offsets.startOffset()))
                .block()
                .sizeBytes();
        return chunkReader
                .readBatches(footer, offsets.startOffset(), offsets.endOffset(), sizeBytes, CLIENT_KEY)
                .thenCompose(batches -> executor.runTask(
                                CLIENT_KEY,
                                sizeBytes,
                                () -> Optional.ofNullable(search.searchBatches(batches.buffer())))
                        .whenComplete((_, _) -> batches.buffer().release()));
    }

    private List<Node> createTopNodes() {
        return Stream.concat(
                        chain.remoteLog().pages().stream().map(this::createPageNode),
                        createSegmentNodes(chain.remoteLog().segments()).stream())
                .toList();
    }

    private Node createPageNode(PageReference page) {
        return new Node(
                new OffsetRange(page.startOffset(), page.endOffset()),
                page.maxTimestamp(),
                () -> catalog.loadPage(chain, page, CLIENT_KEY).thenApply(this::createSegmentNodes),
                null);
    }

    private List<Node> createSegmentNodes(List<RemoteSegment> entries) {
        return entries.stream()
                .filter(entry -> !chain.remoteLog().isDiscarded(entry))
                .map(this::createSegmentNode)
                .toList();
    }

    private Node createSegmentNode(RemoteSegment segment) {
        return new Node(
                new OffsetRange(segment.startOffset(), segment.endOffset()),
                segment.maxTimestamp(),
                () -> catalog.loadFooter(chain, segment, CLIENT_KEY)
                        .thenApply(footer -> footer.chunks().stream()
                                .map(chunk -> createChunkNode(footer, chunk))
                                .toList()),
                null);
    }

    private static Node createChunkNode(SegmentFooter footer, Chunk chunk) {
        return new Node(
                new OffsetRange(chunk.startOffset(), chunk.endOffset()),
                chunk.maxTimestamp(),
                () -> CompletableFuture.completedFuture(List.of()),
                footer);
    }

    private boolean overlapsRange(Node node) {
        return Math.max(node.offsets().startOffset(), range.startOffset())
                < Math.min(node.offsets().endOffset(), range.endOffset());
    }

    /** The maximum of a page with a gap may be that of a discarded object. */
    private boolean isInsideRange(Node node) {
        return range.startOffset() <= node.offsets().startOffset()
                && node.offsets().endOffset() <= range.endOffset()
                && chain.remoteLog().gaps().stream()
                        .noneMatch(gap -> node.offsets().containsOffset(gap.startOffset()));
    }
}
