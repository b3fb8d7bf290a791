package io.tierlog.tiering.compaction;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.CompactedObjectEncoder;
import io.tierlog.objectformat.SegmentCheck;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.storage.batch.BatchBuilder;
import io.tierlog.storage.batch.StoredRecordReader;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.upload.CompactedUploads;
import java.io.IOException;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The records of consecutive segments that are neither marked nor purged, as one object. It downloads as much as the next part needs. */
final class CompactedContent implements CompactedUploads.Content {
    private static final int BATCHES_PER_CHUNK = 4;

    /** Rewritten records can be larger than their source. From this backlog on, the next chunk waits for the upload. */
    private static final int PAUSE_PENDING_BYTES = 4 << 20;

    /** A chunk that expands beyond this fails the pass. */
    private static final int MAX_PENDING_BYTES = 2 * RecordBatches.MAX_BATCH_BYTES;

    private final CompactionResources resources;
    private final SourceReader sourceReader;
    private final RemoteChain chain;
    private final Iterator<SourceSegment> sources;
    private final RemoteSegment lastEntry;
    private final CompactedObjectEncoder encoder;
    private final BatchBuilder batchBuilder;
    private SourceReader.@Nullable Cursor cursor;

    CompactedContent(
            CompactionResources resources,
            SourceReader sourceReader,
            RemoteChain chain,
            List<SourceSegment> sources,
            SegmentFooter.Identity identity) {
        this.resources = resources;
        this.sourceReader = sourceReader;
        this.chain = chain;
        this.sources = sources.iterator();
        this.lastEntry = sources.getLast().entry;
        this.encoder = new CompactedObjectEncoder(resources.codec, resources.chunkBytes, identity);
        this.batchBuilder = new BatchBuilder(
                identity.startOffset(),
                resources.chunkBytes / BATCHES_PER_CHUNK - 2 * RecordBatches.HEADER_BYTES,
                encoder::addBatch);
    }

    @Override
    public CompletableFuture<?> fillPart(ByteBuf part, int maxBytes) {
        int partBytes = part.readableBytes() + maxBytes;
        Supplier<CompletableFuture<ByteBuf>> drainEncoder = () -> sourceReader.runTask(() -> {
            encoder.drainBytes(part, partBytes);
            return part;
        });
        return drainEncoder
                .get()
                .thenCompose(_ -> sourceReader.repeatWhile(
                        () -> part.readableBytes() < partBytes && !encoder.isComplete(),
                        () -> encodeNextRange().thenCompose(_ -> drainEncoder.get())));
    }

    @Override
    public boolean isComplete() {
        return encoder.isComplete();
    }

    @Override
    public void releaseBuffers() {
        batchBuilder.discardOpenBatch();
    }

    /** The commit queues the only other copy of the records for deletion, so the store's acknowledgement is not enough. */
    @Override
    public CompletableFuture<RemoteSegment> verifyObject() {
        RemoteSegment entry = encoder.getFooter().createEntry(lastEntry.commitTimeMs());
        return SegmentFooter.readCommittedFooter(sourceReader, chain.formatSegmentKey(entry), entry)
                .thenCompose(footer -> SegmentCheck.checkContents(sourceReader, resources.codec, footer))
                .thenApply(_ -> entry);
    }

    private CompletableFuture<?> encodeNextRange() {
        SourceReader.Cursor current = cursor;
        if (current != null && current.hasNextRange()) {
            return current.visitNextRange(() -> encoder.getPendingBytes() >= PAUSE_PENDING_BYTES);
        }
        if (current == null || sources.hasNext()) {
            SourceSegment source = sources.next();
            return sourceReader
                    .openCursor(
                            chain,
                            source.entry,
                            (batches, index, firstRecordIndex) -> copyRecords(source, batches, index, firstRecordIndex))
                    .thenAccept(opened -> cursor = opened);
        }
        return current.footer
                .readProducerSnapshot(sourceReader, resources.codec)
                .thenCompose(snapshot -> sourceReader.runTask(() -> {
                    batchBuilder.finishRange(lastEntry.endOffset());
                    encoder.finishObject(snapshot);
                    return encoder;
                }));
    }

    private void copyRecords(SourceSegment source, ByteBuf batches, int index, int firstRecordIndex)
            throws IOException {
        BitSet removedRecords = source.removedRecords.get(
                firstRecordIndex, firstRecordIndex + RecordBatches.getRecordCount(batches, index));
        long retainedStartOffset = chain.remoteLog().getRetainedStartOffset();
        if (RecordBatches.getBaseOffset(batches, index) < retainedStartOffset) {
            new StoredRecordReader().readBatch(batches, index, (recordIndex, offset) -> {
                if (offset < retainedStartOffset) {
                    removedRecords.set(recordIndex);
                }
            });
        }
        batchBuilder.addBatch(batches.slice(index, RecordBatches.getSizeBytes(batches, index)), removedRecords);
        if (encoder.getPendingBytes() > MAX_PENDING_BYTES) {
            throw new IOException("The rewritten records up to offset=%d exceed maxPendingBytes=%d"
                    .formatted(RecordBatches.getEndOffset(batches, index), MAX_PENDING_BYTES));
        }
    }
}
