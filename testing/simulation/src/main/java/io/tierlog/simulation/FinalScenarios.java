package io.tierlog.simulation;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.client.InvariantChecker;
import io.tierlog.simulation.client.OffsetProber;
import io.tierlog.simulation.client.Workload;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import io.tierlog.simulation.fault.DeletionChanges;
import io.tierlog.simulation.fault.Operator;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ways in which a seed may end. Each starts from a healthy, idle cluster, so that its exact outcome is known. */
final class FinalScenarios {
    private static final Logger LOG = LoggerFactory.getLogger(FinalScenarios.class);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final InvariantChecker checker;
    private final Workload workload;
    private final Operator operator;
    private final List<PartitionId> partitions;

    FinalScenarios(SimulatedCluster cluster, InvariantChecker checker, Workload workload) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.checker = checker;
        this.workload = workload;
        this.operator = new Operator(cluster, checker);
        this.partitions = workload.getPartitions();
    }

    /** Runs one scenario, or none. */
    void runRandomScenario() {
        switch (random.nextInt(8)) {
            case 0 -> eraseDisksAfterFullStop();
            case 1 -> eraseDisksAndRecover();
            case 2 -> checkBucketCleanup();
            case 3 -> restoreControllers();
            case 4 -> checkExpiry();
            default -> {}
        }
    }

    /** Retention must go on, whatever the wall clocks have done. */
    private void checkExpiry() {
        LOG.info("Waiting for the expiry of every record");
        operator.repeatUntil(
                "retention.ms=2000",
                () -> Objects.requireNonNull(cluster.getImage().getTopic(workload.getTopicId()))
                                .config()
                                .retentionMs()
                        == 2_000,
                () -> cluster.sendToController(new ControllerRequest.AlterTopicSettings(
                        workload.getTopicId(),
                        new TreeMap<>(Map.of("retention.ms", "2000")),
                        List.of(),
                        false,
                        false)));
        if (!simulation.tryRunUntil(() -> partitions.stream().allMatch(this::isEmpty), Duration.ofSeconds(20))) {
            throw new AssertionError("Records with retention.ms=2000 have not expired after 20 s");
        }
    }

    private boolean isEmpty(PartitionId partitionId) {
        RemoteLog remoteLog = cluster.getPartition(partitionId).remoteLog();
        return remoteLog.logStartOffset() >= remoteLog.endOffset();
    }

    private void eraseDisksAfterFullStop() {
        LOG.info("Stopping the cluster and erasing every broker");
        partitions.forEach(partitionId -> cluster.flushPartition(partitionId, true));
        cluster.getBrokers().forEach(broker -> broker.setStartBlocked(true));
        cluster.getBrokers().forEach(SimulatedBroker::stopGracefully);
        simulation.runFor(Duration.ofSeconds(1));
        cluster.getBrokers().forEach(broker -> broker.setStartBlocked(false));
        List<Long> endOffsets = partitions.stream()
                .map(partitionId -> checker.getHistory(partitionId).getReportedLatestOffset())
                .toList();
        eraseAllBrokers();
        for (PartitionId partitionId : partitions) {
            long latestOffset =
                    new OffsetProber(cluster, checker, partitionId).awaitOffset(ListOffsetsRequest.LATEST_TIMESTAMP);
            checker.getHistory(partitionId)
                    .checkCondition(
                            latestOffset == endOffsets.get(partitionId.index()),
                            "The log resumed at offset=%d, not at %d",
                            latestOffset,
                            endOffsets.get(partitionId.index()));
        }
        if (partitions.stream()
                .allMatch(partitionId ->
                        cluster.getPartition(partitionId).remoteLog().logStartOffset() == 0)) {
            // The next sequence number of each producer is accepted only if its state came back from the store.
            workload.getProducers().forEach(producer -> producer.produceBatches(1));
        }
        workload.checkHistory();
    }

    private void eraseDisksAndRecover() {
        LOG.info("Killing and erasing every broker");
        partitions.forEach(partitionId -> workload.produceBatches(partitionId, 3));
        eraseAllBrokers();
        recoverPartitions(partitions);
    }

    /** Loses the controllers and some broker disks, just after a replica has fallen behind. */
    private void restoreControllers() {
        // Only a snapshot stores the assignments, and it follows a reassignment within seconds.
        simulation.runFor(Duration.ofSeconds(15));
        cluster.chooseElement(cluster.getBrokers()).getNode().crash();
        boolean toleratesCrash = partitions.stream()
                .allMatch(
                        partitionId -> cluster.getPartition(partitionId).state().minIsrSize() == 2);
        for (PartitionId partitionId : toleratesCrash ? partitions : List.<PartitionId>of()) {
            workload.produceBatches(partitionId, random.nextInt(1, 60));
        }
        List<SimulatedBroker> erasedBrokers = cluster.getBrokers().stream()
                .filter(broker -> random.nextInt(3) == 0)
                .toList();
        LOG.info(
                "Restoring the controllers, without the disks of brokers {}",
                erasedBrokers.stream().map(SimulatedBroker::getBrokerId).toList());
        cluster.getBrokers().forEach(broker -> broker.getNode().losePower());

        eraseDisks(erasedBrokers);
        operator.restoreControllers();
        cluster.startAllNodes();
        // An erased replica could have formed an ISR with a broker that no snapshot or surviving disk lists.
        Set<PartitionId> affectedPartitions = new HashSet<>(listPartitionsOn(erasedBrokers));
        // The crash can have started an automatic move, which the snapshot lacks and the surviving disks report.
        simulation.runUntil(() -> cluster.getBrokers().stream().allMatch(broker -> broker.findReadyBroker() != null));
        affectedPartitions.addAll(listPartitionsOn(erasedBrokers));
        recoverPartitions(
                partitions.stream().filter(affectedPartitions::contains).toList());
    }

    private List<PartitionId> listPartitionsOn(List<SimulatedBroker> brokers) {
        return partitions.stream()
                .filter(partitionId -> brokers.stream()
                        .anyMatch(broker -> cluster.getPartition(partitionId)
                                .state()
                                .replicas()
                                .contains(broker.getBrokerId())))
                .toList();
    }

    /** Only {@code affectedPartitions} may need {@code partition recover}; every other one must resume by itself. */
    private void recoverPartitions(List<PartitionId> affectedPartitions) {
        simulation.runUntil(() -> cluster.getBrokers().stream().allMatch(broker -> broker.findReadyBroker() != null)
                && affectedPartitions.stream()
                        .allMatch(partitionId ->
                                cluster.getPartition(partitionId).state().leaderId() != PartitionState.NO_LEADER));
        // Responses from before the loss may still be on their way to consumers.
        simulation.runFor(Duration.ofSeconds(1));
        List<PartitionId> lostPartitions = affectedPartitions.stream()
                .filter(partitionId -> cluster.getPartition(partitionId).state().readOnly())
                .toList();
        // A read-only partition serves only its uploaded records.
        lostPartitions.forEach(partitionId -> checker.getHistory(partitionId)
                .removeRecordsFrom(cluster.getPartition(partitionId).remoteLog().endOffset()));
        workload.readEverything();
        for (PartitionId partitionId : lostPartitions) {
            operator.repeatUntil(
                    "a writable leader",
                    () -> cluster.getPartition(partitionId).state().hasWritableLeader(),
                    () -> operator.sendRecovery(partitionId, false));
        }
        cluster.waitUntilHealthy();
        checker.getSurvivalCheck().checkRecovery();
        workload.checkHistory();
    }

    private void eraseAllBrokers() {
        cluster.getBrokers().forEach(broker -> broker.getNode().losePower());
        eraseDisks(cluster.getBrokers());
        cluster.startAllNodes();
    }

    private void eraseDisks(List<SimulatedBroker> brokers) {
        checker.getSurvivalCheck()
                .destroyDisks(() ->
                        brokers.forEach(broker -> broker.getNode().getDisk().erase()));
    }

    private void checkBucketCleanup() {
        LOG.info("Waiting for the deletion of unreferenced objects");
        if (random.nextBoolean()) {
            UUID topicId = partitions.getFirst().topicId();
            // Clients that still wait for an answer need the topic to exist.
            simulation.runFor(Duration.ofSeconds(7));
            while (cluster.getImage().getTopic(topicId) != null) {
                CompletableFuture<?> deletion = cluster.sendToController(new ControllerRequest.DeleteTopic(topicId))
                        .handle((_, _) -> true)
                        .thenCompose(_ -> DeletionChanges.sendPurge(cluster, topicId));
                simulation.runUntil(deletion::isDone);
            }
        }
        for (int seconds = 0; !checker.findOrphans().isEmpty(); seconds++) {
            if (seconds == 300) {
                throw new AssertionError("The bucket still has orphans: " + checker.findOrphans());
            }
            simulation.runFor(Duration.ofSeconds(1));
        }
        if (!simulation.tryRunUntil(
                () -> checker.getTailCheck().listObjectKeys().isEmpty(), Duration.ofSeconds(60))) {
            throw new AssertionError("The bucket still has tail objects: "
                    + checker.getTailCheck().listObjectKeys());
        }
    }
}
