package io.tierlog.metadata.decision;

import io.tierlog.common.StoreAccess;
import io.tierlog.common.Units;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.placement.AutomaticPlanner;
import io.tierlog.metadata.placement.BrokerState;
import io.tierlog.metadata.placement.MoveConfig;
import io.tierlog.metadata.placement.MovePlan;
import io.tierlog.metadata.placement.MoveReason;
import io.tierlog.metadata.placement.MoveStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the controller replaces the replicas of lost brokers and fills underused ones. Nothing of it is stored: a started move
 * is an ordinary reassignment, and the next leadership plans the rest again. Serves one leadership, and is owned by the thread that
 * decides. See {@code journal/automatic-moves.md}.
 */
public final class AutomaticMoves {
    /** An imbalance that depends on the rates must last for this many settle times. It doubles with each rebalance. */
    private static final int PERSISTENCE_SETTLE_TIMES = 10;

    private static final int MAX_PERSISTENCE_DOUBLINGS = 8;

    /** The doublings end after this long without an imbalance, so a daily pattern of the load stops causing moves. */
    private static final long BACKOFF_RESET_MS = Duration.ofDays(2).toMillis();

    private static final long NO_TIME = -1;

    /** What this class needs from the controller. */
    public interface Host {
        /** Runs {@code planning} on a worker, and then {@code onPlanned} on the thread that decides. */
        void computePlan(Supplier<MovePlan> planning, Consumer<MovePlan> onPlanned);

        void recordMove(MoveReason reason);
    }

    private final MoveConfig config;
    private final Host host;
    private final Requester requester;
    private final BrokerSurvey survey;
    private final long settleMs;
    private long nowMs = NO_TIME;
    private long lastBrokerChangeMs;

    /** No move starts before this time, because an operator's command or the brokers' connections to a new controller may be under way. */
    private long deferralEndMs;

    private boolean isDeferredByOperator;
    private long nextPlanMs;
    private boolean isPlanning;

    /** Increases with each event that outdates a plan. */
    private long planVersion;

    private @Nullable MoveQueue queue;
    private long imbalanceStartMs = NO_TIME;
    private long lastImbalanceMs;
    private int rebalanceCount;
    private MovePlan lastPlan = MovePlan.EMPTY;
    private MoveStatus status = MoveStatus.IDLE;

    public AutomaticMoves(MoveConfig config, FencingTimes fencingTimes, Requester requester, Host host) {
        this.config = config;
        this.host = host;
        this.requester = requester;
        survey = new BrokerSurvey(fencingTimes, config.replaceDelay());
        settleMs = config.settleTime().toMillis();
    }

    public MoveStatus getStatus() {
        return status;
    }

    /** Drops the plan and starts no move for the settle time, because an operator moves replicas. */
    public void deferMoves() {
        deferralEndMs = nowMs + settleMs;
        isDeferredByOperator = true;
        dropPlan();
    }

    /** Called with each tick. Its cost depends on the brokers and on the moves, not on the other partitions. */
    public void decideMoves(EntryBuilder builder) {
        PendingEntry entry = builder.getPendingEntry();
        MetadataImage image = entry.getImage();
        if (nowMs == NO_TIME) {
            deferralEndMs = image.clusterTimeMs() + settleMs / 3;
        }
        nowMs = image.clusterTimeMs();
        PartitionIndex index = entry.updatePartitionIndex();
        followBrokers(image, index);
        String hold = findHold(image);
        String balanceHold = findBalanceHold(entry);
        if (hold != null || (balanceHold != null && lastPlan.reason() == MoveReason.BALANCE)) {
            queue = null;
        }
        if (queue != null) {
            startMoves(builder, queue, index);
        } else if (hold == null && nowMs >= deferralEndMs) {
            startPlanning(entry, balanceHold == null);
        }
        status = new MoveStatus(
                index.countReassigning(),
                queue == null ? 0 : queue.getWaitingCount(),
                hold != null ? hold : describeActivity(index, balanceHold));
    }

    private void followBrokers(MetadataImage image, PartitionIndex index) {
        Map<Integer, BrokerState> previousStates = survey.getStates();
        survey.surveyBrokers(image, index);
        if (survey.getStates().equals(previousStates)) {
            return;
        }
        lastBrokerChangeMs = nowMs;
        dropPlan();
        survey.getStates().forEach((brokerId, state) -> {
            BrokerState previous = previousStates.getOrDefault(brokerId, BrokerState.LOST);
            if (state == BrokerState.AVAILABLE && (previous == BrokerState.LOST || previous == BrokerState.DRAINED)) {
                rebalanceCount = 0;
            }
        });
    }

    private void dropPlan() {
        planVersion++;
        queue = null;
        lastPlan = MovePlan.EMPTY;
        nextPlanMs = nowMs;
    }

    /** Returns why no move may start, or null. */
    private @Nullable String findHold(MetadataImage image) {
        if (!image.deletionQueue().enabled()) {
            return "none starts between a restore and 'tierlog enable-deletion'";
        } else if (survey.hasWideFailure()) {
            return "none starts while the brokers %s are down, which is most of a rack or over a third of the cluster; if they are gone, run 'tierlog broker drain' for each"
                    .formatted(survey.listMissingBrokers());
        } else if (!AuditDecisions.hasCapacityForMoves(image)) {
            return "none starts until the store has received the audit log";
        }
        return null;
    }

    /** Returns why no broker may be filled, which is empty if an operator need not know it, or null. */
    private @Nullable String findBalanceHold(PendingEntry entry) {
        MetadataImage image = entry.getImage();
        if (!config.rebalanceEnabled()
                || !survey.listMissingBrokers(BrokerState.DOWN).isEmpty()
                || nowMs - lastBrokerChangeMs < settleMs) {
            return "";
        } else if (image.releases().stream().anyMatch(node -> node.supportsLevel(image.featureLevel() + 1))) {
            return "no broker is filled before 'tierlog upgrade finalize'";
        } else if (image.brokers().keySet().stream()
                .anyMatch(brokerId -> entry.getInputs().storeAccess().apply(brokerId) == StoreAccess.FAILING)) {
            // A move would copy the backlog, and remove the local segments that serve the consumers.
            return "no broker is filled while one cannot write to the store";
        }
        return null;
    }

    private void startMoves(EntryBuilder builder, MoveQueue moves, PartitionIndex index) {
        MoveReason reason = moves.getPlan().reason();
        for (MovePlan.Move move : moves.takeMoves(builder.getImage(), index, survey)) {
            builder.startAutomaticMove(move, reason, requester);
            host.recordMove(reason);
        }
        if (moves.getWaitingCount() == 0 || nowMs - moves.getLastStartMs() > PERSISTENCE_SETTLE_TIMES * settleMs) {
            rebalanceCount += reason == MoveReason.BALANCE ? 1 : 0;
            imbalanceStartMs = NO_TIME;
            queue = null;
            lastPlan = MovePlan.EMPTY;
        }
    }

    private void startPlanning(PendingEntry entry, boolean allowsBalance) {
        boolean needsReplacement = !survey.listMissingBrokers(BrokerState.LOST).isEmpty();
        if (isPlanning || nowMs < nextPlanMs || !(needsReplacement || allowsBalance)) {
            return;
        }
        isPlanning = true;
        long version = planVersion;
        MetadataImage image = entry.getImage();
        Map<Integer, BrokerState> states = survey.getStates();
        PartitionRates.LiveRates rates = entry.getInputs().rates().getLiveRates();
        host.computePlan(
                () -> {
                    AutomaticPlanner planner = new AutomaticPlanner(image, states, rates.computeRates());
                    MovePlan plan = needsReplacement ? planner.planReplacement() : MovePlan.EMPTY;
                    return plan.moves().isEmpty() && allowsBalance ? planner.planBalance() : plan;
                },
                plan -> {
                    isPlanning = false;
                    if (version == planVersion) {
                        nextPlanMs = nowMs + (needsReplacement ? settleMs / 3 : settleMs);
                        acceptPlan(plan);
                    }
                });
    }

    private void acceptPlan(MovePlan plan) {
        lastPlan = plan;
        if (plan.moves().isEmpty()) {
            imbalanceStartMs = NO_TIME;
            return;
        }
        if (plan.reason() == MoveReason.BALANCE) {
            rebalanceCount = nowMs - lastImbalanceMs > BACKOFF_RESET_MS ? 0 : rebalanceCount;
            // Nothing shows that the imbalance has lasted through a long time without plans.
            boolean isContinued = imbalanceStartMs != NO_TIME && nowMs - lastImbalanceMs <= 4 * settleMs;
            imbalanceStartMs = isContinued ? imbalanceStartMs : nowMs;
            lastImbalanceMs = nowMs;
            if (nowMs < computeRebalanceTimeMs(plan)) {
                return;
            }
        }
        queue = new MoveQueue(plan, nowMs);
    }

    private long computeRebalanceTimeMs(MovePlan plan) {
        return plan.dependsOnRates() || rebalanceCount > 0
                ? imbalanceStartMs
                        + ((PERSISTENCE_SETTLE_TIMES * settleMs) << Math.min(rebalanceCount, MAX_PERSISTENCE_DOUBLINGS))
                : imbalanceStartMs;
    }

    private String describeActivity(PartitionIndex index, @Nullable String balanceHold) {
        List<Integer> lostIds = survey.listMissingBrokers(BrokerState.LOST);
        List<Integer> downIds = survey.listMissingBrokers(BrokerState.DOWN);
        if (isDeferredByOperator && nowMs < deferralEndMs) {
            return "the controller starts none while an operator moves replicas";
        } else if (queue != null) {
            return (lastPlan.reason() == MoveReason.BALANCE
                            ? "filling the brokers "
                            : "replacing the replicas of the lost brokers ")
                    + lastPlan.brokerIds();
        } else if (!lostIds.isEmpty()) {
            return "the lost brokers %s have %d replicas; each needs a writable leader, intact objects and another available broker"
                    .formatted(
                            lostIds,
                            lostIds.stream().mapToInt(index::getReplicaCount).sum());
        } else if (!downIds.isEmpty() && config.replaceDelay() != null) {
            return "the replicas of the brokers %s are replaced after %s without them"
                    .formatted(
                            downIds, Units.formatDuration(config.replaceDelay().toMillis()));
        } else if (balanceHold == null && !lastPlan.moves().isEmpty() && imbalanceStartMs != NO_TIME) {
            return "the brokers %s are filled if they stay underused for another %s"
                    .formatted(
                            lastPlan.brokerIds(),
                            Units.formatDuration(Math.max(0, computeRebalanceTimeMs(lastPlan) - nowMs)));
        }
        return Objects.requireNonNullElse(balanceHold, "");
    }
}
