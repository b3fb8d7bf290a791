package io.tierlog.replication.leader;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Runs the checks of {@link FollowerStalls} while commits are pending, and has the leaders remove a stalled follower. A pause of this
 * shard delays the checks, so it counts against no follower. Owned by the shard's event loop.
 */
final class StallMonitor {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(4);

    private final EventLoop loop;
    private final FollowerStalls stalls;
    private final LongAdder stallCount;
    private final List<PartitionLeader> pendingLeaders = new ArrayList<>();

    /** The leaders that had work in the last tick. They will probably wait for a stalled follower, so they remove it in advance. */
    private final List<PartitionLeader> activeLeaders = new ArrayList<>();

    private boolean checkScheduled;

    StallMonitor(EventLoop loop, Metrics metrics, Duration initialTimeout) {
        this.stalls = new FollowerStalls(initialTimeout.dividedBy(CHECK_INTERVAL));
        this.loop = loop;
        this.stallCount = metrics.createCounter(
                "follower_stalls_total", "Times that a shard found a follower far behind the other replicas");
    }

    FollowerStalls getStalls() {
        return stalls;
    }

    /** Calls {@link PartitionLeader#measureFollowers} in each check, until that returns false. */
    void addPendingLeader(PartitionLeader leader) {
        pendingLeaders.add(leader);
        scheduleCheck();
    }

    void addActiveLeader(PartitionLeader leader) {
        activeLeaders.add(leader);
    }

    /** Precedes the ticks of the leaders. */
    void onTick(int clusterShardCount) {
        activeLeaders.clear();
        stalls.onTick(clusterShardCount);
    }

    private void scheduleCheck() {
        if (!checkScheduled) {
            checkScheduled = true;
            loop.schedule(CHECK_INTERVAL, this::checkFollowers);
        }
    }

    private void checkFollowers() {
        checkScheduled = false;
        long previousStallCount = stalls.getStallCount();
        pendingLeaders.removeIf(leader -> !leader.measureFollowers());
        if (stalls.getStallCount() > previousStallCount) {
            stallCount.add(stalls.getStallCount() - previousStallCount);
            activeLeaders.forEach(PartitionLeader::proposeChanges);
        }
        boolean hasStall = stalls.updateStalls();
        if (hasStall) {
            pendingLeaders.forEach(PartitionLeader::proposeChanges);
        }
        if (hasStall || !pendingLeaders.isEmpty()) {
            scheduleCheck();
        }
    }
}
