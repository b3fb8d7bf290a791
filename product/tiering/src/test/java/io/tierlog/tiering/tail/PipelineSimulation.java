package io.tierlog.tiering.tail;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.objectformat.TailPosition;
import io.tierlog.tiering.schedule.UploadScheduler;
import io.tierlog.tiering.tail.PutWindow.Attempt;
import io.tierlog.tiering.tail.PutWindow.NextObject;
import io.tierlog.tiering.tail.StreamPipeline.StreamStatus;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;

/** Runs a {@link StreamPipeline} in virtual time, between a model of the shards and one of the store, and checks its rules at each action. */
final class PipelineSimulation {
    static final long MAX_OBJECT_BYTES = 32 << 20;

    /** The index of a broker that leads 67 partitions. */
    static final int INDEX_BYTES = 6_000;

    private static final double COLLECTION_MS = 2;

    private record Commit(long timeNanos, int sizeBytes, Runnable onConfirmed) {}

    private record StartedObject(TailPosition position, int sizeBytes, List<Commit> commits) {}

    final SplittableRandom random;
    final LongArrayList latenciesNanos = new LongArrayList();
    final LongArrayList putTimesNanos = new LongArrayList();
    DoubleSupplier latencyMs = () -> 30;
    BooleanSupplier failsPut = () -> false;

    final VirtualLink link;
    final UploadScheduler scheduler;
    double connectionBytesPerSecond = 80e6;
    double diskPressure;

    /** The sizes of commits are compressed ones. */
    int compressionRatio = 1;

    boolean acknowledgementsWait = true;
    long committedBytes;
    long sentBytes;
    long redundantBytes;
    int maxUnconfirmedCount;
    int indexBytes = INDEX_BYTES;

    private final StreamPipeline pipeline;

    /** The commits of a partition with little traffic. */
    private final ArrayDeque<Commit> smallPartitionCommits = new ArrayDeque<>();

    private final ArrayDeque<Commit> uncollectedCommits = new ArrayDeque<>();
    private final List<StartedObject> objects = new ArrayList<>();
    private final BitSet storedKeys = new BitSet();
    private List<Commit> pendingCommits = new ArrayList<>();
    private long timerNanos = Long.MAX_VALUE;
    private int confirmedCount;
    private int unconfirmedCommitCount;

    PipelineSimulation(long seed, int maxPutsPerSecond) {
        this(seed, maxPutsPerSecond, new VirtualLink());
    }

    PipelineSimulation(long seed, int maxPutsPerSecond, VirtualLink link) {
        this.link = link;
        this.scheduler = new UploadScheduler(() -> diskPressure, () -> link.nowNanos / 1_000_000);
        this.random = new SplittableRandom(seed);
        this.pipeline = new StreamPipeline(MAX_OBJECT_BYTES, maxPutsPerSecond, scheduler, random.split());
    }

    /** Draws log-normal latencies; {@code commonShare} of their variance is the same for 250 ms. */
    void setLogNormalLatency(double medianMs, double p99Ms, double commonShare) {
        double sigma = Math.log(p99Ms / medianMs) / 2.326;
        long commonSeed = random.nextLong();
        latencyMs = () -> {
            double common = new SplittableRandom(commonSeed + link.nowNanos / 250_000_000).nextGaussian();
            return medianMs
                    * Math.exp(sigma
                            * (Math.sqrt(commonShare) * common + Math.sqrt(1 - commonShare) * random.nextGaussian()));
        };
    }

    /** Commits batches in a Poisson process, whatever their latency. */
    void startOpenLoop(double batchesPerSecond, int batchBytes) {
        link.scheduleTask(random.nextExponential() * 1000 / batchesPerSecond, () -> {
            commitBatch(batchBytes, () -> {});
            startOpenLoop(batchesPerSecond, batchBytes);
        });
    }

    /** Starts clients whose next batch is committed 2 to 6 ms after the confirmation of the previous one. */
    void startClosedLoop(int clientCount, int batchBytes) {
        for (int index = 0; index < clientCount; index++) {
            link.scheduleTask(
                    random.nextDouble(2, 6), () -> commitBatch(batchBytes, () -> startClosedLoop(1, batchBytes)));
        }
    }

    void commitBatch(int sizeBytes, Runnable onConfirmed) {
        commitBatch(sizeBytes, false, onConfirmed);
    }

    void commitBatch(int sizeBytes, boolean isOfSmallPartition, Runnable onConfirmed) {
        (isOfSmallPartition ? smallPartitionCommits : uncollectedCommits)
                .add(new Commit(link.nowNanos, sizeBytes, onConfirmed));
        committedBytes += sizeBytes;
        unconfirmedCommitCount++;
        if (acknowledgementsWait) {
            pipeline.onUploadRequested();
        }
        // A shard reports other commits only if it had none before.
        if (acknowledgementsWait || unconfirmedCommitCount == 1) {
            executeActions();
        }
    }

    void runFor(Duration duration) {
        link.runFor(duration);
    }

    void resetMeasurements() {
        latenciesNanos.clear();
        putTimesNanos.clear();
        committedBytes = 0;
        sentBytes = 0;
        redundantBytes = 0;
        maxUnconfirmedCount = 0;
    }

    /** Returns a quantile of the time from a commit to its confirmation. */
    double computeLatencyMs(double quantile) {
        latenciesNanos.unstableSort(null);
        return latenciesNanos.getLong((int) (quantile * (latenciesNanos.size() - 1))) / 1e6;
    }

    long computeHeldBytes() {
        return sumBytes(pendingCommits)
                + objects.subList(confirmedCount, objects.size()).stream()
                        .mapToLong(StartedObject::sizeBytes)
                        .sum();
    }

    boolean isStalled() {
        return link.nowNanos - pipeline.getBlockedSinceNanos().orElse(link.nowNanos) > pipeline.computeStallNanos();
    }

    private void executeActions() {
        while (true) {
            switch (pipeline.decideAction(StreamStatus.WRITABLE, unconfirmedCommitCount > 0, link.nowNanos)) {
                case StreamPipeline.CollectBlocks collection -> collectCommits(collection);
                case StreamPipeline.EncodeObject(NextObject object) -> encodeObject(object);
                case StreamPipeline.RepeatPut(Attempt attempt) -> sendPut(attempt);
                case StreamPipeline.ConfirmKey(long sequence) -> confirmKey(sequence);
                case StreamPipeline.ReplaceStream _ -> throw new AssertionError("The stream has no successor");
                case StreamPipeline.Wait(long untilNanos) -> {
                    if (untilNanos != timerNanos && untilNanos != Long.MAX_VALUE) {
                        assertThat(untilNanos).isGreaterThan(link.nowNanos);
                        link.scheduleAt(untilNanos, this::executeActions);
                    }
                    timerNanos = untilNanos;
                    return;
                }
            }
        }
    }

    private void collectCommits(StreamPipeline.CollectBlocks collection) {
        List<Commit> commits = new ArrayList<>();
        if (collection.maxBytes() + collection.bypassBytes() > 0) {
            commits.addAll(smallPartitionCommits);
            smallPartitionCommits.clear();
        }
        for (long sizeBytes = sumBytes(commits);
                compressionRatio * sizeBytes < Math.min(collection.maxBytes(), collection.maxShardBytes())
                        && !uncollectedCommits.isEmpty(); ) {
            commits.add(uncollectedCommits.remove());
            sizeBytes += commits.getLast().sizeBytes();
        }
        boolean hasRemainder = !uncollectedCommits.isEmpty();
        link.scheduleTask(COLLECTION_MS, () -> {
            pendingCommits.addAll(commits);
            pipeline.onCollected(compressionRatio * sumBytes(commits), sumBytes(commits), hasRemainder);
            executeActions();
        });
    }

    private void encodeObject(NextObject object) {
        TailPosition position = object.position();
        assertThat(position.sequence()).isEqualTo(objects.size());
        assertThat(position.confirmedSequence()).isEqualTo(confirmedCount);
        assertThat(position.firstSequence()).isBetween(position.confirmedSequence(), position.sequence());
        long repeatedBytes = objects.subList((int) position.firstSequence(), objects.size()).stream()
                .mapToLong(repeated -> sumBytes(repeated.commits()))
                .sum();
        int sizeBytes = (int) (indexBytes + repeatedBytes + sumBytes(pendingCommits));
        redundantBytes += repeatedBytes;
        objects.add(new StartedObject(position, sizeBytes, pendingCommits));
        pendingCommits = new ArrayList<>();
        maxUnconfirmedCount = Math.max(maxUnconfirmedCount, objects.size() - confirmedCount);
        assertThat(maxUnconfirmedCount).isLessThanOrEqualTo(TailPosition.WINDOW_SIZE);
        sendPut(pipeline.onEncoded(object, sizeBytes, link.nowNanos));
    }

    private void sendPut(Attempt attempt) {
        StartedObject object = objects.get((int) attempt.write().getSequence());
        putTimesNanos.add(link.nowNanos);
        sentBytes += object.sizeBytes();
        redundantBytes += attempt.isHedge() ? object.sizeBytes() : 0;
        long connectionEndNanos = link.nowNanos + (long) (1e9 * object.sizeBytes() / connectionBytesPerSecond);
        long latencyNanos = (long) (latencyMs.getAsDouble() * 1e6);
        boolean fails = failsPut.getAsBoolean();
        link.sendBytes(
                object.sizeBytes(),
                () -> link.scheduleAt(
                        Math.max(link.nowNanos, connectionEndNanos) + latencyNanos,
                        () -> finishPut(attempt, object.position(), fails)));
    }

    private void finishPut(Attempt attempt, TailPosition position, boolean fails) {
        if (fails) {
            pipeline.onFailed(attempt, link.nowNanos);
        } else {
            storedKeys.set((int) position.firstSequence(), (int) position.sequence() + 1);
            pipeline.onStored(attempt, link.nowNanos);
        }
        executeActions();
    }

    private void confirmKey(long sequence) {
        assertThat(sequence).isEqualTo(confirmedCount);
        assertThat(storedKeys.get(confirmedCount))
                .as("sequence=%d is stored", sequence)
                .isTrue();
        for (Commit commit : objects.get(confirmedCount++).commits()) {
            unconfirmedCommitCount--;
            latenciesNanos.add(link.nowNanos - commit.timeNanos());
            commit.onConfirmed().run();
        }
    }

    private static long sumBytes(List<Commit> commits) {
        return commits.stream().mapToLong(Commit::sizeBytes).sum();
    }
}
