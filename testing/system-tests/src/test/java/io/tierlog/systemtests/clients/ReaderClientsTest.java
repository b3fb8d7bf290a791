package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.support.ClusterFlusher;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Stock clients and Spark read through readers, with no other change than their bootstrap address. */
@Tag("external")
class ReaderClientsTest {
    private static final String TOPIC = "history";
    private static final int PARTITION_COUNT = 4;
    private static final int RECORDS_PER_WRITE = 200;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setReaderCount(2);

    @TempDir
    Path directory;

    /** The topic replaces a deleted one of its name, has lost its start to retention, and has a gap. No broker runs. */
    @Test
    void readsHistoryWhileAReaderIsKilled() throws Exception {
        TestClients clients = cluster.useLocalAcknowledgements().start();
        TestClients readers = cluster.createReaderClients();
        createTopic(clients);
        writeRecords(clients, "deleted");
        assertThat(readers.readValues(new TopicPartition(TOPIC, 0))).hasSize(RECORDS_PER_WRITE);
        clients.getAdmin().deleteTopics(List.of(TOPIC)).all().get();
        createTopic(clients);
        List<PrintedRecord> expectedRecords = new ArrayList<>(expireFirstWrite(clients));
        recoverLostTail(clients);
        List<String> earlierKeys = listSegmentKeys();
        int earlierCount = expectedRecords.size();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            assertThat(readers.readValues(new TopicPartition(TOPIC, index))).hasSize(RECORDS_PER_WRITE);
        }
        expectedRecords.addAll(writeRecords(clients, "later"));
        assertThat(expectedRecords.getLast().offset()
                        - expectedRecords.getFirst().offset())
                .isGreaterThan(1L << 23);
        expectedRecords.sort(Comparator.comparingInt(PrintedRecord::partition));
        // Spark and Sarama need the latest offset, which a reader knows without a leader only after the flush of a full
        // stop.
        new ClusterFlusher(clients.getOperatorClient(), TOPIC, true).flushPartitions(Conditions.TIMEOUT);
        cluster.killNodes(cluster.listNodes(NodeName.Kind.BROKER));
        // The jobs cannot pass the gap before the reader is killed.
        cluster.getStoreFaults()
                .setRules(listSegmentKeys().stream()
                        .filter(key -> !earlierKeys.contains(key))
                        .map(key -> FaultRule.injectFault(Fault.SERVER_ERROR).withUriPattern(Pattern.quote(key)))
                        .toList());

        List<ClientJob> jobs = new ArrayList<>();
        for (ClientProgram client : ClientProgram.values()) {
            // KafkaJS reads only in a group, which needs a broker.
            if (client != ClientProgram.KAFKAJS) {
                jobs.add(ClientJob.startJob(
                        cluster,
                        client.name(),
                        client.createProcess(
                                "consume", getSettings(), Map.of("topic", TOPIC, "count", expectedRecords.size()))));
            }
        }
        ProcessBuilder spark = JavaJobs.createProcess(
                "SparkJob",
                "spark",
                directory,
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "--add-exports=java.base/jdk.internal.ref=ALL-UNNAMED",
                "--add-exports=java.base/sun.util.calendar=ALL-UNNAMED");
        spark.command().addAll(List.of(cluster.getLayout().getReaderServers(), TOPIC));
        jobs.add(ClientJob.startJob(cluster, "Spark", spark));
        for (ClientJob job : jobs) {
            // kcat buffers the end of its output.
            job.waitForRecords(earlierCount / 2 + 1);
        }
        int leaderPort = readers.getAdmin()
                .describeTopics(List.of(TOPIC))
                .allTopicNames()
                .get()
                .get(TOPIC)
                .partitions()
                .getFirst()
                .leader()
                .port();
        cluster.killNodes(NodeName.nameReader(leaderPort
                - cluster.getLayout().getAddress(NodeName.nameReader(1)).port()
                + 1));
        cluster.getStoreFaults().setRules();

        for (ClientJob job : jobs) {
            job.assertOutput(expectedRecords);
        }
    }

    @Test
    void readsInGroupsWithoutFetchingFromBrokers() throws Exception {
        TestClients clients = cluster.start();
        createTopic(clients);
        List<PrintedRecord> expectedRecords = writeRecords(clients, "uploaded");
        List<ClientJob> jobs = new ArrayList<>();
        for (ClientProgram client : ClientProgram.values()) {
            for (String protocol : client.listGroupProtocols()) {
                String group = client + "-" + protocol;
                jobs.add(ClientJob.startJob(
                        cluster,
                        group,
                        client.createProcess(
                                "group",
                                getSettings(),
                                Map.of(
                                        "topic",
                                        TOPIC,
                                        "count",
                                        expectedRecords.size(),
                                        "group",
                                        group,
                                        "protocol",
                                        protocol))));
            }
        }
        for (ClientJob job : jobs) {
            job.assertOutput(expectedRecords);
            assertThat(clients.getAdmin()
                            .listConsumerGroupOffsets(job.name())
                            .partitionsToOffsetAndMetadata()
                            .get()
                            .values())
                    .as(job.name())
                    .hasSize(PARTITION_COUNT)
                    .allSatisfy(commit -> assertThat(commit.offset()).isEqualTo(RECORDS_PER_WRITE));
        }
        assertThat(clients.fetchStatus().listPartitions(TOPIC))
                .allSatisfy(partition ->
                        assertThat(partition.leaderReplica().fetchedBytes()).isZero());
    }

    private static void createTopic(TestClients clients) throws Exception {
        clients.createTopic(new NewTopic(TOPIC, PARTITION_COUNT, (short) 3).configs(Map.of("retention.ms", "-1")));
    }

    /** Uploads one segment of each partition, and returns its records. */
    private static List<PrintedRecord> writeRecords(TestClients clients, String key) throws Exception {
        List<PrintedRecord> records = new ArrayList<>();
        List<String> values = IntStream.range(0, PARTITION_COUNT * RECORDS_PER_WRITE)
                .mapToObj(index -> "%s;%05d;".formatted(key, index).repeat(40))
                .toList();
        try (var producer = clients.createProducer(Map.of())) {
            var sends = IntStream.range(0, values.size())
                    .mapToObj(index -> producer.send(
                            new ProducerRecord<>(TOPIC, index / RECORDS_PER_WRITE, key, values.get(index))))
                    .toList();
            for (var send : sends) {
                records.add(new PrintedRecord(
                        send.get().partition(),
                        send.get().offset(),
                        send.get().timestamp(),
                        key,
                        values.get(records.size())));
            }
        }
        clients.flushTopic(TOPIC);
        return records;
    }

    /** Writes twice, lets retention remove the first write, and returns the second. */
    private static List<PrintedRecord> expireFirstWrite(TestClients clients) throws Exception {
        writeRecords(clients, "old");
        List<PrintedRecord> records = writeRecords(clients, "retained");
        setRetentionBytes(
                clients, RECORDS_PER_WRITE * records.getFirst().value().length());
        clients.waitForPartitions(
                TOPIC,
                "lost its first segment",
                partition -> partition.metadata().logStartOffset()
                        == records.getFirst().offset());
        setRetentionBytes(clients, -1);
        return records;
    }

    private static void setRetentionBytes(TestClients clients, int retentionBytes) throws Exception {
        clients.getAdmin()
                .incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, TOPIC),
                        List.of(new AlterConfigOp(
                                new ConfigEntry("retention.bytes", Integer.toString(retentionBytes)),
                                AlterConfigOp.OpType.SET))))
                .all()
                .get();
    }

    private void recoverLostTail(TestClients clients) throws Exception {
        cluster.refuseTailObjects();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            clients.produceValues(new TopicPartition(TOPIC, index), List.of("lost"));
        }
        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.BROKER));
        cluster.getStoreFaults().setRules();
        cluster.startNodes();
        clients.waitForPartitions(
                TOPIC, "become read-only", partition -> partition.metadata().readOnly());
        cluster.runCommand("partition", "recover", "--all", "--accept-data-loss")
                .requireSuccess();
        clients.waitForFullIsr(TOPIC);
    }

    private List<String> listSegmentKeys() throws IOException {
        return cluster.listObjects("data/").stream()
                .map(ObjectStore.ObjectSummary::key)
                .toList();
    }

    private Map<String, String> getSettings() throws IOException {
        return Map.of("bootstrap.servers", cluster.getLayout().getReaderServers());
    }
}
