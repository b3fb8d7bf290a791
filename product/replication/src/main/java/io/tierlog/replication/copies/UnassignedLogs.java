package io.tierlog.replication.copies;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RestoreState;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.RetainedCopies;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs of one shard that the metadata does not assign to this broker. Such a log is kept and reported while its
 * partition has no writable leader, and is otherwise deleted once its records have another copy and its irreplaceable
 * segments are retained. Owned by the shard's event loop.
 */
public final class UnassignedLogs {
    private static final Logger LOG = LoggerFactory.getLogger(UnassignedLogs.class);
    private static final int TICKS_PER_EVALUATION = 3;

    /** One log, and the truncation, reset or copy that last used it. */
    private static final class Entry {
        final LocalLog log;
        CompletableFuture<?> operation;
        boolean isCopyStarted;

        /** The log is from an earlier generation, and no image has had its partition. */
        boolean awaitsAdoption;

        Entry(LocalLog log, CompletableFuture<?> operation) {
            this.log = log;
            this.operation = operation;
        }
    }

    private final ClusterView cluster;
    private final ControllerClient controller;
    private final RetainedCopies retainedCopies;
    private final Map<PartitionId, Entry> entries = new TreeMap<>();
    private int tickCount;

    public UnassignedLogs(ClusterView cluster, ControllerClient controller, RetainedCopies retainedCopies) {
        this.cluster = cluster;
        this.controller = controller;
        this.retainedCopies = retainedCopies;
    }

    /** Takes over a log that was found at start-up, unless the first image assigns it here. */
    public void addIfUnassigned(LocalLog log) {
        MetadataImage image = cluster.getImage();
        Partition partition = image.getPartition(log.getPartitionId());
        if (partition != null && partition.state().replicas().contains(cluster.getBrokerId())) {
            return;
        }
        Entry entry = new Entry(log, CompletableFuture.completedFuture(null));
        entry.awaitsAdoption = partition == null
                && !isRemovedTopic(image, log.getPartitionId().topicId())
                && !isRemovedSinceAssignment(image, log.getPartitionId())
                && log.getEndOffset() > log.getStartOffset()
                && PartitionState.getGeneration(log.getLastEpoch()) < image.generation();
        if (entry.awaitsAdoption) {
            LOG.warn(
                    "Keeping the local log of partition={}: the restored metadata lacks it, which does not prove that it was deleted",
                    log.getPartitionId());
        }
        addEntry(entry);
    }

    /** Takes over the log of a removed replica, on which {@code operation} may still be in progress. */
    public void addRemovedLog(LocalLog log, CompletableFuture<?> operation) {
        addEntry(new Entry(log, operation));
    }

    /** Returns a log to its replica, which must not change it before the returned future completes. */
    public CompletableFuture<?> releaseLog(PartitionId partitionId) {
        Entry entry = entries.remove(partitionId);
        return entry == null ? CompletableFuture.completedFuture(null) : entry.operation;
    }

    public void onTick() {
        if (++tickCount % TICKS_PER_EVALUATION == 0) {
            entries.values().removeIf(entry -> evaluateEntry(entry));
        }
    }

    private void addEntry(Entry entry) {
        if (!evaluateEntry(entry)) {
            entries.put(entry.log.getPartitionId(), entry);
        }
    }

    /** Reports, copies or deletes a log, and returns whether it is deleted. */
    private boolean evaluateEntry(Entry entry) {
        LocalLog log = entry.log;
        MetadataImage image = cluster.getImage();
        Partition partition = image.getPartition(log.getPartitionId());
        if (partition != null) {
            entry.awaitsAdoption = false;
            LogComparison comparison = new LogComparison(log, partition, image.getCommittedLog(log.getPartitionId()));
            if (!partition.state().hasWritableLeader()) {
                if (entry.operation.isDone()) {
                    entry.isCopyStarted = false;
                    controller.sendRequest(comparison.createReport(cluster.getBrokerId(), cluster.getBrokerEpoch()));
                }
                return false;
            }
            if (!hasOtherCopy(comparison) || !retainSegments(entry, comparison)) {
                return false;
            }
        } else if (entry.awaitsAdoption
                && !isRemovedTopic(image, log.getPartitionId().topicId())) {
            return false;
        }
        log.delete();
        return true;
    }

    /**
     * A registration adds the topics of this broker's stored assignments, unless the restored metadata is later than they are. So
     * a topic that they have and the first image lacks was removed after them.
     */
    private boolean isRemovedSinceAssignment(MetadataImage firstImage, PartitionId partitionId) {
        return firstImage.getTopic(partitionId.topicId()) == null
                && cluster.getStoredAssignments().containsReplica(partitionId, cluster.getBrokerId());
    }

    private static boolean isRemovedTopic(MetadataImage image, UUID topicId) {
        RestoreState restore = image.restoreState();
        return restore != null
                && image.getTopic(topicId) == null
                && restore.topicIds().contains(topicId);
    }

    /**
     * The controller may complete a reassignment before it notices that the remaining replicas are lost. The removal starts a
     * leader epoch, so a leader that has recorded the current one has run since.
     */
    private static boolean hasOtherCopy(LogComparison comparison) {
        Partition partition = comparison.partition();
        return comparison.log().getEndOffset() <= partition.remoteLog().endOffset()
                || comparison.committedLog().getLastEpoch() == partition.state().leaderEpoch();
    }

    /** Starts or repeats the copy, and returns whether it is complete. */
    private boolean retainSegments(Entry entry, LogComparison comparison) {
        if (entry.operation.isDone() && (!entry.isCopyStarted || entry.operation.isCompletedExceptionally())) {
            if (entry.isCopyStarted) {
                LOG.warn(
                        "Cannot retain the segments of partition={}; retrying: {}",
                        entry.log.getPartitionId(),
                        entry.operation.exceptionNow().toString());
            }
            entry.isCopyStarted = true;
            entry.operation =
                    retainedCopies.retainSegments(entry.log, comparison.listIrreplaceableSegments(Long.MAX_VALUE));
        }
        return entry.isCopyStarted && entry.operation.state() == Future.State.SUCCESS;
    }
}
