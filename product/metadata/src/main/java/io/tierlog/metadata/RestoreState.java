package io.tierlog.metadata;

import io.tierlog.common.format.AddedField;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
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
 * @param earlierIndexes for generations before {@code generation}, the index up to which the image has their assignments
 * @param earlierOrigins the partitions that have their replicas from such a generation
 * @param nameGenerations for topics without an election since a restore, the last generation in which an operator deleted or undeleted them
 */
public record RestoreState(
        int generation,
        long index,
        List<ReplicaDirectory> directories,
        List<MetadataRecord.DirectoryReturned> firstStarts,
        List<UUID> topicIds,
        int earlierMissingCount,
        @AddedField SortedMap<Integer, Long> earlierIndexes,
        @AddedField List<AssignmentOrigin> earlierOrigins,
        @AddedField SortedMap<UUID, Integer> nameGenerations) {
    public static RestoreState fromSnapshot(MetadataImage snapshot) {
        RestoreState earlier = snapshot.restoreState();
        return new RestoreState(
                snapshot.generation(),
                snapshot.position().index(),
                listDirectories(snapshot.brokers().values()),
                List.of(),
                mergeIds(
                        earlier == null ? List.of() : earlier.topicIds,
                        snapshot.topics().keySet()),
                earlier == null ? 0 : earlier.countMissingDirectories(),
                earlier == null ? new TreeMap<>() : earlier.collectIndexes(),
                AssignmentOrigin.listUnconfirmedOrigins(snapshot),
                earlier == null ? new TreeMap<>() : earlier.nameGenerations);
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

    /** Returns whether an earlier generation may have committed records to a further partition of the topic, on missing disks and unknown brokers. */
    public boolean mayLackPartition(UUID topicId) {
        return countMissingDirectories() > 0 && topicIds.contains(topicId);
    }

    /** Returns whether the image has the assignments of the image at {@code imageIndex} of {@code imageGeneration}. */
    boolean hasAssignments(int imageGeneration, long imageIndex) {
        return imageIndex <= collectIndexes().getOrDefault(imageGeneration, Long.MIN_VALUE);
    }

    RestoreState withAssignments(MetadataRecord.AssignmentsAdopted adopted) {
        SortedMap<Integer, Long> indexes = collectIndexes();
        indexes.put(adopted.generation(), adopted.index());
        Map.Entry<Integer, Long> latest = Objects.requireNonNull(indexes.pollLastEntry());
        return new RestoreState(
                latest.getKey(),
                latest.getValue(),
                adopted.directories(),
                firstStarts,
                mergeIds(topicIds, adopted.topicIds()),
                earlierMissingCount,
                indexes,
                adopted.earlierOrigins(),
                nameGenerations);
    }

    RestoreState withFirstStart(MetadataRecord.DirectoryReturned start) {
        return new RestoreState(
                generation,
                index,
                directories,
                Stream.concat(firstStarts.stream(), Stream.of(start)).toList(),
                topicIds,
                earlierMissingCount,
                earlierIndexes,
                earlierOrigins,
                nameGenerations);
    }

    RestoreState withNameGeneration(UUID topicId, int nameGeneration) {
        SortedMap<UUID, Integer> generations = new TreeMap<>(nameGenerations);
        generations.put(topicId, nameGeneration);
        return new RestoreState(
                generation,
                index,
                directories,
                firstStarts,
                topicIds,
                earlierMissingCount,
                earlierIndexes,
                earlierOrigins,
                generations);
    }

    private SortedMap<Integer, Long> collectIndexes() {
        SortedMap<Integer, Long> indexes = new TreeMap<>(earlierIndexes);
        indexes.put(generation, index);
        return indexes;
    }

    private static List<UUID> mergeIds(Collection<UUID> firstIds, Collection<UUID> secondIds) {
        return Stream.concat(firstIds.stream(), secondIds.stream()).distinct().toList();
    }

    private int countMissingDirectories() {
        return Math.max(earlierMissingCount, listMissingDirectories().size());
    }
}
