package io.tierlog.benchmark.load;

import io.tierlog.benchmark.measure.LoadResult;
import io.tierlog.benchmark.measure.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Open-loop, verified load on any cluster that speaks the Kafka protocol.
 *
 * <pre>{@code
 * LoadConfig config = new LoadConfig(bootstrapServers, Workload.GATEWAY).setPartitionCount(12).setRate(2000);
 * try (LoadGenerator load = LoadGenerator.start(config)) {
 *     load.waitForDeliveries(1000, timeout);
 *     // Inject faults, and repair them.
 *     LoadResult result = load.stop().requireVerified();
 * }
 * }</pre>
 *
 * One thread controls a generator; the getters are thread-safe.
 */
public final class LoadGenerator implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration THREAD_STOP_TIMEOUT = Duration.ofSeconds(5);

    private final LoadContext context;
    private final TopicAdmin admin;
    private final List<Thread> consumerThreads = new ArrayList<>();
    private final List<Thread> samplerThreads = new ArrayList<>();
    private @Nullable Producers producers;
    private int firstSecond;
    private Duration connectTime = Duration.ZERO;

    private LoadGenerator(LoadConfig config) {
        config.validateParameters();
        context = new LoadContext(config);
        admin = new TopicAdmin(config);
    }

    /** Creates the topic if necessary, connects the clients and starts sending at the configured rate. */
    public static LoadGenerator start(LoadConfig config) throws InterruptedException {
        LoadGenerator generator = connect(config);
        generator.setRate(config.getRate());
        return generator;
    }

    /** Like {@link #start}, but sends nothing until {@link #setRate} is called. */
    public static LoadGenerator connect(LoadConfig config) throws InterruptedException {
        LoadGenerator generator = new LoadGenerator(config);
        try {
            generator.startClients();
            return generator;
        } catch (RuntimeException | InterruptedException e) {
            generator.close();
            throw e;
        }
    }

    private void startClients() throws InterruptedException {
        LoadConfig config = context.config;
        admin.createTopic(
                config.getTopic(), config.getPartitionCount(), config.getReplicationFactor(), config.getTopicConfig());
        GeneratorShare share = GeneratorShare.selectShare(config, admin);
        Map<TopicPartition, Long> startOffsets =
                admin.waitForOffsets(share.listPartitions(), OffsetSpec.latest(), config.getDrainTimeout());
        List<LiveConsumer> consumers = startConsumers(startOffsets);
        long connectStartNanos = System.nanoTime();
        Producers started = share.startProducers(context);
        producers = started;
        BooleanSupplier isReady = () -> started.isReady() && consumers.stream().allMatch(LiveConsumer::isReady);
        if (!waitUntil(() -> isReady.getAsBoolean() || !getViolations().isEmpty(), config.getDrainTimeout())
                || !getViolations().isEmpty()) {
            throw new IllegalStateException("The clients did not connect: timeout=%s, failures=%s"
                    .formatted(config.getDrainTimeout(), getViolations()));
        }
        connectTime = Duration.ofNanos(System.nanoTime() - connectStartNanos);
        samplerThreads.add(
                context.violations.startThread("load-cpu-sampler", () -> LoadSampler.sampleCpuTime(context.timeline)));
        samplerThreads.add(context.violations.startThread(
                "load-upload-sampler", () -> LoadSampler.sampleUploadLag(context, admin, started, startOffsets)));
        firstSecond = context.timeline.getCurrentSecond();
    }

    private List<LiveConsumer> startConsumers(Map<TopicPartition, Long> startOffsets) {
        Map<Integer, Map<TopicPartition, Long>> assignments = startOffsets.entrySet().stream()
                .collect(Collectors.groupingBy(
                        entry -> entry.getKey().partition() % context.config.getConsumerCount(),
                        Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
        List<LiveConsumer> consumers = new ArrayList<>();
        for (int setIndex = 0; setIndex < context.config.getConsumerSetCount(); setIndex++) {
            for (Map<TopicPartition, Long> assignment : assignments.values()) {
                LiveConsumer consumer = new LiveConsumer(context, setIndex, assignment);
                consumerThreads.add(context.violations.startThread("load-consumer-" + consumers.size(), consumer));
                consumers.add(consumer);
            }
        }
        return consumers;
    }

    /** Changes the rate, or resumes after {@link #drainRecords}. {@code rate} is that of all generators together. */
    public void setRate(double rate) {
        LoadConfig.requireRange(
                "rate",
                rate,
                0.001,
                context.config.hasFleetConnections() ? Double.MAX_VALUE : Double.POSITIVE_INFINITY);
        LoadContext.Phase phase = context.phase;
        long startNanos = phase.endNanos() == Long.MAX_VALUE ? phase.startNanos() : context.timeline.getNanos();
        context.phase = new LoadContext.Phase(rate, startNanos, Long.MAX_VALUE, false);
    }

    /** Returns the time from the start of the first producer until every producer was ready to send. */
    public Duration getConnectTime() {
        return connectTime;
    }

    public long getAcknowledgedCount() {
        return context.acknowledgedCount.sum();
    }

    /** Returns the mean, over the consumer sets, of the number of records read. */
    public long getDeliveredCount() {
        return context.deliveredCount.sum() / context.config.getConsumerSetCount();
    }

    /** Returns the violations so far. Lost tails and offset disagreements are found by {@link #drainRecords}. */
    public List<String> getViolations() {
        return context.violations.getMessages();
    }

    public Timeline getTimeline() {
        return context.timeline;
    }

    /** Waits until {@code recordCount} more records are delivered, or throws {@link IllegalStateException}. */
    public void waitForDeliveries(long recordCount, Duration timeout) throws InterruptedException {
        long expectedCount = getDeliveredCount() + recordCount;
        if (!waitUntil(() -> getDeliveredCount() >= expectedCount, timeout)) {
            throw new IllegalStateException(
                    "deliveredCount=%d is below expectedCount=%d after timeout=%s; violations=%s"
                            .formatted(getDeliveredCount(), expectedCount, timeout, getViolations()));
        }
    }

    /**
     * Ends the arrivals, waits for the records in flight and compares the acknowledgements with the deliveries. Records
     * that are still unsent after {@code backlogTimeout} are discarded, and count with the time that they waited.
     */
    public void drainRecords(Duration backlogTimeout) throws InterruptedException {
        LoadContext.Phase phase = context.phase;
        long endNanos = Math.min(phase.endNanos(), context.timeline.getNanos());
        context.phase = new LoadContext.Phase(phase.rate(), phase.startNanos(), endNanos, false);
        if (!waitUntil(context::isDrained, backlogTimeout)) {
            context.phase = new LoadContext.Phase(phase.rate(), phase.startNanos(), endNanos, true);
            if (!waitUntil(context::isDrained, context.config.getDrainTimeout())) {
                context.violations.add(
                        "Records are outstanding after drainTimeout=%s: scheduledCount=%d, abandonedCount=%d, acknowledgedCount=%d, deliveredCount=%d"
                                .formatted(
                                        context.config.getDrainTimeout(),
                                        context.scheduledCount.sum(),
                                        context.abandonedCount.sum(),
                                        getAcknowledgedCount(),
                                        getDeliveredCount()));
            }
        }
        context.verifier.compareDigests();
    }

    /** Drains the records, closes the clients and returns the result of the whole run. The cluster must be available. */
    public LoadResult stop() throws InterruptedException {
        drainRecords(context.config.getDrainTimeout().dividedBy(4));
        int endSecond = context.timeline.getCurrentSecond() + 1;
        close();
        return context.timeline.getResult(firstSecond, endSecond, getViolations());
    }

    /** Closes the clients without verification. Idempotent. */
    @Override
    public void close() {
        if (context.closed) {
            return;
        }
        context.closed = true;
        samplerThreads.forEach(Thread::interrupt);
        if (producers != null) {
            producers.close();
        }
        admin.close();
        try {
            for (Thread thread : consumerThreads) {
                thread.join(THREAD_STOP_TIMEOUT);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static boolean waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }
}
