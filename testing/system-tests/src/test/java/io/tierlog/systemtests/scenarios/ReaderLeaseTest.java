package io.tierlog.systemtests.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.broker.control.ReaderClient;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.Endpoint;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.NodeSettings;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.protocol.RawConnection;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.UserScramCredentialAlteration;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A reader applies the cluster's users and ACLs, and stops serving when it cannot receive their changes. */
class ReaderLeaseTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final NodeName READER = NodeName.nameReader(1);

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster().setControllerCount(1).setBrokerCount(1).setReaderCount(1);

    @Test
    void refusesARevokedUserWhileCutOffFromTheController() throws Exception {
        SecuredCluster secured = SecuredCluster.start(cluster);
        LossyRelay relay =
                cluster.addResource(new LossyRelay(cluster.getLayout().getAddress(NodeName.nameController(1))));
        cluster.killNodes(READER);
        NodeSettings.changeSetting(cluster, "controllers", "1@" + relay.getAddress(), READER);
        cluster.startNodes(READER);
        secured.clients().createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1));
        secured.clients().produceValues(PARTITION, List.of("first"));
        secured.clients().flushTopic(PARTITION.topic());
        secured.createUser("auditor");
        try (RawConnection connection = openConnection(secured)) {
            assertThat(SecuredCluster.logIn(connection, "auditor", SecuredCluster.PASSWORD))
                    .isEqualTo(Errors.NONE);
            assertThat(fetchRecords(connection).errorCode()).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
            secured.allowOperation("auditor", AclOperation.READ, ResourceType.TOPIC, PARTITION.topic());
            Conditions.waitUntil(
                    "the ACL is in force",
                    () -> fetchRecords(connection).records().sizeInBytes() > 0);

            secured.clients()
                    .getAdmin()
                    .listConsumerGroupOffsets("billing")
                    .all()
                    .get();
            secured.allowOperation("auditor", AclOperation.READ, ResourceType.GROUP, "audit");
            secured.allowOperation("auditor", AclOperation.DESCRIBE, ResourceType.GROUP, "billing");
            assertThat(commitOffset(connection, "billing")).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
            Conditions.waitUntil(
                    "the permitted commit succeeds", () -> commitOffset(connection, "audit") == Errors.NONE);

            relay.setRefusing(true);
            secured.clients()
                    .getAdmin()
                    .alterUserScramCredentials(AccessPolicy.MECHANISMS.stream()
                            .<UserScramCredentialAlteration>map(
                                    mechanism -> new UserScramCredentialDeletion("auditor", mechanism))
                            .toList())
                    .all()
                    .get();
            long deadlineNanos = System.nanoTime() + ReaderClient.LEASE_DURATION.toNanos();
            assertThatThrownBy(() -> {
                        while (true) {
                            boolean leaseEnded = System.nanoTime() - deadlineNanos > 0;
                            assertThat(fetchRecords(connection).records().sizeInBytes() > 0 && leaseEnded)
                                    .as("served after the lease")
                                    .isFalse();
                            Thread.sleep(20);
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
        try (RawConnection connection = openConnection(secured)) {
            assertThatThrownBy(() -> SecuredCluster.logIn(connection, "auditor", SecuredCluster.PASSWORD))
                    .isInstanceOf(IOException.class);
        }

        relay.setRefusing(false);
        cluster.startNodes(READER);
        try (RawConnection connection = openConnection(secured)) {
            assertThat(SecuredCluster.logIn(connection, "auditor", SecuredCluster.PASSWORD))
                    .isEqualTo(Errors.SASL_AUTHENTICATION_FAILED);
        }
        assertThat(cluster.createReaderClients().readValues(PARTITION)).containsExactly("first");
    }

    private static Errors commitOffset(RawConnection connection, String groupId) throws IOException {
        OffsetCommitResponseData response = connection.call(
                new OffsetCommitRequestData()
                        .setGroupId(groupId)
                        .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                                .setName(PARTITION.topic())
                                .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition())))),
                8);
        return Errors.forCode(
                response.topics().getFirst().partitions().getFirst().errorCode());
    }

    private RawConnection openConnection(SecuredCluster secured) throws IOException {
        Endpoint address = cluster.getLayout().getAddress(READER);
        return new RawConnection(
                secured.createTlsContext().getSocketFactory().createSocket(address.host(), address.port()));
    }

    private static FetchResponseData.PartitionData fetchRecords(RawConnection connection) throws IOException {
        FetchResponseData response = connection.call(
                new FetchRequestData()
                        .setMinBytes(1)
                        .setMaxWaitMs(500)
                        .setTopics(List.of(new FetchTopic()
                                .setTopic(PARTITION.topic())
                                .setPartitions(List.of(new FetchPartition().setPartitionMaxBytes(1 << 20))))),
                12);
        return response.responses().getFirst().partitions().getFirst();
    }
}
