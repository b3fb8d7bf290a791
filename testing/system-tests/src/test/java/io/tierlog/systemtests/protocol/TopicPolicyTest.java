package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The settings by which a broker refuses, converts or creates what producers send. */
class TopicPolicyTest {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster().setControllerCount(1).setNodeSetting("auto.create.topics.enable", "true");

    private static TestClients clients;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.start();
    }

    @ParameterizedTest
    @CsvSource({"none, zstd", "zstd, gzip", "gzip, lz4", "lz4, snappy", "snappy, uncompressed"})
    void convertsBatchesToTheCodecOfTheTopic(String producerCodec, String topicCodec) throws Exception {
        RawTopic topic = RawTopic.create(clients, 1, Map.of("compression.type", topicCodec));
        List<String> expectedValues = IntStream.range(0, 5000)
                .mapToObj(index -> ("scan " + index).repeat(20))
                .toList();
        try (var producer = clients.createProducer(Map.of("compression.type", producerCodec))) {
            expectedValues.forEach(value -> producer.send(new ProducerRecord<>(topic.name(), value)));
        }

        assertThat(clients.readValues(new TopicPartition(topic.name(), 0))).isEqualTo(expectedValues);
        try (RawConnection connection = new RawConnection(CLUSTER.getLayout().getAddress(NodeName.nameBroker(1)))) {
            FetchResponseData response = connection.call(topic.createFetch(0, 0), 13);
            assertThat(((MemoryRecords)
                                    RawTopic.listPartitions(response).getFirst().records())
                            .batches())
                    .isNotEmpty()
                    .allMatch(batch -> batch.compressionType().name.equals(topicCodec.replace("uncompressed", "none")));
        }
    }

    @Test
    void refusesARecordWithoutAKeyInACompactedTopic() throws Exception {
        clients.createTopic(new NewTopic("state", 1, (short) 3).configs(Map.of("cleanup.policy", "compact")));

        assertThatThrownBy(() -> clients.produceValues(new TopicPartition("state", 0), List.of("value")))
                .hasCauseInstanceOf(InvalidRecordException.class)
                .hasMessageContaining("needs a key");
    }

    @Test
    void createsATopicOnlyIfTheClientAllowsIt() throws Exception {
        try (var consumer = clients.createConsumer(Map.of("allow.auto.create.topics", false))) {
            assertThat(consumer.partitionsFor("misspelled")).isEmpty();
        }

        assertThat(clients.produceValues(new TopicPartition("automatic", 0), List.of("value")))
                .containsExactly(0L);
        assertThat(clients.getAdmin().listTopics().names().get())
                .contains("automatic")
                .doesNotContain("misspelled");
    }
}
