package io.tierlog.metadata;

import io.tierlog.common.PartitionId;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a restored cluster knows of the previous generation: the assignments up to {@code index} of {@code generation}.
 *
 * @param directories the data directory that each broker had then
 * @param damagedBrokerIds the brokers that have reported the loss of synced writes since the restore
 * @param unclaimedSegments the verified segments of partitions that no known assignment has
 */
public record RestoreState(
        int generation,
        long index,
        List<ReplicaDirectory> directories,
        List<Integer> damagedBrokerIds,
        List<PartitionSegments> unclaimedSegments) {
    /** The segments of one partition, in any order. */
    public record PartitionSegments(PartitionId partitionId, List<RemoteSegment> segments) {}

    public static List<ReplicaDirectory> listDirectories(Collection<BrokerRegistration> brokers) {
        return brokers.stream()
                .map(broker -> new ReplicaDirectory(broker.brokerId(), broker.directoryId()))
                .toList();
    }

    RestoreState withAssignments(MetadataRecord.AssignmentsAdopted adopted, Predicate<PartitionId> isKnown) {
        return new RestoreState(
                adopted.generation(),
                adopted.index(),
                adopted.directories(),
                damagedBrokerIds,
                unclaimedSegments.stream()
                        .filter(unclaimed -> !isKnown.test(unclaimed.partitionId()))
                        .toList());
    }

    RestoreState withDamagedBroker(int brokerId) {
        return new RestoreState(
                generation,
                index,
                directories,
                Stream.concat(damagedBrokerIds.stream(), Stream.of(brokerId)).toList(),
                unclaimedSegments);
    }
}
