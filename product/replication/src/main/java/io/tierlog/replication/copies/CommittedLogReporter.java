package io.tierlog.replication.copies;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.CommittedLog;
import io.tierlog.metadata.MetadataRecord.CommittedLogEntry;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.storage.LocalLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link CommittedLog} of one shard's leaders in the metadata: each new epoch at once, and the high watermarks
 * periodically. Owned by the shard's event loop.
 */
public final class CommittedLogReporter {
    private static final int TICKS_PER_REPORT = 2;
    private static final int MAX_EPOCH_STARTS_PER_REQUEST = 1000;

    private record Commit(List<EpochStart> epochMarkers, LogPosition position) {}

    private record EpochStartReport(CommittedLogEntry entry, Runnable onAnswered) {}

    private final EventLoop loop;
    private final ClusterView cluster;
    private final ControllerClient controller;
    private final Map<PartitionId, Commit> unrecordedCommits = new LinkedHashMap<>();
    private final List<EpochStartReport> unsentEpochStarts = new ArrayList<>();
    private CompletableFuture<?> report = CompletableFuture.completedFuture(null);
    private int ticksSinceReport = TICKS_PER_REPORT;

    public CommittedLogReporter(EventLoop loop, ClusterView cluster, ControllerClient controller) {
        this.loop = loop;
        this.cluster = cluster;
        this.controller = controller;
    }

    /** Notes the high watermark of a leader whose epoch marker is committed. It is repeated until an image has it. */
    public void recordCommit(LocalLog log) {
        unrecordedCommits.put(
                log.getPartitionId(),
                new Commit(log.getEpochs(), new LogPosition(log.getLastEpoch(), log.getHighWatermark())));
    }

    /** Returns whether the leader of {@code leaderEpoch} may commit. A partition's first epoch replaces no record. */
    public boolean isEpochStartRecorded(PartitionId partitionId, int leaderEpoch) {
        return leaderEpoch == PartitionState.getFirstLeaderEpoch(PartitionState.getGeneration(leaderEpoch))
                || cluster.getImage().getCommittedLog(partitionId).getLastEpoch() == leaderEpoch;
    }

    /** Sends the epochs of a new leader once, and runs {@code onAnswered} after any outcome. */
    public void recordEpochStart(LocalLog log, long remoteEndOffset, Runnable onAnswered) {
        if (unsentEpochStarts.isEmpty()) {
            loop.execute(this::sendEpochStarts);
        }
        unsentEpochStarts.add(new EpochStartReport(
                new CommittedLogEntry(
                        log.getPartitionId(),
                        CommittedLog.fromMarkers(log.getEpochs(), remoteEndOffset, LogPosition.EMPTY)),
                onAnswered));
    }

    public void onTick() {
        ticksSinceReport = Math.min(TICKS_PER_REPORT, ticksSinceReport + 1);
        if (unrecordedCommits.isEmpty() || ticksSinceReport < TICKS_PER_REPORT || !report.isDone()) {
            return;
        }
        List<CommittedLogEntry> entries = new ArrayList<>();
        unrecordedCommits.entrySet().removeIf(commit -> {
            CommittedLog log = describeIfUnrecorded(commit.getKey(), commit.getValue());
            if (log != null) {
                entries.add(new CommittedLogEntry(commit.getKey(), log));
            }
            return log == null;
        });
        if (!entries.isEmpty()) {
            ticksSinceReport = 0;
            report = controller.sendRequest(new ControllerRequest.ReportCommittedLogs(entries));
        }
    }

    private void sendEpochStarts() {
        unsentEpochStarts.stream()
                .gather(Gatherers.windowFixed(MAX_EPOCH_STARTS_PER_REQUEST))
                .forEach(reports -> {
                    Runnable notifyLeaders =
                            () -> reports.forEach(start -> start.onAnswered().run());
                    loop.handleCompletion(
                            controller.sendRequest(new ControllerRequest.RecordCommittedLogs(reports.stream()
                                    .map(EpochStartReport::entry)
                                    .toList())),
                            _ -> notifyLeaders.run(),
                            _ -> notifyLeaders.run());
                });
        unsentEpochStarts.clear();
    }

    private @Nullable CommittedLog describeIfUnrecorded(PartitionId partitionId, Commit commit) {
        Partition partition = cluster.getImage().getPartition(partitionId);
        LogPosition recordedEnd =
                cluster.getImage().getCommittedLog(partitionId).getEndPosition();
        long highWatermark = commit.position().endOffset();
        return partition == null
                        || highWatermark <= partition.remoteLog().endOffset()
                        || highWatermark == recordedEnd.endOffset()
                        || commit.position().compareTo(recordedEnd) < 0
                ? null
                : CommittedLog.fromMarkers(
                        commit.epochMarkers(), partition.remoteLog().endOffset(), commit.position());
    }
}
