package io.tierlog.replication.copies;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.CommittedLog;
import io.tierlog.metadata.MetadataRecord.CommittedLogEntry;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.storage.LocalLog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/** Records the epochs of one shard's new leaders in the metadata; see {@link CommittedLog}. Owned by the shard's event loop. */
public final class EpochStartReporter {

    private static final int MAX_EPOCH_STARTS_PER_REQUEST = 1000;

    private record EpochStartReport(CommittedLogEntry entry, Runnable onAnswered) {}

    private final EventLoop loop;
    private final ClusterView cluster;
    private final ControllerClient controller;

    private final List<EpochStartReport> unsentEpochStarts = new ArrayList<>();

    public EpochStartReporter(EventLoop loop, ClusterView cluster, ControllerClient controller) {
        this.loop = loop;
        this.cluster = cluster;
        this.controller = controller;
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
}
