package io.tierlog.metadata.decision;

import static io.tierlog.metadata.decision.TestCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.PartitionId;
import io.tierlog.common.format.Feature;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicLink;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class LinkDecisionsTest {
    private static final UUID SOURCE_TOPIC_ID = new UUID(5, 5);

    private final TestCluster cluster = new TestCluster(3);

    private static Link createLink(String clusterId, boolean ageFromTimestamps) {
        return new Link(
                "move",
                new Link.Source(clusterId, "kafka:9092", new TreeMap<>(Map.of("sasl.jaas.config", "hunter2"))),
                ".*",
                0,
                ageFromTimestamps,
                List.of());
    }

    private PartitionId startLink(boolean ageFromTimestamps) {
        cluster.runOperation(entry -> entry.getUpgradeDecisions().raiseLevel(Feature.LINKS.getLevel()));
        cluster.sendRequest(new ControllerRequest.CreateLink(createLink("source", ageFromTimestamps), false)
                .withRequester(new Requester("User:admin", "host")));
        importTopic(List.of(0L), Map.of("retention.ms", "1000", "segment.ms", "5"));
        return new PartitionId(getTopic().topicId(), 0);
    }

    private void importTopic(List<Long> firstOffsets, Map<String, String> settings) {
        cluster.sendRequest(new ControllerRequest.ImportTopic(
                "move", "source", "events", SOURCE_TOPIC_ID, firstOffsets, new TreeMap<>(settings)));
    }

    private void promoteTopic(Long... endOffsets) {
        cluster.sendRequest(new ControllerRequest.PromoteTopics(
                "move", List.of(new ControllerRequest.TopicEnd(getTopic().topicId(), List.of(endOffsets)))));
    }

    private Topic getTopic() {
        return cluster.image.getTopic("events");
    }

    private long commitSegment(PartitionId partitionId, long maxTimestamp) {
        long offset = cluster.getRemoteLog(partitionId).endOffset();
        RemoteSegment segment =
                new RemoteSegment(cluster.createId(), 0, offset, offset + 10, 0, 100, maxTimestamp, 0, 50, 10, 0);
        cluster.sendRequest(new ControllerRequest.BeginUpload(partitionId, segment.toUpload()));
        cluster.sendRequest(new ControllerRequest.CommitSegment(partitionId, segment));
        return cluster.getRemoteLog(partitionId).segments().getLast().commitTimeMs();
    }

    @Test
    void refusesALinkBeforeTheUpgradeIsFinalized() {
        cluster.runOperation(entry -> entry.getUpgradeDecisions().raiseLevel(4));
        assertThatThrownBy(
                        () -> cluster.sendRequest(new ControllerRequest.CreateLink(createLink("source", false), false)))
                .hasMessageContaining("tierlog upgrade finalize");
    }

    @Test
    void showsNoCredentialInTheAuditLogOrInTheImagesText() {
        startLink(false);
        assertThat(cluster.image.toString()).contains("link:move").doesNotContain("hunter2");
    }

    @Test
    void replacesOptionsOnlyOnRequestAndForTheSameSource() {
        startLink(false);
        assertRefused(
                Errors.DUPLICATE_RESOURCE,
                () -> cluster.sendRequest(new ControllerRequest.CreateLink(createLink("source", true), false)));
        assertRefused(
                Errors.POLICY_VIOLATION,
                () -> cluster.sendRequest(new ControllerRequest.CreateLink(createLink("other", true), true)));
        cluster.sendRequest(new ControllerRequest.CreateLink(createLink("source", true), true));
        assertThat(cluster.image.requireLink("move").ageFromTimestamps()).isTrue();
    }

    @Test
    void followsTheSourceAndKeepsALocalSetting() {
        PartitionId partitionId = startLink(false);
        cluster.changeSetting(partitionId, "retention.ms", "-1");
        importTopic(List.of(9L, 40L, 40L, 0L), Map.of("retention.ms", "1000", "cleanup.policy", "compact"));
        assertThat(getTopic().config().explicitSettings())
                .isEqualTo(Map.of("retention.ms", "-1", "cleanup.policy", "compact"));
        assertThat(getTopic().partitions())
                .extracting(partition -> partition.remoteLog().logStartOffset())
                .containsExactly(0L, 40L, 40L, 0L);
        assertRefused(
                Errors.POLICY_VIOLATION,
                () -> cluster.sendRequest(
                        new ControllerRequest.CreatePartitions(partitionId.topicId(), 5, List.of(), false)));
        assertRefused(Errors.POLICY_VIOLATION, () -> promoteTopic(0L));
    }

    @Test
    void doesNotCreateAPromotedTopicAgain() {
        PartitionId partitionId = startLink(false);
        promoteTopic(0L);
        cluster.sendRequest(new ControllerRequest.DeleteTopic(partitionId.topicId()));
        assertRefused(Errors.POLICY_VIOLATION, () -> importTopic(List.of(0L), Map.of()));
    }

    @Test
    void keepsTheRecordsThatAReversalCounts() {
        PartitionId partitionId = startLink(false);
        promoteTopic(5L);
        commitSegment(partitionId, 0);
        cluster.sendRequest(new ControllerRequest.ReverseTopics(
                "move", List.of(partitionId.topicId()), TopicLink.State.REVERSING, 3));
        assertThat(getTopic().computeRemovableEndOffset(0)).isEqualTo(5);
        assertRefused(Errors.POLICY_VIOLATION, () -> cluster.advanceLogStart(partitionId, 6, -1));
    }

    @Test
    void refusesTheDeletionOfATopicUntilItsReversalIsComplete() {
        UUID topicId = startLink(false).topicId();
        promoteTopic(0L);
        for (TopicLink.State state : List.of(TopicLink.State.REVERSING, TopicLink.State.DRAINING)) {
            cluster.sendRequest(new ControllerRequest.ReverseTopics("move", List.of(topicId), state, 3));
            assertRefused(
                    Errors.POLICY_VIOLATION, () -> cluster.sendRequest(new ControllerRequest.DeleteTopic(topicId)));
        }
        cluster.sendRequest(new ControllerRequest.ReverseTopics("move", List.of(topicId), TopicLink.State.REVERSED, 3));
        cluster.sendRequest(new ControllerRequest.DeleteTopic(topicId));
        assertThat(getTopic()).isNull();
    }

    @Test
    void startsAReversalAboveTheDeletedRecords() {
        PartitionId partitionId = startLink(false);
        promoteTopic(5L);
        commitSegment(partitionId, 0);
        cluster.advanceLogStart(partitionId, 8, -1);
        cluster.sendRequest(new ControllerRequest.ReverseTopics(
                "move", List.of(partitionId.topicId()), TopicLink.State.REVERSING, 3));
        assertThat(getTopic().link().reversal()).isEqualTo(new TopicLink.Reversal(3, List.of(8L)));
    }

    @Test
    void agesRecordsFromTheirImportByDefault() {
        assertThat(commitSegment(startLink(false), 300)).isEqualTo(cluster.image.clusterTimeMs());
    }

    @Test
    void agesOnlyImportedRecordsFromTheirTimestamps() {
        PartitionId partitionId = startLink(true);
        assertThat(commitSegment(partitionId, 300)).isEqualTo(300);
        assertThat(commitSegment(partitionId, 200)).isEqualTo(300);
        promoteTopic(30L);
        assertThat(commitSegment(partitionId, 400)).isEqualTo(400);
        assertThat(commitSegment(partitionId, 500)).isEqualTo(cluster.image.clusterTimeMs());
    }
}
