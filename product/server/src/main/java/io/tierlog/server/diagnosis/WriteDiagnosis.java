package io.tierlog.server.diagnosis;

import io.tierlog.common.ProduceStage;
import io.tierlog.common.Units;
import io.tierlog.objectstore.BucketCheck;
import io.tierlog.replication.leader.LastFollowerSampler;
import io.tierlog.server.diagnosis.Period.Durations;
import io.tierlog.server.diagnosis.Slowdown.Cause;
import io.tierlog.server.network.LimitedProducer;
import io.tierlog.tiering.schedule.UploadGate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the causes of slow writes from one broker's recent measurements, without I/O. See {@code journal/diagnosis.md}. */
final class WriteDiagnosis {
    /**
     * @param periods oldest first
     * @param ignoresConditions whether acknowledgements rely on a store that does not enforce conditional PUTs
     * @param hasBlockedUploads whether acknowledgements rely on a tail stream that makes no progress
     */
    record Input(
            int brokerId,
            List<Period> periods,
            boolean ignoresConditions,
            boolean hasBlockedUploads,
            List<LimitedProducer> producers) {}

    /** Durations are slow if one of their quantiles reaches its threshold. */
    private record Threshold(long medianMs, long p99Ms) implements Predicate<Durations> {
        @Override
        public boolean test(Durations durations) {
            return durations.estimateQuantileMs(0.5) >= medianMs || durations.estimateQuantileMs(0.99) >= p99Ms;
        }
    }

    static final String WAL_SYNC = "wal_sync_seconds";
    static final String RUN_QUEUE = "shard_run_queue_seconds";
    static final String STEAL = "cpu_steal_seconds";

    /** For the stages that live consumers wait for, whose target is a p99 of 50 ms. */
    private static final Threshold SLOW_COMMIT = new Threshold(30, 200);

    /** A small PUT to S3 has a median of about 30 ms, and a p99 of up to 200 ms. */
    private static final Threshold SLOW_PUT = new Threshold(150, 500);

    private static final Threshold SEVERE = new Threshold(Long.MAX_VALUE, 1_000);

    /** A shard that waits this long for a CPU in each second is starved. Its requests then wait in their sockets, where no stage counts them. */
    private static final long STARVED_MS = 500;

    /** A shorter wait is reported only beside a slow stage: a busy broker on shared CPUs can reach it and meet its target. */
    private static final long CONTENDED_MS = 200;

    /** A follower that is rarely the last one has only slow samples, so it needs this share of the time that commits wait. */
    private static final double MIN_FOLLOWER_SHARE = 0.2;

    private static final int MAX_PRODUCER_COUNT = 3;

    private final Input input;
    private final String brokerName;
    private final List<Slowdown> slowdowns = new ArrayList<>();

    private WriteDiagnosis(Input input) {
        this.input = input;
        this.brokerName = "Broker " + input.brokerId();
    }

    static List<Slowdown> findSlowdowns(Input input) {
        WriteDiagnosis diagnosis = new WriteDiagnosis(input);
        diagnosis.checkBlockedWrites();
        boolean waitsInRunQueue = diagnosis.checkCpu(
                Cause.CPU,
                RUN_QUEUE,
                "its shards wait for a CPU",
                "Give the broker more CPUs, raise its CPU quota, or move other programs off its CPUs.");
        boolean waitsForHypervisor = diagnosis.checkCpu(
                Cause.STEAL,
                STEAL,
                "the hypervisor withholds its CPUs",
                "Move the broker to a less loaded host, or to dedicated CPUs.");
        boolean lacksCpu = waitsInRunQueue || waitsForHypervisor;
        diagnosis.checkStore(lacksCpu);
        // Without CPU time, a broker measures each of these as slow.
        if (!lacksCpu) {
            diagnosis.checkCommits();
        }
        diagnosis.checkProducers();
        return List.copyOf(diagnosis.slowdowns);
    }

    private void checkBlockedWrites() {
        if (input.ignoresConditions()) {
            slowdowns.add(new Slowdown(
                    Cause.CONDITIONAL_PUT,
                    null,
                    true,
                    brokerName + " refuses writes with acks=all: the store does not enforce If-None-Match on PUT",
                    BucketCheck.CONDITIONAL_WRITE_ADVICE));
        } else if (input.hasBlockedUploads()) {
            slowdowns.add(
                    new Slowdown(
                            Cause.BLOCKED_UPLOADS,
                            null,
                            true,
                            brokerName
                                    + " acknowledges no write with acks=all: the store has confirmed none of its tail objects for over 5 s",
                            "Check the store, the network to it and the controllers. Topics with remote.ack.enable=false accept writes meanwhile."));
        }
    }

    private boolean checkCpu(Cause cause, String name, String reason, String action) {
        List<String> commitStages =
                List.of(ProduceStage.APPEND.formatSeriesName(), ProduceStage.REPLICATION.formatSeriesName());
        long thresholdMs = commitStages.stream().anyMatch(stage -> isLasting(selectHistogram(stage), SLOW_COMMIT))
                ? CONTENDED_MS
                : STARVED_MS;
        // Each shard or CPU has its own samples, and a few starved ones delay most requests.
        if (!isLasting(selectHistogram(name), durations -> durations.estimateQuantileMs(0.75) >= thresholdMs)) {
            return false;
        }
        slowdowns.add(new Slowdown(
                cause,
                null,
                commitStages.stream().anyMatch(stage -> isLasting(selectHistogram(stage), SEVERE)),
                "%s lacks CPU time: %s for %d ms of each second"
                        .formatted(
                                brokerName,
                                reason,
                                sumPeriods(selectHistogram(name)).estimateQuantileMs(0.75)),
                action));
        return true;
    }

    private void checkStore(boolean lacksCpu) {
        Function<Period, Durations> waits = selectHistogram(ProduceStage.PUT_WAIT.formatSeriesName());
        // Only a tail object that an acknowledgement waits for has a sample of that wait.
        Function<Period, Durations> puts = period -> waits.apply(period).isEmpty()
                ? Durations.EMPTY
                : period.getDurations(ProduceStage.PUT.formatSeriesName());
        boolean isStoreSlow = checkDurations(
                Cause.STORE,
                null,
                puts,
                lacksCpu ? SEVERE : SLOW_PUT,
                "waits for a slow store: the PUTs of its tail objects take",
                "Check the store's latency, its throttling (tierlog_store_throttled_total) and the bandwidth to it. Writes with acks=all wait for these PUTs, unless their topic has remote.ack.enable=false.");
        boolean isStoreLimited = checkDurations(
                Cause.STORE_BANDWIDTH,
                null,
                selectHistogram(UploadGate.ADMISSION_WAIT_METRIC),
                SLOW_COMMIT,
                "throttles its heaviest producers, because the store takes less than they offer: their requests wait for",
                "Give the store, or the network to it, more bandwidth, or compress the records. tierlog_store_tail_limit_bytes_per_second is what it takes.");
        if (!isStoreSlow && !isStoreLimited && !lacksCpu) {
            checkDurations(
                    Cause.PUT_WAIT,
                    null,
                    waits,
                    SLOW_PUT,
                    "starts its PUTs to the store late: writes wait for the next one for",
                    "Raise tail.max.puts.per.second if it is below the default, and check the store's errors and the bandwidth to it.");
        }
    }

    private void checkCommits() {
        boolean isDiskSlow = checkDurations(
                Cause.DISK,
                null,
                selectHistogram(WAL_SYNC),
                SLOW_COMMIT,
                "has a slow disk: its synced writes take",
                "Check the disk's latency and its limits of bandwidth and operations, or move partitions to other brokers.");
        input.periods().stream()
                .flatMap(period -> period.histograms().keySet().stream())
                .map(LastFollowerSampler::parseFollowerId)
                .filter(Objects::nonNull)
                .distinct()
                .sorted()
                .forEach(this::checkFollower);
        if (!isDiskSlow) {
            checkDurations(
                    Cause.APPEND,
                    null,
                    selectHistogram(ProduceStage.APPEND.formatSeriesName()),
                    SLOW_COMMIT,
                    "appends slowly: batches wait for their shard for",
                    "Its shards are overloaded. Give it more CPUs, run 'tierlog rebalance', or have the producers send larger batches.");
        }
    }

    private void checkFollower(int followerId) {
        Function<Period, Durations> waits = selectHistogram(LastFollowerSampler.formatSeriesName(followerId));
        List<Period> periods = input.periods();
        Period latest = periods.stream()
                .filter(period -> sumFollowerNanos(period) > 0)
                .reduce((_, later) -> later)
                .orElse(periods.getLast());
        // A follower that has left the ISR has no newer sample that would end its report.
        if (!waits.apply(latest).isEmpty()
                && sumPeriods(waits).sumNanos()
                        >= MIN_FOLLOWER_SHARE
                                * periods.stream()
                                        .mapToLong(WriteDiagnosis::sumFollowerNanos)
                                        .sum()) {
            checkDurations(
                    Cause.FOLLOWER,
                    followerId,
                    waits,
                    SLOW_COMMIT,
                    "waits for a slow follower, broker %d: the commits that wait for it take".formatted(followerId),
                    "Check the follower's disk, CPUs and network. If all followers of one broker are named, check that broker's network; if many brokers are, the cluster is overloaded.");
        }
    }

    private static long sumFollowerNanos(Period period) {
        return period.histograms().entrySet().stream()
                .filter(entry -> LastFollowerSampler.parseFollowerId(entry.getKey()) != null)
                .mapToLong(entry -> entry.getValue().sumNanos())
                .sum();
    }

    /** A record waits up to one round trip for a free request in any busy producer, so only a longer wait shows a backlog. */
    private void checkProducers() {
        // A producer that the broker throttles has a backlog with any window.
        if (slowdowns.stream().anyMatch(slowdown -> slowdown.cause() == Cause.STORE_BANDWIDTH)) {
            return;
        }
        long roundTripMs = Stream.of(ProduceStage.values())
                .mapToLong(stage ->
                        sumPeriods(selectHistogram(stage.formatSeriesName())).estimateQuantileMs(0.9))
                .sum();
        input.producers().stream()
                .filter(producer -> producer.recordAgeMs() >= 2 * roundTripMs)
                .sorted(Comparator.comparingLong(LimitedProducer::recordAgeMs).reversed())
                .limit(MAX_PRODUCER_COUNT)
                .forEach(producer -> slowdowns.add(new Slowdown(
                        Cause.PRODUCER_WINDOW,
                        null,
                        false,
                        "The producer '%s' at %s is limited by its own window: its records wait %s before it sends them to broker %d, with %d in flight and batches of up to %s"
                                .formatted(
                                        producer.clientId(),
                                        producer.host(),
                                        formatLatency(producer.recordAgeMs()),
                                        input.brokerId(),
                                        producer.windowSize(),
                                        Units.formatBytes(producer.largestBatchBytes())),
                        selectAdvice(producer) + " See docs/migration.md.")));
    }

    private static String selectAdvice(LimitedProducer producer) {
        if (producer.windowSize() < LimitedProducer.MAX_WINDOW_SIZE) {
            return "Set its max.in.flight.requests.per.connection=5, which keeps the order with enable.idempotence=true.";
        }
        if (!producer.isLibrdkafka()) {
            return producer.largestBatchBytes() > 512 << 10
                    ? "Spread its records over more partitions or producers, or raise its batch.size and max.request.size together with the topic's max.message.bytes."
                    : "Raise its batch.size to %d, together with a buffer.memory of six batches for each partition."
                            .formatted(producer.largestBatchBytes() > 128 << 10 ? 1 << 20 : 256 << 10);
        }
        return producer.largestBatchBytes() >= 512 << 10
                ? "Raise its batch.size, batch.num.messages and message.max.bytes, together with the topic's max.message.bytes."
                : "librdkafka sends one partition per request. Set enable.idempotence=false with a higher max.in.flight, or write to fewer partitions from each producer.";
    }

    private boolean checkDurations(
            Cause cause,
            @Nullable Integer followerId,
            Function<Period, Durations> source,
            Threshold threshold,
            String summary,
            String action) {
        if (!isLasting(source, threshold)) {
            return false;
        }
        Durations total =
                sumPeriods(source.andThen(durations -> threshold.test(durations) ? durations : Durations.EMPTY));
        slowdowns.add(new Slowdown(
                cause,
                followerId,
                isLasting(source, SEVERE),
                "%s %s %s (p50) and %s (p99)"
                        .formatted(
                                brokerName,
                                summary,
                                formatLatency(total.estimateQuantileMs(0.5)),
                                formatLatency(total.estimateQuantileMs(0.99))),
                action));
        return true;
    }

    /** Returns whether {@code condition} holds in the latest of the periods with samples, in most of them, and in at least two. */
    private boolean isLasting(Function<Period, Durations> source, Predicate<Durations> condition) {
        List<Durations> samples = input.periods().stream()
                .map(source)
                .filter(durations -> !durations.isEmpty())
                .toList();
        long matchCount = samples.stream().filter(condition).count();
        return matchCount >= 2 && 2 * matchCount > samples.size() && condition.test(samples.getLast());
    }

    private Durations sumPeriods(Function<Period, Durations> source) {
        return input.periods().stream()
                .map(source)
                .reduce(Durations.EMPTY, (sum, durations) -> sum.addScaled(durations, 1));
    }

    private static Function<Period, Durations> selectHistogram(String name) {
        return period -> period.getDurations(name);
    }

    private static String formatLatency(long latencyMs) {
        return latencyMs < 10_000 ? latencyMs + " ms" : "at least " + Units.formatDuration(latencyMs);
    }
}
