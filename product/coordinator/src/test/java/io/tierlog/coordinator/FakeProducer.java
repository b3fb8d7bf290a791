package io.tierlog.coordinator;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.coordinator.participant.TransactionalWrite;
import io.tierlog.metadata.Topic;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;

/** An initialized transactional producer of a {@link FakeBroker}. */
final class FakeProducer {
    static final int TIMEOUT_MS = 600_000;

    private final FakeBroker broker;
    private final TransactionService transactions;
    private final String transactionalId;
    ProducerIdentity identity;
    boolean usesKip890 = true;

    FakeProducer(FakeBroker broker, String transactionalId) {
        this.broker = broker;
        this.transactions = broker.coordinator.getTransactions();
        this.transactionalId = transactionalId;
        this.identity = broker.await(sendInit(broker, transactionalId));
    }

    static CompletableFuture<ProducerIdentity> sendInit(FakeBroker broker, String transactionalId) {
        return broker.coordinator
                .getTransactions()
                .initProducer(transactionalId, TIMEOUT_MS, ProducerIdentity.NONE, broker.getConnectionNanos());
    }

    CompletableFuture<ProducerIdentity> sendInit(ProducerIdentity expected) {
        return transactions.initProducer(transactionalId, TIMEOUT_MS, expected, broker.getConnectionNanos());
    }

    CompletableFuture<OffsetCommitResponseData> sendOffset(String groupId, int partitionIndex, long offset) {
        var partition = new OffsetCommitRequestData.OffsetCommitRequestPartition()
                .setPartitionIndex(partitionIndex)
                .setCommittedOffset(offset);
        var request = new OffsetCommitRequestData()
                .setGroupId(groupId)
                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName(FakeBroker.TOPIC)
                        .setPartitions(List.of(partition))));
        return transactions.stageOffsets(
                new TransactionalWrite(transactionalId, usesKip890), identity, request, broker.getConnectionNanos());
    }

    CompletableFuture<ProducerIdentity> sendEnd(boolean commit) {
        return transactions.endTransaction(transactionalId, identity, commit, usesKip890, broker.getConnectionNanos());
    }

    FakeProducer addOffsetsPartition() {
        return addPartition(new PartitionId(
                broker.getImage().getTopic(Topic.OFFSETS_TOPIC_NAME).topicId(), 0));
    }

    FakeProducer addPartition(PartitionId partitionId) {
        broker.await(transactions.addParticipants(
                transactionalId, identity, List.of(partitionId), broker.getConnectionNanos()));
        return this;
    }

    FakeProducer stageOffset(String groupId, long offset) {
        broker.await(sendOffset(groupId, 0, offset));
        return this;
    }

    FakeProducer endTransaction(boolean commit) {
        identity = broker.await(sendEnd(commit));
        return this;
    }
}
