package io.tierlog.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.broker.LogService;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Futures;
import io.tierlog.coordinator.participant.Outcome;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.metadata.Topic;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.client.InvariantChecker;
import io.tierlog.simulation.client.TransactionHistory;
import io.tierlog.simulation.client.TransactionWorkload;
import io.tierlog.simulation.client.TransactionalClient;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows that the simulator's checks of transactions can fail. A forged marker stands for a coordinator with a defect. */
class PlantedTransactionFaultTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.getSimulation();
    private PartitionId offsetsPartition;
    private TransactionWorkload workload;
    private TransactionalClient client;
    private TransactionHistory.Transaction transaction;

    @BeforeEach
    void openTransaction() {
        InvariantChecker checker = new InvariantChecker(cluster);
        cluster.startAllNodes();
        cluster.waitUntilHealthy();
        offsetsPartition =
                cluster.createTopic(Topic.OFFSETS_TOPIC_NAME, 1, Map.of()).getFirst();
        workload = new TransactionWorkload(cluster, checker, offsetsPartition, Map.of());
        client = workload.createClient(true);
        simulation.await(client.initProducer(600_000));
        transaction = client.beginTransaction();
        workload.getPartitions().forEach(partitionId -> simulation.await(client.writeRecord(transaction, partitionId)));
        simulation.await(client.stageOffset(transaction));
    }

    @Test
    void acceptsACommit() {
        simulation.await(client.endTransaction(transaction, true));
        workload.finishAndCheck();
    }

    @Test
    void catchesAVisibleRecordOfAnAbortedTransaction() {
        forgeMarker(workload.getPartitions().getFirst(), true);
        simulation.await(client.endTransaction(transaction, false));
        assertThatThrownBy(workload::finishAndCheck).hasMessageContaining("Isolation");
    }

    @Test
    void catchesACommitThatOnePartitionLacks() {
        forgeMarker(workload.getPartitions().getFirst(), false);
        simulation.await(client.endTransaction(transaction, true));
        assertThatThrownBy(workload::finishAndCheck).hasMessageContaining("Atomicity: the committed");
    }

    @Test
    void catchesACommitWithoutItsOffset() {
        forgeMarker(offsetsPartition, false);
        simulation.await(client.endTransaction(transaction, true));
        assertThatThrownBy(workload::finishAndCheck).hasMessageContaining("Atomicity: the groups");
    }

    @Test
    void catchesATransactionThatStaysOpen() {
        assertThatThrownBy(workload::finishAndCheck).hasMessageContaining("Hanging transaction");
    }

    private void forgeMarker(PartitionId partitionId, boolean committed) {
        LogService service =
                cluster.getBroker(1).findReadyBroker().getLogServices().getFirst();
        Outcome outcome = new Outcome(client.getProducer(), 0, committed, true, false);
        simulation.await(Futures.startOn(
                service.getEventLoop(),
                () -> service.sendTransactionRequest(new TransactionRequest.Complete(partitionId, outcome))));
    }
}
