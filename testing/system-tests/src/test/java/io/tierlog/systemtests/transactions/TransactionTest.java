package io.tierlog.systemtests.transactions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.CommittedReader;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Transactions of the Java client on a cluster without faults. */
class TransactionTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1);

    private static TestClients clients;
    private static Admin admin;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.start();
        admin = clients.getAdmin();
    }

    @Test
    void hidesOpenAndAbortedRecordsInBothTiersAndOnARebuiltLeader() throws Exception {
        TopicPartition partition = createPartition("tiers");
        try (var slow = createProducer("slow", 600_000);
                var fast = createProducer("fast", 600_000)) {
            runTransaction(fast, partition, "committed-1", true);
            slow.beginTransaction();
            long openOffset = sendValue(slow, partition, "aborted-late");
            for (int round = 2; round <= 4; round++) {
                runTransaction(fast, partition, "aborted-" + round, false);
                runTransaction(fast, partition, "committed-" + round, true);
                waitForState("fast", TransactionState.COMPLETE_COMMIT);
                clients.flushAndEvict(partition.topic());
            }
            for (NodeName broker : CLUSTER.listNodes(NodeName.Kind.BROKER)) {
                CLUSTER.stopNodes(broker);
                CLUSTER.eraseNodes(broker);
                CLUSTER.startNodes(broker);
                clients.waitForFullIsr(partition.topic());
                clients.waitForFullIsr("__consumer_offsets");
            }
            assertThat(fetchLastStableOffset(partition)).isEqualTo(openOffset);
            assertThat(readCommitted(partition)).containsExactly("committed-1");

            slow.abortTransaction();
            waitForState("slow", TransactionState.COMPLETE_ABORT);
            List<String> expected = List.of("committed-1", "committed-2", "committed-3", "committed-4");
            assertThat(readCommitted(partition)).isEqualTo(expected);
            clients.flushAndEvict(partition.topic());
            assertThat(readCommitted(partition)).isEqualTo(expected);
        }
    }

    @Test
    void fencesTheEarlierProducerAndAbortsItsTransaction() throws Exception {
        TopicPartition partition = createPartition("fencing");
        try (var earlier = createProducer("fencing", 600_000)) {
            earlier.beginTransaction();
            sendValue(earlier, partition, "fenced");
            try (var later = createProducer("fencing", 600_000)) {
                assertThatThrownBy(() -> sendValue(earlier, partition, "late"))
                        .hasCauseInstanceOf(InvalidProducerEpochException.class);
                assertThatThrownBy(earlier::abortTransaction).isInstanceOf(ProducerFencedException.class);
                runTransaction(later, partition, "current", true);
            }
        }
        waitForState("fencing", TransactionState.COMPLETE_COMMIT);
        assertThat(readCommitted(partition)).containsExactly("current");
    }

    @Test
    void abortsATransactionAfterItsTimeout() throws Exception {
        TopicPartition partition = createPartition("timeout");
        try (var producer = createProducer("timeout", 3_000)) {
            producer.beginTransaction();
            sendValue(producer, partition, "expired");
            waitForState("timeout", TransactionState.COMPLETE_ABORT);
            assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
        }
        assertThat(fetchLastStableOffset(partition)).isGreaterThan(1);
        assertThat(readCommitted(partition)).isEmpty();
        assertThatThrownBy(() -> createProducer("timeout", Integer.MAX_VALUE))
                .hasMessageContaining("transaction.max.timeout.ms");
    }

    @Test
    void commitsOffsetsOnlyWithTheirTransaction() throws Exception {
        TopicPartition partition = createPartition("offsets");
        try (var producer = createProducer("offsets", 600_000);
                var consumer = clients.createConsumer(Map.of("group.id", "billing"))) {
            for (long offset : List.of(7L, 9L)) {
                producer.beginTransaction();
                producer.sendOffsetsToTransaction(
                        Map.of(partition, new OffsetAndMetadata(offset)), consumer.groupMetadata());
                assertThatThrownBy(() -> consumer.committed(Set.of(partition), Duration.ofSeconds(1)))
                        .isInstanceOf(org.apache.kafka.common.errors.TimeoutException.class);
                endTransaction(producer, offset == 7);
                assertThat(consumer.committed(Set.of(partition)).get(partition).offset())
                        .isEqualTo(7);
            }
        }
    }

    @Test
    void commitsATransactionWhoseTopicIsDeleted() throws Exception {
        TopicPartition deleted = createPartition("deleted");
        TopicPartition kept = createPartition("kept");
        try (var producer = createProducer("deletion", 600_000)) {
            producer.beginTransaction();
            sendValue(producer, deleted, "first");
            sendValue(producer, kept, "second");
            admin.deleteTopics(List.of(deleted.topic())).all().get();
            producer.commitTransaction();
        }
        waitForState("deletion", TransactionState.COMPLETE_COMMIT);
        assertThat(readCommitted(kept)).containsExactly("second");
    }

    @Test
    void listsDescribesAndAbortsATransaction() throws Exception {
        TopicPartition partition = createPartition("inspected");
        TopicPartition other = createPartition("inspected-other");
        try (var producer = createProducer("inspected", 600_000)) {
            producer.beginTransaction();
            sendValue(producer, partition, "open");
            sendValue(producer, other, "open");
            assertThat(admin.listTransactions(new ListTransactionsOptions()
                                    .filterStates(Set.of(TransactionState.ONGOING))
                                    .filterOnTransactionalIdPattern("insp.*"))
                            .all()
                            .get())
                    .extracting(TransactionListing::transactionalId)
                    .containsExactly("inspected");
            TransactionDescription description = describeTransaction("inspected");
            assertThat(description.topicPartitions()).containsExactlyInAnyOrder(partition, other);
            var state = admin.describeProducers(List.of(partition))
                    .partitionResult(partition)
                    .get()
                    .activeProducers()
                    .getFirst();
            assertThat(state.producerId()).isEqualTo(description.producerId());
            assertThat(state.currentTransactionStartOffset()).hasValue(0);

            admin.abortTransaction(
                            new AbortTransactionSpec(partition, state.producerId(), (short) state.producerEpoch(), 0))
                    .all()
                    .get();
            assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
        }
        waitForState("inspected", TransactionState.COMPLETE_ABORT);
        assertThat(fetchLastStableOffset(other)).isGreaterThan(1);
        assertThat(readCommitted(other)).isEmpty();
    }

    private static TopicPartition createPartition(String topic) throws Exception {
        clients.createTieredTopic(topic, 1);
        return new TopicPartition(topic, 0);
    }

    private static KafkaProducer<String, String> createProducer(String transactionalId, int timeoutMs) {
        var producer = CLUSTER.addResource(clients.createProducer(
                Map.of("transactional.id", transactionalId, "transaction.timeout.ms", timeoutMs)));
        producer.initTransactions();
        return producer;
    }

    private static long sendValue(KafkaProducer<String, String> producer, TopicPartition partition, String value)
            throws Exception {
        return producer.send(new ProducerRecord<>(partition.topic(), partition.partition(), null, value))
                .get()
                .offset();
    }

    private static void runTransaction(
            KafkaProducer<String, String> producer, TopicPartition partition, String value, boolean commit)
            throws Exception {
        producer.beginTransaction();
        sendValue(producer, partition, value);
        endTransaction(producer, commit);
    }

    private static void endTransaction(KafkaProducer<String, String> producer, boolean commit) {
        if (commit) {
            producer.commitTransaction();
        } else {
            producer.abortTransaction();
        }
    }

    private static TransactionDescription describeTransaction(String transactionalId) throws Exception {
        return admin.describeTransactions(List.of(transactionalId))
                .description(transactionalId)
                .get();
    }

    private static void waitForState(String transactionalId, TransactionState expected) throws Exception {
        Conditions.waitUntil(
                "the state is " + expected,
                () -> describeTransaction(transactionalId).state() == expected);
    }

    private static long fetchLastStableOffset(TopicPartition partition) throws Exception {
        return admin.listOffsets(
                        Map.of(partition, OffsetSpec.latest()), new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                .partitionResult(partition)
                .get()
                .offset();
    }

    private static List<String> readCommitted(TopicPartition partition) throws Exception {
        try (CommittedReader reader = new CommittedReader(clients, partition.topic())) {
            return reader.readToEnd();
        }
    }
}
