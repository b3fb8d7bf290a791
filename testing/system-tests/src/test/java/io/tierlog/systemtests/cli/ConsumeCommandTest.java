package io.tierlog.systemtests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ConsumeCommandTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1).setBrokerCount(1);

    private static TestClients clients;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.start();
        clients.createTopic(new NewTopic("backfill", 1, (short) 1));
        try (var producer = clients.createProducer(Map.of("transactional.id", "backfill"))) {
            producer.initTransactions();
            for (int hour = 0; hour < 6; hour++) {
                producer.beginTransaction();
                long timestampMs =
                        Instant.parse("2020-01-01T0%d:00:00Z".formatted(hour)).toEpochMilli();
                producer.send(new ProducerRecord<>("backfill", 0, timestampMs, null, "hour-" + hour))
                        .get();
                if (hour == 5) {
                    producer.abortTransaction();
                } else {
                    producer.commitTransaction();
                }
            }
        }
    }

    @Test
    void resolvesTimesToRecordsInsteadOfMarkers() throws Exception {
        assertThat(CLUSTER.runCommand(
                                "consume",
                                "--topic=backfill",
                                "--from=2020-01-01T02:00:00Z",
                                "--to=2020-01-01T04:00:00Z")
                        .requireSuccess()
                        .stdout()
                        .lines())
                .containsExactly("hour-2", "hour-3");
    }

    @Test
    void omitsAbortedRecords() throws Exception {
        assertThat(CLUSTER.runCommand("consume", "--topic=backfill")
                        .requireSuccess()
                        .stdout()
                        .lines())
                .hasSize(5)
                .doesNotContain("hour-5");
    }

    @Test
    void refusesAKeyThatTheLocaleCannotDecode() throws Exception {
        ProcessBuilder builder = Programs.createTierlogProcess(
                "consume", "--topic=backfill", "--bootstrap-server=" + CLUSTER.getBootstrapServers());
        builder.command().addAll(0, List.of("bash", "-c", "exec \"$@\" --key=$'K\\xc3\\xb6ln'", "bash"));
        builder.environment().put("LC_ALL", "POSIX");

        assertThat(Programs.runProgram(builder, "").requireExitCode(2).stderr()).contains("locale");
    }

    @Test
    void followsFromTheFirstRecordAtATimeThatHasNoRecordYet(@TempDir Path directory) throws Exception {
        clients.createTopic(new NewTopic("pending", 2, (short) 1));
        Instant startTime = Instant.parse("2020-01-01T02:00:00Z");
        long startMs = startTime.toEpochMilli();
        Path output = directory.resolve("stdout");
        try (var producer = clients.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>("pending", 1, startMs, null, "started"))
                    .get();
            Process process = Programs.createTierlogProcess(
                            "consume",
                            "--topic=pending",
                            "--follow",
                            "--from=" + startTime,
                            "--bootstrap-server=" + CLUSTER.getBootstrapServers())
                    .redirectOutput(output.toFile())
                    .start();
            CLUSTER.addResource(process::destroyForcibly);
            Conditions.waitUntil("the first record is printed", () -> Files.size(output) > 0);

            producer.send(new ProducerRecord<>("pending", 0, startMs - 1, null, "earlier"));
            producer.send(new ProducerRecord<>("pending", 0, startMs, null, "first"));
            producer.send(new ProducerRecord<>("pending", 0, startMs - 1, null, "last"));
        }

        Conditions.waitUntil(
                "the last record is printed", () -> Files.readAllLines(output).contains("last"));
        assertThat(Files.readAllLines(output)).containsExactly("started", "first", "last");
    }

    @Test
    void followsAddedPartitions(@TempDir Path directory) throws Exception {
        clients.createTopic(new NewTopic("growing", 1, (short) 1));
        clients.produceValues(new TopicPartition("growing", 0), List.of("first"));
        Path output = directory.resolve("stdout");
        Process process = Programs.createTierlogProcess(
                        "consume", "--topic=growing", "--follow", "--bootstrap-server=" + CLUSTER.getBootstrapServers())
                .redirectOutput(output.toFile())
                .start();
        CLUSTER.addResource(process::destroyForcibly);
        Conditions.waitUntil("the first record is printed", () -> Files.size(output) > 0);

        clients.getAdmin()
                .createPartitions(Map.of("growing", NewPartitions.increaseTo(2)))
                .all()
                .get();
        clients.produceValues(new TopicPartition("growing", 1), List.of("second"));

        Conditions.waitUntil(
                "both records are printed", () -> Files.readAllLines(output).equals(List.of("first", "second")));
    }
}
