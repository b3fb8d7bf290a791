package io.tierlog.replication.copies;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.CommittedLog;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord.CommittedLogEntry;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.storage.LocalLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reports the high watermarks of one shard's leaders to the controller, until an image has them. No commit waits for
 * that. Owned by the shard's event loop.
 */
public final class CommittedLogReporter {
    private static final int TICKS_PER_REPORT = 2;

    /** {@code requiredEpoch} is an epoch whose start must be recorded even without new records. */
    private record Commit(List<EpochStart> epochMarkers, long highWatermark, int requiredEpoch) {}

    private final EventLoop loop;
    private final ClusterView cluster;
    private final ControllerClient controller;
    private final Map<PartitionId, Commit> unrecordedCommits = new LinkedHashMap<>();
    private CompletableFuture<?> report = CompletableFuture.completedFuture(null);
    private int ticksSinceReport = TICKS_PER_REPORT;
    private boolean reportScheduled;

    public CommittedLogReporter(EventLoop loop, ClusterView cluster, ControllerClient controller) {
        this.loop = loop;
        this.cluster = cluster;
        this.controller = controller;
    }

    /** Notes the high watermark of a leader whose epoch marker is committed. */
    public void recordCommit(LocalLog log) {
        Commit previous = unrecordedCommits.get(log.getPartitionId());
        addCommit(log, previous == null ? LogPosition.NO_EPOCH : previous.requiredEpoch());
    }

    /**
     * Reports at once where an epoch starts whose marker has just been committed. A replica outside the ISR may hold other
     * records from there on, and a recovery from its log must cut them.
     */
    public void recordEpochStart(LocalLog log) {
        addCommit(log, log.getLastEpoch());
        if (!reportScheduled) {
            reportScheduled = true;
            loop.execute(() -> {
                reportScheduled = false;
                sendReport();
            });
        }
    }

    public void onTick() {
        ticksSinceReport = Math.min(TICKS_PER_REPORT, ticksSinceReport + 1);
        if (!unrecordedCommits.isEmpty() && ticksSinceReport == TICKS_PER_REPORT && report.isDone()) {
            sendReport();
        }
    }

    private void addCommit(LocalLog log, int requiredEpoch) {
        unrecordedCommits.put(log.getPartitionId(), new Commit(log.getEpochs(), log.getHighWatermark(), requiredEpoch));
    }

    private void sendReport() {
        MetadataImage image = cluster.getImage();
        List<CommittedLogEntry> entries = new ArrayList<>();
        unrecordedCommits.entrySet().removeIf(commit -> {
            CommittedLog log = describeIfUnrecorded(image, commit.getKey(), commit.getValue());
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

    private static @Nullable CommittedLog describeIfUnrecorded(
            MetadataImage image, PartitionId partitionId, Commit commit) {
        Partition partition = image.getPartition(partitionId);
        CommittedLog recordedLog = image.getCommittedLog(partitionId);
        if (partition == null) {
            return null;
        }
        boolean hasNewRecords = commit.highWatermark() > partition.remoteLog().endOffset()
                && commit.highWatermark() != recordedLog.endOffset();
        if (!hasNewRecords
                && commit.requiredEpoch() <= recordedLog.getEndPosition().epoch()) {
            return null;
        }
        CommittedLog log = CommittedLog.fromMarkers(
                commit.epochMarkers(), partition.remoteLog().endOffset(), commit.highWatermark());
        return log.getEndPosition().compareTo(recordedLog.getEndPosition()) > 0 ? log : null;
    }
}
