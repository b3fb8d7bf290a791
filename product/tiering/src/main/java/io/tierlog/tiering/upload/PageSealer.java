package io.tierlog.tiering.upload;

import io.tierlog.common.Backoff;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ManifestPages;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.read.ColdReads;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the older entries of one partition's chain into manifest pages, so that the metadata image stays small. The last
 * page is rewritten under a new key until it is full. Owned by the shard's event loop.
 */
final class PageSealer {

    private static final int MAX_REWRITE_FAILURES = 8;

    private final UploadResources resources;
    private final UploadClient client;
    private final RetryPolicy retryPolicy;
    private final ColdReads coldReads;
    private final TieringInputs replica;
    private final int leaderEpoch;
    private final Backoff backoff;
    private @Nullable ObjectUpload currentUpload;
    private boolean waitingForRestart;
    private int failureCount;

    PageSealer(
            UploadResources resources,
            UploadClient client,
            RetryPolicy retryPolicy,
            ColdReads coldReads,
            TieringInputs replica,
            int leaderEpoch) {
        this.resources = resources;
        this.client = client;
        this.retryPolicy = retryPolicy;
        this.coldReads = coldReads;
        this.replica = replica;
        this.leaderEpoch = leaderEpoch;
        this.backoff = retryPolicy.createBackoff();
    }

    void evaluateState() {
        UploadConfig config = resources.config;
        RemoteLog remoteLog = replica.getRemoteLog();
        int recentCount = remoteLog.segments().size();
        if (currentUpload != null || waitingForRestart || recentCount < 3 * config.recentEntryCount()) {
            return;
        }
        List<RemoteSegment> sealedEntries = List.copyOf(remoteLog
                .segments()
                .subList(0, Math.min(recentCount - config.recentEntryCount(), config.pageEntryCount())));
        PageReference lastPage =
                remoteLog.pages().isEmpty() ? null : remoteLog.pages().getLast();
        // A last page that cannot be read must not stop the sealing, because the controller limits the recent entries.
        boolean replacesLastPage = lastPage != null
                && failureCount < MAX_REWRITE_FAILURES
                && lastPage.segmentCount() + sealedEntries.size() <= config.pageEntryCount();
        sealPage(sealedEntries, replacesLastPage ? lastPage : null);
    }

    boolean ownsObject(OpenUpload descriptor) {
        return currentUpload != null && currentUpload.getDescriptor().equals(descriptor);
    }

    void stopUploads() {
        if (currentUpload != null) {
            currentUpload.cancelUpload();
        }
    }

    private void sealPage(List<RemoteSegment> sealedEntries, @Nullable PageReference replacedPage) {
        long startOffset = replacedPage != null
                ? replacedPage.startOffset()
                : sealedEntries.getFirst().startOffset();
        ObjectUpload upload = client.createUpload(replica, OpenUpload.Kind.MANIFEST_PAGE, leaderEpoch, startOffset);
        currentUpload = upload;
        long replacementCount = replica.getRemoteLog().getCompaction().replacementCount();
        EventLoop loop = replica.getEventLoop();
        CompletableFuture<List<RemoteSegment>> replacedEntries = replacedPage == null
                ? CompletableFuture.completedFuture(List.of())
                : Futures.completeOn(loop, coldReads.loadPage(replica.getChain(), replacedPage));
        loop.handleCompletion(
                replacedEntries
                        .thenCompose(entries -> writePage(
                                replica,
                                upload,
                                Stream.concat(entries.stream(), sealedEntries.stream())
                                        .toList()))
                        .thenCompose(page -> upload.sendRequest(new ControllerRequest.CommitPage(
                                replica.getPartitionId(),
                                page,
                                replacedPage == null ? null : replacedPage.pageId(),
                                replacementCount))),
                _ -> {
                    resources.pageCount.increment();
                    currentUpload = null;
                    failureCount = 0;
                    backoff.reset();
                    replica.requestEvaluation();
                },
                error -> {
                    retryPolicy.recordFailure("The sealing of a manifest page", replica.getPartitionId(), error);
                    currentUpload = null;
                    failureCount++;
                    waitingForRestart = true;
                    loop.schedule(backoff.computeNextDelay(), () -> {
                        waitingForRestart = false;
                        replica.requestEvaluation();
                    });
                });
    }

    /** Begins and writes a page, and returns the reference that commits it. */
    static CompletableFuture<PageReference> writePage(
            TieringInputs replica, ObjectUpload upload, List<RemoteSegment> entries) {
        ManifestPages.EncodedPage page = ManifestPages.encodePage(
                replica.getPartitionId(),
                upload.getDescriptor().objectId(),
                upload.getDescriptor().uploaderEpoch(),
                entries,
                replica.getRemoteLog().getRetainedStartOffset());

        return upload.beginUpload()
                .thenCompose(_ -> upload.putObject(ByteBuffer.wrap(page.content())))
                .thenApply(_ -> page.reference());
    }
}
