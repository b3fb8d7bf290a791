package io.tierlog.systemtests.cli;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The only broker stops with a record that no uploaded segment has. */
class UnflushedStopIssuesTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    @Test
    @ExpectedFailure("A reader keeps a latest offset whose records it cannot serve while the brokers are down")
    void reachesTheLatestOffsetOfAReaderAfterTheBrokerHasFailed() throws Exception {
        cluster.setReaderCount(1);
        TestClients clients = startWithRecord();
        TestClients readers = cluster.createReaderClients();
        Conditions.waitUntil(
                "the reader has the latest offset", () -> readers.getOffset(PARTITION, OffsetSpec.latest()) == 1);
        assertThat(readers.readValues(PARTITION)).containsExactly("first");
        // No upload that the reader's query starts ends before the kill.
        cluster.getStoreFaults()
                .setRules(FaultRule.injectFault(Fault.STALL).withMethod("PUT").withUriPattern("\\.segment"));
        clients.produceValues(PARTITION, List.of("second"));
        long endOffset = readers.getOffset(PARTITION, OffsetSpec.latest());
        assertThat(endOffset).isEqualTo(2);
        cluster.killNodes(NodeName.nameBroker(1));

        try (var consumer = readers.createConsumer(Map.of())) {
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, 1);
            consumer.poll(Duration.ofSeconds(5));

            long position = consumer.position(PARTITION);
            assertPromise(() -> assertThat(position).isEqualTo(endOffset));
        }
    }

    private TestClients startWithRecord() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1));
        clients.produceValues(PARTITION, List.of("first"));
        return clients;
    }
}
