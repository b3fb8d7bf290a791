package io.tierlog.systemtests.scenarios;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.server.status.ClusterStatus;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.CommittedReader;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.operations.Monitoring;
import io.tierlog.systemtests.protocol.RawConnection;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the Java client and the commands see of readers. */
class ReaderTest {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setReaderCount(2);

    private static TestClients clients;
    private static TestClients readers;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.start();
        readers = CLUSTER.createReaderClients();
    }

    @Test
    void servesOnlyUploadedRecordsAndLetsLaterPositionsWait() throws Exception {
        TopicPartition partition = createTopic("lagging", "first", "second");
        clients.produceValues(partition, List.of("third", "fourth"));

        try (var consumer = readers.createConsumer(Map.of("fetch.max.wait.ms", 100))) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            assertThat(pollValues(consumer, 2)).containsExactly("first", "second");
            // A group brings such a position from the brokers, with an epoch that no segment has.
            consumer.seek(partition, new OffsetAndMetadata(3, Optional.of(7), ""));
            assertThat(consumer.poll(Duration.ofSeconds(1))).isEmpty();
            clients.flushTopic(partition.topic());
            assertThat(pollValues(consumer, 1)).containsExactly("fourth");
        }
    }

    /** Such a position is often above the high watermark for a moment. */
    @Test
    void acceptsThePositionAfterEachRecordThatTheLeaderHasAcknowledged() throws Exception {
        TopicPartition partition = createTopic("uncommitted", "first");
        assertThat(readers.readValues(partition)).containsExactly("first");
        var position = new FetchRequestData.FetchPartition().setPartitionMaxBytes(1000);
        var request = new FetchRequestData()
                .setTopics(List.of(new FetchRequestData.FetchTopic()
                        .setTopic(partition.topic())
                        .setPartitions(List.of(position))));
        try (var producer = clients.createProducer(Map.of("acks", "1", "enable.idempotence", false, "linger.ms", 0));
                var connection = new RawConnection(CLUSTER.getLayout().getAddress(NodeName.nameReader(1)))) {
            for (int index = 0; index < 300; index++) {
                position.setFetchOffset(producer.send(new ProducerRecord<>(partition.topic(), "value"))
                                .get()
                                .offset()
                        + 1);
                FetchResponseData response = connection.call(request, 4);
                assertThat(response.responses()
                                .getFirst()
                                .partitions()
                                .getFirst()
                                .errorCode())
                        .isNotEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
            }
        }
    }

    @Test
    void consumePrintsATransactionWhoseMarkerIsNotUploaded() throws Exception {
        TopicPartition partition = createTopic("split", "first");
        try (var producer = clients.createProducer(Map.of("transactional.id", "split"))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(partition.topic(), "second")).get();
            clients.flushTopic(partition.topic());
            producer.commitTransaction();
        }
        Conditions.waitUntil("the marker is committed", () -> clients.getOffset(partition, OffsetSpec.latest()) == 3);
        String reader = CLUSTER.getLayout().getReaderServers();

        assertThat(Programs.runTierlog(
                                "consume", "--topic=split", "--bootstrap-server=" + reader, "--timeout-seconds=20")
                        .requireSuccess()
                        .stdout()
                        .lines())
                .containsExactly("first", "second");
    }

    @Test
    void reportsNoLatestOffsetBelowAnEarlierOneOfTheBrokers() throws Exception {
        TopicPartition partition = createTopic("rewound", "first");
        clients.produceValues(partition, List.of("second"));
        assertThat(clients.getOffset(partition, OffsetSpec.latest())).isEqualTo(2);

        assertThat(readers.getOffset(partition, OffsetSpec.latest())).isEqualTo(2);
        assertThat(readers.readValues(partition)).containsExactly("first", "second");

        clients.produceValues(partition, List.of("third"));
        assertThat(readers.getOffset(partition, OffsetSpec.latest())).isEqualTo(3);
    }

    @Test
    void findsTheTimestampOfARecordThatIsNotUploaded() throws Exception {
        TopicPartition partition = createTopic("timed", "first");
        long timestamp = System.currentTimeMillis() + 60_000;
        try (var producer = clients.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>(partition.topic(), 0, timestamp, "key", "second"))
                    .get();
        }

        assertThat(readers.getOffset(partition, OffsetSpec.forTimestamp(timestamp)))
                .isEqualTo(1);
        assertThat(readers.getOffset(partition, OffsetSpec.maxTimestamp())).isEqualTo(1);
    }

    @Test
    void refusesTheQueriesThatDependOnTheEndWhileThePartitionHasNoLeader() throws Exception {
        TopicPartition partition = new TopicPartition("leaderless", 0);
        clients.createTopic(new NewTopic(partition.topic(), Map.of(0, List.of(3))));
        clients.produceValues(partition, List.of("first"));
        clients.flushTopic(partition.topic());
        long timestamp = System.currentTimeMillis() + 60_000;
        try (var producer = clients.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>(partition.topic(), 0, timestamp, "key", "second"))
                    .get();
        }
        killLeader(partition);

        try {
            for (long target :
                    List.of(ListOffsetsRequest.LATEST_TIMESTAMP, ListOffsetsRequest.MAX_TIMESTAMP, timestamp)) {
                assertThat(listOffsetErrors(partition, target))
                        .contains(Errors.OFFSET_NOT_AVAILABLE)
                        .doesNotContain(Errors.NONE);
            }
            assertThat(readers.getOffset(partition, OffsetSpec.forTimestamp(0))).isZero();

            CommandResult result = consumeFromReader(partition);
            assertThat(result.stdout()).isEqualTo("first\n");
            assertThat(result.exitCode()).isOne();
            assertThat(result.stderr()).contains("leaderless-0");
            assertThat(consumeFromReader(partition, "--to=1").requireSuccess().stdout())
                    .isEqualTo("first\n");
        } finally {
            CLUSTER.startNodes();
        }

        assertThat(readers.getOffset(partition, OffsetSpec.latest())).isEqualTo(2 + ReadAhead.MARGIN);
        assertThat(readers.getOffset(partition, OffsetSpec.forTimestamp(timestamp)))
                .isEqualTo(1);
    }

    /** Kills broker 3, the only replica of {@code partition}. A query of a reader reflects every earlier change of the metadata. */
    private static void killLeader(TopicPartition partition) throws Exception {
        CLUSTER.killNodes(NodeName.nameBroker(3));
        Conditions.waitUntil(
                "the partition has no leader",
                () -> clients.describePartition(partition).leaderId() != 3);
    }

    /** Returns the error of each reader, without a retry. */
    private static List<Errors> listOffsetErrors(TopicPartition partition, long timestamp) throws IOException {
        var request = new ListOffsetsRequestData()
                .setReplicaId(-1)
                .setTopics(ListOffsetsRequest.toListOffsetsTopics(
                        Map.of(partition, new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(timestamp))));
        List<Errors> errors = new ArrayList<>();
        for (NodeName reader : CLUSTER.listNodes(NodeName.Kind.READER)) {
            try (var connection = new RawConnection(CLUSTER.getLayout().getAddress(reader))) {
                ListOffsetsResponseData response = connection.call(request, 7);
                errors.add(Errors.forCode(
                        response.topics().getFirst().partitions().getFirst().errorCode()));
            }
        }
        return errors;
    }

    private static CommandResult consumeFromReader(TopicPartition partition, String... options) throws Exception {
        List<String> arguments = new ArrayList<>(List.of(
                "consume",
                "--topic=" + partition.topic(),
                "--bootstrap-server=" + CLUSTER.getLayout().getReaderServers()));
        arguments.addAll(List.of(options));
        return Programs.runTierlog(arguments.toArray(String[]::new));
    }

    @Test
    void servesUploadedRecordsBelowTheMinimumIsr() throws Exception {
        TopicPartition partition = new TopicPartition("degraded", 0);
        try (var consumer = readers.createConsumer(Map.of("fetch.max.wait.ms", 100))) {
            List<String> values = runBelowTheMinimumIsr(partition, () -> {
                consumer.assign(List.of(partition));
                consumer.seekToBeginning(List.of(partition));
                return pollValues(consumer, 1);
            });

            assertThat(values).containsExactly("first");
        }
    }

    @Test
    @ExpectedFailure("Below the minimum ISR, an uncommitted record prevents the upload of the committed ones before it")
    void servesRecordsUpToItsLatestOffsetBelowTheMinimumIsr() throws Exception {
        TopicPartition partition = new TopicPartition("degraded-end", 0);
        try (var consumer = readers.createConsumer(Map.of("fetch.max.wait.ms", 100))) {
            List<String> values = runBelowTheMinimumIsr(partition, () -> {
                assertThat(readers.getOffset(partition, OffsetSpec.latest())).isEqualTo(2);
                consumer.assign(List.of(partition));
                consumer.seekToBeginning(List.of(partition));
                List<String> polledValues = pollValues(consumer, 1);
                polledValues.addAll(pollValues(consumer, 2 - polledValues.size(), Duration.ofSeconds(10)));
                return polledValues;
            });

            assertThat(values).isIn(List.of("first"), List.of("first", "second"));
            assertPromise(() -> assertThat(values).containsExactly("first", "second"));
        }
    }

    @Test
    void servesEveryCommittedRecordBelowTheMinimumIsr() throws Exception {
        TopicPartition partition = new TopicPartition("degraded-committed", 0);
        clients.createTopic(
                new NewTopic(partition.topic(), Map.of(0, List.of(1, 3))).configs(Map.of("min.insync.replicas", "2")));
        clients.produceValues(partition, List.of("first"));
        clients.flushTopic(partition.topic());
        clients.produceValues(partition, List.of("second"));

        CLUSTER.killNodes(NodeName.nameBroker(3));
        try {
            Conditions.waitUntil(
                    "the follower has left the ISR",
                    () -> clients.describePartition(partition).isr().size() == 1);

            assertThat(readers.readValues(partition)).containsExactly("first", "second");
        } finally {
            CLUSTER.startNodes();
        }
    }

    @Test
    void reportsNoLatestOffsetBelowTheAcknowledgedEndBelowTheMinimumIsr() throws Exception {
        TopicPartition partition = new TopicPartition("degraded-latest", 0);

        long offset = runBelowTheMinimumIsr(partition, () -> readers.getOffset(partition, OffsetSpec.latest()));

        assertThat(offset).isEqualTo(2);
    }

    @Test
    void findsTheTimestampOfACommittedRecordBelowTheMinimumIsr() throws Exception {
        TopicPartition partition = new TopicPartition("degraded-search", 0);
        clients.createTopic(
                new NewTopic(partition.topic(), Map.of(0, List.of(1, 3))).configs(Map.of("min.insync.replicas", "2")));
        clients.produceValues(partition, List.of("first"));
        clients.flushTopic(partition.topic());
        long timestamp = System.currentTimeMillis() + 60_000;
        try (var producer = clients.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>(partition.topic(), 0, timestamp, "key", "second"))
                    .get();
        }

        CLUSTER.killNodes(NodeName.nameBroker(3));
        try {
            Conditions.waitUntil(
                    "the follower has left the ISR",
                    () -> clients.describePartition(partition).isr().size() == 1);
            long offset = readers.getOffset(partition, OffsetSpec.forTimestamp(timestamp));

            assertThat(offset).isEqualTo(1);
        } finally {
            CLUSTER.startNodes();
        }
    }

    /** Calls {@code query} while {@code partition} has an uploaded, an acknowledged and an uncommitted record. */
    private static <T> T runBelowTheMinimumIsr(TopicPartition partition, Callable<T> query) throws Exception {
        clients.createTopic(
                new NewTopic(partition.topic(), Map.of(0, List.of(1, 3))).configs(Map.of("min.insync.replicas", "2")));
        clients.produceValues(partition, List.of("first"));
        clients.flushTopic(partition.topic());
        clients.produceValues(partition, List.of("second"));

        CLUSTER.killNodes(NodeName.nameBroker(3));
        try (var producer = clients.createProducer(Map.of("acks", "1", "enable.idempotence", false))) {
            Conditions.waitUntil(
                    "the follower has left the ISR",
                    () -> clients.describePartition(partition).isr().size() == 1);
            // The open segment cannot be uploaded with this uncommitted record.
            producer.send(new ProducerRecord<>(partition.topic(), "third")).get();

            return query.call();
        } finally {
            CLUSTER.startNodes();
        }
    }

    @Test
    void hidesDeletedRecordsAndTopicsFromAnOpenConsumer() throws Exception {
        TopicPartition partition = createTopic("deleted", "first", "second");
        try (var consumer = readers.createConsumer(Map.of("fetch.max.wait.ms", 100))) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            assertThat(pollValues(consumer, 2)).containsExactly("first", "second");

            clients.produceValues(partition, List.of("third"));
            clients.getAdmin()
                    .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(3)))
                    .all()
                    .get();
            assertThat(readers.getOffset(partition, OffsetSpec.earliest())).isEqualTo(3);
            assertThat(readers.getOffset(partition, OffsetSpec.latest())).isEqualTo(3);
            consumer.seek(partition, 0);
            assertThatThrownBy(() -> pollValues(consumer, 1)).isInstanceOf(OffsetOutOfRangeException.class);

            clients.produceValues(partition, List.of("fourth"));
            clients.flushTopic(partition.topic());
            consumer.seek(partition, 3);
            assertThat(pollValues(consumer, 1)).containsExactly("fourth");
            clients.getAdmin().deleteTopics(List.of(partition.topic())).all().get();
            assertThat(readers.getAdmin().listTopics().names().get()).doesNotContain(partition.topic());
            consumer.seek(partition, 3);
            assertThat(consumer.poll(Duration.ofSeconds(1))).isEmpty();

            CLUSTER.runCommand("topic", "undelete", "--topic", partition.topic())
                    .requireSuccess();
            assertThat(pollValues(consumer, 1)).containsExactly("fourth");
        }
    }

    @Test
    void deliversTheFirstRecordsOfARecreatedTopicToAnOpenConsumer() throws Exception {
        TopicPartition partition = createTopic("recreated", "old-0", "old-1", "old-2");
        try (var consumer = readers.createConsumer(Map.of("fetch.max.wait.ms", 100, "auto.offset.reset", "earliest"))) {
            consumer.assign(List.of(partition));
            assertThat(pollValues(consumer, 3)).hasSize(3);

            clients.getAdmin().deleteTopics(List.of(partition.topic())).all().get();
            createTopic(partition.topic(), "new-0");

            assertThat(pollValues(consumer, 1)).containsExactly("new-0");
        }
    }

    @Test
    void deliversTheFirstRecordOfARecreatedTopicThatHasPassedThePosition() throws Exception {
        TopicPartition partition = createTopic("overtaken", "old-0");
        try (var consumer = readers.createConsumer(
                Map.of("fetch.max.wait.ms", 100, "auto.offset.reset", "latest", "max.poll.records", 1))) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            assertThat(pollValues(consumer, 1)).hasSize(1);

            clients.getAdmin().deleteTopics(List.of(partition.topic())).all().get();
            createTopic(partition.topic(), "new-0", "new-1");
            assertThat(pollValues(consumer, 2)).containsExactly("new-0", "new-1");
        }
    }

    @Test
    void validatesAPositionWhenItsPartitionHasALeaderAgain() throws Exception {
        TopicPartition partition = new TopicPartition("unverified", 0);
        clients.createTopic(new NewTopic(partition.topic(), Map.of(0, List.of(3))));
        clients.produceValues(partition, List.of("first"));
        assertThat(readers.readValues(partition)).containsExactly("first");
        try (var consumer = readers.createConsumer(Map.of("fetch.max.wait.ms", 100, "auto.offset.reset", "none"))) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 2 + ReadAhead.MARGIN);
            CLUSTER.killNodes(NodeName.nameBroker(3));
            try {
                assertThat(consumer.poll(Duration.ofSeconds(2))).isEmpty();
            } finally {
                CLUSTER.startNodes();
            }

            assertThatThrownBy(() -> pollValues(consumer, 1)).isInstanceOf(OffsetOutOfRangeException.class);
        }
    }

    @Test
    void endsCommittedReadsAtTheOpenTransaction() throws Exception {
        TopicPartition partition = createTopic("transactions", "plain");
        try (var producer = clients.createProducer(Map.of("transactional.id", "billing"));
                CommittedReader reader = new CommittedReader(readers, partition.topic())) {
            producer.initTransactions();
            for (String value : List.of("aborted", "committed", "open")) {
                producer.beginTransaction();
                producer.send(new ProducerRecord<>(partition.topic(), value)).get();
                clients.flushTopic(partition.topic());
                if (value.equals("aborted")) {
                    producer.abortTransaction();
                } else if (value.equals("committed")) {
                    producer.commitTransaction();
                }
            }
            assertThat(reader.readToEnd()).containsExactly("plain", "committed");
            assertThat(readers.readValues(partition)).containsExactly("plain", "aborted", "committed", "open");
        }
    }

    @Test
    void refusesChangesWithTheReason() throws Exception {
        TopicPartition partition = createTopic("unchanged", "first");
        assertThatThrownBy(() -> readers.produceValues(partition, List.of("second")))
                .hasCauseInstanceOf(PolicyViolationException.class)
                .hasMessageContaining("role=reader");
        assertThatThrownBy(() -> readers.getAdmin()
                        .deleteTopics(List.of(partition.topic()))
                        .all()
                        .get())
                .hasCauseInstanceOf(PolicyViolationException.class);
        assertThat(clients.readValues(partition)).containsExactly("first");
    }

    @Test
    void extractsOneKeyOfOneDay() throws Exception {
        clients.createTopic(new NewTopic("trucks", 3, (short) 3).configs(Map.of("retention.ms", "-1")));
        try (var producer = clients.createProducer(Map.of())) {
            for (int hour = 0; hour < 72; hour += 12) {
                for (int truck = 0; truck < 10; truck++) {
                    producer.send(new ProducerRecord<>(
                            "trucks",
                            null,
                            Instant.parse("2026-03-01T00:00:00Z").toEpochMilli() + hour * 3_600_000L,
                            "truck-" + truck,
                            truck + " at " + hour));
                }
            }
        }
        clients.flushTopic("trucks");
        assertThat(Programs.runTierlog(
                                "consume",
                                "--bootstrap-server",
                                CLUSTER.getLayout().getReaderServers(),
                                "--topic=trucks",
                                "--key=truck-7",
                                "--from=2026-03-02T00:00:00Z",
                                "--to=2026-03-03T00:00:00Z")
                        .requireSuccess()
                        .stdout()
                        .lines())
                .containsExactly("7 at 24", "7 at 36");
        createTopic("offsets", "first", "second", "third");
        assertThat(CLUSTER.runCommand("consume", "--topic=offsets", "--from=1", "--to=2")
                        .requireSuccess()
                        .stdout()
                        .lines())
                .containsExactly("second");
    }

    @Test
    void movesPartitionsFromAFrozenReaderAndBack() throws Exception {
        clients.createTopic(new NewTopic("wide", 40, (short) 3));
        List<Integer> leaderPorts = listLeaderPorts("wide");
        NodeName frozen = NodeName.nameReader(2);
        int survivorPort =
                CLUSTER.getLayout().getAddress(NodeName.nameReader(1)).port();
        assertThat(leaderPorts)
                .containsOnly(
                        survivorPort, CLUSTER.getLayout().getAddress(frozen).port());

        CLUSTER.pauseNodes(frozen);
        try {
            Conditions.waitUntil(
                    "one reader has every partition",
                    () -> Set.copyOf(listLeaderPorts("wide")).equals(Set.of(survivorPort)));
            assertThat(clients.fetchStatus().readers())
                    .extracting(ClusterStatus.Reader::readerId)
                    .containsExactly(1);
        } finally {
            CLUSTER.resumeNodes(frozen);
        }
        CLUSTER.startNodes();
        assertThat(listLeaderPorts("wide")).isEqualTo(leaderPorts);
        assertThat(CLUSTER.runCommand("status").stdout()).containsPattern("READER.*\\n1 .*active\\n2 .*active");
        assertThat(Monitoring.getPath(CLUSTER, frozen, "/metrics").body())
                .contains("reader_partitions ", "reader_lease_seconds ", "ready 1");
    }

    @Test
    void keepsAGroupWhenItsCoordinatorIsKilled() throws Exception {
        TopicPartition partition = createTopic("grouped", "first");
        try (var consumer = readers.createConsumer(
                Map.of("group.id", "audit", "auto.offset.reset", "earliest", "enable.auto.commit", false))) {
            consumer.subscribe(List.of(partition.topic()));
            assertThat(pollValues(consumer, 1)).containsExactly("first");
            CLUSTER.killNodes(NodeName.nameBroker(clients.getAdmin()
                    .describeConsumerGroups(List.of("audit"))
                    .all()
                    .get()
                    .get("audit")
                    .coordinator()
                    .id()));
            consumer.commitSync();
        } finally {
            CLUSTER.startNodes();
        }
        assertThat(clients.getAdmin()
                        .listConsumerGroupOffsets("audit")
                        .partitionsToOffsetAndMetadata()
                        .get()
                        .get(partition)
                        .offset())
                .isEqualTo(1);
    }

    @Test
    void continuesAcrossControllerFailovers() throws Exception {
        TopicPartition partition = createTopic("failover", "first");
        for (NodeName controller : CLUSTER.listNodes(NodeName.Kind.CONTROLLER)) {
            if (Monitoring.getPath(CLUSTER, controller, "/metrics").body().contains("controller_active 1")) {
                CLUSTER.killNodes(controller);
                clients.produceValues(partition, List.of("second"));
                clients.flushTopic(partition.topic());
                break;
            }
        }
        assertThat(readers.readValues(partition)).containsExactly("first", "second");
        CLUSTER.startNodes();
    }

    private static TopicPartition createTopic(String topic, String... uploadedValues) throws Exception {
        TopicPartition partition = new TopicPartition(topic, 0);
        clients.createTopic(new NewTopic(topic, 1, (short) 3));
        clients.produceValues(partition, List.of(uploadedValues));
        clients.flushTopic(topic);
        return partition;
    }

    /** Queries the first reader. */
    private static List<Integer> listLeaderPorts(String topic) throws IOException {
        MetadataResponse response = (MetadataResponse) readers.getOperatorClient()
                .sendKafkaRequest(
                        CLUSTER.getLayout().getAddress(NodeName.nameReader(1)),
                        new MetadataRequest.Builder(List.of(topic), false).build());
        return response.buildCluster().partitionsForTopic(topic).stream()
                .sorted(Comparator.comparingInt(partition -> partition.partition()))
                .map(partition -> partition.leader().port())
                .toList();
    }

    private static List<String> pollValues(KafkaConsumer<String, String> consumer, int valueCount) {
        return pollValues(consumer, valueCount, Conditions.TIMEOUT);
    }

    private static List<String> pollValues(KafkaConsumer<String, String> consumer, int valueCount, Duration timeout) {
        List<String> values = new ArrayList<>();
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (values.size() < valueCount && System.nanoTime() - deadlineNanos < 0) {
            consumer.poll(POLL_TIMEOUT).forEach(record -> values.add(record.value()));
        }
        return values;
    }
}
