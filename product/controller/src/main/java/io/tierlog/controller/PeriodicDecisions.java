package io.tierlog.controller;

import io.tierlog.common.io.EventLoop;
import io.tierlog.controller.ProposalQueue.Priority;
import io.tierlog.metadata.decision.EntryBuilder;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the decisions that no request asks for: broker status, cluster time and delayed elections. Serves one leadership. */
final class PeriodicDecisions {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicDecisions.class);

    /** How long after the first broker the catch-up of the cluster time waits for the clocks of a majority. */
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(3);

    /** Each move makes the clients of one partition reconnect, so the moves are spread out. */
    private static final int PREFERRED_LEADER_MOVES_PER_TICK = 8;

    private final ControllerContext context;
    private final EventLoop loop;
    private final ProposalQueue proposals;
    private final FailureDetector detector;
    private boolean statusProposalQueued;
    private boolean catchUpTimerStarted;
    private long lastBrokerChangeNanos;

    PeriodicDecisions(ControllerContext context, EventLoop loop, ProposalQueue proposals, FailureDetector detector) {
        this.context = context;
        this.loop = loop;
        this.proposals = proposals;
        this.detector = detector;
        this.lastBrokerChangeNanos = context.runningClock().getRunningNanos();
    }

    void start() {
        // A segment that was committed before the catch-up would age by the whole length of the stop.
        proposals.setTieringHeld(context.clusterClock().isCatchUpPending());
        proposeTick();
    }

    /** Proposes the changes of broker status that are due. */
    void checkBrokers() {
        if (statusProposalQueued
                || detector.findStatusChanges(context.getImage()).isEmpty()) {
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
        lastBrokerChangeNanos = context.runningClock().getRunningNanos();
    }

    /** Lets the cluster time catch up with a full stop, once a majority of the brokers has told its clock. */
    void handleNewSession() {
        if (!context.clusterClock().isCatchUpPending()) {
            return;
        }
        int brokerClockCount = detector.estimateWallClocksMs().size() - 1;
        if (brokerClockCount > context.getImage().brokers().size() / 2) {
            proposeCatchUp(detector::estimateWallClocksMs);
        } else if (!catchUpTimerStarted) {
            catchUpTimerStarted = true;
            loop.schedule(CATCH_UP_TIMEOUT, () -> proposeCatchUp(List::of));
        }
    }

    private void proposeCatchUp(Supplier<List<Long>> wallClocksMs) {
        proposals.submitDecision(
                Priority.FAILOVER,
                entry -> {
                    if (context.clusterClock().isCatchUpPending()) {
                        setTime(entry, context.clusterClock().catchUp(readTime(entry), wallClocksMs.get()));
                    }
                },
                () -> proposals.setTieringHeld(false));
    }

    private void proposeTick() {
        Runnable scheduleNextTick = () -> loop.schedule(context.config().clusterTimeInterval(), this::proposeTick);
        if (context.clusterClock().isCatchUpPending()) {
            scheduleNextTick.run();
            return;
        }
        proposals.setTieringHeld(false);
        proposals.submitDecision(Priority.FAILOVER, this::decideTick, scheduleNextTick);
    }

    private void decideTick(EntryBuilder entry) {
        setTime(entry, context.clusterClock().advanceTime(readTime(entry), detector.estimateWallClocksMs()));
        if (entry.getImage().brokers().keySet().stream().anyMatch(detector::isLongUnavailable)) {
            entry.electWithoutUnavailableReplicas(detector::isLongUnavailable);
        }
        if (context.runningClock().getRunningNanos() - lastBrokerChangeNanos
                > context.config().preferredLeaderDelay().toNanos()) {
            entry.restorePreferredLeaders(PREFERRED_LEADER_MOVES_PER_TICK);
        }
    }

    private ClusterClock.Reading readTime(EntryBuilder entry) {
        return new ClusterClock.Reading(entry.getImage().clusterTimeMs(), proposals.getWallClockMs());
    }

    private void setTime(EntryBuilder entry, ClusterClock.Reading reading) {
        entry.advanceClusterTime(reading.clusterTimeMs());
        proposals.setWallClockMs(reading.wallClockMs());
    }
}
