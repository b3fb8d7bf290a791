package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailObject;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.simulation.client.SimulatedProducer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** The indexes of a stream whose partitions are idle but for one. */
class SimulatedTailIndexTest extends SimulatedScenarioFixture {
    private static final int IDLE_PARTITION_COUNT = 60;

    private List<PartitionId> idlePartitions;
    private TailStream stream;

    @Override
    Map<String, String> getTopicSettings() {
        return Map.of();
    }

    @RepeatedTest(1)
    void listsAboutAsManyExtentsAsTheActivePartitionsHave() {
        writeToIdlePartitionsOnce();
        int firstIndex = listKeys().size();
        produceObjects(60);
        List<String> keys = listKeys();
        assertThat(idlePartitions).hasSizeGreaterThan(10);
        assertThat(keys.subList(firstIndex, keys.size()).stream()
                        .mapToInt(key -> checker.getTailCheck()
                                .readIndex(key)
                                .streamExtents()
                                .size())
                        .average()
                        .orElseThrow())
                .isLessThan(2.5);
    }

    /** The repetitions have intact bases, a damaged newer one, and a missing newer one. */
    @RepeatedTest(3)
    void sealsWithTheStoredEndsOfIdlePartitions(RepetitionInfo repetition) {
        writeToIdlePartitionsOnce();
        while (readLastIndex().bases() == null) {
            produceObjects(1);
        }
        assertThat(readLastIndex().streamExtents()).hasSize(1);
        String baseKey = new TailKey(
                        cluster.getImage().clusterId(),
                        stream,
                        readLastIndex().bases().newerSequence())
                .formatKey();
        // The next leaders would upload the segments at once, and the seal omits what those have.
        store.setFaultInjector(call -> call.key().startsWith("data/") ? StoreFault.UNAVAILABLE : StoreFault.NONE);
        leader.getNode().crash();
        if (repetition.getCurrentRepetition() == 2) {
            checker.getTailCheck().damageObject(baseKey, 20);
        } else if (repetition.getCurrentRepetition() == 3) {
            checker.getTailCheck().damageObject(baseKey, 20);
            store.getBucket().removeObject(baseKey);
        }
        simulation.runUntil(
                () -> cluster.getImage().tail().getStream(stream.streamId()).hasSeal(), Duration.ofSeconds(3));

        TailStream sealed = cluster.getImage().tail().getStream(stream.streamId());
        assertThat(idlePartitions)
                .allSatisfy(idleId -> assertThat(TailExtent.findEndOffset(sealed.listExtents(idleId), 0))
                        .isPositive()
                        .isEqualTo(checker.getCommits(idleId).getEndOffset()));
    }

    private void writeToIdlePartitionsOnce() {
        startCluster();
        idlePartitions = cluster.createTopic("idle", IDLE_PARTITION_COUNT, Map.of()).stream()
                .filter(idleId -> cluster.getPartition(idleId).state().leaderId() == leader.getBrokerId())
                .toList();
        idlePartitions.forEach(
                idleId -> new SimulatedProducer(cluster, checker.getHistory(idleId), true).produceBatches(1));
        stream = cluster.getImage().tail().streams().values().stream()
                .filter(candidate -> candidate.brokerId() == leader.getBrokerId())
                .toList()
                .getLast();
        produceObjects(30);
    }

    private void produceObjects(int count) {
        for (int index = 0; index < count; index++) {
            producer.produceBatches(1);
        }
    }

    private List<String> listKeys() {
        String prefix = new TailKey(cluster.getImage().clusterId(), stream, 0).formatStreamPrefix();
        return checker.getTailCheck().listObjectKeys().stream()
                .filter(key -> key.startsWith(prefix))
                .toList();
    }

    private TailObject readLastIndex() {
        return checker.getTailCheck().readIndex(listKeys().getLast());
    }
}
