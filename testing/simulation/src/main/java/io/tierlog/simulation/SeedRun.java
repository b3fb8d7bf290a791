package io.tierlog.simulation;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.placement.MoveConfig;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.client.InvariantChecker;
import io.tierlog.simulation.client.TransactionWorkload;
import io.tierlog.simulation.client.Workload;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import io.tierlog.simulation.fault.Disasters;
import io.tierlog.simulation.fault.FaultInjector;
import io.tierlog.simulation.fault.Incident;
import io.tierlog.simulation.fault.Operator;
import io.tierlog.simulation.fault.Outages;
import io.tierlog.simulation.fault.RollingUpgrade;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The execution of one seed: clients work while faults and up to two incidents occur, then the faults end, and the
 * cluster must recover and serve the whole history. Some seeds end with one of the {@link FinalScenarios}.
 */
public final class SeedRun {
    private static final Logger LOG = LoggerFactory.getLogger(SeedRun.class);

    private static final long MAX_EVENT_COUNT = 3_000_000;

    private final FaultSelection selection;
    private final Incident incident;
    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final InvariantChecker checker;
    private final Workload workload;

    public SeedRun(long seed, FaultSelection selection) {
        this.selection = selection;
        this.incident = selection.chooseIncident(seed);
        this.cluster = new SimulatedCluster(seed, seed % 3 == 0 || incident == Incident.ISOLATED_REPLICAS ? 5 : 3);
        // Only followers in the leader's rack get the blocks of small writes.
        cluster.getBrokers().forEach(broker -> broker.setRackCount(seed % 7 < 3 ? 1 : 3));
        if (seed % 11 < 6) {
            // The default leaves room for only a few tail objects in flight.
            cluster.getBrokers().forEach(broker -> broker.setUploadMemoryBytes(512 << 10));
        }
        if (seed % 17 < 9) {
            // Few brokers run long enough to reach the lowest timeout by themselves.
            cluster.getBrokers().forEach(broker -> broker.setInitialStallTimeout(Duration.ofMillis(12)));
        }
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.checker = new InvariantChecker(cluster);
        this.workload = new Workload(cluster, checker);
        simulation.addEventHook(() -> {
            if (simulation.getEventCount() > MAX_EVENT_COUNT) {
                throw new AssertionError("Livelock: the run has exceeded %d events".formatted(MAX_EVENT_COUNT));
            }
        });
    }

    public Simulation getSimulation() {
        return simulation;
    }

    /** Runs the seed; a violated invariant or a cluster that does not recover throws an {@link AssertionError}. */
    public void executeRun() {
        try {
            startCluster();
            runWithFaults();
            LOG.info("Checking the history");
            workload.checkHistory();
            if (incident == Incident.NONE && workload.getCommitters().isEmpty()) {
                new FinalScenarios(cluster, checker, workload).runRandomScenario();
            }
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                    "seed=%d with incident=%s failed at timeMs=%d: %s%n%s"
                            .formatted(
                                    simulation.getSeed(),
                                    incident,
                                    simulation.getNowNanos() / 1_000_000,
                                    e.getMessage(),
                                    describeState()),
                    e);
        }
    }

    private void startCluster() {
        if (incident == Incident.FULL_DISKS) {
            Outages.limitDisks(cluster);
        } else if (random.nextInt(6) == 0) {
            cluster.getBrokers().forEach(broker -> broker.setCapacityBytes(400_000));
        }
        cluster.getControllers()
                .setDeletionDelay(cluster.chooseElement(
                        List.of(Duration.ZERO, Duration.ofSeconds(3), Duration.ofSeconds(20), Duration.ofDays(1))));
        // Writes that wait for the store cannot fill the disks during its outage.
        boolean remoteAck = incident == Incident.LOST_READ_AHEAD
                || (simulation.getSeed() % 4 != 0 && incident != Incident.FULL_DISKS);
        cluster.getControllers().setRemoteAckDefault(remoteAck);
        if (simulation.getSeed() % 2 == 0) {
            // Many faults outlast these delays.
            cluster.getControllers().setMoveConfig(new MoveConfig(true, Duration.ofMillis(500), Duration.ofSeconds(1)));
        }
        if (simulation.getSeed() % 5 == 2) {
            RollingUpgrade.installPreviousRelease(cluster);
        }
        cluster.startAllNodes();
        cluster.waitUntilHealthy();
        if (simulation.getSeed() % 13 >= 10) {
            Operator operator = new Operator(cluster, checker);
            List.of(Workload.TOPIC_NAME, TransactionWorkload.TOPIC_NAME).forEach(operator::retireTopicName);
        }
        Map<String, String> settings = new TreeMap<>();
        settings.put("segment.bytes", "65536");
        settings.put("segment.ms", cluster.chooseElement(List.of("150", "700", "3000", "900000")));
        settings.put("segment.jitter.ms", "100");
        settings.put("remote.ack.enable", Boolean.toString(remoteAck));
        settings.put("local.retention.ms", cluster.chooseElement(List.of("1", "1", "2000", "-2")));
        switch (random.nextInt(6)) {
            case 0 -> settings.put("retention.bytes", "50000");
            case 1 -> settings.put("retention.ms", "4000");
            default -> {}
        }
        if (simulation.getSeed() % 7 >= 5) {
            settings.put("cleanup.policy", "compact,delete");
            settings.put("delete.retention.ms", cluster.chooseElement(List.of("0", "1500", "86400000")));
            settings.put("min.compaction.lag.ms", cluster.chooseElement(List.of("0", "0", "1000")));
            settings.put("min.cleanable.dirty.ratio", cluster.chooseElement(List.of("0", "0.5")));
        }
        boolean commitsOffsets = random.nextInt(incident == Incident.FULL_DISKS ? 2 : 4) == 0;
        workload.startClients(random.nextInt(1, 4), settings, commitsOffsets);
        LOG.info("Created partitions={} with settings={}", workload.getAllPartitions(), settings);
        if (incident.isDiskDisaster()) {
            // Nothing can report the loss of a topic that neither a snapshot nor a disk contains.
            simulation.runFor(Duration.ofMillis(500));
        }
    }

    private void runWithFaults() {
        FaultInjector faults = new FaultInjector(cluster, checker, workload, selection.requiredKinds());
        faults.startFaults();
        // An incident adds faults of its own.
        for (int round = incident == Incident.NONE ? random.nextInt(3, 8) : random.nextInt(1, 4); round > 0; round--) {
            simulation.runFor(Duration.ofSeconds(2));
            workload.seekReplayConsumers();
        }
        Disasters disasters = new Disasters(cluster, checker, workload, faults);
        Outages outages = new Outages(cluster, checker, workload, faults);
        runIncident(incident, disasters, outages);
        if (incident.isDiskDisaster() && random.nextInt(4) == 0) {
            runIncident(cluster.chooseElement(Incident.DISK_DISASTERS), disasters, outages);
        }
        LOG.info("Ending the faults");
        faults.stopFaults();
        new Operator(cluster, checker).finishPartitionCreation(workload);
        workload.finishClients();
        faults.endDeletionChanges();
        faults.checkIntactDisks();
    }

    private static void runIncident(Incident kind, Disasters disasters, Outages outages) {
        LOG.info("Incident {}", kind);
        switch (kind) {
            case NONE -> {}
            case LOST_DISKS -> disasters.loseDisks();
            case UNMOUNTED_DISKS -> disasters.unmountDisks();
            case OLD_DISKS -> disasters.rollBackDisks();
            case LATE_DISKS -> disasters.returnDisksAfterRecovery();
            case RESTORE -> disasters.restoreControllers();
            case ISOLATED_REPLICAS -> disasters.recoverBesideIsolatedReplicas();
            case FULL_DISKS -> outages.fillDisks();
            case LOST_LINK -> outages.loseLink();
            case LOST_READ_AHEAD -> disasters.loseReadAheadRecords();
        }
    }

    private String describeState() {
        StringBuilder text = new StringBuilder();
        for (PartitionId partitionId : workload.getAllPartitions()) {
            Partition partition = cluster.getImage().getPartition(partitionId);
            if (partition != null) {
                text.append("  partition=%d %s logStartOffset=%d remoteEnd=%s%n"
                        .formatted(
                                partitionId.index(),
                                partition.state(),
                                partition.remoteLog().logStartOffset(),
                                partition.remoteLog().getEndPosition()));
            }
            for (SimulatedBroker broker : cluster.getBrokers()) {
                LocalLog log = broker.findLog(partitionId);
                if (log != null) {
                    text.append("    brokerId=%d start=%d highWatermark=%d end=%d synced=%s damaged=%s markers=%s%n"
                            .formatted(
                                    broker.getBrokerId(),
                                    log.getStartOffset(),
                                    log.getHighWatermark(),
                                    log.getEndOffset(),
                                    log.getSyncedPosition(),
                                    log.getSegments().stream()
                                            .filter(LocalSegment::isDamaged)
                                            .map(LocalSegment::getStartOffset)
                                            .toList(),
                                    log.getEpochs().stream()
                                            .map(epochMarker -> epochMarker.epoch() + "@" + epochMarker.startOffset())
                                            .toList()));
                }
            }
        }
        return text.toString();
    }
}
