package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Adds to a restored image what a broker's {@link AssignmentSnapshot} contains beyond it: brokers, topics, partitions and
 * moved replicas. A partition that has had an election or a recovery since the restore keeps its state.
 */
final class AssignmentAdoption {

    private final PendingEntry entry;
    private final Elections elections;

    AssignmentAdoption(PendingEntry entry, Elections elections) {
        this.entry = entry;
        this.elections = elections;
    }

    void adoptAssignments(AssignmentSnapshot snapshot) {
        RestoreState restore = entry.getImage().restoreState();
        if (restore == null || !snapshot.isMissingFrom(entry.getImage())) {
            return;
        }
        for (BrokerRegistration broker : snapshot.brokers()) {
            if (entry.getImage().getBroker(broker.brokerId()) == null) {
                entry.addRecord(new MetadataRecord.BrokerChanged(Restoration.restoreBroker(broker)));
            }
        }
        Map<PartitionId, PartitionState> changedStates = new TreeMap<>();
        snapshot.topics().forEach(topic -> adoptTopic(topic, changedStates));
        snapshot.topics().stream()
                .filter(topic -> !TopicPolicy.selectPolicy(topic.name()).internal())
                .forEach(this::adoptDeletions);
        List<ReplicaDirectory> directories = RestoreState.listDirectories(snapshot.brokers());
        entry.addRecord(new MetadataRecord.AssignmentsAdopted(
                snapshot.generation(),
                snapshot.index(),
                directories,
                snapshot.topics().stream().map(TopicAssignment::topicId).toList()));
        changedStates.forEach((partitionId, state) -> {
            PartitionChange change = new PartitionChange(partitionId, entry.requirePartition(partitionId));
            change.replaceRestoredState(state);
            restore.firstStarts().stream()
                    .filter(start -> start.damaged() && directories.contains(start.directory()))
                    .forEach(start -> change.removeEligibility(start.directory().brokerId()));
            directories.stream()
                    .filter(directory -> !entry.isRegisteredDirectory(directory))
                    .forEach(change::suspendEligibility);
            elections.completeChange(change);
        });
    }

    /** Creates what is missing of {@code assignment}, and adds the states that must be replaced to {@code changedStates}. */
    private void adoptTopic(TopicAssignment assignment, Map<PartitionId, PartitionState> changedStates) {
        UUID topicId = assignment.topicId();
        Topic topic = entry.getImage().getTopic(topicId);
        boolean isDeleted = DeletedTopicName.parseName(assignment.name()) != null;
        if (topic == null || (topic.name().equals(UnknownPartitions.formatTopicName(topicId)) && isUnused(topic))) {
            entry.addRecord(new MetadataRecord.TopicChanged(topicId, claimName(assignment), assignment.config()));
            if (isDeleted) {
                new DeletionDecisions(entry).hideTopic(entry.requireTopic(topicId));
            }
        } else if (topic.isDeleted() && !isDeleted && isUnused(topic)) {
            // The topic was undeleted after the snapshot, and may have received records since.
            entry.addRecord(
                    new MetadataRecord.TopicVisibilityChanged(topicId, claimName(assignment), Topic.NOT_DELETED));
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
                    || isOutdated(knownPartitions.get(index).state(), state)) {
                changedStates.put(new PartitionId(topicId, index), state);
            }
        }
        if (!addedStates.isEmpty()) {
            entry.addRecord(new MetadataRecord.PartitionsAdded(topicId, addedStates));
        }
    }

    /** Marks deleted records above the restored chain as obsolete, so that a skipped upload is not taken for a lost object. */
    private void adoptDeletions(TopicAssignment assignment) {
        for (int index = 0; index < assignment.deletedEndOffsets().size(); index++) {
            PartitionId partitionId = new PartitionId(assignment.topicId(), index);
            Partition partition = entry.requirePartition(partitionId);
            RemoteLog log = partition.remoteLog();
            long offset = assignment.deletedEndOffsets().get(index);
            if (partition.state().restoreReportCount() > 0
                    && offset > Math.max(log.endOffset(), log.getObsoleteEndOffset())) {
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
        return UnknownPartitions.formatTopicName(assignment.topicId());
    }

    private static boolean isUnused(Topic topic) {
        return topic.partitions().stream()
                .allMatch(partition -> partition.state().restoreReportCount() > 0);
    }
}
