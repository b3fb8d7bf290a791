package io.tierlog.benchmark.measure;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Percentiles in milliseconds, and the compressed histogram in microseconds (Base64), which makes them mergeable. */
public record Latency(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs, String histogram) {
    static final long MAX_MICROS = TimeUnit.HOURS.toMicros(1);
    static final int SIGNIFICANT_DIGITS = 2;

    static Histogram createHistogram() {
        return new Histogram(MAX_MICROS, SIGNIFICANT_DIGITS);
    }

    static Latency summarizeHistogram(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        byte[] encoded = new byte[histogram.encodeIntoCompressedByteBuffer(buffer)];
        buffer.get(0, encoded);
        return new Latency(
                histogram.getTotalCount(),
                histogram.getValueAtPercentile(50) / 1e3,
                histogram.getValueAtPercentile(99) / 1e3,
                histogram.getValueAtPercentile(99.9) / 1e3,
                histogram.getMaxValue() / 1e3,
                Base64.getEncoder().encodeToString(encoded));
    }

    public Latency mergeWith(Latency other) {
        Histogram merged = decodeHistogram();
        merged.add(other.decodeHistogram());
        return summarizeHistogram(merged);
    }

    /** Merges the elements with equal indexes. The lists may differ in size. */
    public static List<Latency> mergeLists(List<Latency> first, List<Latency> second) {
        if (first.size() < second.size()) {
            return mergeLists(second, first);
        }
        return IntStream.range(0, first.size())
                .mapToObj(index ->
                        index < second.size() ? first.get(index).mergeWith(second.get(index)) : first.get(index))
                .toList();
    }

    public long countAbove(double limitMs) {
        return count - decodeHistogram().getCountBetweenValues(0, (long) (limitMs * 1e3));
    }

    private Histogram decodeHistogram() {
        try {
            return Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(histogram)), MAX_MICROS);
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("histogram is not a compressed HdrHistogram", e);
        }
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT, "p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms", p50Ms, p99Ms, p999Ms, maxMs);
    }
}
