package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.TailStream;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.StoreFault;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes with {@code remote.ack.enable} continue whenever some nodes can serve them. */
class RemoteAvailabilityTest extends KnownIssueFixture {
    private PartitionId orders;

    @BeforeEach
    void createOrders() {
        store.setLatency(Duration.ofMillis(30), Duration.ofMillis(30));
        // The timeout of the S3 client for a small object.
        store.setCallTimeout(Duration.ofSeconds(15));
        orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "first");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 6, 11, 14, 16, 19, 40})
    void resumesWritesWithinThreeSecondsAfterAStall(int stallSeconds) {
        store.setFaultInjector(_ -> StoreFault.HANG);
        sendBatch(cluster.connectToLeader(orders), orders, createBatch("second"), true);
        runForSeconds(stallSeconds);
        store.clearFaults();

        assertThat(measureWrite()).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void resumesWritesAfterAStallOfTheConditionalWriteCheck() {
        store.setFaultInjector(call -> call.key().endsWith("probe") ? StoreFault.HANG : StoreFault.NONE);
        orders = createTopic("invoices", LAST_BROKERS, REMOTE_ACK);
        store.clearFaults();

        assertThat(measureWrite()).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void keepsWritingWithoutAQuorumAfterAnotherPartitionHasRequestedSeals() {
        createTopic("single", List.of(4), REMOTE_ACK);
        killBrokers(List.of(4));
        runForSeconds(1);
        cluster.getBroker(4).startBroker();
        simulation.runUntil(() -> cluster.getImage().tail().streams().values().stream()
                .anyMatch(stream -> stream.brokerId() == 1 && stream.status() != TailStream.Status.OPEN));
        simulation.runFor(Duration.ofMillis(50));
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);

        assertThat(tryProduceBatch(orders, createBatch("second"))).contains(1L);
    }

    /** Large tail objects on a slow store would delay the acknowledgements of the broker's other partitions. */
    @Test
    void leavesABacklogToSlowSegmentUploadsWhileThereIsAQuorum() {
        writeBacklog();
        store.clearFaults();
        store.holdCalls(call -> call.key().endsWith(".segment"));

        runForSeconds(10);

        assertThat(store.getBucket().getKeys().stream()
                        .filter(key -> key.startsWith("tail/"))
                        .count())
                .as("tail objects")
                .isLessThan(10);
    }

    /** Each segment costs round trips, so a segment per write can be uploaded more slowly than it is written. */
    @Test
    void closesNoFurtherSegmentWhileABacklogIsUploaded() {
        writeBacklog();
        store.clearFaults();
        store.holdCalls(call -> call.key().endsWith(".segment"));
        runForSeconds(10);
        int segmentCount = countLeaderSegments();

        for (int index = 0; index < 20; index++) {
            simulation.await(sendBatch(cluster.connectToLeader(orders), orders, createBatch("small"), false));
            runForSeconds(1);
        }

        assertThat(countLeaderSegments()).as("segments").isLessThanOrEqualTo(segmentCount + 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsWritingWithoutAQuorumAfterABurstThatTheStoreCouldNotTake(boolean controllersHang) {
        cluster.getControllers().getNodes().forEach(controllersHang ? SimulatedNode::pause : SimulatedNode::crash);
        writeBacklog();
        store.clearFaults();

        assertThat(tryProduceBatch(orders, createBatch("last"))).isPresent();
        assertThat(consumeValues(orders)).containsValue("last").hasSizeGreaterThan(201);
    }

    @Test
    void acknowledgesWithinTwoSecondsAfterTheLeaderHangs() {
        long startNanos = simulation.getNowNanos();
        getNode(1).pause();
        simulation.runUntil(() -> getState(orders).leaderId() != 1);
        int leaderId = getState(orders).leaderId();

        assertThat(retryCall(() -> sendBatch(cluster.connectToBroker(leaderId), orders, createBatch("second"), true)))
                .contains(1L);
        assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos)).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void acknowledgesWithinTwoSecondsAfterTheLeaderIsKilledWhileASnapshotIsDue() {
        killBrokers(List.of(4));
        runForSeconds(1);
        startBrokers(List.of(4));
        killBrokers(List.of(1));

        assertThat(measureWrite()).isLessThan(Duration.ofSeconds(2));
    }

    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "HANG"})
    void movesNoLeaderWhileTheStoreIsDownForEveryNode(StoreFault fault) {
        int leaderEpoch = getState(orders).leaderEpoch();
        SimulatedNode controller = cluster.getControllers().getQuorum().getLeader();
        long term = cluster.getImage().position().term();
        for (int outageSeconds : List.of(7, 12, 30, 61)) {
            store.setFaultInjector(_ -> fault);
            sendBatch(cluster.connectToLeader(orders), orders, createBatch("second"), true);
            runForSeconds(outageSeconds);
            store.clearFaults();
            produceValue(orders, "third");
            runForSeconds(20);
        }

        assertThat(getState(orders).leaderEpoch()).isEqualTo(leaderEpoch);
        assertThat(cluster.getControllers().getQuorum().getLeader()).isSameAs(controller);
        assertThat(cluster.getImage().position().term()).isEqualTo(term);
    }

    @ParameterizedTest
    @EnumSource(names = {"ACCESS_DENIED", "HANG"})
    void movesTheLeadershipToTheOnlyReplicaWithTheStoreUntilTheOthersHaveIt(StoreFault fault) {
        List<String> nodeNames = List.of(getNode(1).getName(), getNode(2).getName());
        store.setFaultInjector(call -> nodeNames.contains(call.nodeName()) ? fault : StoreFault.NONE);

        assertThat(measureWrite()).isLessThan(Duration.ofSeconds(20));
        int leaderEpoch = getState(orders).leaderEpoch();
        runForSeconds(60);
        assertThat(getState(orders).leaderId()).isEqualTo(3);
        assertThat(getState(orders).leaderEpoch()).isEqualTo(leaderEpoch);

        store.clearFaults();
        simulation.runUntil(() -> getState(orders).leaderId() == 1);
        assertThat(measureWrite()).isLessThan(Duration.ofSeconds(2));
    }

    @ParameterizedTest
    @EnumSource(names = {"ACCESS_DENIED", "HANG"})
    void activatesTheOnlyControllerThatCanWriteToTheStore(StoreFault fault) {
        List<SimulatedNode> controllers = cluster.getControllers().getNodes();
        SimulatedNode connected = controllers.stream()
                .filter(node ->
                        !node.equals(cluster.getControllers().getQuorum().getLeader()))
                .findFirst()
                .orElseThrow();
        store.setFaultInjector(call -> controllers.stream()
                        .noneMatch(node ->
                                !node.equals(connected) && node.getName().equals(call.nodeName()))
                ? StoreFault.NONE
                : fault);
        killBrokers(List.of(4));
        startBrokers(List.of(4));

        runForSeconds(300);

        assertThat(cluster.getControllers().getQuorum().getLeader()).isSameAs(connected);
        orders = createTopic("invoices", LAST_BROKERS, REMOTE_ACK);
        assertThat(measureWrite()).isLessThan(Duration.ofSeconds(2));
    }

    /** Starts a store outage, and writes more than the tail cache and two tail objects hold. */
    private void writeBacklog() {
        store.setOutage(true);
        for (int index = 0; index < 200; index++) {
            simulation.await(
                    sendBatch(cluster.connectToLeader(orders), orders, createBatch(createRandomValue(index)), false));
        }
    }

    private int countLeaderSegments() {
        return cluster.getBroker(getState(orders).leaderId())
                .findLog(orders)
                .getSegments()
                .size();
    }

    private static String createRandomValue(int seed) {
        byte[] bytes = new byte[750];
        new Random(seed).nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }

    private Duration measureWrite() {
        long startNanos = simulation.getNowNanos();
        produceValue(orders, "measured");
        return Duration.ofNanos(simulation.getNowNanos() - startNanos);
    }
}
