package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulation.client.ScriptedTransactions;
import io.tierlog.simulation.client.TransactionHistory.Transaction;
import io.tierlog.simulation.client.TransactionalClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Offsets and transactions across a recovery, or a {@code restore} that follows a store outage. Broker 1 is the coordinator. */
class CoordinatorRestoreIssuesTest extends KnownIssueFixture {
    private static final Duration TRANSACTION_TIMEOUT = Duration.ofMinutes(10);

    private ScriptedTransactions transactions;

    @BeforeEach
    void createCoordinator() {
        transactions = new ScriptedTransactions(cluster, createOffsetsTopic());
    }

    @Test
    void assignsNoProducerEpochInAStoreOutageIfEveryTopicHasRemoteAcknowledgements() {
        createTopic("orders", LAST_BROKERS, REMOTE_ACK);
        TransactionalClient producer = transactions.startProducer(false, TRANSACTION_TIMEOUT);
        store.setOutage(true);

        CompletableFuture<?> initialization = producer.initProducer((int) TRANSACTION_TIMEOUT.toMillis());
        runForSeconds(20);
        assertThat(initialization).isNotDone();

        store.clearFaults();
        assertThat(awaitResult(initialization.thenApply(_ -> true))).isPresent();
    }

    @Test
    @ExpectedFailure("After a restore with old disks, a producer epoch from the store outage is assigned again")
    void assignsNoProducerEpochTwiceAfterOldDisksReturn() {
        createTopic("orders", LAST_BROKERS, REMOTE_ACK);
        createTopic("scans", LAST_BROKERS, LOCAL_ACK);
        transactions.startProducer(false, TRANSACTION_TIMEOUT);
        runForSeconds(5);
        List<SimulatedDisk.Snapshot> oldDisks = FIRST_BROKERS.stream()
                .map(brokerId -> getNode(brokerId).getDisk().takeSnapshot())
                .toList();
        store.setOutage(true);
        TransactionalClient predecessor = transactions.startProducer(false, TRANSACTION_TIMEOUT);
        killBrokers(FIRST_BROKERS);
        FIRST_BROKERS.forEach(brokerId -> getNode(brokerId).getDisk().restoreSnapshot(oldDisks.get(brokerId - 1)));
        restoreControllers();
        recoverPartitions();

        TransactionalClient successor = transactions.startProducer(false, TRANSACTION_TIMEOUT);

        assertPromise(() -> assertThat(successor.getProducer()).isNotEqualTo(predecessor.getProducer()));
    }

    @Test
    void keepsTheOffsetsOfATopicOnNewBrokersThatStartBeforeDeletionIsEnabled() {
        assertThat(fetchOffsetOfATopicOnNewBrokers(false)).isEqualTo(1);
    }

    @Test
    @ExpectedFailure("enable-deletion drops the offsets of a topic that only brokers outside the snapshot know")
    void keepsTheOffsetsOfATopicOnNewBrokersThatStartAfterDeletionIsEnabled() {
        long offset = fetchOffsetOfATopicOnNewBrokers(true);

        assertPromise(() -> assertThat(offset).isEqualTo(1));
    }

    @Test
    void deliversAPendingCommitToBrokersThatStartBeforeDeletionIsEnabled() {
        assertThat(isPendingCommitVisible(false)).isTrue();
    }

    @Test
    @ExpectedFailure("enable-deletion drops the pending commit marker of a topic whose brokers have not started")
    void deliversAPendingCommitToBrokersThatStartAfterDeletionIsEnabled() {
        boolean visible = isPendingCommitVisible(true);

        assertPromise(() -> assertThat(visible).as("the commit is visible").isTrue());
    }

    @Test
    @ExpectedFailure("Before KIP-890, a recovery aborts a pending commit whose first batch was never reported")
    void deliversAPendingCommitWhoseFirstBatchWasNotReported() {
        PartitionId orders = createTopic("orders", List.of(4), LOCAL_ACK);
        TransactionalClient producer = transactions.startProducer(false, TRANSACTION_TIMEOUT);
        Transaction earlier = producer.beginTransaction();
        simulation.await(producer.writeRecord(earlier, orders));
        simulation.await(producer.endTransaction(earlier, true));
        runForSeconds(3);
        Transaction transaction = producer.beginTransaction();
        CompletableFuture<Void> write = producer.writeRecord(transaction, orders);
        simulation.runUntil(() -> cluster.getBroker(4).findLog(orders).getEndOffset() == 3);
        simulation.getNetwork().partition(getNode(1), getNode(4));
        simulation.await(write);
        simulation.await(producer.endTransaction(transaction, true));
        runForSeconds(3);
        eraseBrokers(List.of(4));
        simulation.getNetwork().healAll();
        recoverPartitions();
        assertThat(consumeValues(orders)).containsKey(2L);

        boolean visible = transactions.isVisible(transaction, orders);

        assertPromise(() -> assertThat(visible).as("the commit is visible").isTrue());
    }

    private long fetchOffsetOfATopicOnNewBrokers(boolean enablesDeletion) {
        killBrokers(LAST_BROKERS);
        LAST_BROKERS.forEach(brokerId -> sendToController(new ControllerRequest.UnregisterBroker(brokerId)));
        runForSeconds(5);
        refuseStoreCalls(call -> call.key().startsWith("metadata/"));
        startBrokers(LAST_BROKERS);
        produceValue(createTopic("orders", LAST_BROKERS, LOCAL_ACK), "first");
        assertThat(commitOffset("billing", 1)).isTrue();
        runForSeconds(3);
        // These disks list the new brokers, for which the coordinator would wait.
        eraseBrokers(FIRST_BROKERS);
        restoreWithLateBrokers(enablesDeletion);
        return fetchCommittedOffset("billing");
    }

    private boolean isPendingCommitVisible(boolean enablesDeletion) {
        TransactionalClient producer = transactions.startProducer(false, TRANSACTION_TIMEOUT);
        runForSeconds(5);
        store.setOutage(true);
        PartitionId orders = createTopic("orders", LAST_BROKERS, LOCAL_ACK);
        Transaction transaction = producer.beginTransaction();
        simulation.await(producer.writeRecord(transaction, orders));
        killBrokers(LAST_BROKERS);
        simulation.await(producer.endTransaction(transaction, true));
        restoreWithLateBrokers(enablesDeletion);
        return transactions.isVisible(transaction, orders);
    }

    /** The replicas of the topic {@code orders}, which the snapshot lacks, start 85 s after the other brokers. */
    private void restoreWithLateBrokers(boolean enablesDeletion) {
        restoreControllers();
        startBrokers(FIRST_BROKERS);
        runForSeconds(15);
        if (!getState(getOffsetsPartition()).hasWritableLeader()) {
            sendToController(new ControllerRequest.RecoverPartition(getOffsetsPartition()));
        }
        if (enablesDeletion) {
            sendToController(new ControllerRequest.EnableDeletion());
        }
        runForSeconds(70);
        assertThat(cluster.getImage().getTopic("orders")).isNull();
        startBrokers(LAST_BROKERS);
        runForSeconds(15);
        assertThat(cluster.getImage().getTopic("orders")).isNotNull();
    }
}
