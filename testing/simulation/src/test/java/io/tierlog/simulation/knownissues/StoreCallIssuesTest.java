package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.simulatedio.StoreFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writes and recoveries that wait for more store calls, or for longer ones, than they need. */
class StoreCallIssuesTest extends KnownIssueFixture {
    private static final int TOPIC_COUNT = 10;
    private static final int RECORD_COUNT = 3;

    @Test
    @ExpectedFailure("The controller does not hedge a snapshot, so a new topic waits for the timeout of a stalled PUT")
    void acceptsWritesToANewTopicSoonAfterAShortStoreStall() {
        produceValue(createTopic("earlier", FIRST_BROKERS, REMOTE_ACK), "first");
        runForSeconds(5);
        // The timeout of the S3 client for a small object.
        store.setCallTimeout(Duration.ofSeconds(15));
        store.setFaultInjector(_ -> StoreFault.HANG);
        cluster.sendToController(new ControllerRequest.CreateTopic(
                "orders", -1, -1, List.of(FIRST_BROKERS), new TreeMap<>(REMOTE_ACK), false));
        runForSeconds(3);
        store.clearFaults();
        long startNanos = simulation.getNowNanos();

        produceValue(new PartitionId(cluster.getImage().getTopic("orders").topicId(), 0), "first");

        Duration writeDuration = Duration.ofNanos(simulation.getNowNanos() - startNanos);
        assertPromise(() -> assertThat(writeDuration).isLessThan(Duration.ofSeconds(5)));
    }

    @Test
    @ExpectedFailure("A recovery reads each partition's section of a tail object with its own GET")
    void readsATailObjectLessOftenThanItHasPartitions() {
        List<PartitionId> partitionIds = IntStream.range(0, TOPIC_COUNT)
                .mapToObj(index -> createTopic("topic-" + index, List.of(1), LOCAL_ACK))
                .toList();
        for (int index = 0; index < RECORD_COUNT; index++) {
            partitionIds.forEach(partitionId -> produceValue(partitionId, "value"));
            runForSeconds(3);
        }
        eraseBrokers(List.of(1));
        startBrokers(List.of(1));
        runForSeconds(15);
        List<String> readKeys = new ArrayList<>();
        store.addCallListener(call -> {
            if (call.operation() == StoreCall.Operation.GET && call.key().startsWith("tail/")) {
                readKeys.add(call.key());
            }
        });

        partitionIds.forEach(
                partitionId -> cluster.sendToController(new ControllerRequest.RecoverPartition(partitionId)));
        cluster.waitUntilHealthy();

        partitionIds.forEach(
                partitionId -> assertThat(consumeValues(partitionId)).hasSize(RECORD_COUNT));
        assertPromise(() -> assertThat(readKeys).hasSizeLessThan(TOPIC_COUNT * RECORD_COUNT));
    }
}
