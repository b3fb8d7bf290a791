package io.tierlog.metadata;

/** The values of {@code retention.ms} and {@code retention.bytes} that remove records; -1 means unlimited. */
public record RetentionLimits(long retentionMs, long retentionBytes) {
    public static RetentionLimits fromConfig(TopicConfig config) {
        return new RetentionLimits(config.retentionMs(), config.retentionBytes());
    }

    /** Returns whether a segment of {@code ageMs}, which {@code retainedBytes} follow, has expired. */
    public boolean allowsRemoval(long ageMs, long retainedBytes) {
        return (retentionMs >= 0 && ageMs >= retentionMs) || (retentionBytes >= 0 && retainedBytes >= retentionBytes);
    }

    /** Returns whether one of these limits is below that of {@code other}. */
    public boolean isLowerThan(RetentionLimits other) {
        return !computeMaximum(other).equals(this);
    }

    /** Returns the higher value of each limit. */
    public RetentionLimits computeMaximum(RetentionLimits other) {
        return new RetentionLimits(
                selectHigherLimit(retentionMs, other.retentionMs),
                selectHigherLimit(retentionBytes, other.retentionBytes));
    }

    private static long selectHigherLimit(long first, long second) {
        return first < 0 || (second >= 0 && first >= second) ? first : second;
    }
}
