package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.simulation.fault.DeletionChanges;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.RepeatedTest;

/** A segment PUT takes effect long after it has failed. */
class LatePutScenariosTest extends SimulatedScenarioFixture {
    private static final Duration PUT_DELAY = Duration.ofSeconds(45);

    @RepeatedTest(3)
    void deletesAPurgedSegmentThatALatePutHasRestored() {
        String key = purgeAfterAFailedPut(StoreFault.APPLY_LATE);
        simulation.runFor(Duration.ofMinutes(5));

        assertDeleted(key);
    }

    @RepeatedTest(3)
    void deletesAPurgedSegmentThatAFailedPutHasRestored() {
        String key = purgeAfterAFailedPut(StoreFault.UNAVAILABLE);
        store.getBucket().putObject(key, new byte[1]);
        simulation.runFor(Duration.ofMinutes(5));

        assertDeleted(key);
    }

    /** Returns the key of the PUT with {@code fault}, once the bucket lacks it after a purge. */
    private String purgeAfterAFailedPut(StoreFault fault) {
        startCluster();
        store.setLateApplyDelay(PUT_DELAY, PUT_DELAY);
        AtomicReference<String> lateKey = new AtomicReference<>();
        cluster.flushPartition(partitionId, false);
        store.setFaultInjector(call -> call.operation() == StoreCall.Operation.PUT
                        && call.key().endsWith(".segment")
                        && lateKey.compareAndSet(null, call.key())
                ? fault
                : StoreFault.NONE);
        // A large batch makes a multipart upload instead.
        while (lateKey.get() == null) {
            producer.produceBatches(1);
            cluster.flushPartition(partitionId, false);
        }

        simulation.await(cluster.sendToController(new ControllerRequest.DeleteTopic(partitionId.topicId())));
        simulation.await(DeletionChanges.sendPurge(cluster, partitionId.topicId()));
        simulation.runUntil(() -> store.getBucket().findObject(lateKey.get()) == null);
        return lateKey.get();
    }

    private void assertDeleted(String key) {
        assertThat(store.getBucket().findObject(key) == null)
                .as("key=%s is deleted", key)
                .isTrue();
    }
}
