package io.tierlog.simulation;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.PowerLossMode;
import io.tierlog.simulatedio.SimulatedNetwork;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.simulation.client.InvariantChecker;
import io.tierlog.simulation.client.PartitionHistory;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects random faults and administrative changes. Each run enables a random subset of the kinds, because a fault that
 * is always present hides others. The only restraint is what the design tolerates: one bad disk at a time.
 */
final class FaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);

    /** What may happen. */
    private enum Kind {
        CRASH,
        POWER_LOSS,
        POWER_LOSS_IN_DISK_OPERATION,
        POWER_LOSS_EVERYWHERE,
        GRACEFUL_STOP,
        PAUSE,
        STALLED_DISK,
        SLOW_DISK,
        ERASED_DISK,
        ROLLED_BACK_DISK,
        DAMAGED_SEGMENT,
        DAMAGED_FILE,
        FAILED_SYNC,
        ISOLATION,
        PARTITION,
        ONE_WAY_PARTITION,
        CONNECTION_RESET,
        CLOCK_JUMP,
        CONTROLLER_FAULT,
        STORE_OUTAGE,
        STORE_ERRORS,
        PREFERRED_ELECTION,
        REASSIGNMENT,
        MIN_ISR_CHANGE,
        DELETE_RECORDS,
        FLUSH
    }

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final InvariantChecker checker;
    private final List<PartitionId> partitions;
    private final DiskFaults diskFaults;
    private final List<Kind> enabledKinds;
    /** The cluster time follows the median clock across a full stop, so only one clock is wrong. */
    private final SimulatedNode skewedNode;

    private final int meanIntervalMs;
    private final int maxDurationMs;
    private boolean running;

    FaultInjector(SimulatedCluster cluster, InvariantChecker checker, List<PartitionId> partitions) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.checker = checker;
        this.partitions = partitions;
        this.diskFaults = new DiskFaults(cluster, partitions);
        List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
        Collections.shuffle(kinds, random);
        this.enabledKinds = kinds.subList(0, random.nextInt(3, kinds.size() + 1));
        this.skewedNode = cluster.chooseElement(simulation.getNodes());
        this.meanIntervalMs = cluster.chooseElement(List.of(100, 300, 600, 1_200));
        this.maxDurationMs = cluster.chooseElement(List.of(300, 1_500, 4_000));
    }

    void startFaults() {
        running = true;
        scheduleFault();
    }

    /** Ends every fault and starts every node. */
    void stopFaults() {
        running = false;
        simulation.getNetwork().healAll();
        simulation.getObjectStore().clearFaults();
        cluster.getControllers().clearFaults();
        for (SimulatedNode node : simulation.getNodes()) {
            node.getDisk().cancelScheduledCrash();
            node.getDisk().setSyncsFailing(false);
            node.resume();
            node.resumeWorkers();
            restoreDiskSpeed(node);
        }
        cluster.startAllNodes();
    }

    private void scheduleFault() {
        simulation.schedule(Duration.ofMillis((long) (random.nextExponential() * meanIntervalMs)), () -> {
            if (running) {
                injectFault(cluster.chooseElement(enabledKinds));
                scheduleFault();
            }
        });
    }

    private void injectFault(Kind kind) {
        PartitionId partitionId = cluster.chooseElement(partitions);
        int leaderId = cluster.getPartition(partitionId).state().leaderId();
        SimulatedBroker broker = leaderId != PartitionState.NO_LEADER && random.nextBoolean()
                ? cluster.getBroker(leaderId)
                : cluster.chooseElement(cluster.getBrokers());
        SimulatedNode node = broker.getNode();
        SimulatedNode otherNode = cluster.chooseElement(simulation.getNodes());
        SimulatedNetwork network = simulation.getNetwork();
        LOG.info("Fault {} on {} (other={}, partition={})", kind, node, otherNode, partitionId);
        switch (kind) {
            case CRASH -> applyTemporarily(node::crash, broker::startBroker);
            case POWER_LOSS -> applyTemporarily(node::losePower, broker::startBroker);
            case POWER_LOSS_IN_DISK_OPERATION -> losePowerInDiskOperation(broker);
            case POWER_LOSS_EVERYWHERE ->
                applyTemporarily(() -> simulation.getNodes().forEach(SimulatedNode::losePower), cluster::startAllNodes);
            case GRACEFUL_STOP -> stopGracefully(broker);
            case PAUSE -> applyTemporarily(node::pause, node::resume);
            case STALLED_DISK -> applyTemporarily(node::stallWorkers, node::resumeWorkers);
            case SLOW_DISK -> increaseDiskLatency(node);
            case ERASED_DISK -> applyTemporarily(() -> diskFaults.eraseDisk(broker), broker::startBroker);
            case ROLLED_BACK_DISK -> applyTemporarily(() -> diskFaults.rollBackDisk(broker), broker::startBroker);
            case DAMAGED_SEGMENT -> diskFaults.damageSegment(broker, partitionId);
            case DAMAGED_FILE ->
                applyTemporarily(() -> diskFaults.damageFileOfStoppedBroker(broker), broker::startBroker);
            case FAILED_SYNC -> failSyncs(broker);
            case ISOLATION -> applyTemporarily(() -> network.isolate(node), network::healAll);
            case PARTITION ->
                applyTemporarily(() -> network.partition(node, otherNode), () -> network.heal(node, otherNode));
            case ONE_WAY_PARTITION -> partitionOneWay(node, otherNode);
            case CONNECTION_RESET -> network.resetConnections(node, otherNode);
            case CLOCK_JUMP -> skewedNode.shiftWallClock(Duration.ofHours(random.nextInt(-10_000, 10_000)));
            case CONTROLLER_FAULT ->
                applyTemporarily(cluster.getControllers()::injectRandomFault, cluster.getControllers()::clearFaults);
            case STORE_OUTAGE -> injectStoreOutage();
            case STORE_ERRORS -> injectStoreErrors();
            case PREFERRED_ELECTION ->
                cluster.sendToController(new ControllerRequest.ElectPreferredLeader(partitionId));
            case REASSIGNMENT -> reassignPartition(partitionId);
            case MIN_ISR_CHANGE -> changeMinIsrSize();
            case DELETE_RECORDS -> deleteRecords();
            case FLUSH ->
                cluster.callLeader(
                        partitionId, service -> service.flushPartition(partitionId, random.nextInt(3) == 0, 2_000));
        }
    }

    private void losePowerInDiskOperation(SimulatedBroker broker) {
        SimulatedNode node = broker.getNode();
        applyTemporarily(() -> node.losePowerAtDiskOperation(random.nextInt(1, 20), PowerLossMode.RANDOM), () -> {
            node.getDisk().cancelScheduledCrash();
            broker.startBroker();
        });
    }

    private void increaseDiskLatency(SimulatedNode node) {
        applyTemporarily(
                () -> node.setWorkerLatency(Duration.ofMillis(5), Duration.ofMillis(200)),
                () -> restoreDiskSpeed(node));
    }

    private void partitionOneWay(SimulatedNode node, SimulatedNode otherNode) {
        SimulatedNetwork network = simulation.getNetwork();
        applyTemporarily(
                random.nextBoolean()
                        ? () -> network.partitionOneWay(node, otherNode)
                        : () -> network.partitionOneWay(otherNode, node),
                () -> network.heal(node, otherNode));
    }

    private void injectStoreOutage() {
        applyTemporarily(
                () -> simulation.getObjectStore().setOutage(true),
                () -> simulation.getObjectStore().setOutage(false));
    }

    private void injectStoreErrors() {
        StoreFault fault = cluster.chooseElement(Arrays.stream(StoreFault.values())
                .filter(value -> value != StoreFault.NONE)
                .toList());
        applyTemporarily(
                () -> simulation.getObjectStore().setFaultProbability(fault, 0.3),
                () -> simulation.getObjectStore().setFaultProbability(fault, 0));
    }

    private void reassignPartition(PartitionId partitionId) {
        cluster.sendToController(
                new ControllerRequest.ReassignPartition(partitionId, random.nextInt(4) == 0 ? null : chooseReplicas()));
    }

    private void changeMinIsrSize() {
        cluster.sendToController(new ControllerRequest.AlterTopicSettings(
                partitions.getFirst().topicId(),
                new TreeMap<>(Map.of("min.insync.replicas", random.nextInt(3) == 0 ? "3" : "2")),
                List.of(),
                false,
                false));
    }

    private void stopGracefully(SimulatedBroker broker) {
        broker.stopGracefully();
        // The stop takes a varying time, so the start is attempted until the broker has stopped.
        for (int seconds : List.of(1, 3, 8, 20)) {
            simulation.schedule(Duration.ofSeconds(seconds), broker::startBroker);
        }
    }

    private void failSyncs(SimulatedBroker broker) {
        SimulatedNode node = broker.getNode();
        if (broker.findReadyBroker() != null) {
            node.allowFatalErrors(error -> Stream.iterate(error, Objects::nonNull, Throwable::getCause)
                    .anyMatch(IOException.class::isInstance));
            applyTemporarily(() -> node.getDisk().setSyncsFailing(true), () -> {
                node.getDisk().setSyncsFailing(false);
                broker.startBroker();
            });
        }
    }

    private void deleteRecords() {
        PartitionId partitionId = cluster.chooseElement(partitions.stream()
                .filter(id -> id.topicId().equals(partitions.getFirst().topicId()))
                .toList());
        PartitionHistory history = checker.getHistory(partitionId);
        long offset = random.nextLong(history.getReportedLatestOffset() + 1);
        long earliestOffset = history.getReportedEarliestOffset();
        history.allowDeletionBelow(offset);
        cluster.callLeader(partitionId, service -> service.deleteRecords(partitionId, -1, offset, 2_000))
                .thenAccept(logStartOffset -> simulation.schedule(
                        Duration.ZERO,
                        () -> history.observeEarliestOffset(logStartOffset, Math.max(offset, earliestOffset))));
    }

    private List<Integer> chooseReplicas() {
        List<Integer> brokerIds = new ArrayList<>(
                cluster.getBrokers().stream().map(SimulatedBroker::getBrokerId).toList());
        Collections.shuffle(brokerIds, random);
        return List.copyOf(brokerIds.subList(0, 3));
    }

    private void applyTemporarily(Runnable fault, Runnable repair) {
        fault.run();
        simulation.schedule(Duration.ofMillis(random.nextInt(maxDurationMs)), () -> {
            if (running) {
                repair.run();
            }
        });
    }

    private static void restoreDiskSpeed(SimulatedNode node) {
        node.setWorkerLatency(Duration.ofNanos(20_000), Duration.ofMillis(1));
    }
}
