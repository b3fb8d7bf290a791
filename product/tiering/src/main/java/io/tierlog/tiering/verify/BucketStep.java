package io.tierlog.tiering.verify;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStore.MultipartUpload;
import io.tierlog.objectstore.ObjectStore.ObjectPage;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.verify.BucketReport.IncompleteUpload;
import io.tierlog.tiering.verify.BucketReport.UploadState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One step of {@link HistoryVerifier#inspectBucket}. It lists, then reads the metadata, then looks again at what the
 * metadata lacks. An object is recorded before it exists and removed from the metadata only after its deletion, so one that exists both
 * before and after an image that lacks it is really unknown.
 */
final class BucketStep {
    private enum ObjectState {
        REFERENCED,
        QUEUED_FOR_DELETION,
        UNKNOWN,
        DELETED
    }

    private final HistoryVerifier verifier;
    private final ObjectStore store;
    private final String prefix;
    private final Supplier<CompletableFuture<MetadataImage>> confirmImage;

    BucketStep(HistoryVerifier verifier, UUID clusterId, Supplier<CompletableFuture<MetadataImage>> confirmImage) {
        this.verifier = verifier;
        this.store = verifier.store;
        this.prefix = ObjectKeys.formatClusterPrefix(clusterId);
        this.confirmImage = confirmImage;
    }

    CompletableFuture<BucketReport> runStep(@Nullable String continuationToken) {
        return verifier.retryCall(() -> store.listObjects(prefix, continuationToken))
                .thenCompose(page -> readMetadata().thenCompose(metadata -> classifyObjects(page, metadata)));
    }

    private CompletableFuture<KnownObjects> readMetadata() {
        return Futures.completeOn(verifier.loop, confirmImage.get()).thenApply(KnownObjects::new);
    }

    private CompletableFuture<BucketReport> classifyObjects(ObjectPage page, KnownObjects metadata) {
        List<String> unknownKeys = new ArrayList<>();
        AtomicInteger queuedCount = new AtomicInteger();
        // One object at a time bounds the calls to the store; most need none.
        CompletableFuture<Void> progress = CompletableFuture.allOf();
        for (ObjectStore.ObjectSummary object : page.objects()) {
            progress = progress.thenCompose(_ -> classifyObject(object.key(), metadata))
                    .thenAccept(state -> {
                        if (state == ObjectState.UNKNOWN) {
                            unknownKeys.add(object.key());
                        } else if (state == ObjectState.QUEUED_FOR_DELETION) {
                            queuedCount.incrementAndGet();
                        }
                    });
        }
        return progress.thenCompose(_ -> page.continuationToken() == null
                        ? classifyUploads()
                        : CompletableFuture.completedFuture(List.<IncompleteUpload>of()))
                .thenApply(uploads -> new BucketReport(
                        page.continuationToken(), page.objects().size(), queuedCount.get(), unknownKeys, uploads));
    }

    private CompletableFuture<ObjectState> classifyObject(String key, KnownObjects metadata) {
        ObjectKeys.ParsedKey parsed = ObjectKeys.parseKey(key);
        if (parsed == null) {
            return CompletableFuture.completedFuture(ObjectState.UNKNOWN);
        }
        if (metadata.isQueuedForDeletion(parsed)) {
            return CompletableFuture.completedFuture(ObjectState.QUEUED_FOR_DELETION);
        }
        return isReferenced(parsed, metadata.getChain(parsed.partitionId()))
                .thenCompose(referenced -> referenced
                        ? CompletableFuture.completedFuture(ObjectState.REFERENCED)
                        : verifier.findObjectSize(key)
                                .thenApply(size -> size.isPresent() ? ObjectState.UNKNOWN : ObjectState.DELETED));
    }

    private CompletableFuture<Boolean> isReferenced(ObjectKeys.ParsedKey parsed, RemoteChain chain) {
        OpenUpload object = parsed.upload();
        RemoteLog remoteLog = chain.remoteLog();
        if (remoteLog.openUploads().contains(object)
                || remoteLog.detachedSegments().stream()
                        .map(RemoteSegment::toUpload)
                        .anyMatch(object::equals)
                || remoteLog.deferredDeletions().stream()
                        .anyMatch(deletion -> deletion.object().equals(object))
                || containsSegment(remoteLog.segments(), object)) {
            return CompletableFuture.completedFuture(true);
        }
        PageReference page = chain.findPage(object.startOffset());
        if (page == null || object.kind() == OpenUpload.Kind.MANIFEST_PAGE) {
            return CompletableFuture.completedFuture(
                    page != null && page.toUpload().equals(object));
        }
        // Operators delete what is called unknown, so a page that cannot be read counts for its segments. The chain's
        // verification reports the page.
        return verifier.coldReads
                .loadPage(chain, page)
                .handle((entries, error) -> error != null || containsSegment(entries, object));
    }

    private static boolean containsSegment(List<RemoteSegment> entries, OpenUpload object) {
        RemoteSegment entry = RemoteChain.findEntry(entries, object.startOffset());
        return entry != null && entry.toUpload().equals(object);
    }

    private CompletableFuture<List<IncompleteUpload>> classifyUploads() {
        return listUploads()
                .thenCompose(uploads -> readMetadata()
                        .thenCompose(metadata -> listUploads()
                                .thenApply(remainingUploads -> uploads.stream()
                                        .filter(new HashSet<>(remainingUploads)::contains)
                                        .map(upload -> new IncompleteUpload(
                                                upload.key(), classifyUpload(upload.key(), metadata)))
                                        .toList())));
    }

    private CompletableFuture<List<MultipartUpload>> listUploads() {
        return verifier.retryCall(store::listAllMultipartUploads)
                .thenApply(uploads -> uploads.stream()
                        .filter(upload -> upload.key().startsWith(prefix))
                        .toList());
    }

    private static UploadState classifyUpload(String key, KnownObjects metadata) {
        ObjectKeys.ParsedKey parsed = ObjectKeys.parseKey(key);
        if (parsed == null) {
            return UploadState.ORPHANED;
        }
        if (metadata.getChain(parsed.partitionId()).remoteLog().openUploads().contains(parsed.upload())) {
            return UploadState.IN_PROGRESS;
        }
        return metadata.image
                        .deletionQueue()
                        .abortedObjectIds()
                        .contains(parsed.upload().objectId())
                ? UploadState.QUEUED_FOR_DELETION
                : UploadState.ORPHANED;
    }

    /** One image, with its deletion queue indexed. */
    private static final class KnownObjects {
        final MetadataImage image;
        private final Set<OpenUpload> queuedObjects = new HashSet<>();
        private final Map<PartitionId, List<PendingDeletion.PageEntries>> queuedEntries = new HashMap<>();

        KnownObjects(MetadataImage image) {
            this.image = image;
            for (PendingDeletion deletion : image.deletionQueue().deletions().values()) {
                switch (deletion.target()) {
                    case PendingDeletion.SingleObject(OpenUpload object) -> queuedObjects.add(object);
                    case PendingDeletion.PageEntries entries ->
                        queuedEntries
                                .computeIfAbsent(deletion.partitionId(), _ -> new ArrayList<>())
                                .add(entries);
                }
            }
        }

        RemoteChain getChain(PartitionId partitionId) {
            Partition partition = image.getPartition(partitionId);
            return new RemoteChain(
                    image.clusterId(), partitionId, partition == null ? RemoteLog.EMPTY : partition.remoteLog());
        }

        /** Judges the entries of a page by their offsets; a stray object among them is reported after the deletion. */
        boolean isQueuedForDeletion(ObjectKeys.ParsedKey parsed) {
            OpenUpload object = parsed.upload();
            return queuedObjects.contains(object)
                    || queuedEntries.getOrDefault(parsed.partitionId(), List.of()).stream()
                            .anyMatch(entries -> entries.mayIncludeObject(object));
        }
    }
}
