package io.tierlog.simulation.fault;

import io.tierlog.common.PartitionId;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulation.client.Workload;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Destroys data on one broker's disk, and on another's only after the cluster has made up for the first. */
final class DiskFaults {
    private static final Logger LOG = LoggerFactory.getLogger(DiskFaults.class);

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Workload workload;
    private final Map<Integer, SimulatedDisk.Snapshot> snapshots = new HashMap<>();
    private @Nullable SimulatedBroker faultyBroker;
    /** Damage may stay unnoticed until the segment is uploaded. */
    private final Map<PartitionId, Long> damagedEndOffsets = new HashMap<>();

    private final Set<SimulatedBroker> damagedBrokers = new HashSet<>();
    private boolean unnoticedFault;
    private boolean stopped;

    DiskFaults(SimulatedCluster cluster, Workload workload) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        this.workload = workload;
    }

    /** Makes the methods that destroy data do nothing from now on. */
    void stopDestruction() {
        stopped = true;
    }

    /** Returns whether a disk has been rolled back or damaged since {@link #forgetFaults}. */
    boolean hasUnnoticedFault() {
        return unnoticedFault;
    }

    void forgetFaults() {
        unnoticedFault = false;
    }

    void checkIntactDisks() {
        for (SimulatedBroker broker : cluster.getBrokers()) {
            for (Path path : broker.getNode().getDisk().listFiles()) {
                if (path.startsWith(SimulatedBroker.DATA_DIRECTORY.resolve("quarantine"))
                        && !damagedBrokers.contains(broker)) {
                    throw new AssertionError("brokerId=%d has path=%s, although none of its files was damaged"
                            .formatted(broker.getBrokerId(), path));
                }
            }
        }
    }

    void eraseDisk(SimulatedBroker broker) {
        if (claimFault(broker)) {
            broker.getNode().losePower();
            broker.getNode().getDisk().erase();
        }
    }

    /** Takes a copy of the disk or, if there is one, puts it back. */
    void rollBackDisk(SimulatedBroker broker) {
        SimulatedDisk.Snapshot snapshot = snapshots.get(broker.getBrokerId());
        if (snapshot == null) {
            snapshots.put(broker.getBrokerId(), broker.getNode().getDisk().takeSnapshot());
        } else if (claimFault(broker)) {
            broker.getNode().losePower();
            broker.getNode().getDisk().restoreSnapshot(snapshot);
            snapshots.remove(broker.getBrokerId());
            unnoticedFault = true;
        }
    }

    /** Changes a byte of a segment file, or shortens it. */
    void damageSegment(SimulatedBroker broker, PartitionId partitionId) {
        LocalLog log = broker.findLog(partitionId);
        if (log == null || log.getSegments().isEmpty()) {
            return;
        }
        LocalSegment segment =
                random.nextBoolean() ? log.getSegments().getLast() : cluster.chooseElement(log.getSegments());
        SimulatedDisk disk = broker.getNode().getDisk();
        long sizeBytes = disk.listFiles().contains(segment.getPath()) ? disk.getFileSize(segment.getPath()) : 0;
        if (sizeBytes > 0 && claimFault(broker)) {
            damagedEndOffsets.merge(partitionId, segment.getEndOffset(), Math::max);
            damageFile(broker, segment.getPath());
        }
    }

    /** Cuts the power, and then damages any file: the WAL, a checkpoint, a segment or one of the small ones. */
    void damageFileOfStoppedBroker(SimulatedBroker broker) {
        if (broker.findReadyBroker() == null || !claimFault(broker)) {
            return;
        }
        for (PartitionId partitionId : workload.getAllPartitions()) {
            LocalLog log = broker.findLog(partitionId);
            damagedEndOffsets.merge(partitionId, log == null ? 0 : log.getEndOffset(), Math::max);
        }
        broker.getNode().losePower();
        SimulatedDisk disk = broker.getNode().getDisk();
        damageFile(
                broker,
                cluster.chooseElement(disk.listFiles().stream()
                        .filter(path -> disk.getFileSize(path) > 0)
                        .toList()));
    }

    private void damageFile(SimulatedBroker broker, Path path) {
        SimulatedDisk disk = broker.getNode().getDisk();
        long sizeBytes = disk.getFileSize(path);
        // A later copy of the disk would bring the damage back as a second fault.
        snapshots.computeIfAbsent(broker.getBrokerId(), brokerId -> disk.takeSnapshot());
        unnoticedFault = true;
        damagedBrokers.add(broker);
        LOG.info("Damaging {} on brokerId={}", path, broker.getBrokerId());
        if (random.nextBoolean()) {
            disk.corruptFile(path, random.nextLong(sizeBytes));
        } else {
            disk.truncateFile(path, random.nextLong(sizeBytes));
        }
    }

    private boolean claimFault(SimulatedBroker broker) {
        if (stopped) {
            return false;
        }
        boolean damageUploaded = workload.getAllPartitions().stream()
                .allMatch(id ->
                        cluster.getPartition(id).remoteLog().endOffset() >= damagedEndOffsets.getOrDefault(id, 0L));
        if (faultyBroker != null && !faultyBroker.equals(broker) && !(damageUploaded && cluster.isHealthy())) {
            return false;
        }
        faultyBroker = broker;
        return true;
    }
}
