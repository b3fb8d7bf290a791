package io.tierlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tierlog.coordinator.state.CommitSender;
import java.util.List;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A transaction's offset is ordered by the time of its staging, whenever its marker arrives. */
class StagedOffsetTest {
    private static final String GROUP_ID = "billing";

    enum Reload {
        NONE,
        FROM_RECORDS,
        FROM_CHECKPOINT
    }

    private final FakeBroker broker = new FakeBroker();

    @ParameterizedTest
    @EnumSource
    void keepsLaterPlainCommit(Reload reload) {
        FakeProducer producer = createBlockedProducer("first").stageOffset(GROUP_ID, 10);
        broker.await(producer.sendOffset(GROUP_ID, 1, 11));
        producer.endTransaction(true);
        broker.await(broker.commitOffset(GROUP_ID, 15));
        reloadState(reload);
        deliverMarkers(producer);
        assertThat(fetchAllOffsets()).containsExactly(15L, 11L);
    }

    /** The later transaction begins first, and the earlier one stages another partition last. */
    @ParameterizedTest
    @EnumSource
    void keepsLaterTransactionalCommitInEitherMarkerOrder(Reload reload) {
        for (boolean reversesMarkers : List.of(false, true)) {
            long base = reversesMarkers ? 100 : 0;
            FakeProducer earlier = createBlockedProducer("first");
            FakeProducer later = createBlockedProducer("second");
            broker.await(later.sendOffset(GROUP_ID, 1, base + 1));
            earlier.stageOffset(GROUP_ID, base + 2);
            later.stageOffset(GROUP_ID, base + 3).endTransaction(true);
            broker.await(earlier.sendOffset(GROUP_ID, 1, base + 4));
            earlier.endTransaction(true);
            reloadState(reload);
            deliverMarkers(reversesMarkers ? later : earlier);
            reloadState(reload);
            deliverMarkers(reversesMarkers ? earlier : later);
            assertThat(fetchAllOffsets()).containsExactly(base + 3, base + 4);
        }
    }

    @Test
    void commitsEarlierOffsetIfLaterTransactionAborts() {
        FakeProducer earlier =
                createBlockedProducer("first").stageOffset(GROUP_ID, 10).endTransaction(true);
        deliverMarkers(createBlockedProducer("second").stageOffset(GROUP_ID, 20).endTransaction(false));
        deliverMarkers(earlier);
        assertThat(fetchAllOffsets()).containsExactly(10L);
    }

    @ParameterizedTest
    @EnumSource
    void keepsLaterOffsetDeletion(Reload reload) {
        broker.await(broker.commitOffset(GROUP_ID, 5));
        FakeProducer producer =
                createBlockedProducer("first").stageOffset(GROUP_ID, 10).endTransaction(true);
        var topic = new OffsetDeleteRequestTopic().setName(FakeBroker.TOPIC);
        topic.partitions().add(new OffsetDeleteRequestPartition());
        broker.await(broker.coordinator.deleteOffsets(GROUP_ID, List.of(topic), new CommitSender("admin", null, 0)));
        reloadState(reload);
        deliverMarkers(producer);
        assertThat(fetchAllOffsets()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void keepsLaterGroupDeletion(Reload reload) {
        broker.await(broker.commitOffset(GROUP_ID, 5));
        FakeProducer producer =
                createBlockedProducer("first").stageOffset(GROUP_ID, 10).endTransaction(true);
        broker.await(broker.coordinator.deleteGroup(GROUP_ID, new CommitSender("admin", null, 0)));
        reloadState(reload);
        deliverMarkers(producer);
        assertThat(broker.await(broker.coordinator.listGroups()))
                .noneMatch(group -> group.groupId().equals(GROUP_ID));
    }

    @Test
    void reportsFirstOffsetOfPartitionAsUnstableInFetchOfAllTopics() {
        createBlockedProducer("first").stageOffset(GROUP_ID, 10).endTransaction(true);
        var request = new OffsetFetchRequestGroup().setGroupId(GROUP_ID).setTopics(null);
        assertThat(broker.await(broker.coordinator.fetchOffsets(request, true)).topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .map(partition -> Errors.forCode(partition.errorCode())))
                .containsExactly(Errors.UNSTABLE_OFFSET_COMMIT);
    }

    /** -1000 is RD_KAFKA_OFFSET_STORED. With -1, librdkafka applies auto.offset.reset if its assignment has changed. */
    @Test
    void returnsLibrdkafkaStoredOffsetForUnstablePartition() {
        broker.await(broker.commitOffset(GROUP_ID, 5));
        createBlockedProducer("first").stageOffset(GROUP_ID, 10);
        var request = new OffsetFetchRequestGroup().setGroupId(GROUP_ID).setTopics(null);
        assertThat(broker.await(broker.coordinator.fetchOffsets(request, true)).topics().stream()
                        .flatMap(topic -> topic.partitions().stream()))
                .extracting(
                        partition -> Errors.forCode(partition.errorCode()), partition -> partition.committedOffset())
                .containsExactly(tuple(Errors.UNSTABLE_OFFSET_COMMIT, -1000L));
    }

    private FakeProducer createBlockedProducer(String transactionalId) {
        FakeProducer producer = new FakeProducer(broker, transactionalId);
        broker.blockedMarkerProducerIds.add(producer.identity.producerId());
        return producer;
    }

    private void deliverMarkers(FakeProducer producer) {
        broker.blockedMarkerProducerIds.remove(producer.identity.producerId());
        broker.runFor(1000);
    }

    private void reloadState(Reload reload) {
        long lastOffset = broker.batches.lastKey();
        while (reload == Reload.FROM_CHECKPOINT && broker.supersededOffset <= lastOffset) {
            broker.await(broker.commitOffset("other", 1));
        }
        if (reload != Reload.NONE) {
            broker.failOver();
        }
    }

    private List<Long> fetchAllOffsets() {
        var request = new OffsetFetchRequestGroup().setGroupId(GROUP_ID).setTopics(null);
        return broker.await(broker.coordinator.fetchOffsets(request, true)).topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .map(partition -> partition.committedOffset())
                .toList();
    }
}
