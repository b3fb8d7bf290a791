package io.tierlog.simulation.fault;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.DemotionCause;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.PowerLossMode;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.SimulatedObjectStore;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.simulation.client.InvariantChecker;
import io.tierlog.simulation.client.Workload;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects random faults and administrative changes. Each run enables a random subset of the kinds, because a fault that
 * is always present hides others. These faults never need an operator: at most one disk is bad at a time.
 */
public final class FaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final Workload workload;
    private final FaultTimer timer;
    private final LinkFaults linkFaults;
    private final DiskFaults diskFaults;
    private final ClockFaults clockFaults;
    private final AdminChanges adminChanges;
    private final DeletionChanges deletionChanges;
    private final RollingUpgrade upgrade;
    private final List<FaultKind> enabledKinds;
    private final int meanIntervalMs;
    private @Nullable Timer nextFault;
    private boolean hasSlowBroker;

    /** Draws the kinds and the rate of the faults; {@code requiredKinds} are about half of all faults. */
    public FaultInjector(
            SimulatedCluster cluster, InvariantChecker checker, Workload workload, Set<FaultKind> requiredKinds) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.workload = workload;
        this.timer = new FaultTimer(simulation, cluster.chooseElement(List.of(300, 1_500, 4_000)));
        this.linkFaults = new LinkFaults(simulation.getNetwork());
        this.diskFaults = new DiskFaults(cluster, workload);
        this.clockFaults = new ClockFaults(cluster, timer);
        this.deletionChanges = new DeletionChanges(cluster, checker, workload, timer);
        this.adminChanges = new AdminChanges(cluster, checker, workload);
        this.upgrade = new RollingUpgrade(cluster, this::restartNode);
        List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.values()));
        Collections.shuffle(kinds, random);
        int kindCount = random.nextInt(3, kinds.size() + 1);
        this.enabledKinds = new ArrayList<>(kinds.subList(0, kindCount));
        requiredKinds.stream()
                .sorted()
                .forEach(kind ->
                        enabledKinds.addAll(Collections.nCopies(Math.ceilDiv(kindCount, requiredKinds.size()), kind)));
        this.meanIntervalMs = cluster.chooseElement(List.of(100, 300, 600, 1_200));
    }

    /** Starts to inject faults, unless it does already. */
    public void startFaults() {
        if (nextFault == null) {
            scheduleFault();
        }
    }

    /** Ends every fault that this has injected, and starts every node. */
    public void stopFaults() {
        if (nextFault != null) {
            nextFault.cancel();
            nextFault = null;
        }
        timer.repairAll();
        cluster.startAllNodes();
    }

    /** Checks that no broker whose files are undamaged has treated any as damaged. */
    public void checkIntactDisks() {
        diskFaults.checkIntactDisks();
    }

    /** Runs until the topic is visible and has no hold. */
    public void endDeletionChanges() {
        deletionChanges.endChanges();
    }

    FaultTimer getTimer() {
        return timer;
    }

    LinkFaults getLinkFaults() {
        return linkFaults;
    }

    DiskFaults getDiskFaults() {
        return diskFaults;
    }

    private void scheduleFault() {
        nextFault = simulation.schedule(Duration.ofMillis((long) (random.nextExponential() * meanIntervalMs)), () -> {
            List<PartitionId> partitions = workload.getExistingPartitions();
            if (!partitions.isEmpty()) {
                injectFault(cluster.chooseElement(enabledKinds), cluster.chooseElement(partitions));
            }
            upgrade.takeStep();
            scheduleFault();
        });
    }

    private void injectFault(FaultKind kind, PartitionId partitionId) {
        int leaderId = cluster.getPartition(partitionId).state().leaderId();
        SimulatedBroker broker = leaderId != PartitionState.NO_LEADER && random.nextBoolean()
                ? cluster.getBroker(leaderId)
                : cluster.chooseElement(cluster.getBrokers());
        SimulatedNode node = broker.getNode();
        SimulatedNode otherNode = cluster.chooseElement(simulation.getNodes());
        SimulatedObjectStore store = simulation.getObjectStore();
        LOG.info("Fault {} on {} (other={}, partition={})", kind, node, otherNode, partitionId);
        switch (kind) {
            case CRASH -> timer.applyTemporarily(node::crash, broker::startBroker);
            case POWER_LOSS -> timer.applyTemporarily(node::losePower, broker::startBroker);
            case POWER_LOSS_IN_DISK_OPERATION -> losePowerInDiskOperation(broker);
            case POWER_LOSS_EVERYWHERE ->
                timer.applyTemporarily(
                        () -> simulation.getNodes().forEach(SimulatedNode::losePower), cluster::startAllNodes);
            case GRACEFUL_STOP -> stopGracefully(broker);
            case PAUSE -> timer.applyTemporarily(node::pause, node::resume);
            case BLOCKED_SHARD ->
                timer.applyTemporarily(
                        () -> node.setBlockedLoops("shard-0"::equals), () -> node.setBlockedLoops(_ -> false));
            case STALLED_DISK -> timer.applyTemporarily(node::stallWorkers, node::resumeWorkers);
            case SLOW_DISK -> increaseDiskLatency(node);
            case SLOW_BROKER -> slowDownBroker(node);
            case ERASED_DISK -> timer.applyTemporarily(() -> diskFaults.eraseDisk(broker), broker::startBroker);
            case ROLLED_BACK_DISK -> timer.applyTemporarily(() -> diskFaults.rollBackDisk(broker), broker::startBroker);
            case DAMAGED_SEGMENT -> diskFaults.damageSegment(broker, partitionId);
            case DAMAGED_FILE ->
                timer.applyTemporarily(() -> diskFaults.damageFileOfStoppedBroker(broker), broker::startBroker);
            case FAILED_SYNC -> failSyncs(broker);
            case INACCESSIBLE_FILES ->
                makeFilesInaccessible(random.nextBoolean() ? List.of(broker) : cluster.getBrokers());
            case ISOLATION -> timer.runLater(linkFaults.blockBothWays(List.of(node), simulation.getNodes()));
            case PARTITION -> timer.runLater(linkFaults.blockBothWays(List.of(node), List.of(otherNode)));
            case ONE_WAY_PARTITION ->
                timer.runLater(
                        random.nextBoolean()
                                ? linkFaults.blockOneWay(List.of(node), List.of(otherNode))
                                : linkFaults.blockOneWay(List.of(otherNode), List.of(node)));
            case CONNECTION_RESET -> simulation.getNetwork().resetConnections(node, otherNode);
            case CLOCK_JUMP -> clockFaults.shiftOneClock();
            case WRONG_CLOCKS -> clockFaults.shiftClocks();
            case CONTROLLER_FAULT ->
                timer.applyTemporarily(
                        cluster.getControllers()::injectRandomFault, cluster.getControllers()::clearFaults);
            case STORE_OUTAGE -> timer.applyTemporarily(() -> store.setOutage(true), () -> store.setOutage(false));
            case STORE_ERRORS -> injectStoreErrors(store);
            case PREFERRED_ELECTION ->
                cluster.sendToController(new ControllerRequest.ElectPreferredLeader(partitionId));
            case REASSIGNMENT -> adminChanges.reassignOrCancel(partitionId);
            case DRAIN ->
                timer.applyTemporarily(
                        () -> adminChanges.drainBroker(broker.getBrokerId(), false),
                        () -> adminChanges.undrainBroker(broker.getBrokerId()));
            case REPLACE -> replaceBroker(broker);
            case REBALANCE -> adminChanges.rebalancePartitions();
            case CREATE_PARTITIONS -> workload.requestPartition();
            case MIN_ISR_CHANGE -> adminChanges.changeMinIsrSize();
            case RETENTION_CHANGE -> changeRetention(node);
            case DELETE_TOPIC -> deletionChanges.deleteTopic();
            case UNDELETE -> runAfterDeletion(deletionChanges::undeleteTopic, partitionId);
            case PURGE -> runAfterDeletion(deletionChanges::purgeTopic, partitionId);
            case HOLD -> runAfterDeletion(deletionChanges::createHold, partitionId);
            case DELETE_RECORDS -> adminChanges.deleteRecords();
            case FLUSH ->
                cluster.callLeader(
                        partitionId, service -> service.flushPartition(partitionId, random.nextInt(3) == 0, 2_000));
        }
    }

    private void runAfterDeletion(Runnable change, PartitionId partitionId) {
        injectFault(random.nextInt(3) == 0 ? FaultKind.RETENTION_CHANGE : FaultKind.DELETE_RECORDS, partitionId);
        timer.runLater(change);
    }

    private void losePowerInDiskOperation(SimulatedBroker broker) {
        SimulatedNode node = broker.getNode();
        timer.applyTemporarily(() -> node.losePowerAtDiskOperation(random.nextInt(1, 20), PowerLossMode.RANDOM), () -> {
            node.getDisk().cancelScheduledCrash();
            broker.startBroker();
        });
    }

    private void increaseDiskLatency(SimulatedNode node) {
        timer.applyTemporarily(
                () -> node.setWorkerLatency(Duration.ofMillis(5), Duration.ofMillis(200)),
                () -> node.setWorkerLatency(Duration.ofNanos(20_000), Duration.ofMillis(1)));
    }

    /** Slows one broker at a time, because the controller demotes only an outlier. */
    private void slowDownBroker(SimulatedNode node) {
        if (hasSlowBroker) {
            return;
        }
        hasSlowBroker = true;
        Slowdown slowdown =
                Slowdown.startSlowdown(simulation, node, cluster.chooseElement(List.of(DemotionCause.values())));
        timer.runAfter(Duration.ofMillis(random.nextInt(3_000, 10_000)), () -> {
            slowdown.endSlowdown();
            hasSlowBroker = false;
        });
    }

    private void injectStoreErrors(SimulatedObjectStore store) {
        StoreFault fault = cluster.chooseElement(Arrays.stream(StoreFault.values())
                .filter(value -> value != StoreFault.NONE && value != StoreFault.NOT_FOUND)
                .toList());
        timer.applyTemporarily(() -> store.setFaultProbability(fault, 0.3), () -> store.setFaultProbability(fault, 0));
    }

    private void replaceBroker(SimulatedBroker broker) {
        if (random.nextBoolean()) {
            broker.getNode().losePower();
        }
        adminChanges.drainBroker(broker.getBrokerId(), true);
        timer.runLater(() -> {
            broker.allowUnregistration();
            adminChanges.unregisterBroker(broker.getBrokerId());
            timer.runLater(() -> {
                broker.startBroker();
                adminChanges.undrainBroker(broker.getBrokerId());
            });
        });
    }

    private void changeRetention(SimulatedNode node) {
        if (random.nextBoolean()) {
            // The broker's own requests still arrive.
            timer.runLater(linkFaults.blockOneWay(cluster.getControllers().getNodes(), List.of(node)));
        }
        adminChanges.changeRetention();
    }

    private void restartNode(SimulatedNode node) {
        SimulatedBroker broker = cluster.getBrokers().stream()
                .filter(candidate -> candidate.getNode().equals(node))
                .findAny()
                .orElse(null);
        if (broker == null) {
            timer.applyTemporarily(node::crash, cluster.getControllers()::startControllers);
        } else if (random.nextBoolean()) {
            stopGracefully(broker);
        } else {
            timer.applyTemporarily(node::crash, broker::startBroker);
        }
    }

    private void stopGracefully(SimulatedBroker broker) {
        broker.stopGracefully();
        // The stop takes a varying time, so the start is attempted until the broker has stopped.
        for (int seconds : List.of(1, 3, 8, 20)) {
            simulation.schedule(Duration.ofSeconds(seconds), broker::startBroker);
        }
    }

    private void makeFilesInaccessible(List<SimulatedBroker> brokers) {
        String suffix = cluster.chooseElement(List.of("", "checkpoint", ".wal", ".log", ".metadata"));
        boolean restarts = random.nextBoolean();
        for (SimulatedBroker broker : brokers) {
            broker.setInaccessiblePaths(path -> path.toString().endsWith(suffix));
            if (restarts) {
                broker.getNode().crash();
                broker.startBroker();
            }
            timer.runLater(() -> {
                broker.setInaccessiblePaths(null);
                broker.startBroker();
            });
        }
    }

    private void failSyncs(SimulatedBroker broker) {
        SimulatedNode node = broker.getNode();
        if (broker.findReadyBroker() != null) {
            broker.allowIoFailures();
            timer.applyTemporarily(() -> node.getDisk().setSyncsFailing(true), () -> {
                node.getDisk().setSyncsFailing(false);
                broker.startBroker();
            });
        }
    }
}
