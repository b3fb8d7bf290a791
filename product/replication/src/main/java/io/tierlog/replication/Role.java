package io.tierlog.replication;

import io.tierlog.common.io.Timer;
import io.tierlog.replication.follower.PartitionFollower;
import io.tierlog.replication.leader.PartitionLeader;
import java.util.concurrent.CompletableFuture;

/** The state of a {@link PartitionReplication}, with the resource that the state holds. */
sealed interface Role {
    /** No role has started: the replica is new, is between two roles, or waits until its log is synced. */
    record Idle() implements Role {}

    record Leader(PartitionLeader leader) implements Role {}

    record Follower(PartitionFollower follower) implements Role {}

    /** The leader of {@code leaderEpoch} reads the producer state with which its log resumes from the remote tier. */
    record ReadingSnapshot(int leaderEpoch, CompletableFuture<byte[]> read) implements Role {}

    /**
     * A truncation, a reset or the withdrawal before a truncation is in progress. The log accepts no other change, so a
     * new leader epoch does not end this state.
     */
    record ChangingLog() implements Role {}

    /** A recovery appends the records of tail objects to the log. */
    record ReplayingTail(CompletableFuture<Long> replay) implements Role {}

    /** The next role starts when {@code timer} fires or the leader epoch changes. */
    record AwaitingRetry(Timer timer) implements Role {}

    /** The final state. */
    record Closed() implements Role {}
}
