package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulation.client.ScriptedTransactions;
import io.tierlog.simulation.client.TransactionHistory.Transaction;
import io.tierlog.simulation.client.TransactionalClient;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Open bugs of transactions. Broker 1 is the coordinator. */
class TransactionIssuesTest extends KnownIssueFixture {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(10);
    private static final String ISOLATION_FAILURE = "belongs to the open or aborted";

    private PartitionId offsetsPartition;
    private ScriptedTransactions transactions;
    private TransactionalClient producer;

    @BeforeEach
    void createCoordinator() {
        offsetsPartition = createOffsetsTopic();
        transactions = new ScriptedTransactions(cluster, offsetsPartition);
    }

    @Test
    @ExpectedFailure("After the coordinator's tail is lost, a commit is taken for a retry of the previous one")
    void acknowledgesNoCommitOfAnAbortedTransaction() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, LOCAL_ACK);
        producer = transactions.startProducer(false, LONG_TIMEOUT);
        assertThat(commitTransaction(writeTransaction(orders))).isTrue();
        runForSeconds(5);
        store.setOutage(true);
        Transaction second = writeTransaction(orders);
        eraseBrokers(FIRST_BROKERS);
        recoverPartitions();

        boolean acknowledged = commitTransaction(second);
        boolean visible = transactions.isVisible(second, orders);

        assertPromise(() -> assertThat(visible)
                .as("visible, with acknowledged=%s", acknowledged)
                .isEqualTo(acknowledged));
    }

    @Test
    @ExpectedFailure("After a lost tail, the commit marker of a transaction ends the next one")
    void hidesATransactionThatWasNeverCommitted() {
        PartitionId billing = createTopic("billing", LAST_BROKERS, REMOTE_ACK);
        PartitionId orders = createTopic("orders", LAST_BROKERS, LOCAL_ACK);
        producer = transactions.startProducer(false, LONG_TIMEOUT);
        assertThat(commitTransaction(writeTransaction(billing, orders))).isTrue();
        disconnectFromStore(getNode(1));
        Transaction open = writeTransaction(orders);
        runForSeconds(5);
        eraseBrokers(ALL_BROKERS);
        recoverPartitions();
        producer = transactions.startProducer(false, LONG_TIMEOUT);

        assertPromise(
                ISOLATION_FAILURE,
                () -> assertThat(transactions.isVisible(open, orders)).isFalse());
    }

    @Test
    @ExpectedFailure("A participant confirms a marker that is not in the bucket once the next transaction has begun")
    void keepsARemotelyAcknowledgedTransactionInEveryPartition() {
        PartitionId debit = createTopic("debit", FIRST_BROKERS, REMOTE_ACK);
        PartitionId credit = createTopic("credit", LAST_BROKERS, REMOTE_ACK);
        producer = transactions.startProducer(true, SHORT_TIMEOUT);
        Transaction first = writeTransaction(debit, credit);
        disconnectFromStore(getNode(4));
        assertThat(commitTransaction(first)).isTrue();
        producer.writeRecord(producer.beginTransaction(), credit);
        runForSeconds(20);
        eraseBrokers(ALL_BROKERS);
        recoverPartitions();

        assertThat(transactions.isVisible(first, debit)).isTrue();
        boolean visible = transactions.isVisible(first, credit);
        assertPromise(
                () -> assertThat(visible).as("visible in the second topic").isTrue());
    }

    @Test
    void commitsNoTransactionWithoutItsOffsets() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, REMOTE_ACK);
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        Transaction transaction = writeTransaction(orders);
        // Only the first offset of a transaction waits for the store, because it adds a participant.
        simulation.await(producer.stageOffset(producer.beginTransaction()));
        store.setOutage(true);
        simulation.await(producer.stageOffset(transaction));
        eraseBrokers(ALL_BROKERS);
        recoverPartitions();
        long gapEndOffset = getRemoteLog(offsetsPartition).gaps().getLast().endOffset();
        commitOffsetsUntil(() -> getRemoteLog(offsetsPartition).getObsoleteEndOffset() >= gapEndOffset);
        runForSeconds(1);

        commitTransaction(transaction);
        boolean visible = transactions.isVisible(transaction, orders);
        boolean hasOffset = transactions.hasCommittedOffset(producer, transaction);

        assertThat(hasOffset).as("offset committed, with visible=%s", visible).isEqualTo(visible);
    }

    @Test
    @ExpectedFailure("A gap counts as harmless if remote.ack.enable is set between the loss and the recovery")
    void hidesAbortedRecordsWhoseMarkerIsLost() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, LOCAL_ACK);
        producer = transactions.startProducer(false, LONG_TIMEOUT);
        Transaction aborted = writeTransaction(orders);
        runForSeconds(3);
        store.setOutage(true);
        simulation.await(producer.endTransaction(aborted, false));
        runForSeconds(3);
        eraseBrokers(LAST_BROKERS);
        Transaction next = producer.beginTransaction();
        CompletableFuture<Void> write = producer.writeRecord(next, orders);
        startBrokers(LAST_BROKERS);
        changeSettings(orders, REMOTE_ACK);
        recoverPartitions();
        simulation.runUntil(write::isDone);
        commitTransaction(next);

        assertPromise(
                ISOLATION_FAILURE,
                () -> assertThat(transactions.isVisible(aborted, orders)).isFalse());
    }

    @Test
    @ExpectedFailure(
            "The commit of a transaction that was open when remote.ack.enable was set does not wait for the bucket")
    void protectsATransactionThatSpansTheChangeOfTheSetting() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, LOCAL_ACK);
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        Transaction transaction = writeTransaction(orders);
        changeSettings(orders, REMOTE_ACK);
        simulation.await(producer.writeRecord(transaction, orders));
        store.setOutage(true);
        boolean acknowledged = commitTransaction(transaction);
        eraseBrokers(ALL_BROKERS);
        recoverPartitions();

        boolean visible = transactions.isVisible(transaction, orders);
        assertPromise(() -> assertThat(acknowledged && !visible)
                .as("an acknowledged commit is lost")
                .isFalse());
    }

    @Test
    @ExpectedFailure(
            "With the default settings, a lost tail removes a committed transaction from only some of its partitions")
    void keepsATransactionAtomicAcrossALostTail() {
        PartitionId debit = createTopic("debit", FIRST_BROKERS, Map.of());
        PartitionId credit = createTopic("credit", LAST_BROKERS, Map.of());
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        disconnectFromStore(getNode(4));
        Transaction transaction = writeTransaction(debit, credit);
        assertThat(commitTransaction(transaction)).isTrue();
        runForSeconds(5);
        eraseBrokers(ALL_BROKERS);
        recoverPartitions();

        assertThat(transactions.isVisible(transaction, debit)).isTrue();
        boolean visible = transactions.isVisible(transaction, credit);
        assertPromise(
                () -> assertThat(visible).as("visible in the second topic").isTrue());
    }

    @Test
    @ExpectedFailure(
            "The abort of a transaction with remote.ack.enable waits for a store that only its coordinator lacks")
    void abortsAtTheTimeoutWhileTheCoordinatorLacksTheStore() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, REMOTE_ACK);
        producer = transactions.startProducer(true, SHORT_TIMEOUT);
        writeTransaction(orders);
        disconnectFromStore(getNode(1));
        runForSeconds(60);
        produceValue(orders, "later");

        Map<?, Long> firstOpenOffsets = cluster.awaitLeaderCall(orders, service -> service.listProducers(orders, 10));
        assertPromise(() -> assertThat(firstOpenOffsets).doesNotContainValue(0L));
    }

    @Test
    @ExpectedFailure("The flush of a full stop that does not follow blocks markers for a minute")
    void abortsAtTheTimeoutAfterAnAbandonedFullStop() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, Map.of());
        producer = transactions.startProducer(true, SHORT_TIMEOUT);
        writeTransaction(orders);
        cluster.flushPartition(orders, true);
        runForSeconds(45);

        Map<?, Long> firstOpenOffsets = cluster.awaitLeaderCall(orders, service -> service.listProducers(orders, 10));
        assertPromise(() -> assertThat(firstOpenOffsets).doesNotContainValue(0L));
    }

    @Test
    @ExpectedFailure(
            "After a recovery, every write of a KIP-890 producer fails, but its aborts succeed instead of fencing it")
    void fencesOrServesAProducerAfterARecovery() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, REMOTE_ACK);
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        assertThat(commitTransaction(writeTransaction(orders))).isTrue();
        runForSeconds(5);
        eraseBrokers(ALL_BROKERS);
        recoverPartitions();

        long failedCount = Stream.generate(producer::beginTransaction)
                .limit(20)
                .takeWhile(transaction ->
                        awaitResult(producer.writeRecord(transaction, orders).thenApply(_ -> true))
                                        .isEmpty()
                                && awaitResult(producer.endTransaction(transaction, false)
                                                .thenApply(_ -> true))
                                        .isPresent())
                .count();

        assertPromise(() -> assertThat(failedCount)
                .as("failed transactions without a fatal error")
                .isLessThan(20));
    }

    private Transaction writeTransaction(PartitionId... partitionIds) {
        Transaction transaction = producer.beginTransaction();
        for (PartitionId partitionId : partitionIds) {
            simulation.await(producer.writeRecord(transaction, partitionId));
        }
        return transaction;
    }

    /** Returns whether the commit is acknowledged. */
    private boolean commitTransaction(Transaction transaction) {
        return awaitResult(producer.endTransaction(transaction, true).thenApply(_ -> true))
                .isPresent();
    }
}
