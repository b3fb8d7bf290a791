package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.fault.Operator;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** Restores and recoveries that depend on what the bucket holds, and what they leave for readers. */
class SimulatedRecoveryTest extends SimulatedScenarioFixture {
    /** A restore repeats the read of a damaged object for seconds of real time. */
    private static final int DAMAGE_SEED_COUNT = 3;

    private Operator operator;
    private SimulatedBucket bucket;

    @Override
    boolean needsLocalAcknowledgements() {
        return true;
    }

    @Override
    int getBrokerCount() {
        return 4;
    }

    @BeforeEach
    void writeRecords() {
        startCluster();
        operator = new Operator(cluster, checker);
        bucket = store.getBucket();
    }

    @RepeatedTest(DAMAGE_SEED_COUNT)
    void restoreKeepsADamagedObjectInTheChainAndAdoptsItsSuccessors() {
        List<RemoteSegment> segments = uploadSegmentsAfterTheNewestSnapshot();
        String key = formatKey(segments.get(1));
        byte[] original = bucket.findObject(key);
        damageObject(key);

        restoreCluster();

        assertThat(getRemoteLog().reservedEndOffset()).isEqualTo(RemoteLog.NO_RESERVATION);
        // The leader attaches the segments, because it has no copy to upload.
        simulation.runUntil(() -> getRemoteLog().detachedSegments().isEmpty());
        assertThat(getRemoteLog().segments())
                .extracting(RemoteSegment::segmentId)
                .containsExactlyElementsOf(
                        segments.stream().map(RemoteSegment::segmentId).toList());
        assertThat(getRemoteLog().damagedRanges())
                .containsExactly(new OffsetRange(
                        segments.get(1).startOffset(), segments.get(1).endOffset()));
        bucket.putObject(key, original);
        verifyHistory();
        assertThat(getRemoteLog().reservedEndOffset())
                .isEqualTo(getRemoteLog().endOffset() + RemoteLog.MIN_RESERVED_OFFSET_COUNT);
    }

    @RepeatedTest(DAMAGE_SEED_COUNT)
    void leaderAttachesTheSegmentsAfterAnObjectWithoutAFooter() {
        List<RemoteSegment> segments = uploadSegmentsAfterTheNewestSnapshot();
        bucket.putObject(formatKey(segments.get(1)), new byte[100]);

        restoreCluster();
        cluster.waitUntilHealthy();
        producer.produceBatches(1);
        cluster.flushPartition(partitionId, false);

        RemoteSegment successor = segments.getLast();
        ByteBuf records = simulation
                .await(startFetch("reader", successor.startOffset(), Duration.ofSeconds(5)))
                .getFirst()
                .records();
        assertThat(RecordBatches.getBaseOffset(records, records.readerIndex())).isEqualTo(successor.startOffset());
        records.release();
        assertThat(simulation.await(startFetch("reader", segments.get(1).startOffset(), Duration.ofSeconds(5))))
                .noneMatch(read -> read.records().isReadable());
    }

    @RepeatedTest(DAMAGE_SEED_COUNT)
    void restoreSurvivesADamagedSnapshotAndKeepsQueuedDeletions() {
        cluster.flushPartition(partitionId, false);
        RemoteSegment expired = getRemoteLog().segments().getLast();
        history.allowDeletionBelow(expired.endOffset());
        cluster.awaitLeaderCall(
                partitionId, service -> service.deleteRecords(partitionId, -1, expired.endOffset(), 5_000));
        simulation.runFor(Duration.ofSeconds(5));
        damageObject(bucket.getKeys().last());

        restoreCluster();
        assertNever(
                "an object was deleted", Duration.ofSeconds(20), () -> bucket.findObject(formatKey(expired)) == null);

        operator.repeatUntil(
                "the deletion",
                () -> bucket.findObject(formatKey(expired)) == null,
                () -> cluster.sendToController(new ControllerRequest.EnableDeletion()));
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void recoveryKeepsACompleteObjectThatWasNeverCommitted() {
        recoverUncommittedObject(List.of());
    }

    @RepeatedTest(SEED_COUNT)
    void recoveryTakesNoSingleCorruptedResponseForDamage() {
        recoverUncommittedObject(
                List.of(StoreFault.THROTTLED, StoreFault.THROTTLED, StoreFault.THROTTLED, StoreFault.CORRUPT_RESPONSE));
    }

    /** The controller's first reads of the object get {@code readFaults}. */
    private void recoverUncommittedObject(List<StoreFault> readFaults) {
        long endOffset = getLog(leader).getEndOffset();

        cluster.callLeader(partitionId, service -> service.flushPartition(partitionId, false, 5_000));
        simulation.runUntil(
                () -> !bucket.getKeys().headSet(MetadataListing.KEY_PREFIX).isEmpty());
        eraseReplicas();
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(getRemoteLog().endOffset()).isZero();
        Iterator<StoreFault> faults = readFaults.iterator();
        store.setFaultInjector(call ->
                call.operation() == StoreCall.Operation.GET && call.key().endsWith(".segment") && faults.hasNext()
                        ? faults.next()
                        : StoreFault.NONE);

        recoverPartition();

        assertThat(getRemoteLog().gaps()).extracting(OffsetRange::startOffset).containsExactly(endOffset);
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void readerReachesTheEndOfTheReservedGapWithoutALaterWrite() {
        long lostOffset = produceWithoutTailObjects();
        long gapEndOffset = lostOffset + RemoteLog.MIN_RESERVED_OFFSET_COUNT;
        eraseReplicas();
        recoverPartition();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(getRemoteLog().gaps()).containsExactly(new OffsetRange(lostOffset, gapEndOffset));
        ByteBuf records = simulation
                .await(startFetch("reader", lostOffset + 3, Duration.ofSeconds(5)))
                .getFirst()
                .records();
        assertThat(RecordBatches.findEndOffset(records)).isEqualTo(gapEndOffset);
        assertThat(RecordBatches.getRecordCount(records, records.readerIndex())).isZero();
        records.release();
    }

    @RepeatedTest(SEED_COUNT)
    void recoveryBesideIsolatedReplicasNeedsAConfirmationAndRetainsTheirRecords() {
        produceWithoutTailObjects();
        List<SimulatedBroker> isolatedBrokers = listReplicas();
        SimulatedBroker successor = cluster.getBrokers().stream()
                .filter(broker -> !isolatedBrokers.contains(broker))
                .findFirst()
                .orElseThrow();
        history.setSplit(true);
        for (SimulatedBroker broker : isolatedBrokers) {
            for (SimulatedNode controller : cluster.getControllers().getNodes()) {
                network.partitionOneWay(broker.getNode(), controller);
                network.partitionOneWay(controller, broker.getNode());
            }
        }
        ControllerClient controller = successor.findReadyBroker().getControllerClient();
        simulation.runUntil(() -> !getState().hasWritableLeader());
        operator.repeatUntil(
                "a read-only leader",
                () -> getState().readOnly(),
                () -> controller.sendRequest(
                        new ControllerRequest.ReassignPartition(partitionId, List.of(successor.getBrokerId()))));
        simulation.runFor(Duration.ofSeconds(2));

        assertThatThrownBy(() ->
                        simulation.await(controller.sendRequest(new ControllerRequest.RecoverPartition(partitionId))))
                .hasMessageContaining(isolatedBrokers.stream()
                        .map(SimulatedBroker::getBrokerId)
                        .toList()
                        .toString());
        operator.repeatUntil(
                "a writable leader",
                () -> getState().hasWritableLeader(),
                () -> operator.sendRecovery(partitionId, true));

        network.healAll();
        simulation.runUntil(() -> isolatedBrokers.stream()
                .allMatch(broker -> broker.getNode().getDisk().listFiles().stream()
                        .anyMatch(path -> path.toString().matches(".*/retained/" + partitionId + "/.*log"))));
    }

    /** Returns three or more segments that no snapshot and no disk has. */
    private List<RemoteSegment> uploadSegmentsAfterTheNewestSnapshot() {
        simulation.runFor(Duration.ofSeconds(5));
        store.setFaultInjector(call ->
                call.operation() == StoreCall.Operation.PUT && call.key().startsWith(MetadataListing.KEY_PREFIX)
                        ? StoreFault.UNAVAILABLE
                        : StoreFault.NONE);
        for (int index = 0; index < 3; index++) {
            producer.produceBatches(2);
            cluster.flushPartition(partitionId, false);
        }
        simulation.runUntil(() -> listReplicas().stream()
                .allMatch(broker ->
                        getLog(broker).getStartOffset() == getRemoteLog().endOffset()));
        // The eviction is durable after the next checkpoint.
        simulation.runFor(Duration.ofSeconds(15));
        return getRemoteLog().segments();
    }

    private void restoreCluster() {
        operator.restoreControllers();
        store.setFaultInjector(_ -> StoreFault.NONE);
        cluster.startAllNodes();
    }

    private void eraseReplicas() {
        List<SimulatedBroker> replicas = listReplicas();
        replicas.forEach(broker -> broker.getNode().losePower());
        checker.getSurvivalCheck()
                .destroyDisks(() ->
                        replicas.forEach(broker -> broker.getNode().getDisk().erase()));
        cluster.startAllNodes();
        simulation.runUntil(() -> getState().readOnly());
    }

    private void recoverPartition() {
        operator.repeatUntil(
                "a writable leader",
                () -> getState().hasWritableLeader(),
                () -> operator.sendRecovery(partitionId, false));
        cluster.waitUntilHealthy();
    }

    private void damageObject(String key) {
        byte[] content = bucket.findObject(key).clone();
        content[20] ^= 1;
        bucket.putObject(key, content);
    }

    private String formatKey(RemoteSegment segment) {
        return ObjectKeys.formatSegmentKey(cluster.getImage().clusterId(), partitionId, segment);
    }
}
