package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.CommittedReader;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Stock transactional producers and Flink's exactly-once sink, while each broker in turn is killed, and after all disks are erased. */
@Tag("external")
class TransactionalClientsTest {
    private static final String FLINK_TOPIC = "flink";

    private record Job(String topic, Process process, Path errorLog, CommittedReader reader) {}

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @TempDir
    Path directory;

    private TestClients clients;

    @Test
    void deliversEachCommittedRecordOnceAndNoAbortedOne() throws Exception {
        clients = cluster.start();
        List<Job> jobs = List.of(
                startJob("java-4", KafkaRelease.KAFKA_4.createJavaProcess(TransactionalJavaClient.class.getName())),
                startJob("java-3", KafkaRelease.KAFKA_3.createJavaProcess(TransactionalJavaClient.class.getName())),
                startJob(
                        "librdkafka",
                        new ProcessBuilder(
                                Programs.findProgram("python"),
                                "src/test/resources/clients/confluent_transactions.py")),
                startJob(FLINK_TOPIC, JavaJobs.createProcess("FlinkJob", "flink", directory), directory.toString()));
        waitForProgress(jobs);
        for (NodeName broker : cluster.listNodes(NodeName.Kind.BROKER)) {
            cluster.killNodes(broker);
            failFlinkJob();
            waitForProgress(jobs);
            cluster.startNodes(broker);
            clients.waitForFullIsr("__consumer_offsets");
            for (Job job : jobs) {
                clients.waitForFullIsr(job.topic());
            }
        }
        waitForProgress(jobs);
        cluster.flushAndStop();
        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.BROKER));
        cluster.startNodes();
        failFlinkJob();
        waitForProgress(jobs);
        for (Job job : jobs) {
            job.process().getOutputStream().write('\n');
            job.process().getOutputStream().flush();
        }
        for (Job job : jobs) {
            checkResults(job);
        }
        assertThat(runTransactionsTool("list").requireSuccess().stdout()).contains("java-3", "java-4", "librdkafka");
        assertThat(runTransactionsTool("describe", "--transactional-id", "java-4")
                        .requireSuccess()
                        .stdout())
                .contains("Complete");
        // The tool fails if a leader moves between its requests. Its first complete result counts.
        Conditions.waitUntil("find-hanging has succeeded", () -> {
            CommandResult result = runTransactionsTool("find-hanging", "--broker-id", "1");
            if (result.exitCode() != 0) {
                throw new IOException(result.stderr());
            }
            assertThat(result.stdout().lines()).hasSize(1);
            return true;
        });
    }

    private void failFlinkJob() throws Exception {
        Path failureRequest = Files.createFile(directory.resolve("fail"));
        Conditions.waitUntil("the Flink job has failed over", () -> Files.notExists(failureRequest));
    }

    private void checkResults(Job job) throws Exception {
        Conditions.waitUntil(job.topic() + " has ended", () -> !job.process().isAlive());
        assertThat(job.process().exitValue())
                .as(Files.readString(job.errorLog()))
                .isZero();
        int count = Integer.parseInt(job.process().inputReader().readLine());
        boolean isFlink = job.topic().equals(FLINK_TOPIC);
        List<Integer> committedNumbers = IntStream.range(0, count)
                .filter(number -> isFlink || number % 3 != 2)
                .boxed()
                .toList();
        List<String> expected = committedNumbers.stream()
                .flatMap(number ->
                        isFlink ? Stream.of(number.toString()) : Stream.of(number + "-0", number + "-1", number + "-2"))
                .sorted()
                .toList();
        Conditions.waitUntil(
                "the last transaction is visible",
                () -> job.reader().readToEnd().size() >= expected.size());
        assertThat(job.reader().readToEnd().stream().sorted().toList()).isEqualTo(expected);

        clients.flushAndEvict(job.topic());
        try (CommittedReader coldReader = new CommittedReader(clients, job.topic())) {
            assertThat(coldReader.readToEnd().stream().sorted().toList()).isEqualTo(expected);
        }
        // librdkafka reads committed records by default.
        assertThat(Programs.runProgram(
                                "",
                                Programs.findProgram("kcat"),
                                "-C",
                                "-b",
                                cluster.getBootstrapServers(),
                                "-t",
                                job.topic(),
                                "-e",
                                "-q")
                        .requireSuccess()
                        .stdout()
                        .lines()
                        .sorted()
                        .toList())
                .isEqualTo(expected);
        if (!isFlink) {
            TopicPartition partition = new TopicPartition(job.topic(), 0);
            try (var consumer = clients.createConsumer(Map.of("group.id", job.topic()))) {
                assertThat(consumer.committed(Set.of(partition)).get(partition).offset())
                        .isEqualTo((long) committedNumbers.getLast());
            }
        }
    }

    private static void waitForProgress(List<Job> jobs) throws Exception {
        for (Job job : jobs) {
            int previousCount = job.reader().readToEnd().size();
            try {
                Conditions.waitUntil(
                        job.topic() + " has committed more records",
                        () -> !job.process().isAlive()
                                || job.reader().readToEnd().size() > previousCount + 30);
            } catch (AssertionError timeout) {
                throw new AssertionError(
                        timeout.getMessage() + "; its log:\n" + Files.readString(job.errorLog()), timeout);
            }
            assertThat(job.process().isAlive())
                    .as(Files.readString(job.errorLog()))
                    .isTrue();
        }
    }

    private Job startJob(String topic, ProcessBuilder builder, String... furtherArguments) throws Exception {
        clients.createTieredTopic(topic, 3);
        builder.command().addAll(List.of(cluster.getBootstrapServers(), topic));
        builder.command().addAll(List.of(furtherArguments));
        Path errorLog = directory.resolve(topic + ".log");
        Process process = builder.redirectError(errorLog.toFile()).start();
        cluster.<AutoCloseable>addResource(() -> process.destroyForcibly().waitFor());
        return new Job(topic, process, errorLog, cluster.addResource(new CommittedReader(clients, topic)));
    }

    private CommandResult runTransactionsTool(String... arguments) throws Exception {
        ProcessBuilder builder = KafkaRelease.KAFKA_4.createJavaProcess("org.apache.kafka.tools.TransactionsCommand");
        builder.command().addAll(List.of("--bootstrap-server", cluster.getBootstrapServers()));
        builder.command().addAll(List.of(arguments));
        return Programs.runProgram(builder, "");
    }
}
