package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulatedio.StoreFault;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Open bugs that stop writes although healthy nodes could serve them. */
class AvailabilityIssuesTest extends KnownIssueFixture {
    @Test
    void acceptsWritesAfterARollingRestartWhileTheActiveControllerLacksTheStore() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        disconnectFromStore(cluster.getControllers().getQuorum().getLeader());
        produceValue(orders, "first");
        for (int brokerId : FIRST_BROKERS) {
            cluster.getBroker(brokerId).stopGracefully();
            simulation.runUntil(() -> !getNode(brokerId).isRunning());
            startBrokers(List.of(brokerId));
            cluster.waitUntilHealthy();
        }
        runForSeconds(20);

        Optional<Long> offset = tryProduceBatch(orders, createBatch("second"));
        assertThat(offset).as("acknowledged offset").isPresent();
    }

    @Test
    void acceptsWritesWhileOnlyTheLeaderLacksTheStore() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "first");
        disconnectFromStore(getNode(getState(orders).leaderId()));

        Optional<Long> offset = tryProduceBatch(orders, createBatch("second"));
        assertThat(offset).as("acknowledged offset").isPresent();
    }

    @Test
    void resumesWritesSoonAfterAShortStoreStall() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "first");
        // The timeout of the S3 client for a small object.
        store.setCallTimeout(Duration.ofSeconds(15));
        store.setFaultInjector(_ -> StoreFault.HANG);
        sendBatch(cluster.connectToLeader(orders), orders, createBatch("second"), true);
        runForSeconds(3);
        store.clearFaults();
        long startNanos = simulation.getNowNanos();

        produceValue(orders, "third");

        assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos)).isLessThan(Duration.ofSeconds(5));
    }

    @Test
    @ExpectedFailure("In a store outage, a search by time waits for records that other replicas have on disk")
    void findsATimestampOnARebuiltLeaderDuringAStoreOutage() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of("local.retention.ms", "3600000"));
        produceValue(orders, "first");
        cluster.flushPartition(orders, false);
        eraseBrokers(List.of(1));
        startBrokers(List.of(1));
        cluster.waitUntilHealthy();
        cluster.getBroker(2).stopGracefully();
        cluster.getBroker(3).stopGracefully();
        simulation.runUntil(() -> !getNode(2).isRunning() && !getNode(3).isRunning());
        startBrokers(List.of(2, 3));
        cluster.waitUntilHealthy();
        assertThat(getState(orders).leaderId()).isOne();
        assertThat(cluster.getBroker(1).findLog(orders).getStartOffset()).isOne();
        store.setOutage(true);
        assertThat(cluster.getBroker(2).findLog(orders).getStartOffset()).isZero();

        Supplier<Optional<Long>> search = () -> retryCall(() -> cluster.connectToLeader(orders)
                        .callBroker(service -> service.listOffset(orders, -1, 0, 5_000), Duration.ofSeconds(10)))
                .map(result -> result.offset());

        Optional<Long> offset = search.get();

        store.setOutage(false);
        assertThat(search.get()).contains(0L);
        assertPromise(
                () -> assertThat(offset).as("the offset during the outage").contains(0L));
    }

    @Test
    @ExpectedFailure("A broker with a blocked shard is not fenced in time while most other brokers are slow too")
    void replacesABlockedLeaderWithinTwoSecondsWhileMostBrokersAreSlow() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of());
        produceValue(orders, "first");
        assertThat(getState(orders).leaderId()).isOne();

        List.of(1, 4, 5, 6).forEach(brokerId -> getNode(brokerId).setBlockedLoops(name -> name.startsWith("shard-")));
        runForSeconds(3);

        assertPromise(() -> assertThat(getState(orders).leaderId()).isIn(2, 3));
    }

    @Test
    void replacesABlockedLeaderWithinTwoSecondsDuringALargeMetadataChange() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(orders, "first");
        assertThat(getState(orders).leaderId()).isOne();

        getNode(1).setBlockedLoops(name -> name.startsWith("shard-"));
        cluster.sendToController(new ControllerRequest.CreateTopic(
                "large", -1, -1, Collections.nCopies(6_000, List.of(6)), new TreeMap<>(LOCAL_ACK), false));
        runForSeconds(2);

        assertThat(cluster.getImage().getTopic("large")).isNotNull();
        assertThat(getState(orders).leaderId()).isIn(2, 3);
    }

    @Test
    @ExpectedFailure(
            "A large metadata change delays the fencing of a broker whose shard blocks after it has reached the change")
    void replacesALeaderWithinTwoSecondsThatBlocksRightAfterALargeMetadataChange() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(orders, "first");
        assertThat(getState(orders).leaderId()).isOne();
        cluster.sendToController(new ControllerRequest.CreateTopic(
                "large", -1, -1, Collections.nCopies(6_000, List.of(6)), new TreeMap<>(LOCAL_ACK), false));
        simulation.runFor(Duration.ofMillis(100));

        getNode(1).setBlockedLoops(name -> name.startsWith("shard-"));
        runForSeconds(2);

        assertPromise(() -> assertThat(getState(orders).leaderId()).isIn(2, 3));
    }
}
