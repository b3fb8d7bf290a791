package io.tierlog.simulation.fault;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulation.client.InvariantChecker;
import io.tierlog.simulation.client.PartitionHistory;
import io.tierlog.simulation.client.Workload;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** Sends the requests of administrative commands, with random arguments and without waiting. Any of them may be refused. */
final class AdminChanges {
    private static final int REPLICATION_FACTOR = 3;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final InvariantChecker checker;
    private final Workload workload;

    AdminChanges(SimulatedCluster cluster, InvariantChecker checker, Workload workload) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        this.checker = checker;
        this.workload = workload;
    }

    void reassignOrCancel(PartitionId partitionId) {
        cluster.sendToController(new ControllerRequest.ReassignPartition(
                partitionId, random.nextInt(4) == 0 ? null : shuffleBrokerIds().subList(0, REPLICATION_FACTOR)));
    }

    /** Moves every partition at once. */
    void rebalancePartitions() {
        for (PartitionId partitionId : workload.getExistingPartitions()) {
            cluster.sendToController(new ControllerRequest.ReassignPartition(
                            partitionId, shuffleBrokerIds().subList(0, REPLICATION_FACTOR)))
                    .thenRun(() -> cluster.sendToController(new ControllerRequest.ElectPreferredLeader(partitionId)));
        }
    }

    /** Marks the broker as drained, and moves each of its replicas to a random broker, or all to the same one. */
    void drainBroker(int brokerId, boolean hasSingleSuccessor) {
        List<Integer> successorIds = shuffleBrokerIds();
        cluster.sendToController(new ControllerRequest.SetBrokerDrained(brokerId, true))
                .thenRun(() -> workload.getExistingPartitions()
                        .forEach(partitionId -> moveReplica(
                                partitionId, brokerId, hasSingleSuccessor ? successorIds : shuffleBrokerIds())));
    }

    void undrainBroker(int brokerId) {
        cluster.sendToController(new ControllerRequest.SetBrokerDrained(brokerId, false));
    }

    void unregisterBroker(int brokerId) {
        cluster.sendToController(new ControllerRequest.UnregisterBroker(brokerId));
    }

    void changeMinIsrSize() {
        changeSettings(Map.of("min.insync.replicas", random.nextInt(3) == 0 ? "3" : "2"));
    }

    void changeRetention() {
        changeSettings(Map.of(
                "retention.bytes", cluster.chooseElement(List.of("-1", "-1", "5000", "50000")),
                "retention.ms", cluster.chooseElement(List.of("-1", "60000", "2000", "4000"))));
    }

    CompletableFuture<?> changeSettings(Map<String, String> settings) {
        return cluster.sendToController(new ControllerRequest.AlterTopicSettings(
                workload.getTopicId(), new TreeMap<>(settings), List.of(), false, false));
    }

    void deleteRecords() {
        PartitionId partitionId = cluster.chooseElement(workload.getPartitions());
        PartitionHistory history = checker.getHistory(partitionId);
        long offset = random.nextLong(history.getReportedLatestOffset() + 1);
        LongConsumer earliestOffsetCheck = history.createEarliestOffsetCheck(offset);
        history.allowDeletionBelow(offset);
        cluster.callLeader(partitionId, service -> service.deleteRecords(partitionId, -1, offset, 2_000))
                .thenAccept(logStartOffset -> cluster.getSimulation()
                        .schedule(Duration.ZERO, () -> earliestOffsetCheck.accept(logStartOffset)));
    }

    private void moveReplica(PartitionId partitionId, int brokerId, List<Integer> successorIds) {
        PartitionState state = cluster.getPartition(partitionId).state();
        List<Integer> targetIds = new ArrayList<>(state.replicas());
        targetIds.removeAll(state.removingReplicas());
        int index = targetIds.indexOf(brokerId);
        successorIds.stream()
                .filter(successorId -> index >= 0 && !targetIds.contains(successorId))
                .findFirst()
                .ifPresent(successorId -> {
                    targetIds.set(index, successorId);
                    cluster.sendToController(new ControllerRequest.ReassignPartition(partitionId, targetIds));
                });
    }

    private List<Integer> shuffleBrokerIds() {
        List<Integer> brokerIds = new ArrayList<>(
                cluster.getBrokers().stream().map(SimulatedBroker::getBrokerId).toList());
        Collections.shuffle(brokerIds, random);
        return List.copyOf(brokerIds);
    }
}
