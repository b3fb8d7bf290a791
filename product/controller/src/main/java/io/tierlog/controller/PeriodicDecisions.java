package io.tierlog.controller;

import io.tierlog.common.StoreAccess;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.decision.EntryBuilder;
import io.tierlog.metadata.decision.PartitionRates;
import io.tierlog.metadata.decision.ProgressTable;
import io.tierlog.metadata.rpc.ProposalPriority;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the decisions that no request triggers: broker status, cluster time and delayed elections. Serves one leadership. */
final class PeriodicDecisions {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicDecisions.class);

    /** Each move makes the clients of one partition reconnect, so the moves are spread out. */
    private static final int PREFERRED_LEADER_MOVES_PER_TICK = 8;

    /** Leaders move for load once in five minutes on average, because each move adds an epoch to the metadata. */
    private static final int TICKS_PER_LOAD_MOVE = 600;

    /** The moves that may follow a change of the load, {@link #MIN_TICKS_BETWEEN_LOAD_MOVES} apart. */
    private static final int LOAD_MOVE_BURST = 60;

    private static final int MIN_TICKS_BETWEEN_LOAD_MOVES = 4;

    /** No further broker changes its status in an entry with this many records, so the loss of a rack stays below the size limit. */
    private static final int STATUS_RECORD_THRESHOLD = 20_000;

    private final ControllerConfig config;
    private final RunningClock runningClock;
    private final ClusterClock clusterClock;
    private final EventLoop loop;
    private final ProposalQueue proposals;
    private final FailureDetector detector;
    private final ProgressTable progress;
    private final DemotionPolicy demotionPolicy = new DemotionPolicy();
    private final PartitionRates rates;
    private final ReplicaMover mover;
    private int loadMoveCreditTicks = LOAD_MOVE_BURST * TICKS_PER_LOAD_MOVE;
    private int ticksSinceLoadMove;

    /** False from a search for a load move that found none until the next sample of the rates. */
    private boolean mayFindLoadMove;

    private boolean statusProposalQueued;

    private long lastBrokerChangeNanos;

    PeriodicDecisions(
            ControllerConfig config,
            RunningClock runningClock,
            ClusterClock clusterClock,
            EventLoop loop,
            ProposalQueue proposals,
            FailureDetector detector,
            ProgressTable progress,
            PartitionRates rates,
            ReplicaMover mover) {
        this.config = config;
        this.runningClock = runningClock;
        this.clusterClock = clusterClock;
        this.loop = loop;
        this.proposals = proposals;
        this.detector = detector;
        this.progress = progress;
        this.rates = rates;
        this.mover = mover;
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
        proposals.submitProposal(ProposalPriority.FAILOVER, entry -> {
            statusProposalQueued = false;
            List<FailureDetector.StatusChange> changes = new ArrayList<>();
            for (FailureDetector.StatusChange change : detector.findStatusChanges(entry.getImage())) {
                // The next tick of the controller proposes the others.
                if (changes.isEmpty() || entry.getRecords().size() < STATUS_RECORD_THRESHOLD) {
                    entry.changeBrokerStatus(
                            change.broker().brokerId(), change.broker().brokerEpoch(), change.status());
                    changes.add(change);
                }
            }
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
                ProposalPriority.FAILOVER,
                this::decideTick,
                () -> loop.schedule(config.clusterTimeInterval(), this::proposeTick));
    }

    private void decideTick(EntryBuilder entry) {
        entry.advanceClusterTime(clusterClock.advanceTime());
        entry.recordProgress();
        entry.getTailDecisions().evaluateStreams();
        entry.purgeDueDeletions();
        entry.growOffsetsTopic();
        if (entry.getImage().brokers().keySet().stream().anyMatch(detector::isLongUnavailable)) {
            entry.electWithoutUnavailableReplicas(detector::isLongUnavailable);
        }
        if (detector.hasUnreachableBroker()) {
            entry.replaceUnreachableLeaders();
        }
        if (detector.hasBrokerWith(StoreAccess.FAILING)) {
            detector.requestStoreProbes();
            replaceLeadersWithoutStore(entry);
        }
        mayFindLoadMove |= rates.sampleProgress(entry.getImage(), progress);
        decideDemotions(entry);
        balanceLeaders(entry);
        mover.decideMoves(entry);
    }

    private void replaceLeadersWithoutStore(EntryBuilder entry) {
        if (detector.hasBrokerWith(StoreAccess.AVAILABLE)) {
            for (int brokerId : entry.replaceLeadersWithoutStore()) {
                LOG.warn(
                        "Moving leaderships away from broker {}: it cannot write to the store, and other replicas can",
                        brokerId);
                recordBrokerChange();
            }
        }
    }

    private void decideDemotions(EntryBuilder entry) {
        for (BrokerRegistration broker : entry.getImage().brokers().values()) {
            if (broker.isDemoted() && detector.isLongUnavailable(broker.brokerId())) {
                // A dead broker must not prevent the demotion of another one.
                entry.setBrokerDemotion(broker.brokerId(), null);
            }
        }
        for (DemotionPolicy.Change change : demotionPolicy.decideChanges(
                entry.getImage().brokers().values(), detector::findDelays, rates::getBrokerTraffic)) {
            int brokerId = change.broker().brokerId();
            entry.setBrokerDemotion(brokerId, change.cause());
            recordBrokerChange();
            if (change.cause() == null) {
                LOG.info("Ending the demotion of broker {}: {}", brokerId, change.delays());
            } else {
                LOG.warn("Demoting broker {} (cause={}): {}", brokerId, change.cause(), change.delays());
            }
        }
    }

    private void balanceLeaders(EntryBuilder entry) {
        boolean brokersStable = runningClock.getRunningNanos() - lastBrokerChangeNanos
                > config.preferredLeaderDelay().toNanos();
        loadMoveCreditTicks = Math.min(loadMoveCreditTicks + 1, LOAD_MOVE_BURST * TICKS_PER_LOAD_MOVE);
        ticksSinceLoadMove = Math.min(ticksSinceLoadMove + 1, MIN_TICKS_BETWEEN_LOAD_MOVES);
        boolean allowsLoadMove = brokersStable
                && mayFindLoadMove
                && loadMoveCreditTicks >= TICKS_PER_LOAD_MOVE
                && ticksSinceLoadMove == MIN_TICKS_BETWEEN_LOAD_MOVES;
        if (entry.balanceLeaders(
                rates.getBytesPerSecond(), brokersStable ? PREFERRED_LEADER_MOVES_PER_TICK : 0, allowsLoadMove)) {
            LOG.info("Moving a leadership away from a broker that leads more than its share of the bytes");
            loadMoveCreditTicks -= TICKS_PER_LOAD_MOVE;
            ticksSinceLoadMove = 0;
        } else if (allowsLoadMove) {
            mayFindLoadMove = false;
        }
    }
}
