package io.tierlog.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.metadata.Topic;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.BucketSnapshots;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Committed offsets outlive the brokers' disks, and an unknown offset is an error, never a default. */
class OffsetDurabilityTest {
    private static final String GROUP_ID = "billing";
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final OffsetAndMetadata FIRST_OFFSET = new OffsetAndMetadata(41, Optional.of(2), "January");
    private static final OffsetAndMetadata SECOND_OFFSET = new OffsetAndMetadata(42, Optional.of(3), "February");

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    private TestClients clients;
    private NodeName[] brokers;

    private void commitFirstOffset() throws Exception {
        clients = cluster.start();
        brokers = cluster.listNodes(NodeName.Kind.BROKER);
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3));
        commitOffset(FIRST_OFFSET);
    }

    @ParameterizedTest(name = "remoteAck={0}")
    @ValueSource(booleans = {true, false})
    void keepsOffsetsWhenDisksAreErasedAfterFullStop(boolean remoteAck) throws Exception {
        cluster.setRemoteAckDefault(remoteAck);
        commitFirstOffset();
        cluster.flushAndStop();
        cluster.eraseNodes(brokers);
        cluster.startNodes();
        assertThat(fetchOffset(Conditions.TIMEOUT)).isEqualTo(FIRST_OFFSET);
        commitOffset(SECOND_OFFSET);
        assertThat(fetchOffset(Conditions.TIMEOUT)).isEqualTo(SECOND_OFFSET);
    }

    @Test
    void keepsOffsetsWhenClusterIsRestoredFromBucket() throws Exception {
        cluster.useLocalAcknowledgements();
        commitFirstOffset();
        BucketSnapshots.waitForTopic(cluster, Topic.OFFSETS_TOPIC_NAME);
        clients.flushTopic(Topic.OFFSETS_TOPIC_NAME);
        cluster.eraseNodes();
        Programs.runTierlog(
                        "restore",
                        "--directory",
                        cluster.getDirectory().getPath().toString())
                .requireSuccess();
        cluster.startNodes();
        waitUntilReadOnly();
        recoverOffsetsTopic();
        assertThat(fetchOffset(Conditions.TIMEOUT)).isEqualTo(FIRST_OFFSET);
    }

    @Test
    void refusesToAnswerUntilLostTailIsAccepted() throws Exception {
        cluster.useLocalAcknowledgements();
        commitFirstOffset();
        clients.flushTopic(Topic.OFFSETS_TOPIC_NAME);
        commitOffset(SECOND_OFFSET);
        cluster.eraseNodes(brokers);
        cluster.launchNodes(brokers);
        waitUntilReadOnly();
        assertFetchIsRetriable();

        recoverOffsetsTopic();
        // The second commit survives only if its segment happened to close before the disks were lost.
        assertThat(fetchOffset(Conditions.TIMEOUT)).isIn(FIRST_OFFSET, SECOND_OFFSET);

        // The next load crosses the gap.
        OffsetAndMetadata thirdOffset = new OffsetAndMetadata(43);
        commitOffset(thirdOffset);
        cluster.killNodes(brokers);
        cluster.launchNodes(brokers);
        assertThat(fetchOffset(Conditions.TIMEOUT)).isEqualTo(thirdOffset);
    }

    @Test
    void answersCorrectlyOrRetriablyWithoutControllerAndStore() throws Exception {
        cluster.useLocalAcknowledgements();
        commitFirstOffset();
        clients.waitForFullIsr(Topic.OFFSETS_TOPIC_NAME);
        NodeName coordinator = NodeName.nameBroker(clients.getAdmin()
                .describeConsumerGroups(List.of(GROUP_ID))
                .all()
                .get()
                .get(GROUP_ID)
                .coordinator()
                .id());
        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.RESET));
        cluster.killNodes(cluster.listNodes(NodeName.Kind.CONTROLLER));
        commitOffset(SECOND_OFFSET);
        assertThat(fetchOffset(Conditions.TIMEOUT)).isEqualTo(SECOND_OFFSET);

        // Alone, the coordinator cannot know that no other broker has accepted a later commit.
        cluster.killNodes(
                Stream.of(brokers).filter(broker -> !broker.equals(coordinator)).toArray(NodeName[]::new));
        assertFetchIsRetriable();

        cluster.getStoreFaults().setRules();
        cluster.startNodes();
        assertThat(fetchOffset(Conditions.TIMEOUT)).isEqualTo(SECOND_OFFSET);
    }

    private void waitUntilReadOnly() throws Exception {
        clients.waitForPartitions(
                Topic.OFFSETS_TOPIC_NAME,
                "a read-only leader",
                partition -> partition.metadata().readOnly());
    }

    private void recoverOffsetsTopic() throws Exception {
        for (int index = 0;
                index
                        < clients.fetchStatus()
                                .listPartitions(Topic.OFFSETS_TOPIC_NAME)
                                .size();
                index++) {
            clients.getOperatorClient()
                    .sendRequest(new OperatorRequest.RecoverPartition(Topic.OFFSETS_TOPIC_NAME, index));
        }
    }

    private void assertFetchIsRetriable() {
        assertThatThrownBy(() -> fetchOffset(Duration.ofSeconds(7))).hasCauseInstanceOf(RetriableException.class);
    }

    private void commitOffset(OffsetAndMetadata offset) throws Exception {
        clients.getAdmin()
                .alterConsumerGroupOffsets(GROUP_ID, Map.of(PARTITION, offset))
                .all()
                .get();
    }

    private OffsetAndMetadata fetchOffset(Duration timeout) throws Exception {
        var options = new ListConsumerGroupOffsetsOptions().timeoutMs((int) timeout.toMillis());
        return clients.getAdmin()
                .listConsumerGroupOffsets(GROUP_ID, options)
                .partitionsToOffsetAndMetadata()
                .get()
                .get(PARTITION);
    }
}
