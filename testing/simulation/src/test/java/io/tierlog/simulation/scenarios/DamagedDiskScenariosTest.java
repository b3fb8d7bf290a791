package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.Topic;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.simulation.client.SimulatedCommitter;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.storage.LocalSegment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;

/** Damaged files on a broker that has little space, or the only local copy. */
class DamagedDiskScenariosTest extends SimulatedScenarioFixture {
    private static final long CAPACITY_BYTES = 100_000;

    @Override
    boolean needsLocalAcknowledgements() {
        return true;
    }

    @RepeatedTest(SEED_COUNT)
    void deletesARedundantQuarantineWhoseSpaceIsNeeded() {
        startCluster();

        restartWithLargeQuarantine(firstFollower);

        assertThat(hasQuarantine(firstFollower)).isTrue();
        simulation.runUntil(() -> !hasQuarantine(firstFollower));
        verifyHistory();
    }

    @RepeatedTest(3)
    void keepsAQuarantineWhileThereIsSpace() {
        startCluster();
        firstFollower.getNode().crash();
        damageMetadata(firstFollower);

        restartBroker(firstFollower);

        assertNever("the quarantine was deleted", Duration.ofSeconds(30), () -> !hasQuarantine(firstFollower));
    }

    @RepeatedTest(SEED_COUNT)
    void keepsAQuarantineThatMayHoldTheLastCopy() {
        startCluster();
        store.setFaultInjector(_ -> StoreFault.UNAVAILABLE);
        producer.produceBatches(5);
        for (SimulatedBroker broker : List.of(leader, secondFollower)) {
            broker.getNode().losePower();
            broker.getNode().getDisk().erase();
        }

        restartWithLargeQuarantine(firstFollower);

        assertNever("the quarantine was deleted", Duration.ofSeconds(30), () -> !hasQuarantine(firstFollower));
    }

    @RepeatedTest(SEED_COUNT)
    void rebuildsTheOffsetsTopicFromAReplicaWithADamagedUploadedSegment() {
        cluster.startAllNodes();
        cluster.waitUntilHealthy();
        cluster.createTopic("events", 1, Map.of());
        partitionId = cluster.createTopic(Topic.OFFSETS_TOPIC_NAME, 1, Map.of("retention.ms", "-1"))
                .getFirst();
        checker.getHistory(partitionId).allowDeletionBelow(Long.MAX_VALUE);
        SimulatedCommitter committer = new SimulatedCommitter(cluster, checker, partitionId, "events", "billing");
        committer.startCommitting();
        committer.awaitCommit();
        committer.verifyAndStop();
        simulation.runFor(Duration.ofSeconds(1));
        cluster.flushPartition(partitionId, false);
        simulation.runFor(Duration.ofSeconds(15));
        leader = cluster.getBroker(getState().leaderId());
        LocalSegment segment = getLog(leader).getSegments().getFirst();
        assertThat(segment.getEndOffset()).isLessThanOrEqualTo(getRemoteLog().endOffset());
        leader.getNode().getDisk().corruptFile(segment.getPath(), 70);

        for (SimulatedBroker broker : cluster.getBrokers()) {
            if (!broker.equals(leader)) {
                broker.getNode().losePower();
                broker.getNode().getDisk().erase();
            }
        }
        simulation.runFor(Duration.ofSeconds(5));
        leader.getNode().crash();
        cluster.startAllNodes();

        cluster.waitUntilHealthy();
        committer.startCommitting();
        committer.verifyAndStop();
    }

    private void restartWithLargeQuarantine(SimulatedBroker broker) {
        broker.getNode().crash();
        damageMetadata(broker);
        broker.setCapacityBytes(CAPACITY_BYTES);
        restartBroker(broker);
    }

    private static void damageMetadata(SimulatedBroker broker) {
        broker.getNode().getDisk().corruptFile(SimulatedBroker.DATA_DIRECTORY.resolve("storage.metadata"), 10);
    }

    private static boolean hasQuarantine(SimulatedBroker broker) {
        SimulatedDisk disk = broker.getNode().getDisk();
        return disk.listFiles().stream()
                .anyMatch(path -> path.startsWith(SimulatedBroker.DATA_DIRECTORY.resolve("quarantine")));
    }
}
