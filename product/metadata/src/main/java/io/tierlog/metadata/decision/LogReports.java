package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest.ReportLog;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The latest report of each replica whose partition has no writable leader. Replicas repeat their reports, so a new
 * controller leader starts with an empty instance. Owned by the thread that decides.
 */
public final class LogReports {
    private final NavigableMap<PartitionId, Map<Integer, ReportLog>> reports = new TreeMap<>();

    void addReport(ReportLog report) {
        reports.computeIfAbsent(report.partitionId(), _ -> new HashMap<>()).put(report.brokerId(), report);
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
