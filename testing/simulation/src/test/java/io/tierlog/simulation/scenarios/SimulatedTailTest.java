package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.simulation.client.PartitionHistory;
import io.tierlog.simulation.client.SimulatedCommitter;
import io.tierlog.simulation.client.SimulatedProducer;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.fault.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** The tail in the bucket: what the loss of every disk costs, and what the objects cost. */
class SimulatedTailTest extends SimulatedScenarioFixture {
    private static final Duration RECOVERY_POINT = Duration.ofSeconds(2);

    @Override
    boolean needsLocalAcknowledgements() {
        return true;
    }

    @RepeatedTest(SEED_COUNT)
    void losesAtMostTwoSecondsWithEveryDisk(RepetitionInfo repetition) {
        startCluster();
        producer.startProducing(Duration.ofMillis(100));
        simulation.runFor(Duration.ofSeconds(2));
        if (repetition.getCurrentRepetition() % 4 < 2) {
            leader.getNode().crash();
        }
        simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(2_000)));
        long requiredEndOffset = getCommittedEndOffset();
        simulation.runFor(RECOVERY_POINT);

        eraseBrokers(repetition.getCurrentRepetition() % 2 == 0);

        assertThat(recoverPartition().startOffset()).isGreaterThanOrEqualTo(requiredEndOffset);
        producer.stopProducing();
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void losesAtMostTwoSecondsAfterAStaleLeaderAndUnderStoreErrors() {
        startCluster();
        store.setFaultProbability(StoreFault.LOSE_RESPONSE, 0.05);
        store.setFaultProbability(StoreFault.THROTTLED, 0.05);
        producer.startProducing(Duration.ofMillis(100));
        simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(2_000, 3_000)));
        leader.getNode().pause();
        simulation.runUntil(() -> getState().hasWritableLeader() && getState().leaderId() != leader.getBrokerId());
        long requiredEndOffset = getCommittedEndOffset();
        leader.getNode().resume();
        simulation.runFor(RECOVERY_POINT);
        store.clearFaults();

        eraseBrokers(false);

        assertThat(recoverPartition().startOffset()).isGreaterThanOrEqualTo(requiredEndOffset);
        producer.stopProducing();
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void losesNothingWithRemoteAcknowledgements(RepetitionInfo repetition) {
        startWithRemoteAcknowledgements();
        AtomicLong acknowledgedEndOffset = new AtomicLong();
        history.setAcknowledgementListener(offset -> acknowledgedEndOffset.accumulateAndGet(offset, Math::max));
        store.setFaultProbability(StoreFault.LOSE_RESPONSE, 0.1);
        store.setFaultProbability(StoreFault.APPLY_LATE, 0.05);
        producer.startProducing(Duration.ofMillis(30));
        simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(2_000, 4_000)));
        long requiredEndOffset = acknowledgedEndOffset.get();
        store.clearFaults();

        eraseBrokers(repetition.getCurrentRepetition() % 2 == 0);

        assertThat(requiredEndOffset)
                .isPositive()
                .isLessThanOrEqualTo(recoverPartition().startOffset());
        producer.stopProducing();
        // The history rejects a retried batch at a second offset.
        simulation.runUntil(producer::isIdle);
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void repairsDisksThatAreRolledBackJustAfterARemoteAcknowledgement() {
        startWithRemoteAcknowledgements();
        List<SimulatedDisk.Snapshot> oldDisks = copyDisks();
        producer.produceBatches(1);
        long endOffset = getCommittedEndOffset();

        rollBackDisks(oldDisks);
        store.setOutage(true);
        cluster.startAllNodes();
        simulation.runUntil(() -> !getState().hasWritableLeader());
        assertNever(
                "an election before the tail is read",
                Duration.ofSeconds(5),
                () -> getState().hasWritableLeader());
        store.setOutage(false);

        assertThat(recoverPartition().startOffset()).isEqualTo(endOffset);
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT / 2)
    void detectsRolledBackDisksThatTheMetadataCannotExpose(RepetitionInfo repetition) {
        startCluster();
        rollBackCommitsWithoutQuorum();
        long endOffset = getCommittedEndOffset();
        if (repetition.getCurrentRepetition() % 2 == 0) {
            new Operator(cluster, checker).restoreControllers();
        }
        cluster.startAllNodes();

        assertThat(recoverPartition().startOffset()).isEqualTo(endOffset);
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void electsRestartedReplicasDuringAStoreOutage() {
        startCluster();
        cluster.getBrokers().forEach(broker -> broker.getNode().losePower());
        store.setOutage(true);
        cluster.startAllNodes();

        producer.sendBatch();
        simulation.runUntil(producer::isIdle, Duration.ofSeconds(6));

        store.setOutage(false);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(countReplacedTails()).isZero();
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void reportsRolledBackDisksThatWereElectedDuringAStoreOutage() {
        startCluster();
        // The invariant checker would reject the loss, so it does not observe this partition.
        partitionId = cluster.createTopic("unchecked", 1, Map.of()).getFirst();
        producer = new SimulatedProducer(cluster, new PartitionHistory(partitionId), true);
        producer.produceBatches(1);
        rollBackCommitsWithoutQuorum();
        store.setOutage(true);
        cluster.startAllNodes();
        simulation.runFor(Duration.ofSeconds(6));

        store.setOutage(false);
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(countReplacedTails()).isOne();
    }

    /** The batches that follow the lost one are in a surviving object, or are lost too and written again after the recovery. */
    @RepeatedTest(SEED_COUNT / 2)
    void reportsNoLostBatchAsADuplicate(RepetitionInfo repetition) {
        boolean keepsLaterObject = repetition.getCurrentRepetition() % 2 == 0;
        startCluster();
        long producerId = simulation
                        .await(cluster.sendToController(new ControllerRequest.AllocateProducerIds()))
                        .firstId()
                + 500;
        cluster.flushPartition(partitionId, false);
        long firstRecordId = history.allocateRecordIds(41);
        IntFunction<Errors> appender = sequence -> appendRecord(producerId, sequence, firstRecordId + sequence);
        assertThat(appender.apply(0)).isEqualTo(Errors.NONE);
        long lostOffset = getCommittedEndOffset();
        refuseTailAndSegment(lostOffset);
        // The uploads begin only after the first batches have left the producer state.
        cluster.getControllers().getQuorum().setAvailable(false);
        closeSegment();
        for (IntStream sequences : List.of(IntStream.of(1), IntStream.range(2, 40))) {
            assertThat(sequences.mapToObj(appender)).containsOnly(Errors.NONE);
            if (keepsLaterObject) {
                closeSegment();
            }
        }
        cluster.getControllers().clearFaults();
        simulation.runFor(Duration.ofSeconds(20));
        eraseBrokers(true);
        store.clearFaults();
        recoverPartition();
        cluster.waitUntilHealthy();
        assertThat(getRemoteLog().gaps())
                .hasSize(keepsLaterObject ? 2 : 1)
                .anyMatch(gap -> gap.containsOffset(lostOffset));

        assertThat(Stream.generate(() -> appender.apply(40)).limit(2)).endsWith(Errors.NONE);

        assertThat(Stream.generate(() -> appender.apply(1)).limit(2))
                .isSubsetOf(Errors.LEADER_NOT_AVAILABLE, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER)
                .endsWith(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @RepeatedTest(2)
    void confirmsAnOvertakenRetryAfterTwoRecoveries() {
        startWithRemoteAcknowledgements();
        long producerId = history.allocateProducerId();
        long firstRecordId = history.allocateRecordIds(20);
        for (int sequence = 0; sequence < 20; sequence++) {
            assertThat(appendRecord(producerId, sequence, firstRecordId + sequence))
                    .isEqualTo(Errors.NONE);
            if (sequence % 10 == 9) {
                eraseBrokers(false);
                recoverPartition();
                cluster.waitUntilHealthy();
                simulation.runFor(Duration.ofSeconds(5));
            }
        }
        assertThat(getRemoteLog().gaps()).hasSize(2);

        // The Java client repeats this batch without end after OUT_OF_ORDER_SEQUENCE_NUMBER.
        assertThat(appendRecord(producerId, 10, firstRecordId + 10)).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
    }

    @RepeatedTest(SEED_COUNT)
    void refusesTheRetryOfABatchThatIsLostBelowASurvivingObject() {
        startWithRemoteAcknowledgements();
        cluster.flushPartition(partitionId, false);
        long lostOffset = getCommittedEndOffset();
        refuseTailAndSegment(lostOffset);
        for (int index = 0; index < 2; index++) {
            producer.sendBatch();
            simulation.runFor(Duration.ofMillis(200));
            closeSegment();
        }
        long endOffset = getCommittedEndOffset();

        eraseBrokers(false);
        store.clearFaults();

        assertThat(recoverPartition().startOffset()).isEqualTo(endOffset);
        assertThat(getRemoteLog().gaps().getFirst().startOffset()).isEqualTo(lostOffset);
        // The checker rejects an acknowledgement inside a gap.
        simulation.runUntil(producer::isIdle);
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void leavesNoHoleIfTheStreamIsReplacedBeforeTheFirstCommitOfALeader() {
        startCluster();
        cluster.createTopic("wide", 3, Map.of())
                .forEach(id -> new SimulatedProducer(cluster, checker.getHistory(id), true)
                        .startProducing(Duration.ofMillis(200)));
        simulation.runFor(RECOVERY_POINT);
        // Every broker repeats a write, so the blocks that it collects afterwards stay pending.
        refuseUploads("tail/", "data/");
        producer.produceBatches(5);
        simulation.runFor(RECOVERY_POINT);
        List<SimulatedBroker> followers = List.of(firstFollower, secondFollower);
        followers.forEach(SimulatedScenarioFixture::stallWal);
        leader.getNode().crash();
        simulation.runFor(Duration.ofMillis(500));
        simulation.await(cluster.connectToBroker(firstFollower.getBrokerId())
                .callBroker(
                        _ -> firstFollower
                                .findReadyBroker()
                                .getControllerClient()
                                .sendRequest(new ControllerRequest.PurgeTopic(partitionId.topicId())),
                        Duration.ofSeconds(1)));
        simulation.runFor(Duration.ofMillis(500));
        refuseUploads("data/");
        simulation.runFor(Duration.ofSeconds(4));
        followers.forEach(broker -> broker.getNode().resumeWorkers());
        producer.produceBatches(5);
        simulation.runFor(RECOVERY_POINT);

        checker.getTailCheck()
                .checkAcknowledgement(partitionId, checker.getCommits(partitionId), getCommittedEndOffset());
    }

    @RepeatedTest(SEED_COUNT / 4)
    void keepsTheUploadedCoordinatorStateThroughAnOutageWithRemoteAcknowledgements() {
        startWithRemoteAcknowledgements();
        partitionId = cluster.createTopic(
                        Topic.OFFSETS_TOPIC_NAME, 1, Map.of("segment.ms", "5000", "retention.ms", "-1"))
                .getFirst();
        checker.getHistory(partitionId).allowDeletionBelow(Long.MAX_VALUE);
        refuseUploads("data/");
        new SimulatedCommitter(cluster, checker, partitionId, "events", "billing").startCommitting();
        simulation.runFor(Duration.ofSeconds(1));
        long requiredEndOffset = getCommittedEndOffset();
        simulation.runFor(RECOVERY_POINT);
        store.setOutage(true);
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(getRemoteLog().supersededOffset()).isGreaterThan(requiredEndOffset);

        eraseBrokers(false);
        store.clearFaults();
        store.setOutage(false);
        recoverPartition();

        assertThat(requiredEndOffset)
                .isPositive()
                .isLessThanOrEqualTo(getRemoteLog().gaps().getFirst().startOffset());
    }

    @RepeatedTest(SEED_COUNT / 2)
    void replaysATailThatExceedsTheDisk() {
        startCluster();
        changeSetting("segment.bytes", "10000000");
        do {
            producer.produceBatches(1);
            simulation.runFor(Duration.ofMillis(100));
        } while (getLog(leader).getSegments().getLast().getSizeBytes() < 400_000);
        simulation.runFor(RECOVERY_POINT);
        long endOffset = getCommittedEndOffset();
        cluster.getBrokers().forEach(broker -> broker.setCapacityBytes(250_000));

        eraseBrokers(false);

        assertThat(recoverPartition().startOffset()).isEqualTo(endOffset);
        verifyHistory();
    }

    @RepeatedTest(6)
    void startsTheGapAtADamagedObjectAndKeepsItsSuccessors(RepetitionInfo repetition) {
        startCluster();
        simulation.runFor(RECOVERY_POINT);
        long intactEndOffset = getCommittedEndOffset();
        int intactCount = listTailKeys().size();
        producer.produceBatches(1);
        simulation.runFor(RECOVERY_POINT);
        long successorOffset = getCommittedEndOffset();
        producer.produceBatches(1);
        simulation.runFor(RECOVERY_POINT);
        OffsetRange successorOffsets = new OffsetRange(successorOffset, getCommittedEndOffset());
        List<String> keys = listTailKeys();
        String key = keys.get(intactCount);
        boolean damagesIndex = repetition.getCurrentRepetition() % 2 == 0;
        checker.getTailCheck()
                .damageObject(key, damagesIndex ? 20 : store.getBucket().findObject(key).length - 1);

        eraseBrokers(false);
        startRecovery();
        simulation.runUntil(() -> getState().findUnreadableTail() != null);
        assertThat(getState().findUnreadableTail())
                .isEqualTo(new OffsetRange(intactEndOffset, getCommittedEndOffset()));

        new Operator(cluster, checker)
                .repeatUntil(
                        "a writable leader",
                        () -> getState().hasWritableLeader(),
                        () -> cluster.sendToController(
                                new ControllerRequest.RecoverPartition(partitionId, List.of(), false, false, true)));
        assertThat(getRemoteLog().gaps().getLast().startOffset()).isEqualTo(intactEndOffset);
        verifyHistory();
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(listTailKeys()).containsAll(keys);
        checker.getSurvivalCheck().addSkippedCopies(partitionId, successorOffsets);
        checker.getSurvivalCheck().checkRecovery();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void keepsTheLastObjectWhoseIndexIsUnreadableDuringTheSealing() {
        List<String> keys = writeTailObjects();
        long endOffset = getCommittedEndOffset();
        byte[] content = store.getBucket().findObject(keys.getLast()).clone();

        eraseBrokers(false);
        store.getBucket().corruptObject(keys.getLast(), 20);
        simulation.runFor(Duration.ofSeconds(60));
        assertThat(listTailKeys()).containsAll(keys);
        CompletableFuture<?> refusal = new Operator(cluster, checker).sendRecovery(partitionId, false);
        simulation.runUntil(refusal::isDone);
        assertThat(refusal).isCompletedExceptionally();
        assertThat(refusal.exceptionNow()).hasMessageContaining(keys.getLast());

        store.getBucket().putObject(keys.getLast(), content);
        assertThat(recoverPartition().startOffset()).isEqualTo(endOffset);
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void deletesAnUnreadableLastObjectOnlyAfterItsRecordsAreUploaded() {
        List<String> keys = writeTailObjects();
        checker.getTailCheck().damageObject(keys.getLast(), 20);
        refuseUploads("data/");
        leader.getNode().crash();
        restartBroker(leader);
        simulation.runFor(Duration.ofSeconds(60));
        assertThat(listTailKeys()).containsAll(keys);

        store.clearFaults();
        simulation.runUntil(() -> listTailKeys().isEmpty());
    }

    @RepeatedTest(SEED_COUNT / 4)
    void stopsARecoveryAtAnUnreadableObjectAndKeepsItsRecordsOnceItIsBack(RepetitionInfo repetition) {
        List<String> keys = writeTailObjects();
        long endOffset = getCommittedEndOffset();
        String key = keys.get(keys.size() - 2);
        byte[] content = store.getBucket().findObject(key).clone();

        eraseBrokers(false);
        if (repetition.getCurrentRepetition() % 2 == 0) {
            store.setFaultInjector(call -> call.key().equals(key) ? StoreFault.NOT_FOUND : StoreFault.NONE);
        } else {
            store.getBucket().corruptObject(key, content.length - 1);
        }
        startRecovery();
        assertNever(
                "a gap", Duration.ofSeconds(60), () -> !getRemoteLog().gaps().isEmpty());

        store.clearFaults();
        store.getBucket().putObject(key, content);
        assertThat(recoverPartition().startOffset()).isEqualTo(endOffset);
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void repeatsTheReadOfAListedObjectThatTheStoreReportsAsMissing() {
        List<String> keys = writeTailObjects();
        long endOffset = getCommittedEndOffset();
        String key = keys.get(keys.size() - 2);
        AtomicLong readCount = new AtomicLong();

        eraseBrokers(false);
        store.setFaultInjector(call ->
                call.key().equals(key) && readCount.incrementAndGet() == 1 ? StoreFault.NOT_FOUND : StoreFault.NONE);
        startRecovery();
        simulation.runUntil(() -> getState().hasWritableLeader());

        assertThat(getRemoteLog().gaps()).extracting(OffsetRange::startOffset).containsExactly(endOffset);
    }

    @RepeatedTest(SEED_COUNT / 4)
    void replaysTheTailObjectsAboveAHoleInTheSegments() {
        startCluster();
        // The invariant checker would reject the removal of objects, so it does not observe this partition.
        partitionId = cluster.createTopic("unchecked", 1, Map.of()).getFirst();
        producer = new SimulatedProducer(cluster, new PartitionHistory(partitionId), true);
        producer.produceBatches(1);
        cluster.flushPartition(partitionId, false);
        simulation.runFor(Duration.ofSeconds(70));
        long holeStartOffset = getRemoteLog().endOffset();
        refuseUploads("metadata/");
        producer.produceBatches(2);
        simulation.runFor(RECOVERY_POINT);
        closeSegment();
        simulation.runFor(RECOVERY_POINT);
        OffsetRange hole = new OffsetRange(holeStartOffset, getRemoteLog().endOffset());
        List<String> lostKeys = new ArrayList<>(listTailKeys());
        lostKeys.add(ObjectKeys.formatSegmentKey(
                cluster.getImage().clusterId(),
                partitionId,
                getRemoteLog().segments().getLast()));
        producer.produceBatches(2);
        closeSegment();
        producer.produceBatches(2);
        simulation.runFor(RECOVERY_POINT);
        long endOffset = getLog(cluster.getBroker(getState().leaderId())).getEndOffset();

        lostKeys.forEach(store.getBucket()::removeObject);
        store.clearFaults();
        eraseBrokers(true);

        // The stream still lists the removed tail objects, so the recovery stops at them until they are given up.
        Operator operator = new Operator(cluster, checker);
        operator.repeatUntil(
                "an unreadable tail",
                () -> getState().findUnreadableTail() != null,
                () -> cluster.sendToController(new ControllerRequest.RecoverPartition(partitionId)));
        assertThat(getState().hasWritableLeader()).isFalse();

        var request = new ControllerRequest.RecoverPartition(
                partitionId, List.of(), /* provenOnly= */ false, /* keepUnproven= */ false, /* skipUnreadable= */ true);
        operator.repeatUntil(
                "a writable leader", () -> getState().hasWritableLeader(), () -> cluster.sendToController(request));

        assertThat(getRemoteLog().gaps()).hasSize(2).startsWith(hole);
        assertThat(getRemoteLog().gaps().getLast().startOffset()).isEqualTo(endOffset);
    }

    @RepeatedTest(2)
    void returnsToItsRecoveryPointAndLeavesNoObjectAfterAnOutageOfTenMinutes() {
        startCluster();
        producer.startProducing(Duration.ofSeconds(1));
        store.setFaultInjector(
                call -> simulation.getRandom().nextInt(4) == 0 ? StoreFault.HANG : StoreFault.UNAVAILABLE);
        simulation.runFor(Duration.ofMinutes(10));
        assertThat(getRecoveryPoint()).isBetween(Duration.ofSeconds(590), Duration.ofSeconds(602));

        store.clearFaults();
        simulation.runFor(Duration.ofSeconds(20));

        assertNever(
                "a recovery point above 2 s",
                Duration.ofSeconds(20),
                () -> getRecoveryPoint().compareTo(RECOVERY_POINT) > 0);
        assertThat(leader.findReadyBroker().getTiering().getStatus().storeFailing())
                .isFalse();
        assertThat(listTailKeys()).isNotEmpty();
        producer.stopProducing();
        // The default segment.ms closes the last segment.
        simulation.runFor(Duration.ofMinutes(16));
        assertThat(listTailKeys()).isEmpty();
        assertThat(checker.findOrphans()).isEmpty();
    }

    @RepeatedTest(3)
    void sendsOneRequestASecondForAllPartitionsAndNoneWhenIdle() {
        startCluster();
        List<SimulatedProducer> producers = cluster.createTopic("wide", 30, Map.of()).stream()
                .map(id -> new SimulatedProducer(cluster, checker.getHistory(id), true))
                .toList();
        simulation.runFor(Duration.ofSeconds(3));
        List<StoreCall> calls = new ArrayList<>();
        List<StoreCall> heartbeatListings = new ArrayList<>();
        store.addCallListener(call -> {
            boolean isHeartbeat =
                    call.nodeName().startsWith("controller-") && call.operation() == StoreCall.Operation.LIST;
            if (call.key().startsWith("tail/")) {
                (isHeartbeat ? heartbeatListings : calls).add(call);
            }
        });
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(calls).isEmpty();
        assertThat(heartbeatListings).hasSizeLessThanOrEqualTo(2 * 3);

        producers.forEach(wideProducer -> wideProducer.startProducing(Duration.ofSeconds(8)));
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(calls).hasSizeBetween(20, 3 * 23).allMatch(call -> call.operation() == StoreCall.Operation.PUT);
    }

    @RepeatedTest(3)
    void refusesOnlyRemotelyAcknowledgedWritesDuringAnOutage() {
        startWithRemoteAcknowledgements();
        PartitionId otherId = cluster.createTopic("other", 1, Map.of()).getFirst();
        store.setOutage(true);
        long acknowledgedCount = producer.getAcknowledgedBatchCount();
        producer.sendBatch();
        simulation.runFor(Duration.ofSeconds(7));
        long endOffset = getLog(leader).getEndOffset();

        SimulatedProducer lateProducer = new SimulatedProducer(cluster, history, true);
        lateProducer.sendBatch();
        new SimulatedProducer(cluster, checker.getHistory(otherId), true).produceBatches(10);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(getLog(leader).getEndOffset()).isEqualTo(endOffset);
        assertThat(producer.getAcknowledgedBatchCount()).isEqualTo(acknowledgedCount);
        store.setOutage(false);
        simulation.runUntil(() -> producer.isIdle() && lateProducer.isIdle());
        verifyHistory();
    }

    @RepeatedTest(3)
    void acknowledgesNothingRemotelyWhileTheStoreIgnoresConditions() {
        store.getBucket().setIgnoringConditions(true);
        startWithRemoteAcknowledgements();
        long acknowledgedCount = producer.getAcknowledgedBatchCount();
        producer.sendBatch();
        simulation.runFor(Duration.ofSeconds(15));
        assertThat(producer.getAcknowledgedBatchCount()).isEqualTo(acknowledgedCount);

        store.getBucket().setIgnoringConditions(false);

        simulation.runUntil(producer::isIdle);
        assertThat(producer.getAcknowledgedBatchCount()).isEqualTo(acknowledgedCount + 1);
    }

    /** Writes at least three tail objects with remotely acknowledged records, and returns their keys. */
    private List<String> writeTailObjects() {
        startWithRemoteAcknowledgements();
        for (int index = 0; index < 3; index++) {
            producer.produceBatches(1);
        }
        checker.getTailCheck()
                .checkAcknowledgement(partitionId, checker.getCommits(partitionId), getCommittedEndOffset());
        return listTailKeys();
    }

    /** Sends {@code partition recover} until the controller has accepted it once. */
    private void startRecovery() {
        simulation.runUntil(() -> getState().readOnly());
        Operator operator = new Operator(cluster, checker);
        AtomicBoolean isAccepted = new AtomicBoolean();
        operator.repeatUntil(
                "a recovery",
                isAccepted::get,
                () -> operator.sendRecovery(partitionId, false).thenRun(() -> isAccepted.set(true)));
    }

    private void startWithRemoteAcknowledgements() {
        startCluster();
        changeSetting("remote.ack.enable", "true");
    }

    /** Fails the writes of objects, except seals, whose keys start with one of {@code prefixes}. */
    private void refuseUploads(String... prefixes) {
        store.setFaultInjector(call -> call.sizeBytes() > 0
                        && call.operation() != StoreCall.Operation.GET
                        && Stream.of(prefixes).anyMatch(call.key()::startsWith)
                ? StoreFault.UNAVAILABLE
                : StoreFault.NONE);
    }

    private void refuseTailAndSegment(long startOffset) {
        store.setFaultInjector(call -> {
            ObjectKeys.ParsedKey key = ObjectKeys.parseKey(call.key());
            boolean isRefused =
                    key == null ? call.key().startsWith("tail/") : key.upload().startOffset() == startOffset;
            return isRefused ? StoreFault.UNAVAILABLE : StoreFault.NONE;
        });
    }

    private void closeSegment() {
        cluster.callLeader(partitionId, service -> service.flushPartition(partitionId, false, 1_000));
        simulation.runFor(Duration.ofMillis(200));
    }

    private List<SimulatedDisk.Snapshot> copyDisks() {
        return cluster.getBrokers().stream()
                .map(broker -> broker.getNode().getDisk().takeSnapshot())
                .toList();
    }

    private void rollBackDisks(List<SimulatedDisk.Snapshot> oldDisks) {
        cluster.getBrokers().forEach(broker -> broker.getNode().losePower());
        cluster.getBrokers()
                .forEach(broker -> broker.getNode().getDisk().restoreSnapshot(oldDisks.get(broker.getBrokerId() - 1)));
    }

    /** Commits batches that only tail objects show afterwards. The brokers stay stopped. */
    private void rollBackCommitsWithoutQuorum() {
        simulation.runFor(Duration.ofSeconds(5));
        List<SimulatedDisk.Snapshot> oldDisks = copyDisks();
        cluster.getControllers().getQuorum().setAvailable(false);
        simulation.runFor(RECOVERY_POINT);
        producer.produceBatches(5);
        simulation.runFor(RECOVERY_POINT);
        rollBackDisks(oldDisks);
        cluster.getControllers().clearFaults();
    }

    private double countReplacedTails() {
        return cluster.getControllers().getNodes().stream()
                .mapToDouble(node -> node.getEnvironment().metrics().getValue("controller_replaced_tails_total"))
                .sum();
    }

    private void changeSetting(String name, String value) {
        simulation.await(cluster.sendToController(new ControllerRequest.AlterTopicSettings(
                partitionId.topicId(), new TreeMap<>(Map.of(name, value)), List.of(), false, false)));
        simulation.runFor(Duration.ofSeconds(2));
    }

    private void eraseBrokers(boolean withControllers) {
        cluster.getBrokers().forEach(broker -> broker.getNode().losePower());
        checker.getSurvivalCheck()
                .destroyDisks(() -> cluster.getBrokers()
                        .forEach(broker -> broker.getNode().getDisk().erase()));
        if (withControllers) {
            new Operator(cluster, checker).restoreControllers();
        }
        cluster.startAllNodes();
    }

    private OffsetRange recoverPartition() {
        simulation.runUntil(() -> getState().readOnly());
        Operator operator = new Operator(cluster, checker);
        operator.repeatUntil(
                "a writable leader",
                () -> getState().hasWritableLeader(),
                () -> operator.sendRecovery(partitionId, false));
        return getRemoteLog().gaps().getLast();
    }

    private long getCommittedEndOffset() {
        return checker.getCommits(partitionId).getEndOffset();
    }

    @RepeatedTest(2)
    void keepsTheRecoveryPointAcrossALeaderChange() {
        commitDuringAnOutage();

        leader.getNode().crash();
        simulation.runFor(Duration.ofSeconds(10));

        leader = cluster.getBroker(getState().leaderId());
        assertThat(getRecoveryPoint()).isBetween(Duration.ofSeconds(69), Duration.ofSeconds(75));
        store.clearFaults();
        simulation.runUntil(() -> getRecoveryPoint().isZero());
    }

    @RepeatedTest(1)
    void keepsTheRecoveryPointAcrossARestartOfAllReplicas() {
        commitDuringAnOutage();

        for (SimulatedBroker broker : listReplicas()) {
            broker.getNode().crash();
            restartBroker(broker);
            cluster.waitUntilHealthy();
        }
        simulation.runFor(Duration.ofSeconds(10));

        leader = cluster.getBroker(getState().leaderId());
        assertThat(getRecoveryPoint()).isBetween(Duration.ofSeconds(69), Duration.ofSeconds(100));
    }

    /** Leaves records that were committed 60 s ago and are not in the bucket, behind older ones that are. */
    private void commitDuringAnOutage() {
        startCluster();
        simulation.runFor(Duration.ofSeconds(60));
        store.setOutage(true);
        producer.produceBatches(3);
        simulation.runFor(Duration.ofSeconds(60));
    }

    private Duration getRecoveryPoint() {
        return Duration.ofMillis(
                leader.findReadyBroker().getTiering().getStatus().recoveryPointMs());
    }

    private List<String> listTailKeys() {
        return checker.getTailCheck().listObjectKeys();
    }
}
