package io.tierlog.systemtests.clients;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An open bug of KafkaJS with {@code read_committed}, its default. */
@Tag("external")
class KafkaJsIssuesTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    @Test
    @ExpectedFailure("KafkaJS takes a record whose key is four zero bytes for an abort marker")
    void deliversNoAbortedRecordAfterAKeyOfFourZeroBytes() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1));
        try (var producer = clients.createProducer(Map.of("transactional.id", "worker"))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(PARTITION.topic(), "\0".repeat(4), "aborted"));
            producer.send(new ProducerRecord<>(PARTITION.topic(), "key", "aborted"))
                    .get();
            producer.abortTransaction();
        }
        clients.produceValues(PARTITION, List.of("committed"));

        String output = Programs.runProgram(
                        ClientProgram.KAFKAJS.createProcess(
                                "consume",
                                Map.of("bootstrap.servers", cluster.getBootstrapServers()),
                                Map.of("topic", PARTITION.topic(), "count", 1)),
                        "")
                .requireSuccess()
                .stdout();

        assertPromise(
                "aborted",
                () -> assertThat(PrintedRecord.parseRecords(output).stream().map(PrintedRecord::value))
                        .containsExactly("committed"));
    }
}
