package io.tierlog.tiering.upload;

import static io.tierlog.objectstore.ObjectStoreException.hasReason;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.SegmentEncoder;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.objectstore.ObjectStore.MultipartUpload;
import io.tierlog.objectstore.ObjectStore.UploadedPart;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.limit.BufferPool;
import io.tierlog.tiering.limit.FairBudget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes one segment object: with one PUT if it fits into a part, otherwise as a multipart upload with several parts in
 * flight. Owned by the shard's event loop. Each part is encoded once and kept until the store has it, so every write
 * under the key has the same bytes; what cannot be retried that way fails the transfer, and the key is abandoned.
 */
final class SegmentTransfer {
    /** A store that keeps refusing to complete an upload may have lost a part. */
    private static final int MAX_COMPLETION_ATTEMPTS = 60;

    private record Part(ByteBuf content, FairBudget.Permit permit) {}

    private final UploadResources resources;
    private final TieringInputs replica;
    private final EventLoop loop;

    private final ObjectUpload upload;
    private final SegmentEncoder encoder;
    private final int partBytes;
    private final byte[] producerSnapshot;
    private final @Nullable RepairInputs repairInputs;
    private final CompletableFuture<RemoteSegment> result = new CompletableFuture<>();
    private final List<CompletableFuture<UploadedPart>> uploadedParts = new ArrayList<>();
    private @Nullable MultipartUpload multipartUpload;
    private boolean creationOutcomeUnknown;
    private int completionAttemptCount;

    private SegmentTransfer(
            UploadResources resources,
            TieringInputs replica,
            ObjectUpload upload,
            long batchBytes,
            SegmentEncoder.Source source,
            @Nullable RepairInputs repairInputs) {

        OpenUpload descriptor = upload.getDescriptor();
        this.resources = resources;
        this.replica = replica;
        this.loop = replica.getEventLoop();

        this.upload = upload;
        this.producerSnapshot = source.producerSnapshot();
        this.repairInputs = repairInputs;
        SegmentFooter.Identity identity = new SegmentFooter.Identity(
                replica.getImage().clusterId(),
                replica.getPartitionId(),
                descriptor.objectId(),
                descriptor.uploaderEpoch(),
                descriptor.startOffset());
        this.encoder = resources.createEncoder(identity, source);
        this.partBytes = (int) Math.min(
                resources.config.partBytes(),
                SegmentEncoder.computeMaxObjectBytes(batchBytes, source.producerSnapshot().length));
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
        CompletableFuture<SegmentEncoder.Source> source = log.openSegment(segment, endOffset)
                .thenCombine(
                        repairInputs == null
                                ? log.readProducerSnapshot(endOffset, computeSnapshotBatchCount(batchBytes))
                                : CompletableFuture.completedFuture(repairInputs.producerSnapshot()),
                        (reader, snapshot) -> new SegmentEncoder.Source(
                                reader::readBatches, endOffset, dataEpoch, checksum, snapshot));
        return Futures.completeOn(replica.getEventLoop(), source).thenCompose(openedSource -> {
            SegmentTransfer transfer =
                    new SegmentTransfer(resources, replica, upload, batchBytes, openedSource, repairInputs);
            transfer.requestNextPart();
            return transfer.result;
        });
    }

    /**
     * An object's producer state is read only when every replica is lost, and only recent batches can still be retried then. At
     * about 10 bytes per batch, the limit keeps it below 3 KB or 2% of the segment, and the copies of all upload slots near 10 MB.
     */
    private static int computeSnapshotBatchCount(long segmentBytes) {
        return Math.clamp(segmentBytes / 512, 256, 16_384);
    }

    private void requestNextPart() {
        loop.handleCompletion(
                resources.memory.acquirePermit(replica.getPartitionId(), BufferPool.computeCapacityBytes(partBytes)),
                permit -> encodePart(new Part(resources.buffers.acquireBuffer(partBytes), permit)),
                this::failTransfer);
    }

    private void encodePart(Part part) {
        if (upload.isCancelled()) {
            stopEncoding(part, upload.createCancellation());
            return;
        }
        loop.handleCompletion(
                resources.selectWorker().submit(() -> {
                    encoder.fillPart(part.content(), partBytes);
                    return part;
                }),
                this::sendEncodedPart,
                error -> stopEncoding(part, error));
    }

    private void sendEncodedPart(Part part) {
        if (repairInputs != null && encoder.isComplete() && !repairInputs.matchesFooter(encoder.getFooter())) {
            stopEncoding(
                    part, new IOException("this release encodes the segment to other bytes than the committed ones"));
        } else if (multipartUpload != null) {
            uploadPart(multipartUpload, part);
        } else if (encoder.isComplete()) {
            encoder.close();
            finishTransfer(upload.putObject(part.content().nioBuffer()).whenComplete((_, _) -> releasePart(part)));
        } else {
            createMultipartUpload(part);
        }
    }

    private void createMultipartUpload(Part firstPart) {
        loop.handleCompletion(
                upload.retryStoreCall(store -> store.createMultipartUpload(upload.getKey()), error -> {
                    creationOutcomeUnknown = creationOutcomeUnknown
                            || !(hasReason(error, Reason.THROTTLED) || hasReason(error, Reason.ACCESS_DENIED));
                    return true;
                }),
                created -> {
                    multipartUpload = created;
                    if (creationOutcomeUnknown) {
                        // The failed call may create a second multipart upload at any time, and the controller removes
                        // those only under aborted keys. The key is abandoned only now, when the store is back.
                        stopEncoding(
                                firstPart, new IOException("A failed call may have created another multipart upload"));
                    } else {
                        uploadPart(created, firstPart);
                    }
                },
                error -> stopEncoding(firstPart, error));
    }

    private void uploadPart(MultipartUpload target, Part part) {
        int partNumber = uploadedParts.size() + 1;
        CompletableFuture<UploadedPart> uploadedPart = upload.retryStoreCall(
                        store -> store.uploadPart(
                                target, partNumber, part.content().nioBuffer()),
                        error -> !hasReason(error, Reason.NOT_FOUND))
                .whenComplete((_, error) -> {
                    releasePart(part);
                    if (error != null) {
                        failTransfer(error);
                    }
                });
        uploadedParts.add(uploadedPart);
        if (!encoder.isComplete()) {
            requestNextPart();
            return;
        }
        encoder.close();
        finishTransfer(CompletableFuture.allOf(uploadedParts.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> completeMultipartUpload(target)));
    }

    private CompletableFuture<Void> completeMultipartUpload(MultipartUpload target) {
        List<UploadedPart> parts =
                uploadedParts.stream().map(CompletableFuture::resultNow).toList();
        return upload.retryStoreCall(
                store -> store.completeMultipartUpload(target, parts),
                error -> !hasReason(error, Reason.NOT_FOUND) && ++completionAttemptCount < MAX_COMPLETION_ATTEMPTS);
    }

    private void finishTransfer(CompletableFuture<Void> lastCall) {
        loop.handleCompletion(
                lastCall,
                _ -> {
                    SegmentFooter footer = encoder.getFooter();
                    resources.repairInputs.addInputs(
                            footer.identity().segmentId(), new RepairInputs(producerSnapshot, footer.computeDigest()));
                    result.complete(footer.createEntry(0));
                },
                this::failTransfer);
    }

    private void stopEncoding(Part part, Throwable error) {
        releasePart(part);
        encoder.close();
        failTransfer(error);
    }

    private void releasePart(Part part) {
        resources.buffers.releaseBuffer(part.content());
        part.permit().release();
    }

    private void failTransfer(Throwable error) {
        upload.cancelUpload();
        if (result.completeExceptionally(Futures.unwrapCause(error)) && multipartUpload != null) {
            // The controller's deletion job repeats this, but may have finished before a paused broker got here.
            upload.abortMultipartUpload(multipartUpload);
        }
    }
}
