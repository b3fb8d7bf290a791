package io.tierlog.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.broker.control.MetadataClient;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.controller.Controller;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.AllocateProducerIds;
import io.tierlog.metadata.rpc.ControllerRequest.ReadBarrier;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ControllerRequestTest {
    @Test
    void handsOverImageBeforeResultAndRejection() {
        ControlPlane cluster = new ControlPlane(1, 3, 3);
        ControlPlane.TestBroker broker = cluster.brokers.get(1);
        CompletableFuture<Boolean> first = broker.client
                .sendRequest(ControlPlane.buildCreation("events"))
                .thenApply(_ -> broker.getImage().getTopic("events") != null);
        CompletableFuture<Boolean> second = broker.client
                .sendRequest(ControlPlane.buildCreation("events"))
                .handle((_, error) -> ((RequestException) error).getError() == Errors.TOPIC_ALREADY_EXISTS
                        && broker.getImage().getTopic("events") != null);
        assertThat(cluster.simulation.await(first)).isTrue();
        assertThat(cluster.simulation.await(second)).isTrue();
    }

    @Test
    void rejectsRequestWithNullComponentUnlessItIsNullable() {
        ControlPlane cluster = new ControlPlane(1, 3, 3);
        MetadataClient client = cluster.brokers.get(1).client;
        assertThat(cluster.simulation.awaitFailure(
                        client.sendRequest(new ControllerRequest.ElectPreferredLeader(new PartitionId(null, 0)))))
                .isInstanceOf(RequestException.class)
                .hasMessage("Request.request.partitionId.topicId must not be null");
        assertThat(cluster.simulation.awaitFailure(client.sendRequest(
                        new ControllerRequest.ReassignPartition(cluster.createPartition("events"), null))))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        error -> assertThat(error.getError()).isEqualTo(Errors.NO_REASSIGNMENT_IN_PROGRESS));
    }

    @Test
    void repeatsBarrierButNoChangeAfterControllerFailure() {
        ControlPlane cluster = new ControlPlane(1, 3, 3);
        cluster.createPartition("events");
        MetadataClient client = cluster.brokers.get(1).client;
        cluster.quorum.getLeader().losePower();
        CompletableFuture<?> barrier = client.sendRequest(new ReadBarrier());
        CompletableFuture<?> creation = client.sendRequest(ControlPlane.buildCreation("late"));
        assertThat(cluster.simulation.awaitFailure(creation)).isInstanceOf(TimeoutException.class);
        assertThat(cluster.simulation.await(barrier)).isEqualTo(new ControllerRequest.Done());
    }

    @Test
    void leaderWithoutQuorumAnswersNeitherBarrierNorRejection() {
        ControlPlane cluster = new ControlPlane(1, 3, 3);
        cluster.createPartition("events");
        cluster.quorum.setAvailable(false);
        MetadataClient client = cluster.brokers.get(1).client;
        CompletableFuture<?> barrier = client.sendRequest(new ReadBarrier());
        CompletableFuture<?> duplicate = client.sendRequest(ControlPlane.buildCreation("events"));
        assertThat(cluster.simulation.awaitFailure(barrier)).isInstanceOf(TimeoutException.class);
        assertThat(cluster.simulation.awaitFailure(duplicate)).isInstanceOf(TimeoutException.class);
    }

    @Test
    void sendsSnapshotToBrokerThatIsFarBehind() {
        ControlPlane cluster = new ControlPlane(1, 3, 3);
        ControlPlane.TestBroker broker = cluster.brokers.get(1);
        cluster.createPartition("events");
        cluster.simulation.getNetwork().isolate(broker.node);
        cluster.simulation.runFor(Duration.ofMinutes(2));
        cluster.simulation.getNetwork().healAll();
        cluster.waitUntilBrokersAreActive();
        cluster.simulation.runUntil(() -> broker.getImage().equals(cluster.getImage()));
        assertThat(broker.images.size()).isLessThan(20);
    }

    @Test
    void refusesControllersOfAnotherCluster() {
        ControlPlane cluster = new ControlPlane(1, 3, 3);
        cluster.replaceQuorum(null);
        SimulatedNode restartedNode = cluster.brokers.get(1).node;
        restartedNode.allowFatalErrors(_ -> true);
        cluster.restartBroker(1);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(restartedNode.getFatalErrors())
                .singleElement()
                .satisfies(error -> assertThat(error).hasMessageContaining("belongs to clusterId"));
        assertThat(cluster.brokers.get(2).client.isConnected()).isFalse();
        assertThat(cluster.getImage().brokers()).isEmpty();
    }

    @Test
    void haltsRolledBackQuorumEvenAfterItsIndexHasPassedTheBrokers() {
        ControlPlane cluster = new ControlPlane(1, 1, 3);
        cluster.simulation.getObjectStore().setOutage(true);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.createPartition("events");
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.brokers.values().forEach(broker -> broker.node.losePower());
        cluster.controllerNodes.getFirst().crash();
        cluster.quorum.discardEntriesAfter(1);
        cluster.startController(cluster.controllerNodes.getFirst());
        cluster.startBroker(4, cluster.simulation.createNode("new-broker"));
        cluster.simulation.runFor(Duration.ofSeconds(60));
        Controller controller = cluster.controllers.get("controller-1");
        assertThat(controller.getImage().position().index())
                .isGreaterThan(cluster.brokers.get(1).getImage().position().index());

        cluster.restartBroker(1);
        cluster.simulation.runUntil(() -> controller.getHaltReason() != null);
        long haltIndex = controller.getImage().position().index();
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(controller.getHaltReason()).contains("broker 1 has applied");
        assertThat(controller.getImage().position().index()).isEqualTo(haltIndex);
        assertThat(cluster.brokers.get(1).images).isEmpty();
    }

    @Test
    void keepsResultsUniqueAndBarriersCurrentUnderRandomFaults() {
        for (int seed = 0; seed < 40; seed++) {
            runRandomFaults(seed);
        }
    }

    @Test
    void repeatsTheSameTraceForOneSeed() {
        assertThat(runRandomFaults(100)).isEqualTo(runRandomFaults(100));
    }

    private static long runRandomFaults(int seed) {
        ControlPlane cluster = new ControlPlane(seed, 3, 3);
        Simulation simulation = cluster.simulation;
        Random random = new Random(seed);
        cluster.quorum.setUnknownOutcomeProbability(0.02);
        List<Long> firstIds = new ArrayList<>();
        List<String> staleBarriers = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            if (step % 5 == 0) {
                injectFault(cluster, random);
            }
            ControlPlane.TestBroker broker = cluster.brokers.get(1 + random.nextInt(3));
            long committedIndex = cluster.getImage().position().index();
            broker.client.sendRequest(new AllocateProducerIds()).thenAccept(block -> firstIds.add(block.firstId()));
            broker.client.sendRequest(new ReadBarrier()).thenRun(() -> {
                if (broker.getImage().position().index() < committedIndex) {
                    staleBarriers.add(broker.node.getName() + " lacks index " + committedIndex);
                }
            });
            simulation.runFor(Duration.ofMillis(random.nextInt(300)));
        }
        repairFaults(cluster);
        cluster.quorum.setUnknownOutcomeProbability(0);
        simulation.runFor(Duration.ofSeconds(5));
        cluster.waitUntilBrokersAreActive();
        simulation.runUntil(() -> cluster.brokers.values().stream()
                .allMatch(broker -> broker.getImage().equals(cluster.getImage())));
        assertThat(firstIds).as("seed %d", seed).hasSizeGreaterThan(20).doesNotHaveDuplicates();
        assertThat(staleBarriers).as("seed %d", seed).isEmpty();
        assertThat(cluster.controllers.values())
                .as("seed %d", seed)
                .allMatch(controller -> controller.getHaltReason() == null);
        return simulation.getTraceHash();
    }

    private static void injectFault(ControlPlane cluster, Random random) {
        List<SimulatedNode> nodes = cluster.simulation.getNodes();
        SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
        switch (random.nextInt(10)) {
            case 0 -> cluster.quorum.changeLeader();
            case 1 -> cluster.controllerNodes.get(random.nextInt(3)).losePower();
            case 2 -> cluster.restartBroker(1 + random.nextInt(3));
            case 3 -> node.pause();
            case 4 -> cluster.simulation.getNetwork().isolate(node);
            case 5 ->
                cluster.simulation
                        .getNetwork()
                        .partitionOneWay(cluster.controllerNodes.get(random.nextInt(3)), cluster.brokers.get(1).node);
            case 6 -> cluster.simulation.getNetwork().resetConnections(node);
            default -> repairFaults(cluster);
        }
    }

    private static void repairFaults(ControlPlane cluster) {
        cluster.simulation.getNetwork().healAll();
        cluster.simulation.getNodes().forEach(SimulatedNode::resume);
        cluster.controllerNodes.stream().filter(node -> !node.isRunning()).forEach(cluster::startController);
    }
}
