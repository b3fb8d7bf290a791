package io.tierlog.coordinator.consumer;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.Topic;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;

/** A regular-expression subscription. RE2/J matches in linear time, and each topic name is matched only once. */
final class TopicPattern {
    private static final int MAX_LENGTH = 2048;
    private static final int INSTRUCTION_BYTES = 64;

    /** RE2/J expands counted repetitions without a limit, so that nested ones could exhaust the heap. */
    private static final long MAX_EXPANDED_LENGTH = 100_000;

    /** A counted repetition: what precedes it if that may contain others, its minimum and its maximum. */
    private static final Pattern REPETITION = Pattern.compile("(\\)|\\\\E)?\\{0*(\\d{1,9})(?:,0*(\\d{0,9}))?\\}");

    private final Pattern pattern;
    private Set<String> evaluatedNames = Set.of();
    private Set<String> matchingNames = Set.of();

    TopicPattern(String regex) {
        if (regex.length() > MAX_LENGTH || estimateExpandedLength(regex) > MAX_EXPANDED_LENGTH) {
            throw new RequestException(
                    Errors.INVALID_REGULAR_EXPRESSION,
                    "The regular expression exceeds %d characters, or %d with its repetitions expanded"
                            .formatted(MAX_LENGTH, MAX_EXPANDED_LENGTH));
        }
        try {
            pattern = Pattern.compile(regex);
        } catch (PatternSyntaxException e) {
            throw new RequestException(
                    Errors.INVALID_REGULAR_EXPRESSION, "regex=%s is invalid: %s".formatted(regex, e.getDescription()));
        }
    }

    /** Returns an upper bound of the heap that the compiled expression takes. */
    long estimateBytes() {
        return (long) (estimateExpandedLength(pattern.pattern()) * INSTRUCTION_BYTES);
    }

    /** Returns those of the immutable {@code topicNames} that match as a whole, except the offsets topic. */
    Set<String> findMatches(Set<String> topicNames) {
        matchingNames = topicNames.stream()
                .filter(name -> evaluatedNames.contains(name) ? matchingNames.contains(name) : pattern.matches(name))
                .filter(name -> !name.equals(Topic.OFFSETS_TOPIC_NAME))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        evaluatedNames = topicNames;
        return matchingNames;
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
