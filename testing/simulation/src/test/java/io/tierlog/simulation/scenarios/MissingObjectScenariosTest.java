package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.simulation.client.PartitionHistory;
import io.tierlog.simulation.client.SimulatedProducer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;

/** Objects that have disappeared from the bucket. */
class MissingObjectScenariosTest extends SimulatedScenarioFixture {
    @Override
    int getBrokerCount() {
        return 4;
    }

    @RepeatedTest(3)
    void retainsTheSegmentOfAMissingObjectWhenItsReplicaMoves() {
        String key = uploadSegments(1).getFirst();
        RemoteSegment entry = getRemoteLog().segments().getFirst();
        // The refused writes prevent a repair.
        store.setFaultInjector(call -> call.key().equals(key) && call.operation() != StoreCall.Operation.GET
                ? StoreFault.UNAVAILABLE
                : StoreFault.NONE);
        store.getBucket().removeObject(key);
        simulation.runFor(Duration.ofSeconds(30));

        List<Integer> replicas = getState().replicas();
        List<Integer> targetReplicas = Stream.of(1, 2, 3, 4)
                .filter(brokerId -> !brokerId.equals(replicas.getLast()))
                .toList();
        simulation.await(
                cluster.sendToController(new ControllerRequest.ReassignPartition(partitionId, targetReplicas)));
        simulation.runFor(Duration.ofSeconds(30));

        SimulatedDisk disk = cluster.getBroker(replicas.getLast()).getNode().getDisk();
        assertThat(getState().replicas()).isEqualTo(targetReplicas);
        assertThat(disk.listFiles())
                .filteredOn(path -> path.toString().contains("/retained/"))
                .extracting(disk::getFileSize)
                .containsExactly(entry.sizeBytes());
    }

    @RepeatedTest(3)
    void deletesOnlyTheRemovedSegmentsOfAPartlyPurgedMissingPage() {
        List<String> keys = uploadSegments(8);
        PageReference page = getRemoteLog().pages().getFirst();
        long offset = ObjectKeys.parseKey(keys.get(1)).upload().startOffset() + 1;
        assertThat(offset).isLessThan(page.endOffset());
        String pageKey = ObjectKeys.formatPageKey(cluster.getImage().clusterId(), partitionId, page);
        store.setFaultInjector(call -> call.key().equals(pageKey) && call.operation() == StoreCall.Operation.PUT
                ? StoreFault.UNAVAILABLE
                : StoreFault.NONE);
        store.getBucket().removeObject(pageKey);

        simulation.await(cluster.sendToController(
                new ControllerRequest.AdvanceLogStart(partitionId, getState().leaderEpoch(), offset, -1)));
        simulation.await(cluster.sendToController(new ControllerRequest.PurgeTopic(partitionId.topicId())));
        simulation.runUntil(() -> cluster.getImage().deletionQueue().deletions().isEmpty());

        assertThat(listSegmentKeys()).isEqualTo(keys.subList(1, keys.size()));
    }

    /** The invariant checker would reject the removal of objects, so it does not observe this partition. */
    private List<String> uploadSegments(int segmentCount) {
        startCluster();
        partitionId = cluster.createTopic("unchecked", 1, Map.of()).getFirst();
        producer = new SimulatedProducer(cluster, new PartitionHistory(partitionId), true);
        for (int index = 0; index < segmentCount; index++) {
            producer.produceBatches(2);
            cluster.flushPartition(partitionId, false);
        }
        simulation.runFor(Duration.ofSeconds(5));
        return listSegmentKeys();
    }

    private List<String> listSegmentKeys() {
        return store.getBucket().getKeys().stream()
                .filter(key -> key.contains(partitionId.topicId().toString()) && key.endsWith(".segment"))
                .sorted(Comparator.comparingLong(
                        key -> ObjectKeys.parseKey(key).upload().startOffset()))
                .toList();
    }
}
