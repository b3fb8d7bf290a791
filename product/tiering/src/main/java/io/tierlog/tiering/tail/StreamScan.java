package io.tierlog.tiering.tail;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailSection;
import io.tierlog.objectstore.ObjectStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One pass over a sealed stream, which reads each object once for all subscriptions. Owned by the event loop of {@code reads}. */
final class StreamScan {
    private static final int MAX_READ_AHEAD_COUNT = 256;

    /** An object's first GET grows with the subscriptions: a few of them skip most of a large object, and many read it whole. */
    private static final long PREFIX_BYTES_PER_SUBSCRIPTION = 16 << 10;

    /** A decoded index and the copies of small sections take this many times their stored bytes on the heap. */
    private static final int HEAP_BYTES_PER_STORED_BYTE = 2;

    private record ObjectRead(long heapBytes, CompletableFuture<List<StoredSection>> sections) {}

    private final EventLoop loop;
    private final TailReads reads;
    private final TailKey firstKey;
    private final Map<PartitionId, SectionSubscription> subscriptions;
    private final long memoryBytes;
    private final Runnable endListener;
    private final ArrayDeque<ObjectRead> startedReads = new ArrayDeque<>();
    private final ArrayDeque<ObjectStore.ObjectSummary> listedObjects = new ArrayDeque<>();

    /** The first page of the listing that is not in {@link #listedObjects}, or null after the last. */
    private @Nullable CompletableFuture<ObjectStore.ObjectPage> nextPage;

    private long usedBytes;

    /**
     * @param subscriptions must not change, because other threads read it
     * @param memoryBytes limits the objects that are downloaded and not consumed, unless a single one is larger
     */
    StreamScan(
            TailReads reads,
            TailKey firstKey,
            Map<PartitionId, SectionSubscription> subscriptions,
            long memoryBytes,
            Runnable endListener) {
        this.loop = reads.loop();
        this.reads = reads;
        this.firstKey = firstKey;
        this.subscriptions = subscriptions;
        this.memoryBytes = memoryBytes;
        this.endListener = endListener;
    }

    void startScan() {
        nextPage = reads.listObjects(firstKey, null);
        continueScan();
    }

    private void continueScan() {
        if (subscriptions.values().stream()
                .anyMatch(subscription -> !subscription.completion().isDone())) {
            startReads();
            if (!startedReads.isEmpty()) {
                loop.handleCompletion(startedReads.getFirst().sections(), _ -> deliverSections(), this::failScan);
                return;
            }
            if (nextPage != null) {
                loop.handleCompletion(nextPage, _ -> continueScan(), this::failScan);
                return;
            }
        }
        subscriptions.values().forEach(subscription -> subscription.completion().complete(null));
        endListener.run();
    }

    private void startReads() {
        while (startedReads.size() < MAX_READ_AHEAD_COUNT && hasListedObject()) {
            ObjectStore.ObjectSummary object = listedObjects.getFirst();
            long heapBytes = HEAP_BYTES_PER_STORED_BYTE * object.sizeBytes();
            if (usedBytes > 0 && usedBytes + heapBytes > memoryBytes) {
                return;
            }
            listedObjects.removeFirst();
            usedBytes += heapBytes;
            startedReads.add(new ObjectRead(
                    heapBytes,
                    reads.readSections(
                            object.key(),
                            object.sizeBytes(),
                            PREFIX_BYTES_PER_SUBSCRIPTION * subscriptions.size(),
                            this::isRequired)));
        }
    }

    /** Takes the next page when the previous one is used up, and requests its successor. Seals are empty, and are omitted. */
    private boolean hasListedObject() {
        while (listedObjects.isEmpty() && nextPage != null && nextPage.state() == Future.State.SUCCESS) {
            ObjectStore.ObjectPage page = nextPage.resultNow();
            page.objects().stream()
                    .filter(object -> object.sizeBytes() > 0 && TailKey.parseKey(object.key()) != null)
                    .forEach(listedObjects::add);
            nextPage = page.continuationToken() == null ? null : reads.listObjects(firstKey, page.continuationToken());
        }
        return !listedObjects.isEmpty();
    }

    private boolean isRequired(TailSection section) {
        SectionSubscription subscription = subscriptions.get(section.extent().partitionId());
        return subscription != null
                && !subscription.completion().isDone()
                && subscription.overlapsExtent(section.extent());
    }

    /** Delivers the completed reads at the head of the queue, but at most half of the memory, so that downloads continue meanwhile. */
    private void deliverSections() {
        Map<PartitionId, List<StoredSection>> sectionsByPartition = new LinkedHashMap<>();
        long deliveredBytes = 0;
        do {
            ObjectRead read = startedReads.removeFirst();
            deliveredBytes += read.heapBytes();
            for (StoredSection section : read.sections().resultNow()) {
                sectionsByPartition
                        .computeIfAbsent(section.getExtent().partitionId(), _ -> new ArrayList<>())
                        .add(section);
            }
        } while (deliveredBytes < memoryBytes / 2
                && !startedReads.isEmpty()
                && startedReads.getFirst().sections().state() == Future.State.SUCCESS);
        startReads();
        List<CompletableFuture<?>> deliveries = new ArrayList<>();
        sectionsByPartition.forEach(
                (partitionId, sections) -> deliveries.add(Objects.requireNonNull(subscriptions.get(partitionId))
                        .consumer()
                        .apply(sections)));
        long releasedBytes = deliveredBytes;
        loop.handleCompletion(
                CompletableFuture.allOf(deliveries.toArray(CompletableFuture<?>[]::new)),
                _ -> {
                    usedBytes -= releasedBytes;
                    continueScan();
                },
                this::failScan);
    }

    private void failScan(Throwable error) {
        subscriptions.values().forEach(subscription -> subscription.completion().completeExceptionally(error));
        endListener.run();
    }
}
