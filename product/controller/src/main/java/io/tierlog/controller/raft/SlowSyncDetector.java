package io.tierlog.controller.raft;

import java.util.Arrays;

/**
 * Detects a leader whose own syncs delay the commits. It compares them with those of the followers, so a load that slows every
 * disk causes no election. Owned by the thread that takes the samples, one per election timeout.
 */
final class SlowSyncDetector {
    /** The number of consecutive slow syncs at which the leader resigns. */
    static final int SLOW_SYNC_LIMIT = 4;

    private long previousSyncedIndex = -1;
    private long previousFollowerIndex = -1;

    /** Whether the sync that follows {@link #previousSyncedIndex} is in {@link #slowSyncCount}. */
    private boolean isCounted;

    private int slowSyncCount;

    /**
     * Returns whether this member must give up its leadership. A sync is slow if it is incomplete one sample after enough
     * followers for a majority have completed theirs.
     *
     * @param followerIndexes the synced index of each follower; empty unless this member leads
     */
    boolean recordSample(long syncedIndex, long[] followerIndexes) {
        if (syncedIndex != previousSyncedIndex) {
            slowSyncCount = isCounted ? slowSyncCount : 0;
            isCounted = false;
        }
        if (!isCounted && syncedIndex < previousFollowerIndex) {
            isCounted = true;
            slowSyncCount++;
        }
        previousSyncedIndex = syncedIndex;
        previousFollowerIndex = computeMajorityIndex(followerIndexes);
        boolean mustResign = slowSyncCount >= SLOW_SYNC_LIMIT;
        if (mustResign || previousFollowerIndex < 0) {
            slowSyncCount = 0;
        }
        return mustResign && previousFollowerIndex >= 0;
    }

    /** Returns the highest index that a majority of the voters has without the leader, or -1. */
    private static long computeMajorityIndex(long[] followerIndexes) {
        int majorityCount = (followerIndexes.length + 1) / 2 + 1;
        return majorityCount > followerIndexes.length
                ? -1
                : Arrays.stream(followerIndexes).sorted().toArray()[followerIndexes.length - majorityCount];
    }
}
