package io.tierlog.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.IncrementId;
import io.tierlog.objectformat.IncrementListing;
import io.tierlog.objectformat.MetadataIncrement;
import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.SimulatedObjectStore;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.simulatedio.StoreFault;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The increments of the metadata log in the bucket. */
class MetadataIncrementTest {
    private final ControlPlane cluster = new ControlPlane(1, 3, 3);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedObjectStore store = simulation.getObjectStore();
    private final SimulatedBucket bucket = store.getBucket();
    private final UUID clusterId = cluster.getImage().clusterId();

    @BeforeEach
    void publishTopics() {
        cluster.sendRequest(new ControllerRequest.ConfirmSnapshot());
        for (int index = 0; index < 4; index++) {
            publishTopic("topic-" + index);
        }
    }

    @Test
    void publishesAfterAFailoverWithoutASnapshot() {
        store.holdCalls(call -> call.key().contains("/snapshot_"));
        cluster.quorum.getLeader().crash();
        simulation.runFor(Duration.ofSeconds(3));
        publishTopic("later");

        assertThat(store.getHeldCallCount()).isZero();
        store.releaseCalls();
        assertThat(cluster.loadBucketImage(new TreeMap<>()).getTopic("later")).isNotNull();
    }

    @Test
    void restoresEveryPublishedChangeDespiteAnyOneDamagedOrMissingObject() {
        MetadataImage expected = stopControllers();
        List<String> keys = bucket.getKeys().stream()
                .filter(key -> key.contains("/snapshot_") || key.contains("/increment_"))
                .toList();
        assertThat(keys).hasSizeGreaterThanOrEqualTo(10);
        for (String key : keys) {
            byte[] content = bucket.findObject(key);
            bucket.putObject(key, new byte[100]);
            assertThat(cluster.loadBucketImage(new TreeMap<>()).topics())
                    .as("damaged %s", key)
                    .isEqualTo(expected.topics());
            bucket.removeObject(key);
            assertThat(cluster.loadBucketImage(new TreeMap<>()).topics())
                    .as("missing %s", key)
                    .isEqualTo(expected.topics());
            bucket.putObject(key, content);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesToRestoreBelowALostIncrement(boolean isLast) {
        stopControllers();
        List<IncrementId> increments = List.copyOf(listIncrements().keysById().keySet());
        if (isLast) {
            increments.getLast().formatKeys().forEach(key -> bucket.putObject(key, new byte[100]));
        } else {
            increments.get(increments.size() - 2).formatKeys().forEach(bucket::removeObject);
        }
        assertThatThrownBy(() -> cluster.loadBucketImage(new TreeMap<>()))
                .hasMessageContaining("Both copies of the metadata increment");
    }

    @Test
    void yieldsOnlyImagesOfTheLogWhateverTheOrderOfArrivalIs() throws IOException {
        cluster.quorum.changeLeader();
        simulation.runFor(Duration.ofSeconds(3));
        publishTopic("later");
        MetadataBucket metadataBucket = new MetadataBucket(store.createClient());
        MetadataImage snapshot = simulation.await(metadataBucket.loadSnapshot(simulation
                .await(metadataBucket.listCluster(clusterId))
                .listUsableSnapshots()
                .getLast()));
        List<String> keys = new ArrayList<>(listIncrementKeys());
        for (int seed = 0; seed < 20; seed++) {
            Collections.shuffle(keys, new Random(seed));
            MetadataImage image = snapshot;
            for (int arrivedCount = 1; arrivedCount <= keys.size(); arrivedCount++) {
                IncrementListing listing = IncrementListing.parseKeys(keys.subList(0, arrivedCount));
                for (IncrementId id :
                        listing.findChain(image.generation(), image.position().index())) {
                    String key = listing.listKeys(id).getFirst();
                    image = MetadataIncrement.decodeObject(bucket.findObject(key), key)
                            .applyEntries(image);
                    assertThat(cluster.brokers.get(1).images).contains(image);
                }
            }
            assertThat(image.getTopic("later")).isNotNull();
        }
    }

    @Test
    void replacesAnIncrementThatIsDamagedLater() {
        String key = listIncrementKeys().getLast();
        bucket.putObject(key, new byte[100]);
        simulation.runUntil(() -> bucket.findObject(key) == null, Duration.ofSeconds(40));

        Map<String, String> damageByKey = new TreeMap<>();
        assertThat(cluster.loadBucketImage(damageByKey).getTopic("topic-3")).isNotNull();
        assertThat(damageByKey).isEmpty();
    }

    @Test
    void deletesOnlyTheIncrementsThatBothSnapshotsHave() {
        List<String> firstKeys = listIncrementKeys();
        for (int second = 0; second < 200; second += 2) {
            publishTopic("second-" + second);
            simulation.runFor(Duration.ofSeconds(2));
        }
        MetadataImage expected = stopControllers();
        assertThat(listIncrementKeys()).doesNotContainAnyElementsOf(firstKeys);

        bucket.putObject(
                bucket.getKeys().stream()
                        .filter(key -> key.contains("/snapshot_"))
                        .toList()
                        .getLast(),
                new byte[100]);
        assertThat(cluster.loadBucketImage(new TreeMap<>()).topics()).isEqualTo(expected.topics());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void haltsARolledBackQuorumWhoseLogHasPassedTheIncrementsDuringAStoreOutage(boolean blocksListings) {
        simulation.runFor(Duration.ofSeconds(3));
        long publishedIndex = stopControllers().position().index();
        cluster.brokers.values().forEach(broker -> broker.node.crash());
        cluster.quorum.discardEntriesAfter(5);
        store.setOutage(true);
        cluster.controllerNodes.forEach(cluster::startController);
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.getImage().position().index()).isGreaterThan(publishedIndex);

        store.setOutage(false);
        store.setFaultInjector(call ->
                blocksListings && call.operation() == StoreCall.Operation.LIST ? StoreFault.HANG : StoreFault.NONE);
        simulation.runUntil(
                () -> cluster.controllers.values().stream().anyMatch(controller -> controller.getHaltReason() != null));
    }

    private void publishTopic(String name) {
        cluster.createPartition(name);
        cluster.sendRequest(new ControllerRequest.ConfirmSnapshot());
    }

    /** Returns the last image of the controllers. */
    private MetadataImage stopControllers() {
        MetadataImage image = cluster.getImage();
        cluster.controllerNodes.forEach(SimulatedNode::crash);
        simulation.runFor(Duration.ofSeconds(1));
        return image;
    }

    private List<String> listIncrementKeys() {
        return bucket.getKeys().stream()
                .filter(key -> IncrementId.parseKey(key) != null)
                .toList();
    }

    private IncrementListing listIncrements() {
        return IncrementListing.parseKeys(listIncrementKeys());
    }
}
