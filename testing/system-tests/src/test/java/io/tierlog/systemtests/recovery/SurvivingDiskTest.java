package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.harness.CommandResult;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** One disk that holds a partition's tail, although nothing proves that it holds all of it. */
class SurvivingDiskTest extends DiskSwapFixture {
    @Test
    void recoveryKeepsTheLogOfTheBrokerThatWasFencedFirst() throws Exception {
        startCluster(3);
        produceValues(3000);
        killAndAwaitRemoval(1);
        killBrokers(2, 3);
        eraseBrokers(2, 3);
        cluster.startNodes();
        awaitReadOnlyElection();

        CommandResult preview = runRecovery().requireExitCode(2);

        assertThat(preview.stderr()).contains("broker 1: up to offset 2999", "broker 2: nothing beyond the bucket");
        assertThat(clients.describePartition(PARTITION).gaps()).isEmpty();
        recoverAndVerify();
        cluster.runCommand("verify").requireSuccess();
    }

    @Test
    void recoveryKeepsTheOnlyLogThatSurvivesARestore() throws Exception {
        startCluster(3);
        produceValues(1000);
        restoreController();
        eraseBrokers(1, 3);
        cluster.startNodes();

        awaitReadOnlyElection();
        // All replicas have stopped together, which one disk cannot prove.
        assertThat(runRecovery("--keep-unproven").requireExitCode(2).stderr())
                .contains("starts the gap at offset 1000");
        recoverAndVerify("--keep-unproven");
    }

    @Test
    void statusAllowsAnEmptyDirectoryOnlyWhileOtherBrokersHoldEveryRecord() throws Exception {
        startCluster(3);
        killAndAwaitRemoval(3);
        assertThat(findAdvice(3)).contains("an empty data directory is allowed");

        clients.createTopic(new NewTopic("single", Map.of(0, List.of(1))));
        clients.produceValues(new TopicPartition("single", 0), List.of("only copy"));
        killAndAwaitRemoval(1);

        assertThat(findAdvice(1)).doesNotContain("is allowed").contains("Do not erase", "single-0");
    }

    private String findAdvice(int brokerId) throws Exception {
        return clients.fetchStatus().problems().stream()
                .filter(problem -> problem.description().startsWith("Broker " + brokerId + " "))
                .findFirst()
                .orElseThrow()
                .action();
    }
}
