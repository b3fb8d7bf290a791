package io.tierlog.coordinator.consumer;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.tierlog.common.RequestException;
import org.apache.kafka.common.protocol.Errors;

/** A regular-expression subscription, which RE2/J matches in linear time. Thread-safe. */
public final class TopicPattern {
    private static final int MAX_LENGTH = 2048;
    private static final int INSTRUCTION_BYTES = 256;

    /** The matcher recurses once for each instruction that consumes no character, and its time grows with their number. */
    private static final int MAX_INSTRUCTION_COUNT = 1250;

    /** RE2/J expands counted repetitions without a limit, so that nested ones could exhaust the heap. */
    private static final long MAX_EXPANDED_LENGTH = 100_000;

    /** A counted repetition: what precedes it if that may contain others, its minimum and its maximum. */
    private static final Pattern REPETITION = Pattern.compile("(\\)|\\\\E)?\\{0*(\\d{1,9})(?:,0*(\\d{0,9}))?\\}");

    private final Pattern pattern;

    /** A limit is reported as INVALID_REQUEST, because librdkafka 2.14 hides INVALID_REGULAR_EXPRESSION from the application. */
    public TopicPattern(String regex) {
        if (regex.length() > MAX_LENGTH || estimateExpandedLength(regex) > MAX_EXPANDED_LENGTH) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "The regular expression exceeds %d characters, or %d with its repetitions expanded"
                            .formatted(MAX_LENGTH, MAX_EXPANDED_LENGTH));
        }
        try {
            pattern = Pattern.compile(regex);
        } catch (PatternSyntaxException e) {
            throw new RequestException(
                    Errors.INVALID_REGULAR_EXPRESSION, "regex=%s is invalid: %s".formatted(regex, e.getDescription()));
        }
        if (getInstructionCount() > MAX_INSTRUCTION_COUNT) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "The regular expression compiles to instructionCount=%d, above the limit of %d; use fewer counted repetitions"
                            .formatted(getInstructionCount(), MAX_INSTRUCTION_COUNT));
        }
    }

    int getInstructionCount() {
        return pattern.programSize();
    }

    /** Returns an upper bound of the heap that the compiled expression and its matcher take. */
    long estimateBytes() {
        return (long) getInstructionCount() * INSTRUCTION_BYTES;
    }

    /** Returns whether {@code topicName} matches as a whole. */
    public boolean matchesName(String topicName) {
        return pattern.matches(topicName);
    }

    /** Returns an upper bound, which assumes that all repeated groups are nested. */
    private static double estimateExpandedLength(String regex) {
        double groupFactor = 1;
        int maxAtomCount = 1;
        for (var matcher = REPETITION.matcher(regex); matcher.find(); ) {
            String maximum = matcher.group(3);
            int count =
                    Math.max(1, Integer.parseInt(maximum == null || maximum.isEmpty() ? matcher.group(2) : maximum));
            if (matcher.group(1) != null) {
                groupFactor *= count;
            } else {
                maxAtomCount = Math.max(maxAtomCount, count);
            }
        }
        return groupFactor * maxAtomCount * regex.length();
    }
}
