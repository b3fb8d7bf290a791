package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.AssignmentOrigin;
import io.tierlog.metadata.AssignmentSnapshot;
import io.tierlog.metadata.AssignmentSnapshot.TopicAssignment;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.DeletedTopicName;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.ReplicaDirectory;
import io.tierlog.metadata.RestoreState;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicPolicy;
import io.tierlog.metadata.access.RestoredTopicName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Adds to a restored image what a broker's {@link AssignmentSnapshot} contains beyond it: brokers, topics, partitions and
 * moved replicas. A partition that has had an election or a recovery since the snapshot's {@link AssignmentOrigin}
 * keeps its state. Each instance adopts one snapshot.
 */
final class AssignmentAdoption {

    private final PendingEntry entry;
    private final Elections elections;
    private final DetachedSegments detachedSegments;

    /** The partitions whose assignment in the image is later than the one in the snapshot. */
    private final Set<PartitionId> laterPartitions = new HashSet<>();

    /** The topics that an operator has deleted or undeleted in a later generation than that of the snapshot. */
    private final Set<UUID> laterNameIds = new HashSet<>();

    AssignmentAdoption(PendingEntry entry, Elections elections, DetachedSegments detachedSegments) {
        this.detachedSegments = detachedSegments;
        this.entry = entry;
        this.elections = elections;
    }

    void adoptAssignments(AssignmentSnapshot snapshot) {
        RestoreState restore = entry.getImage().restoreState();
        if (restore == null || !snapshot.isMissingFrom(entry.getImage())) {
            return;
        }
        boolean isEarlierGeneration = snapshot.generation() < restore.generation();
        List<ReplicaDirectory> directories = new ArrayList<>(isEarlierGeneration ? restore.directories() : List.of());
        for (BrokerRegistration broker : snapshot.brokers()) {
            boolean isUnknown = entry.getImage().getBroker(broker.brokerId()) == null;
            if (isUnknown) {
                entry.addRecord(new MetadataRecord.BrokerChanged(Restoration.restoreBroker(broker)));
            }
            if (isUnknown || !isEarlierGeneration) {
                directories.add(new ReplicaDirectory(broker.brokerId(), broker.directoryId()));
            }
        }
        // A topic that a later generation has had and removed stays removed.
        Set<UUID> removedTopicIds = new HashSet<>(restore.topicIds());
        removedTopicIds.removeAll(entry.getImage().topics().keySet());
        List<TopicAssignment> topics = snapshot.topics().stream()
                .filter(topic -> !removedTopicIds.contains(topic.topicId()))
                .toList();
        int latestGeneration = Math.max(snapshot.generation(), restore.generation());
        List<AssignmentOrigin> earlierOrigins = mergeOrigins(snapshot, topics).stream()
                .filter(origin -> origin.generation() < latestGeneration)
                .toList();
        Map<PartitionId, PartitionState> changedStates = new TreeMap<>();
        restore.nameGenerations().forEach((topicId, generation) -> {
            if (generation > snapshot.generation()) {
                laterNameIds.add(topicId);
            }
        });
        topics.forEach(this::releaseOutdatedName);
        topics.forEach(topic -> adoptTopic(topic, changedStates));
        topics.forEach(this::adoptFirstOffsets);
        topics.stream()
                .filter(topic -> !TopicPolicy.selectPolicy(topic.name()).internal())
                .forEach(this::adoptDeletions);
        entry.addRecord(new MetadataRecord.AssignmentsAdopted(
                snapshot.generation(),
                snapshot.index(),
                directories,
                topics.stream().map(TopicAssignment::topicId).toList(),
                earlierOrigins));
        List<ReplicaDirectory> storedDirectories = RestoreState.listDirectories(snapshot.brokers());
        changedStates.forEach((partitionId, state) -> {
            PartitionChange change = new PartitionChange(partitionId, entry.requirePartition(partitionId));
            change.replaceRestoredState(state);
            restore.firstStarts().stream()
                    .filter(start -> start.damaged() && storedDirectories.contains(start.directory()))
                    .forEach(start -> change.removeEligibility(start.directory().brokerId()));
            storedDirectories.stream()
                    .filter(directory -> !entry.isRegisteredDirectory(directory))
                    .forEach(change::suspendEligibility);
            elections.completeChange(change);
        });
    }

    /** Returns the later origin of each unconfirmed partition, and fills {@link #laterPartitions}. */
    private List<AssignmentOrigin> mergeOrigins(AssignmentSnapshot snapshot, List<TopicAssignment> topics) {
        var origins = AssignmentOrigin.indexByPartition(AssignmentOrigin.listUnconfirmedOrigins(entry.getImage()));
        var storedOrigins = AssignmentOrigin.indexByPartition(snapshot.unconfirmedOrigins());
        origins.values().stream()
                .filter(origin -> origin.generation() > snapshot.generation())
                .forEach(origin -> laterPartitions.add(origin.partitionId()));
        for (TopicAssignment topic : topics) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                PartitionId partitionId = new PartitionId(topic.topicId(), index);
                AssignmentOrigin stored = storedOrigins.getOrDefault(
                        partitionId, new AssignmentOrigin(partitionId, snapshot.generation(), snapshot.index()));
                if (origins.getOrDefault(partitionId, stored).isLaterThan(stored)) {
                    laterPartitions.add(partitionId);
                } else {
                    origins.put(partitionId, stored);
                }
            }
        }
        return List.copyOf(origins.values());
    }

    /** Hides a topic that was deleted after the snapshot, before it can be elected. If it was undeleted too, {@link #adoptTopic} renames it. */
    private void releaseOutdatedName(TopicAssignment assignment) {
        Topic topic = entry.getImage().getTopic(assignment.topicId());
        if (topic != null
                && !topic.isDeleted()
                && !topic.name().equals(assignment.name())
                && !topic.name().equals(RestoredTopicName.formatName(topic.topicId()))
                && isUnused(topic)) {
            new DeletionDecisions(entry).hideTopic(topic);
        }
    }

    /** Creates what is missing of {@code assignment}, and adds the states that must be replaced to {@code changedStates}. */
    private void adoptTopic(TopicAssignment assignment, Map<PartitionId, PartitionState> changedStates) {
        UUID topicId = assignment.topicId();
        Topic topic = entry.getImage().getTopic(topicId);
        boolean isDeleted = DeletedTopicName.parseName(assignment.name()) != null;
        if (topic == null || (topic.name().equals(RestoredTopicName.formatName(topicId)) && isUnused(topic))) {
            entry.addRecord(new MetadataRecord.TopicChanged(topicId, claimName(assignment), assignment.config()));
            if (isDeleted) {
                new DeletionDecisions(entry).hideTopic(entry.requireTopic(topicId));
            }
        } else if (topic.isDeleted() && !isDeleted && isUnused(topic)) {
            // The topic was undeleted after the snapshot, and may have received records since.
            new DeletionDecisions(entry).restoreVisibility(topic, claimName(assignment));
        }
        List<Partition> knownPartitions = entry.requireTopic(topicId).partitions();
        List<PartitionState> addedStates = new ArrayList<>();
        for (int index = 0; index < assignment.partitions().size(); index++) {
            PartitionState state = Restoration.restoreState(
                    assignment.partitions().get(index),
                    assignment.config(),
                    entry.getImage().generation(),
                    false);
            if (index >= knownPartitions.size()) {
                addedStates.add(state);
            }
            if (index >= knownPartitions.size()
                    || (!laterPartitions.contains(new PartitionId(topicId, index))
                            && isOutdated(knownPartitions.get(index).state(), state))) {
                changedStates.put(new PartitionId(topicId, index), state);
            }
        }
        if (!addedStates.isEmpty()) {
            entry.addRecord(new MetadataRecord.PartitionsAdded(topicId, addedStates));
        }
    }

    /** A partition that the snapshot lacks starts at 0, so the offsets of its name's earlier topics would count as lost. */
    private void adoptFirstOffsets(TopicAssignment assignment) {
        for (int index = 0; index < assignment.firstOffsets().size(); index++) {
            PartitionId partitionId = new PartitionId(assignment.topicId(), index);
            long firstOffset = assignment.firstOffsets().get(index);
            if (firstOffset > 0
                    && isUnused(partitionId)
                    && entry.requirePartition(partitionId).remoteLog().endOffset() == 0) {
                entry.addRecord(new MetadataRecord.FirstOffsetRestored(partitionId, firstOffset));
                detachedSegments.attachContiguousSegments(partitionId);
            }
        }
    }

    /** Marks deleted records above the restored chain as obsolete, so that a skipped upload is not taken for a lost object. */
    private void adoptDeletions(TopicAssignment assignment) {
        for (int index = 0; index < assignment.deletedEndOffsets().size(); index++) {
            PartitionId partitionId = new PartitionId(assignment.topicId(), index);
            Partition partition = entry.requirePartition(partitionId);
            RemoteLog log = partition.remoteLog();
            long offset = assignment.deletedEndOffsets().get(index);
            if (isUnused(partitionId) && offset > Math.max(log.endOffset(), log.getObsoleteEndOffset())) {
                entry.addRecord(new MetadataRecord.RecordsSuperseded(partitionId, offset));
            }
        }
    }

    private static boolean isOutdated(PartitionState knownState, PartitionState laterState) {
        return knownState.restoreReportCount() > 0
                && (!knownState.replicas().equals(laterState.replicas())
                        || laterState.minIsrSize() < knownState.minIsrSize()
                        || knownState.restoreReportCount()
                                > knownState.replicas().size());
    }

    /**
     * Returns a free name for a missing topic. A restored topic with that name was deleted before the missing one was
     * created, so it is deleted again, unless it has been in use since the restore.
     */
    private String claimName(TopicAssignment assignment) {
        String name = assignment.name();
        Topic holder = entry.getImage().getTopic(name);
        if (holder == null || holder.topicId().equals(assignment.topicId())) {
            return name;
        }
        if (isUnused(holder)) {
            new DeletionDecisions(entry).deleteTopic(holder);
            return name;
        }
        return RestoredTopicName.formatName(assignment.topicId());
    }

    private boolean isUnused(Topic topic) {
        return !laterNameIds.contains(topic.topicId())
                && IntStream.range(0, topic.partitions().size())
                        .allMatch(index -> isUnused(new PartitionId(topic.topicId(), index)));
    }

    private boolean isUnused(PartitionId partitionId) {
        return entry.requirePartition(partitionId).state().restoreReportCount() > 0
                && !laterPartitions.contains(partitionId);
    }
}
