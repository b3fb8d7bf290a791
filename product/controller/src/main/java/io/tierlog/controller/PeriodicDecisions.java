package io.tierlog.controller;

import io.tierlog.common.io.EventLoop;
import io.tierlog.controller.ProposalQueue.Priority;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.decision.EntryBuilder;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the decisions that no request triggers: broker status, cluster time and delayed elections. Serves one leadership. */
final class PeriodicDecisions {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicDecisions.class);

    /** Each move makes the clients of one partition reconnect, so the moves are spread out. */
    private static final int PREFERRED_LEADER_MOVES_PER_TICK = 8;

    private final ControllerConfig config;
    private final RunningClock runningClock;
    private final ClusterClock clusterClock;
    private final EventLoop loop;
    private final ProposalQueue proposals;
    private final FailureDetector detector;
    private boolean statusProposalQueued;

    private long lastBrokerChangeNanos;

    PeriodicDecisions(
            ControllerConfig config,
            RunningClock runningClock,
            ClusterClock clusterClock,
            EventLoop loop,
            ProposalQueue proposals,
            FailureDetector detector) {
        this.config = config;
        this.runningClock = runningClock;
        this.clusterClock = clusterClock;
        this.loop = loop;
        this.proposals = proposals;
        this.detector = detector;
        this.lastBrokerChangeNanos = runningClock.getRunningNanos();
    }

    void start() {

        proposeTick();
    }

    /** Proposes the changes of broker status that are due. */
    void checkBrokers(MetadataImage image) {
        if (statusProposalQueued || detector.findStatusChanges(image).isEmpty()) {
            return;
        }
        statusProposalQueued = true;
        proposals.submitProposal(Priority.FAILOVER, entry -> {
            statusProposalQueued = false;
            List<FailureDetector.StatusChange> changes = detector.findStatusChanges(entry.getImage());
            changes.forEach(change -> entry.changeBrokerStatus(
                    change.broker().brokerId(), change.broker().brokerEpoch(), change.status()));
            return () -> changes.forEach(change -> {
                LOG.info(
                        "Broker {} (brokerEpoch={}) is now {}: {}",
                        change.broker().brokerId(),
                        change.broker().brokerEpoch(),
                        change.status(),
                        change.reason());
                recordBrokerChange();
            });
        });
    }

    void recordBrokerChange() {
        lastBrokerChangeNanos = runningClock.getRunningNanos();
    }

    private void proposeTick() {
        proposals.submitDecision(
                Priority.FAILOVER,
                this::decideTick,
                () -> loop.schedule(config.clusterTimeInterval(), this::proposeTick));
    }

    private void decideTick(EntryBuilder entry) {
        entry.advanceClusterTime(clusterClock.advanceTime());
        entry.recordCommittedLogs();
        entry.purgeDueDeletions();
        entry.growOffsetsTopic();
        if (entry.getImage().brokers().keySet().stream().anyMatch(detector::isLongUnavailable)) {
            entry.electWithoutUnavailableReplicas(detector::isLongUnavailable);
        }
        if (detector.hasUnreachableBroker()) {
            entry.replaceUnreachableLeaders();
        }
        if (runningClock.getRunningNanos() - lastBrokerChangeNanos
                > config.preferredLeaderDelay().toNanos()) {
            entry.restorePreferredLeaders(PREFERRED_LEADER_MOVES_PER_TICK);
        }
    }
}
