package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Links from Apache Kafka, over TLS and SASL, to a secured cluster. */
@Tag("external")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class LinkTest {
    private static final List<String> ISOLATION_LEVELS = List.of("read_uncommitted", "read_committed");

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1);

    private static SourceKafka source;
    private static TestClients kafka;
    private static TestClients tierlog;

    @BeforeAll
    static void startClusters() throws Exception {
        source = new SourceKafka(CLUSTER);
        kafka = source.getClients();
        tierlog = SecuredCluster.start(CLUSTER).clients();
        CLUSTER.addCommandOption("--node-config="
                + CLUSTER.getDirectory().getNode(NodeName.nameBroker(1)).getConfigFile());
    }

    @Test
    @Order(1)
    void copiesThroughFaultsThenPromotesAndReverses() throws Exception {
        TopicPartition orders = new TopicPartition("move-orders", 0);
        TopicPartition keys = new TopicPartition("move-keys", 0);
        TopicPartition lateTopic = new TopicPartition("move-late", 0);
        TopicPartition latePartition = new TopicPartition(orders.topic(), 1);
        createSourceTopic(orders, List.of(2, 1), Map.of("retention.ms", "7200000", "min.insync.replicas", "1"));
        createSourceTopic(
                keys,
                List.of(1),
                Map.of("cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0.01"));
        kafka.produceValues(orders, createValues("early", 100));
        kafka.getAdmin()
                .deleteRecords(Map.of(orders, RecordsToDelete.beforeOffset(37)))
                .all()
                .get();
        writeCompactedRecords(keys);
        commitOffset(kafka, "billing", orders, 60);

        assertThat(createLink("move", "wrong-" + SourceKafka.PASSWORD)
                        .requireExitCode(1)
                        .stderr())
                .contains("Authentication failed")
                .doesNotContain(SourceKafka.PASSWORD);
        createLink("move", SourceKafka.PASSWORD).requireSuccess();
        try (var openProducer = createTransactionalProducer(kafka)) {
            try (var producer = createTransactionalProducer(kafka);
                    var writer = new BackgroundWriter(producer, orders)) {
                writer.awaitProgress();
                CLUSTER.killNodes(tierlog.findLeader(orders));
                createSourceTopic(lateTopic, List.of(1), Map.of());
                kafka.getAdmin()
                        .createPartitions(Map.of(orders.topic(), NewPartitions.increaseTo(2)))
                        .all()
                        .get();
                source.restartWithoutRecords(new TopicPartition("none", 0));
                CLUSTER.startNodes();
                CLUSTER.getStoreFaults().setRules(FaultRule.injectFault(Fault.SERVER_ERROR));
                writer.awaitProgress();
                CLUSTER.getStoreFaults().setRules();
                kafka.produceValues(lateTopic, createValues("late", 10));
                kafka.produceValues(latePartition, createValues("late", 10));
                openProducer.beginTransaction();
                openProducer
                        .send(new ProducerRecord<>(orders.topic(), 0, "open", "open"))
                        .get();
                waitForRefusedPromotion("still gets records in " + orders);
            }
            waitForRefusedPromotion("open transaction in " + orders);
            waitForEqualRecords(orders, keys, lateTopic, latePartition);
            openProducer.commitTransaction();
        }
        assertThatThrownBy(() -> tierlog.produceValues(orders, List.of("refused")))
                .hasMessageContaining("link 'move'");
        assertThat(tierlog.getOffset(orders, OffsetSpec.earliest())).isEqualTo(37);
        Conditions.waitUntil("the group offset is copied", () -> fetchOffset(tierlog, "billing", orders) == 60);
        assertThat(CLUSTER.runCommand("topic", "describe", "--topic=" + orders.topic())
                        .requireSuccess()
                        .stdout())
                .contains("7200000")
                .doesNotContain("min.insync.replicas=1");

        commitOffset(kafka, "billing", orders, 77);
        completeCutover("promote", "move");
        assertThat(fetchOffset(tierlog, "billing", orders)).isEqualTo(77);
        waitForEqualRecords(orders, keys, lateTopic, latePartition);
        long promotionOffset = kafka.getOffset(orders, OffsetSpec.latest());
        assertThat(tierlog.produceValues(orders, createValues("own", 3))).startsWith(promotionOffset);

        reverseUnderLoad(orders);
        assertThat(CLUSTER.runCommand("audit").requireSuccess().stdout())
                .contains("CreateLink", "PromoteTopics", "ReverseTopics")
                .doesNotContain(SourceKafka.PASSWORD);
        assertThat(runLink("status", "move", "--json").requireSuccess().stdout())
                .contains("REVERSED")
                .doesNotContain(SourceKafka.PASSWORD);
        try (Stream<Path> files = Files.walk(CLUSTER.getDirectory().getPath(), 2)) {
            assertThat(files.filter(file -> file.toString().endsWith(".log")))
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(file).content().doesNotContain(SourceKafka.PASSWORD));
        }
    }

    /** The exporting broker is killed while transactions continue. */
    private static void reverseUnderLoad(TopicPartition orders) throws Exception {
        try (var openProducer = createTransactionalProducer(tierlog);
                var producer = createTransactionalProducer(tierlog);
                var writer = new BackgroundWriter(producer, orders)) {
            writer.awaitProgress();
            long promotionOffset = kafka.getOffset(orders, OffsetSpec.latest());
            // The open transaction prevents the completion even if the writer stalls.
            openProducer.beginTransaction();
            openProducer
                    .send(new ProducerRecord<>(orders.topic(), 1, "open", "open"))
                    .get();
            runLink("reverse", "move", "--timeout-seconds=1").requireExitCode(1);
            Conditions.waitUntil(
                    "the source has records", () -> kafka.getOffset(orders, OffsetSpec.latest()) > promotionOffset);
            openProducer.abortTransaction();
            CLUSTER.killNodes(NodeName.nameBroker(1));
            writer.awaitProgress();
            CLUSTER.startNodes();
        }
        List<ConsumerRecord<String, String>> committed = readRecords(tierlog, orders, "read_committed");
        int groupIndex = committed.size() - 7;
        commitOffset(tierlog, "billing", orders, committed.get(groupIndex).offset());
        completeCutover("reverse", "move");
        List<ConsumerRecord<String, String>> returned = readRecords(kafka, orders, "read_committed");
        assertThat(returned.stream().map(LinkTest::formatContent).toList())
                .isEqualTo(committed.stream().map(LinkTest::formatContent).toList());
        assertThat(fetchOffset(kafka, "billing", orders))
                .isEqualTo(returned.get(groupIndex).offset())
                .isLessThan(committed.get(groupIndex).offset());
        assertThatThrownBy(() -> tierlog.produceValues(orders, List.of("refused")))
                .hasMessageContaining("link 'move' is reversed");
    }

    @Test
    @Order(2)
    void stopsWhereTheSourceNoLongerContinuesTheCopy() throws Exception {
        TopicPartition truncated = new TopicPartition("stop-truncated", 0);
        TopicPartition recreated = new TopicPartition("stop-recreated", 0);
        TopicPartition open = new TopicPartition("stop-open", 0);
        createSourceTopic(truncated, List.of(2), Map.of());
        createSourceTopic(recreated, List.of(1), Map.of());
        createSourceTopic(open, List.of(1), Map.of());
        kafka.produceValues(truncated, createValues("first", 20));
        kafka.produceValues(recreated, createValues("first", 20));
        createLink("stop", SourceKafka.PASSWORD).requireSuccess();
        waitForEqualRecords(truncated, recreated);

        kafka.getAdmin().deleteTopics(List.of(recreated.topic())).all().get();
        createSourceTopic(recreated, List.of(1), Map.of());
        source.restartWithoutRecords(truncated);
        for (TopicPartition partition : List.of(truncated, recreated)) {
            kafka.produceValues(partition, createValues("second", 30));
        }
        assertThat(waitForStop("stop", truncated)).contains("truncated");
        assertThat(waitForStop("stop", recreated)).contains("created again");
        assertThat(runLink("promote", "stop").requireExitCode(1).stderr()).contains("has stopped");
        assertThat(tierlog.readValues(truncated)).isEqualTo(createValues("first", 20));
        assertThat(tierlog.readValues(recreated)).isEqualTo(createValues("first", 20));

        tierlog.getAdmin().deleteTopics(List.of(recreated.topic())).all().get();
        waitForEqualRecords(recreated);

        try (var producer = createTransactionalProducer(kafka)) {
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(open.topic(), "open")).get();
            waitForEqualRecords(open);
            runLink("delete", "stop").requireSuccess();
            producer.abortTransaction();
        }
        tierlog.produceValues(open, List.of("own"));
        Conditions.waitUntil(
                "the imported transaction is aborted",
                () -> readRecords(tierlog, open, "read_committed").stream()
                        .map(ConsumerRecord::value)
                        .toList()
                        .equals(List.of("own")));
        assertThat(tierlog.produceValues(truncated, List.of("own"))).containsExactly(20L);
    }

    @Test
    @Order(3)
    void copiesAgainWithoutAGapAfterTheLossOfEveryDisk() throws Exception {
        TopicPartition intact = new TopicPartition("loss-intact", 0);
        TopicPartition replaced = new TopicPartition("loss-replaced", 0);
        TopicPartition expired = new TopicPartition("loss-expired", 0);
        List<TopicPartition> partitions = List.of(intact, replaced, expired);
        for (TopicPartition partition : partitions) {
            createSourceTopic(partition, List.of(2), Map.of());
            kafka.produceValues(partition, createValues("first", 20));
        }
        createLink("loss", SourceKafka.PASSWORD).requireSuccess();
        waitForEqualRecords(intact, replaced, expired);

        CLUSTER.refuseTailObjects();
        kafka.produceValues(intact, createValues("unstored", 20));
        tierlog.waitForPartitions(
                intact.topic(),
                "committed records that the bucket lacks",
                partition -> partition.leaderReplica().highWatermark() == 40);
        CLUSTER.killNodes(CLUSTER.listNodes(NodeName.Kind.BROKER));
        CLUSTER.getStoreFaults().setRules();
        CLUSTER.startNodes();
        waitForEqualRecords(intact);

        CLUSTER.refuseTailObjects();
        kafka.produceValues(intact, createValues("lost", 20));
        CLUSTER.eraseNodes(CLUSTER.listNodes(NodeName.Kind.BROKER));
        CLUSTER.eraseNodes(CLUSTER.listNodes(NodeName.Kind.CONTROLLER));
        CLUSTER.getStoreFaults().setRules();
        source.restartWithoutRecords(replaced);
        kafka.produceValues(replaced, createValues("second", 30));
        kafka.produceValues(expired, createValues("second", 30));
        kafka.getAdmin()
                .deleteRecords(Map.of(expired, RecordsToDelete.beforeOffset(25)))
                .all()
                .get();
        Programs.runTierlog(
                        "restore",
                        "--directory",
                        CLUSTER.getDirectory().getPath().toString())
                .requireSuccess();
        CLUSTER.startNodes();
        recoverPartitions(intact);

        waitForEqualRecords(intact);
        assertThat(waitForStop("loss", replaced)).contains("another record at offset=19");
        assertThat(waitForStop("loss", expired)).contains("does not have offset=20");
        completeCutover("promote", "loss", "--topic=" + intact.topic());
        assertThat(tierlog.produceValues(intact, List.of("own"))).containsExactly(60L);
    }

    @Test
    @Order(4)
    void copiesOnlyChangedGroupOffsetsInBothDirections() throws Exception {
        TopicPartition orders = new TopicPartition("groups-orders", 0);
        List<String> groupIds = List.of("reset-here", "reset-there", "advanced-there", "deleted-there");
        createSourceTopic(orders, List.of(1), Map.of());
        kafka.produceValues(orders, createValues("first", 20));
        for (String groupId : groupIds) {
            commitOffset(kafka, groupId, orders, 15);
        }
        createLink("groups", SourceKafka.PASSWORD).requireSuccess();
        for (String groupId : groupIds) {
            Conditions.waitUntil(groupId + " is copied", () -> fetchOffset(tierlog, groupId, orders) == 15);
        }

        commitOffset(tierlog, "reset-here", orders, 3);
        commitOffset(kafka, "reset-there", orders, 4);
        createLink("groups", SourceKafka.PASSWORD, "--replace", "--max-bytes-per-second=1000000")
                .requireSuccess();
        completeCutover("promote", "groups");
        assertThat(fetchOffset(tierlog, "reset-here", orders)).isEqualTo(3);
        assertThat(fetchOffset(tierlog, "reset-there", orders)).isEqualTo(4);

        commitOffset(kafka, "advanced-there", orders, 20);
        kafka.getAdmin().deleteConsumerGroups(List.of("deleted-there")).all().get();
        completeCutover("reverse", "groups");
        assertThat(fetchOffset(kafka, "advanced-there", orders)).isEqualTo(20);
        assertThat(fetchOffset(kafka, "deleted-there", orders)).isEqualTo(15);
        assertThat(fetchOffset(kafka, "reset-here", orders)).isEqualTo(3);
    }

    @Test
    @Order(5)
    void copiesBackEveryRecordAfterTheLossOfLocallyAcknowledgedOnes() throws Exception {
        TopicPartition orders = new TopicPartition("local-orders", 0);
        createSourceTopic(orders, List.of(1), Map.of());
        createLink("local", SourceKafka.PASSWORD).requireSuccess();
        completeCutover("promote", "local");
        setTopicSetting(tierlog, orders, "remote.ack.enable", "false");
        tierlog.produceValues(orders, createValues("stored", 3));
        try (var openProducer = createTransactionalProducer(tierlog)) {
            openProducer.beginTransaction();
            openProducer.send(new ProducerRecord<>(orders.topic(), "open")).get();
            Conditions.waitUntil(
                    "the reversal has started",
                    () -> runLink("reverse", "local", "--timeout-seconds=1")
                            .requireExitCode(1)
                            .stderr()
                            .contains("open transaction"));
            openProducer.abortTransaction();
        }
        tierlog.produceValues(orders, List.of("after-abort"));
        Conditions.waitUntil(
                "the source has the stored records", () -> kafka.getOffset(orders, OffsetSpec.latest()) == 4);

        CLUSTER.refuseTailObjects();
        tierlog.produceValues(orders, createValues("lost", 5));
        Conditions.waitUntil(
                "the link has copied the records, or has failed to",
                () -> kafka.getOffset(orders, OffsetSpec.latest()) > 4
                        || runLink("status", "local").stdout().contains("have not confirmed"));
        CLUSTER.eraseNodes(CLUSTER.listNodes(NodeName.Kind.BROKER));
        CLUSTER.getStoreFaults().setRules();
        CLUSTER.startNodes();
        recoverPartitions(orders);
        tierlog.produceValues(orders, createValues("later", 8));
        completeCutover("reverse", "local");

        assertThat(kafka.readValues(orders))
                .containsSequence(createValues("later", 8))
                .isEqualTo(readRecords(tierlog, orders, "read_committed").stream()
                        .map(ConsumerRecord::value)
                        .toList());
    }

    private static void recoverPartitions(TopicPartition partition) throws Exception {
        Conditions.waitUntil(
                "the partitions are recovered",
                () -> CLUSTER.runCommand("partition", "recover", "--all", "--accept-data-loss")
                                        .exitCode()
                                == 0
                        && !tierlog.describePartition(partition).readOnly()
                        && tierlog.describePartition(partition).leaderId() >= 0);
    }

    private static CommandResult createLink(String name, String password, String... furtherOptions) throws Exception {
        List<String> options = new ArrayList<>(source.createLinkOptions(password));
        options.addAll(List.of(furtherOptions));
        options.add("--topics=%s-.*".formatted(name));
        return runLink("create", name, options.toArray(String[]::new));
    }

    private static CommandResult runLink(String subcommand, String name, String... options) throws Exception {
        return CLUSTER.runCommand(Stream.concat(Stream.of("link", subcommand, "--name=" + name), Stream.of(options))
                .toArray(String[]::new));
    }

    private static void waitForRefusedPromotion(String reason) throws Exception {
        Conditions.waitUntil(
                "the promotion is refused with: " + reason,
                () -> runLink("promote", "move", "--timeout-seconds=1")
                        .requireExitCode(1)
                        .stderr()
                        .contains(reason));
    }

    /** On a slow machine, the command can give up before a restarted broker answers. */
    private static void completeCutover(String subcommand, String name, String... options) throws Exception {
        Conditions.waitUntil(
                "link " + subcommand + " succeeds",
                () -> runLink(subcommand, name, options).exitCode() == 0);
    }

    /** Returns the reason. */
    private static String waitForStop(String linkName, TopicPartition partition) throws Exception {
        return Conditions.repeatQuery(
                "the search for the stop of " + partition,
                () -> tierlog
                        .getOperatorClient()
                        .sendRequest(new OperatorRequest.DescribeLinks(linkName))
                        .links()
                        .getFirst()
                        .partitions()
                        .stream()
                        .filter(entry -> entry.topic().equals(partition.topic()) && entry.stopped())
                        .findFirst()
                        .orElseThrow()
                        .problem());
    }

    private static void createSourceTopic(
            TopicPartition partition, List<Integer> replicas, Map<String, String> settings) throws Exception {
        kafka.getAdmin()
                .createTopics(List.of(new NewTopic(partition.topic(), Map.of(0, replicas)).configs(settings)))
                .all()
                .get();
    }

    private static void writeCompactedRecords(TopicPartition partition) throws Exception {
        AtomicInteger writtenCount = new AtomicInteger();
        try (var producer = createTransactionalProducer(kafka)) {
            Conditions.waitUntil("Kafka has compacted " + partition, () -> {
                writeTransaction(producer, partition, writtenCount.incrementAndGet());
                return writtenCount.get() > 10
                        && readRecords(kafka, partition, "read_uncommitted").size() < 2 * writtenCount.get();
            });
        }
        // A later pass in Kafka would make the logs differ.
        setTopicSetting(kafka, partition, "cleanup.policy", "delete");
    }

    private static void setTopicSetting(TestClients clients, TopicPartition partition, String name, String value)
            throws Exception {
        clients.getAdmin()
                .incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, partition.topic()),
                        List.of(new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET))))
                .all()
                .get();
    }

    private static KafkaProducer<String, String> createTransactionalProducer(TestClients clients) {
        var producer = clients.createProducer(Map.of(
                "transactional.id",
                Uuid.randomUuid().toString(),
                "compression.type",
                "lz4",
                "transaction.timeout.ms",
                600_000));
        producer.initTransactions();
        return producer;
    }

    /** Writes five records, and aborts every third transaction. */
    private static void writeTransaction(KafkaProducer<String, String> producer, TopicPartition partition, int number) {
        producer.beginTransaction();
        for (int index = 0; index < 5; index++) {
            var record = new ProducerRecord<>(
                    partition.topic(),
                    partition.partition(),
                    index == 2 ? "unique-" + number : "key-" + index,
                    number + "-" + index);
            record.headers().add("index", new byte[] {(byte) index});
            producer.send(record);
        }
        producer.flush();
        if (number % 3 == 0) {
            producer.abortTransaction();
        } else {
            producer.commitTransaction();
        }
    }

    private static List<String> createValues(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    }

    private static void commitOffset(TestClients clients, String groupId, TopicPartition partition, long offset)
            throws Exception {
        clients.getAdmin()
                .alterConsumerGroupOffsets(groupId, Map.of(partition, new OffsetAndMetadata(offset)))
                .all()
                .get();
    }

    private static long fetchOffset(TestClients clients, String groupId, TopicPartition partition) throws Exception {
        return clients.getAdmin()
                .listConsumerGroupOffsets(groupId)
                .partitionsToOffsetAndMetadata()
                .get()
                .get(partition)
                .offset();
    }

    private static void waitForEqualRecords(TopicPartition... partitions) throws Exception {
        for (TopicPartition partition : partitions) {
            Conditions.waitUntil(
                    partition + " is copied",
                    () -> tierlog.getOffset(partition, OffsetSpec.latest())
                            == kafka.getOffset(partition, OffsetSpec.latest()));
            for (String isolation : ISOLATION_LEVELS) {
                assertThat(formatRecords(tierlog, partition, isolation))
                        .as("%s with %s", partition, isolation)
                        .isEqualTo(formatRecords(kafka, partition, isolation));
            }
        }
    }

    private static List<String> formatRecords(TestClients clients, TopicPartition partition, String isolation)
            throws Exception {
        return readRecords(clients, partition, isolation).stream()
                .map(record -> record.offset() + " " + formatContent(record))
                .toList();
    }

    private static String formatContent(ConsumerRecord<String, String> record) {
        return "%d %s %s %s".formatted(record.timestamp(), record.key(), record.value(), record.headers());
    }

    private static List<ConsumerRecord<String, String>> readRecords(
            TestClients clients, TopicPartition partition, String isolation) throws Exception {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (var consumer = clients.createConsumer(
                Map.of("isolation.level", isolation, "fetch.max.wait.ms", 20, "max.poll.records", 100_000))) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
            Conditions.waitUntil("the consumer has reached offset=" + endOffset, () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                return consumer.position(partition) >= endOffset;
            });
        }
        return records;
    }

    /** Writes transactions until it is closed. */
    private static final class BackgroundWriter implements AutoCloseable {
        private final AtomicInteger writtenCount = new AtomicInteger();
        private final CompletableFuture<Void> result;
        private volatile boolean stopped;

        BackgroundWriter(KafkaProducer<String, String> producer, TopicPartition partition) {
            result = CompletableFuture.runAsync(
                    () -> {
                        while (!stopped) {
                            writeTransaction(producer, partition, writtenCount.incrementAndGet());
                            LockSupport.parkNanos(10_000_000);
                        }
                    },
                    task -> Thread.ofPlatform().daemon().start(task));
        }

        void awaitProgress() throws Exception {
            int targetCount = writtenCount.get() + 30;
            Conditions.waitUntil(
                    "further transactions have ended", () -> result.isDone() || writtenCount.get() >= targetCount);
        }

        @Override
        public void close() {
            stopped = true;
            result.join();
        }
    }
}
