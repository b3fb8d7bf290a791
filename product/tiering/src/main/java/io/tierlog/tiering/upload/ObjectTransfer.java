package io.tierlog.tiering.upload;

import static io.tierlog.objectstore.ObjectStoreException.hasReason;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.objectstore.ObjectStore.MultipartUpload;
import io.tierlog.objectstore.ObjectStore.UploadedPart;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.limit.BufferPool;
import io.tierlog.tiering.limit.FairBudget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes one object: with one PUT if it fits into a part, otherwise as a multipart upload with several parts in
 * flight. Owned by the shard's event loop. Each part is encoded once and kept until the store has it, so every write
 * under the key has the same bytes; what cannot be retried that way fails the transfer, and the key is abandoned.
 */
final class ObjectTransfer {
    /** A store that keeps refusing to complete an upload may have lost a part. */
    private static final int MAX_COMPLETION_ATTEMPTS = 60;

    private record Part(ByteBuf content, FairBudget.Permit permit) {}

    private final UploadResources resources;
    private final TieringInputs replica;
    private final EventLoop loop;

    private final ObjectUpload upload;
    private final ObjectContent content;
    private final int partBytes;
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final List<CompletableFuture<UploadedPart>> uploadedParts = new ArrayList<>();
    private @Nullable MultipartUpload multipartUpload;
    private boolean creationOutcomeUnknown;
    private int completionAttemptCount;

    private ObjectTransfer(
            UploadResources resources,
            TieringInputs replica,
            ObjectUpload upload,
            ObjectContent content,
            int partBytes) {
        this.resources = resources;
        this.replica = replica;
        this.loop = replica.getEventLoop();
        this.upload = upload;
        this.content = content;
        this.partBytes = partBytes;
    }

    /** Writes {@code content}, which has at most {@code maxObjectBytes}, under the key of {@code upload}, which has begun. */
    static CompletableFuture<Void> transferObject(
            UploadResources resources,
            TieringInputs replica,
            ObjectUpload upload,
            ObjectContent content,
            long maxObjectBytes) {
        ObjectTransfer transfer = new ObjectTransfer(
                resources, replica, upload, content, (int) Math.min(resources.config.partBytes(), maxObjectBytes));
        transfer.requestNextPart();
        return transfer.result;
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
                content.fillPart(part.content(), partBytes),
                _ -> sendEncodedPart(part),
                error -> stopEncoding(part, error));
    }

    private void sendEncodedPart(Part part) {
        if (multipartUpload != null) {
            uploadPart(multipartUpload, part);
        } else if (content.isComplete()) {
            content.releaseBuffers();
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
        CompletableFuture<UploadedPart> uploadedPart = upload.retryTransfer(
                        part.content().readableBytes(),
                        (store, pacer) -> store.uploadPart(
                                target, partNumber, part.content().nioBuffer(), pacer),
                        error -> !hasReason(error, Reason.NOT_FOUND))
                .whenComplete((_, error) -> {
                    releasePart(part);
                    if (error != null) {
                        failTransfer(error);
                    }
                });
        uploadedParts.add(uploadedPart);
        if (!content.isComplete()) {
            requestNextPart();
            return;
        }
        content.releaseBuffers();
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
        loop.handleCompletion(lastCall, result::complete, this::failTransfer);
    }

    private void stopEncoding(Part part, Throwable error) {
        releasePart(part);
        content.releaseBuffers();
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
