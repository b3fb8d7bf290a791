package io.tierlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.history.checker.CheckReport;
import io.tierlog.systemtests.history.checker.HistoryChecker;
import io.tierlog.systemtests.history.recorder.HistoryRecorder;
import io.tierlog.systemtests.history.recorder.RecorderConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The history check on a local cluster. The system properties {@code history.seed} and {@code history.rounds} vary it. */
class RandomFaultHistoryTest {
    private static final int RECORDS_PER_SECOND = 3000;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void keepsEveryPromiseUnderRandomFaults() throws Exception {
        long seed = Long.getLong("history.seed", 1);
        startClusterWithRacks();
        Path file = cluster.getDirectory().getPath().resolve("history.gz");
        RecorderConfig config = new RecorderConfig(
                Map.of("bootstrap.servers", cluster.getBootstrapServers()),
                null,
                "history",
                RECORDS_PER_SECOND,
                RecorderConfig.ALL_GROUP_PROTOCOLS,
                seed);
        try (HistoryRecorder recorder = HistoryRecorder.startRecording(config, file)) {
            new RandomFaults(cluster, new TopicPartition("history-evicted", 0), seed)
                    .injectFaults(Integer.getInteger("history.rounds", 1));
            cluster.getStoreFaults().setRules();
            recorder.finishRecording();
        }

        CheckReport report = HistoryChecker.checkHistory(file, HistoryChecker.DEFAULT_MAX_STALL);
        System.out.println(report.formatText());
        assertThat(report.getViolationKinds()).as(report.formatText()).isEmpty();
        for (String counter : List.of(
                HistoryChecker.LEADER_CHANGES,
                HistoryChecker.REMOTE_READS,
                HistoryChecker.FOLLOWER_READS,
                HistoryChecker.EXPIRED_RECORDS,
                HistoryChecker.DELETED_RECORDS,
                HistoryChecker.COMMITS,
                HistoryChecker.ASSIGNMENTS,
                HistoryChecker.ERRORS)) {
            assertThat(report.getCounter(counter)).as(counter).isPositive();
        }
    }

    /** Consumers read from followers only if the brokers have racks. */
    private void startClusterWithRacks() throws Exception {
        cluster.setBrokerCount(4).start();
        NodeName[] brokers = cluster.listNodes(NodeName.Kind.BROKER);
        cluster.stopNodes(brokers);
        for (NodeName broker : brokers) {
            Path configFile = cluster.getDirectory().getNode(broker).getConfigFile();
            Files.writeString(configFile, "\nrack=rack-" + broker.id() + "\n", StandardOpenOption.APPEND);
        }
        cluster.startNodes(brokers);
    }
}
