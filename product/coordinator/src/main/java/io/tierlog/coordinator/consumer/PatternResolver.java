package io.tierlog.coordinator.consumer;

import io.tierlog.common.io.Worker;
import io.tierlog.coordinator.membership.Deadline;
import io.tierlog.coordinator.membership.Deadlines;
import io.tierlog.metadata.MetadataImage;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the matches of one regular expression current. Unless that is cheap, a worker matches the names, one step at a time,
 * so that an expensive expression delays neither the shard nor other expressions for long. Owned by the shard.
 */
final class PatternResolver {
    /** Instructions times topics. With the longest names, that is one step of {@link PatternResolution}. */
    private static final long MAX_INLINE_COST = 8_000;

    private static final long POLL_INTERVAL_MS = 5;

    private final TopicPattern pattern;
    private final Worker worker;

    /** Unlike a completion callback, it ends with the partition's state. */
    private final Deadline poll;

    private @Nullable PatternResolution completed;
    private @Nullable PatternResolution running;
    private CompletableFuture<Boolean> step = CompletableFuture.completedFuture(true);

    PatternResolver(TopicPattern pattern, Worker worker, Deadlines deadlines) {
        this.pattern = pattern;
        this.worker = worker;
        this.poll = deadlines.createDeadline(this::pollStep);
    }

    /** Returns the latest result, which may be for an earlier image, or null if there is none yet. */
    @Nullable
    PatternResolution resolvePattern(MetadataImage image, Predicate<String> topicFilter) {
        if (running == null && (completed == null || !completed.isCurrent(image))) {
            PatternResolution resolution = new PatternResolution(pattern, image, topicFilter, completed);
            if ((long) image.topicIdsByName().size() * pattern.getInstructionCount() <= MAX_INLINE_COST
                    && resolution.runStep()) {
                completed = resolution;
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
    }

    private void submitStep(PatternResolution resolution) {
        step = worker.submit(resolution::runStep);
        poll.setTimeout(POLL_INTERVAL_MS);
    }

    private void pollStep() {
        if (!step.isDone()) {
            poll.setTimeout(POLL_INTERVAL_MS);
        } else if (step.resultNow()) {
            completed = running;
            running = null;
        } else if (running != null) {
            submitStep(running);
        }
    }
}
