package io.tierlog.link;

import io.tierlog.metadata.Topic;
import java.util.List;

/**
 * The result of one attempt to promote or to reverse topics. The caller repeats the request until it is done.
 *
 * @param topics the names of the selected topics, once it is done
 * @param message what the attempt waits for; once it is done, a warning or nothing
 */
public record CutoverStep(Outcome outcome, List<String> topics, String message) {
    public enum Outcome {
        DONE,
        /** The copy needs more time. */
        COPYING,
        /** Clients are still active, or a cluster does not answer. */
        BLOCKED
    }

    static CutoverStep createDone(List<Topic> topics, String warning) {
        return new CutoverStep(
                Outcome.DONE, topics.stream().map(Topic::name).sorted().toList(), warning);
    }

    static CutoverStep createCopying(long remainingCount) {
        return new CutoverStep(Outcome.COPYING, List.of(), "%d offsets are not copied yet".formatted(remainingCount));
    }

    static CutoverStep createBlocked(String reason) {
        return new CutoverStep(Outcome.BLOCKED, List.of(), reason);
    }
}
