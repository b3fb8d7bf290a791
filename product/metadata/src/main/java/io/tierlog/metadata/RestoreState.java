package io.tierlog.metadata;

import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The state of the previous generation that a restored image has: the assignments up to {@code index} of {@code generation}.
 *
 * @param directories the data directory that each broker had then
 * @param firstStarts the directories with which brokers have registered since the restore, and whether each was damaged
 *     at its first registration
 * @param topicIds the topics of earlier generations
 * @param earlierMissingCount the highest {@link #listMissingDirectories} count that an earlier restore ended with
 */
public record RestoreState(
        int generation,
        long index,
        List<ReplicaDirectory> directories,
        List<MetadataRecord.DirectoryReturned> firstStarts,
        List<UUID> topicIds,
        int earlierMissingCount) {
    public static RestoreState fromSnapshot(MetadataImage snapshot) {
        RestoreState earlier = snapshot.restoreState();
        return new RestoreState(
                snapshot.generation(),
                snapshot.position().index(),
                listDirectories(snapshot.brokers().values()),
                List.of(),
                List.copyOf(snapshot.topics().keySet()),
                earlier == null ? 0 : earlier.countMissingDirectories());
    }

    public static List<ReplicaDirectory> listDirectories(Collection<BrokerRegistration> brokers) {
        return brokers.stream()
                .map(broker -> new ReplicaDirectory(broker.brokerId(), broker.directoryId()))
                .toList();
    }

    /** Returns the directories of the previous generation that have not returned undamaged. */
    public List<ReplicaDirectory> listMissingDirectories() {
        return directories.stream()
                .filter(directory -> !firstStarts.contains(new MetadataRecord.DirectoryReturned(directory, false)))
                .toList();
    }

    /** Returns whether an earlier generation may have committed records to a further partition of the topic, all on missing disks. */
    public boolean mayLackPartition(UUID topicId, int minIsrSize) {
        return countMissingDirectories() >= minIsrSize && topicIds.contains(topicId);
    }

    RestoreState withAssignments(MetadataRecord.AssignmentsAdopted adopted) {
        return new RestoreState(
                adopted.generation(),
                adopted.index(),
                adopted.directories(),
                firstStarts,
                Stream.concat(topicIds.stream(), adopted.topicIds().stream())
                        .distinct()
                        .toList(),
                earlierMissingCount);
    }

    RestoreState withFirstStart(MetadataRecord.DirectoryReturned start) {
        return new RestoreState(
                generation,
                index,
                directories,
                Stream.concat(firstStarts.stream(), Stream.of(start)).toList(),
                topicIds,
                earlierMissingCount);
    }

    private int countMissingDirectories() {
        return Math.max(earlierMissingCount, listMissingDirectories().size());
    }
}
