package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.CommittedLog;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.ReportLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The latest report of each log whose partition has no writable leader, and the committed offsets that the metadata log
 * does not have yet. Brokers repeat both, so a new controller leader starts with an empty instance. Owned by the thread
 * that decides.
 */
public final class LogReports {
    /** Keeps an entry far below the size limit of the consensus log. */
    private static final int MAX_EPOCHS_PER_ENTRY = 60_000;

    private final NavigableMap<PartitionId, Map<Integer, ReportLog>> reports = new TreeMap<>();

    /** In the order of arrival, so that no partition is starved by {@link #MAX_EPOCHS_PER_ENTRY}. */
    private final SequencedMap<PartitionId, CommittedLog> committedLogs = new LinkedHashMap<>();

    /** The brokers that may have a log of the partition of the latest survey. */
    private Map<PartitionId, List<Integer>> possibleHolderIds = Map.of();

    /**
     * Prepares one decision of a recovery. An active broker without an answer may have ended, so its report is dropped.
     *
     * @param answers whether each process has a log of the partition, by start id
     */
    public void applySurvey(MetadataImage image, PartitionId partitionId, Map<UUID, Boolean> answers) {
        List<Integer> brokerIds = new ArrayList<>();
        for (BrokerRegistration broker : image.brokers().values()) {
            if (answers.getOrDefault(broker.startId(), true)) {
                brokerIds.add(broker.brokerId());
            }
            if (!answers.containsKey(broker.startId())) {
                reports.getOrDefault(partitionId, new TreeMap<>()).remove(broker.brokerId());
            }
        }
        possibleHolderIds = Map.of(partitionId, brokerIds);
    }

    List<Integer> listPossibleHolders(PartitionId partitionId) {
        return possibleHolderIds.getOrDefault(partitionId, List.of());
    }

    public void addCommittedLogs(ControllerRequest.ReportCommittedLogs report) {
        report.entries()
                .forEach(entry -> committedLogs.merge(entry.partitionId(), entry.log(), CommittedLog::mergeReport));
    }

    CommittedLog getCommittedLog(PartitionId partitionId) {
        return committedLogs.getOrDefault(partitionId, CommittedLog.EMPTY);
    }

    /** Removes the oldest committed offsets, and returns those that are later than the ones in {@code image}. */
    List<MetadataRecord.CommittedLogEntry> takeCommittedLogs(MetadataImage image) {
        List<MetadataRecord.CommittedLogEntry> entries = new ArrayList<>();
        int epochCount = 0;
        while (epochCount < MAX_EPOCHS_PER_ENTRY && !committedLogs.isEmpty()) {
            Map.Entry<PartitionId, CommittedLog> report = committedLogs.pollFirstEntry();
            PartitionId partitionId = report.getKey();
            CommittedLog recordedLog = image.getCommittedLog(partitionId);
            CommittedLog log = recordedLog.mergeReport(report.getValue());
            if (image.getPartition(partitionId) != null && !log.equals(recordedLog)) {
                entries.add(new MetadataRecord.CommittedLogEntry(
                        partitionId, log.markBacklog(image.findStoredEndOffset(partitionId), image.clusterTimeMs())));
                epochCount += log.epochs().size();
            }
        }
        return entries;
    }

    /** Returns the reports for one partition, in the order of the broker ids. */
    Collection<ReportLog> getReports(PartitionId partitionId) {
        return reports.getOrDefault(partitionId, Map.of()).values();
    }

    public boolean containsReport(ReportLog report) {
        return report.equals(getReport(report.partitionId(), report.brokerId()));
    }

    void addReport(ReportLog report) {
        reports.computeIfAbsent(report.partitionId(), _ -> new TreeMap<>()).put(report.brokerId(), report);
    }

    @Nullable
    ReportLog getReport(PartitionId partitionId, int brokerId) {
        return reports.getOrDefault(partitionId, Map.of()).get(brokerId);
    }

    void removePartition(PartitionId partitionId) {
        reports.remove(partitionId);
    }

    void removeTopic(UUID topicId) {
        reports.subMap(new PartitionId(topicId, 0), new PartitionId(topicId, Integer.MAX_VALUE))
                .clear();
    }
}
