package io.tierlog.systemtests.protocol;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorProtocol;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The broker reads an administrative change after its client has timed out and closed the connection. */
class AbandonedChangeTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1).setBrokerCount(1);

    private static Admin admin;
    private static int barrierCount;

    @BeforeAll
    static void startCluster() throws Exception {
        admin = CLUSTER.start().getAdmin();
    }

    @Test
    void dropsTopicDeletion() throws Exception {
        createTopic("kept");

        sendAbandonedFrame(RawConnection.encodeRequest(
                new DeleteTopicsRequestData().setTopicNames(List.of("kept")).setTimeoutMs(30_000), 5, 1));

        assertThat(admin.listTopics().names().get()).contains("kept");
    }

    @Test
    void dropsChangeOfRetention() throws Exception {
        createTopic("retained");
        var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName("retained");
        resource.configs()
                .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                        .setName("retention.ms")
                        .setValue("1000"));
        var request = new IncrementalAlterConfigsRequestData();
        request.resources().add(resource);

        sendAbandonedFrame(RawConnection.encodeRequest(request, 1, 1));

        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "retained");
        assertThat(admin.describeConfigs(List.of(topic))
                        .all()
                        .get()
                        .get(topic)
                        .get("retention.ms")
                        .value())
                .isNotEqualTo("1000");
    }

    @Test
    void dropsOperatorRequest() throws Exception {
        createTopic("deleted");
        admin.deleteTopics(List.of("deleted")).all().get();
        var request = new OperatorRequest.UndeleteTopic("deleted", null);

        sendAbandonedFrame(MessageUtil.byteBufferToArray(OperatorProtocol.encodeRequest(request, 1, "raw")));

        assertThat(admin.listTopics().names().get()).doesNotContain("deleted");
        new OperatorClient(CLUSTER.getBootstrapServers(), Map.of()).sendRequest(request);
        assertThat(admin.listTopics().names().get()).contains("deleted");
    }

    /** The network delays the request, and its client keeps the connection after the timeout. The broker sees a new request. */
    @Test
    @ExpectedFailure("A delayed deletion on a connection that stays open removes the re-created topic")
    void keepsARecreatedTopicAfterADelayedDeletionOnAnOpenConnection() throws Exception {
        createTopic("recreated");
        var deletion = new DeleteTopicsRequestData()
                .setTopicNames(List.of("recreated"))
                .setTimeoutMs(30_000);
        var address = CLUSTER.getLayout().getAddress(NodeName.nameBroker(1));
        try (RawConnection delayed = new RawConnection(address)) {
            delayed.call(new ApiVersionsRequestData(), 0);
            try (RawConnection current = new RawConnection(address)) {
                current.call(deletion, 5);
            }
            createTopic("recreated");

            delayed.call(deletion, 5);
        }

        Set<String> names = admin.listTopics().names().get();
        assertPromise(() -> assertThat(names).contains("recreated"));
    }

    @Test
    void dropsResetOfGroupOffsets() throws Exception {
        createTopic("consumed");
        TopicPartition partition = new TopicPartition("consumed", 0);
        commitOffset("billing", partition, 100);
        var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic()
                .setName(partition.topic())
                .setPartitions(
                        List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(0)));

        sendAbandonedFrame(RawConnection.encodeRequest(
                new OffsetCommitRequestData()
                        .setGroupId("billing")
                        .setGenerationIdOrMemberEpoch(-1)
                        .setTopics(List.of(topic)),
                9,
                1));

        assertThat(fetchOffset("billing", partition)).isEqualTo(100);
    }

    /** A deletion of that size is dated by the previous request of its connection, and refused after a later change. */
    @Test
    @ExpectedFailure("A change of group offsets above 1 MiB is neither probed nor ordered against later commits")
    void keepsALaterCommitAfterADelayedLargeReset() throws Exception {
        createTopic("large");
        TopicPartition partition = new TopicPartition("large", 0);
        var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic().setName(partition.topic());
        for (int index = 0; index < 300; index++) {
            topic.partitions()
                    .add(new OffsetCommitRequestData.OffsetCommitRequestPartition()
                            .setPartitionIndex(index)
                            .setCommittedMetadata("x".repeat(4_000)));
        }
        var reset = new OffsetCommitRequestData()
                .setGroupId("reporting")
                .setGenerationIdOrMemberEpoch(-1)
                .setTopics(List.of(topic));
        commitOffset("reporting", partition, 50);
        try (RawConnection delayed = new RawConnection(CLUSTER.getLayout().getAddress(NodeName.nameBroker(1)))) {
            delayed.call(new ApiVersionsRequestData(), 0);
            Thread.sleep(2_000);
            commitOffset("reporting", partition, 100);

            delayed.call(reset, 9);
        }

        long offset = fetchOffset("reporting", partition);
        assertPromise(() -> assertThat(offset).isEqualTo(100));
    }

    private static void commitOffset(String groupId, TopicPartition partition, long offset) throws Exception {
        admin.alterConsumerGroupOffsets(groupId, Map.of(partition, new OffsetAndMetadata(offset)))
                .all()
                .get();
    }

    private static long fetchOffset(String groupId, TopicPartition partition) throws Exception {
        return admin.listConsumerGroupOffsets(groupId)
                .partitionsToOffsetAndMetadata()
                .get()
                .get(partition)
                .offset();
    }

    private static void sendAbandonedFrame(byte[] frame) throws Exception {
        NodeName broker = CLUSTER.listNodes(NodeName.Kind.BROKER)[0];
        try (RawConnection connection = new RawConnection(CLUSTER.getLayout().getAddress(broker))) {
            connection.call(new ApiVersionsRequestData(), 0);
            CLUSTER.pauseNodes(broker);
            connection.sendFrame(frame);
        } finally {
            CLUSTER.resumeNodes(broker);
        }
        // An executed request would be committed during these changes.
        for (int index = 0; index < 5; index++) {
            createTopic("barrier-" + barrierCount++);
        }
    }

    private static void createTopic(String name) throws Exception {
        CLUSTER.getClients().createTopic(new NewTopic(name, 1, (short) 1));
    }
}
