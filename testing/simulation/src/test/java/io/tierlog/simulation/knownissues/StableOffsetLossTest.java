package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulation.client.ScriptedTransactions;
import io.tierlog.simulation.client.TransactionHistory.Transaction;
import io.tierlog.simulation.client.TransactionalClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The marker of the transaction at offset 0 is only on the disks, and another transaction is open at offset 1. */
class StableOffsetLossTest extends KnownIssueFixture {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private PartitionId orders;

    @BeforeEach
    void commitFirstTransaction() {
        ScriptedTransactions transactions = new ScriptedTransactions(cluster, createOffsetsTopic());
        orders = createTopic("orders", LAST_BROKERS, REMOTE_ACK);
        TransactionalClient firstProducer = transactions.startProducer("first", false, TIMEOUT);
        TransactionalClient secondProducer = transactions.startProducer("second", false, TIMEOUT);
        Transaction transaction = firstProducer.beginTransaction();
        simulation.await(firstProducer.writeRecord(transaction, orders));
        simulation.await(secondProducer.writeRecord(secondProducer.beginTransaction(), orders));
        disconnectFromStore(getNode(4));
        firstProducer.endTransaction(transaction, true);
        runForSeconds(1);
    }

    @Test
    void waitsForTheRetriedPutOfAMarker() {
        CompletableFuture<Long> offset = listStableOffset();
        simulation.runFor(Duration.ofMillis(100));
        assertThat(offset).isNotDone();
        runForSeconds(2);
        assertThat(offset).isCompletedWithValue(0L);

        store.clearFaults();
        runForSeconds(3);

        assertThat(simulation.await(listStableOffset())).isEqualTo(1);
    }

    @Test
    void keepsTheStableOffsetAfterTheLossOfAnOverdueMarker() {
        runForSeconds(6);
        long listedOffset = simulation.await(listStableOffset());
        eraseBrokers(LAST_BROKERS);
        store.clearFaults();
        startBrokers(LAST_BROKERS);
        runForSeconds(15);
        sendToController(new ControllerRequest.RecoverPartition(orders));

        long offset = retryCall(this::listStableOffset).orElseThrow();

        assertThat(offset).isGreaterThanOrEqualTo(listedOffset);
    }

    private CompletableFuture<Long> listStableOffset() {
        return cluster.connectToLeader(orders)
                .callBroker(
                        service -> service.listOffset(orders, -1, ListOffsetsRequest.LATEST_TIMESTAMP, true, 30_000),
                        Duration.ofSeconds(30))
                .thenApply(listed -> listed.offset());
    }
}
