package io.tierlog.simulation.check;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.RestoreState;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulation.check.StoredRecords.StoredRecord;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import io.tierlog.storage.LocalLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Invariant 9: a gap may skip only records of which no disk and no object holds a copy. If the operator has confirmed a
 * recovery without some replicas, the gap may skip their records too, which must then stay on a disk.
 */
public final class SurvivalCheck {
    private static final Logger LOG = LoggerFactory.getLogger(SurvivalCheck.class);

    private final SimulatedCluster cluster;
    private final Map<PartitionId, CommitHistory> commitHistories = new LinkedHashMap<>();
    /** The first committed offset without a copy, of the partitions whose loss no gap has reported yet. */
    private final Map<PartitionId, Long> firstLostOffsets = new HashMap<>();

    /** The end of the records that an object or a stored high watermark proved committed after the last destruction. */
    private final Map<PartitionId, Long> provenEndOffsets = new HashMap<>();

    private final Map<PartitionId, Integer> lossCounts = new HashMap<>();
    /** The disks that are intact but not attached, by broker id. */
    private final Map<Integer, SimulatedDisk.Snapshot> detachedDisks = new LinkedHashMap<>();
    /** The partitions whose recovery the operator has confirmed without some replicas. */
    private final Set<PartitionId> confirmedPartitions = new HashSet<>();
    /** The partitions that the operator has recovered without {@code --keep-unproven}, while {@link #maySkipUnprovenRecords} held. */
    private final Set<PartitionId> provenOnlyPartitions = new HashSet<>();

    /** The offsets inside gaps whose records had a copy when the gap was recorded, unless an incident has destroyed it. */
    private final Map<PartitionId, SortedSet<Long>> skippedCopies = new LinkedHashMap<>();

    public SurvivalCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    public void addPartition(PartitionId partitionId, CommitHistory commits) {
        commitHistories.put(partitionId, commits);
    }

    /** Counts {@code disk} as a surviving copy until {@link #takeDetachedDisk}. */
    public void addDetachedDisk(int brokerId, SimulatedDisk.Snapshot disk) {
        detachedDisks.put(brokerId, disk);
    }

    public SimulatedDisk.Snapshot takeDetachedDisk(int brokerId) {
        return Objects.requireNonNull(detachedDisks.remove(brokerId));
    }

    /** Checks that the copies that survived so far still exist, runs {@code destruction}, and records what survives it. */
    public void destroyDisks(Runnable destruction) {
        findFirstLostOffsets().forEach((partitionId, offset) -> {
            if (offset < getSurvivingEndOffset(partitionId)) {
                throw new AssertionError(
                        "A surviving copy was given up: no disk or object has the committed offset=%d any more (partition=%s)"
                                .formatted(offset, partitionId));
            }
        });
        Map<PartitionId, Set<Long>> previousCopies = new LinkedHashMap<>();
        skippedCopies.keySet().forEach(partitionId -> previousCopies.put(partitionId, listStoredOffsets(partitionId)));
        destruction.run();
        previousCopies.forEach((partitionId, offsets) -> {
            offsets.removeAll(listStoredOffsets(partitionId));
            Objects.requireNonNull(skippedCopies.get(partitionId)).removeAll(offsets);
        });
        findFirstLostOffsets().forEach(this::acceptLoss);
    }

    private void acceptLoss(PartitionId partitionId, long offset) {
        LOG.info("The records of partition={} from offset={} on have no copy", partitionId, offset);
        firstLostOffsets.put(partitionId, offset);
        lossCounts.merge(partitionId, 1, Integer::sum);
    }

    /** Accepts that the next gap of the partition skips records of replicas that the controller cannot reach. */
    public void acceptUnreachableCopies(PartitionId partitionId) {
        confirmedPartitions.add(partitionId);
    }

    /**
     * Returns whether the operator must omit {@code --keep-unproven}: after a restore, a disk has a record that a later leader
     * has replaced. Only then, and only if {@link #maySkipUnprovenRecords} holds, may the next gap skip unproven records.
     */
    public boolean requireProvenRecovery(PartitionId partitionId) {
        CommitHistory commits = getCommits(partitionId);
        boolean isRequired = cluster.getImage().restoreState() != null
                && cluster.getBrokers().stream()
                        .flatMap(broker -> StoredRecords.readLogs(
                                broker.getNode().getDisk().takeSnapshot())
                                .stream())
                        .anyMatch(stored -> stored.partitionId().equals(partitionId)
                                && stored.offset() < commits.getEndOffset()
                                && !commits.isCommitted(stored.offset(), stored.epoch()));
        if (isRequired && maySkipUnprovenRecords(partitionId)) {
            provenOnlyPartitions.add(partitionId);
        } else {
            provenOnlyPartitions.remove(partitionId);
        }
        return isRequired;
    }

    /** Returns whether a restore lacks the disks of a minimum ISR, or the bucket proves the topic's acknowledged records. */
    private boolean maySkipUnprovenRecords(PartitionId partitionId) {
        RestoreState restore = cluster.getImage().restoreState();
        return restore != null
                && (Objects.requireNonNull(cluster.getImage().getTopic(partitionId.topicId()))
                                .config()
                                .remoteAckEnabled()
                        || restore.listMissingDirectories().size()
                                >= cluster.getPartition(partitionId).state().minIsrSize());
    }

    /** Returns a number that increases whenever committed records of the partition may have become unreadable. */
    public int getLossCount(PartitionId partitionId) {
        return lossCounts.getOrDefault(partitionId, 0);
    }

    /**
     * Checks the gaps that one recovery has just recorded, in offset order; it keeps the objects between them.
     *
     * @param unprovenOffset from where on the metadata cannot show whether a later epoch has replaced a surviving log's
     *     records. Without {@code --keep-unproven}, those that their copy does not prove are kept like the records of an unreachable replica
     */
    public void checkGaps(PartitionId partitionId, List<OffsetRange> gaps, long unprovenOffset) {
        CommitHistory commits = getCommits(partitionId);
        long survivingEndOffset = getSurvivingEndOffset(partitionId);
        long provenEndOffset = provenOnlyPartitions.remove(partitionId) && maySkipUnprovenRecords(partitionId)
                ? Math.max(unprovenOffset, provenEndOffsets.getOrDefault(partitionId, 0L))
                : Long.MAX_VALUE;
        long requiredEndOffset =
                confirmedPartitions.remove(partitionId) ? 0 : Math.min(survivingEndOffset, provenEndOffset);
        for (OffsetRange gap : gaps) {
            // After a restore, a gap may begin with records that were deleted or superseded, and so never uploaded.
            long startOffset = commits.skipObsoleteOffsets(gap.startOffset());
            if (gaps.getLast().endOffset() < commits.getEndOffset()
                    || startOffset < Math.min(gap.endOffset(), requiredEndOffset)) {
                throw new AssertionError(
                        "A surviving copy was given up: gaps=%s, but the records below offset=%d have a copy and committedOffset=%d (partition=%s)"
                                .formatted(gaps, survivingEndOffset, commits.getEndOffset(), partitionId));
            }
            addSkippedCopies(partitionId, new OffsetRange(startOffset, Math.min(gap.endOffset(), survivingEndOffset)));
        }
        firstLostOffsets.remove(partitionId);
        lossCounts.merge(partitionId, 1, Integer::sum);
    }

    /** Records offsets inside a gap whose records must stay on a disk. */
    public void addSkippedCopies(PartitionId partitionId, OffsetRange offsets) {
        LongStream.range(offsets.startOffset(), offsets.endOffset())
                .filter(offset -> getCommits(partitionId).passSkips(offset) == offset)
                .forEach(offset -> skippedCopies
                        .computeIfAbsent(partitionId, _ -> new TreeSet<>())
                        .add(offset));
    }

    /** Checks, after every disk has returned, that each loss is reported and that no skipped copy has been deleted. */
    public void checkRecovery() {
        if (!firstLostOffsets.isEmpty()) {
            throw new AssertionError("No gap reports the loss of the records from " + firstLostOffsets);
        }
        skippedCopies.forEach((partitionId, offsets) -> {
            SortedSet<Long> missingOffsets =
                    new TreeSet<>(offsets.tailSet(getCommits(partitionId).getDeletedEndOffset()));
            missingOffsets.removeAll(listStoredOffsets(partitionId));
            if (!missingOffsets.isEmpty()) {
                throw new AssertionError(
                        "A surviving copy was given up: no disk has the skipped record at offset=%d any more (partition=%s)"
                                .formatted(missingOffsets.first(), partitionId));
            }
        });
        skippedCopies.clear();
        confirmedPartitions.clear();
    }

    /** Returns the offsets in the logs and files of the attached disks, and in the logs of the detached ones. */
    private Set<Long> listStoredOffsets(PartitionId partitionId) {
        List<StoredRecord> records = new ArrayList<>();
        for (SimulatedBroker broker : cluster.getBrokers()) {
            SimulatedDisk disk = broker.getNode().getDisk();
            records.addAll(StoredRecords.readFiles(disk, partitionId));
            records.addAll(StoredRecords.readLogs(disk.takeSnapshot()));
        }
        detachedDisks.values().forEach(disk -> records.addAll(StoredRecords.readLogs(disk)));
        return records.stream()
                .filter(stored -> stored.partitionId().equals(partitionId))
                .map(StoredRecord::offset)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private CommitHistory getCommits(PartitionId partitionId) {
        return Objects.requireNonNull(commitHistories.get(partitionId));
    }

    private long getSurvivingEndOffset(PartitionId partitionId) {
        return firstLostOffsets.getOrDefault(
                partitionId, getCommits(partitionId).getEndOffset());
    }

    private Map<PartitionId, Long> findFirstLostOffsets() {
        List<StoredRecord> copies = new ArrayList<>();
        cluster.getBrokers().forEach(broker -> addCopies(broker.getBrokerId(), readSyncedRecords(broker), copies));
        detachedDisks.forEach((brokerId, disk) -> addCopies(brokerId, StoredRecords.readLogs(disk), copies));
        Map<PartitionId, Long> lostOffsets = new LinkedHashMap<>();
        commitHistories.forEach((partitionId, commits) -> {
            Partition partition = cluster.getImage().getPartition(partitionId);
            if (partition == null) {
                return;
            }
            List<StoredRecord> uploadedRecords = StoredRecords.readObjects(cluster, partitionId);
            if (!uploadedRecords.isEmpty()) {
                LOG.info("An uncommitted object has {}", uploadedRecords.getLast());
            }
            Map<Long, Boolean> provenByOffset = Stream.concat(copies.stream(), uploadedRecords.stream())
                    .filter(stored -> stored.partitionId().equals(partitionId)
                            && commits.isCommitted(stored.offset(), stored.epoch()))
                    .collect(Collectors.toMap(StoredRecord::offset, StoredRecord::proven, Boolean::logicalOr));
            long offset = commits.passSkips(partition.remoteLog().endOffset());
            while (provenByOffset.getOrDefault(offset, false)) {
                offset = commits.passSkips(offset + 1);
            }
            provenEndOffsets.put(partitionId, offset);
            while (provenByOffset.containsKey(offset)) {
                offset = commits.passSkips(offset + 1);
            }
            if (offset < commits.getEndOffset()) {
                lostOffsets.put(partitionId, offset);
            }
        });
        return lostOffsets;
    }

    /** Omits a replica that a reassignment has removed: its deletion was committed while the other copies existed. */
    private void addCopies(int brokerId, Collection<StoredRecord> records, List<StoredRecord> copies) {
        for (StoredRecord stored : records) {
            Partition partition = cluster.getImage().getPartition(stored.partitionId());
            if (partition == null || partition.state().replicas().contains(brokerId)) {
                copies.add(stored);
            }
        }
    }

    /** Omits the writes that a later power loss may drop. */
    private static List<StoredRecord> readSyncedRecords(SimulatedBroker broker) {
        if (!broker.getNode().isRunning()) {
            broker.getNode().losePower();
        }
        return StoredRecords.readLogs(broker.getNode().getDisk().takeSnapshot()).stream()
                .filter(stored -> {
                    LocalLog log = broker.findLog(stored.partitionId());
                    return log == null
                            || stored.offset() < log.getSyncedPosition().endOffset();
                })
                .toList();
    }
}
