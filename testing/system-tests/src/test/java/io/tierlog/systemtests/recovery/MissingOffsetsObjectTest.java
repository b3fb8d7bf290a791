package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.metadata.Topic;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every broker disk is lost, and the bucket lacks an older segment object of the offsets topic. */
class MissingOffsetsObjectTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void acceptsCommitsAfterTheOperatorHasDiscardedTheObject() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3));
        for (long offset = 1; offset <= 2; offset++) {
            assertThat(tryCommitOffset(offset, Conditions.TIMEOUT)).isTrue();
            clients.flushTopic(Topic.OFFSETS_TOPIC_NAME);
        }
        List<String> keys = RecoveryData.listSegmentKeys(cluster);
        ObjectKeys.ParsedKey secondKey = ObjectKeys.parseKey(keys.get(1));
        assertThat(ObjectKeys.parseKey(keys.getFirst()).partitionId()).isEqualTo(secondKey.partitionId());
        var offsetsPartition = new TopicPartition(
                Topic.OFFSETS_TOPIC_NAME, secondKey.partitionId().index());
        cluster.flushAndStop();
        Files.delete(cluster.getObjectFile(keys.getFirst()));
        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.BROKER));
        cluster.startNodes();

        assertThat(tryCommitOffset(3, Duration.ofSeconds(3))).isFalse();
        RecoveryData.discardObject(cluster, offsetsPartition, 0, true).requireSuccess();

        assertThat(clients.getAdmin()
                        .listConsumerGroupOffsets("billing")
                        .partitionsToOffsetAndMetadata()
                        .get()
                        .get(PARTITION)
                        .offset())
                .isEqualTo(2);
        assertThat(tryCommitOffset(3, Conditions.TIMEOUT)).isTrue();
    }

    private boolean tryCommitOffset(long offset, Duration timeout) throws IOException {
        try (var consumer =
                cluster.getClients().createConsumer(Map.of("group.id", "billing", "enable.auto.commit", false))) {
            consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(offset)), timeout);
            return true;
        } catch (org.apache.kafka.common.errors.TimeoutException _) {
            return false;
        }
    }
}
