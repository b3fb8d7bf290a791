package io.tierlog.tiering.upload;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.io.Futures;
import io.tierlog.common.transaction.SegmentTransactions;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.SegmentEncoder;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.SegmentReader;
import io.tierlog.tiering.context.TieringInputs;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes one local segment as an object. Owned by the shard's event loop. */
final class SegmentTransfer implements ObjectContent {
    private record LocalBatchReader(SegmentReader reader) implements SegmentEncoder.BatchReader {
        @Override
        public ByteBuf readBatches(long offset, long limitOffset, int maxBytes) throws IOException {
            return reader.readBatches(offset, limitOffset, maxBytes);
        }

        @Override
        public long findChunkPosition(long position) throws IOException {
            return reader.findChunkPosition(position);
        }

        @Override
        public BatchBlock readChunk(long position) throws IOException {
            return reader.readChunk(position);
        }
    }

    private final UploadResources resources;
    private final SegmentEncoder encoder;
    private final byte[] producerSnapshot;
    private final @Nullable RepairInputs repairInputs;

    private SegmentTransfer(
            UploadResources resources,
            TieringInputs replica,
            ObjectUpload upload,
            SegmentEncoder.Source source,
            @Nullable RepairInputs repairInputs) {

        OpenUpload descriptor = upload.getDescriptor();
        this.resources = resources;

        this.producerSnapshot = source.producerSnapshot();
        this.repairInputs = repairInputs;
        SegmentFooter.Identity identity = new SegmentFooter.Identity(
                replica.getImage().clusterId(),
                replica.getPartitionId(),
                descriptor.objectId(),
                descriptor.uploaderEpoch(),
                descriptor.startOffset());
        this.encoder = resources.createEncoder(identity, source);
    }

    /**
     * Writes the closed {@code segment} under the key of {@code upload}, which has begun, and returns its entry.
     * With {@code repairInputs}, the key is a committed one, and the transfer fails unless it reproduces the committed bytes.
     */
    static CompletableFuture<RemoteSegment> transferSegment(
            UploadResources resources,
            TieringInputs replica,
            ObjectUpload upload,
            LocalSegment segment,
            @Nullable RepairInputs repairInputs) {
        if (upload.isCancelled()) {
            return CompletableFuture.failedFuture(upload.createCancellation());
        }
        LocalLog log = replica.getLog();
        long endOffset = segment.getEndOffset();
        long batchBytes = segment.getSizeBytes();
        int dataEpoch = segment.getEpoch();
        long checksum = segment.getChecksum();
        SegmentTransactions transactions = log.getTransactions().describeSegment(segment);
        CompletableFuture<SegmentEncoder.Source> source = log.openSegment(segment, endOffset)
                .thenCombine(
                        repairInputs == null
                                ? log.readProducerSnapshot(
                                        endOffset,
                                        computeSnapshotBatchCount(
                                                batchBytes, log.countRecentProducerBatches(endOffset)))
                                : CompletableFuture.completedFuture(repairInputs.producerSnapshot()),
                        (reader, snapshot) -> new SegmentEncoder.Source(
                                new LocalBatchReader(reader),
                                endOffset,
                                dataEpoch,
                                checksum,
                                snapshot,
                                transactions,
                                repairInputs == null ? List.of() : repairInputs.layout()));
        return Futures.completeOn(replica.getEventLoop(), source).thenCompose(openedSource -> {
            SegmentTransfer transfer = new SegmentTransfer(resources, replica, upload, openedSource, repairInputs);
            return ObjectTransfer.transferObject(
                            resources,
                            replica,
                            upload,
                            transfer,
                            SegmentEncoder.computeMaxObjectBytes(batchBytes, openedSource))
                    .thenApply(_ -> transfer.finishTransfer())
                    .thenCompose(upload::reportFailedPut);
        });
    }

    /**
     * An object's producer state is read only when every replica is lost, and only recent batches can still be retried then. At
     * about 10 bytes per batch, older ones fill it up to 3 KB or 2% of the segment, and the copies of all upload slots stay near 10 MB.
     */
    private static int computeSnapshotBatchCount(long segmentBytes, int recentBatchCount) {
        return Math.clamp(Math.max(segmentBytes / 512, recentBatchCount), 256, 16_384);
    }

    @Override
    public CompletableFuture<?> fillPart(ByteBuf part, int maxBytes) {
        return resources.selectWorker().submit(() -> {
            encoder.fillPart(part, maxBytes);
            if (repairInputs != null && encoder.isComplete() && !repairInputs.matchesFooter(encoder.getFooter())) {
                throw new IOException("this release encodes the segment to other bytes than the committed ones");
            }
            return part;
        });
    }

    @Override
    public boolean isComplete() {
        return encoder.isComplete();
    }

    @Override
    public void releaseBuffers() {
        encoder.close();
    }

    private RemoteSegment finishTransfer() {
        SegmentFooter footer = encoder.getFooter();
        resources.repairInputs.addInputs(footer.identity().segmentId(), new RepairInputs(producerSnapshot, footer));
        return footer.createEntry(0);
    }
}
