package io.tierlog.tiering.verify;

import io.tierlog.common.io.Futures;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectformat.TailPosition;
import io.tierlog.objectformat.TailSection;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.tiering.health.StoreHealth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One step of the listing or the reading of a cluster's tail objects. A finding counts only if metadata that is newer confirms it. */
public final class TailStep {
    /** The most objects that one call of {@link #verifyObjects} reads. */
    public static final int MAX_OBJECT_COUNT = 16;

    private final HistoryVerifier verifier;
    private final UUID clusterId;
    private final Supplier<CompletableFuture<MetadataImage>> confirmImage;

    /** See {@link HistoryVerifier#verifyChain} for {@code confirmImage}. */
    public TailStep(HistoryVerifier verifier, UUID clusterId, Supplier<CompletableFuture<MetadataImage>> confirmImage) {
        this.verifier = verifier;
        this.clusterId = clusterId;
        this.confirmImage = confirmImage;
    }

    public CompletableFuture<TailListing> listObjects(@Nullable String continuationToken) {
        return verifier.retryCall(
                        () -> verifier.store.listObjects(TailKey.formatClusterPrefix(clusterId), continuationToken))
                .thenCompose(page -> readImage().thenCompose(image -> classifyObjects(page, image)));
    }

    /** Reads every block of the first {@link #MAX_OBJECT_COUNT} objects of {@code range}. */
    public CompletableFuture<TailReport> verifyObjects(TailListing.Range range) {
        return readImage().thenCompose(image -> {
            TailStream stream = image.tail().getStream(range.streamId());
            return stream == null
                    ? CompletableFuture.completedFuture(new TailReport(List.of()))
                    : verifyObjects(stream, range);
        });
    }

    private CompletableFuture<TailReport> verifyObjects(TailStream stream, TailListing.Range range) {
        Map<TailKey, TailReport.Damage> findings = new LinkedHashMap<>();
        CompletableFuture<Void> progress = CompletableFuture.allOf();
        for (int index = 0; index < MAX_OBJECT_COUNT && range.startSequence() + index < range.endSequence(); index++) {
            TailKey key = new TailKey(clusterId, stream, range.startSequence() + index);
            progress = progress.thenCompose(_ -> verifyObject(key, stream)).thenAccept(damage -> {
                if (damage != null) {
                    findings.put(key, damage);
                }
            });
        }
        return progress.thenCompose(_ -> readImage()).thenApply(image -> {
            findings.keySet().removeIf(key -> !isRequired(key, image));
            return new TailReport(List.copyOf(findings.values()));
        });
    }

    private CompletableFuture<MetadataImage> readImage() {
        return Futures.completeOn(verifier.loop, confirmImage.get());
    }

    private CompletableFuture<TailListing> classifyObjects(ObjectStore.ObjectPage page, MetadataImage image) {
        List<String> keys = page.objects().stream()
                .filter(object -> object.sizeBytes() > 0)
                .map(ObjectStore.ObjectSummary::key)
                .toList();
        Map<Long, Long> listedEndsByStreamId = new HashMap<>();
        List<String> unknownKeys = new ArrayList<>();
        int queuedCount = 0;
        CompletableFuture<Void> progress = CompletableFuture.allOf();
        for (String key : keys) {
            TailKey parsed = TailKey.parseKey(key);
            TailStream stream = parsed == null ? null : image.tail().getStream(parsed.streamId());
            if (parsed == null
                    || stream == null
                    || !Objects.equals(parsed.slot(), stream.keySlot())
                    || parsed.sequence() >= stream.endSequence()) {
                // The stream may have been deleted and removed since the listing.
                progress = progress.thenCompose(_ -> verifier.findObjectSize(key))
                        .thenAccept(size -> size.ifPresent(_ -> unknownKeys.add(key)));
            } else if (parsed.sequence() < stream.trimSequence()) {
                queuedCount++;
            } else {
                // Within a window below this object, a PUT may still be in flight.
                listedEndsByStreamId.put(
                        stream.streamId(), Math.max(0, parsed.sequence() + 1 - TailPosition.WINDOW_SIZE));
            }
        }
        List<TailListing.Range> ranges = image.tail().streams().values().stream()
                .map(stream -> new TailListing.Range(
                        stream.streamId(),
                        stream.trimSequence(),
                        stream.hasSeal()
                                ? stream.endSequence()
                                : listedEndsByStreamId.getOrDefault(stream.streamId(), 0L)))
                .toList();
        TailListing listing = new TailListing(page.continuationToken(), keys.size(), queuedCount, unknownKeys, ranges);
        return progress.thenApply(_ -> listing);
    }

    private CompletableFuture<TailReport.@Nullable Damage> verifyObject(TailKey tailKey, TailStream stream) {
        String key = tailKey.formatKey();
        return verifier.findObjectSize(key)
                .<TailReport.@Nullable Damage>thenCompose(size -> {
                    if (size.orElse(0) > 0) {
                        return TailObject.readIndex(verifier.reader, key, size.getAsLong())
                                .thenCompose(this::readSections)
                                .thenApply(_ -> null);
                    }
                    // A seal below the last object has replaced a PUT that was not confirmed.
                    if (size.isPresent() && tailKey.sequence() + 1 < stream.endSequence()) {
                        return CompletableFuture.completedFuture(null);
                    }
                    return isRepeated(tailKey, tailKey.sequence() + 1)
                            .thenApply(isRepeated -> isRepeated
                                    ? null
                                    : new TailReport.Damage(
                                            ChainReport.Kind.MISSING, key, "The object does not exist"));
                })
                .exceptionally(error -> new TailReport.Damage(
                        ChainReport.Kind.classifyFailure(error),
                        key,
                        String.valueOf(Futures.unwrapCause(error).getMessage())));
    }

    /** Returns whether a readable object from {@code sequence} on has the blocks of {@code absentKey}. */
    private CompletableFuture<Boolean> isRepeated(TailKey absentKey, long sequence) {
        if (sequence - absentKey.sequence() == TailPosition.WINDOW_SIZE) {
            return CompletableFuture.completedFuture(false);
        }
        String key = absentKey.withSequence(sequence).formatKey();
        return verifier.findObjectSize(key)
                .thenCompose(size -> size.orElse(0) == 0
                        ? CompletableFuture.completedFuture(false)
                        : TailObject.readIndex(verifier.reader, key, size.getAsLong())
                                .thenApply(index -> index.position().firstSequence() <= absentKey.sequence())
                                .exceptionallyCompose(error -> StoreHealth.indicatesDamage(error)
                                        ? CompletableFuture.completedFuture(false)
                                        : CompletableFuture.failedFuture(error)))
                .thenCompose(isRepeated ->
                        isRepeated ? CompletableFuture.completedFuture(true) : isRepeated(absentKey, sequence + 1));
    }

    private CompletableFuture<?> readSections(TailObject index) {
        CompletableFuture<?> progress = CompletableFuture.allOf();
        for (TailSection section : index.sections()) {
            progress = progress.thenCompose(
                    _ -> section.readBlocks(verifier.reader, verifier.codec).thenApply(List::size));
        }
        return progress;
    }

    private static boolean isRequired(TailKey key, MetadataImage image) {
        TailStream stream = image.tail().getStream(key.streamId());
        return stream != null && stream.trimSequence() <= key.sequence() && key.sequence() < stream.endSequence();
    }
}
