package io.tierlog.replication.copies;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.PartitionProgress;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.replication.protocol.EpochHistory;
import io.tierlog.storage.LocalLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the {@link PartitionProgress} of one shard's leaders to the controller, for as long as they have commits that no segment object
 * has. Owned by the shard's event loop.
 */
public final class ProgressReporter {
    /** The interval for the progress that the metadata log must get. */
    private static final int TICKS_PER_ROUND = 2;

    /** The other progress is sent once a second. */
    private static final int ROUNDS_PER_FULL_REPORT = 5;

    /** A commit is late if the bucket lacks it after this many rounds. */
    private static final int LATE_ROUND_COUNT = 3;

    /** The commits of one leader epoch. */
    private static final class Commits {
        final LocalLog log;
        final List<EpochStart> epochMarkers;
        LogPosition committedEnd = LogPosition.EMPTY;
        long storedEndOffset;

        /** The high watermark of the round {@link #awaitedRound}, until the bucket has it. */
        long awaitedOffset;

        long awaitedRound;

        Commits(LocalLog log) {
            this.log = log;
            this.epochMarkers = log.getEpochs();
        }
    }

    private final ClusterView cluster;
    private final ControllerClient controller;
    private final Map<PartitionId, Commits> commitsByPartition = new LinkedHashMap<>();
    private CompletableFuture<?> report = CompletableFuture.completedFuture(null);
    private int ticksSinceRound = TICKS_PER_ROUND;
    private long round;

    public ProgressReporter(ClusterView cluster, ControllerClient controller) {
        this.cluster = cluster;
        this.controller = controller;
    }

    /** Notes the high watermark of a leader whose epoch marker is committed. */
    public void recordCommit(LocalLog log) {
        Commits commits = commitsByPartition.get(log.getPartitionId());
        if (commits == null || commits.committedEnd.epoch() != log.getLastEpoch()) {
            commits = new Commits(log);
            commitsByPartition.put(log.getPartitionId(), commits);
        }
        commits.committedEnd = new LogPosition(log.getLastEpoch(), log.getHighWatermark());
        commits.storedEndOffset = log.getStoredEndOffset();
    }

    public void onTick() {
        ticksSinceRound = Math.min(TICKS_PER_ROUND, ticksSinceRound + 1);
        if (commitsByPartition.isEmpty() || ticksSinceRound < TICKS_PER_ROUND || !report.isDone()) {
            return;
        }
        ticksSinceRound = 0;
        boolean isFullReport = ++round % ROUNDS_PER_FULL_REPORT == 0;
        List<PartitionProgress> entries = new ArrayList<>();
        commitsByPartition.values().removeIf(commits -> !collectProgress(commits, isFullReport, entries));
        if (!entries.isEmpty()) {
            report = controller.sendRequest(ControllerRequest.ReportProgress.fromEntries(entries));
        }
    }

    /** Adds the progress of {@code commits} to {@code entries} if it is due, and returns whether later rounds may report it. */
    private boolean collectProgress(Commits commits, boolean isFullReport, List<PartitionProgress> entries) {
        MetadataImage image = cluster.getImage();
        PartitionId partitionId = commits.log.getPartitionId();
        Topic topic = image.getTopic(partitionId.topicId());
        Partition partition = image.getPartition(partitionId);
        if (topic == null || partition == null) {
            return false;
        }
        long highWatermark = commits.committedEnd.endOffset();
        boolean isLeading = partition.state().leaderEpoch() == commits.committedEnd.epoch();
        if (isLeading) {
            commits.storedEndOffset = Math.min(commits.log.getStoredEndOffset(), highWatermark);
        }
        if (commits.storedEndOffset >= commits.awaitedOffset) {
            commits.awaitedOffset = highWatermark;
            commits.awaitedRound = round;
        }
        // Only with remote acknowledgements does every election among restarted replicas wait for the bucket.
        boolean isProvenByBucket = topic.readsAheadOfBucket()
                && (commits.storedEndOffset >= highWatermark || round - commits.awaitedRound < LATE_ROUND_COUNT);
        boolean isUploaded = highWatermark <= partition.remoteLog().endOffset();
        boolean requiresRecord = !isProvenByBucket && !isUploaded && !isRecorded(commits, isLeading, image);
        if (isFullReport || requiresRecord) {
            entries.add(new PartitionProgress(
                    partitionId,
                    commits.committedEnd,
                    EpochHistory.findPositionAt(commits.epochMarkers, commits.storedEndOffset),
                    requiresRecord));
        }
        // The last full report shows the controller that a partition whose uploads keep up is not idle.
        return requiresRecord
                || !isFullReport
                || (!isUploaded && (isLeading || (isProvenByBucket && commits.storedEndOffset < highWatermark)));
    }

    private static boolean isRecorded(Commits commits, boolean isLeading, MetadataImage image) {
        PartitionId partitionId = commits.log.getPartitionId();
        LogPosition recordedEnd = image.getCommittedLog(partitionId).getEndPosition();
        return (commits.committedEnd.endOffset() == recordedEnd.endOffset()
                        || commits.committedEnd.compareTo(recordedEnd) < 0)
                && (!isLeading || commits.storedEndOffset <= image.findStoredEndOffset(partitionId));
    }
}
