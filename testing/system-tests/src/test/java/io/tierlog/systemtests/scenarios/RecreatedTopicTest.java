package io.tierlog.systemtests.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A topic is created again, and passes the position of an open consumer before its next poll. */
class RecreatedTopicTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1).setBrokerCount(1);

    private static TestClients clients;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.start();
    }

    @Test
    void deliversTheFirstRecordOnABroker() throws Exception {
        assertThat(consumeRecreatedTopic("live", false)).containsExactly("new-0", "last");
    }

    @Test
    void deliversTheFirstRecordAfterAPurge() throws Exception {
        assertThat(consumeRecreatedTopic("purged", true)).containsExactly("new-0", "last");
    }

    private static List<String> consumeRecreatedTopic(String topic, boolean purges) throws Exception {
        TopicPartition partition = new TopicPartition(topic, 0);
        createTopic(partition, List.of("last"));
        try (var consumer = clients.createConsumer(Map.of("fetch.max.wait.ms", 100, "auto.offset.reset", "none"))) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            assertThat(pollToLastValue(consumer)).hasSize(1);
            clients.getAdmin().deleteTopics(List.of(topic)).all().get();
            if (purges) {
                CLUSTER.runCommand("topic", "purge", "--topic", topic).requireSuccess();
            }
            createTopic(partition, List.of("new-0", "last"));
            return pollToLastValue(consumer);
        }
    }

    private static void createTopic(TopicPartition partition, List<String> uploadedValues) throws Exception {
        clients.createTopic(new NewTopic(partition.topic(), 1, (short) 1));
        clients.produceValues(partition, uploadedValues);
        clients.flushTopic(partition.topic());
    }

    private static List<String> pollToLastValue(KafkaConsumer<String, String> consumer) throws Exception {
        List<String> values = new ArrayList<>();
        Conditions.waitUntil("the consumer has the last record", () -> {
            consumer.poll(Duration.ofMillis(200)).forEach(record -> values.add(record.value()));
            return values.contains("last");
        });
        return values;
    }
}
