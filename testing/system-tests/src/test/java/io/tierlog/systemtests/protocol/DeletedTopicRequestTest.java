package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Endpoint;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Clients that keep running while their topic is deleted, or undeleted under another name. */
class DeletedTopicRequestTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1);

    private static TestClients clients;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.start();
    }

    @Test
    void everyBrokerRefusesACommitForADeletedTopic() throws Exception {
        RawTopic topic = RawTopic.create(clients, 1, Map.of());
        clients.getAdmin().deleteTopics(List.of(topic.name())).all().get();
        var request = new OffsetCommitRequestData()
                .setGroupId("billing")
                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setTopicId(topic.topicId())
                        .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()))));

        for (Node broker : clients.getAdmin().describeCluster().nodes().get()) {
            try (RawConnection connection = new RawConnection(new Endpoint(broker.host(), broker.port()))) {
                assertThat(connection
                                .<OffsetCommitResponseData>call(request, 10)
                                .topics())
                        .flatExtracting(OffsetCommitResponseData.OffsetCommitResponseTopic::partitions)
                        .singleElement()
                        .matches(partition -> partition.errorCode() != 0);
            }
        }
    }

    @Test
    void storesEachRecordOfAProducerThatWritesUnderSeveralNames() throws Exception {
        String name = RawTopic.create(clients, 1, Map.of()).name();
        List<String> expectedValues = new ArrayList<>();
        try (var producer = clients.createProducer(Map.of("max.block.ms", 20_000))) {
            sendRecords(producer, name, 10, expectedValues);
            renameTopic(name, "renamed");
            sendRecords(producer, "renamed", 20, expectedValues);
            renameTopic("renamed", name);
            sendRecords(producer, name, 15, expectedValues);
        }

        assertThat(clients.readValues(new TopicPartition(name, 0))).isEqualTo(expectedValues);
    }

    @Test
    void groupMemberResumesUnderTheNewName() throws Exception {
        String name = RawTopic.create(clients, 1, Map.of()).name();
        TopicPartition renamedPartition = new TopicPartition("resumed", 0);
        clients.produceValues(new TopicPartition(name, 0), List.of("before"));
        List<String> values = new ArrayList<>();
        try (var consumer = clients.createConsumer(Map.of(
                "group.id",
                "audit",
                "group.protocol",
                "consumer",
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false))) {
            consumer.subscribe(List.of(name, renamedPartition.topic()));
            Conditions.waitUntil("the first record arrives", () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
                return !values.isEmpty();
            });
            consumer.commitSync();

            renameTopic(name, renamedPartition.topic());
            clients.produceValues(renamedPartition, List.of("after"));

            Conditions.waitUntil("the second record arrives under the new name", () -> {
                consumer.poll(Duration.ofMillis(100))
                        .records(renamedPartition)
                        .forEach(record -> values.add(record.value()));
                return values.contains("after");
            });
            consumer.commitSync();
            assertThat(consumer.committed(Set.of(renamedPartition))
                            .get(renamedPartition)
                            .offset())
                    .isEqualTo(2);
        }
        assertThat(values).containsExactly("before", "after");
    }

    private static void sendRecords(
            KafkaProducer<String, String> producer, String topicName, int recordCount, List<String> sentValues)
            throws Exception {
        for (int index = 0; index < recordCount; index++) {
            String value = "value-" + sentValues.size();
            assertThat(producer.send(new ProducerRecord<>(topicName, value))
                            .get()
                            .offset())
                    .isEqualTo(sentValues.size());
            sentValues.add(value);
        }
    }

    private static void renameTopic(String name, String newName) throws Exception {
        clients.getAdmin().deleteTopics(List.of(name)).all().get();
        clients.getOperatorClient().sendRequest(new OperatorRequest.UndeleteTopic(name, newName));
    }
}
