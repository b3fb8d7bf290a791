package io.tierlog.broker;

import io.tierlog.common.PartitionId;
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

    private final Shard shard;
    private final String clientKey;
    private final Runnable changeListener;
    private final Map<PartitionId, PartitionFetcher> watches = new HashMap<>();
    private final ArrayDeque<PartitionFetcher> changedWatches = new ArrayDeque<>();
    /** Whether the session must be told of the next change; it is told at most once between two rounds. */
    private boolean wakeupRequested;

    private int roundWatchCount;

    SessionPartitionSet(Shard shard, String clientKey, Runnable changeListener) {
        this.shard = shard;
        this.clientKey = clientKey;
        this.changeListener = changeListener;
    }

    String getClientKey() {
        return clientKey;
    }

    /** Returns how many partitions the current round evaluates. Those at the end of their logs are not among them. */
    int getRoundWatchCount() {
        return roundWatchCount;
    }

    /** Applies {@code updates} and examines the changed partitions. Those that got records go last in the next round. */
    void runRound(List<Update> updates, ShardFetchResult round) {
        wakeupRequested = false;
        updates.forEach(this::applyUpdate);
        List<PartitionFetcher> servedWatches = new ArrayList<>();
        roundWatchCount = changedWatches.size();
        for (int remaining = roundWatchCount; remaining > 0; remaining--) {
            PartitionFetcher watch = changedWatches.removeFirst();
            long previousBytes = round.getRecordBytes();
            if (watch.evaluatePartition(round)) {
                (round.takesRecords() && round.getRecordBytes() > previousBytes ? servedWatches : changedWatches)
                        .add(watch);
            }
        }
        changedWatches.addAll(servedWatches);
        wakeupRequested = true;
    }

    void queueWatch(PartitionFetcher watch) {
        changedWatches.add(watch);
    }

    void notifySession() {
        if (wakeupRequested) {
            wakeupRequested = false;
            changeListener.run();
        }
    }

    void closePart() {
        wakeupRequested = false;
        watches.values().forEach(PartitionFetcher::closeWatch);
        watches.clear();
        changedWatches.clear();
    }

    private void applyUpdate(Update update) {
        PartitionFetcher.Position position = update.position();
        if (position != null) {
            watches.computeIfAbsent(update.partitionId(), id -> new PartitionFetcher(this, shard, id, position))
                    .setPosition(position);
            return;
        }
        PartitionFetcher watch = watches.remove(update.partitionId());
        if (watch != null) {
            watch.closeWatch();
        }
    }
}
