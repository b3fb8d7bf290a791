package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulation.client.ScriptedTransactions;
import io.tierlog.simulation.client.TransactionHistory.Transaction;
import io.tierlog.simulation.client.TransactionalClient;
import io.tierlog.tiering.context.RemoteChain;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** Records with an intact copy that no consumer can read. */
class RemoteReadIssuesTest extends KnownIssueFixture {
    private static final int SEGMENT_COUNT = 20;

    @Test
    @ExpectedFailure("A lost manifest page is not rebuilt from the footers of its intact segments")
    void servesTheSegmentsOfALostManifestPage() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of());
        for (int index = 0; index < SEGMENT_COUNT; index++) {
            produceValue(orders, "value-" + index);
            cluster.flushPartition(orders, index == SEGMENT_COUNT - 1);
        }
        runForSeconds(5);
        eraseBrokers(FIRST_BROKERS);
        RemoteLog remoteLog = getRemoteLog(orders);
        String pageKey = new RemoteChain(cluster.getImage().clusterId(), orders, remoteLog)
                .formatPageKey(remoteLog.pages().getFirst());
        byte[] content = store.getBucket().findObject(pageKey);
        store.getBucket().removeObject(pageKey);
        startBrokers(FIRST_BROKERS);
        cluster.waitUntilHealthy();
        runForSeconds(120);

        Map<Long, String> values = consumeValues(orders);

        store.getBucket().putObject(pageKey, content);
        runForSeconds(60);
        assertThat(consumeValues(orders)).hasSize(SEGMENT_COUNT);
        assertPromise(() -> assertThat(values).hasSize(SEGMENT_COUNT));
    }

    @Test
    @ExpectedFailure("In a store outage, read_committed waits for records below a gap that a follower has on disk")
    void answersAReadCommittedFetchBelowAGapDuringAStoreOutage() {
        ScriptedTransactions transactions = new ScriptedTransactions(cluster, createOffsetsTopic());
        PartitionId orders = createTopic("orders", LAST_BROKERS, Map.of("local.retention.ms", "3600000"));
        TransactionalClient producer = transactions.startProducer(true, Duration.ofMinutes(10));
        Transaction transaction = producer.beginTransaction();
        simulation.await(producer.writeRecord(transaction, orders));
        cluster.flushPartition(orders, false);
        assertThat(produceValue(orders, "discarded")).isOne();
        cluster.flushPartition(orders, false);
        simulation.await(producer.endTransaction(transaction, false));
        runForSeconds(5);
        cluster.flushPartition(orders, false);
        OffsetRange lostOffsets = new OffsetRange(1, 2);
        sendToController(new ControllerRequest.ReportObjectCheck(orders, lostOffsets, true));
        sendToController(new ControllerRequest.DiscardObject(orders, lostOffsets));
        eraseBrokers(List.of(4));
        startBrokers(List.of(4));
        simulation.runUntil(() -> getState(orders).leaderId() == 4);
        cluster.waitUntilHealthy();
        assertThat(cluster.getBroker(4).findLog(orders).getStartOffset()).isEqualTo(3);
        assertThat(cluster.getBroker(5).findLog(orders).getStartOffset()).isZero();
        store.setOutage(true);
        assertThat(fetchFirstBytes(orders, false)).as("read_uncommitted").isPresent();

        Optional<Integer> sizeBytes = fetchFirstBytes(orders, true);

        store.setOutage(false);
        assertThat(fetchFirstBytes(orders, true)).as("after the outage").isPresent();
        assertPromise(() -> assertThat(sizeBytes).as("during the outage").isPresent());
    }

    /** Returns the size of the first response of the leader that has records from offset 0 on. */
    private Optional<Integer> fetchFirstBytes(PartitionId partitionId, boolean readCommitted) {
        var options = new ReadSession.FetchOptions(1, 1 << 20, 2_000, true, "", readCommitted, true, false);
        return retryCall(() -> cluster.connectToLeader(partitionId)
                .callBroker(
                        service -> {
                            CompletableFuture<Integer> result = new CompletableFuture<>();
                            ReadSession session = service.openReadSession("consumer");
                            session.updatePartition(partitionId, 0, -1, -1, 1 << 20);
                            session.fetchRecords(options, reads -> {
                                int sizeBytes = reads.stream()
                                        .mapToInt(read -> read.records().readableBytes())
                                        .sum();
                                reads.forEach(read -> read.records().release());
                                service.getEventLoop().execute(session::close);
                                if (sizeBytes > 0) {
                                    result.complete(sizeBytes);
                                } else {
                                    result.completeExceptionally(new TimeoutException("The response has no records"));
                                }
                            });
                            return result;
                        },
                        Duration.ofSeconds(5)));
    }
}
