package io.tierlog.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.controller.Controller;
import io.tierlog.controller.bucket.BucketMonitor;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.decision.Restoration;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.AdvanceLogStart;
import io.tierlog.metadata.rpc.ControllerRequest.BeginUpload;
import io.tierlog.objectformat.BucketHeartbeat;
import io.tierlog.objectformat.ManifestPages;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.SimulatedObjectStore;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.simulatedio.StoreFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketJobsTest {
    private static final int SEGMENT_RECORDS = 10;

    private final ControlPlane cluster = new ControlPlane(1, 3, 3);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedObjectStore store = simulation.getObjectStore();
    private final SimulatedBucket bucket = store.getBucket();
    private final MetadataBucket metadataBucket = new MetadataBucket(store.createClient());
    private final PartitionId partitionId = cluster.createPartition("events");
    private final UUID clusterId = cluster.getImage().clusterId();
    private long nextObjectId = 1;

    @Test
    void startsTheAgeOfASegmentAtItsCommitRatherThanAtThePreviousTick() {
        for (int index = 0; index < 10; index++) {
            cluster.simulation.runFor(Duration.ofMillis(130));
            long startTimeMs = cluster.brokers.get(1).node.getWallClockMillis();
            commitSegments(1);
            long commitTimeMs = getPartition().remoteLog().segments().getLast().commitTimeMs();
            cluster.simulation.runFor(Duration.ofSeconds(1));
            long previousTickMs = cluster.getImage().clusterTimeMs();
            cluster.simulation.runUntil(() -> cluster.getImage().clusterTimeMs() > previousTickMs);
            assertThat(cluster.getImage().clusterTimeMs() - commitTimeMs)
                    .isLessThanOrEqualTo(cluster.brokers.get(1).node.getWallClockMillis() - startTimeMs);
        }
    }

    @Test
    void deletesExpiredSegmentsAfterGracePeriodAndNothingElse() {
        List<String> keys = commitSegments(6);
        commitPage(4);
        expireSegments(2);
        assertThat(cluster.measureUntil(() -> bucket.findObject(keys.getFirst()) == null))
                .isBetween(Duration.ofSeconds(9), Duration.ofSeconds(12));
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(listDataKeys()).hasSize(5).containsAll(keys.subList(2, 6));

        expireSegments(5);
        simulation.runFor(Duration.ofSeconds(15));
        assertThat(listDataKeys()).containsExactly(keys.getLast());
        assertThat(cluster.getImage().deletionQueue().deletions()).isEmpty();
    }

    @Test
    void deletesTopicDespiteStoreFaultsAndControllerChanges() {
        commitSegments(30);
        commitPage(20);
        simulation.await(store.createClient().createMultipartUpload(beginUpload()));
        store.setFaultProbability(StoreFault.UNAVAILABLE, 0.3);
        store.setFaultProbability(StoreFault.LOSE_RESPONSE, 0.1);
        store.setFaultProbability(StoreFault.CORRUPT_RESPONSE, 0.3);
        cluster.sendRequest(new ControllerRequest.DeleteTopic(partitionId.topicId()));
        for (int round = 0; round < 5; round++) {
            simulation.runFor(Duration.ofSeconds(4));
            cluster.quorum.changeLeader();
        }
        simulation.runUntil(
                () -> listDataKeys().isEmpty() && bucket.getOpenUploads().isEmpty());
    }

    @Test
    void undeletableKeyDoesNotBlockOthersAndIsRetried() {
        List<String> keys = commitSegments(3);
        store.setUndeletableKeys(keys.getFirst()::equals);
        expireSegments(3);
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(listDataKeys()).containsExactly(keys.getFirst());
        store.clearFaults();
        simulation.runUntil(() -> listDataKeys().isEmpty(), Duration.ofSeconds(10));
    }

    @Test
    void repeatsOnlyTheKeysOfPageThatTheStoreDidNotDelete() {
        List<String> keys = commitSegments(30);
        commitPage(30);
        Map<String, Integer> attemptCounts = new HashMap<>();
        // Some key fails in each of the first 10 calls.
        store.setUndeletableKeys(key -> attemptCounts.merge(key, 1, Integer::sum) <= keys.indexOf(key) - 19);

        expireSegments(30);
        simulation.runUntil(() -> listDataKeys().isEmpty(), Duration.ofMinutes(2));

        for (int index = 0; index < keys.size(); index++) {
            assertThat(attemptCounts.get(keys.get(index))).as("key %d", index).isEqualTo(Math.max(1, index - 18));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesExactlyTheExpiredSegmentsOfAMissingPage(boolean isCorrupt) {
        List<String> keys = commitSegments(4);
        commitPage(3);
        String pageKey = ObjectKeys.formatPageKey(
                clusterId, partitionId, getPartition().remoteLog().pages().getFirst());
        if (isCorrupt) {
            bucket.putObject(pageKey, new byte[100]);
        } else {
            bucket.removeObject(pageKey);
        }

        expireSegments(3);
        simulation.runUntil(() -> cluster.getImage().deletionQueue().deletions().isEmpty(), Duration.ofMinutes(2));

        assertThat(listDataKeys()).containsExactly(keys.getLast());
    }

    @Test
    void removesLatePutOfAbortedKeySoonAndOnceMoreMuchLater() {
        String key = beginUpload();
        cluster.brokers.get(1).node.crash();
        simulation.runFor(Duration.ofSeconds(30));
        bucket.putObject(key, new byte[1]);
        simulation.await(store.createClient().createMultipartUpload(key));
        simulation.runUntil(
                () -> listDataKeys().isEmpty() && bucket.getOpenUploads().isEmpty(), Duration.ofSeconds(30));

        // Without a leader, an aborted upload is kept unless another segment has replaced it.
        commitSegments(1);
        expireSegments(1);
        simulation.runFor(Duration.ofMinutes(15));
        bucket.putObject(key, new byte[1]);
        simulation.getNodes().forEach(SimulatedNode::crash);
        cluster.controllerNodes.forEach(cluster::startController);
        simulation.runFor(Duration.ofMinutes(1));
        bucket.putObject(key, new byte[1]);
        simulation.runFor(Duration.ofHours(6).minusMinutes(16));
        assertThat(cluster.getImage().deletionQueue().deletions()).isEmpty();
        assertThat(listDataKeys()).isEmpty();
    }

    @Test
    void deletesNothingThatNoSnapshotInTheBucketRecords() {
        List<String> keys = commitSegments(2);
        simulation.runFor(Duration.ofSeconds(5));
        store.setFaultInjector(
                call -> call.operation() == StoreCall.Operation.PUT ? StoreFault.UNAVAILABLE : StoreFault.NONE);
        expireSegments(2);
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(listDataKeys()).containsAll(keys);
        store.clearFaults();
        simulation.runUntil(() -> listDataKeys().isEmpty());
    }

    @Test
    void haltsInsteadOfDeletingAfterNewerGenerationIsClaimed() {
        List<String> keys = commitSegments(2);
        expireSegments(2);
        simulation.runFor(Duration.ofSeconds(5));
        allowBrokersToStopForClaim();
        assertThat(simulation.await(metadataBucket.claimGeneration(clusterId))).isEqualTo(1);
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(listDataKeys()).containsAll(keys);
        assertThat(cluster.controllers.get(cluster.quorum.getLeader().getName()).getHaltReason())
                .contains("generation=1");
        assertThat(cluster.brokers.values()).noneMatch(broker -> broker.node.isRunning());
    }

    @Test
    void concurrentClaimsGetDifferentGenerations() {
        allowBrokersToStopForClaim();
        List<CompletableFuture<Integer>> claims = Stream.generate(() -> metadataBucket.claimGeneration(clusterId))
                .limit(4)
                .toList();
        assertThat(claims.stream().map(simulation::await)).containsExactlyInAnyOrder(1, 2, 3, 4);
    }

    @Test
    void keepsUpWithHundredsOfExpiringSegmentsPerSecondOnSlowStore() {
        commitSegments(2000);
        store.setLatency(Duration.ofMillis(100), Duration.ofMillis(200));
        expireSegments(2000);
        assertThat(cluster.measureUntil(() -> listDataKeys().isEmpty())).isLessThan(Duration.ofSeconds(15));
    }

    @Test
    void copiesTopicChangesPromptlyPrunesAndStaysQuietWhenIdle() {
        for (int index = 0; index < 8; index++) {
            cluster.createPartition("topic-" + index);
            simulation.runFor(Duration.ofMillis(500));
            assertThat(cluster.loadIntactBucketImage().getTopic("topic-" + index))
                    .isNotNull();
        }
        for (int index = 0; index < 30; index++) {
            cluster.createPartition("later-" + index);
            simulation.runFor(Duration.ofSeconds(5));
        }
        assertThat(simulation.await(metadataBucket.listCluster(clusterId)).snapshots())
                .hasSize(3);
        assertThat(simulation.await(metadataBucket.listClusterIds())).containsExactly(clusterId);
        // The pointer follows the last snapshot.
        simulation.runFor(BucketMonitor.LISTING_INTERVAL);
        List<String> writtenKeys = new ArrayList<>();
        store.addCallListener(call -> {
            if (call.operation() == StoreCall.Operation.PUT) {
                writtenKeys.add(call.key());
            }
        });
        simulation.runFor(Duration.ofMinutes(3));
        assertThat(writtenKeys)
                .containsOnly(BucketHeartbeat.formatKey(clusterId, 0))
                .hasSizeBetween(34, 36);
    }

    @Test
    void prunesNoVerifiedSnapshotInFavorOfUnverifiedOnes() {
        // The entries of this minute exceed the history, so the next change needs snapshots.
        simulation.runFor(Duration.ofMinutes(1));
        List<String> oldKeys = listSnapshotKeys();
        store.setFaultInjector(call -> call.operation() == StoreCall.Operation.GET
                        && call.key().contains("/snapshot_")
                        && !oldKeys.contains(call.key())
                ? StoreFault.UNAVAILABLE
                : StoreFault.NONE);
        cluster.createPartition("other");
        simulation.runUntil(() -> listSnapshotKeys().size() >= oldKeys.size() + 3);

        store.clearFaults();
        simulation.runUntil(() -> !listSnapshotKeys().contains(oldKeys.getFirst()));

        assertThat(listSnapshotKeys()).hasSize(3).contains(oldKeys.getLast());
    }

    private List<String> listSnapshotKeys() {
        return bucket.getKeys().stream()
                .filter(key -> key.contains("/snapshot_"))
                .toList();
    }

    @Test
    void latePutOfReplacedLeaderDoesNotBecomeNewestSnapshot() {
        simulation.runFor(Duration.ofSeconds(5));
        AtomicBoolean holdNextPut = new AtomicBoolean(true);
        store.holdCalls(call -> call.operation() == StoreCall.Operation.PUT && holdNextPut.getAndSet(false));
        cluster.createPartition("first");
        simulation.runUntil(() -> store.getHeldCallCount() == 1);
        cluster.quorum.changeLeader();
        simulation.runFor(Duration.ofSeconds(3));
        cluster.createPartition("second");
        simulation.runFor(Duration.ofSeconds(1));
        store.releaseCalls();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(cluster.loadIntactBucketImage().getTopic("second")).isNotNull();
    }

    @Test
    void haltsRolledBackQuorumThatFindsNewerSnapshot() {
        simulation.runFor(Duration.ofSeconds(5));
        simulation.getNodes().forEach(SimulatedNode::crash);
        cluster.quorum.discardEntriesAfter(1);
        cluster.controllerNodes.forEach(cluster::startController);
        simulation.runUntil(
                () -> cluster.controllers.values().stream().anyMatch(controller -> controller.getHaltReason() != null));
        assertThat(cluster.loadIntactBucketImage().getTopic("events")).isNotNull();
    }

    @Test
    void restoredGenerationStopsRunningBrokersAndPublishesGapBeforeAnyWrite() {
        simulation.runFor(Duration.ofSeconds(5));
        cluster.brokers
                .values()
                .forEach(broker ->
                        broker.node.allowFatalErrors(error -> error.getMessage().contains("generation=1")));
        int generation = simulation.await(metadataBucket.claimGeneration(clusterId));
        cluster.replaceQuorum(Controller.encodeInitialSnapshot(
                Restoration.createFirstImage(cluster.loadIntactBucketImage(), generation, Map.of())));
        simulation.runUntil(() -> cluster.brokers.values().stream()
                .allMatch(broker -> broker.node.getFatalErrors().size() == 1));
        cluster.brokers.values().forEach(broker -> broker.node.crash());
        cluster.brokers.clear();
        cluster.brokers.put(1, cluster.startBroker(1, simulation.createNode("replacement"), true));
        simulation.runUntil(() -> getPartition().state().readOnly() && cluster.brokers.get(1).brokerEpoch >= 0);

        store.setOutage(true);
        cluster.sendRequest(new ControllerRequest.ReportLog(
                partitionId,
                getPartition().state().leaderEpoch(),
                1,
                cluster.brokers.get(1).brokerEpoch,
                LogPosition.EMPTY,
                List.of(),
                0,
                0,
                false));
        OffsetRange gap =
                cluster.sendRequest(new ControllerRequest.RecoverPartition(partitionId, List.of(2, 3), false));
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(getPartition().state().hasWritableLeader()).isFalse();
        store.setOutage(false);
        simulation.runUntil(() -> getPartition().state().hasWritableLeader());
        assertThat(cluster.loadIntactBucketImage()
                        .getPartition(partitionId)
                        .remoteLog()
                        .gaps())
                .containsExactly(gap);
    }

    private Partition getPartition() {
        return cluster.getImage().getPartition(partitionId);
    }

    private Set<String> listDataKeys() {
        return bucket.getKeys().headSet(MetadataBucket.KEY_PREFIX);
    }

    private RemoteSegment createSegment() {
        long startOffset = getPartition().remoteLog().endOffset();
        int epoch = getPartition().state().leaderEpoch();
        return new RemoteSegment(
                new UUID(7, nextObjectId++),
                epoch,
                startOffset,
                startOffset + SEGMENT_RECORDS,
                epoch,
                100,
                0,
                0,
                100,
                10,
                0);
    }

    private String beginUpload() {
        RemoteSegment segment = createSegment();
        cluster.sendRequest(new BeginUpload(partitionId, segment.toUpload()));
        return ObjectKeys.formatSegmentKey(clusterId, partitionId, segment);
    }

    private List<String> commitSegments(int count) {
        List<String> keys = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            RemoteSegment segment = createSegment();
            cluster.sendRequest(new BeginUpload(partitionId, segment.toUpload()));
            keys.add(ObjectKeys.formatSegmentKey(clusterId, partitionId, segment));
            bucket.putObject(keys.getLast(), new byte[1]);
            cluster.sendRequest(new ControllerRequest.CommitSegment(partitionId, segment));
        }
        return keys;
    }

    private void commitPage(int segmentCount) {
        ManifestPages.EncodedPage page = ManifestPages.encodePage(
                partitionId,
                new UUID(7, nextObjectId++),
                getPartition().state().leaderEpoch(),
                getPartition().remoteLog().segments().subList(0, segmentCount),
                0);
        cluster.sendRequest(new BeginUpload(partitionId, page.reference().toUpload()));
        bucket.putObject(ObjectKeys.formatPageKey(clusterId, partitionId, page.reference()), page.content());
        cluster.sendRequest(new ControllerRequest.CommitPage(partitionId, page.reference(), null));
    }

    private void expireSegments(int segmentCount) {
        cluster.sendRequest(new AdvanceLogStart(
                partitionId, getPartition().state().leaderEpoch(), (long) segmentCount * SEGMENT_RECORDS, -1));
    }

    private void allowBrokersToStopForClaim() {
        cluster.brokers
                .values()
                .forEach(broker ->
                        broker.node.allowFatalErrors(error -> error.getMessage().contains("has claimed generation=")));
    }
}
