package io.tierlog.tiering.verify;

import io.netty.buffer.ByteBuf;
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
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One step of the listing or the reading of a cluster's tail objects. A finding counts only if metadata that is newer confirms it. */
public final class TailStep {
    /** The most objects that one call of {@link #verifyObjects} reads, all at once. */
    public static final int MAX_OBJECT_COUNT = 16;

    /** One listing has the sizes of the keys that differ only in this many last digits. */
    private static final int LISTED_DIGIT_COUNT = 2;

    /** The most bytes of one GET, unless a single section is larger. */
    private static final int MAX_RANGE_BYTES = 1 << 20;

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
        Map<String, CompletableFuture<ObjectStore.ObjectPage>> pagesByPrefix = new HashMap<>();
        Map<TailKey, CompletableFuture<TailReport.@Nullable Damage>> checks = new LinkedHashMap<>();
        for (int index = 0; index < MAX_OBJECT_COUNT && range.startSequence() + index < range.endSequence(); index++) {
            TailKey tailKey = new TailKey(clusterId, stream, range.startSequence() + index);
            String key = tailKey.formatKey();
            CompletableFuture<OptionalLong> size = pagesByPrefix
                    .computeIfAbsent(key.substring(0, key.length() - LISTED_DIGIT_COUNT), verifier::listPrefix)
                    .thenCompose(page -> {
                        OptionalLong listedSize = HistoryVerifier.findListedSize(page, key);
                        // A store may end a page early.
                        return listedSize.isPresent()
                                ? CompletableFuture.completedFuture(listedSize)
                                : verifier.findObjectSize(key);
                    });
            checks.put(tailKey, verifyObject(tailKey, size, stream));
        }
        return CompletableFuture.allOf(checks.values().toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> readImage())
                .thenApply(image -> new TailReport(checks.entrySet().stream()
                        .filter(check -> isRequired(check.getKey(), image))
                        .flatMap(check -> Stream.ofNullable(check.getValue().resultNow()))
                        .toList()));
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

    private CompletableFuture<TailReport.@Nullable Damage> verifyObject(
            TailKey tailKey, CompletableFuture<OptionalLong> listedSize, TailStream stream) {
        String key = tailKey.formatKey();
        return listedSize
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

    /** Reads consecutive sections with one GET, because an object has one for each partition that was written. */
    private CompletableFuture<?> readSections(TailObject index) {
        List<List<TailSection>> ranges = TailSection.groupRanges(index.sections(), MAX_RANGE_BYTES);
        CompletableFuture<?> progress = CompletableFuture.allOf();
        for (List<TailSection> sections : ranges) {
            TailSection first = sections.getFirst();
            int length = sections.stream().mapToInt(TailSection::storedBytes).sum();
            progress = progress.thenCompose(_ ->
                    verifier.reader.readRange(first.key(), first.position(), length, response -> {
                        ByteBuf remaining = response.slice();
                        for (TailSection section : sections) {
                            section.decodeBlocks(remaining.readSlice(section.storedBytes()), verifier.codec);
                        }
                        return sections;
                    }));
        }
        return progress;
    }

    private static boolean isRequired(TailKey key, MetadataImage image) {
        TailStream stream = image.tail().getStream(key.streamId());
        return stream != null && stream.trimSequence() <= key.sequence() && key.sequence() < stream.endSequence();
    }
}
