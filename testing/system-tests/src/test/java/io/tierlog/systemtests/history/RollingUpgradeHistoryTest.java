package io.tierlog.systemtests.history;

import static io.tierlog.cli.cluster.NodeName.nameBroker;
import static io.tierlog.cli.cluster.NodeName.nameController;
import static io.tierlog.cli.cluster.NodeName.nameReader;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.ClusterLayout;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.metadata.rpc.UpgradeStatus;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.Releases;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.history.checker.CheckReport;
import io.tierlog.systemtests.history.checker.HistoryChecker;
import io.tierlog.systemtests.history.checker.TimeInterval;
import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.HistoryFile;
import io.tierlog.systemtests.history.recorder.HistoryRecorder;
import io.tierlog.systemtests.history.recorder.RecorderConfig;
import io.tierlog.systemtests.runner.TestTags;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The history check while every node is rolled to this release, back, and forward again, and the upgrade is finalized. The system
 * property {@code upgrade.previous.program} names the {@code tierlog} command of another build as the previous release.
 */
@Tag(TestTags.EXCLUSIVE_CPUS)
class RollingUpgradeHistoryTest {
    private static final String PREVIOUS_PROGRAM = System.getProperty("upgrade.previous.program");
    private static final int RECORDS_PER_SECOND = 1000;

    private enum Step {
        UPGRADE,
        ROLLBACK
    }

    private enum Stop {
        GRACEFUL,
        KILL
    }

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Map<String, TimeInterval> gracefulSteps = new LinkedHashMap<>();
    private HistoryRecorder recorder;
    private FaultTarget target;

    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void keepsEveryGuaranteeThroughAnUpgradeAndARollback() throws Exception {
        cluster.getDirectory()
                .configureCluster(
                        new ClusterLayout(3, 3, cluster.getBasePort(), null, TestCluster.BUCKET, List.of(), 1),
                        Map.of());
        if (PREVIOUS_PROGRAM == null) {
            Releases.selectPrevious(cluster);
            cluster.startNodes();
        } else {
            startPreviousProgram();
        }
        Path file = cluster.getDirectory().getPath().resolve("history.gz");
        RecorderConfig config = new RecorderConfig(
                Map.of("bootstrap.servers", cluster.getBootstrapServers()),
                null,
                cluster.getLayout().getReaderServers(),
                "history",
                RECORDS_PER_SECOND,
                RecorderConfig.ALL_GROUP_PROTOCOLS,
                Long.getLong("history.seed", 1));
        try (HistoryRecorder started = HistoryRecorder.startRecording(config, file)) {
            recorder = started;
            target = new FaultTarget(cluster, recorder);
            recorder.writeEvent(new Event.RemoteAckOnly());

            for (NodeName node : listNodes()) {
                replaceNodes(Step.UPGRADE, Stop.GRACEFUL, node);
            }
            assertThat(fetchStatus().featureLevel()).isEqualTo(4);
            // Several roles change at once, which shortens the test.
            replaceNodes(Step.ROLLBACK, Stop.KILL, nameBroker(3), nameController(1), nameReader(1));
            replaceNodes(Step.ROLLBACK, Stop.GRACEFUL, nameBroker(2), nameController(2));
            replaceNodes(Step.ROLLBACK, Stop.KILL, nameBroker(1), nameController(3));
            assertThat(fetchStatus().nodes())
                    .extracting(UpgradeStatus.Node::maxFeatureLevel)
                    .containsOnly(4);
            replaceNodes(Step.UPGRADE, Stop.GRACEFUL, nameBroker(3), nameController(1), nameReader(1));
            replaceNodes(Step.UPGRADE, Stop.KILL, nameBroker(2), nameController(2));
            replaceNodes(Step.UPGRADE, Stop.GRACEFUL, nameBroker(1), nameController(3));
            Conditions.waitUntil(
                    "the upgrade is finalized",
                    () -> cluster.runCommand("upgrade", "finalize").exitCode() == 0);
            assertThat(fetchStatus().featureLevel()).isEqualTo(5);

            // These nodes load what was stored at both levels.
            recorder.waitForWrites();
            replaceNodes(Step.UPGRADE, Stop.KILL, nameBroker(2), nameController(1));
            target.waitForRecovery();
            recorder.finishRecording();
        }
        CheckReport report =
                HistoryChecker.checkHistory(file, HistoryChecker.DEFAULT_MAX_STALL, target.getExcludedIntervals());
        System.out.println(report.formatText());
        printDeliveryPauses(file);
        assertThat(report.getViolationKinds()).as(report.formatText()).isEmpty();
        for (String counter : List.of(
                HistoryChecker.LEADER_CHANGES,
                HistoryChecker.COMMITTED_TRANSACTIONS,
                HistoryChecker.COMMITS,
                "records read by " + Event.Role.READER_CONSUMER)) {
            assertThat(report.getCounter(counter)).as(counter).isPositive();
        }
        cluster.runCommand("verify").requireSuccess();
    }

    private List<NodeName> listNodes() throws IOException {
        ClusterLayout layout = cluster.getLayout();
        return Stream.of(NodeName.Kind.CONTROLLER, NodeName.Kind.BROKER, NodeName.Kind.READER)
                .flatMap(kind -> layout.listNodes(kind).stream())
                .toList();
    }

    private void replaceNodes(Step step, Stop stop, NodeName... nodes) throws Exception {
        for (NodeName node : nodes) {
            if (node.kind() == NodeName.Kind.BROKER) {
                Conditions.waitUntil(
                        node + " can stop",
                        () -> cluster.runCommand("broker", "check-stop", "--broker=" + node.id())
                                        .exitCode()
                                == 0);
            }
        }
        long startNanos = recorder.getTimeNanos();
        switch (stop) {
            case GRACEFUL -> cluster.stopNodes(nodes);
            case KILL -> target.killNodes(nodes);
        }
        if (step == Step.UPGRADE) {
            Releases.selectCurrent(cluster);
        } else if (PREVIOUS_PROGRAM == null) {
            Releases.selectPrevious(cluster);
        } else {
            startPreviousProgram();
        }
        target.startNodes(nodes);
        for (NodeName node : nodes) {
            waitUntilReady(node);
        }
        if (stop == Stop.GRACEFUL && nodes.length == 1) {
            gracefulSteps.put(nodes[0].toString(), new TimeInterval(startNanos, recorder.getTimeNanos()));
        }
    }

    /** Starts every stopped node. */
    private void startPreviousProgram() throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                PREVIOUS_PROGRAM,
                "cluster",
                "start",
                "--directory=" + cluster.getDirectory().getPath());
        builder.environment().putAll(TestCluster.NODE_ENVIRONMENT);
        Programs.runProgram(builder, "").requireSuccess();
    }

    private void waitUntilReady(NodeName node) throws Exception {
        URL url = URI.create("http://127.0.0.1:%d/ready"
                        .formatted(NodeConfig.load(
                                        cluster.getDirectory().getNode(node).getConfigFile(), Map.of())
                                .httpPort()))
                .toURL();
        Conditions.waitUntil(node + " is ready", () -> {
            url.openStream().close();
            return true;
        });
    }

    private UpgradeStatus fetchStatus() throws Exception {
        AtomicReference<UpgradeStatus> status = new AtomicReference<>();
        Conditions.waitUntil("the active controller answers", () -> {
            status.set(cluster.getClients().getOperatorClient().sendRequest(new OperatorRequest.DescribeUpgrade()));
            return true;
        });
        return status.get();
    }

    /** Prints the longest time between two reads of one partition by a live consumer. It depends on the machine, so nothing checks it. */
    private void printDeliveryPauses(Path file) throws IOException {
        Map<Integer, Long> lastReadNanosByPartition = new HashMap<>();
        Map<String, Long> maxPauseMsByStep = new LinkedHashMap<>();
        HistoryFile.readEvents(file, event -> {
            if (event instanceof Event.Read read && read.client().equals("live-0")) {
                Long previousNanos = lastReadNanosByPartition.put(read.partition(), read.endNanos());
                gracefulSteps.forEach((name, step) -> {
                    if (previousNanos != null
                            && step.startNanos() <= previousNanos
                            && previousNanos < step.endNanos()) {
                        maxPauseMsByStep.merge(
                                name, TimeUnit.NANOSECONDS.toMillis(read.endNanos() - previousNanos), Math::max);
                    }
                });
            }
        });
        System.out.println("Longest delivery pause of each graceful step, in ms: " + maxPauseMsByStep);
    }
}
