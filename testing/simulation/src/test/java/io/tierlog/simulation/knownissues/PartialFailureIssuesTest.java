package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.StoreCall;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Failures of broker 1 that its own checks notice late or never. */
class PartialFailureIssuesTest extends KnownIssueFixture {
    @Test
    void acknowledgesNoRecordIntoADeletedTopicWithoutPauses() {
        assertThat(writeAfterADeletion(Duration.ZERO)).isEmpty();
    }

    @Test
    void acknowledgesNoRecordIntoADeletedTopicAfterShortPauses() {
        assertThat(writeAfterADeletion(Duration.ofMillis(600))).isEmpty();
    }

    @Test
    @ExpectedFailure("The store probe is an empty object, so a leader that can send no records keeps its partitions")
    void acceptsWritesWhileTheLeaderCanUploadOnlyEmptyObjects() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "first");
        refuseStoreCalls(call -> call.nodeName().equals(getNode(1).getName())
                && call.operation() == StoreCall.Operation.PUT
                && call.sizeBytes() > 0);

        Optional<Long> offset = tryProduceBatch(orders, createBatch("second"));

        assertPromise(() -> assertThat(offset).as("acknowledged offset").isPresent());
    }

    /** Broker 1, the only replica, is cut off from the controllers, and runs for 50 ms between its pauses. */
    private Optional<Long> writeAfterADeletion(Duration pauseDuration) {
        PartitionId orders = createTopic("orders", List.of(1), LOCAL_ACK);
        produceValue(orders, "first");
        disconnectFromControllers(List.of(1));
        CompletableFuture<?> deletion = cluster.getBroker(2)
                .findReadyBroker()
                .getControllerClient()
                .sendRequest(new ControllerRequest.DeleteTopic(orders.topicId()));
        SimulatedNode node = getNode(1);
        for (int pauseCount = 0; !deletion.isDone(); pauseCount++) {
            assertThat(pauseCount).isLessThan(1_000);
            node.pause();
            simulation.runFor(pauseDuration);
            node.resume();
            simulation.runFor(Duration.ofMillis(50));
        }
        assertThat(deletion).isCompleted();
        return awaitResult(sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), true));
    }
}
