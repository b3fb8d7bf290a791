package io.tierlog.simulation.scenarios;

import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.RepeatedTest;

class RetentionScenariosTest extends SimulatedScenarioFixture {
    /** In even seeds the segment is already open when the setting changes. */
    @RepeatedTest(4)
    void expiresRecordsOfTheOpenSegmentSoonAfterAShortRetention() {
        startCluster();
        boolean changesOpenSegment = simulation.getSeed() % 2 == 0;
        if (!changesOpenSegment) {
            cluster.flushPartition(partitionId, false);
        }

        simulation.await(cluster.sendToController(new ControllerRequest.AlterTopicSettings(
                partitionId.topicId(), new TreeMap<>(Map.of("retention.ms", "5000")), List.of(), false, false)));
        if (!changesOpenSegment) {
            producer.produceBatches(1);
        }

        long endOffset = getLog(leader).getEndOffset();
        assertNever(
                "expiry before retention.ms",
                Duration.ofSeconds(5),
                () -> getRemoteLog().logStartOffset() == endOffset);
        simulation.runUntil(() -> getRemoteLog().logStartOffset() == endOffset, Duration.ofSeconds(20));
    }
}
