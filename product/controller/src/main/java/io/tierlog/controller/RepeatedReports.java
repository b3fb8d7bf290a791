package io.tierlog.controller;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.decision.EntryBuilder;
import io.tierlog.metadata.decision.LogReports;
import io.tierlog.metadata.rpc.ControllerRequest.ReportLog;
import io.tierlog.metadata.rpc.ProposalPriority;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides the log reports that the controller already has. Every replica of a partition without a leader repeats its report, so they
 * get the lowest priority and at most one proposal each. Owned by the controller's loop, for one leadership.
 */
final class RepeatedReports {
    private final LogReports logReports;
    private final ProposalQueue proposals;
    private final Set<ReportLog> queuedReports = new HashSet<>();

    RepeatedReports(LogReports logReports, ProposalQueue proposals) {
        this.logReports = logReports;
        this.proposals = proposals;
    }

    void submitReport(ReportLog report) {
        if (queuedReports.add(report)) {
            proposals.submitDecision(ProposalPriority.TIERING, entry -> decideReport(entry, report), () -> {});
        }
    }

    private void decideReport(EntryBuilder entry, ReportLog report) {
        queuedReports.remove(report);
        try {
            // A later report may have overtaken this one.
            if (logReports.containsReport(report)) {
                entry.decideRequest(report);
            }
        } catch (RequestException _) {
            // Its leader epoch or broker epoch has ended.
        }
    }
}
