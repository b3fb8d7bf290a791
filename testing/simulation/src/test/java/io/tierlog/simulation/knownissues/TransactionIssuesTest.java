package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.simulation.client.ScriptedTransactions;
import io.tierlog.simulation.client.TransactionHistory.Transaction;
import io.tierlog.simulation.client.TransactionalClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions across lost tails, store faults and changes of {@code remote.ack.enable}. Broker 1 is the coordinator. */
class TransactionIssuesTest extends KnownIssueFixture {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(10);

    private PartitionId offsetsPartition;
    private ScriptedTransactions transactions;
    private TransactionalClient producer;

    @BeforeEach
    void createCoordinator() {
        offsetsPartition = createOffsetsTopic();
        transactions = new ScriptedTransactions(cluster, offsetsPartition);
    }

    @Test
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

        assertThat(visible).as("visible, with acknowledged=%s", acknowledged).isEqualTo(acknowledged);
    }

    @Test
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

        assertThat(transactions.isVisible(open, orders)).isFalse();
    }

    @Test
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
        assertThat(visible).as("visible in the second topic").isTrue();
    }

    @Test
    void commitsNoTransactionWithoutItsOffsets() {
        // Only beside such a topic does a step go on without the store.
        createTopic("scans", LAST_BROKERS, LOCAL_ACK);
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

        assertThat(transactions.isVisible(aborted, orders)).isFalse();
    }

    @Test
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
        assertThat(acknowledged && !visible)
                .as("an acknowledged commit is lost")
                .isFalse();
    }

    @Test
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
        assertThat(visible).as("visible in the second topic").isTrue();
    }

    @Test
    void abortsAtTheTimeoutWhileTheCoordinatorLacksTheStore() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, REMOTE_ACK);
        producer = transactions.startProducer(true, SHORT_TIMEOUT);
        writeTransaction(orders);
        disconnectFromStore(getNode(1));
        runForSeconds(60);
        produceValue(orders, "later");

        Map<?, Long> firstOpenOffsets = cluster.awaitLeaderCall(orders, service -> service.listProducers(orders, 10));
        assertThat(firstOpenOffsets).doesNotContainValue(0L);
    }

    @Test
    void abortsAtTheTimeoutAfterAnAbandonedFullStop() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, Map.of());
        producer = transactions.startProducer(true, SHORT_TIMEOUT);
        writeTransaction(orders);
        cluster.flushPartition(orders, true);
        runForSeconds(45);

        Map<?, Long> firstOpenOffsets = cluster.awaitLeaderCall(orders, service -> service.listProducers(orders, 10));
        assertThat(firstOpenOffsets).doesNotContainValue(0L);
    }

    @Test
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

        assertThat(failedCount).as("failed transactions without a fatal error").isLessThan(20);
    }

    @Test
    void uploadsTheEarlierWritesOfATransactionThatSpansTheChangeOfTheSetting() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, LOCAL_ACK);
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        disconnectFromStore(getNode(4));
        Transaction transaction = writeTransaction(orders);
        changeSettings(orders, REMOTE_ACK);
        boolean acknowledged = commitTransaction(transaction);
        eraseBrokers(ALL_BROKERS);
        recoverPartitions();

        assertThat(acknowledged && !transactions.isVisible(transaction, orders))
                .as("an acknowledged commit is lost")
                .isFalse();
    }

    /** A Flink sink commits such a transaction after its own restart. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsAnOpenTransactionAfterTheLossOfEveryDisk(boolean usesKip890) {
        PartitionId debit = createTopic("debit", FIRST_BROKERS, REMOTE_ACK);
        PartitionId credit = createTopic("credit", LAST_BROKERS, REMOTE_ACK);
        producer = transactions.startProducer(usesKip890, LONG_TIMEOUT);
        Transaction transaction = writeTransaction(debit, credit);
        eraseBrokers(ALL_BROKERS);
        recoverPartitions();
        runForSeconds(15);

        assertThat(commitTransaction(transaction)).isTrue();
        if (!usesKip890) {
            assertThat(commitTransaction(transaction)).as("the repeated commit").isTrue();
        }
        assertThat(transactions.isVisible(transaction, debit)).isTrue();
        assertThat(transactions.isVisible(transaction, credit)).isTrue();
    }

    @Test
    void losesNoWriteOfAnOpenTransactionWhileTheSettingIsOff() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, REMOTE_ACK);
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        Transaction transaction = writeTransaction(orders);
        changeSettings(orders, LOCAL_ACK);
        store.setOutage(true);
        CompletableFuture<Void> write = producer.writeRecord(transaction, orders);
        runForSeconds(3);

        assertThat(write).isNotDone();
        store.clearFaults();
        simulation.await(write);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsNoTransactionWhoseLostAbortAParticipantHasApplied(boolean writesAgain) {
        PartitionId debit = createTopic("debit", FIRST_BROKERS, REMOTE_ACK);
        PartitionId credit = createTopic("credit", LAST_BROKERS, REMOTE_ACK);
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        Transaction transaction = writeTransaction(debit, credit);
        refuseStoreCalls(call -> FIRST_BROKERS.stream()
                .anyMatch(brokerId -> call.nodeName().equals(getNode(brokerId).getName())));
        changeSettings(credit, LOCAL_ACK);
        cluster.callLeader(credit, service -> service.abortTransaction(credit, producer.getProducer()));
        runForSeconds(20);
        assertThat(listFirstOpenOffsets(credit)).doesNotContainValue(0L);
        changeSettings(credit, REMOTE_ACK);
        eraseBrokers(ALL_BROKERS);
        recoverPartitions();

        if (writesAgain) {
            awaitResult(producer.writeRecord(transaction, credit).thenApply(_ -> true));
        }
        assertThat(commitTransaction(transaction)).isFalse();
        assertThat(transactions.isVisible(transaction, debit)).isFalse();
    }

    @Test
    void commitsNoTransactionThatReadersHaveSkippedAsAborted() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, REMOTE_ACK);
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        Transaction transaction = writeTransaction(orders);
        store.setOutage(true);
        cluster.callLeader(orders, service -> service.abortTransaction(orders, producer.getProducer()));
        runForSeconds(20);
        boolean skipped = !listFirstOpenOffsets(orders).containsValue(0L);
        eraseBrokers(ALL_BROKERS);
        recoverPartitions();

        assertThat(commitTransaction(transaction) && skipped).isFalse();
    }

    @Test
    void commitsNoTransactionThatWasAbortedWhileTheSettingWasOff() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, REMOTE_ACK);
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        Transaction transaction = writeTransaction(orders);
        store.setOutage(true);
        changeSettings(orders, LOCAL_ACK);
        cluster.callLeader(orders, service -> service.abortTransaction(orders, producer.getProducer()));
        runForSeconds(20);
        assertThat(listFirstOpenOffsets(orders)).doesNotContainValue(0L);
        changeSettings(orders, REMOTE_ACK);
        eraseBrokers(ALL_BROKERS);
        recoverPartitions();

        assertThat(commitTransaction(transaction)).isFalse();
    }

    @Test
    @ExpectedFailure(
            "A restore lacks an abort that was delivered after remote.ack.enable was switched off in the same store outage")
    void commitsNoTransactionThatWasAbortedBeforeARestoreRevertedTheSetting() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, REMOTE_ACK);
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        Transaction transaction = writeTransaction(orders);
        runForSeconds(5);
        store.setOutage(true);
        changeSettings(orders, LOCAL_ACK);
        cluster.callLeader(orders, service -> service.abortTransaction(orders, producer.getProducer()));
        runForSeconds(20);
        assertThat(listFirstOpenOffsets(orders)).doesNotContainValue(0L);
        eraseBrokers(ALL_BROKERS);
        restoreControllers();
        recoverPartitions();

        boolean acknowledged = commitTransaction(transaction);

        assertPromise(
                () -> assertThat(acknowledged).as("the commit is acknowledged").isFalse());
    }

    @Test
    void keepsACommitWhoseMarkerPrecedesAnUploadedSegment() {
        PartitionId orders =
                createTopic("orders", List.of(4), Map.of("remote.ack.enable", "true", "segment.ms", "500"));
        producer = transactions.startProducer(true, SHORT_TIMEOUT);
        Transaction transaction = writeTransaction(orders);
        cluster.flushPartition(orders, false);
        refuseStoreCalls(call -> {
            ObjectKeys.ParsedKey key = ObjectKeys.parseKey(call.key());
            return call.nodeName().equals(getNode(4).getName())
                    && (key == null || key.upload().startOffset() == 1);
        });
        assertThat(commitTransaction(transaction)).isTrue();
        runForSeconds(2);
        producer.writeRecord(producer.beginTransaction(), orders);
        runForSeconds(3);
        eraseBrokers(List.of(4));
        recoverPartitions();

        assertThat(transactions.isVisible(transaction, orders)).isTrue();
    }

    /** A broker reports its tail to the controller after a second; otherwise only the seal shows that an object is missing. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsNoTransactionWhoseLastTailObjectIsLost(boolean isReported) {
        PartitionId orders = createTopic("orders", List.of(4), REMOTE_ACK);
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        Transaction transaction = writeTransaction(orders);
        runForSeconds(3);
        List<String> keys = new ArrayList<>();
        store.setFaultInjector(call -> {
            if (call.nodeName().equals(getNode(4).getName()) && call.key().startsWith("tail/")) {
                keys.add(call.key());
            }
            return StoreFault.NONE;
        });
        simulation.await(producer.writeRecord(transaction, orders));
        runForSeconds(isReported ? 3 : 0);
        eraseBrokers(List.of(4));
        if (!isReported) {
            store.getBucket().corruptObject(keys.getLast(), 40);
            runForSeconds(10);
        }
        store.getBucket().removeObject(keys.getLast());
        recoverPartitions();

        assertThat(commitTransaction(transaction)).isFalse();
        assertThat(transactions.isVisible(transaction, orders)).isFalse();
    }

    @Test
    @ExpectedFailure("A tail object that vanishes before its report and its stream's seal leaves no trace")
    void commitsNoTransactionWhoseLastTailObjectVanishesBeforeTheSeal() {
        PartitionId orders = createTopic("orders", List.of(4), REMOTE_ACK);
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        Transaction transaction = writeTransaction(orders);
        runForSeconds(3);
        List<String> keys = new ArrayList<>();
        store.addCallListener(call -> {
            if (call.nodeName().equals(getNode(4).getName()) && call.key().startsWith("tail/")) {
                keys.add(call.key());
            }
        });
        simulation.await(producer.writeRecord(transaction, orders));
        eraseBrokers(List.of(4));
        store.getBucket().removeObject(keys.getLast());
        recoverPartitions();

        boolean acknowledged = commitTransaction(transaction);

        assertPromise(
                () -> assertThat(acknowledged).as("the commit is acknowledged").isFalse());
    }

    @Test
    @ExpectedFailure(
            "Without remote.ack.enable, a lost tail removes a committed transaction from only some of its partitions")
    void keepsALocallyAcknowledgedTransactionAtomicAcrossALostTail() {
        PartitionId orders = createTopic("orders", List.of(4), LOCAL_ACK);
        PartitionId invoices = createTopic("invoices", List.of(5), LOCAL_ACK);
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        store.setOutage(true);
        Transaction transaction = writeTransaction(orders);
        simulation.await(producer.writeRecord(transaction, invoices));
        assertThat(commitTransaction(transaction)).isTrue();
        runForSeconds(2);
        eraseBrokers(List.of(4));
        recoverPartitions();

        boolean hasOrder = transactions.isVisible(transaction, orders);
        boolean hasInvoice = transactions.isVisible(transaction, invoices);
        assertPromise(() -> assertThat(hasOrder).isEqualTo(hasInvoice));
    }

    @Test
    void appendsOneMarkerWhileItsUploadFails() {
        PartitionId orders = createTopic("orders", List.of(4), REMOTE_ACK);
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        Transaction transaction = writeTransaction(orders);
        disconnectFromStore(getNode(4));
        simulation.await(producer.endTransaction(transaction, false));
        runForSeconds(60);

        assertThat(cluster.getBroker(4).findLog(orders).getEndOffset())
                .as(
                        "a record and a marker, with leaderEpoch=%d",
                        getState(orders).leaderEpoch())
                .isEqualTo(2);
        store.clearFaults();
        assertThat(commitTransaction(writeTransaction(orders))).isTrue();
        assertThat(transactions.isVisible(transaction, orders)).isFalse();
    }

    @Test
    void abortsAtTheTimeoutInAPartitionThatAcceptsWritesDuringAStoreOutage() {
        PartitionId billing = createTopic("billing", LAST_BROKERS, REMOTE_ACK);
        PartitionId orders = createTopic("orders", LAST_BROKERS, LOCAL_ACK);
        producer = transactions.startProducer(true, SHORT_TIMEOUT);
        writeTransaction(billing, orders);
        store.setOutage(true);
        runForSeconds(20);

        assertThat(listFirstOpenOffsets(orders)).doesNotContainValue(0L);
        store.clearFaults();
        runForSeconds(20);
        assertThat(listFirstOpenOffsets(billing)).doesNotContainValue(0L);
    }

    @Test
    void deliversACommitThatWaitsForTheStoreWhenTheSettingIsSwitchedOff() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, REMOTE_ACK);
        producer = transactions.startProducer(true, LONG_TIMEOUT);
        Transaction transaction = writeTransaction(orders);
        store.setOutage(true);
        assertThat(commitTransaction(transaction)).isFalse();
        changeSettings(orders, LOCAL_ACK);
        runForSeconds(10);

        assertThat(transactions.isVisible(transaction, orders)).isTrue();
    }

    @Test
    void countsTheAbortOfACommittedTransactionWhoseMarkerIsLost() {
        PartitionId orders = createTopic("orders", LAST_BROKERS, LOCAL_ACK);
        producer = transactions.startProducer(false, LONG_TIMEOUT);
        Transaction committed = writeTransaction(orders);
        runForSeconds(3);
        store.setOutage(true);
        assertThat(commitTransaction(committed)).isTrue();
        writeTransaction(orders);
        eraseBrokers(LAST_BROKERS);
        recoverPartitions();

        assertThat(transactions.isVisible(committed, orders)).isFalse();
        assertThat(getNode(1).getEnvironment().metrics().getValue("transaction_outcomes_lost_total"))
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesWhileAMarkerForADeletedTopicIsPending(boolean usesKip890) {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        PartitionId retired = createTopic("retired", LAST_BROKERS, LOCAL_ACK);
        producer = transactions.startProducer(usesKip890, LONG_TIMEOUT);
        Transaction first = writeTransaction(orders, retired);
        killBrokers(LAST_BROKERS);
        assertThat(commitTransaction(first)).isTrue();
        runForSeconds(5);
        sendToController(new ControllerRequest.DeleteTopic(retired.topicId()));

        assertThat(awaitResult(
                        producer.initProducer((int) LONG_TIMEOUT.toMillis()).thenApply(_ -> true)))
                .isPresent();
        for (int index = 0; index < 3; index++) {
            assertThat(commitTransaction(writeTransaction(orders))).isTrue();
        }

        startBrokers(LAST_BROKERS);
        cluster.waitUntilHealthy();
        runForSeconds(10);
        assertThat(cluster.getPartition(retired).state().hasWritableLeader()).isTrue();
        sendToController(new ControllerRequest.UndeleteTopic(retired.topicId(), "retired"));
        assertThat(transactions.isVisible(first, retired)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversAPendingCommitAfterARecoveryThatLosesNoRecord(boolean recoversCoordinator) {
        PartitionId debit = createTopic("debit", FIRST_BROKERS, LOCAL_ACK);
        PartitionId credit = createTopic("credit", LAST_BROKERS, LOCAL_ACK);
        producer = transactions.startProducer(false, LONG_TIMEOUT);
        assertThat(commitTransaction(writeTransaction(debit, credit))).isTrue();
        Transaction transaction = writeTransaction(debit, credit);
        runForSeconds(3);
        eraseBrokers(LAST_BROKERS);
        assertThat(commitTransaction(transaction)).isTrue();
        runForSeconds(3);
        if (recoversCoordinator) {
            eraseBrokers(FIRST_BROKERS);
        }
        recoverPartitions();

        assertThat(transactions.isVisible(transaction, debit)).isTrue();
        assertThat(transactions.isVisible(transaction, credit)).isTrue();
    }

    private Map<?, Long> listFirstOpenOffsets(PartitionId partitionId) {
        return cluster.awaitLeaderCall(partitionId, service -> service.listProducers(partitionId, 10));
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
