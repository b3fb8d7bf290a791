package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.Endpoint;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.protocol.RawConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionReplica;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks {@code docs/compatibility.md} against a running cluster. */
class CompatibilityTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1);

    private static TestClients clients;
    private static Admin admin;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.start();
        admin = clients.getAdmin();
        clients.createTopic(new NewTopic("defaults", Optional.empty(), Optional.empty()));
    }

    @Test
    void documentsTheAdvertisedApis() throws Exception {
        Node broker = admin.describeCluster().nodes().get().iterator().next();
        try (RawConnection connection = new RawConnection(new Endpoint(broker.host(), broker.port()))) {
            ApiVersionsResponseData response = connection.call(new ApiVersionsRequestData(), 0);
            assertThat(findMatches("APIs", "(?m)^(\\| \\d+ \\| \\w+ \\| [\\d-]+ \\|)"))
                    .containsExactlyInAnyOrderElementsOf(response.apiKeys().stream()
                            .map(api -> "| %d | %s | %d-%d |"
                                    .formatted(
                                            api.apiKey(),
                                            ApiKeys.forId(api.apiKey()).name,
                                            api.minVersion(),
                                            api.maxVersion()))
                            .toList());
        }
    }

    @Test
    void documentsEachTopicSettingAndDefault() throws Exception {
        Config settings = describeSettings(new ConfigResource(ConfigResource.Type.TOPIC, "defaults"))
                .get();
        assertThat(findMatches("Topic settings", "(?m)^\\| (`[^|]+`) \\|").stream()
                        .flatMap(cell -> Arrays.stream(cell.replace("`", "").split(", "))))
                .containsExactlyInAnyOrderElementsOf(
                        settings.entries().stream().map(ConfigEntry::name).toList());
        assertThat(findMatches("Topic settings", "(?m)^\\| (`[^`]+` \\| `[^`]+`) \\|"))
                .isNotEmpty()
                .isSubsetOf(settings.entries().stream()
                        .map(entry -> "`%s` | `%s`".formatted(entry.name(), entry.value()))
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({
        "remote.storage.enable, false, every topic is tiered",
        "remote.log.copy.disable, true, every topic is tiered",
        "unclean.leader.election.enable, true, loses acknowledged records",
        "max.message.bytes, 16777217, no more than 16777216",
        "segment.bytes, 65535, at least 65536"
    })
    void refusesTopicSetting(String name, String value, String expectedMessage) {
        assertThatThrownBy(
                        admin.createTopics(List.of(new NewTopic("refused", 1, (short) 3).configs(Map.of(name, value))))
                                .all()::get)
                .hasCauseInstanceOf(InvalidConfigurationException.class)
                .hasMessageContainingAll(name, expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"before, -1", "after, 1"})
    void enforcesTimestampLimit(String side, long sign) throws Exception {
        String setting = "message.timestamp.%s.max.ms".formatted(side);
        long hourMs = Duration.ofHours(1).toMillis();
        clients.createTopic(new NewTopic(side, 1, (short) 3).configs(Map.of(setting, Long.toString(hourMs))));
        long nowMs = System.currentTimeMillis();
        try (var producer = clients.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>(side, 0, nowMs + sign * hourMs / 2, null, "inside"))
                    .get();
            assertThatThrownBy(
                            producer.send(new ProducerRecord<>(side, 0, nowMs + sign * 2 * hourMs, null, "outside"))
                                    ::get)
                    .hasCauseInstanceOf(InvalidTimestampException.class)
                    .hasMessageContaining(setting);
            producer.send(new ProducerRecord<>(side, 0, nowMs - sign * 1000 * hourMs, null, "unlimited side"))
                    .get();
        }
        assertThat(clients.readValues(new TopicPartition(side, 0))).containsExactly("inside", "unlimited side");
    }

    @Test
    void servesLargestBatchToReadCommittedConsumer() throws Exception {
        int limitBytes = 16 << 20;
        TopicPartition partition = new TopicPartition("large", 0);
        clients.createTopic(
                new NewTopic("large", 1, (short) 3).configs(Map.of("max.message.bytes", Integer.toString(limitBytes))));
        String value = "x".repeat(limitBytes - 100);
        try (var producer = clients.createProducer(Map.of("max.request.size", limitBytes));
                var consumer = clients.createConsumer(Map.of("isolation.level", "read_committed"))) {
            producer.send(new ProducerRecord<>("large", value)).get();
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            assertThat(consumer.poll(Conditions.TIMEOUT).records(partition))
                    .extracting(record -> record.value().equals(value))
                    .containsExactly(true);
        }
    }

    @Test
    void refusesShareConsumer() throws IOException {
        try (var consumer = new KafkaShareConsumer<>(
                Map.of("bootstrap.servers", CLUSTER.getBootstrapServers(), "group.id", "queue"),
                new StringDeserializer(),
                new StringDeserializer())) {
            consumer.subscribe(List.of("defaults"));
            // The client throws the error at the start of a poll, not during one.
            assertThatThrownBy(() -> {
                        for (long second = 0; second < Conditions.TIMEOUT.toSeconds(); second++) {
                            consumer.poll(Duration.ofSeconds(1));
                        }
                    })
                    .hasStackTraceContaining("does not support the share group protocol");
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"GROUP", "BROKER_LOGGER", "CLIENT_METRICS"})
    void refusesSettingsOfOtherResources(ConfigResource.Type type) {
        assertThatThrownBy(describeSettings(new ConfigResource(type, "1"))::get)
                .hasMessageContaining("not for resourceType=" + type);
    }

    @Test
    void restrictsSettingsOfOffsetsTopic() throws Exception {
        // The first request for a group creates the topic.
        admin.listConsumerGroupOffsets("billing").all().get();
        setOffsetsTopicSetting("min.insync.replicas", "2").get();
        for (String name : List.of("max.message.bytes", "retention.ms", "message.timestamp.before.max.ms")) {
            assertThatThrownBy(setOffsetsTopicSetting(name, "1")::get)
                    .hasCauseInstanceOf(InvalidConfigurationException.class)
                    .hasMessageContaining("internal topic");
        }
    }

    @Test
    void refusesOtherAdministration() {
        List<KafkaFuture<?>> results = List.of(
                admin.alterReplicaLogDirs(Map.of(new TopicPartitionReplica("defaults", 0, 1), "/other"))
                        .all(),
                admin.describeMetadataQuorum().quorumInfo(),
                admin.describeDelegationToken().delegationTokens(),
                admin.describeStreamsGroups(List.of("streams")).all(),
                admin.describeShareGroups(List.of("queue")).all());
        assertThat(results)
                .allSatisfy(result ->
                        assertThatThrownBy(result::get).hasCauseInstanceOf(UnsupportedVersionException.class));
    }

    private static KafkaFuture<Void> setOffsetsTopicSetting(String name, String value) {
        return admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, "__consumer_offsets"),
                        List.of(new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET))))
                .all();
    }

    private static KafkaFuture<Config> describeSettings(ConfigResource resource) {
        return admin.describeConfigs(List.of(resource)).values().get(resource);
    }

    /** Returns group 1 of each match of {@code pattern} in the section with the {@code heading}. */
    private static List<String> findMatches(String heading, String pattern) throws IOException {
        String page = Files.readString(Programs.REPOSITORY_ROOT.resolve("docs/compatibility.md"));
        String section = page.split("\n## " + heading + "\n")[1].split("\n## ")[0];
        return Pattern.compile(pattern)
                .matcher(section)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
