package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulation.client.ScriptedTransactions;
import io.tierlog.simulation.client.TransactionHistory.Transaction;
import io.tierlog.simulation.client.TransactionalClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nothing may depend on coordinator state that only the disks have, because its loss to old disks would leave no gap. */
class CoordinatorRollbackTest extends KnownIssueFixture {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private PartitionId offsetsPartition;
    private TransactionalClient producer;

    @BeforeEach
    void startProducer() {
        offsetsPartition = createOffsetsTopic();
        createTopic("orders", LAST_BROKERS, REMOTE_ACK);
        createTopic("scans", LAST_BROKERS, LOCAL_ACK);
        producer = new ScriptedTransactions(cluster, offsetsPartition).startProducer(false, TIMEOUT);
    }

    @Test
    void recordsANewEpoch() {
        assertAwaitsRecordedCommit(() -> producer.initProducer((int) TIMEOUT.toMillis()));
    }

    @Test
    void recordsStagedOffsets() {
        Transaction transaction = producer.beginTransaction();
        simulation.await(producer.stageOffset(transaction));

        assertAwaitsRecordedCommit(() -> producer.stageOffset(transaction));
    }

    @Test
    void recordsAnAbort() {
        Transaction transaction = producer.beginTransaction();
        simulation.await(producer.stageOffset(transaction));

        assertAwaitsRecordedCommit(() -> producer.endTransaction(transaction, false));
    }

    @Test
    void supersedesRecordsOnlyByACheckpointBelowTheCommittedOffset() {
        simulation.addEventHook(() -> {
            long supersededOffset = getRemoteLog(offsetsPartition).supersededOffset();
            if (supersededOffset > 0) {
                assertThat(cluster.getImage().getCommittedLog(offsetsPartition).endOffset())
                        .isGreaterThan(supersededOffset);
            }
        });

        commitOffsetsUntil(() -> getRemoteLog(offsetsPartition).supersededOffset() > 0);
    }

    /** Beside a topic without {@code remote.ack.enable} the metadata log suffices, so the store stays unavailable. */
    private void assertAwaitsRecordedCommit(Supplier<CompletableFuture<?>> request) {
        runForSeconds(2);
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
        store.setOutage(true);

        CompletableFuture<?> response = request.get();
        runForSeconds(8);
        assertThat(response).isNotDone();
        cluster.getControllers().startControllers();

        assertThat(awaitResult(response.thenApply(_ -> true))).isPresent();
    }
}
