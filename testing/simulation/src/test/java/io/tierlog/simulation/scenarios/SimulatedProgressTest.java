package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.objectformat.TailSection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;

/** What the metadata log learns of the commits of a topic with remote acknowledgements. */
class SimulatedProgressTest extends SimulatedScenarioFixture {
    @Override
    Map<String, String> getTopicSettings() {
        return Map.of("local.retention.ms", "1");
    }

    @RepeatedTest(2)
    void recordsCommitsOnlyWhileTheStreamIsLate() {
        startCluster();
        simulation.runFor(Duration.ofSeconds(2));
        long recordedOffset = getRecordedEndOffset();
        producer.startProducing(Duration.ofMillis(50));
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(getRecordedEndOffset()).isEqualTo(recordedOffset);
        assertThat(getLog(leader).getHighWatermark()).isGreaterThan(recordedOffset);

        store.setOutage(true);
        simulation.runFor(Duration.ofMillis(200));
        long lateOffset = getLog(leader).getHighWatermark();
        assertThat(lateOffset).isGreaterThan(getLog(leader).getStoredEndOffset());
        simulation.runUntil(() -> getRecordedEndOffset() >= lateOffset, Duration.ofSeconds(2));
        producer.stopProducing();
        verifyHistory();
    }

    @RepeatedTest(2)
    void uploadsNoStoredRecordAgainAfterTheLossOfTheLeaderAndTheActiveController() {
        startCluster();
        producer.produceBatches(50);
        simulation.runFor(Duration.ofSeconds(1));
        long storedEndOffset = getLog(leader).getHighWatermark();
        assertThat(cluster.getImage().findStoredEndOffset(partitionId)).isLessThan(storedEndOffset);
        List<String> earlierKeys = checker.getTailCheck().listObjectKeys();

        leader.getNode().crash();
        cluster.getControllers().getQuorum().getLeader().crash();
        producer.produceBatches(1);

        assertThat(checker.getTailCheck().listObjectKeys().stream()
                        .filter(key -> !earlierKeys.contains(key))
                        .flatMap(key -> checker.getTailCheck().readIndex(key).sections().stream())
                        .map(TailSection::extent)
                        .filter(extent -> extent.partitionId().equals(partitionId)))
                .isNotEmpty()
                .allMatch(extent -> extent.startOffset() >= storedEndOffset);
        verifyHistory();
    }

    private long getRecordedEndOffset() {
        return cluster.getImage().getCommittedLog(partitionId).endOffset();
    }
}
