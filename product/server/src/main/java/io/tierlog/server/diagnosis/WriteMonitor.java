package io.tierlog.server.diagnosis;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.server.diagnosis.Period.Durations;
import io.tierlog.server.network.LimitedProducer;
import io.tierlog.tiering.tail.TailUploader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Feeds {@link WriteDiagnosis} with one broker's measurements, and exports its result. Thread-safe; it samples on one event loop. */
public final class WriteMonitor {
    private static final Duration PERIOD = Duration.ofSeconds(5);
    private static final int PERIOD_COUNT = 5;

    private final int brokerId;
    private final Metrics metrics;
    private final TailUploader uploader;
    private final Supplier<MetadataImage> imageSource;
    private final Map<String, Durations> totals = new HashMap<>();
    private final ArrayDeque<Period> periods = new ArrayDeque<>();
    private volatile List<Slowdown> slowdowns = List.of();

    public WriteMonitor(int brokerId, Metrics metrics, TailUploader uploader, Supplier<MetadataImage> imageSource) {
        this.brokerId = brokerId;
        this.metrics = metrics;
        this.uploader = uploader;
        this.imageSource = imageSource;
        metrics.registerFamily(
                "slow_writes",
                "1 for each cause of slow or blocked writes that 'tierlog status' reports",
                Metrics.Type.GAUGE,
                this::listSeries);
    }

    /** Samples on {@code loop}. {@code producerSource} returns the producers that were limited since its previous call. */
    public void start(EventLoop loop, Supplier<List<LimitedProducer>> producerSource) {
        loop.schedule(PERIOD, () -> {
            takeSample(producerSource.get());
            start(loop, producerSource);
        });
    }

    public List<Slowdown> getSlowdowns() {
        return slowdowns;
    }

    private void takeSample(List<LimitedProducer> producers) {
        Map<String, Durations> growth = new HashMap<>();
        for (Metrics.HistogramMetric metric : metrics.getHistograms()) {
            String name = metric.name() + metric.formatLabels();
            Durations total = Durations.fromHistogram(metric.histogram());
            growth.put(name, total.addScaled(totals.getOrDefault(name, Durations.EMPTY), -1));
            totals.put(name, total);
        }
        periods.addLast(new Period(growth));
        if (periods.size() > PERIOD_COUNT) {
            periods.removeFirst();
        }
        boolean reliesOnStore = imageSource.get().hasRemoteAcknowledgements();
        slowdowns = WriteDiagnosis.findSlowdowns(new WriteDiagnosis.Input(
                brokerId,
                List.copyOf(periods),
                reliesOnStore && uploader.hasFoundIgnoredCondition(),
                reliesOnStore && uploader.blocksAcknowledgements(),
                producers));
    }

    private Map<String, Double> listSeries() {
        Map<String, Double> series = new TreeMap<>();
        for (Slowdown.Cause cause : Slowdown.Cause.values()) {
            series.put(formatCause(cause), 0.0);
        }
        for (Slowdown slowdown : slowdowns) {
            Integer followerId = slowdown.followerId();
            series.put(
                    formatCause(slowdown.cause())
                            + (followerId == null ? "" : "," + Metrics.formatLabel("follower", followerId.toString())),
                    1.0);
        }
        return series;
    }

    private static String formatCause(Slowdown.Cause cause) {
        return Metrics.formatLabel("cause", cause.name().toLowerCase(Locale.ROOT));
    }
}
