package io.tierlog.tiering.tail;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.objectformat.DamageEvidence;
import io.tierlog.objectformat.ObjectReader;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectformat.TailSection;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.tiering.health.RetryPolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store calls of a replay. Each is repeated until it succeeds or has often found its object missing or damaged, and then returns nothing. Each is
 * called and completed on {@code loop}.
 *
 * @param maxRangeBytes the most bytes of one GET, unless a single section or index is larger
 */
record TailReads(EventLoop loop, ObjectStore store, ObjectReader reader, RetryPolicy retryPolicy, int maxRangeBytes) {
    private static final Logger LOG = LoggerFactory.getLogger(TailReads.class);
    private static final int MAX_MISSING_COUNT = 6;

    /** The {@code intact} ones among {@code sections} are downloaded. */
    private record PartialRead(List<TailSection> sections, List<StoredSection> intact) {}

    /** Returns one page of the keys of a stream from {@code firstKey} on, in their order. */
    CompletableFuture<ObjectStore.ObjectPage> listObjects(TailKey firstKey, @Nullable String continuationToken) {
        return Futures.retryOperation(
                loop,
                retryPolicy.createBackoff(),
                () -> store.listObjectsAfter(
                        firstKey.formatStreamPrefix(), firstKey.formatPreviousKey(), continuationToken),
                _ -> true);
    }

    /**
     * Returns the readable sections of one object that satisfy {@code isRequired}, in the object's order. Those within {@code prefixBytes} share
     * the GET of the index. A damaged section does not affect the others.
     *
     * @param isRequired called on any thread
     */
    CompletableFuture<List<StoredSection>> readSections(
            String key, long objectBytes, long prefixBytes, Predicate<TailSection> isRequired) {
        return repeatRead(() -> TailObject.readPrefix(
                        reader,
                        key,
                        objectBytes,
                        (int) Math.min(prefixBytes, maxRangeBytes),
                        (index, prefix) -> copyIntactSections(
                                index.sections().stream().filter(isRequired).toList(), 0, prefix)))
                .thenCompose(read -> completeRead(read, maxRangeBytes));
    }

    /** Adds the sections that {@code read} lacks. Those within {@code rangeBytes} share a GET. */
    private CompletableFuture<List<StoredSection>> completeRead(PartialRead read, int rangeBytes) {
        if (read.intact().size() == read.sections().size()) {
            return CompletableFuture.completedFuture(read.intact());
        }
        Set<TailSection> intactSections =
                read.intact().stream().map(StoredSection::section).collect(Collectors.toSet());
        List<List<TailSection>> ranges = TailSection.groupRanges(
                read.sections().stream()
                        .filter(section -> !intactSections.contains(section))
                        .toList(),
                rangeBytes);
        List<CompletableFuture<List<StoredSection>>> reads =
                ranges.stream().map(this::readRange).toList();
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> Stream.concat(
                                read.intact().stream(), reads.stream().flatMap(range -> range.resultNow().stream()))
                        .sorted(Comparator.comparingLong(
                                stored -> stored.section().position()))
                        .toList());
    }

    /** Only a section that is read alone fails its GET, so that the retries and the reports of damage name that section. */
    private CompletableFuture<List<StoredSection>> readRange(List<TailSection> sections) {
        TailSection first = sections.getFirst();
        int length = Math.toIntExact(measureRange(first, sections.getLast()));
        return repeatRead(() -> reader.readRange(first.key(), first.position(), length, response -> {
                    if (sections.size() == 1) {
                        first.verifyChecksum(response);
                    }
                    return copyIntactSections(sections, first.position(), response);
                }))
                .thenCompose(read -> completeRead(read, 0));
    }

    private static long measureRange(TailSection first, TailSection last) {
        return last.position() + last.storedBytes() - first.position();
    }

    /** {@code response} starts at {@code position} of the object. */
    private static PartialRead copyIntactSections(List<TailSection> sections, long position, ByteBuf response) {
        List<StoredSection> intact = new ArrayList<>();
        for (TailSection section : sections) {
            long index = section.position() - position;
            if (index + section.storedBytes() <= response.readableBytes()) {
                ByteBuf content = response.slice(response.readerIndex() + (int) index, section.storedBytes());
                if (section.matchesChecksum(content)) {
                    intact.add(StoredSection.copySection(section, content));
                }
            }
        }
        return new PartialRead(sections, intact);
    }

    private CompletableFuture<PartialRead> repeatRead(Supplier<CompletableFuture<PartialRead>> read) {
        DamageEvidence evidence = new DamageEvidence();
        AtomicInteger missingCount = new AtomicInteger();
        return Futures.retryOperation(
                        loop,
                        retryPolicy.createBackoff(),
                        read,
                        error -> ObjectStoreException.hasReason(error, ObjectStoreException.Reason.NOT_FOUND)
                                ? missingCount.incrementAndGet() < MAX_MISSING_COUNT
                                : !evidence.recordFailure(error))
                .exceptionally(error -> {
                    LOG.error("A tail object cannot be replayed: {}", error.getMessage());
                    return new PartialRead(List.of(), List.of());
                });
    }
}
