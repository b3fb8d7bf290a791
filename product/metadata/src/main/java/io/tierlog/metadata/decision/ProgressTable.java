package io.tierlog.metadata.decision;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.CommittedLog;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.PartitionProgress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The latest {@link PartitionProgress} of each partition. Leaders repeat it, so a new active controller starts with an empty table.
 * Every broker applies the metadata log, so that gets only the progress which an election may need after this table is lost. Owned
 * by the thread that decides.
 */
public final class ProgressTable {
    /** The partitions in one entry times the brokers that receive it. At about 100 bytes each, a tick sends at most 7.5 MB. */
    private static final int MAX_DELIVERIES_PER_ENTRY = 75_000;

    /** Keeps an entry far below the size limit of the consensus log. */
    private static final int MAX_PARTITIONS_PER_ENTRY = 5_000;

    private final Map<PartitionId, PartitionProgress> progressByPartition = new LinkedHashMap<>();

    private final Set<PartitionId> reportedIds = new HashSet<>();

    /** In the order of arrival, so that the limits of an entry starve no partition. */
    private final SequencedSet<PartitionId> unrecordedIds = new LinkedHashSet<>();

    /** Adds the entries of {@code report} whose partitions {@code image} has. */
    public void addReport(MetadataImage image, ControllerRequest.ReportProgress report) {
        for (PartitionProgress progress : PartitionProgress.decodeEntries(report.entries())) {
            PartitionId partitionId = progress.partitionId();
            if (progressByPartition.containsKey(partitionId) || image.getPartition(partitionId) != null) {
                progressByPartition.merge(partitionId, progress, ProgressTable::mergeProgress);
                reportedIds.add(partitionId);
                if (progress.requiresRecord()) {
                    unrecordedIds.add(partitionId);
                }
            }
        }
    }

    /** Returns what {@code image} and the later reports show to be committed. */
    public CommittedLog getCommittedLog(MetadataImage image, PartitionId partitionId) {
        CommittedLog recordedLog = image.getCommittedLog(partitionId);
        PartitionProgress progress = progressByPartition.get(partitionId);
        return progress == null ? recordedLog : recordedLog.withCommit(progress.committedEnd());
    }

    /** Returns the position up to which {@code image} and the later reports show the tail objects to have every record. */
    LogPosition getStoredEnd(MetadataImage image, PartitionId partitionId) {
        LogPosition recordedEnd = image.tail().confirmedEnds().getOrDefault(partitionId, LogPosition.EMPTY);
        PartitionProgress progress = progressByPartition.get(partitionId);
        return progress == null ? recordedEnd : selectLater(recordedEnd, progress.storedEnd());
    }

    /** Removes the partitions without a report since the previous call whose commits are all uploaded, and returns a live view of the others. */
    Set<PartitionId> retainActivePartitions(MetadataImage image) {
        progressByPartition.values().removeIf(progress -> {
            Partition partition = image.getPartition(progress.partitionId());
            return partition == null
                    || (progress.committedEnd().endOffset()
                                    <= partition.remoteLog().endOffset()
                            && !reportedIds.contains(progress.partitionId()));
        });
        reportedIds.clear();
        return progressByPartition.keySet();
    }

    /** Queues the partition's progress for the metadata log, because no leader repeats it any more. */
    void requireRecord(PartitionId partitionId) {
        if (progressByPartition.containsKey(partitionId)) {
            unrecordedIds.add(partitionId);
        }
    }

    /** Returns the records for the oldest queued progress that {@code image} lacks. */
    List<MetadataRecord> takeRecords(MetadataImage image) {
        List<MetadataRecord.CommittedLogEntry> logs = new ArrayList<>();
        List<TailExtent> storedEnds = new ArrayList<>();
        int maxCount = Math.min(
                MAX_PARTITIONS_PER_ENTRY,
                Math.ceilDiv(
                        MAX_DELIVERIES_PER_ENTRY, Math.max(1, image.brokers().size())));
        while (Math.max(logs.size(), storedEnds.size()) < maxCount && !unrecordedIds.isEmpty()) {
            PartitionId partitionId = unrecordedIds.removeFirst();
            Partition partition = image.getPartition(partitionId);
            if (partition == null) {
                continue;
            }
            long remoteEndOffset = partition.remoteLog().endOffset();
            LogPosition storedEnd = getStoredEnd(image, partitionId);
            if (storedEnd.endOffset() > remoteEndOffset
                    && !storedEnd.equals(image.tail().confirmedEnds().get(partitionId))) {
                storedEnds.add(new TailExtent(partitionId, remoteEndOffset, storedEnd));
            }
            CommittedLog log = getCommittedLog(image, partitionId);
            if (!log.equals(image.getCommittedLog(partitionId))) {
                logs.add(new MetadataRecord.CommittedLogEntry(
                        partitionId,
                        log.markBacklog(Math.max(remoteEndOffset, storedEnd.endOffset()), image.clusterTimeMs())));
            }
        }
        List<MetadataRecord> records = new ArrayList<>();
        if (!logs.isEmpty()) {
            records.add(new MetadataRecord.CommittedLogsAdvanced(logs));
        }
        if (!storedEnds.isEmpty()) {
            records.add(new MetadataRecord.TailEndsConfirmed(storedEnds));
        }
        return records;
    }

    ControllerRequest.EndOffsets describeEndOffsets(MetadataImage image, List<UUID> topicIds) {
        return new ControllerRequest.EndOffsets(topicIds.stream()
                .distinct()
                .flatMap(topicId -> Stream.ofNullable(image.getTopic(topicId)))
                .map(topic -> new ControllerRequest.TopicEndOffsets(
                        topic.topicId(),
                        IntStream.range(0, topic.partitions().size())
                                .mapToObj(index -> getCommittedLog(image, new PartitionId(topic.topicId(), index))
                                        .endOffset())
                                .toList()))
                .toList());
    }

    private static PartitionProgress mergeProgress(PartitionProgress earlier, PartitionProgress later) {
        return new PartitionProgress(
                later.partitionId(),
                selectLater(earlier.committedEnd(), later.committedEnd()),
                selectLater(earlier.storedEnd(), later.storedEnd()),
                later.requiresRecord());
    }

    private static LogPosition selectLater(LogPosition first, LogPosition second) {
        return second.compareTo(first) > 0 ? second : first;
    }
}
