package io.tierlog.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.common.StoreAccess;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The decisions about hidden records, with a deletion delay of one day. */
class PendingDeletionTest {
    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partition = cluster.createPartition(1, 2, 3);
    private final Random random = new Random(2);
    private Duration deletionDelay = Duration.ofDays(1);

    @Test
    void removesNothingUnderARetentionThatWasRaised() {
        cluster.changeSetting(partition, "retention.ms", "5000");
        changeRetention(-1, 200);
        for (long endOffset = 10; endOffset <= 40; endOffset += 10) {
            cluster.uploadSegment(partition, endOffset);
        }
        advanceTime(10_000);

        sendRequest(new ControllerRequest.ExpireSegments(createAdvance(20), 0, 40, 0));
        assertThat(cluster.getRemoteLog(partition).logStartOffset()).isEqualTo(20);
        sendRequest(new ControllerRequest.UndeleteTopic(partition.topicId(), "events"));

        assertThat(cluster.getRemoteLog(partition).logStartOffset()).isZero();
        assertThat(cluster.getRemoteLog(partition).segments()).hasSize(4);
    }

    @Test
    void refusesToUndeleteUnderAnInternalName() {
        sendRequest(new ControllerRequest.DeleteTopic(partition.topicId()));

        TestCluster.assertRefused(
                Errors.INVALID_TOPIC_EXCEPTION,
                () -> sendRequest(new ControllerRequest.UndeleteTopic(partition.topicId(), Topic.OFFSETS_TOPIC_NAME)));

        assertThat(cluster.image.getTopic(partition.topicId()).isDeleted()).isTrue();
    }

    @Test
    void suspendsExpiryAfterAnUndeleteForAsLongAsTheTopicWasDeleted() {
        undeleteTopicAfterItsRetention();

        advanceTime(59_000);
        TestCluster.assertRefused(Errors.POLICY_VIOLATION, this::expireFirstSegment);
        advanceTime(1000);
        expireFirstSegment();

        assertThat(cluster.getRemoteLog(partition).getRetainedStartOffset()).isEqualTo(10);
    }

    @Test
    void appliesARetentionThatIsLoweredAfterAnUndeleteAtOnce() {
        undeleteTopicAfterItsRetention();

        changeRetention(1000, -1);
        expireFirstSegment();

        assertThat(cluster.getRemoteLog(partition).logStartOffset()).isEqualTo(10);
    }

    @Test
    void onlyHidesWhatALoweredRetentionExpiresDuringTheSuspension() {
        undeleteTopicAfterItsRetention();

        changeRetention(1000, -1);
        expireFirstSegment();

        assertThat(cluster.getRemoteLog(partition).getRetainedStartOffset()).isZero();
    }

    @Test
    void keepsTheSuspensionWhenOnlyTheSizeLimitIsLowered() {
        undeleteTopicAfterItsRetention();

        changeRetention(5000, 1L << 40);

        TestCluster.assertRefused(Errors.POLICY_VIOLATION, this::expireFirstSegment);
    }

    @Test
    void suspendsExpiryAlthoughTheDelayWasLoweredSinceTheDeletion() {
        cluster.changeSetting(partition, "retention.ms", "5000");
        cluster.uploadSegment(partition, 10);
        sendRequest(new ControllerRequest.DeleteTopic(partition.topicId()));
        advanceTime(60_000);
        deletionDelay = Duration.ofHours(12);
        sendRequest(new ControllerRequest.UndeleteTopic(partition.topicId(), "events"));

        advanceTime(59_000);
        TestCluster.assertRefused(Errors.POLICY_VIOLATION, this::expireFirstSegment);
    }

    @Test
    void startsNewSequencesIfAnotherTopicHasHadTheNameSinceTheDeletion() {
        sendRequest(new ControllerRequest.DeleteTopic(partition.topicId()));
        sendRequest(new ControllerRequest.CreateTopic("events", 1, 3, List.of(), new TreeMap<>(), false));
        UUID secondId = cluster.image.getTopic("events").topicId();
        sendRequest(new ControllerRequest.DeleteTopic(secondId));

        sendRequest(new ControllerRequest.UndeleteTopic(partition.topicId(), "events"));

        assertThat(cluster.image.getTopic("events").rename().firstLeaderEpochs())
                .containsExactly(cluster.getState(partition).leaderEpoch());
        assertThat(cluster.image.getTopic(secondId).rename()).isNotNull();
    }

    private void undeleteTopicAfterItsRetention() {
        cluster.changeSetting(partition, "retention.ms", "5000");
        cluster.uploadSegment(partition, 10);
        sendRequest(new ControllerRequest.DeleteTopic(partition.topicId()));
        advanceTime(60_000);
        sendRequest(new ControllerRequest.UndeleteTopic(partition.topicId(), "events"));
    }

    private void expireFirstSegment() {
        sendRequest(new ControllerRequest.ExpireSegments(createAdvance(10), 0, 10, 0));
    }

    private void advanceTime(long durationMs) {
        cluster.runOperation(entry -> entry.advanceClusterTime(cluster.image.clusterTimeMs() + durationMs));
    }

    private ControllerRequest.AdvanceLogStart createAdvance(long offset) {
        return new ControllerRequest.AdvanceLogStart(
                partition, cluster.getState(partition).leaderEpoch(), offset, -1);
    }

    private void changeRetention(long retentionMs, long retentionBytes) {
        sendRequest(new ControllerRequest.AlterTopicSettings(
                partition.topicId(),
                new TreeMap<>(Map.of(
                        "retention.ms", Long.toString(retentionMs), "retention.bytes", Long.toString(retentionBytes))),
                List.of(),
                false,
                false));
    }

    private void sendRequest(ControllerRequest<?> request) {
        DecisionInputs inputs = new DecisionInputs(
                random,
                _ -> true,
                (_, _) -> false,
                _ -> StoreAccess.UNKNOWN,
                new LogReports(),
                new ProgressTable(),
                new PartitionRates(),
                new PartitionIndex(),
                () -> 0,
                () -> 0,
                deletionDelay.toMillis());
        EntryBuilder entry = new EntryBuilder(cluster.image, inputs);
        entry.decideRequest(request);
        cluster.image = cluster.image.applyEntry(
                new MetadataPosition(1, cluster.image.position().index() + 1), entry.getRecords());
    }
}
