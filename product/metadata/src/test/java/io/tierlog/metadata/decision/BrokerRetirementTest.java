package io.tierlog.metadata.decision;

import static io.tierlog.metadata.decision.TestCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.rpc.ControllerRequest.ReassignPartition;
import io.tierlog.metadata.rpc.ControllerRequest.SetBrokerDrained;
import io.tierlog.metadata.rpc.ControllerRequest.UnregisterBroker;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class BrokerRetirementTest {
    private final TestCluster cluster = new TestCluster(4);

    @Test
    void assignsNoReplicaToADrainedBrokerUntilItIsUndrained() {
        PartitionId existingPartition = cluster.createPartition(1, 2, 3);
        PartitionId partitionOnDrainedBroker = cluster.createPartition(4, 2, 3);
        cluster.sendRequest(new SetBrokerDrained(4, true));
        cluster.eraseBrokers(4);

        assertThat(cluster.createTopic("first", 20, 3).partitions())
                .noneMatch(partition -> partition.state().replicas().contains(4));
        assertRefused(Errors.INVALID_REPLICATION_FACTOR, () -> cluster.createTopic("wide", 1, 4));
        assertRefused(Errors.INVALID_REPLICA_ASSIGNMENT, () -> cluster.createPartition(1, 2, 4));
        assertRefused(
                Errors.INVALID_REPLICA_ASSIGNMENT,
                () -> cluster.sendRequest(new ReassignPartition(existingPartition, List.of(1, 2, 4))));
        cluster.sendRequest(new ReassignPartition(partitionOnDrainedBroker, List.of(2, 3, 4)));

        cluster.sendRequest(new SetBrokerDrained(4, false));
        assertThat(cluster.createTopic("second", 20, 3).partitions())
                .anyMatch(partition -> partition.state().replicas().contains(4));
    }

    @Test
    void unregistersOnlyAFencedBrokerWithoutReplicas() {
        cluster.createPartition(1, 2, 3);
        cluster.setStatus(Status.FENCED, 3);
        assertRefused(Errors.INVALID_REQUEST, () -> cluster.sendRequest(new UnregisterBroker(3)));
        assertRefused(Errors.INVALID_REQUEST, () -> cluster.sendRequest(new UnregisterBroker(4)));

        cluster.setStatus(Status.FENCED, 4);
        cluster.sendRequest(new UnregisterBroker(4));
        cluster.sendRequest(new UnregisterBroker(4));

        assertThat(cluster.image.brokers()).containsOnlyKeys(1, 2, 3);
    }

    @Test
    void neverReusesTheEpochOfAnUnregisteredBroker() {
        cluster.restartBrokers(4, 4, 4);
        long previousEpoch = cluster.getBrokerEpoch(4);
        cluster.setStatus(Status.FENCED, 4);
        cluster.sendRequest(new UnregisterBroker(4));

        assertThat(cluster.registerBroker(cluster.createStart(4, cluster.createId(), null, false)))
                .isGreaterThan(previousEpoch);
    }
}
