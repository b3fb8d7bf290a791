package io.tierlog.tiering.tail;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.TailKey;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Groups the subscriptions of one broker by stream, and runs one {@link StreamScan} at a time. A subscription that misses the start of a scan
 * needs another one, so a scan starts only when none has arrived for a while. Owned by the event loop of {@code reads}; thread-safe.
 */
final class TailScanner {
    /** About the time that a scan takes for each object, so that the delay stays below the cost of a second scan. */
    private static final long START_DELAY_MS_PER_OBJECT = 1;

    private static final long MIN_START_DELAY_MS = 250;
    private static final long MAX_START_DELAY_MS = 3000;

    private record PendingScan(
            UUID clusterId, TailStream stream, Map<PartitionId, SectionSubscription> subscriptions) {}

    private final EventLoop loop;
    private final TailReads reads;
    private final long memoryBytes;
    private final Map<Long, PendingScan> pendingScansByStreamId = new TreeMap<>();
    private @Nullable Timer startTimer;
    private boolean isScanning;

    TailScanner(TailReads reads, long memoryBytes) {
        this.loop = reads.loop();
        this.reads = reads;
        this.memoryBytes = memoryBytes;
    }

    /** Adds {@code subscription} to the next scan of {@code stream} that has no other one of its partition. */
    void addSubscription(UUID clusterId, TailStream stream, SectionSubscription subscription) {
        loop.execute(() -> {
            Map<PartitionId, SectionSubscription> subscriptions = pendingScansByStreamId
                    .computeIfAbsent(stream.streamId(), _ -> new PendingScan(clusterId, stream, new LinkedHashMap<>()))
                    .subscriptions();
            SectionSubscription previous = subscriptions.get(subscription.partitionId());
            if (previous == null || previous.completion().isDone()) {
                subscriptions.put(subscription.partitionId(), subscription);
                scheduleScan();
            } else {
                previous.completion().whenComplete((_, _) -> addSubscription(clusterId, stream, subscription));
            }
        });
    }

    private void scheduleScan() {
        if (isScanning || pendingScansByStreamId.isEmpty()) {
            return;
        }
        if (startTimer != null) {
            startTimer.cancel();
        }
        // The subscribers of a smaller scan may continue in the stream of a larger one, and then join that.
        PendingScan next = Collections.min(
                pendingScansByStreamId.values(),
                Comparator.comparingInt(scan -> scan.subscriptions().size()));
        long objectCount = next.stream().endSequence() - next.stream().trimSequence();
        startTimer = loop.schedule(
                Duration.ofMillis(
                        Math.clamp(START_DELAY_MS_PER_OBJECT * objectCount, MIN_START_DELAY_MS, MAX_START_DELAY_MS)),
                () -> startScan(next));
    }

    private void startScan(PendingScan scan) {
        TailStream stream = scan.stream();
        pendingScansByStreamId.remove(stream.streamId());
        isScanning = true;
        new StreamScan(
                        reads,
                        new TailKey(scan.clusterId(), stream, stream.trimSequence()),
                        scan.subscriptions(),
                        memoryBytes,
                        () -> {
                            isScanning = false;
                            scheduleScan();
                        })
                .startScan();
    }
}
