package io.tierlog.server.diagnosis;

import io.tierlog.common.Histogram;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The growth of a broker's histograms in one period, by name and labels. */
record Period(Map<String, Durations> histograms) {
    /** The count of each bucket, and the sum of the durations. */
    record Durations(List<Long> bucketCounts, long sumNanos) {
        static final Durations EMPTY = new Durations(List.of(), 0);

        static Durations fromHistogram(Histogram histogram) {
            return new Durations(
                    Arrays.stream(histogram.getBucketCounts()).boxed().toList(), histogram.getSumNanos());
        }

        /** Returns these durations plus {@code factor} times {@code other}. */
        Durations addScaled(Durations other, int factor) {
            return new Durations(
                    IntStream.rangeClosed(0, Histogram.UPPER_BOUNDS.size())
                            .mapToObj(index -> getCount(index) + factor * other.getCount(index))
                            .toList(),
                    sumNanos + factor * other.sumNanos);
        }

        boolean isEmpty() {
            return bucketCounts.stream().allMatch(count -> count == 0);
        }

        long estimateQuantileMs(double quantile) {
            return Math.round(Histogram.estimateQuantileMs(
                    bucketCounts.stream().mapToLong(Long::longValue).toArray(), quantile));
        }

        private long getCount(int index) {
            return bucketCounts.isEmpty() ? 0 : bucketCounts.get(index);
        }
    }

    Durations getDurations(String name) {
        return histograms.getOrDefault(name, Durations.EMPTY);
    }
}
