package io.tierlog.tiering.tail;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailSection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.LongStream;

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

    /** In the order of the keys. The high half of an element is the distance from {@code firstKey}, and the low half the object's size. */
    private long[] objects = {};

    private int nextObjectIndex;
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
        LongStream.Builder listing = LongStream.builder();
        loop.handleCompletion(
                reads.listObjects(firstKey, object -> {
                    long distance = TailKey.parseSequence(object.key()) - firstKey.sequence();
                    if (0 <= distance && distance <= Integer.MAX_VALUE && object.sizeBytes() <= Integer.MAX_VALUE) {
                        listing.add(distance << Integer.SIZE | object.sizeBytes());
                    }
                }),
                _ -> {
                    objects = listing.build().sorted().toArray();
                    continueScan();
                },
                this::failScan);
    }

    private void continueScan() {
        boolean hasSubscribers = subscriptions.values().stream()
                .anyMatch(subscription -> !subscription.completion().isDone());
        if (hasSubscribers) {
            startReads();
        }
        if (hasSubscribers && !startedReads.isEmpty()) {
            loop.handleCompletion(startedReads.getFirst().sections(), _ -> deliverSections(), this::failScan);
        } else {
            subscriptions
                    .values()
                    .forEach(subscription -> subscription.completion().complete(null));
            endListener.run();
        }
    }

    private void startReads() {
        while (nextObjectIndex < objects.length && startedReads.size() < MAX_READ_AHEAD_COUNT) {
            long objectBytes = (int) objects[nextObjectIndex];
            long heapBytes = HEAP_BYTES_PER_STORED_BYTE * objectBytes;
            if (usedBytes > 0 && usedBytes + heapBytes > memoryBytes) {
                return;
            }
            TailKey key = firstKey.withSequence(firstKey.sequence() + (objects[nextObjectIndex++] >> Integer.SIZE));
            usedBytes += heapBytes;
            startedReads.add(new ObjectRead(
                    heapBytes,
                    reads.readSections(
                            key.formatKey(),
                            objectBytes,
                            PREFIX_BYTES_PER_SUBSCRIPTION * subscriptions.size(),
                            this::isRequired)));
        }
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
