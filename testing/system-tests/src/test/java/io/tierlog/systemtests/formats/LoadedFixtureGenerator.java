package io.tierlog.systemtests.formats;

import static io.tierlog.systemtests.formats.FormatFixture.COMPACTED_KEY_COUNT;
import static io.tierlog.systemtests.formats.FormatFixture.COMPACTED_PARTITION;
import static io.tierlog.systemtests.formats.LoadedFixture.EVENT_PARTITIONS;
import static io.tierlog.systemtests.formats.LoadedFixture.GAP_PARTITION;
import static io.tierlog.systemtests.formats.LoadedFixture.GAP_RECORD_COUNT;
import static io.tierlog.systemtests.formats.LoadedFixture.TRANSACTION_PARTITIONS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.formats.LoadedFixture.Acknowledgements;
import io.tierlog.systemtests.formats.LoadedFixture.Level2Acknowledgements;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Writes an archive of {@link LoadedFixture} with the nodes of the {@code tierlog} program {@code fixture.program}, which may be of an
 * earlier release. Its name keeps it out of test runs; scripts/generate-format-fixture runs it.
 */
class LoadedFixtureGenerator {
    private static final int UPLOADED_RECORD_COUNT = 50;
    private static final int MIN_REQUEST_COUNT = 40;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final String name = System.getProperty("fixture.name");
    private final boolean hasLevel2 = !name.startsWith("0.1.0");
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Future<?>> loads = new ArrayList<>();
    private final List<AtomicInteger> requestCounts = new ArrayList<>();
    private final List<List<Long>> transactionOffsets =
            List.of(new CopyOnWriteArrayList<>(), new CopyOnWriteArrayList<>());
    private TestClients clients;

    private interface NumberedRequest {
        void sendRequest(int number) throws Exception;
    }

    @Test
    void writeArchive() throws Exception {
        startCluster();
        clients = cluster.getClients();
        long gapEndOffset = writeGap();
        createTopic(EVENT_PARTITIONS, hasLevel2 ? Map.of("remote.ack.enable", "true") : Map.of());
        var producer = createProducer(Map.of());
        for (TopicPartition partition : EVENT_PARTITIONS) {
            for (int offset = 0; offset < UPLOADED_RECORD_COUNT; offset++) {
                assertThat(produceEvent(producer, partition, offset)).isEqualTo(offset);
            }
        }
        runCommand("flush").requireSuccess();
        String holdsJson = hasLevel2 ? prepareLevel2() : "";
        var consumer = joinGroup();

        AtomicInteger transactionCount = hasLevel2 ? startTransactions() : new AtomicInteger();
        var compactedProducer = createProducer(Map.of());
        AtomicInteger compactedCount = hasLevel2
                ? startLoad(FormatFixture.RECORD_COUNT, offset -> produceKeyedRecord(compactedProducer, offset))
                : new AtomicInteger();
        AtomicInteger commitCount =
                startLoad(0, offset -> consumer.commitSync(Map.of(EVENT_PARTITIONS.getFirst(), createCommit(offset))));
        List<AtomicInteger> eventCounts = EVENT_PARTITIONS.stream()
                .map(partition -> startLoad(
                        UPLOADED_RECORD_COUNT,
                        offset -> assertThat(produceEvent(producer, partition, offset))
                                .isEqualTo(offset)))
                .toList();
        stopUnderLoad();

        new ObjectMapper()
                .writeValue(
                        cluster.getDirectory()
                                .getPath()
                                .resolve(LoadedFixture.ACKNOWLEDGEMENTS_FILE)
                                .toFile(),
                        new Acknowledgements(
                                eventCounts.stream().map(AtomicInteger::get).toList(),
                                gapEndOffset,
                                commitCount.get() - 1,
                                hasLevel2
                                        ? new Level2Acknowledgements(
                                                transactionCount.get(),
                                                transactionOffsets,
                                                compactedCount.get(),
                                                holdsJson)
                                        : null));
        List<String> paths = new ArrayList<>(List.of(LoadedFixture.ACKNOWLEDGEMENTS_FILE, "object-store"));
        for (int id = 1; id <= LoadedFixture.NODE_COUNT; id++) {
            paths.addAll(List.of(NodeName.nameBroker(id) + "/data", NodeName.nameController(id) + "/data"));
        }
        FormatFixture.packArchive(
                LoadedFixture.DIRECTORY.resolve(name + ".tar.gz"),
                cluster.getDirectory().getPath(),
                paths);
    }

    private void stopUnderLoad() throws Exception {
        List<Integer> initialCounts =
                requestCounts.stream().map(AtomicInteger::get).toList();
        for (int index = 0; index < requestCounts.size(); index++) {
            AtomicInteger count = requestCounts.get(index);
            int minCount = initialCounts.get(index) + MIN_REQUEST_COUNT;
            Conditions.waitUntil("each client has sent its requests", () -> count.get() >= minCount);
        }
        assertThat(loads).noneMatch(Future::isDone);
        if (name.endsWith("-kill")) {
            cluster.killNodes(cluster.getLayout().listNodes().stream()
                    .filter(node -> !node.equals(NodeName.STORE))
                    .toArray(NodeName[]::new));
        } else {
            cluster.stopNodes(cluster.listNodes(NodeName.Kind.BROKER));
            cluster.stopNodes(cluster.listNodes(NodeName.Kind.CONTROLLER));
        }
        cluster.stopNodes();
        executor.shutdownNow();
        assertThat(executor.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    }

    /** Returns the number of the first request that has not been acknowledged. */
    private AtomicInteger startLoad(int firstNumber, NumberedRequest request) {
        AtomicInteger nextNumber = new AtomicInteger(firstNumber);
        requestCounts.add(nextNumber);
        loads.add(executor.submit(() -> {
            while (true) {
                request.sendRequest(nextNumber.get());
                nextNumber.incrementAndGet();
            }
        }));
        return nextNumber;
    }

    /** Returns the end offset of the gap that the loss of every broker's disk leaves. */
    private long writeGap() throws Exception {
        createTopic(List.of(GAP_PARTITION), Map.of());
        var producer = createProducer(Map.of());
        for (int number = 0; number < GAP_RECORD_COUNT; number++) {
            produceEvent(producer, GAP_PARTITION, number);
        }
        runCommand("flush").requireSuccess();
        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.BROKER));
        startCluster();
        Conditions.waitUntil(
                "the partition is recovered",
                () -> runCommand("partition", "recover", "--topic=gap", "--partition=0", "--accept-data-loss")
                                .exitCode()
                        == 0);
        producer = createProducer(Map.of());
        long gapEndOffset = produceEvent(producer, GAP_PARTITION, GAP_RECORD_COUNT);
        assertThat(gapEndOffset).isGreaterThan(GAP_RECORD_COUNT);
        for (int number = GAP_RECORD_COUNT + 1; number < 2 * GAP_RECORD_COUNT; number++) {
            produceEvent(producer, GAP_PARTITION, number);
        }
        return gapEndOffset;
    }

    /** Compacts a topic and creates holds; returns the output of {@code hold list --json}. */
    private String prepareLevel2() throws Exception {
        createTopic(TRANSACTION_PARTITIONS, Map.of());
        createTopic(List.of(COMPACTED_PARTITION), Map.of("cleanup.policy", "compact"));
        var producer = createProducer(Map.of());
        for (int offset = 0; offset < FormatFixture.RECORD_COUNT; offset++) {
            produceKeyedRecord(producer, offset);
        }
        runCommand("flush").requireSuccess();
        Conditions.waitUntil(
                "the partition is compacted",
                () -> clients.readPartition(COMPACTED_PARTITION).size() == COMPACTED_KEY_COUNT);
        runCommand("hold", "create", "--topic=events", "--from=7", "--name=case-17")
                .requireSuccess();
        runCommand("hold", "create", "--topic=gap", "--from=earliest", "--name=case-18")
                .requireSuccess();
        return runCommand("hold", "list", "--json").requireSuccess().stdout();
    }

    @SuppressWarnings("removal") // The group has no member whose metadata could be used.
    private AtomicInteger startTransactions() {
        var producer = createProducer(Map.of("transactional.id", FormatFixture.TRANSACTIONAL_ID));
        producer.initTransactions();
        return startLoad(0, number -> {
            producer.beginTransaction();
            for (TopicPartition partition : TRANSACTION_PARTITIONS) {
                var record = new ProducerRecord<String, String>(
                        partition.topic(), partition.partition(), null, Integer.toString(number));
                transactionOffsets
                        .get(partition.partition())
                        .add(producer.send(record).get().offset());
            }
            producer.sendOffsetsToTransaction(
                    Map.of(EVENT_PARTITIONS.getFirst(), createCommit(number)),
                    new ConsumerGroupMetadata(LoadedFixture.TRANSACTION_GROUP_ID));
            if (FormatFixture.isCommitted(number)) {
                producer.commitTransaction();
            } else {
                producer.abortTransaction();
            }
        });
    }

    /** The consumer is a static member and is never closed, so its offset outlasts the offset retention. */
    private KafkaConsumer<String, String> joinGroup() throws Exception {
        var consumer = clients.createConsumer(Map.of(
                "group.id",
                FormatFixture.GROUP_ID,
                "group.instance.id",
                "member",
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false));
        consumer.subscribe(List.of("events"));
        Conditions.waitUntil(
                "the member reads", () -> !consumer.poll(Duration.ofMillis(200)).isEmpty());
        return consumer;
    }

    private static OffsetAndMetadata createCommit(int offset) {
        return new OffsetAndMetadata(offset, "commit-" + offset);
    }

    private static void produceKeyedRecord(KafkaProducer<String, String> producer, int offset) throws Exception {
        var record = new ProducerRecord<>(
                COMPACTED_PARTITION.topic(), Integer.toString(offset % COMPACTED_KEY_COUNT), Integer.toString(offset));
        assertThat(producer.send(record).get().offset()).isEqualTo(offset);
    }

    /** Returns the acknowledged offset. */
    private static long produceEvent(KafkaProducer<String, String> producer, TopicPartition partition, int number)
            throws Exception {
        var event = FormatFixture.createEvents(partition, number, number + 1).getFirst();
        return producer.send(FormatFixture.createRecord(partition, event)).get().offset();
    }

    private KafkaProducer<String, String> createProducer(Map<String, ?> settings) {
        var producer = clients.createProducer(settings);
        cluster.addResource(() -> producer.close(Duration.ZERO));
        return producer;
    }

    private void createTopic(List<TopicPartition> partitions, Map<String, String> overrides) throws Exception {
        Map<String, String> settings =
                new HashMap<>(Map.of("retention.ms", "-1", "local.retention.ms", "1", "segment.bytes", "65536"));
        settings.putAll(overrides);
        NewTopic topic =
                new NewTopic(partitions.getFirst().topic(), partitions.size(), (short) LoadedFixture.NODE_COUNT);
        clients.getAdmin().createTopics(List.of(topic.configs(settings))).all().get();
    }

    private void startCluster() throws Exception {
        List<String> arguments = new ArrayList<>(List.of(
                "cluster",
                "start",
                "--directory=" + cluster.getDirectory().getPath(),
                "--base-port=" + cluster.getBasePort()));
        FormatFixture.NODE_SETTINGS.forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
        runProgram(arguments).requireSuccess();
    }

    private CommandResult runCommand(String... arguments) throws Exception {
        List<String> allArguments = new ArrayList<>(List.of(arguments));
        allArguments.add("--bootstrap-server=" + cluster.getBootstrapServers());
        return runProgram(allArguments);
    }

    private static CommandResult runProgram(List<String> arguments) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(System.getProperty("fixture.program"));
        builder.command().addAll(arguments);
        builder.environment().putAll(TestCluster.NODE_ENVIRONMENT);
        return Programs.runProgram(builder, "");
    }
}
