package io.tierlog.tiering.upload;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.read.ColdReads;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;

/** Writes and commits the compacted objects of one partition in one epoch, one at a time. Owned by the shard's event loop. */
public final class CompactedUploads {
    /** A commit is refused if a page has been sealed since it was prepared. */
    private static final int MAX_COMMIT_ATTEMPTS = 4;

    /** The contents of a compacted object. */
    public interface Content extends ObjectContent {
        /** Reads the stored object back, and returns its entry if it is intact. */
        CompletableFuture<RemoteSegment> verifyObject();
    }

    private final UploadResources resources;
    private final UploadClient client;
    private final ColdReads coldReads;
    private final TieringInputs replica;
    private final int leaderEpoch;
    private final List<ObjectUpload> currentUploads = new ArrayList<>();
    private boolean stopped;

    CompactedUploads(
            UploadResources resources,
            UploadClient client,
            ColdReads coldReads,
            TieringInputs replica,
            int leaderEpoch) {
        this.resources = resources;
        this.client = client;
        this.coldReads = coldReads;
        this.replica = replica;
        this.leaderEpoch = leaderEpoch;
    }

    /** Writes an object and commits it with {@link ControllerRequest.ReplaceSegments}. Completes on the event loop. */
    public CompletableFuture<RemoteSegment> replaceSegments(
            long startOffset,
            Function<SegmentFooter.Identity, Content> contentFactory,
            long replacementCount,
            long expiredEndOffset) {
        EventLoop loop = replica.getEventLoop();
        ObjectUpload upload = createUpload(OpenUpload.Kind.COMPACTED_SEGMENT, startOffset);
        OpenUpload descriptor = upload.getDescriptor();
        Content content = contentFactory.apply(new SegmentFooter.Identity(
                replica.getImage().clusterId(),
                replica.getPartitionId(),
                descriptor.objectId(),
                leaderEpoch,
                startOffset,
                descriptor.kind()));
        AtomicInteger attemptCount = new AtomicInteger();
        return upload.sendRequest(
                        new ControllerRequest.BeginUpload(replica.getPartitionId(), descriptor, replacementCount))
                .thenCompose(_ -> ObjectTransfer.transferObject(resources, replica, upload, content, Long.MAX_VALUE))
                .thenCompose(_ -> Futures.completeOn(loop, content.verifyObject()))
                .thenCompose(upload::reportFailedPut)
                .thenCompose(entry -> Futures.retryOperation(
                                loop,
                                client.createBackoff(),
                                () -> commitEntry(upload, entry, replacementCount, expiredEndOffset),
                                _ -> !stopped && attemptCount.incrementAndGet() < MAX_COMMIT_ATTEMPTS)
                        .thenApply(_ -> entry))
                .whenComplete((_, _) -> {
                    currentUploads.clear();
                    replica.requestEvaluation();
                });
    }

    boolean ownsObject(OpenUpload descriptor) {
        return currentUploads.stream().anyMatch(upload -> upload.getDescriptor().equals(descriptor));
    }

    void stopUploads() {
        stopped = true;
        currentUploads.forEach(ObjectUpload::cancelUpload);
    }

    private ObjectUpload createUpload(OpenUpload.Kind kind, long startOffset) {
        ObjectUpload upload = client.createUpload(replica, kind, leaderEpoch, startOffset);
        currentUploads.add(upload);
        if (stopped) {
            upload.cancelUpload();
        }
        return upload;
    }

    private CompletableFuture<ControllerRequest.Done> commitEntry(
            ObjectUpload upload, RemoteSegment entry, long replacementCount, long expiredEndOffset) {
        RemoteChain chain = replica.getChain();
        PageReference replacedPage = chain.findPage(entry.startOffset());
        if (replacedPage == null) {
            return upload.sendRequest(new ControllerRequest.ReplaceSegments(
                    chain.partitionId(), entry, null, null, replacementCount, expiredEndOffset));
        }
        return Futures.completeOn(replica.getEventLoop(), coldReads.loadPage(chain, replacedPage))
                .thenCompose(entries -> writePage(replaceEntries(entries, entry)))
                .thenCompose(page -> upload.sendRequest(new ControllerRequest.ReplaceSegments(
                        chain.partitionId(), entry, page, replacedPage.pageId(), replacementCount, expiredEndOffset)));
    }

    private static List<RemoteSegment> replaceEntries(List<RemoteSegment> entries, RemoteSegment entry) {
        return Stream.concat(
                        entries.stream()
                                .filter(known -> known.endOffset() <= entry.startOffset()
                                        || known.startOffset() >= entry.endOffset()),
                        Stream.of(entry))
                .sorted(Comparator.comparingLong(RemoteSegment::startOffset))
                .toList();
    }

    private CompletableFuture<PageReference> writePage(List<RemoteSegment> entries) {
        ObjectUpload upload =
                createUpload(OpenUpload.Kind.MANIFEST_PAGE, entries.getFirst().startOffset());
        return PageSealer.writePage(replica, upload, entries);
    }
}
