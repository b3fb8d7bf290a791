package io.tierlog.broker.control;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.rpc.ControllerRequest.ReportLog;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * The latest log report of each partition in the current session. The shards offer their reports periodically, and only a changed or failed one
 * is sent. Owned by the metadata client's loop.
 */
final class SentReports {
    private record SentReport(ReportLog report, CompletableFuture<Object> result) {}

    private final BiConsumer<ReportLog, CompletableFuture<Object>> sender;
    private final Map<PartitionId, SentReport> reports = new HashMap<>();

    SentReports(BiConsumer<ReportLog, CompletableFuture<Object>> sender) {
        this.sender = sender;
    }

    void sendReport(ReportLog report, CompletableFuture<Object> result) {
        SentReport previous = reports.get(report.partitionId());
        if (previous != null
                && previous.report().equals(report)
                && !previous.result().isCompletedExceptionally()) {
            Futures.forwardOutcome(previous.result(), result);
        } else {
            reports.put(report.partitionId(), new SentReport(report, result));
            sender.accept(report, result);
        }
    }

    /** Makes the next report of the partition go to the controller. */
    void removeReport(PartitionId partitionId) {
        reports.remove(partitionId);
    }

    void removeAllReports() {
        reports.clear();
    }

    /** Frees the reports whose leader epochs have ended. */
    void removeObsoleteReports(MetadataImage image) {
        reports.values().removeIf(sent -> {
            Partition partition = image.getPartition(sent.report().partitionId());
            return partition == null
                    || partition.state().leaderEpoch() != sent.report().leaderEpoch();
        });
    }
}
