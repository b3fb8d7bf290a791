package io.tierlog.controller;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.decision.EntryBuilder;
import io.tierlog.metadata.decision.LogReports;
import io.tierlog.metadata.rpc.ControllerRequest.ReportLog;
import io.tierlog.metadata.rpc.ProposalPriority;
import io.tierlog.metadata.wire.ControllerMessage;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the elections of the partitions that have log reports, because they may wait for a seal or a timeout, and a broker sends each report
 * only once in a session. It also requests the reports that a decision has dropped. Owned by the controller's loop, for one leadership.
 */
final class ElectionRetries {
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final int MAX_PARTITIONS_PER_ENTRY = 1000;

    private final LogReports logReports;
    private final EventLoop loop;
    private final ProposalQueue proposals;
    private final FailureDetector detector;
    private @Nullable PartitionId lastPartitionId;

    ElectionRetries(LogReports logReports, EventLoop loop, ProposalQueue proposals, FailureDetector detector) {
        this.logReports = logReports;
        this.loop = loop;
        this.proposals = proposals;
        this.detector = detector;
    }

    void scheduleRetry() {
        loop.schedule(INTERVAL, this::submitRetry);
    }

    private void submitRetry() {
        for (ReportLog report : logReports.takeDroppedReports()) {
            BrokerSession session = detector.findSession(report.brokerId());
            if (session != null && session.isSubscribed()) {
                session.sendMessage(new ControllerMessage.RepeatReport(report.partitionId()));
            }
        }
        if (logReports.hasReports()) {
            proposals.submitProposal(ProposalPriority.ADMINISTRATION, this::retryElections);
        } else {
            scheduleRetry();
        }
    }

    /** After a change, the next partitions follow at once, since they probably waited for the same event. */
    private Runnable retryElections(EntryBuilder entry) {
        int recordCount = entry.getRecords().size();
        List<PartitionId> partitionIds = logReports.listPartitionsAfter(lastPartitionId, MAX_PARTITIONS_PER_ENTRY);
        for (PartitionId partitionId : partitionIds) {
            entry.retryElection(partitionId);
            lastPartitionId = partitionId;
        }
        return entry.getRecords().size() > recordCount ? this::submitRetry : this::scheduleRetry;
    }
}
