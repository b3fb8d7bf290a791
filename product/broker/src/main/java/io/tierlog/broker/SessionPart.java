package io.tierlog.broker;

import io.tierlog.common.PartitionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The partitions of one read session that one shard owns, and which of them have changed. Owned by that shard. */
final class SessionPart {
    /** A new position in a partition, or with null its removal from the session. */
    record Update(PartitionId partitionId, PartitionWatch.@Nullable Position position) {}

    private final Shard shard;
    private final String clientKey;
    private final Runnable changeListener;
    private final Map<PartitionId, PartitionWatch> watches = new HashMap<>();
    private final ArrayDeque<PartitionWatch> changedWatches = new ArrayDeque<>();
    /** Whether the session must be told of the next change; it is told at most once between two rounds. */
    private boolean armed;

    private int roundWatchCount;

    SessionPart(Shard shard, String clientKey, Runnable changeListener) {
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
    void runRound(List<Update> updates, FetchRound round) {
        armed = false;
        updates.forEach(this::applyUpdate);
        List<PartitionWatch> servedWatches = new ArrayList<>();
        roundWatchCount = changedWatches.size();
        for (int remaining = roundWatchCount; remaining > 0; remaining--) {
            PartitionWatch watch = changedWatches.removeFirst();
            long previousBytes = round.getRecordBytes();
            if (watch.evaluatePartition(round)) {
                (round.takesRecords() && round.getRecordBytes() > previousBytes ? servedWatches : changedWatches)
                        .add(watch);
            }
        }
        changedWatches.addAll(servedWatches);
        armed = true;
    }

    void queueWatch(PartitionWatch watch) {
        changedWatches.add(watch);
    }

    void notifySession() {
        if (armed) {
            armed = false;
            changeListener.run();
        }
    }

    void closePart() {
        armed = false;
        watches.values().forEach(PartitionWatch::closeWatch);
        watches.clear();
        changedWatches.clear();
    }

    private void applyUpdate(Update update) {
        PartitionWatch.Position position = update.position();
        if (position != null) {
            watches.computeIfAbsent(update.partitionId(), id -> new PartitionWatch(this, shard, id, position))
                    .setPosition(position);
            return;
        }
        PartitionWatch watch = watches.remove(update.partitionId());
        if (watch != null) {
            watch.closeWatch();
        }
    }
}
