package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.RequestException;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.format.Release;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.UpgradeStatus;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.fault.RollingUpgrade;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.RepeatedTest;

class SimulatedUpgradeTest extends SimulatedScenarioFixture {
    private static final int REPETITION_COUNT = 5;
    private static final Release PREVIOUS = RollingUpgrade.PREVIOUS_RELEASE;
    private static final int NEXT_LEVEL = FeatureLevels.SUPPORTED.maxLevel();

    @RepeatedTest(1)
    void startsANewClusterAtTheHighestLevel() {
        startCluster();
        UpgradeStatus status = finalizeUpgrade();
        assertThat(status.featureLevel()).isEqualTo(NEXT_LEVEL);
        assertThat(status.nextFeatureLevel()).isNull();
        assertThat(status.nodes())
                .hasSize(6)
                .allMatch(node -> Release.CURRENT.version().equals(node.release()));
    }

    @RepeatedTest(REPETITION_COUNT)
    void storesNothingOfTheNextLevelBeforeTheFinalization() throws IOException {
        startPreviousRelease();
        rollNodes(Release.CURRENT);
        cluster.createTopic("second", 1, Map.of());
        verifyHistory();
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(cluster.getImage().featureLevel()).isEqualTo(NEXT_LEVEL - 1);
        assertThat(listDataOfNextLevel()).isEmpty();

        rollNodes(PREVIOUS);
        rollNodes(Release.CURRENT);
        assertThat(finalizeUpgrade().featureLevel()).isEqualTo(NEXT_LEVEL);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(listDataOfNextLevel())
                .anyMatch(name -> name.contains("increment_"))
                .anyMatch(name -> name.endsWith("metadata-position"));
        verifyHistory();
    }

    @RepeatedTest(REPETITION_COUNT)
    void refusesTheFinalizationWhileAnyNodeHasThePreviousRelease() {
        startPreviousRelease();
        assertThat(finalizeUpgrade().featureLevel()).isEqualTo(NEXT_LEVEL - 1);
        rollNodes(Release.CURRENT);

        restartWith(secondFollower, PREVIOUS);
        secondFollower.getNode().crash();
        assertRefusal("broker %d has release previous".formatted(secondFollower.getBrokerId()));
        restartWith(secondFollower, Release.CURRENT);

        SimulatedNode controller = cluster.getControllers().getNodes().getFirst();
        restartWith(controller, PREVIOUS);
        assertRefusal("controller 1 has release previous");
        controller.crash();
        assertRefusal("controller 1 has release previous");
        restartWith(controller, Release.CURRENT);

        // A stopped node counts with its last release.
        simulation.runFor(Duration.ofSeconds(3));
        controller.crash();
        assertThat(finalizeUpgrade().featureLevel()).isEqualTo(NEXT_LEVEL);
    }

    @RepeatedTest(REPETITION_COUNT)
    void stopsThePreviousReleaseAfterTheFinalization() {
        startCluster();
        SimulatedNode controller = cluster.getControllers().getNodes().getFirst();
        for (SimulatedNode node : List.of(controller, secondFollower.getNode())) {
            node.crash();
            node.setRelease(PREVIOUS);
            cluster.startAllNodes();
            node.allowFatalErrors(_ -> true);
            simulation.runUntil(() -> !node.isRunning());
            assertThat(node.getFatalErrors()).singleElement().asString().contains("upgrade Tierlog");
            node.setRelease(Release.CURRENT);
        }
        verifyHistory();
    }

    /** The time is virtual, so the limit does not depend on the machine. */
    @RepeatedTest(REPETITION_COUNT)
    void pausesCommitsForLessThan500MsInAGracefulStep() {
        startPreviousRelease();
        producer.startProducing(Duration.ofMillis(10));
        long[] lastCommit = {checker.getCommits(partitionId).getEndOffset(), simulation.getNowNanos()};
        LongAccumulator maxPauseNanos = new LongAccumulator(Math::max, 0);
        simulation.addEventHook(() -> {
            maxPauseNanos.accumulate(simulation.getNowNanos() - lastCommit[1]);
            if (checker.getCommits(partitionId).getEndOffset() > lastCommit[0]) {
                lastCommit[0] = checker.getCommits(partitionId).getEndOffset();
                lastCommit[1] = simulation.getNowNanos();
            }
        });
        cluster.getBrokers().forEach(broker -> restartWith(broker, Release.CURRENT));
        assertThat(Duration.ofNanos(maxPauseNanos.get())).isLessThan(Duration.ofMillis(500));
    }

    private void startPreviousRelease() {
        RollingUpgrade.installPreviousRelease(cluster);
        startCluster();
    }

    private void rollNodes(Release release) {
        cluster.getControllers().getNodes().forEach(controller -> restartWith(controller, release));
        for (SimulatedBroker broker : cluster.getBrokers()) {
            restartWith(broker, release);
            producer.produceBatches(3);
        }
    }

    private void restartWith(SimulatedNode controller, Release release) {
        controller.crash();
        controller.setRelease(release);
        cluster.getControllers().startControllers();
        simulation.runFor(Duration.ofSeconds(2));
    }

    private void restartWith(SimulatedBroker broker, Release release) {
        broker.stopGracefully();
        simulation.runUntil(() -> !broker.getNode().isRunning());
        broker.getNode().setRelease(release);
        restartBroker(broker);
        cluster.waitUntilHealthy();
    }

    private UpgradeStatus finalizeUpgrade() {
        return simulation.await(startFinalization());
    }

    private void assertRefusal(String expectedBlocker) {
        CompletableFuture<UpgradeStatus> result = startFinalization();
        simulation.runUntil(result::isDone);
        assertThat(result.exceptionNow()).isInstanceOf(RequestException.class).hasMessageContaining(expectedBlocker);
        assertThat(cluster.getImage().featureLevel()).isEqualTo(NEXT_LEVEL - 1);
    }

    private CompletableFuture<UpgradeStatus> startFinalization() {
        // A failover of the controller ends within this time.
        simulation.runFor(Duration.ofSeconds(3));
        return leader.findReadyBroker().getControllerClient().sendRequest(new ControllerRequest.FinalizeUpgrade());
    }

    /** Returns the objects and files that contain the envelope of metadata of {@link #NEXT_LEVEL}. */
    private List<String> listDataOfNextLevel() throws IOException {
        Map<String, byte[]> contentsByName = new TreeMap<>();
        store.getBucket()
                .getKeys()
                .forEach(key -> contentsByName.put(key, store.getBucket().findObject(key)));
        for (SimulatedBroker broker : cluster.getBrokers()) {
            SimulatedDisk disk = broker.getNode().getDisk();
            for (Path path : disk.listFiles()) {
                contentsByName.put(
                        broker.getNode() + ":" + path, disk.getFileAccess().readFile(path));
            }
        }
        contentsByName
                .values()
                .removeIf(content ->
                        !new String(content, StandardCharsets.ISO_8859_1).contains("TLMD\0\0\0" + (char) NEXT_LEVEL));
        return List.copyOf(contentsByName.keySet());
    }
}
