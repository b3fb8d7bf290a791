package io.tierlog.tiering.compaction;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.CompactionState;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.upload.CompactedUploads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the compaction passes of one partition in one leader epoch when they are due. Owned by the shard's event loop. */
public final class PartitionCompactor {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionCompactor.class);

    /** The pause doubles this often while passes fail, because each attempt may download the whole partition. */
    private static final int MAX_PAUSE_DOUBLINGS = 6;

    /** The first pass of an epoch is short, so that frequent leader changes leave progress. Each pass doubles the limit. */
    private static final int INITIAL_DIRTY_ENTRY_LIMIT = 8;

    private static final int MAX_DIRTY_ENTRY_LIMIT = 64;

    /** Lets the image show a pass before the next part of its backlog is planned. */
    private static final Duration BACKLOG_PAUSE = Duration.ofMillis(100);

    /** What a plan depends on, apart from the time. */
    private record PlanInputs(TopicConfig config, CompactionState state, long retainedStartOffset, long limitOffset) {}

    private final CompactionResources resources;
    private final CompactedUploads uploads;
    private final TieringInputs replica;
    private final int leaderEpoch;
    private final SourceReader reader;
    private @Nullable PlanInputs plannedInputs;
    private long dueTimeMs;
    private int failureCount;
    private int dirtyEntryLimit = INITIAL_DIRTY_ENTRY_LIMIT;
    private boolean hasBacklog;
    private boolean busy;
    private boolean stopped;

    public PartitionCompactor(
            CompactionResources resources, CompactedUploads uploads, TieringInputs replica, int leaderEpoch) {
        this.resources = resources;
        this.uploads = uploads;
        this.replica = replica;
        this.leaderEpoch = leaderEpoch;
        this.reader = new SourceReader(resources, replica.getEventLoop(), () -> !isEnabled());
    }

    /** Starts what is due, and returns the cluster time of the next evaluation or {@link Long#MAX_VALUE}. */
    public long evaluateState() {
        if (busy || !isEnabled()) {
            return Long.MAX_VALUE;
        }
        long nowMs = replica.getImage().clusterTimeMs();
        PlanInputs inputs = readInputs();
        if (inputs.equals(plannedInputs) && nowMs < dueTimeMs) {
            return dueTimeMs;
        }
        busy = true;
        hasBacklog = false;
        replica.getEventLoop()
                .handleCompletion(
                        runIfDue(this::runInLane),
                        _ -> {
                            failureCount = 0;
                            scheduleEvaluation();
                        },
                        this::handleFailure);
        return Long.MAX_VALUE;
    }

    /** Ends the running pass at its next read. */
    public void stopCompaction() {
        stopped = true;
    }

    private boolean isEnabled() {
        return !stopped
                && replica.getTopic().config().compaction() != null
                && !replica.getTopic().getPolicy().internal();
    }

    private PlanInputs readInputs() {
        RemoteLog remoteLog = replica.getRemoteLog();
        return new PlanInputs(
                replica.getTopic().config(),
                remoteLog.getCompaction(),
                remoteLog.getRetainedStartOffset(),
                CompactionLimits.computeLimitOffset(replica));
    }

    /** Plans again once the lane is free, because the wait may be long. */
    private CompletableFuture<Void> runInLane(CompactionPlan firstPlan) {
        CompactionResources.Lane lane = resources.selectLane(firstPlan);
        return lane.slots()
                .runWithPermit(
                        replica.getEventLoop(),
                        replica.getPartitionId(),
                        1,
                        () -> runIfDue(
                                plan -> new CompactionPass(resources, lane, uploads, reader, replica, leaderEpoch, plan)
                                        .runPass()
                                        .thenRun(() -> recordPass(plan))));
    }

    private void recordPass(CompactionPlan plan) {
        dirtyEntryLimit = Math.min(2 * dirtyEntryLimit, MAX_DIRTY_ENTRY_LIMIT);
        hasBacklog = plan.leavesBacklog();
    }

    private CompletableFuture<Void> runIfDue(Function<CompactionPlan, CompletableFuture<Void>> action) {
        if (!isEnabled()) {
            return CompletableFuture.allOf();
        }
        PlanInputs inputs = readInputs();
        return loadEntries(replica.getChain()).thenCompose(entries -> {
            long nowMs = replica.getImage().clusterTimeMs();
            CompactionPlan plan = CompactionPlan.createPlan(
                    inputs.config(), inputs.state(), entries, inputs.limitOffset(), dirtyEntryLimit, nowMs);
            plannedInputs = inputs;
            dueTimeMs = plan.dueTimeMs();
            return dueTimeMs <= nowMs ? action.apply(plan) : CompletableFuture.allOf();
        });
    }

    private CompletableFuture<List<RemoteSegment>> loadEntries(RemoteChain chain) {
        List<RemoteSegment> pageEntries = new ArrayList<>();
        Iterator<PageReference> pages = chain.remoteLog().pages().iterator();
        return reader.repeatWhile(pages::hasNext, () -> {
                    PageReference page = pages.next();
                    return reader.retryRead(() -> resources.coldReads.loadPage(chain, page))
                            .thenAccept(pageEntries::addAll);
                })
                .thenApply(_ -> Stream.concat(pageEntries.stream(), chain.remoteLog().segments().stream())
                        .filter(entry -> !CompactionLimits.isPurged(replica, entry)
                                && !chain.remoteLog().isDiscarded(entry))
                        .toList());
    }

    private void handleFailure(Throwable error) {
        plannedInputs = null;
        if (isEnabled()) {
            resources.failureCount.increment();
            if (error instanceof IOException
                    || error instanceof RequestException
                    || error instanceof CancellationException) {
                resources.retryPolicy.recordFailure("Compaction", replica.getPartitionId(), error);
            } else {
                LOG.error(
                        "The compaction of partition={} failed unexpectedly and will be repeated",
                        replica.getPartitionId(),
                        error);
            }
        }
        scheduleEvaluation();
        failureCount++;
    }

    private void scheduleEvaluation() {
        Duration pause = hasBacklog
                ? BACKLOG_PAUSE
                : resources.config.passInterval().multipliedBy(1L << Math.min(failureCount, MAX_PAUSE_DOUBLINGS));
        replica.getEventLoop().schedule(pause, () -> {
            busy = false;
            replica.requestEvaluation();
        });
    }
}
