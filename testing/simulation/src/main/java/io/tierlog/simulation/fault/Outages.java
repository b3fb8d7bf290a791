package io.tierlog.simulation.fault;

import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.simulation.client.InvariantChecker;
import io.tierlog.simulation.client.SimulatedProducer;
import io.tierlog.simulation.client.Workload;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The long incidents from which the cluster must recover without an operator. */
public final class Outages {
    private static final Logger LOG = LoggerFactory.getLogger(Outages.class);

    /** The time that the cluster has to move leadership and ISR membership away from a lost link. */
    private static final Duration ADAPTATION_TIME = Duration.ofSeconds(30);

    /** The longest time that a write may take afterwards; it allows for one election. */
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(3);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final InvariantChecker checker;
    private final Workload workload;
    private final FaultInjector faults;

    public Outages(SimulatedCluster cluster, InvariantChecker checker, Workload workload, FaultInjector faults) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.checker = checker;
        this.workload = workload;
        this.faults = faults;
    }

    /**
     * Gives each broker a small file system, whose overflow is fatal, or a small {@code local.capacity.bytes}, which is
     * checked after every event. The brokers must not have started yet.
     */
    public static void limitDisks(SimulatedCluster cluster) {
        Simulation simulation = cluster.getSimulation();
        for (SimulatedBroker broker : cluster.getBrokers()) {
            long capacityBytes = simulation.getRandom().nextInt(600_000, 1_000_000);
            if (simulation.getRandom().nextBoolean()) {
                broker.getNode().getDisk().setCapacityBytes(capacityBytes);
            } else {
                broker.setCapacityBytes(capacityBytes);
                simulation.addEventHook(() -> checkCapacity(broker, capacityBytes));
            }
        }
    }

    /** See {@link Incident#FULL_DISKS}. In some seeds the ISRs are below their minimum, or a broker has no controller. */
    public void fillDisks() {
        List<Runnable> repairs = new ArrayList<>();
        simulation.getObjectStore().setFaultInjector(_ -> StoreFault.UNAVAILABLE);
        List<SimulatedNode> node =
                List.of(cluster.chooseElement(cluster.getBrokers()).getNode());
        int variant = random.nextInt(4);
        LOG.info("Filling the disks with variant={} on {}", variant, node);
        if (variant == 0) {
            repairs.add(faults.getLinkFaults().blockBothWays(getBrokerNodes(), getBrokerNodes()));
        } else if (variant == 1) {
            repairs.add(faults.getLinkFaults()
                    .blockBothWays(node, cluster.getControllers().getNodes()));
        }
        if (variant < 2 && random.nextBoolean()) {
            simulation.getObjectStore().setFaultInjector(_ -> StoreFault.NONE);
        }
        for (boolean idempotent : List.of(true, false)) {
            SimulatedProducer producer = new SimulatedProducer(
                    cluster, checker.getHistory(cluster.chooseElement(workload.getPartitions())), idempotent);
            producer.startProducing(Duration.ofMillis(idempotent ? 50 : 15));
            repairs.add(producer::abandonBatches);
        }
        workload.getCommitters().forEach(committer -> committer.setLoad(4_000, 60));
        simulation.runFor(Duration.ofSeconds(random.nextInt(8, 16)));
        workload.getCommitters().forEach(committer -> committer.setLoad(200, 150));
        repairs.forEach(Runnable::run);
        simulation.getObjectStore().setFaultInjector(_ -> StoreFault.NONE);
        simulation.runFor(Duration.ofSeconds(random.nextInt(3)));
    }

    /** See {@link Incident#LOST_LINK}. */
    public void loseLink() {
        faults.getDiskFaults().stopDestruction();
        faults.stopFaults();
        cluster.waitUntilHealthy();
        lowerMinIsrSize();
        // The flush of a full stop refuses writes for a minute.
        List.copyOf(workload.getPartitions()).forEach(partitionId -> workload.produceBatches(partitionId, 1));
        SimulatedBroker broker = cluster.chooseElement(cluster.getBrokers());
        Runnable repair = random.nextInt(3) == 0 ? blockReplicationPort(broker) : blockLinks(List.of(broker.getNode()));
        workload.getProducers().forEach(SimulatedProducer::stopProducing);
        workload.stopReaders();
        List<SimulatedProducer> producers = workload.getPartitions().stream()
                .map(partitionId -> new SimulatedProducer(cluster, checker.getHistory(partitionId), true))
                .toList();
        producers.forEach(SimulatedProducer::sendBatch);
        simulation.runFor(ADAPTATION_TIME.dividedBy(2));
        // An earlier change of the setting may have arrived late.
        lowerMinIsrSize();
        simulation.runFor(ADAPTATION_TIME.dividedBy(2));
        for (int round = 0; round < 20; round++) {
            producers.forEach(SimulatedProducer::sendBatch);
            if (!simulation.tryRunUntil(() -> producers.stream().allMatch(SimulatedProducer::isIdle), WRITE_TIMEOUT)) {
                throw new AssertionError("A write took longer than %s beside the lost link of brokerId=%d"
                        .formatted(WRITE_TIMEOUT, broker.getBrokerId()));
            }
            simulation.runFor(Duration.ofSeconds(1));
        }
        workload.resumeReaders();
        repair.run();
    }

    private void lowerMinIsrSize() {
        new Operator(cluster, checker)
                .repeatUntil(
                        "min.insync.replicas=2",
                        () -> Objects.requireNonNull(cluster.getImage().getTopic(workload.getTopicId()))
                                        .config()
                                        .minIsrSize()
                                == 2,
                        () -> new AdminChanges(cluster, checker, workload)
                                .changeSettings(Map.of("min.insync.replicas", "2")));
    }

    private Runnable blockReplicationPort(SimulatedBroker broker) {
        LOG.info("Blocking address={}", broker.getReplicationAddress());
        simulation.getNetwork().blockAddress(broker.getReplicationAddress());
        return () -> simulation.getNetwork().unblockAddress(broker.getReplicationAddress());
    }

    private Runnable blockLinks(List<SimulatedNode> node) {
        List<SimulatedNode> peers = switch (random.nextInt(4)) {
            case 0 -> getBrokerNodes();
            case 1 -> cluster.getControllers().getNodes();
            default -> List.of(cluster.chooseElement(simulation.getNodes()));
        };
        LOG.info("Blocking the links between {} and {}", node, peers);
        LinkFaults links = faults.getLinkFaults();
        return switch (random.nextInt(3)) {
            case 0 -> links.blockOneWay(node, peers);
            case 1 -> links.blockOneWay(peers, node);
            default -> links.blockBothWays(node, peers);
        };
    }

    private List<SimulatedNode> getBrokerNodes() {
        return cluster.getBrokers().stream().map(SimulatedBroker::getNode).toList();
    }

    private static void checkCapacity(SimulatedBroker broker, long capacityBytes) {
        SimulatedDisk disk = broker.getNode().getDisk();
        // A power loss may bring deleted files back, which only the next start can remove.
        if (disk.getUsedBytes() > capacityBytes && broker.findReadyBroker() != null) {
            throw new AssertionError("Capacity: brokerId=%d has usedBytes=%d, above capacityBytes=%d: %s"
                    .formatted(
                            broker.getBrokerId(),
                            disk.getUsedBytes(),
                            capacityBytes,
                            disk.listFiles().stream()
                                    .collect(Collectors.groupingBy(
                                            Path::getParent,
                                            TreeMap::new,
                                            Collectors.summingLong(disk::getFileSize)))));
        }
    }
}
