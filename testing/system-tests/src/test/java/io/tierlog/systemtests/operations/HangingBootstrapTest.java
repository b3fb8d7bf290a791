package io.tierlog.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class HangingBootstrapTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void commandsUseTheNextBootstrapServerWhileTheFirstHangs() throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic(PARTITION.topic(), 1);
        clients.produceValues(PARTITION, List.of("value"));
        cluster.pauseNodes(NodeName.nameBroker(1));
        Conditions.waitUntil(
                "broker 1 is fenced",
                () -> !clients.describePartition(PARTITION).isr().contains(1));

        cluster.runCommand("enable-deletion").requireSuccess();
        cluster.runCommand("flush", "--timeout-seconds=30").requireSuccess();
        assertThat(cluster.runCommand("topic", "list").requireSuccess().stdout())
                .contains(PARTITION.topic());
        assertThat(cluster.runCommand("status").requireSuccess().stdout()).contains("Broker 1 is down");
    }
}
