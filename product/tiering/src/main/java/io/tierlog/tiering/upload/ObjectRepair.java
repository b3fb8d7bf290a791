package io.tierlog.tiering.upload;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.ManifestPages;
import io.tierlog.objectformat.ObjectReader;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.objectformat.StoredBlock;
import io.tierlog.storage.LocalSegment;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.tail.TailReplayer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a damaged segment object under its own key, from the local segment or from sealed tail objects. The write that makes it visible is sent
 * only if the new bytes equal the committed ones, so concurrent readers, cached footers and late writes stay correct.
 */
public final class ObjectRepair {
    private static final Duration TIMEOUT = Duration.ofMinutes(30);
    private static final Duration WATCH_INTERVAL = Duration.ofMillis(200);

    /** The most uncompressed bytes of one object that a repair takes from tail objects. They are on the heap. */
    private static final long MAX_REPLAYED_BYTES = 16 << 20;

    private final UploadResources resources;
    private final UploadClient client;
    private final BlockCodec codec;
    private final TailReplayer tailReplayer;

    /** The segments that the tail objects could not repair. Each further attempt would read a whole stream again. */
    private final Set<UUID> unreplayableSegmentIds = ConcurrentHashMap.newKeySet();

    public ObjectRepair(UploadResources resources, UploadClient client, BlockCodec codec, TailReplayer tailReplayer) {
        this.tailReplayer = tailReplayer;
        this.resources = resources;
        this.client = client;
        this.codec = codec;
    }

    /** Called and completed on the replica's event loop, as are the calls of {@code reader}. */
    public CompletableFuture<?> repairObject(TieringInputs replica, RemoteSegment entry, ObjectReader reader) {
        if (findLocalCopy(replica, entry) == null) {
            return hasTailCopy(replica, entry) ? repairFromTail(replica, entry, reader) : createMissingCopyFailure();
        }
        ObjectUpload upload = new ObjectUpload(client, replica, entry.toUpload());
        RepairInputs cachedInputs = resources.repairInputs.findInputs(entry.segmentId());
        CompletableFuture<RepairInputs> loadedInputs = cachedInputs != null
                ? CompletableFuture.completedFuture(cachedInputs)
                : readInputs(reader, upload.getKey(), entry);
        return loadedInputs.thenCompose(inputs -> {
            LocalSegment segment = findLocalCopy(replica, entry);
            if (segment == null) {
                return createMissingCopyFailure();
            }
            CompletableFuture<RemoteSegment> transfer =
                    SegmentTransfer.transferSegment(resources, replica, upload, segment, inputs);
            watchTransfer(replica, entry, upload, transfer, TIMEOUT);
            return transfer;
        });
    }

    /** Rewrites a damaged page of the current chain from its verified {@code entries}. */
    public CompletableFuture<Void> repairPage(RemoteChain chain, PageReference page, List<RemoteSegment> entries) {
        ManifestPages.EncodedPage encoded =
                ManifestPages.encodePage(chain.partitionId(), page.pageId(), page.uploaderEpoch(), entries, 0);
        String key = chain.formatPageKey(page);
        return encoded.reference().checksum() == page.checksum()
                ? client.sendWrite(key, store -> store.putObject(key, ByteBuffer.wrap(encoded.content())))
                : CompletableFuture.failedFuture(
                        new IOException("The entries of key=%s do not encode to its committed bytes".formatted(key)));
    }

    /** Records in the metadata that {@code offsets} are damaged, so that every replica keeps its copy, or are intact again. */
    public CompletableFuture<?> reportCheck(TieringInputs replica, OffsetRange offsets, boolean isDamaged) {
        return isDamaged || replica.getRemoteLog().hasDamage(offsets.startOffset(), offsets.endOffset())
                ? client.sendRequest(
                        replica.getPartitionId(),
                        new ControllerRequest.ReportObjectCheck(replica.getPartitionId(), offsets, isDamaged))
                : CompletableFuture.allOf();
    }

    private boolean hasTailCopy(TieringInputs replica, RemoteSegment entry) {
        return isRetained(replica, entry)
                && entry.hasFooter()
                && !entry.isCompacted()
                && !unreplayableSegmentIds.contains(entry.segmentId())
                && replica.getImage().tail().listSealedExtents(replica.getPartitionId()).stream()
                        .anyMatch(extent -> extent.startOffset() < entry.endOffset()
                                && entry.startOffset() < extent.end().endOffset());
    }

    /** The replay precedes the upload, so that neither holds its resources while it waits for the other. */
    private CompletableFuture<?> repairFromTail(TieringInputs replica, RemoteSegment entry, ObjectReader reader) {
        ObjectUpload upload = new ObjectUpload(client, replica, entry.toUpload());
        return SegmentFooter.readCommittedFooter(reader, upload.getKey(), entry)
                .thenCompose(footer -> PatchedSegment.findDamagedChunks(reader, footer)
                        .thenCompose(chunks -> replayChunks(replica, entry, chunks))
                        .thenApply(replacements -> new PatchedSegment(reader, footer, entry, replacements)))
                .thenCompose(content -> {
                    CompletableFuture<?> transfer =
                            ObjectTransfer.transferObject(resources, replica, upload, content, entry.objectSizeBytes());
                    watchTransfer(replica, entry, upload, transfer, TIMEOUT);
                    return transfer.thenCompose(_ -> upload.reportFailedPut(entry));
                });
    }

    private CompletableFuture<Map<StoredBlock, byte[]>> replayChunks(
            TieringInputs replica, RemoteSegment entry, List<Chunk> chunks) {
        long sizeBytes =
                chunks.stream().mapToLong(chunk -> chunk.block().sizeBytes()).sum();
        if (chunks.isEmpty() || sizeBytes > MAX_REPLAYED_BYTES) {
            return CompletableFuture.failedFuture(new IOException(
                    "this broker has no intact local copy, and tail objects replace only 1 to %d bytes of batches; damagedBytes=%d"
                            .formatted(MAX_REPLAYED_BYTES, sizeBytes)));
        }
        ChunkCollector collector = new ChunkCollector(chunks, entry.dataEpoch());
        return tailReplayer
                .replayBatches(
                        replica.getEventLoop(),
                        replica.getImage(),
                        replica.getPartitionId(),
                        collector,
                        chunks.getLast().endOffset())
                .thenCompose(_ -> Futures.completeOn(
                        replica.getEventLoop(), resources.selectWorker().submit(() -> collector.encodeChunks(codec))))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        unreplayableSegmentIds.add(entry.segmentId());
                    }
                });
    }

    private static CompletableFuture<RemoteSegment> createMissingCopyFailure() {
        return CompletableFuture.failedFuture(new IOException("this broker has no intact local copy"));
    }

    private static @Nullable LocalSegment findLocalCopy(TieringInputs replica, RemoteSegment entry) {
        LocalSegment segment = isRetained(replica, entry) ? replica.getLog().findSegment(entry.startOffset()) : null;
        return segment != null
                        && segment.isClosed()
                        && !segment.isDamaged()
                        && RemoteChain.isSameSegment(segment, entry)
                ? segment
                : null;
    }

    private static boolean isRetained(TieringInputs replica, RemoteSegment entry) {
        return !replica.isClosed() && entry.endOffset() > replica.getRemoteLog().getRetainedStartOffset();
    }

    private CompletableFuture<RepairInputs> readInputs(ObjectReader reader, String key, RemoteSegment entry) {
        return SegmentFooter.readCommittedFooter(reader, key, entry)
                .thenCompose(footer -> footer.readProducerSnapshot(reader, codec)
                        .thenApply(snapshot -> new RepairInputs(snapshot, footer)))
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        StoreHealth.indicatesDamage(error)
                                ? new IOException(
                                        "its footer or producer state is lost, and this process did not upload it recently; the local copy is kept while the disk has free space")
                                : error));
    }

    /** Ends the retries once the object has expired: a later write would bring back a key that has been deleted. */
    private static void watchTransfer(
            TieringInputs replica,
            RemoteSegment entry,
            ObjectUpload upload,
            CompletableFuture<?> transfer,
            Duration remainingTime) {
        if (!isRetained(replica, entry) || !remainingTime.isPositive()) {
            upload.cancelUpload();
        } else if (!transfer.isDone()) {
            replica.getEventLoop()
                    .schedule(
                            WATCH_INTERVAL,
                            () -> watchTransfer(replica, entry, upload, transfer, remainingTime.minus(WATCH_INTERVAL)));
        }
    }
}
