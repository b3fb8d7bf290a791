package io.tierlog.simulation.fault;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.simulation.check.SurvivalCheck;
import io.tierlog.simulation.client.InvariantChecker;
import io.tierlog.simulation.client.PartitionHistory;
import io.tierlog.simulation.client.Workload;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The incidents that can lose records or need an operator. Clients and the other faults go on meanwhile, except those
 * that destroy data, so that {@link SurvivalCheck} observes every loss. Each returns when the cluster has recovered.
 */
public final class Disasters {
    private static final Logger LOG = LoggerFactory.getLogger(Disasters.class);

    /** Without {@code remote.ack.enable}, if every disk is rolled back, the loss of a record that was committed less long ago may go unnoticed. */
    private static final Duration UNNOTICED_LOSS_LIMIT = Duration.ofSeconds(1);

    /** The responses of a broker that has lost power arrive within this time. */
    private static final Duration RESPONSE_DELAY_LIMIT = Duration.ofSeconds(1);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final InvariantChecker checker;
    private final SurvivalCheck survivalCheck;
    private final Workload workload;
    private final FaultInjector faults;
    private final Operator operator;
    private final AdminChanges adminChanges;

    public Disasters(SimulatedCluster cluster, InvariantChecker checker, Workload workload, FaultInjector faults) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.checker = checker;
        this.survivalCheck = checker.getSurvivalCheck();
        this.workload = workload;
        this.faults = faults;
        this.operator = new Operator(cluster, checker);
        this.adminChanges = new AdminChanges(cluster, checker, workload);
    }

    /** See {@link Incident#LOST_DISKS}. */
    public void loseDisks() {
        prepareDisaster();
        destroyDisks(chooseBrokers(2), broker -> getDisk(broker).erase());
        recoverCluster();
    }

    /** See {@link Incident#UNMOUNTED_DISKS}. */
    public void unmountDisks() {
        prepareDisaster();
        List<SimulatedBroker> brokers = chooseBrokers(2);
        destroyDisks(brokers, this::detachDisk);
        runRandomTime(6_000);
        // The directories that took the disks' place are lost in turn.
        destroyDisks(brokers, this::attachDisk);
        recoverCluster();
    }

    /** See {@link Incident#OLD_DISKS}. */
    public void rollBackDisks() {
        settleDiskFaults();
        Map<SimulatedBroker, SimulatedDisk.Snapshot> oldDisks = new HashMap<>();
        for (SimulatedBroker broker : cluster.getBrokers()) {
            oldDisks.put(broker, getDisk(broker).takeSnapshot());
            runRandomTime(300);
        }
        // Each old disk must lack a record of every partition whose loss the cluster has to notice.
        faults.stopFaults();
        operator.finishPartitionCreation(workload);
        cluster.waitUntilHealthy();
        workload.writeToAllPartitions();
        if (!cluster.getImage().hasRemoteAcknowledgements()) {
            simulation.runFor(UNNOTICED_LOSS_LIMIT);
        }
        prepareDisaster();
        destroyDisks(chooseBrokers(2), broker -> {
            if (random.nextInt(3) == 0) {
                getDisk(broker).erase();
            } else {
                getDisk(broker).restoreSnapshot(Objects.requireNonNull(oldDisks.get(broker)));
            }
        });
        recoverCluster();
    }

    /** See {@link Incident#LATE_DISKS}. */
    public void returnDisksAfterRecovery() {
        prepareDisaster();
        List<SimulatedBroker> brokers = chooseBrokers(3);
        List<SimulatedBroker> lateBrokers = brokers.subList(0, random.nextInt(1, brokers.size() + 1));
        destroyDisks(brokers, broker -> {
            if (lateBrokers.contains(broker)) {
                detachDisk(broker);
            } else {
                getDisk(broker).erase();
            }
        });
        recoverPartitions(true);
        // Uploaded records do not depend on the directories that are replaced next.
        faults.stopFaults();
        cluster.waitUntilHealthy();
        for (SimulatedBroker broker : lateBrokers) {
            destroyDisks(List.of(broker), this::attachDisk);
            broker.startBroker();
            cluster.waitUntilHealthy();
        }
        faults.startFaults();
        recoverCluster();
    }

    /** See {@link Incident#RESTORE}. */
    public void restoreControllers() {
        prepareDisaster();
        if (random.nextBoolean()) {
            // No snapshot with these changes reaches the bucket.
            simulation
                    .getObjectStore()
                    .setFaultInjector(
                            call -> call.key().startsWith("data/") ? StoreFault.NONE : StoreFault.UNAVAILABLE);
            adminChanges.rebalancePartitions();
            workload.requestPartition();
            runRandomTime(3_000);
        }
        simulation.getNodes().forEach(SimulatedNode::losePower);
        destroyDisks(
                random.nextBoolean() ? List.of() : chooseBrokers(1),
                broker -> getDisk(broker).erase());
        simulation.getObjectStore().setFaultInjector(_ -> StoreFault.NONE);
        restoreAndRecoverCluster();
    }

    /** See {@link Incident#LOST_READ_AHEAD}. Every topic has {@code remote.ack.enable}, so no acknowledged record is lost. */
    public void loseReadAheadRecords() {
        prepareDisaster();
        faults.stopFaults();
        operator.finishPartitionCreation(workload);
        if (random.nextInt(4) > 0) {
            // Only a leader whose epoch has a stored record reads ahead.
            cluster.waitUntilHealthy();
            workload.writeToAllPartitions();
        }
        faults.startFaults();
        simulation.getObjectStore().setFaultInjector(_ -> StoreFault.UNAVAILABLE);
        runRandomTime(1_500);
        faults.stopFaults();
        runRandomTime(1_500);
        cluster.getControllers().getNodes().forEach(SimulatedNode::losePower);
        Map<SimulatedBroker, SimulatedDisk.Snapshot> oldDisks = new LinkedHashMap<>();
        cluster.getBrokers()
                .forEach(broker -> oldDisks.put(broker, getDisk(broker).takeSnapshot()));
        Runnable acceptRollback = checker.prepareRollback();
        workload.sendToAllPartitions();
        runRandomTime(2_000);
        // A pending start of a broker may run while the last responses reach their clients.
        Runnable repair = faults.getLinkFaults().blockBothWays(simulation.getNodes(), simulation.getNodes());
        simulation.getNodes().forEach(SimulatedNode::losePower);
        simulation.runFor(RESPONSE_DELAY_LIMIT);
        simulation.getNodes().forEach(SimulatedNode::losePower);
        repair.run();
        acceptRollback.run();
        oldDisks.forEach((broker, disk) -> getDisk(broker).restoreSnapshot(disk));
        // No record may lack a copy now, so any gap fails the check.
        survivalCheck.destroyDisks(() -> {});
        simulation.getObjectStore().setFaultInjector(_ -> StoreFault.NONE);
        faults.startFaults();
        if (random.nextBoolean()) {
            restoreAndRecoverCluster();
        } else {
            cluster.getControllers().startControllers();
            cluster.getBrokers().forEach(broker -> faults.getTimer().runLater(broker::startBroker));
            recoverCluster();
        }
    }

    private void restoreAndRecoverCluster() {
        operator.restoreControllers();
        cluster.startAllNodes();
        recoverCluster();
        operator.repeatUntil(
                "enabled deletion",
                () -> cluster.getImage().deletionQueue().enabled(),
                () -> cluster.sendToController(new ControllerRequest.EnableDeletion()));
    }

    /** See {@link Incident#ISOLATED_REPLICAS}. It needs more brokers than one partition has replicas. */
    public void recoverBesideIsolatedReplicas() {
        settleDiskFaults();
        faults.stopFaults();
        // A reader that moves between both leaders would see the latest offset decrease.
        workload.stopReaders();
        cluster.waitUntilHealthy();
        PartitionId partitionId = cluster.chooseElement(workload.getPartitions());
        PartitionHistory history = checker.getHistory(partitionId);
        List<Integer> replicaIds = cluster.getPartition(partitionId).state().replicas();
        List<SimulatedNode> isolatedNodes =
                replicaIds.stream().map(id -> cluster.getBroker(id).getNode()).toList();
        List<Integer> successorIds = cluster.getBrokers().stream()
                .map(SimulatedBroker::getBrokerId)
                .filter(brokerId -> !replicaIds.contains(brokerId))
                .toList();
        history.setSplit(true);
        Runnable repair = faults.getLinkFaults()
                .blockBothWays(
                        isolatedNodes,
                        simulation.getNodes().stream()
                                .filter(node -> !isolatedNodes.contains(node))
                                .toList());
        operator.repeatUntil(
                "a reassignment",
                () -> cluster.getPartition(partitionId).state().replicas().containsAll(successorIds),
                () -> cluster.sendToController(new ControllerRequest.ReassignPartition(partitionId, successorIds)));
        simulation.runUntil(() -> !isWritable(partitionId));
        for (int attempt = 0; attempt < 3; attempt++) {
            CompletableFuture<?> recovery = operator.sendRecovery(partitionId, false);
            simulation.runUntil(recovery::isDone);
        }
        operator.repeatUntil(
                "a recovery", () -> isWritable(partitionId), () -> operator.sendRecovery(partitionId, true));
        runRandomTime(3_000);
        repair.run();
        faults.startFaults();
        runRandomTime(3_000);
        faults.stopFaults();
        cluster.waitUntilHealthy();
        // Requests that were sent to the former leader end within their timeout.
        simulation.runFor(Duration.ofSeconds(2));
        history.setSplit(false);
        for (OffsetRange gap : checker.getCommits(partitionId).getGaps()) {
            survivalCheck.addSkippedCopies(partitionId, history.getObservedOffsets(gap));
        }
        workload.resumeReaders();
        survivalCheck.checkRecovery();
    }

    /** Ends the faults that destroy data, and lets the others go on for a random time. */
    private void prepareDisaster() {
        settleDiskFaults();
        faults.startFaults();
        runRandomTime(2_000);
    }

    /** Runs until no disk has a rollback or damage that the cluster may not have noticed. */
    private void settleDiskFaults() {
        DiskFaults diskFaults = faults.getDiskFaults();
        diskFaults.stopDestruction();
        if (diskFaults.hasUnnoticedFault()) {
            faults.stopFaults();
            cluster.waitUntilHealthy();
            workload.getAllPartitions().forEach(partitionId -> cluster.flushPartition(partitionId, false));
            diskFaults.checkIntactDisks();
            operator.deleteQuarantines();
            diskFaults.forgetFaults();
        }
    }

    /** Cuts the power of {@code brokers}, at once or in turn, changes their disks, and starts each after a random time. */
    private void destroyDisks(List<SimulatedBroker> brokers, Consumer<SimulatedBroker> change) {
        if (random.nextInt(3) == 0) {
            for (SimulatedBroker broker : brokers) {
                broker.getNode().losePower();
                runRandomTime(1_500);
            }
        }
        LOG.info(
                "Changing the disks of brokers {}",
                brokers.stream().map(SimulatedBroker::getBrokerId).toList());
        brokers.forEach(broker -> broker.getNode().losePower());
        survivalCheck.destroyDisks(() -> brokers.forEach(change));

        brokers.forEach(broker -> faults.getTimer().runLater(broker::startBroker));
    }

    private void detachDisk(SimulatedBroker broker) {
        survivalCheck.addDetachedDisk(broker.getBrokerId(), getDisk(broker).takeSnapshot());
        getDisk(broker).erase();
    }

    private void attachDisk(SimulatedBroker broker) {
        getDisk(broker).restoreSnapshot(survivalCheck.takeDetachedDisk(broker.getBrokerId()));
    }

    private void recoverCluster() {
        recoverPartitions(false);
        cluster.waitUntilHealthy();
        survivalCheck.checkRecovery();
    }

    /** Sends {@code partition recover} for every partition without a writable leader, first during the faults. */
    private void recoverPartitions(boolean withoutUnreachableReplicas) {
        for (int round = random.nextInt(4); round > 0; round--) {
            runRandomTime(2_000);
            sendRecoveries(withoutUnreachableReplicas);
        }
        runRandomTime(2_000);
        faults.stopFaults();
        operator.repeatUntil(
                "healthy partitions",
                () -> cluster.isHealthy()
                        && workload.getAllPartitions().stream().allMatch(this::isWritable),
                () -> {
                    recreateEmptyPartitions();
                    return sendRecoveries(withoutUnreachableReplicas);
                });
    }

    private CompletableFuture<?> sendRecoveries(boolean withoutUnreachableReplicas) {
        return CompletableFuture.allOf(workload.getExistingPartitions().stream()
                .filter(partitionId -> !isWritable(partitionId))
                .map(partitionId -> operator.sendRecovery(partitionId, withoutUnreachableReplicas))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** A restore may omit a partition that no broker's metadata has contained. Clients wait for it, so it is created again. */
    private void recreateEmptyPartitions() {
        if (cluster.isHealthy()
                && workload.getExistingPartitions().size()
                        < workload.getAllPartitions().size()) {
            workload.createRequestedPartitions();
        }
    }

    private boolean isWritable(PartitionId partitionId) {
        Partition partition = cluster.getImage().getPartition(partitionId);
        return partition != null && partition.state().hasWritableLeader();
    }

    /** Returns at least {@code minCount} random brokers, in random order. */
    private List<SimulatedBroker> chooseBrokers(int minCount) {
        List<SimulatedBroker> brokers = new ArrayList<>(cluster.getBrokers());
        Collections.shuffle(brokers, random);
        return brokers.subList(0, random.nextInt(minCount, brokers.size() + 1));
    }

    private void runRandomTime(int maxDurationMs) {
        simulation.runFor(Duration.ofMillis(random.nextInt(maxDurationMs)));
    }

    private static SimulatedDisk getDisk(SimulatedBroker broker) {
        return broker.getNode().getDisk();
    }
}
