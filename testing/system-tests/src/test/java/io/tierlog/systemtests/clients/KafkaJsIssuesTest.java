package io.tierlog.systemtests.clients;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Open bugs of KafkaJS with its default settings. */
@Tag("external")
class KafkaJsIssuesTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    @Test
    @ExpectedFailure("KafkaJS does not retry a partition on a broker that has already answered the same send()")
    void storesEveryRecordOfAResolvedSendAfterALeaderChange() throws Exception {
        TestClients clients = cluster.setBrokerCount(2).start();
        clients.createTopic(new NewTopic(PARTITION.topic(), Map.of(0, List.of(1), 1, List.of(2))));
        Process process = ClientProgram.KAFKAJS
                .createProcess(
                        "send",
                        Map.of("bootstrap.servers", cluster.getBootstrapServers()),
                        Map.of("topic", PARTITION.topic()))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        cluster.addResource(process::destroyForcibly);
        sendLine(process, "before");
        waitForLine(process, "resolved");
        Admin admin = clients.getAdmin();
        admin.alterPartitionReassignments(Map.of(PARTITION, Optional.of(new NewPartitionReassignment(List.of(2)))))
                .all()
                .get();
        Conditions.waitUntil(
                "the partition has moved",
                () -> admin.listPartitionReassignments().reassignments().get().isEmpty());

        // The new leader answers for its other partition before the former leader refuses the moved one.
        cluster.pauseNodes(NodeName.nameBroker(1));
        sendLine(process, "after");
        waitForLine(process, "response");
        cluster.resumeNodes(NodeName.nameBroker(1));
        waitForLine(process, "resolved");

        long endOffset = admin.listOffsets(Map.of(PARTITION, OffsetSpec.latest()))
                .partitionResult(PARTITION)
                .get()
                .offset();
        assertPromise(() -> assertThat(endOffset).isGreaterThanOrEqualTo(2));
    }

    private static void sendLine(Process process, String value) throws IOException {
        process.outputWriter().append(value).append('\n').flush();
    }

    private static void waitForLine(Process process, String expectedLine) {
        assertThat(process.inputReader().lines().anyMatch(expectedLine::equals))
                .as("the client has printed " + expectedLine)
                .isTrue();
    }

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
