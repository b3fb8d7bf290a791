package io.tierlog.broker.fetch;

import io.tierlog.broker.partition.PartitionLookup;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The partitions of one read session that one shard owns, and which of them have changed. Owned by that shard. */
final class SessionPartitionSet {
    /** A new position in a partition, or with null its removal from the session. */
    record Update(PartitionId partitionId, PartitionFetcher.@Nullable Position position) {}

    private final PartitionLookup partitions;
    private final EventLoop loop;
    private final ResponseBuffers buffers;
    private final PendingColdReads coldReads;
    private final ReadClient client;
    private final Runnable changeListener;
    private final Map<PartitionId, PartitionFetcher> fetchers = new HashMap<>();
    private final ArrayDeque<PartitionFetcher> changedFetchers = new ArrayDeque<>();
    /** Whether the session is notified of the next change, which happens at most once between two rounds. */
    private boolean wakeupRequested;

    private int roundPartitionCount;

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

    /** Returns how many partitions the current round evaluates. Those at the end of their logs are not among them. */
    int getRoundPartitionCount() {
        return roundPartitionCount;
    }

    /** Applies {@code updates} and examines the changed partitions. Those that got records go last in the next round. */
    void runRound(List<Update> updates, ShardFetchResult result) {
        wakeupRequested = false;
        updates.forEach(this::applyUpdate);
        List<PartitionFetcher> servedFetchers = new ArrayList<>();
        roundPartitionCount = changedFetchers.size();
        for (int remaining = roundPartitionCount; remaining > 0; remaining--) {
            PartitionFetcher fetcher = changedFetchers.removeFirst();
            long previousBytes = result.getRecordBytes();
            if (fetcher.evaluatePartition(result)) {
                (result.takesRecords() && result.getRecordBytes() > previousBytes ? servedFetchers : changedFetchers)
                        .add(fetcher);
            }
        }
        changedFetchers.addAll(servedFetchers);
        wakeupRequested = true;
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
        wakeupRequested = false;
        fetchers.values().forEach(PartitionFetcher::closeFetcher);
        fetchers.clear();
        changedFetchers.clear();
    }

    private void applyUpdate(Update update) {
        PartitionFetcher.Position position = update.position();
        if (position != null) {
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
