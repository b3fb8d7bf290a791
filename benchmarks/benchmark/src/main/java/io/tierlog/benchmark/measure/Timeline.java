package io.tierlog.benchmark.measure;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;

/**
 * The generator's clock, and its measurements for each second. A latency belongs to the second of the record's
 * scheduled send time, and throughput to the second of delivery. Ranges of seconds are [start, end). Thread-safe.
 */
public final class Timeline {
    public static final long NANOS_PER_SECOND = 1_000_000_000L;
    private static final int INTERVAL_SECONDS = 10;

    private static final class Second {
        final AbstractHistogram latency = new IntCountsHistogram(Latency.MAX_MICROS, Latency.SIGNIFICANT_DIGITS);
        final AbstractHistogram acknowledgementLatency =
                new IntCountsHistogram(Latency.MAX_MICROS, Latency.SIGNIFICANT_DIGITS);
        final AbstractHistogram schedulingLag = new IntCountsHistogram(Latency.MAX_MICROS, Latency.SIGNIFICANT_DIGITS);
        final List<UploadLag.Sample> uploadSamples = new ArrayList<>();
        long deliveredCount;
        long deliveredBytes;
        long unsentCount;
        long gapNanos;
        long cpuNanos;
    }

    private final long originNanos = System.nanoTime();
    private final List<Second> seconds = new ArrayList<>();
    private final int consumerSetCount;
    private final long segmentBytes;

    public Timeline(int consumerSetCount, long segmentBytes) {
        this.consumerSetCount = consumerSetCount;
        this.segmentBytes = segmentBytes;
    }

    public long getNanos() {
        return System.nanoTime() - originNanos;
    }

    public int getCurrentSecond() {
        return (int) (getNanos() / NANOS_PER_SECOND);
    }

    public void waitUntilSecond(int second) throws InterruptedException {
        waitUntilNanos(second * NANOS_PER_SECOND);
    }

    public void waitUntilNanos(long nanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(nanos - getNanos());
    }

    /** Records the result of one {@code poll}. */
    public synchronized void recordDeliveries(
            long deliveryNanos, LongList scheduledNanos, long byteCount, long gapNanos) {
        for (int index = 0; index < scheduledNanos.size(); index++) {
            long scheduled = scheduledNanos.getLong(index);
            getSecondAt(scheduled).latency.recordValue(convertToMicros(deliveryNanos - scheduled));
        }
        Second second = getSecondAt(deliveryNanos);
        second.deliveredCount += scheduledNanos.size();
        second.deliveredBytes += byteCount;
        second.gapNanos = Math.max(second.gapNanos, gapNanos);
    }

    public synchronized void recordAcknowledgement(long scheduledNanos, long acknowledgementNanos) {
        getSecondAt(scheduledNanos)
                .acknowledgementLatency
                .recordValue(convertToMicros(acknowledgementNanos - scheduledNanos));
    }

    public synchronized void recordUnsent(long scheduledNanos, long waitedNanos) {
        Second second = getSecondAt(scheduledNanos);
        second.latency.recordValueWithCount(convertToMicros(waitedNanos), consumerSetCount);
        second.acknowledgementLatency.recordValue(convertToMicros(waitedNanos));
        second.unsentCount++;
    }

    public synchronized void recordSchedulingLag(long scheduledNanos, long lagNanos) {
        getSecondAt(scheduledNanos).schedulingLag.recordValue(convertToMicros(lagNanos));
    }

    public synchronized void recordCpuTime(int second, long cpuNanos) {
        getSecond(second).cpuNanos += cpuNanos;
    }

    public synchronized void recordUploadSample(UploadLag.Sample sample) {
        getSecondAt(getNanos()).uploadSamples.add(sample);
    }

    public Latency getLatency(int startSecond, int endSecond) {
        return mergeHistograms(startSecond, endSecond, second -> second.latency);
    }

    /** Returns the latency of consecutive periods of {@code periodSeconds}. The last one may be shorter. */
    public List<Latency> getLatencies(int startSecond, int endSecond, int periodSeconds) {
        return IntStream.iterate(startSecond, start -> start < endSecond, start -> start + periodSeconds)
                .mapToObj(start -> getLatency(start, Math.min(endSecond, start + periodSeconds)))
                .toList();
    }

    /** The gap includes deliveries after {@code endSecond}, because a gap is known only when it ends. */
    public synchronized LoadResult getResult(int startSecond, int endSecond, List<String> violations) {
        List<Second> range = IntStream.range(startSecond, endSecond)
                .mapToObj(this::getSecond)
                .toList();
        double setSeconds = (double) range.size() * consumerSetCount;
        return new LoadResult(
                range.size(),
                range.stream().mapToLong(second -> second.deliveredCount).sum() / setSeconds,
                range.stream().mapToLong(second -> second.deliveredBytes).sum() / setSeconds / 1e6,
                range.stream().mapToLong(second -> second.unsentCount).sum(),
                getLatency(startSecond, endSecond),
                mergeHistograms(startSecond, endSecond, second -> second.acknowledgementLatency),
                getLatencies(startSecond, endSecond, INTERVAL_SECONDS),
                seconds.stream()
                                .skip(startSecond)
                                .mapToLong(second -> second.gapNanos)
                                .max()
                                .orElse(0)
                        / 1e6,
                mergeHistograms(startSecond, endSecond, second -> second.schedulingLag),
                range.stream().mapToLong(second -> second.cpuNanos).sum() / 1e9 / range.size(),
                UploadLag.summarizeSamples(
                        range.stream()
                                .flatMap(second -> second.uploadSamples.stream())
                                .toList(),
                        segmentBytes),
                violations);
    }

    private Latency mergeHistograms(int startSecond, int endSecond, Function<Second, AbstractHistogram> getHistogram) {
        Histogram merged = Latency.createHistogram();
        for (int second = startSecond; second < endSecond; second++) {
            synchronized (this) {
                merged.add(getHistogram.apply(getSecond(second)));
            }
        }
        return Latency.summarizeHistogram(merged);
    }

    private Second getSecondAt(long nanos) {
        return getSecond((int) (nanos / NANOS_PER_SECOND));
    }

    private Second getSecond(int index) {
        while (seconds.size() <= index) {
            seconds.add(new Second());
        }
        return seconds.get(index);
    }

    private static long convertToMicros(long nanos) {
        return Math.clamp(nanos / 1000, 0, Latency.MAX_MICROS);
    }
}
