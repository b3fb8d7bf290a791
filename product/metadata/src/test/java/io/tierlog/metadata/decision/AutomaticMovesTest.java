package io.tierlog.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.format.Release;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.NodeRelease;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.placement.MoveConfig;
import io.tierlog.metadata.placement.MovePlan;
import io.tierlog.metadata.placement.MoveReason;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.PartitionProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the controller's ticks. Every running replica joins its ISR after one tick. Broker n is in rack n % 3. */
class AutomaticMovesTest implements AutomaticMoves.Host {
    private static final Duration DELAY = Duration.ofMinutes(15);
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private final FencingTimes fencingTimes = new FencingTimes();
    private final List<MoveReason> startedMoves = new ArrayList<>();
    private final Map<PartitionId, Long> endOffsets = new HashMap<>();
    private TestCluster cluster;
    private AutomaticMoves moves = createMoves(true, DELAY);
    private ToDoubleFunction<PartitionId> bytesPerSecond = _ -> 0;
    private boolean completesCopies = true;
    private long tickMs = 5_000;

    @Override
    public void computePlan(Supplier<MovePlan> planning, Consumer<MovePlan> onPlanned) {
        onPlanned.accept(planning.get());
    }

    @Override
    public void recordMove(MoveReason reason) {
        startedMoves.add(reason);
    }

    @Test
    void replacesALostBrokerWithinItsRackAfterTheDelay() {
        createCluster(9, 90);
        cluster.setStatus(Status.FENCED, 1);
        runFor(DELAY.minusSeconds(10));
        assertThat(startedMoves).isEmpty();
        assertThat(moves.getStatus().activity()).contains("[1] are replaced after");

        runFor(MINUTE);

        assertThat(startedMoves).hasSize(30).containsOnly(MoveReason.REPLACEMENT);
        assertThat(listStates()).allMatch(state -> state.isr().size() == 3 && countRacks(state) == 3);
        assertThat(cluster.image.auditLog().events())
                .filteredOn(event -> event.action().operation().equals("ReplaceReplicas"))
                .hasSize(30)
                .allMatch(event -> event.action().resource().equals("topic:events"));
    }

    @Test
    void restartsTheDelayWithEachReturnOfTheBroker() {
        createCluster(6, 12);
        for (int count = 0; count < 3; count++) {
            cluster.setStatus(Status.FENCED, 1);
            runFor(DELAY.minus(MINUTE));
            cluster.setStatus(Status.ACTIVE, 1);
            runFor(MINUTE);
        }
        assertThat(startedMoves).isEmpty();
    }

    @Test
    void waitsForALostRackAndForItsLastBroker() {
        createCluster(9, 18);
        cluster.setStatus(Status.FENCED, 1, 4, 7);
        runFor(DELAY.multipliedBy(3));
        assertThat(moves.getStatus().activity()).contains("[1, 4, 7] are down");
        cluster.setStatus(Status.ACTIVE, 1, 4);
        runFor(DELAY.minus(MINUTE));
        assertThat(startedMoves).isEmpty();

        runFor(MINUTE.multipliedBy(2));
        assertThat(countReplicas(7)).isZero();
    }

    @Test
    void waitsForOverAThirdOfTheBrokers() {
        createCluster(12, 24);
        cluster.setStatus(Status.FENCED, 1, 2, 3, 4, 5);
        runFor(DELAY.multipliedBy(2));
        assertThat(startedMoves).isEmpty();
    }

    @Test
    void leavesTheRackOnlyIfNoBrokerOfItCanReturn() {
        createCluster(4, 8);
        cluster.setStatus(Status.FENCED, 2);
        runFor(DELAY.minus(MINUTE));
        addBrokers(5);
        cluster.setStatus(Status.FENCED, 5);
        runFor(DELAY.dividedBy(2));
        assertThat(startedMoves).isEmpty();

        runFor(DELAY);
        assertThat(listStates()).allMatch(state -> state.isr().size() == 3 && countRacks(state) == 2);

        cluster.setStatus(Status.ACTIVE, 5);
        runFor(MINUTE);
        assertThat(listStates()).allMatch(state -> state.isr().size() == 3 && countRacks(state) == 3);
    }

    @Test
    void keepsAReplicaThatMayBeTheLastCopy() {
        createCluster(6, 1);
        PartitionId unreplicated = cluster.createPartition(1);
        PartitionId damaged = cluster.createPartition(2, 1, 3);
        PartitionId intact = cluster.createPartition(2, 1, 3);
        cluster.uploadSegment(damaged, 10);
        cluster.sendRequest(new ControllerRequest.ReportObjectCheck(damaged, new OffsetRange(0, 10), true));
        cluster.setStatus(Status.FENCED, 1);

        runFor(DELAY.multipliedBy(2));

        assertThat(cluster.getState(unreplicated).replicas()).containsExactly(1);
        assertThat(cluster.getState(damaged).replicas()).containsExactly(2, 1, 3);
        assertThat(cluster.getState(intact).replicas()).containsExactly(2, 4, 3);
        assertThat(cluster.getState(intact).pinned()).isTrue();
        assertThat(moves.getStatus().activity()).contains("[1] have 2 replicas");
    }

    @Test
    void choosesAnotherTargetIfTheFirstIsLostToo() {
        createCluster(12, 1);
        PartitionId partitionId = cluster.createPartition(2, 1, 3);
        completesCopies = false;
        cluster.setStatus(Status.FENCED, 1);
        runFor(DELAY.plus(MINUTE));
        int firstTargetId = cluster.getState(partitionId).addingReplicas().getFirst();
        cluster.setStatus(Status.FENCED, firstTargetId);
        completesCopies = true;

        runFor(DELAY.plus(MINUTE));

        assertThat(cluster.getState(partitionId).isr()).hasSize(3).doesNotContain(1, firstTargetId);
        assertThat(cluster.getState(partitionId).isReassigning()).isFalse();
    }

    @Test
    void leavesAnOperatorsReassignmentThatWaitsForALostBroker() {
        createCluster(6, 1);
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        cluster.setStatus(Status.FENCED, 4);
        cluster.sendRequest(new ControllerRequest.ReassignPartition(partitionId, List.of(4, 2, 3)));
        runFor(DELAY.multipliedBy(2));
        assertThat(cluster.getState(partitionId).addingReplicas()).containsExactly(4);
    }

    @Test
    void givesNothingToADrainedBrokerAndTakesNothingFromIt() {
        createCluster(4, 24);
        addBrokers(5, 6);
        cluster.sendRequest(new ControllerRequest.SetBrokerDrained(4, true));
        cluster.sendRequest(new ControllerRequest.SetBrokerDrained(5, true));
        long replicaCount = countReplicas(4);

        runFor(DELAY);

        assertThat(countReplicas(4)).isEqualTo(replicaCount);
        assertThat(countReplicas(5)).isZero();
        assertThat(countReplicas(6)).isPositive();
    }

    @Test
    void balancesOnlyThePartitionsThatNoClientHasPlaced() {
        createCluster(3, 2);
        List<PartitionId> created = List.copyOf(endOffsets.keySet());
        cluster.sendRequest(new ControllerRequest.ReassignPartition(created.getFirst(), List.of(3, 2, 1)));
        PartitionId explicit = cluster.createPartition(1, 2, 3);
        PartitionId released = cluster.createPartition(1, 2, 3);
        cluster.sendRequest(new ControllerRequest.ReassignPartition(released, List.of(2, 1, 3), true));
        addBrokers(4, 5, 6);

        runFor(MINUTE);

        assertThat(cluster.getState(created.getFirst()).replicas()).containsExactly(3, 2, 1);
        assertThat(cluster.getState(explicit).replicas()).containsExactly(1, 2, 3);
        assertThat(cluster.getState(created.getLast()).replicas()).containsOnly(4, 5, 6);
        assertThat(cluster.getState(released).replicas()).containsOnly(4, 5, 6);
    }

    @Test
    void fillsNewBrokersByTheLiveLoadAtALimitedRate() {
        createCluster(3, 4);
        bytesPerSecond = _ -> 100e6;
        runFor(MINUTE);
        createTopic("live", 200);
        List<PartitionId> liveIds = endOffsets.keySet().stream()
                .filter(id -> id.topicId().equals(cluster.image.getTopic("live").topicId()))
                .toList();
        bytesPerSecond = id -> liveIds.contains(id) ? 50_000 : 0;
        addBrokers(4, 5, 6);
        tickMs = 500;

        runFor(Duration.ofSeconds(40));
        assertThat(startedMoves).hasSizeBetween(15, 24);
        runFor(MINUTE.multipliedBy(2));

        for (int brokerId = 1; brokerId <= 6; brokerId++) {
            assertThat(liveIds.stream().map(id -> cluster.getState(id).replicas()))
                    .filteredOn(containsBroker(brokerId))
                    .hasSizeBetween(90, 110);
        }
        int moveCount = startedMoves.size();
        tickMs = 5_000;
        runFor(DELAY);
        assertThat(startedMoves).hasSize(moveCount);
    }

    @Test
    void boundsTheConcurrentCopiesOfABroker() {
        createCluster(3, 200);
        addBrokers(4);
        completesCopies = false;
        runFor(MINUTE);
        assertThat(moves.getStatus().runningCount()).isEqualTo(MoveQueue.MAX_COPIES_PER_BROKER);
    }

    /** The load always goes to the group of brokers with more partitions, so no assignment stays balanced. */
    @Test
    void followsAShiftingLoadLessAndLessOften() {
        createCluster(6, 24);
        runFor(MINUTE);
        bytesPerSecond = id -> cluster.getState(id).replicas().contains(1) ? 1e6 : 0;
        runFor(Duration.ofMinutes(4));
        assertThat(startedMoves).isEmpty();
        assertThat(moves.getStatus().activity()).contains("if they stay underused");

        List<Integer> minutesWithMoves = new ArrayList<>();
        for (int minute = 4; minute < 180; minute++) {
            startedMoves.clear();
            List<PartitionId> loadedIds = endOffsets.keySet().stream()
                    .filter(id -> (countReplicas(1) > 12)
                            == cluster.getState(id).replicas().contains(1))
                    .toList();
            bytesPerSecond = id -> loadedIds.contains(id) ? 1e6 : 0;
            runFor(MINUTE);
            if (!startedMoves.isEmpty() && !minutesWithMoves.contains(minute - 1)) {
                minutesWithMoves.add(minute);
            }
        }
        assertThat(minutesWithMoves).hasSizeBetween(2, 5);
    }

    @Test
    void defersToAnOperatorsCommand() {
        createCluster(3, 12);
        addBrokers(4);
        for (int count = 0; count < 10; count++) {
            runFor(Duration.ofSeconds(20));
            moves.deferMoves();
        }
        assertThat(startedMoves).isEmpty();
        runFor(MINUTE);
        assertThat(countReplicas(4)).isPositive();
    }

    @Test
    void fillsNoBrokerBeforeAnUpgradeIsFinalized() {
        createCluster(3, 12);
        addBrokers(4);
        int level = cluster.image.featureLevel();
        cluster.runOperation(entry -> entry.getUpgradeDecisions()
                .registerReleases(
                        NodeConfig.Role.CONTROLLER,
                        List.of(new NodeRelease(
                                NodeConfig.Role.CONTROLLER,
                                1,
                                new Release("next", new FeatureLevels(level, level + 1))))));
        runFor(DELAY);
        assertThat(startedMoves).isEmpty();

        cluster.runOperation(entry -> entry.getUpgradeDecisions().raiseLevel(level + 1));
        runFor(MINUTE);
        assertThat(countReplicas(4)).isPositive();
    }

    @Test
    void movesNothingUntilDeletionIsEnabledAfterARestore() {
        createCluster(3, 12);
        addBrokers(4);
        cluster.image =
                cluster.image.withChanges(image -> image.deletionQueue = image.deletionQueue.withEnabled(false));
        cluster.setStatus(Status.FENCED, 1);
        runFor(DELAY.multipliedBy(2));
        assertThat(startedMoves).isEmpty();

        cluster.sendRequest(new ControllerRequest.EnableDeletion());
        runFor(MINUTE);
        assertThat(countReplicas(1)).isZero();
    }

    @Test
    void obeysEachSetting() {
        createCluster(3, 12);
        addBrokers(4, 5, 6);
        moves = createMoves(false, null);
        runFor(DELAY);
        cluster.setStatus(Status.FENCED, 1);
        runFor(DELAY.multipliedBy(2));
        assertThat(startedMoves).isEmpty();

        moves = createMoves(false, DELAY);
        runFor(MINUTE);
        assertThat(startedMoves).hasSize(12).containsOnly(MoveReason.REPLACEMENT);
    }

    private AutomaticMoves createMoves(boolean rebalanceEnabled, Duration replaceDelay) {
        return new AutomaticMoves(
                new MoveConfig(rebalanceEnabled, replaceDelay, MoveConfig.DEFAULT_SETTLE_TIME),
                fencingTimes,
                Requester.createForNode("127.0.0.1"),
                this);
    }

    private void createCluster(int brokerCount, int partitionCount) {
        cluster = new TestCluster(brokerCount, AutomaticMovesTest::getRack);
        createTopic("events", partitionCount);
    }

    private void createTopic(String name, int partitionCount) {
        var topicId = cluster.createTopic(name, partitionCount, 3).topicId();
        IntStream.range(0, partitionCount).forEach(index -> endOffsets.put(new PartitionId(topicId, index), 0L));
    }

    private void addBrokers(int... brokerIds) {
        for (int brokerId : brokerIds) {
            cluster.registerBroker(cluster.createStart(brokerId, cluster.createId(), getRack(brokerId), false));
        }
    }

    private void runFor(Duration duration) {
        for (long elapsedMs = 0; elapsedMs < duration.toMillis(); elapsedMs += tickMs) {
            fencingTimes.followImage(cluster.image);
            // A partition without an uploaded segment is assumed to have records of 1,000 bytes.
            endOffsets.replaceAll((id, offset) -> offset + Math.round(bytesPerSecond.applyAsDouble(id) * tickMs / 1e6));
            cluster.getProgress()
                    .addReport(
                            cluster.image,
                            ControllerRequest.ReportProgress.fromEntries(endOffsets.entrySet().stream()
                                    .map(end -> new PartitionProgress(
                                            end.getKey(), new LogPosition(0, end.getValue()), LogPosition.EMPTY, false))
                                    .toList()));
            cluster.runOperation(entry -> {
                entry.advanceClusterTime(cluster.image.clusterTimeMs() + tickMs);
                cluster.getRates().sampleProgress(entry.getImage(), cluster.getProgress());
                moves.decideMoves(entry);
            });
            cluster.image.forEachPartition((partitionId, partition) -> {
                PartitionState state = partition.state();
                List<Integer> runningIds = state.replicas().stream()
                        .filter(cluster.image::isBrokerActive)
                        .toList();
                if (completesCopies && state.hasWritableLeader() && !state.isr().containsAll(runningIds)) {
                    cluster.proposeIsr(partitionId, runningIds.toArray(Integer[]::new));
                }
            });
        }
    }

    private List<PartitionState> listStates() {
        List<PartitionState> states = new ArrayList<>();
        cluster.image.forEachPartition((_, partition) -> states.add(partition.state()));
        return states;
    }

    private long countReplicas(int brokerId) {
        return listStates().stream()
                .map(PartitionState::replicas)
                .filter(containsBroker(brokerId))
                .count();
    }

    private static Predicate<List<Integer>> containsBroker(int brokerId) {
        return replicas -> replicas.contains(brokerId);
    }

    private static long countRacks(PartitionState state) {
        return state.replicas().stream()
                .map(AutomaticMovesTest::getRack)
                .distinct()
                .count();
    }

    private static String getRack(int brokerId) {
        return "rack-" + brokerId % 3;
    }
}
