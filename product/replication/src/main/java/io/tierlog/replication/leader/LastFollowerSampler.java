package io.tierlog.replication.leader;

import io.tierlog.common.Histogram;
import io.tierlog.common.Metrics;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Times one commit at a time, and attributes it to the follower whose sync it waited for last. Owned by the shard's event loop. */
public final class LastFollowerSampler {
    /** For a commit that waited last for the leader's disk, or for a change of the ISR. */
    static final int NO_FOLLOWER = -1;

    private static final String METRIC_NAME = "replication_last_follower_seconds";
    private static final Pattern SERIES_PATTERN = Pattern.compile(METRIC_NAME + "\\{follower=\"(\\d+)\"}");

    /** The sampled batch may never be committed by this leader. */
    private static final long SAMPLE_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

    private final Clock clock;
    private final Metrics metrics;
    private final Map<Integer, Histogram> histogramsByFollowerId = new HashMap<>();
    private @Nullable PartitionId sampledPartitionId;
    private long sampledEndOffset;
    private long sampleStartNanos;

    LastFollowerSampler(Clock clock, Metrics metrics) {
        this.clock = clock;
        this.metrics = metrics;
    }

    /** Returns the name of a follower's histogram with its label. */
    public static String formatSeriesName(int followerId) {
        return METRIC_NAME + "{" + formatLabel(followerId) + "}";
    }

    /** The inverse of {@link #formatSeriesName}; returns null for any other histogram. */
    public static @Nullable Integer parseFollowerId(String seriesName) {
        Matcher matcher = SERIES_PATTERN.matcher(seriesName);
        return matcher.matches() ? Integer.valueOf(matcher.group(1)) : null;
    }

    void recordAppend(PartitionId partitionId, long endOffset) {
        if (sampledPartitionId == null) {
            sampledPartitionId = partitionId;
            sampledEndOffset = endOffset;
            sampleStartNanos = clock.getMonotonicNanos();
        }
    }

    void recordCommit(PartitionId partitionId, long highWatermark, int lastFollowerId) {
        if (highWatermark < sampledEndOffset || !partitionId.equals(sampledPartitionId)) {
            return;
        }
        sampledPartitionId = null;
        if (lastFollowerId != NO_FOLLOWER) {
            histogramsByFollowerId
                    .computeIfAbsent(
                            lastFollowerId,
                            followerId -> metrics.createHistogram(
                                    METRIC_NAME,
                                    formatLabel(followerId),
                                    "Duration of a sample of the commits that waited last for this follower"))
                    .recordDuration(clock.getMonotonicNanos() - sampleStartNanos);
        }
    }

    void onTick() {
        if (sampledPartitionId != null && clock.getMonotonicNanos() - sampleStartNanos > SAMPLE_TIMEOUT_NANOS) {
            sampledPartitionId = null;
        }
    }

    private static String formatLabel(int followerId) {
        return Metrics.formatLabel("follower", Integer.toString(followerId));
    }
}
