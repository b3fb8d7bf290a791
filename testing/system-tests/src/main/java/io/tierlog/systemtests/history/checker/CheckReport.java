package io.tierlog.systemtests.history.checker;

import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The violations in a history, and counters that show what the history exercised. */
public final class CheckReport {
    private static final int MAX_EXAMPLE_COUNT = 8;

    private final Map<ViolationKind, Long> violationCounts = new EnumMap<>(ViolationKind.class);
    private final Map<ViolationKind, List<String>> examples = new EnumMap<>(ViolationKind.class);
    private final SortedMap<String, Long> counters = new TreeMap<>();
    private Instant startTime = Instant.EPOCH;

    public Set<ViolationKind> getViolationKinds() {
        return violationCounts.keySet();
    }

    public long getCounter(String name) {
        return counters.getOrDefault(name, 0L);
    }

    public String formatText() {
        StringBuilder text = new StringBuilder();
        examples.forEach((kind, messages) -> {
            text.append("%s: %d%n".formatted(kind, violationCounts.get(kind)));
            messages.forEach(message -> text.append("  ").append(message).append('\n'));
        });
        counters.forEach((name, value) -> text.append(String.format(Locale.ROOT, "%,14d  %s%n", value, name)));
        long violationCount =
                violationCounts.values().stream().mapToLong(Long::longValue).sum();
        return text.append("Violations: ").append(violationCount).toString();
    }

    void setStartTime(Instant time) {
        startTime = time;
    }

    /** Examples carry the wall-clock time of {@code timeNanos}, for comparison with the nodes' logs. */
    void addViolation(ViolationKind kind, long timeNanos, String message) {
        if (violationCounts.merge(kind, 1L, Long::sum) <= MAX_EXAMPLE_COUNT) {
            examples.computeIfAbsent(kind, _ -> new ArrayList<>())
                    .add(startTime.plusMillis(TimeUnit.NANOSECONDS.toMillis(timeNanos)) + " " + message);
        }
    }

    void addCount(String name, long count) {
        counters.merge(name, count, Long::sum);
    }

    void updateMaximum(String name, long value) {
        counters.merge(name, value, Math::max);
    }
}
