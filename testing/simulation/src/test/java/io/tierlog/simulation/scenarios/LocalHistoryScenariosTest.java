package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.storage.LocalSegment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** Records that a replica holds on its disk stay readable without the store. */
class LocalHistoryScenariosTest extends SimulatedScenarioFixture {
    @BeforeEach
    void startWithUploadedLocalHistory() {
        startCluster();
        setLocalRetention("3600000");
        uploadSegments(3);
    }

    @RepeatedTest(SEED_COUNT)
    void keepsTheLogOfARestartedFollowerThatMissedUploads() {
        firstFollower.getNode().crash();
        uploadSegments(2);

        restartBroker(firstFollower);
        cluster.waitUntilHealthy();

        assertThat(getLog(firstFollower).getStartOffset()).isZero();
        assertThat(getLog(firstFollower).getSegments().stream()
                        .map(LocalSegment::getChecksum)
                        .toList())
                .isEqualTo(getLog(leader).getSegments().stream()
                        .map(LocalSegment::getChecksum)
                        .toList());
        setLocalRetention("1");
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void servesFromAnotherReplicaWhatARebuiltLeaderLacksDuringAStoreOutage() {
        firstFollower.getNode().crash();
        firstFollower.getNode().getDisk().erase();
        restartBroker(firstFollower);
        cluster.waitUntilHealthy();
        assertThat(getLog(firstFollower).getStartOffset())
                .isEqualTo(getRemoteLog().endOffset());

        store.setOutage(true);
        List<Integer> replicas =
                List.of(firstFollower.getBrokerId(), leader.getBrokerId(), secondFollower.getBrokerId());
        simulation.await(cluster.sendToController(new ControllerRequest.ReassignPartition(partitionId, replicas)));
        simulation.runUntil(() -> getState().leaderId() == firstFollower.getBrokerId());
        leader.getNode().crash();
        simulation.runFor(Duration.ofSeconds(2));

        for (long offset = 0; offset < getRemoteLog().endOffset(); ) {
            ByteBuf batches = simulation
                    .await(startFetch("replay", offset, Duration.ofSeconds(10), 1))
                    .getFirst()
                    .records();
            assertThat(batches.isReadable())
                    .as("the leader returns records at offset=%d", offset)
                    .isTrue();
            assertThat(RecordBatches.getBaseOffset(batches, batches.readerIndex()))
                    .isEqualTo(offset);
            offset = RecordBatches.findEndOffset(batches);
        }
        readHistory();
        setLocalRetention("1");
        verifyHistory();
    }

    private void uploadSegments(int segmentCount) {
        for (int index = 0; index < segmentCount; index++) {
            producer.produceBatches(3);
            cluster.flushPartition(partitionId, false);
        }
    }

    private void setLocalRetention(String retentionMs) {
        ControllerRequest.AlterTopicSettings request = new ControllerRequest.AlterTopicSettings(
                partitionId.topicId(),
                new TreeMap<>(Map.of("local.retention.ms", retentionMs)),
                List.of(),
                false,
                false);
        simulation.await(cluster.getBrokers().stream()
                .map(SimulatedBroker::findReadyBroker)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow()
                .getControllerClient()
                .sendRequest(request));
        simulation.runFor(Duration.ofSeconds(1));
    }
}
