package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.TailStream;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.TailKey;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.simulatedio.StoreFault;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Writes that wait for more store calls, or for longer ones, than they need. */
class StoreCallIssuesTest extends KnownIssueFixture {
    @Test
    void sealsAStreamSoonAlthoughOnePutGetsNoResponse() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "first");
        store.setCallTimeout(Duration.ofSeconds(15));
        AtomicInteger sealCount = new AtomicInteger();
        store.setFaultInjector(call -> TailKey.parseKey(call.key()) != null
                        && call.nodeName().startsWith("controller")
                        && call.operation() == StoreCall.Operation.PUT
                        && sealCount.getAndIncrement() == 0
                ? StoreFault.HANG
                : StoreFault.NONE);

        killBrokers(List.of(1));
        simulation.runUntil(() -> sealCount.get() > 0);
        runForSeconds(3);

        assertThat(cluster.getImage().tail().streams().values())
                .filteredOn(stream -> stream.brokerId() == 1)
                .isNotEmpty()
                .allMatch(TailStream::hasSeal);
    }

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
}
