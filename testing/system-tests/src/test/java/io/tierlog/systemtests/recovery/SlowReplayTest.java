package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SlowReplayTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setBrokerCount(1).setControllerCount(1);

    /** At 8 s per GET and at most 128 at a time, 1,100 objects take at least 72 s, which exceeds the command's 60 s without progress. */
    @Test
    void waitsForAReplayThatHasUploadedNoSegmentYet() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1));
        List<String> values = RecoveryData.createValues(0, 1_100);
        try (var producer = clients.createProducer(Map.of("linger.ms", 0))) {
            for (String value : values) {
                producer.send(new ProducerRecord<>(PARTITION.topic(), value)).get();
            }
        }
        cluster.eraseNodes(NodeName.nameBroker(1));
        cluster.startNodes();
        clients.waitForPartitions(
                PARTITION.topic(),
                "become read-only",
                partition -> partition.metadata().readOnly());
        cluster.getStoreFaults()
                .setRules(FaultRule.addLatency(Duration.ofSeconds(8))
                        .withMethod("GET")
                        .withUriPattern("/tail/"));

        cluster.runCommand("partition", "recover", "--all", "--accept-data-loss")
                .requireSuccess();

        assertThat(clients.readValues(PARTITION)).isEqualTo(values);
    }
}
