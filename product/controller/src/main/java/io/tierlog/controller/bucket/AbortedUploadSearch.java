package io.tierlog.controller.bucket;

import io.tierlog.common.Backoff;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.FooterSearch;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectformat.ReadAttempts;
import io.tierlog.objectstore.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds the complete objects among the aborted uploads of a partition, before a recovery gives their offsets up. */
final class AbortedUploadSearch {
    private static final int MAX_ATTEMPTS = 4;

    private final EventLoop loop;
    private final ObjectStore store;
    private final BucketJobs.Host host;
    private final Supplier<Backoff> backoffFactory;

    AbortedUploadSearch(EventLoop loop, ObjectStore store, BucketJobs.Host host, Supplier<Backoff> backoffFactory) {
        this.loop = loop;
        this.store = store;
        this.host = host;
        this.backoffFactory = backoffFactory;
    }

    /** Completes on the loop, once the metadata log has those objects as detached segments. Fails if one is unreadable. */
    CompletableFuture<Void> keepCompleteObjects(PartitionId partitionId, List<OpenUpload> uploads) {
        List<CompletableFuture<Optional<RemoteSegment>>> searches = uploads.stream()
                .map(upload -> findSegment(ObjectKeys.formatKey(host.getImage().clusterId(), partitionId, upload)))
                .toList();
        CompletableFuture<Void> result = new CompletableFuture<>();
        loop.handleCompletion(
                CompletableFuture.allOf(searches.toArray(CompletableFuture<?>[]::new)),
                _ -> {
                    List<RemoteSegment> segments = searches.stream()
                            .flatMap(search -> search.resultNow().stream())
                            .toList();
                    host.proposeDecision(
                            entry -> entry.keepAbortedSegments(partitionId, segments), () -> result.complete(null));
                },
                result::completeExceptionally);
        return result;
    }

    private CompletableFuture<Optional<RemoteSegment>> findSegment(String key) {
        return ReadAttempts.retryRead(loop, backoffFactory.get(), MAX_ATTEMPTS, () -> readEntry(key))
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        Futures.unwrapCause(error) instanceof CorruptDataException damage
                                ? new UnreadableObjectException(key, damage)
                                : error));
    }

    private CompletableFuture<Optional<RemoteSegment>> readEntry(String key) {
        return store.listObjects(key, null)
                .thenCompose(page -> page.objects().isEmpty()
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : FooterSearch.readFooter(
                                        new StoreReader(store),
                                        key,
                                        page.objects().getFirst().sizeBytes())
                                .thenApply(footer -> Optional.of(footer.createEntry(0))));
    }
}
