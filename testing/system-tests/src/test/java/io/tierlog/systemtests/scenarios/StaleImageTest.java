package io.tierlog.systemtests.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.Endpoint;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.NodeSettings;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.protocol.RawConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 1 is fenced, and the cluster acknowledges changes that its image lacks. */
class StaleImageTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final NodeName BROKER = NodeName.nameBroker(1);
    private static final NodeName OTHER_BROKER = NodeName.nameBroker(2);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(2);

    @Test
    void acknowledgesNoRecordIntoADeletedTopicAfterAPause() throws Exception {
        cluster.start();
        TestClients clients = cluster.addResource(
                new TestClients(cluster.getLayout().getAddress(OTHER_BROKER).toString()));
        for (int index = 0; index < 3; index++) {
            TopicPartition partition = new TopicPartition("events-" + index, 0);
            clients.createTopic(new NewTopic(partition.topic(), Map.of(0, List.of(1))));
            clients.produceValues(partition, List.of("old"));
            try (RawConnection connection =
                            new RawConnection(cluster.getLayout().getAddress(BROKER));
                    RawConnection admin = new RawConnection(cluster.getLayout().getAddress(OTHER_BROKER))) {
                connection.call(new MetadataRequestData(), 12);
                cluster.pauseNodes(BROKER);
                DeleteTopicsResponseData deletion = admin.call(
                        new DeleteTopicsRequestData()
                                .setTopicNames(List.of(partition.topic()))
                                .setTimeoutMs(30_000),
                        5);
                assertThat(deletion.responses().find(partition.topic()).errorCode())
                        .isZero();

                FutureTask<ProduceResponseData> response =
                        new FutureTask<>(() -> connection.call(createProduce(partition), 12));
                Thread.startVirtualThread(response);
                cluster.resumeNodes(BROKER);

                assertThat(Errors.forCode(response.get()
                                .responses()
                                .iterator()
                                .next()
                                .partitionResponses()
                                .getFirst()
                                .errorCode()))
                        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
            }
            Conditions.waitUntil(
                    "broker 1 is active",
                    () -> clients.getAdmin().describeCluster().nodes().get().size() == 2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesADeletedUserWhileCutOffFromTheController(boolean reachesOtherBroker) throws Exception {
        SecuredCluster secured = SecuredCluster.start(cluster);
        LossyRelay relay = prepareAuditor(secured);
        try (RawConnection connection = secured.openSession("auditor");
                RawConnection admin = openConnection(secured, OTHER_BROKER)) {
            assertThat(fetchRecordBytes(connection)).isPositive();
            SecuredCluster.logIn(admin, SecuredCluster.SUPER_USER_NAME, SecuredCluster.PASSWORD);
            relay.setRefusing(true);
            deleteAuditor(admin);
            if (!reachesOtherBroker) {
                cluster.killNodes(OTHER_BROKER);
            }

            Conditions.waitUntil(
                    "broker 1 closes the connection", Duration.ofSeconds(40), () -> fetchRecordBytes(connection) < 0);
        }
        try (RawConnection connection = secured.openConnection()) {
            SecuredCluster.logIn(connection, "auditor", SecuredCluster.PASSWORD);
            assertThat(fetchRecordBytes(connection)).isNegative();
        }
        assertThat(secured.clients()
                        .getOperatorClient()
                        .sendRequest(cluster.getLayout().getAddress(BROKER), new OperatorRequest.DescribeBroker())
                        .brokerId())
                .isEqualTo(1);

        relay.setRefusing(false);
        assertThat(secured.clients().readValues(PARTITION)).containsExactly("first");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesADeletedUserOnceTheDeletionIsAcknowledged(boolean isPaused) throws Exception {
        SecuredCluster secured = SecuredCluster.start(cluster);
        LossyRelay relay = prepareAuditor(secured);
        try (RawConnection connection = secured.openSession("auditor");
                RawConnection admin = openConnection(secured, OTHER_BROKER)) {
            assertThat(fetchRecordBytes(connection)).isPositive();
            SecuredCluster.logIn(admin, SecuredCluster.SUPER_USER_NAME, SecuredCluster.PASSWORD);
            if (isPaused) {
                cluster.pauseNodes(BROKER);
            }
            relay.setRefusing(true);
            deleteAuditor(admin);
            if (isPaused) {
                cluster.resumeNodes(BROKER);
            }

            assertThat(fetchRecordBytes(connection)).isNotPositive();
        }
    }

    /** Creates a user who can read a record from broker 1, and returns the relay between that broker and the controller. */
    private LossyRelay prepareAuditor(SecuredCluster secured) throws Exception {
        LossyRelay relay =
                cluster.addResource(new LossyRelay(cluster.getLayout().getAddress(NodeName.nameController(1))));
        secured.createUser("auditor");
        secured.allowOperation("auditor", AclOperation.READ, ResourceType.TOPIC, PARTITION.topic());
        cluster.killNodes(BROKER);
        NodeSettings.changeSetting(cluster, "controllers", "1@" + relay.getAddress(), BROKER);
        cluster.startNodes(BROKER);
        secured.clients().createTopic(new NewTopic(PARTITION.topic(), Map.of(0, List.of(1))));
        secured.clients().produceValues(PARTITION, List.of("first"));
        return relay;
    }

    private static void deleteAuditor(RawConnection admin) throws IOException {
        for (ScramMechanism mechanism : AccessPolicy.MECHANISMS) {
            admin.call(
                    new AlterUserScramCredentialsRequestData()
                            .setDeletions(List.of(new AlterUserScramCredentialsRequestData.ScramCredentialDeletion()
                                    .setName("auditor")
                                    .setMechanism(mechanism.type()))),
                    0);
        }
    }

    private RawConnection openConnection(SecuredCluster secured, NodeName broker) throws IOException {
        Endpoint address = cluster.getLayout().getAddress(broker);
        return new RawConnection(
                secured.createTlsContext().getSocketFactory().createSocket(address.host(), address.port()));
    }

    private static ProduceRequestData createProduce(TopicPartition partition) {
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(partition.topic())
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setRecords(RawClient.createBatch(List.of("000000000001"))))));
        return request;
    }

    /** Returns the size of the fetched records, or -1 if the broker closes the connection. */
    private static int fetchRecordBytes(RawConnection connection) {
        try {
            FetchResponseData response = connection.call(
                    new FetchRequestData()
                            .setMinBytes(1)
                            .setMaxWaitMs(5000)
                            .setTopics(List.of(new FetchRequestData.FetchTopic()
                                    .setTopic(PARTITION.topic())
                                    .setPartitions(List.of(
                                            new FetchRequestData.FetchPartition().setPartitionMaxBytes(1 << 20))))),
                    12);
            return response.responses()
                    .getFirst()
                    .partitions()
                    .getFirst()
                    .records()
                    .sizeInBytes();
        } catch (IOException e) {
            return -1;
        }
    }
}
