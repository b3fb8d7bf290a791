package io.tierlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Hold;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.check.SurvivalCheck;
import io.tierlog.simulation.client.InvariantChecker;
import io.tierlog.simulation.client.SimulatedProducer;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows that the simulator's checks of invariants 6 and 9 can fail. */
class PlantedFaultTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.getSimulation();
    private final InvariantChecker checker = new InvariantChecker(cluster);
    private final SurvivalCheck survivalCheck = checker.getSurvivalCheck();
    private PartitionId partitionId;
    private long endOffset;

    @BeforeEach
    void writeRecords() {
        cluster.getControllers().setRemoteAckDefault(false);
        cluster.startAllNodes();
        cluster.waitUntilHealthy();
        partitionId = cluster.createTopic("events", 1, Map.of("retention.ms", "20000", "segment.ms", "900000"))
                .getFirst();
        new SimulatedProducer(cluster, checker.getHistory(partitionId), true).produceBatches(5);
        endOffset = checker.getCommits(partitionId).getEndOffset();
    }

    @Test
    void acceptsARemovalAfterTheRetentionHasElapsed() {
        cluster.flushPartition(partitionId, false);
        simulation.runUntil(() -> cluster.getPartition(partitionId).remoteLog().logStartOffset() > 0);
        assertThat(Duration.ofNanos(simulation.getNowNanos())).isGreaterThan(Duration.ofSeconds(20));
    }

    @Test
    void catchesAJumpOfTheClusterTime() {
        cluster.flushPartition(partitionId, false);
        // The cluster time follows the controllers' monotonic clocks, so this makes it jump.
        cluster.getControllers().getNodes().forEach(node -> node.advanceMonotonicClock(Duration.ofSeconds(2)));
        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(30)))
                .hasMessageContaining("Retention: logStartOffset moved from 0 to " + endOffset);
    }

    @Test
    void catchesAFirstOffsetThatRisesAboveRecords() {
        MetadataImage image = cluster.getImage();
        MetadataImage raised = image.applyEntry(
                image.position(), List.of(new MetadataRecord.FirstOffsetRestored(partitionId, endOffset)));
        assertThatThrownBy(() -> checker.getDeletionCheck().checkImage(raised))
                .hasMessageContaining("firstOffset=%d instead of 0", endOffset);
    }

    @Test
    void catchesAGapOverTheRecordsOfOneSurvivingDisk() {
        survivalCheck.destroyDisks(() -> eraseDisks(cluster.getBrokers().subList(0, 2)));
        assertThatThrownBy(() -> checkGap(endOffset - 1, 1 << 24))
                .hasMessageContaining("the records below offset=%d have a copy", endOffset);
    }

    @Test
    void catchesALossThatNoGapReports() {
        survivalCheck.destroyDisks(() -> eraseDisks(cluster.getBrokers()));
        assertThatThrownBy(survivalCheck::checkRecovery).hasMessageContaining("No gap reports the loss");
        checkGap(0, 1 << 24);
        survivalCheck.checkRecovery();
    }

    @Test
    void catchesAGapThatLeavesLostOffsetsForReuse() {
        survivalCheck.destroyDisks(() -> eraseDisks(cluster.getBrokers()));
        assertThatThrownBy(() -> checkGap(0, endOffset - 1)).hasMessageContaining("committedOffset=" + endOffset);
    }

    @Test
    void catchesTheDeletionOfACopyThatAConfirmedGapSkips() {
        survivalCheck.acceptUnreachableCopies(partitionId);
        checkGap(0, 1 << 24);
        eraseDisks(cluster.getBrokers());
        assertThatThrownBy(survivalCheck::checkRecovery)
                .hasMessageContaining("no disk has the skipped record at offset=0");
    }

    @Test
    void catchesAnEarlyAcknowledgement() {
        // This topic lacks remote.ack.enable, so its leader acknowledges before the upload.
        checker.getHistory(partitionId)
                .setAcknowledgementListener(offset -> checker.getTailCheck()
                        .checkAcknowledgement(partitionId, checker.getCommits(partitionId), offset));

        assertThatThrownBy(this::produceBatch).hasMessageContaining("Early acknowledgement");
    }

    @Test
    void catchesAHoleInTheTail() {
        simulation.runFor(Duration.ofSeconds(3));
        produceBatch();
        simulation.runFor(Duration.ofSeconds(2));
        simulation
                .getObjectStore()
                .getBucket()
                .removeObject(checker.getTailCheck().listObjectKeys().getFirst());

        assertThatThrownBy(() -> cluster.flushPartition(partitionId, false))
                .hasMessageContaining("Hole in the tail: no object has offset=0");
    }

    private void produceBatch() {
        new SimulatedProducer(cluster, checker.getHistory(partitionId), true).produceBatches(1);
    }

    @Test
    void catchesTheLossOfAConfirmedHold() {
        checker.getDeletionCheck().confirmHold(partitionId.topicId(), new Hold("audit", "earliest", List.of(), 0));

        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(1)))
                .hasMessageContaining("lacks the confirmed Hold");
    }

    @Test
    void catchesTheRemovalOfAHeldRecord() {
        MetadataImage image = checkEntry(
                cluster.getImage(),
                new MetadataRecord.HoldCreated(partitionId.topicId(), new Hold("audit", "1", List.of(), 1)));

        assertThatThrownBy(() -> checkEntry(image, new MetadataRecord.LogStartAdvanced(partitionId, 2, -1)))
                .hasMessageContaining("moved from 0 to 2 despite Hold");
    }

    @Test
    void catchesARemovalWithinTheDeletionDelay() {
        cluster.getControllers().setDeletionDelay(Duration.ofDays(1));

        assertThatThrownBy(
                        () -> checkEntry(cluster.getImage(), new MetadataRecord.LogStartAdvanced(partitionId, 2, -1)))
                .hasMessageContaining("before the end of the deletion delay");
        assertThatThrownBy(() -> checkEntry(cluster.getImage(), new MetadataRecord.TopicDeleted(partitionId.topicId())))
                .hasMessageContaining("topic=events was removed");
    }

    private MetadataImage checkEntry(MetadataImage image, MetadataRecord record) {
        MetadataImage nextImage = image.applyEntry(image.position(), List.of(record));
        checker.getDeletionCheck().checkImage(nextImage);
        return nextImage;
    }

    private void checkGap(long startOffset, long gapEndOffset) {
        survivalCheck.checkGaps(partitionId, List.of(new OffsetRange(startOffset, gapEndOffset)), Long.MAX_VALUE);
    }

    private static void eraseDisks(List<SimulatedBroker> brokers) {
        for (SimulatedBroker broker : brokers) {
            broker.getNode().losePower();
            broker.getNode().getDisk().erase();
        }
    }
}
