package io.tierlog.metadata.decision;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.DemotionCause;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.ReplicaDirectory;
import io.tierlog.metadata.RestoreState;
import io.tierlog.metadata.rpc.BrokerStart;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Registration and status changes of brokers. Only active brokers remain leaders or ISR members. */
final class BrokerDecisions {
    /** The number of low bits of a broker epoch that count registrations; the bits above them hold the generation. */
    private static final int EPOCH_COUNTER_BITS = 40;

    private final PendingEntry entry;
    private final Elections elections;

    BrokerDecisions(PendingEntry entry, Elections elections) {
        this.entry = entry;
        this.elections = elections;
    }

    long registerBroker(BrokerStart start) {
        MetadataImage image = entry.getImage();
        int brokerId = start.brokerId();
        if (start.clusterId() != null && !image.clusterId().equals(start.clusterId())) {
            throw new RequestException(
                    Errors.INCONSISTENT_CLUSTER_ID,
                    "The data directory of broker %d belongs to clusterId=%s, but the controllers have clusterId=%s"
                            .formatted(brokerId, start.clusterId(), image.clusterId()));
        }
        if (brokerId < 0 || start.shardCount() < 1) {
            throw new RequestException(
                    Errors.INVALID_REGISTRATION,
                    "Invalid brokerId=%d or shardCount=%d".formatted(brokerId, start.shardCount()));
        }
        BrokerRegistration previous = image.getBroker(brokerId);
        if (previous != null && previous.startId().equals(start.startId())) {
            return previous.brokerEpoch();
        }
        // The log index exceeds every epoch that an unregistered broker with the same id had in this generation.
        long firstEpoch = ((long) image.generation() << EPOCH_COUNTER_BITS)
                + (previous == null ? Math.max(0, image.position().index() + 1) : 0);
        long brokerEpoch = Math.max(previous == null ? 0 : previous.brokerEpoch(), firstEpoch) + 1;
        entry.addRecord(new MetadataRecord.BrokerChanged(new BrokerRegistration(
                brokerId,
                brokerEpoch,
                start.startId(),
                start.directoryId(),
                start.clientAddress(),
                start.externalAddress(),
                start.replicationAddress(),
                start.rack(),
                start.shardCount(),
                Status.ACTIVE,
                previous != null && previous.drained(),
                null,
                start.heapBytes())));

        RestoreState restore = image.restoreState();
        ReplicaDirectory directory = new ReplicaDirectory(brokerId, start.directoryId());
        if (restore != null
                && restore.firstStarts().stream()
                        .noneMatch(first -> first.directory().equals(directory))) {
            entry.addRecord(new MetadataRecord.DirectoryReturned(directory, start.allReplicasDamaged()));
        }

        changePartitions(brokerId, change -> {
            change.removeBroker(brokerId, entry.getInputs().hasRecentHeartbeat());
            if (previous != null && !previous.directoryId().equals(start.directoryId())) {
                change.suspendEligibility(new ReplicaDirectory(brokerId, previous.directoryId()));
            }
            change.resumeEligibility(directory);
            if (previous == null || start.allReplicasDamaged()) {
                change.removeEligibility(brokerId);
            } else {
                change.markRestarted(brokerId);
            }
        });
        return brokerEpoch;
    }

    void changeStatus(int brokerId, long brokerEpoch, Status status) {
        BrokerRegistration broker = entry.requireBrokerEpoch(brokerId, brokerEpoch);
        if (broker.status() == status) {
            return;
        }
        entry.addRecord(new MetadataRecord.BrokerChanged(broker.withStatus(status)));
        changePartitions(brokerId, change -> {
            if (status != Status.ACTIVE) {
                change.removeBroker(brokerId, entry.getInputs().hasRecentHeartbeat());
            }
        });
    }

    void setDrained(int brokerId, boolean drained) {
        BrokerRegistration broker = entry.requireBroker(brokerId);
        if (broker.drained() != drained) {
            entry.addRecord(new MetadataRecord.BrokerChanged(broker.withDrained(drained)));
        }
    }

    void setDemotion(int brokerId, @Nullable DemotionCause cause) {
        entry.addRecord(
                new MetadataRecord.BrokerChanged(entry.requireBroker(brokerId).withDemotionCause(cause)));
    }

    void unregisterBroker(int brokerId) {
        BrokerRegistration broker = entry.getImage().getBroker(brokerId);
        if (broker == null) {
            return;
        }
        long replicaCount = entry.getImage().topics().values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(partition -> partition.state().replicas().contains(brokerId))
                .count();
        if (replicaCount > 0) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "Broker %d still has %d replicas; move them with 'tierlog broker drain' or 'tierlog broker replace'"
                            .formatted(brokerId, replicaCount));
        }
        if (broker.status() != Status.FENCED) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "Broker %d has status=%s; stop its process first".formatted(brokerId, broker.status()));
        }
        entry.addRecord(new MetadataRecord.BrokerUnregistered(brokerId));
    }

    /** Applies {@code update} to every partition with a replica on the broker, and elects where that is needed. */
    private void changePartitions(int brokerId, Consumer<PartitionChange> update) {
        entry.getImage().forEachPartition((partitionId, partition) -> {
            if (partition.state().replicas().contains(brokerId)) {
                PartitionChange change = new PartitionChange(partitionId, partition);
                update.accept(change);
                elections.completeChange(change);
            }
        });
    }
}
