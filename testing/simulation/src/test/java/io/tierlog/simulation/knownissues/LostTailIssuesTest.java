package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.coordinator.state.CommitSender;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulation.cluster.ClientConnection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs that lose acknowledged writes when several disks are lost, old or damaged. */
class LostTailIssuesTest extends KnownIssueFixture {
    private static final String VALUE = "acknowledged";
    private static final List<Integer> MAJORITY_IDS = List.of(1, 2, 4, 5, 6);

    @Test
    void keepsAnAcknowledgedRecordAfterTheLossOfEveryDisk() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of());
        produceValue(orders, "first");
        runForSeconds(3);
        store.setOutage(true);
        Optional<Long> offset = tryProduceBatch(orders, createBatch(VALUE));
        eraseBrokers(FIRST_BROKERS);
        recoverPartitions();

        Map<Long, String> values = consumeValues(orders);
        assertThat(values).containsValue("first");
        offset.ifPresent(acknowledged -> assertThat(values).containsEntry(acknowledged, VALUE));
    }

    @Test
    void keepsAnOffsetCommitAsDurablyAsARecord() {
        createOffsetsTopic();
        createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        assertThat(commitOffset("billing", 1)).isTrue();
        runForSeconds(3);
        store.setOutage(true);
        long acknowledgedOffset = commitOffset("billing", 2) ? 2 : 1;
        eraseBrokers(FIRST_BROKERS);
        recoverPartitions();

        long offset = fetchCommittedOffset("billing");
        assertThat(offset).isGreaterThanOrEqualTo(acknowledgedOffset);
    }

    /** A repeated DeleteGroups reports the deletion by GROUP_ID_NOT_FOUND. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsADeletionOfOffsetsAsDurablyAsARecord(boolean deletesGroup) {
        createOffsetsTopic();
        createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        assertThat(commitOffset("billing", 1)).isTrue();
        store.setOutage(true);

        assertThat(deleteOffsets("billing", deletesGroup)).isFalse();
        store.clearFaults();
        assertThat(deleteOffsets("billing", deletesGroup)).isTrue();
        eraseBrokers(FIRST_BROKERS);
        recoverPartitions();

        assertThat(fetchCommittedOffset("billing")).isEqualTo(-1);
    }

    private boolean deleteOffsets(String groupId, boolean deletesGroup) {
        CommitSender sender = new CommitSender("admin", null, Long.MAX_VALUE);
        var topic = new OffsetDeleteRequestTopic()
                .setName("orders")
                .setPartitions(List.of(new OffsetDeleteRequestPartition()));
        return callCoordinator(coordinator -> (deletesGroup
                                ? coordinator.deleteGroup(groupId, sender)
                                : coordinator.deleteOffsets(groupId, List.of(topic), sender))
                        .handle((_, failure) -> {
                            if (failure instanceof RequestException refusal
                                    && refusal.getError() != Errors.GROUP_ID_NOT_FOUND) {
                                throw refusal;
                            }
                            return true;
                        }))
                .isPresent();
    }

    @Test
    @ExpectedFailure(
            "During a store outage, old disks are elected although they lack what was committed without a quorum")
    void reusesNoOffsetAfterEveryDiskIsRolledBack() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        rollBackDisksAfter(orders, () -> produceValue(orders, VALUE));

        Map<Long, String> values = resumeWrites(orders);
        assertPromise(() -> assertThat(values).containsEntry(1L, VALUE));
    }

    @Test
    void keepsARemotelyAcknowledgedRecordAfterTheSettingIsSwitchedOff() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        rollBackDisksAfter(orders, () -> produceValue(orders, VALUE));
        assertThat(getState(orders).hasWritableLeader()).isFalse();
        changeSettings(orders, LOCAL_ACK);
        runForSeconds(15);

        Map<Long, String> values = resumeWrites(orders);
        assertThat(values).containsEntry(1L, VALUE);
    }

    @Test
    void electsWithoutTheStoreOnceTheStreamsFromBeforeASwitchOffAreSealed() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "first");
        changeSettings(orders, LOCAL_ACK);
        runForSeconds(10);
        store.setOutage(true);
        killBrokers(FIRST_BROKERS);
        runForSeconds(1);
        startBrokers(FIRST_BROKERS);

        assertThat(tryProduceBatch(orders, createBatch(VALUE))).contains(1L);
    }

    @Test
    void decidesOtherRequestsWhileManyReplicasRepeatTheirReports() {
        sendToController(new ControllerRequest.CreateTopic(
                "positions", -1, -1, Collections.nCopies(400, FIRST_BROKERS), new TreeMap<>(REMOTE_ACK), false));
        cluster.waitUntilHealthy();
        runForSeconds(3);
        killBrokers(FIRST_BROKERS);
        store.setOutage(true);
        runForSeconds(2);
        startBrokers(FIRST_BROKERS);
        runForSeconds(10);

        CompletableFuture<?> barrier = cluster.sendToController(new ControllerRequest.ReadBarrier());
        runForSeconds(1);

        assertThat(barrier).isCompleted();
    }

    @Test
    void waitsForTheSealsOfASlowStore() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        Duration latency = Duration.ofMillis(1_200);
        rollBackDisksAfter(orders, () -> produceValue(orders, VALUE), () -> store.setLatency(latency, latency));
        store.setLatency(Duration.ofMillis(10), Duration.ofMillis(20));

        assertThat(resumeWrites(orders)).containsEntry(1L, VALUE);
    }

    @Test
    void reusesNoOffsetThatAConsumerHasRead() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        Map<Long, String> observed = new TreeMap<>();
        rollBackDisksAfter(orders, () -> {
            store.setOutage(true);
            sendBatch(cluster.connectToBroker(1), orders, createBatch("read"), true);
            observed.putAll(consumeValues(orders));
        });

        Map<Long, String> values = resumeWrites(orders);
        values.keySet().retainAll(observed.keySet());
        assertThat(observed).containsAllEntriesOf(values);
    }

    @Test
    @ExpectedFailure(
            "Without remote.ack.enable, damage to the last WAL frame passes as a torn write, and its replica is elected alone")
    void reusesNoOffsetAfterDamageToTheLastWalFrame() throws IOException {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(orders, "first");
        runForSeconds(3);
        store.setOutage(true);
        long offset = damageLastWalFrameAfterAWrite(orders);
        recoverPartitions();

        long nextOffset = produceValue(orders, "later");
        assertPromise(() -> assertThat(nextOffset).isGreaterThan(offset));
    }

    @Test
    void keepsARemotelyAcknowledgedRecordAfterDamageToTheLastWalFrame() throws IOException {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "first");
        runForSeconds(3);
        // A slower acknowledgement would follow the next frame, which stores the high watermark.
        store.setLatency(Duration.ofMillis(1), Duration.ofMillis(1));
        long offset = damageLastWalFrameAfterAWrite(orders);

        assertThat(resumeWrites(orders)).containsEntry(offset, VALUE);
    }

    /** Returns the offset of the record in the damaged frame. */
    private long damageLastWalFrameAfterAWrite(PartitionId partitionId) throws IOException {
        disconnectFromControllers(FIRST_BROKERS);
        long offset = produceValue(partitionId, VALUE);
        killBrokers(FIRST_BROKERS);
        for (int brokerId : FIRST_BROKERS) {
            corruptValueInWal(getNode(brokerId).getDisk());
            simulation.getNetwork().resetConnections(getNode(brokerId));
        }
        simulation.getNetwork().healAll();
        return offset;
    }

    @Test
    void recoversTheLogOfARemovedReplicaThatReportsLate() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        refuseStoreCalls(call -> call.sizeBytes() > 0 && !call.key().startsWith("metadata/"));
        produceValue(orders, VALUE);
        killBrokers(List.of(3));
        List<Integer> replicas = List.of(1, 2, 4);
        sendToController(new ControllerRequest.ReassignPartition(orders, replicas));
        simulation.runUntil(() -> getState(orders).replicas().equals(replicas));
        eraseBrokers(replicas);
        startBrokers(replicas);
        store.clearFaults();
        runForSeconds(15);
        for (int attempt = 0; !getState(orders).hasWritableLeader(); attempt++) {
            assertThat(attempt).isLessThan(3_000);
            // The earlier requests are refused, because broker 3 does not run.
            if (attempt == 100) {
                getNode(3).setWorkerLatency(Duration.ofMillis(50), Duration.ofMillis(100));
                getNode(3).setReceiveDelay(Duration.ofMillis(100));
                cluster.getBroker(3).startBroker();
            }
            cluster.sendToController(new ControllerRequest.RecoverPartition(orders));
            simulation.runFor(Duration.ofMillis(20));
        }

        Map<Long, String> values = consumeValues(orders);
        assertThat(values)
                .as("records, with gaps=%s", getRemoteLog(orders).gaps())
                .containsValue(VALUE);
    }

    @Test
    @ExpectedFailure(
            "Without remote.ack.enable, replicas that a recovery has left out acknowledge writes inside its gap")
    void acknowledgesNoWriteInsideAGap() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        OffsetRange gap = recoverWithoutRunningReplicas(orders, MAJORITY_IDS);

        Optional<Long> offset = awaitResult(sendBatch(cluster.connectToBroker(1), orders, createBatch(VALUE), true));

        assertPromise(() -> assertThat(offset.filter(gap::containsOffset))
                .as("acknowledged offset in gap=%s", gap)
                .isEmpty());
    }

    @Test
    void acknowledgesNoWriteInsideAGapOnAnIsolatedMinority() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        OffsetRange gap = recoverWithoutRunningReplicas(orders, List.of(1, 2));

        Optional<Long> offset = awaitResult(sendBatch(cluster.connectToBroker(1), orders, createBatch(VALUE), true));

        assertThat(offset.filter(gap::containsOffset))
                .as("acknowledged offset in gap=%s", gap)
                .isEmpty();
    }

    @Test
    void acknowledgesNothingInsideAGapWithRemoteAcknowledgementAndServesItOnlyUncommitted() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        OffsetRange gap = recoverWithoutRunningReplicas(orders, MAJORITY_IDS);
        ClientConnection replacedLeader = cluster.connectToBroker(1);

        assertThat(awaitResult(sendBatch(replacedLeader, orders, createBatch(VALUE), true)))
                .isEmpty();
        assertThat(awaitResult(sendBatch(replacedLeader, orders, createBatch("unreplicated"), false))
                        .orElseThrow())
                .matches(gap::containsOffset);
        runForSeconds(2);

        assertThat(simulation
                        .await(replacedLeader.callBroker(
                                service -> fetchValues(service, orders, 0, "", true), Duration.ofSeconds(3)))
                        .values())
                .containsExactly("first", "second");
        assertThat(simulation
                        .await(replacedLeader.callBroker(
                                service -> fetchValues(service, orders, gap.startOffset(), ""), Duration.ofSeconds(3)))
                        .keySet())
                .isNotEmpty()
                .allMatch(gap::containsOffset);
    }

    /** Recovers the partition on broker 3 while {@code isolatedIds} are cut off and keep running, and returns the gap. */
    private OffsetRange recoverWithoutRunningReplicas(PartitionId orders, List<Integer> isolatedIds) {
        produceValue(orders, "first");
        killBrokers(List.of(3));
        produceValue(orders, "second");
        runForSeconds(3);
        disconnectFromControllers(isolatedIds);
        isolatedIds.forEach(brokerId -> simulation.getNetwork().partition(getNode(brokerId), getNode(3)));
        startBrokers(List.of(3));
        runForSeconds(20);
        simulation.await(cluster.connectToBroker(3)
                .callBroker(
                        _ -> cluster.getBroker(3)
                                .findReadyBroker()
                                .getControllerClient()
                                .sendRequest(new ControllerRequest.RecoverPartition(orders, isolatedIds, false)),
                        Duration.ofSeconds(20)));
        simulation.runUntil(() -> !getRemoteLog(orders).gaps().isEmpty());
        runForSeconds(5);
        return getRemoteLog(orders).gaps().getLast();
    }

    @Test
    @ExpectedFailure("A complete log is not elected if its broker was fenced while the others formed a minimum ISR")
    void electsTheCompleteLogOfTheBrokerThatWasFencedFirst() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(orders, "first");
        killBrokers(List.of(1));
        simulation.runUntil(() -> !getState(orders).isr().contains(1));
        eraseBrokers(List.of(2, 3));
        startBrokers(FIRST_BROKERS);
        runForSeconds(20);

        assertPromise(() -> assertThat(getState(orders).hasWritableLeader()).isTrue());
    }

    /** Runs {@code writes} without a quorum, and starts the replicas with their earlier disks during a store outage. */
    private void rollBackDisksAfter(PartitionId partitionId, Runnable writes) {
        rollBackDisksAfter(partitionId, writes, () -> store.setOutage(true));
    }

    private void rollBackDisksAfter(PartitionId partitionId, Runnable writes, Runnable storeFault) {
        produceValue(partitionId, "first");
        runForSeconds(5);
        List<SimulatedDisk.Snapshot> oldDisks = FIRST_BROKERS.stream()
                .map(brokerId -> getNode(brokerId).getDisk().takeSnapshot())
                .toList();
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
        writes.run();
        runForSeconds(3);
        killBrokers(FIRST_BROKERS);
        FIRST_BROKERS.forEach(brokerId -> getNode(brokerId).getDisk().restoreSnapshot(oldDisks.get(brokerId - 1)));
        storeFault.run();
        cluster.getControllers().startControllers();
        startBrokers(FIRST_BROKERS);
        runForSeconds(15);
    }

    private Map<Long, String> resumeWrites(PartitionId partitionId) {
        recoverPartitions();
        produceValue(partitionId, "later");
        Map<Long, String> values = consumeValues(partitionId);
        assertThat(values).containsValues("first", "later");
        return values;
    }

    private static void corruptValueInWal(SimulatedDisk disk) throws IOException {
        int corruptedCount = 0;
        for (Path path : disk.listFiles()) {
            int position = new String(disk.getFileAccess().readFile(path), StandardCharsets.ISO_8859_1).indexOf(VALUE);
            if (position >= 0 && path.toString().contains("/wal/")) {
                disk.corruptFile(path, position);
                corruptedCount++;
            }
        }
        assertThat(corruptedCount).isOne();
    }
}
