package io.tierlog.simulation.check;

import io.tierlog.metadata.TopicConfig;
import java.util.concurrent.TimeUnit;

/** Invariant 6: decides from the simulation's own time, which no node's clock affects, whether a removal is allowed. */
public final class RetentionCheck {
    private RetentionCheck() {}

    /** Returns whether the records {@code [startOffset, endOffset)} are beyond a retention limit of {@code config}. */
    public static boolean isExpired(
            CommitHistory commits, long startOffset, long endOffset, TopicConfig config, long nowNanos) {
        long lastOffset = commits.skipGapsBackward(endOffset - 1);
        if (lastOffset < Math.max(startOffset, commits.getFirstOffset())) {
            return true;
        }
        long ageMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - commits.getCommitNanos(lastOffset));
        return (config.retentionMs() >= 0 && ageMs >= config.retentionMs())
                || (config.retentionBytes() >= 0 && commits.computeBytesFrom(endOffset) >= config.retentionBytes());
    }
}
