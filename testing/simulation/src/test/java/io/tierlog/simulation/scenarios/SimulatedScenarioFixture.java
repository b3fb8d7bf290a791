package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.broker.write.AppendCallback;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.simulatedio.SimulatedNetwork;
import io.tierlog.simulatedio.SimulatedObjectStore;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.simulation.client.InvariantChecker;
import io.tierlog.simulation.client.PartitionHistory;
import io.tierlog.simulation.client.SimulatedConsumer;
import io.tierlog.simulation.client.SimulatedProducer;
import io.tierlog.simulation.client.TestRecords;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import io.tierlog.storage.LocalLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepetitionInfo;

/** One partition with three replicas on simulated brokers, under the invariant checker. Each repetition of a test is one seed. */
abstract class SimulatedScenarioFixture {
    static final int SEED_COUNT = 20;

    SimulatedCluster cluster;
    Simulation simulation;
    SimulatedNetwork network;
    SimulatedObjectStore store;
    InvariantChecker checker;
    PartitionId partitionId;
    PartitionHistory history;
    SimulatedProducer producer;

    /** The replicas in the roles that they have after {@link #startCluster}. */
    SimulatedBroker leader;

    /** Lets followers answer {@link #startFetch} unless it is empty. */
    String clientRack = "";

    SimulatedBroker firstFollower;
    SimulatedBroker secondFollower;

    @BeforeEach
    void createCluster(RepetitionInfo repetition) {
        cluster = new SimulatedCluster(repetition.getCurrentRepetition(), getBrokerCount());
        simulation = cluster.getSimulation();
        network = simulation.getNetwork();
        store = simulation.getObjectStore();
        checker = new InvariantChecker(cluster);
        cluster.getControllers().setRemoteAckDefault(!needsLocalAcknowledgements());
    }

    /** Returns whether the scenarios need records that are acknowledged before the bucket has them. */
    boolean needsLocalAcknowledgements() {
        return false;
    }

    int getBrokerCount() {
        return 3;
    }

    Map<String, String> getTopicSettings() {
        return Map.of("segment.bytes", "65536", "local.retention.ms", "1");
    }

    void startCluster() {
        cluster.startAllNodes();
        cluster.waitUntilHealthy();
        partitionId = cluster.createTopic("events", 1, getTopicSettings()).getFirst();
        history = checker.getHistory(partitionId);
        producer = new SimulatedProducer(cluster, history, true);
        producer.produceBatches(5);
        simulation.runFor(Duration.ofSeconds(1));
        cluster.waitUntilHealthy();
        leader = cluster.getBroker(getState().leaderId());
        List<SimulatedBroker> followers =
                listReplicas().stream().filter(broker -> !broker.equals(leader)).toList();
        firstFollower = followers.getFirst();
        secondFollower = followers.getLast();
    }

    List<SimulatedBroker> listReplicas() {
        return getState().replicas().stream().sorted().map(cluster::getBroker).toList();
    }

    PartitionState getState() {
        return cluster.getPartition(partitionId).state();
    }

    RemoteLog getRemoteLog() {
        return cluster.getPartition(partitionId).remoteLog();
    }

    /** Returns the remote log as {@code broker} knows it. */
    RemoteLog getRemoteLog(SimulatedBroker broker) {
        return broker.findReadyBroker()
                .getLogServices()
                .getFirst()
                .getImage()
                .getPartition(partitionId)
                .remoteLog();
    }

    LocalLog getLog(SimulatedBroker broker) {
        return Objects.requireNonNull(broker.findLog(partitionId));
    }

    long getSyncedOffset(SimulatedBroker broker) {
        LocalLog log = broker.findLog(partitionId);
        return log == null ? -1 : log.getSyncedPosition().endOffset();
    }

    boolean isIsrMember(SimulatedBroker broker) {
        return getState().isr().contains(broker.getBrokerId());
    }

    void restartBroker(SimulatedBroker broker) {
        broker.startBroker();
        simulation.runUntil(() -> broker.findReadyBroker() != null);
    }

    /** Keeps the broker from syncing anything, while it still answers its peers and the controller. */
    static void stallWal(SimulatedBroker broker) {
        broker.getNode().stallWorkers(name -> name.startsWith("wal-"));
    }

    /** Runs for {@code duration}, and fails with {@code description} if {@code condition} holds after any event. */
    void assertNever(String description, Duration duration, BooleanSupplier condition) {
        assertThat(simulation.tryRunUntil(condition, duration))
                .as("%s; state=%s", description, getState())
                .isFalse();
    }

    /** Ends the faults, writes once more, and reads every record: from local files if they remain, and then from the store. */
    void verifyHistory() {
        network.healAll();
        store.clearFaults();
        cluster.getControllers().clearFaults();
        cluster.startAllNodes();
        cluster.waitUntilHealthy();
        new SimulatedProducer(cluster, history, true).produceBatches(1);
        readHistory();
        cluster.flushPartition(partitionId, false);
        simulation.runUntil(() -> listReplicas().stream()
                .allMatch(broker ->
                        getLog(broker).getStartOffset() == getRemoteLog().endOffset()));
        readHistory();
    }

    void readHistory() {
        SimulatedConsumer consumer = new SimulatedConsumer(cluster, checker, "audit", List.of(partitionId));
        consumer.startConsuming();
        simulation.runUntil(consumer::hasReadEverything);
        consumer.stopConsuming();
    }

    CompletableFuture<List<ReadSession.PartitionRead>> startFetch(String clientKey, long offset, Duration maxWait) {
        return startFetch(clientKey, offset, maxWait, 1 << 20);
    }

    CompletableFuture<List<ReadSession.PartitionRead>> startFetch(
            String clientKey, long offset, Duration maxWait, int maxBytes) {
        return startFetch(getState().leaderId(), clientKey, offset, maxWait, maxBytes);
    }

    CompletableFuture<List<ReadSession.PartitionRead>> startFetch(
            int brokerId, String clientKey, long offset, Duration maxWait, int maxBytes) {
        return cluster.connectToBroker(brokerId)
                .callBroker(
                        service -> {
                            CompletableFuture<List<ReadSession.PartitionRead>> reads = new CompletableFuture<>();
                            ReadSession session = service.openReadSession(clientKey);
                            session.updatePartition(partitionId, offset, -1, -1, maxBytes);
                            session.fetchRecords(
                                    new ReadSession.FetchOptions(
                                            1, 1 << 20, (int) maxWait.toMillis(), !clientRack.isEmpty(), clientRack),
                                    result -> {
                                        session.close();
                                        reads.complete(result);
                                    });
                            return reads;
                        },
                        maxWait.plusSeconds(5));
    }

    /** Makes the store refuse tail objects, but not seals, and writes records that only the disks then have. Returns their first offset. */
    long produceWithoutTailObjects() {
        simulation.runFor(Duration.ofSeconds(2));
        long startOffset = checker.getCommits(partitionId).getEndOffset();
        store.setFaultInjector(call ->
                call.operation() == StoreCall.Operation.PUT && call.key().startsWith("tail/") && call.sizeBytes() > 0
                        ? StoreFault.UNAVAILABLE
                        : StoreFault.NONE);
        producer.produceBatches(10);
        return startOffset;
    }

    Errors appendRecord(long producerId, int sequence, long recordId) {
        byte[] batch = TestRecords.createBatch(producerId, sequence, recordId, 1, new SplittableRandom(recordId));
        return simulation.await(cluster.connectToBroker(getState().leaderId())
                .callBroker(
                        service -> {
                            CompletableFuture<Errors> result = new CompletableFuture<>();
                            service.appendBatch(
                                    partitionId, -1, Unpooled.copiedBuffer(batch), true, 1000, new AppendCallback() {
                                        @Override
                                        public void onAppended(
                                                long baseOffset,
                                                long logAppendTimeMs,
                                                long logStartOffset,
                                                int throttleTimeMs) {
                                            history.observeRecord(baseOffset, recordId);
                                            result.complete(Errors.NONE);
                                        }

                                        @Override
                                        public void onFailed(RequestException failure) {
                                            result.complete(failure.getError());
                                        }
                                    });
                            return result;
                        },
                        Duration.ofSeconds(2)));
    }
}
