package io.tierlog.metadata.decision;

import static io.tierlog.metadata.decision.TestCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.SettingDescription;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicChange;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.AlterTopicSettings;
import io.tierlog.metadata.rpc.ControllerRequest.CreatePartitions;
import io.tierlog.metadata.rpc.ControllerRequest.CreateTopic;
import io.tierlog.metadata.rpc.ControllerRequest.CreatedTopic;
import io.tierlog.metadata.rpc.ControllerRequest.DeleteTopic;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class TopicTest {
    private final TestCluster cluster = new TestCluster(3);

    @Test
    void refusesInvalidTopics() {
        cluster.createTopic("events", 1, 3);
        assertRefused(Errors.TOPIC_ALREADY_EXISTS, () -> cluster.createTopic("events", 1, 3));
        for (String name : List.of("", "..", "a/b", "x".repeat(250))) {
            assertRefused(Errors.INVALID_TOPIC_EXCEPTION, () -> cluster.createTopic(name, 1, 3));
        }
        assertRefused(Errors.INVALID_PARTITIONS, () -> cluster.createTopic("other", 0, 3));
        assertRefused(Errors.INVALID_REPLICATION_FACTOR, () -> cluster.createTopic("other", 1, 4));
        assertRefused(Errors.POLICY_VIOLATION, () -> cluster.createTopic("other", Integer.MAX_VALUE, 3));
        assertRefused(Errors.INVALID_REPLICA_ASSIGNMENT, () -> cluster.createPartition(1, 1));
        assertRefused(Errors.INVALID_REPLICA_ASSIGNMENT, () -> cluster.createPartition(1, 9));
        assertThat(cluster.image.topics()).hasSize(1);
    }

    @Test
    void validatesWithoutCreating() {
        CreatedTopic topic = cluster.sendRequest(new CreateTopic("events", -1, -1, List.of(), new TreeMap<>(), true));
        assertThat(topic.replicationFactor()).isEqualTo(3);
        assertThat(cluster.image.topics()).isEmpty();
    }

    @Test
    void createsPartitionsWhileABrokerIsFenced() {
        cluster.setStatus(Status.FENCED, 1);
        UUID topicId = cluster.createTopic("events", 2, 3).topicId();
        cluster.sendRequest(new CreatePartitions(topicId, 6, List.of(), false));
        assertRefused(
                Errors.INVALID_PARTITIONS,
                () -> cluster.sendRequest(new CreatePartitions(topicId, 6, List.of(), false)));
        assertThat(cluster.image.getTopic(topicId).partitions()).hasSize(6).allSatisfy(partition -> {
            assertThat(partition.state().replicas()).hasSize(3);
            assertThat(partition.state().isr()).containsExactlyInAnyOrder(2, 3);
        });
    }

    @Test
    void limitsTheDefaultMinimumToTheReplicationFactor() {
        Topic topic = cluster.createTopic("events", 1, 1);
        assertThat(topic.partitions().getFirst().state().minIsrSize()).isEqualTo(1);
        assertThat(topic.describeSettings())
                .filteredOn(setting -> setting.name().equals("min.insync.replicas"))
                .extracting(SettingDescription::value, SettingDescription::explicit)
                .containsExactly(tuple("1", false));
    }

    @Test
    void mergesAndReplacesSettings() {
        PartitionId partition = cluster.createPartition(1);
        cluster.changeSetting(partition, "retention.ms", "1000");
        cluster.changeSetting(partition, "segment.ms", "10");
        assertRefused(Errors.INVALID_CONFIG, () -> cluster.changeSetting(partition, "local.retention.ms", "1001"));
        cluster.sendRequest(
                new AlterTopicSettings(partition.topicId(), new TreeMap<>(), List.of("segment.ms"), false, false));
        assertThat(cluster.image.getTopic(partition.topicId()).config().explicitSettings())
                .containsOnlyKeys("retention.ms");
        cluster.sendRequest(new AlterTopicSettings(partition.topicId(), new TreeMap<>(), List.of(), true, false));
        assertThat(cluster.image.getTopic(partition.topicId()).config().explicitSettings())
                .isEmpty();
    }

    @Test
    void protectsTheOffsetsTopic() {
        UUID topicId = cluster.createTopic(Topic.OFFSETS_TOPIC_NAME, 4, 3).topicId();
        assertRefused(Errors.INVALID_TOPIC_EXCEPTION, () -> cluster.sendRequest(new DeleteTopic(topicId)));
        assertRefused(
                Errors.INVALID_TOPIC_EXCEPTION,
                () -> cluster.sendRequest(new CreatePartitions(topicId, 8, List.of(), false)));
    }

    @Test
    void addsReplicasToOffsetsTopicAsBrokersBecomeAvailable() {
        TestCluster growing = new TestCluster(5);
        growing.sendRequest(new ControllerRequest.SetBrokerDrained(5, true));
        growing.setStatus(Status.FENCED, 2, 3, 4);
        growing.createTopic(Topic.OFFSETS_TOPIC_NAME, 12, 1);
        growing.runOperation(EntryBuilder::growOffsetsTopic);
        assertThat(listOffsetsReplicas(growing)).containsOnly(List.of(1));

        growing.setStatus(Status.ACTIVE, 2);
        growing.runOperation(EntryBuilder::growOffsetsTopic);
        assertThat(listOffsetsReplicas(growing)).containsOnly(List.of(1, 2), List.of(2, 1));

        growing.setStatus(Status.ACTIVE, 3, 4);
        growing.runOperation(EntryBuilder::growOffsetsTopic);
        List<List<Integer>> replicas = listOffsetsReplicas(growing);
        assertThat(replicas).allMatch(ids -> ids.size() == 3 && ids.containsAll(List.of(1, 2)) && !ids.contains(5));
        assertThat(replicas.stream().map(List::getFirst)).containsOnly(1, 2, 3, 4);
        growing.runOperation(EntryBuilder::growOffsetsTopic);
        assertThat(listOffsetsReplicas(growing)).isEqualTo(replicas);
    }

    @Test
    void balancesAndLimitsTopicsThatOneEntryCreates() {
        TestCluster large = new TestCluster(3);
        large.createTopic("first", MetadataLimits.BASE_PARTITION_COUNT - 300, 1);
        large.runOperation(entry -> {
            for (int index = 0; index < 300; index++) {
                entry.decideRequest(new CreateTopic("checked-" + index, 1, 1, List.of(), new TreeMap<>(), true));
                entry.decideRequest(new CreateTopic("topic-" + index, 1, 1, List.of(), new TreeMap<>(), false));
            }
            assertRefused(
                    Errors.POLICY_VIOLATION,
                    () -> entry.decideRequest(new CreateTopic("last", 1, 1, List.of(), new TreeMap<>(), false)));
        });
        int[] leaderCounts = new int[3];
        large.image.forEachPartition(
                (_, partition) -> leaderCounts[partition.state().leaderId() - 1]++);
        assertThat(leaderCounts).containsOnly(MetadataLimits.BASE_PARTITION_COUNT / 3);
        assertThat(large.createTopic(Topic.OFFSETS_TOPIC_NAME, 16, 3).partitions())
                .hasSize(16);
    }

    private static List<List<Integer>> listOffsetsReplicas(TestCluster source) {
        return source.image.getTopic(Topic.OFFSETS_TOPIC_NAME).partitions().stream()
                .map(partition -> partition.state().replicas())
                .toList();
    }

    @Test
    void listsCreatedChangedAndDeletedTopics() {
        List<Topic> topics = IntStream.range(0, 30)
                .mapToObj(index -> cluster.createTopic("old-" + index, 1, 1))
                .toList();
        MetadataImage previousImage = cluster.image;
        List<TopicChange> expected = new ArrayList<>();
        List<MetadataRecord> records = cluster.commitDecision(entry -> {
            for (int index = 0; index < topics.size(); index += 5) {
                entry.decideRequest(new DeleteTopic(topics.get(index).topicId()));
                expected.add(new TopicChange(topics.get(index), null));
                Topic grown = topics.get(index + 1);
                entry.decideRequest(new CreatePartitions(grown.topicId(), 2, List.of(), false));
                expected.add(new TopicChange(grown, entry.getImage().getTopic(grown.topicId())));
                Topic moved = topics.get(index + 2);
                entry.decideRequest(
                        new ControllerRequest.ReassignPartition(new PartitionId(moved.topicId(), 0), List.of(1, 2)));
                expected.add(new TopicChange(moved, entry.getImage().getTopic(moved.topicId())));
                entry.decideRequest(new CreateTopic("new-" + index, 1, 1, List.of(), new TreeMap<>(), false));
                expected.add(new TopicChange(null, entry.getImage().getTopic("new-" + index)));
            }
            return entry.getRecords();
        });
        Set<UUID> changedIds = new HashSet<>();
        MetadataImage image = previousImage.applyEntry(cluster.image.position(), records, changedIds::add);
        assertThat(TopicChange.listChanges(previousImage, image, changedIds))
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void keepsTheLargestEntriesBelowFourMegabytes() {
        TestCluster largeCluster = new TestCluster(4);
        largeCluster.createTopic("events", MetadataLimits.BASE_PARTITION_COUNT, 4);
        assertThat(largeCluster.lastEntrySizeBytes).isLessThan(4_000_000);
        largeCluster.setStatus(Status.FENCED, 1);
        assertThat(largeCluster.lastEntrySizeBytes).isLessThan(4_000_000);
        assertRefused(Errors.POLICY_VIOLATION, () -> largeCluster.createTopic("other", 1, 1));
    }
}
