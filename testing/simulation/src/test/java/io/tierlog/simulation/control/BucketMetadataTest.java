package io.tierlog.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.broker.control.ControllerStatus;
import io.tierlog.controller.bucket.BucketMonitor;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectformat.SnapshotId;
import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.SimulatedObjectStore;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.simulatedio.StoreFault;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The active controller's maintenance of the marker, the probes and the snapshots. */
class BucketMetadataTest {
    private final ControlPlane cluster = new ControlPlane(1, 3, 3);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedObjectStore store = simulation.getObjectStore();
    private final SimulatedBucket bucket = store.getBucket();
    private final MetadataBucket metadataBucket = new MetadataBucket(store.createClient());
    private final UUID clusterId = cluster.getImage().clusterId();

    @BeforeEach
    void publishTopic() {
        cluster.createPartition("events");
        cluster.sendRequest(new ControllerRequest.ConfirmSnapshot());
    }

    @Test
    void confirmsAChangeOnlyWhenItsObjectsHaveBeenReadBack() {
        assertThat(listSnapshots()).hasSize(2).allMatch(id -> loadSnapshot(id).getTopic("events") != null);

        store.setFaultInjector(
                call -> call.operation() == StoreCall.Operation.GET ? StoreFault.CORRUPT_RESPONSE : StoreFault.NONE);
        cluster.createPartition("later");
        assertThatThrownBy(() -> cluster.sendRequest(new ControllerRequest.ConfirmSnapshot()))
                .hasMessageContaining("other bytes than were written");
        waitForBucketProblem(problem -> problem.contains("Cannot write the metadata snapshot"));

        store.clearFaults();
        waitForBucketProblem(problem -> problem.isEmpty());
        cluster.sendRequest(new ControllerRequest.ConfirmSnapshot());
        cluster.controllerNodes.forEach(SimulatedNode::crash);
        for (String key : List.copyOf(bucket.getKeys())) {
            byte[] content = bucket.findObject(key);
            bucket.removeObject(key);
            assertThat(cluster.loadIntactBucketImage().getTopic("later"))
                    .as("without %s", key)
                    .isNotNull();
            bucket.putObject(key, content);
        }
    }

    @Test
    void replacesASnapshotThatIsDamagedLater() {
        simulation.runFor(Duration.ofMinutes(2));
        SnapshotId damaged = listSnapshots().getFirst();
        bucket.putObject(damaged.formatKey(), new byte[100]);

        simulation.runFor(Duration.ofSeconds(15));

        assertThat(listSnapshots())
                .hasSize(2)
                .doesNotContain(damaged)
                .allMatch(id -> loadSnapshot(id).getTopic("events") != null);
    }

    @Test
    void answersTheProbeOfARestoreAlsoAcrossAFailover() {
        String key = MetadataListing.formatProbeKey(clusterId, new UUID(1, 1));
        bucket.putObject(key, new byte[0]);
        cluster.quorum.getLeader().crash();

        simulation.runUntil(() -> bucket.findObject(key) == null, BucketMonitor.LISTING_INTERVAL.multipliedBy(3));
    }

    @Test
    void writesNothingToABucketWithoutTheMarker() {
        cluster.controllerNodes.forEach(SimulatedNode::crash);
        simulation.runFor(Duration.ofSeconds(5));
        simulation.await(store.createClient().deleteObjects(List.copyOf(bucket.getKeys())));
        cluster.controllerNodes.forEach(cluster::startController);

        waitForBucketProblem(problem -> problem.contains("is not the bucket of clusterId=" + clusterId));
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(bucket.getKeys()).isEmpty();

        bucket.putObject(
                MetadataListing.formatMarkerKey(clusterId, cluster.getImage().bucketId()), new byte[0]);
        waitForBucketProblem(problem -> problem.isEmpty());
        assertThat(listSnapshots()).isNotEmpty();
    }

    private List<SnapshotId> listSnapshots() {
        return simulation.await(metadataBucket.listCluster(clusterId)).listUsableSnapshots();
    }

    private MetadataImage loadSnapshot(SnapshotId id) {
        return simulation.await(metadataBucket.loadSnapshot(id));
    }

    private void waitForBucketProblem(Predicate<String> condition) {
        for (int second = 0; !condition.test(fetchBucketProblem()); second++) {
            assertThat(second)
                    .as("seconds with problem=%s", fetchBucketProblem())
                    .isLessThan(30);
            simulation.runFor(Duration.ofSeconds(1));
        }
    }

    /** Returns the active controller's problem as a broker reports it, or an empty string. */
    private String fetchBucketProblem() {
        return simulation.await(cluster.brokers.get(1).client.describeControllers()).stream()
                .map(ControllerStatus::problem)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse("");
    }
}
