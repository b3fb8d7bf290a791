package io.tierlog.metadata;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a restored cluster knows of the previous generation: the assignments up to {@code index} of {@code generation}.
 *
 * @param directories the data directory that each broker had then
 * @param damagedBrokerIds the brokers that have reported the loss of synced writes since the restore
 */
public record RestoreState(
        int generation, long index, List<ReplicaDirectory> directories, List<Integer> damagedBrokerIds) {

    public static List<ReplicaDirectory> listDirectories(Collection<BrokerRegistration> brokers) {
        return brokers.stream()
                .map(broker -> new ReplicaDirectory(broker.brokerId(), broker.directoryId()))
                .toList();
    }

    RestoreState withAssignments(MetadataRecord.AssignmentsAdopted adopted) {
        return new RestoreState(adopted.generation(), adopted.index(), adopted.directories(), damagedBrokerIds);
    }

    RestoreState withDamagedBroker(int brokerId) {
        return new RestoreState(
                generation,
                index,
                directories,
                Stream.concat(damagedBrokerIds.stream(), Stream.of(brokerId)).toList());
    }
}
