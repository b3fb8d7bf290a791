package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerRequest.ReportLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest report of each log whose partition has no writable leader. Brokers send them again in a new session, so a new controller leader starts
 * with an empty instance. Owned by the thread that decides.
 */
public final class LogReports {
    private final NavigableMap<PartitionId, Map<Integer, ReportLog>> reports = new TreeMap<>();

    /** The reports that their brokers must send again. */
    private final List<ReportLog> droppedReports = new ArrayList<>();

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
                dropReport(partitionId, broker.brokerId());
            }
        }
        possibleHolderIds = Map.of(partitionId, brokerIds);
    }

    List<Integer> listPossibleHolders(PartitionId partitionId) {
        return possibleHolderIds.getOrDefault(partitionId, List.of());
    }

    /** Returns the reports for one partition, in the order of the broker ids. */
    Collection<ReportLog> getReports(PartitionId partitionId) {
        return reports.getOrDefault(partitionId, Map.of()).values();
    }

    public boolean hasReports() {
        return !reports.isEmpty();
    }

    /** Returns up to {@code maxCount} partitions with reports. They follow {@code previousId}, and continue with the first after the last. */
    public List<PartitionId> listPartitionsAfter(@Nullable PartitionId previousId, int maxCount) {
        Stream<PartitionId> partitionIds = previousId == null
                ? reports.keySet().stream()
                : Stream.concat(
                        reports.tailMap(previousId, false).keySet().stream(),
                        reports.headMap(previousId, true).keySet().stream());
        return partitionIds.limit(maxCount).toList();
    }

    public List<ReportLog> takeDroppedReports() {
        List<ReportLog> taken = List.copyOf(droppedReports);
        droppedReports.clear();
        return taken;
    }

    /** Removes the reports of a partition that still has no writable leader. */
    void dropReports(PartitionId partitionId) {
        droppedReports.addAll(getReports(partitionId));
        removePartition(partitionId);
    }

    private void dropReport(PartitionId partitionId, int brokerId) {
        ReportLog report = reports.getOrDefault(partitionId, new TreeMap<>()).remove(brokerId);
        if (report != null) {
            droppedReports.add(report);
        }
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
