package io.tierlog.storage.log;

import io.tierlog.storage.log.SegmentFlusher.CachedLog;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next of a shard's logs to flush. A follower's limits are higher than a leader's, so that the leader's blocks
 * usually arrive before the follower would compress the same batches. Owned by the shard's event loop.
 */
final class FlushOrder {
    /** The logs of one role that have unflushed batches. */
    private final class RoleQueue {
        private final TreeMap<Long, CachedLog> logsByFirstPosition = new TreeMap<>();
        private final long maxUnflushedBytes;
        private final long maxAgeBytes;
        private long unflushedBytes;

        /** The decaying sum of the appended bytes. */
        private long recentBytes;

        private long duePosition;

        RoleQueue(long maxUnflushedBytes, long maxAgeBytes) {
            this.maxUnflushedBytes = maxUnflushedBytes;
            this.maxAgeBytes = maxAgeBytes;
        }

        long getFirstPosition() {
            return logsByFirstPosition.isEmpty() ? Long.MAX_VALUE : logsByFirstPosition.firstKey();
        }

        /** The limit of the bytes staggers the logs, which the limit of the age alone would flush all at once. */
        boolean isDue() {
            double appendShare = (double) recentBytes / Math.max(1, leaders.recentBytes + followers.recentBytes);
            boolean exceedsTotal =
                    sealedPosition > 0 && leaders.unflushedBytes + followers.unflushedBytes > maxTotalBytes;
            return getFirstPosition() < duePosition
                    || ((getFirstPosition() < sealedPosition || exceedsTotal)
                            && unflushedBytes > appendShare * maxUnflushedBytes);
        }
    }

    private final RoleQueue leaders;
    private final RoleQueue followers;
    private final long maxTotalBytes;

    /** Later batches may still bypass the WAL, and are flushed only above {@link #maxTotalBytes}. It is 0 during replay. */
    private long sealedPosition;

    /** @param maxUnflushedBytes is multiplied by 5/8 for leaders and by 3/2 for followers */
    FlushOrder(long maxUnflushedBytes) {
        maxTotalBytes = maxUnflushedBytes;
        leaders = new RoleQueue(maxUnflushedBytes * 5 / 8, maxUnflushedBytes * 3 / 2);
        followers = new RoleQueue(maxUnflushedBytes * 3 / 2, maxUnflushedBytes * 11 / 4);
    }

    /** Called before the batch at {@code position} is added to the tail index of {@code log}. */
    void addBatch(CachedLog log, long position, int sizeBytes, boolean isFollower) {
        if (!log.getTailIndex().hasUnflushedBatches()) {
            log.getFlushState().setFollower(isFollower);
            getQueue(log).logsByFirstPosition.put(position, log);
        }
        RoleQueue queue = getQueue(log);
        queue.unflushedBytes += sizeBytes;
        queue.recentBytes += sizeBytes;
        if (leaders.recentBytes + followers.recentBytes > 2 * followers.maxAgeBytes) {
            leaders.recentBytes /= 2;
            followers.recentBytes /= 2;
        }
    }

    /** Called after {@code sizeBytes} of batches, from {@code firstPosition} on, have been taken from the tail index of {@code log}. */
    void removeBatches(CachedLog log, long firstPosition, long sizeBytes) {
        RoleQueue queue = getQueue(log);
        queue.logsByFirstPosition.remove(firstPosition);
        queue.unflushedBytes -= sizeBytes;
        if (log.getTailIndex().hasUnflushedBatches()) {
            queue.logsByFirstPosition.put(log.getTailIndex().getFirstUnflushedPosition(), log);
        }
    }

    /** Returns the lowest WAL position of an unflushed batch, or {@link Long#MAX_VALUE}. */
    long getFirstPosition() {
        return Math.min(leaders.getFirstPosition(), followers.getFirstPosition());
    }

    /** Makes the logs due that have an unflushed batch below the position of their role. */
    void raiseDuePositions(long leaderPosition, long followerPosition) {
        leaders.duePosition = Math.max(leaders.duePosition, leaderPosition);
        followers.duePosition = Math.max(followers.duePosition, followerPosition);
    }

    /** Makes the logs due whose first unflushed batch is too far below the WAL's {@code sealedPosition}. */
    void limitAge(long sealedPosition) {
        this.sealedPosition = sealedPosition;
        raiseDuePositions(sealedPosition - leaders.maxAgeBytes, sealedPosition - followers.maxAgeBytes);
    }

    /** Returns the due log with the oldest unflushed batch, or null. */
    @Nullable
    CachedLog findDueLog() {
        long leaderPosition = leaders.isDue() ? leaders.getFirstPosition() : Long.MAX_VALUE;
        long followerPosition = followers.isDue() ? followers.getFirstPosition() : Long.MAX_VALUE;
        return leaderPosition < followerPosition
                ? leaders.logsByFirstPosition.get(leaderPosition)
                : followers.logsByFirstPosition.get(followerPosition);
    }

    private RoleQueue getQueue(CachedLog log) {
        return log.getFlushState().isFollower() ? followers : leaders;
    }
}
