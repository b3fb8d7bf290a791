package io.tierlog.coordinator.consumer;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.Worker;
import io.tierlog.coordinator.membership.Deadline;
import io.tierlog.coordinator.membership.Deadlines;
import io.tierlog.coordinator.membership.StateBudget;
import io.tierlog.metadata.MetadataImage;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the matches of one regular expression current. Unless that is cheap, a worker matches the names, one step at a time,
 * so that an expensive expression delays neither the shard nor other expressions for long. Owned by the shard.
 */
final class PatternResolver {
    /** Instructions times topics. With the longest names, that is one step of {@link PatternResolution}. */
    private static final long MAX_INLINE_COST = 8_000;

    private static final long POLL_INTERVAL_MS = 5;
    private static final int MATCH_BYTES = 160;

    private final TopicPattern pattern;
    private final Worker worker;
    private final StateBudget budget;
    private final String groupId;

    /** Unlike a completion callback, it ends with the partition's state. */
    private final Deadline poll;

    private @Nullable PatternResolution completed;
    private @Nullable PatternResolution running;
    private CompletableFuture<Boolean> step = CompletableFuture.completedFuture(true);
    private @Nullable RequestException unreportedRefusal;
    private long matchBytes;

    PatternResolver(TopicPattern pattern, Worker worker, Deadlines deadlines, StateBudget budget, String groupId) {
        this.budget = budget;
        this.groupId = groupId;
        this.pattern = pattern;
        this.worker = worker;
        this.poll = deadlines.createDeadline(this::pollStep);
    }

    /** Returns the latest result, which may be for an earlier image, or null if there is none yet. */
    @Nullable
    PatternResolution resolvePattern(MetadataImage image, Predicate<String> topicFilter) {
        if (running == null && unreportedRefusal == null && (completed == null || !completed.isCurrent(image))) {
            PatternResolution resolution = new PatternResolution(pattern, image, topicFilter, completed);
            if ((long) image.topicIdsByName().size() * pattern.getInstructionCount() <= MAX_INLINE_COST
                    && resolution.runStep()) {
                completed = chargeMatches(resolution.getMatchCount()) ? resolution : completed;
            } else {
                running = resolution;
                submitStep(resolution);
            }
        }
        return completed;
    }

    void cancelResolution() {
        poll.cancel();
        running = null;
        chargeMatches(0);
    }

    /** Throws once if the last resolution exceeded the budget. The next heartbeat then starts another one. */
    void reportRefusal() {
        RequestException refusal = unreportedRefusal;
        unreportedRefusal = null;
        if (refusal != null) {
            throw refusal;
        }
    }

    /** Replaces the charge by that of {@code matchCount} names, and returns whether the budget allowed it. */
    private boolean chargeMatches(int matchCount) {
        long growthBytes = (long) MATCH_BYTES * matchCount - matchBytes;
        try {
            budget.checkCapacity(groupId, StateBudget.Growth.MEMBERS, growthBytes, Errors.GROUP_MAX_SIZE_REACHED);
        } catch (RequestException refusal) {
            unreportedRefusal = refusal;
            return false;
        }
        budget.addMemberBytes(growthBytes);
        matchBytes += growthBytes;
        return true;
    }

    private void submitStep(PatternResolution resolution) {
        step = worker.submit(resolution::runStep);
        poll.setTimeout(POLL_INTERVAL_MS);
    }

    private void pollStep() {
        if (!step.isDone()) {
            poll.setTimeout(POLL_INTERVAL_MS);
        } else if (running != null && step.resultNow()) {
            completed = chargeMatches(running.getMatchCount()) ? running : completed;
            running = null;
        } else if (running != null) {
            int completedCount = completed == null ? 0 : completed.getMatchCount();
            if (chargeMatches(Math.max(completedCount, running.getMatchCount()))) {
                submitStep(running);
            } else {
                running = null;
                chargeMatches(completedCount);
            }
        }
    }
}
