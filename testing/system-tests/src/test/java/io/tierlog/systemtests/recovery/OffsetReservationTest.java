package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OffsetReservationTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster().useLocalAcknowledgements().setBrokerCount(1).setControllerCount(1);

    @Test
    void writesBeyondTheFirstReservationAndRecoversAboveThem() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1));
        cluster.getStoreFaults()
                .setRules(FaultRule.injectFault(Fault.SERVER_ERROR).withUriPattern("/(data|tail)/"));
        long recordCount = RemoteLog.MIN_RESERVED_OFFSET_COUNT + 1000;
        try (var producer = clients.createProducer(Map.of("batch.size", 500_000, "linger.ms", 50))) {
            ProducerRecord<String, String> record = new ProducerRecord<>(PARTITION.topic(), 0, 1L, null, "");
            for (long index = 0; index < recordCount; index++) {
                producer.send(record);
            }
        }
        assertThat(clients.getOffset(PARTITION, OffsetSpec.latest())).isEqualTo(recordCount);

        cluster.eraseNodes(NodeName.nameBroker(1));
        cluster.getStoreFaults().setRules();
        cluster.startNodes();
        Conditions.waitUntil(
                "the partition is read-only",
                () -> clients.describePartition(PARTITION).readOnly());
        cluster.runCommand("partition", "recover", "--all", "--accept-data-loss")
                .requireSuccess();

        // The records count as those of ten minutes, and a day has 144 times as many.
        assertThat(clients.produceValues(PARTITION, List.of("resumed")).getFirst())
                .isBetween(2 * recordCount, 145 * recordCount);
    }
}
