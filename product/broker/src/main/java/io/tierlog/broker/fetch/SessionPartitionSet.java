package io.tierlog.broker.fetch;

import io.tierlog.broker.partition.PartitionLookup;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Slices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The partitions of one read session that one shard owns, and which of them have changed. Owned by that shard. */
final class SessionPartitionSet {
    /** A new position in a partition, or with null its removal from the session. */
    record Update(PartitionId partitionId, @Nullable FetchPosition position) {}

    private final PartitionLookup partitions;
    private final EventLoop loop;
    private final ResponseBuffers buffers;
    private final PendingColdReads coldReads;
    private final ReadClient client;
    private final Runnable changeListener;
    private final Map<PartitionId, PartitionFetcher> fetchers = new HashMap<>();
    private final ArrayDeque<PartitionFetcher> changedFetchers = new ArrayDeque<>();
    /** Whether the session is notified of the next change, which happens at most once between two rounds or slices. */
    private boolean wakeupRequested;

    private boolean closed;

    SessionPartitionSet(
            PartitionLookup partitions,
            EventLoop loop,
            ResponseBuffers buffers,
            PendingColdReads coldReads,
            ReadClient client,
            Runnable changeListener) {
        this.partitions = partitions;
        this.loop = loop;
        this.buffers = buffers;
        this.coldReads = coldReads;
        this.client = client;
        this.changeListener = changeListener;
    }

    ReadClient getClient() {
        return client;
    }

    /** Applies {@code updates} and examines the changed partitions. Those that got records go last in the next round. */
    void runRound(List<Update> updates, ShardFetchResult result, Runnable onCompleted) {
        wakeupRequested = false;
        Slices.visitElements(loop, updates, this::applyUpdate, () -> evaluateChanges(result, onCompleted));
    }

    private void evaluateChanges(ShardFetchResult result, Runnable onCompleted) {
        List<PartitionFetcher> roundFetchers = new ArrayList<>(changedFetchers);
        changedFetchers.clear();
        List<PartitionFetcher> servedFetchers = new ArrayList<>();
        Slices.visitElements(
                loop,
                roundFetchers,
                fetcher -> {
                    wakeupRequested = false;
                    long previousBytes = result.getRecordBytes();
                    if (fetcher.evaluatePartition(result)) {
                        (result.takesRecords() && result.getRecordBytes() > previousBytes
                                        ? servedFetchers
                                        : changedFetchers)
                                .add(fetcher);
                    }
                    // A partition can change again between two slices.
                    wakeupRequested = true;
                },
                () -> {
                    changedFetchers.addAll(servedFetchers);
                    wakeupRequested = true;
                    result.getColdReadRound().startReads(loop, result.getMaxBytes(), onCompleted);
                });
    }

    void queueFetcher(PartitionFetcher fetcher) {
        changedFetchers.add(fetcher);
    }

    void notifySession() {
        if (wakeupRequested) {
            wakeupRequested = false;
            changeListener.run();
        }
    }

    void closePartitions() {
        closed = true;
        wakeupRequested = false;
        fetchers.values().forEach(PartitionFetcher::closeFetcher);
        fetchers.clear();
        changedFetchers.clear();
    }

    private void applyUpdate(Update update) {
        FetchPosition position = update.position();
        if (position != null && !closed) {
            fetchers.computeIfAbsent(
                            update.partitionId(),
                            id -> new PartitionFetcher(this, partitions, loop, buffers, coldReads, id, position))
                    .setPosition(position);
            return;
        }
        PartitionFetcher fetcher = fetchers.remove(update.partitionId());
        if (fetcher != null) {
            fetcher.closeFetcher();
        }
    }
}
