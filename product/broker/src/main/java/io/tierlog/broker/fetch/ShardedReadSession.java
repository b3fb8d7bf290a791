package io.tierlog.broker.fetch;

import io.netty.buffer.Unpooled;
import io.tierlog.broker.routing.ShardLink;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A read session across shards. A fetch runs in rounds: each shard examines its changed partitions, and if their results
 * do not end the fetch, the next change starts another round. Owned by the event loop that opened it.
 */
public final class ShardedReadSession implements ReadSession {
    /** Bounds the memory of one response, whatever the client requests. */
    private static final int MAX_RESPONSE_BYTES = 64 << 20;
    /** How long a fetch may outlast its {@code maxWaitMs} for a cold read, memory or a confirmation. */
    private static final Duration GRACE_PERIOD = Duration.ofMillis(1_500);

    private enum RoundState {
        IDLE,
        SCHEDULED,
        RUNNING,
        /** A partition has changed during the running round, which may have examined it already. */
        OUTDATED
    }

    private final Clock clock;
    private final RandomGenerator random;
    private final LongSupplier roundIntervalNanos;
    private final EventLoop loop;
    private final List<ShardHandle> shards;
    /** The latest result of each partition in the rounds of the current fetch. */
    private final Map<PartitionId, ShardFetchResult.Entry> entries = new LinkedHashMap<>();

    private final List<ShardFetchResult> results = new ArrayList<>();
    private @Nullable Fetch fetch;
    private long fetchCount;
    private long nextRoundNanos;
    private int pendingRoundCount;
    private RoundState roundState = RoundState.IDLE;
    private boolean closed;

    public ShardedReadSession(
            Clock clock,
            RandomGenerator random,
            LongSupplier roundIntervalNanos,
            EventLoop loop,
            List<ShardLink<ShardReads>> links,
            ReadClient client) {
        this.loop = loop;
        this.clock = clock;
        this.random = random;
        this.roundIntervalNanos = roundIntervalNanos;
        this.shards = links.stream().map(link -> new ShardHandle(link, client)).toList();
        this.nextRoundNanos = clock.getMonotonicNanos();
    }

    @Override
    public void updatePartition(
            PartitionId partitionId, long fetchOffset, int leaderEpoch, int lastFetchedEpoch, int maxBytes) {
        addUpdate(new SessionPartitionSet.Update(
                partitionId, new FetchPosition(fetchOffset, leaderEpoch, lastFetchedEpoch, Math.max(maxBytes, 0))));
    }

    @Override
    public void removePartition(PartitionId partitionId) {
        addUpdate(new SessionPartitionSet.Update(partitionId, null));
    }

    @Override
    public void fetchRecords(FetchOptions options, Consumer<List<PartitionRead>> callback) {
        if (closed) {
            callback.accept(List.of());
            return;
        }
        fetch = new Fetch(options, callback);
        requestRound();
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        shards.stream()
                .filter(handle -> handle.used)
                .forEach(handle -> handle.link.requests().postTask(handle.partitionSet::closePartitions));
        releaseRecords();
        entries.clear();
        if (fetch != null) {
            completeFetch(fetch, List.of());
        }
    }

    private void addUpdate(SessionPartitionSet.Update update) {
        ShardHandle handle = shards.get(update.partitionId().getShardIndex(shards.size()));
        handle.used = true;
        handle.updates.add(update);
    }

    /** Starts a round at the end of the loop iteration, or when the pacing allows. */
    private void requestRound() {
        if (roundState == RoundState.RUNNING) {
            roundState = RoundState.OUTDATED;
        }
        if (fetch == null || roundState != RoundState.IDLE) {
            return;
        }
        roundState = RoundState.SCHEDULED;
        long delayNanos = nextRoundNanos - clock.getMonotonicNanos();
        if (delayNanos > 0) {
            loop.schedule(delayNanos, this::startRound);
        } else {
            loop.execute(this::startRound);
        }
    }

    private void startRound() {
        Fetch current = fetch;
        if (current == null) {
            roundState = RoundState.IDLE;
            return;
        }
        roundState = RoundState.RUNNING;
        nextRoundNanos = clock.getMonotonicNanos() + roundIntervalNanos.getAsLong();
        int usedShardCount = (int) shards.stream().filter(handle -> handle.used).count();
        boolean takesRecords = current.takesRecords;
        // One extra count keeps the round open while the local shard answers within this call.
        pendingRoundCount = usedShardCount + 1;
        for (ShardHandle handle : shards) {
            if (handle.used) {
                handle.startRound(new ShardFetchResult(
                        current.index, current.options, takesRecords, current.maxBytes / usedShardCount));
            }
        }
        countRound(takesRecords);
    }

    private void onRoundCompleted(ShardFetchResult result) {
        results.add(result);
        countRound(result.takesRecords());
    }

    private void countRound(boolean tookRecords) {
        if (--pendingRoundCount > 0) {
            return;
        }
        // The order decides which oversized batch is returned, so it must not always favor one shard.
        Collections.rotate(results, results.size() < 2 ? 0 : random.nextInt(results.size()));
        results.forEach(result ->
                result.getEntries().forEach(entry -> entries.put(entry.read().partitionId(), entry)));
        long recordBytes = 0;
        RoundOutcome outcome = RoundOutcome.CAUGHT_UP;
        for (ShardFetchResult result : results) {
            recordBytes += result.getRecordBytes();
            outcome = outcome.combineWith(result.getOutcome());
        }
        results.clear();
        if (fetch == null) {
            releaseRecords();
        } else {
            finishRound(fetch, outcome, recordBytes, tookRecords);
        }
    }

    private void finishRound(Fetch current, RoundOutcome outcome, long recordBytes, boolean tookRecords) {
        boolean isOutdated = roundState == RoundState.OUTDATED;
        roundState = RoundState.IDLE;
        if (outcome.hasBacklog()) {
            nextRoundNanos = clock.getMonotonicNanos();
        }
        if (!current.phase.endsFetch(outcome, recordBytes, current.options.minBytes())) {
            // Records that a round has taken in vain are only measured from then on.
            current.takesRecords &= recordBytes == 0;
            releaseRecords();
            current.startTimer();
            if (isOutdated) {
                requestRound();
            }
        } else if (tookRecords || recordBytes == 0) {
            completeFetch(current, takeReads(current.maxBytes));
        } else {
            current.takesRecords = true;
            nextRoundNanos = clock.getMonotonicNanos();
            requestRound();
        }
    }

    /** Returns the results, without the records that exceed a limit; their partitions offer them again. */
    private List<PartitionRead> takeReads(int maxBytes) {
        List<PartitionRead> reads = new ArrayList<>(entries.size());
        long totalBytes = 0;
        ShardFetchResult.Entry oversized = null;
        for (ShardFetchResult.Entry entry : entries.values()) {
            if (oversized == null && entry.read().records().readableBytes() > entry.maxBytes()) {
                // A batch above its partition's limit is allowed only as the first one of the response.
                oversized = entry;
                reads.add(entry.read());
                totalBytes = entry.read().records().readableBytes();
            }
        }
        for (ShardFetchResult.Entry entry : entries.values()) {
            int sizeBytes = entry.read().records().readableBytes();
            if (oversized != null
                    && entry.read().partitionId().equals(oversized.read().partitionId())) {
                continue;
            }
            boolean fits = totalBytes == 0 || (sizeBytes <= entry.maxBytes() && totalBytes + sizeBytes <= maxBytes);
            reads.add(fits ? entry.read() : dropRecords(entry.read()));
            totalBytes += fits ? sizeBytes : 0;
        }
        entries.clear();
        return reads;
    }

    private void releaseRecords() {
        entries.replaceAll(
                (partitionId, entry) -> new ShardFetchResult.Entry(dropRecords(entry.read()), entry.maxBytes()));
    }

    private static PartitionRead dropRecords(PartitionRead read) {
        if (!read.records().isReadable()) {
            return read;
        }
        read.records().release();
        return read.withRecords(Unpooled.EMPTY_BUFFER);
    }

    private void completeFetch(Fetch current, List<PartitionRead> reads) {
        fetch = null;
        if (current.timer != null) {
            current.timer.cancel();
        }
        current.callback.accept(reads);
    }

    /** The session's side of one {@link SessionPartitionSet}. */
    private final class ShardHandle {
        private final ShardLink<ShardReads> link;
        private final SessionPartitionSet partitionSet;
        private List<SessionPartitionSet.Update> updates = new ArrayList<>();
        private boolean used;

        ShardHandle(ShardLink<ShardReads> link, ReadClient client) {
            this.link = link;
            this.partitionSet = link.owner()
                    .createPartitionSet(client, () -> link.responses().postTask(ShardedReadSession.this::requestRound));
        }

        void startRound(ShardFetchResult result) {
            List<SessionPartitionSet.Update> roundUpdates = updates;
            updates = new ArrayList<>();
            link.requests()
                    .postTask(() -> partitionSet.runRound(
                            roundUpdates, result, () -> link.responses().postTask(() -> onRoundCompleted(result))));
        }
    }

    /** One pending fetch. */
    private final class Fetch {
        private final long index = fetchCount++;
        private final FetchOptions options;
        private final Consumer<List<PartitionRead>> callback;
        private final int maxBytes;
        private final long startNanos = clock.getMonotonicNanos();
        /** Whether the next round takes the records, or only measures whether they would end the fetch. */
        private boolean takesRecords;

        private FetchPhase phase;
        private @Nullable Timer timer;

        Fetch(FetchOptions options, Consumer<List<PartitionRead>> callback) {
            this.options = options;
            this.callback = callback;
            this.maxBytes = Math.clamp(options.maxBytes(), 0, MAX_RESPONSE_BYTES);
            this.phase =
                    options.maxWaitMs() <= 0 || options.minBytes() <= 0 ? FetchPhase.GRACE_PERIOD : FetchPhase.WAITING;
            this.takesRecords = phase != FetchPhase.WAITING || options.minBytes() == 1;
        }

        void startTimer() {
            if (timer == null) {
                long delayNanos = phase != FetchPhase.WAITING
                        ? GRACE_PERIOD.toNanos()
                        : TimeUnit.MILLISECONDS.toNanos(options.maxWaitMs()) - (clock.getMonotonicNanos() - startNanos);
                timer = loop.schedule(Math.max(delayNanos, 0), () -> {
                    timer = null;
                    phase = phase == FetchPhase.WAITING ? FetchPhase.GRACE_PERIOD : FetchPhase.EXPIRED;
                    takesRecords = true;
                    requestRound();
                });
            }
        }
    }
}
