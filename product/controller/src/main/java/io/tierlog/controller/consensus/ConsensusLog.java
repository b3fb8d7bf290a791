package io.tierlog.controller.consensus;

import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.NodeRelease;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One controller's access to the replicated metadata log. Thread-safe.
 *
 * <p>There is no separate read operation: the commit of an entry proves that its proposer was the leader after it made
 * the entry, so a leadership check is an append.
 */
public interface ConsensusLog {
    /** The term that is reported while this controller is not the leader. */
    long NOT_LEADER = -1;

    /** The largest entry. */
    int MAX_ENTRY_BYTES = 16 << 20;

    /** The deterministic state that the log builds. It is called on one thread at a time, unless stated otherwise. */
    interface StateMachine {
        /** Applies a committed entry, and returns whether it was accepted. Indexes increase, but not by one. */
        boolean applyEntry(MetadataPosition position, byte[] entry) throws IOException;

        /** Returns an encoder of the current state, which any thread may run while further entries are applied. */
        Supplier<byte[]> captureSnapshot();

        /** Replaces the state by a snapshot, or by the state of an empty log if {@code snapshot} is null. */
        void restoreSnapshot(byte @Nullable [] snapshot) throws IOException;

        /**
         * Returns a name of the history that this state belongs to, or an empty string before the first entry. Members
         * with different names do not exchange entries. Called on any thread.
         */
        String getLineage();

        /** Returns the feature level of the state. Called on any thread. */
        int getFeatureLevel();

        /**
         * Reports the term in which this controller leads, after every entry of earlier terms has been applied, or {@link
         * #NOT_LEADER}. A leader may already have been replaced. Called on any thread, in order.
         */
        void onLeadershipChanged(long term);
    }

    /** Restores {@code stateMachine} and starts to feed it. */
    void start(StateMachine stateMachine) throws IOException;

    /**
     * Appends {@code entry}. The future completes within seconds: with the result of {@link StateMachine#applyEntry} on
     * this controller, or exceptionally if the outcome is unknown.
     */
    CompletableFuture<Boolean> appendEntry(byte[] entry);

    /**
     * Starts to hand the leadership to a follower that answers, and does not block. Without such a follower, or if this
     * controller is not the leader, nothing changes. {@link StateMachine#onLeadershipChanged} reports a success.
     */
    void requestLeadershipTransfer();

    /** Asks each voter for its release, which is null if it does not answer. The future completes within seconds. */
    CompletableFuture<List<NodeRelease>> fetchReleases();

    /** Returns why this controller neither leads nor follows a leader, or null. It does not block. */
    default @Nullable String findWaitReason() {
        return null;
    }
}
