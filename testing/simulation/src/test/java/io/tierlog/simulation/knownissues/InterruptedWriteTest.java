package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierlog.broker.write.AppendCallback;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that are in progress at a graceful stop, or that wait for a snapshot or in a backlog. */
class InterruptedWriteTest extends KnownIssueFixture {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void storesExactlyTheAcknowledgedRecordsDuringAGracefulStop(boolean waitsForIsr) {
        store.setLatency(Duration.ofMillis(30), Duration.ofMillis(30));
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        var connection = cluster.connectToLeader(orders);
        Map<String, CompletableFuture<Long>> writes = new LinkedHashMap<>();

        for (int index = 0; index < 400; index++) {
            if (index == 200) {
                cluster.getBroker(1).stopGracefully();
            }
            writes.put("value-" + index, sendBatch(connection, orders, createBatch("value-" + index), waitsForIsr));
            simulation.runFor(Duration.ofNanos(500_000));
        }
        runForSeconds(10);

        List<String> acknowledgedValues = new ArrayList<>(writes.keySet());
        acknowledgedValues.removeIf(value -> writes.get(value).isCompletedExceptionally());
        assertThat(acknowledgedValues).hasSizeGreaterThan(100);
        assertThat(getState(orders).leaderId()).isNotEqualTo(1);
        assertThat(consumeValues(orders).values()).containsExactlyElementsOf(acknowledgedValues);
    }

    @Test
    void refusesWritesToATopicThatWasCreatedDuringAStoreOutage() {
        produceValue(createTopic("earlier", FIRST_BROKERS, REMOTE_ACK), "first");
        runForSeconds(5);
        refuseStoreCalls(_ -> true);
        cluster.sendToController(new ControllerRequest.CreateTopic(
                "orders", -1, -1, List.of(FIRST_BROKERS), new TreeMap<>(REMOTE_ACK), false));
        runForSeconds(1);
        PartitionId orders =
                new PartitionId(cluster.getImage().getTopic("orders").topicId(), 0);

        CompletableFuture<Long> write = sendWithLongTimeout(orders, "first");
        runForSeconds(7);
        assertThat(write).isCompletedExceptionally();
        CompletableFuture<Long> retry = sendWithLongTimeout(orders, "first");
        runForSeconds(1);
        assertThat(retry).isCompletedExceptionally();

        store.clearFaults();
        assertThat(produceValue(orders, "second")).isEqualTo(1);
    }

    @Test
    void storesTheFirstRecordOfANewTopicOnceOnASlowStore() {
        produceValue(createTopic("earlier", FIRST_BROKERS, REMOTE_ACK), "first");
        runForSeconds(5);
        store.setLatency(Duration.ofSeconds(1), Duration.ofSeconds(1));
        cluster.sendToController(new ControllerRequest.CreateTopic(
                "orders", -1, -1, List.of(FIRST_BROKERS), new TreeMap<>(REMOTE_ACK), false));
        simulation.runUntil(() -> cluster.getImage().getTopic("orders") != null);
        PartitionId orders =
                new PartitionId(cluster.getImage().getTopic("orders").topicId(), 0);

        assertThat(retryCall(() -> sendWithLongTimeout(orders, "first"))).isPresent();

        Map<Long, String> values = consumeValues(orders);
        assertThat(values).containsValue("first");
        assertThat(values).hasSize(1);
    }

    @Test
    void refusesOnlyNewBatchesWhileASnapshotTakesLongWithoutAnError() {
        produceValue(createTopic("earlier", FIRST_BROKERS, REMOTE_ACK), "first");
        runForSeconds(5);
        store.setLatency(Duration.ofSeconds(6), Duration.ofSeconds(6));
        cluster.sendToController(new ControllerRequest.CreateTopic(
                "orders", -1, -1, List.of(FIRST_BROKERS), new TreeMap<>(REMOTE_ACK), false));
        runForSeconds(1);
        PartitionId orders =
                new PartitionId(cluster.getImage().getTopic("orders").topicId(), 0);

        CompletableFuture<Long> first = sendWithLongTimeout(orders, "first");
        runForSeconds(10);
        CompletableFuture<Long> second = sendWithLongTimeout(orders, "second");
        runForSeconds(11);
        CompletableFuture<Long> third = sendWithLongTimeout(orders, "third");
        store.setLatency(Duration.ofMillis(30), Duration.ofMillis(30));
        runForSeconds(8);

        assertThat(first).isCompletedWithValue(0L);
        assertThat(second).isCompletedWithValue(1L);
        assertThat(third).isCompletedExceptionally();
        assertThat(produceValue(orders, "fourth")).isEqualTo(2);
    }

    @Test
    void refusesRetriesUntilTheSegmentUploadsHaveStoredAnExpiredBacklog() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        store.setLatency(Duration.ofSeconds(1), Duration.ofSeconds(1));
        store.setCallTimeout(Duration.ofMinutes(1));
        store.holdCalls(call -> call.key().startsWith("data/"));
        List<CompletableFuture<Long>> writes = IntStream.range(0, 2500)
                .mapToObj(index -> sendWithLongTimeout(orders, "value-" + index))
                .toList();
        runForSeconds(35);
        assertThat(writes.getLast()).isCompletedExceptionally();

        CompletableFuture<Long> retry = sendWithLongTimeout(orders, "retry");
        runForSeconds(1);

        assertThat(retry).isCompletedExceptionally();
        store.setLatency(Duration.ofMillis(1), Duration.ofMillis(1));
        store.releaseCalls();
        assertThat(produceValue(orders, "last")).isEqualTo(writes.size());
    }

    @Test
    void acknowledgesWritesThatExceedOneTailObjectWithoutAPause() {
        List<PartitionId> partitionIds = IntStream.range(0, 8)
                .mapToObj(index -> createTopic("orders-" + index, FIRST_BROKERS, REMOTE_ACK))
                .toList();
        store.setLatency(Duration.ofMillis(30), Duration.ofMillis(30));

        List<CompletableFuture<Long>> writes = partitionIds.stream()
                .map(partitionId -> sendWithLongTimeout(partitionId, "x".repeat(1500)))
                .toList();
        simulation.runFor(Duration.ofMillis(400));

        assertThat(writes).allSatisfy(write -> assertThat(write).isCompletedWithValue(0L));
    }

    private CompletableFuture<Long> sendWithLongTimeout(PartitionId partitionId, String value) {
        return cluster.connectToLeader(partitionId)
                .callBroker(
                        service -> {
                            CompletableFuture<Long> result = new CompletableFuture<>();
                            service.appendBatch(
                                    partitionId,
                                    -1,
                                    Unpooled.copiedBuffer(createBatch(value).buffer()),
                                    true,
                                    30_000,
                                    AppendCallback.completeFuture(result));
                            return result;
                        },
                        Duration.ofMinutes(1));
    }
}
