package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class VerifyTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void passesAnIntactHistoryAndNamesEachDamagedObject() throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic(PARTITION.topic(), 1);
        clients.produceValues(PARTITION, RecoveryData.createValues(0, 5000));
        clients.flushAndEvict(PARTITION.topic());
        List<String> keys = RecoveryData.listSegmentKeys(cluster);
        assertThat(keys).hasSizeGreaterThan(60);

        JsonNode intact =
                cluster.runCommand("verify", "--json").requireSuccess().parseJson();
        assertThat(intact.get("segmentCount").asInt()).isEqualTo(keys.size());
        assertThat(intact.get("unknownObjects")).isEmpty();

        RecoveryData.changeByte(cluster.getObjectFile(keys.get(1)));
        Path truncatedFile = cluster.getObjectFile(keys.get(2));
        Files.write(truncatedFile, Arrays.copyOf(Files.readAllBytes(truncatedFile), 100));
        String unknownKey = keys.getLast().replaceFirst("_0_", "_7_");
        Files.move(cluster.getObjectFile(keys.getLast()), cluster.getObjectFile(unknownKey));

        JsonNode damaged =
                cluster.runCommand("verify", "--json").requireExitCode(1).parseJson();
        assertThat(damaged.get("damage").findValuesAsText("key"))
                .containsExactly(keys.get(1), keys.get(2), keys.getLast());
        assertThat(damaged.get("damage").findValuesAsText("kind")).containsExactly("CORRUPT", "CORRUPT", "MISSING");
        assertThat(damaged.get("unknownObjects")).extracting(JsonNode::asText).containsExactly(unknownKey);
        assertThat(cluster.runCommand("verify", "--topic", "absent")
                        .requireExitCode(1)
                        .stderr())
                .contains("'absent' does not exist");
    }

    @Test
    void namesEachDamagedTailObjectUntilAFlush() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3).configs(Map.of("remote.ack.enable", "true")));
        for (int index = 0; index < 20; index++) {
            clients.produceValues(PARTITION, List.of("value-" + index));
        }
        List<String> keys = cluster.listObjects("tail/").stream()
                .filter(object -> object.sizeBytes() > 0)
                .map(object -> object.key())
                .toList();
        JsonNode intact =
                cluster.runCommand("verify", "--json").requireSuccess().parseJson();
        assertThat(intact.get("tailObjectCount").asInt()).isEqualTo(20);
        assertThat(intact.get("unknownObjects")).isEmpty();

        byte[] content = Files.readAllBytes(cluster.getObjectFile(keys.get(1)));
        content[content.length - 1]++;
        Files.write(cluster.getObjectFile(keys.get(1)), content);
        String unknownKey = keys.get(17).replaceFirst("/\\w/0(\\d+)/", "/7$1_");
        Files.move(cluster.getObjectFile(keys.get(17)), cluster.getObjectFile(unknownKey));

        JsonNode damaged =
                cluster.runCommand("verify", "--json").requireExitCode(1).parseJson();
        assertThat(damaged.get("tailDamage").findValuesAsText("key")).containsExactly(keys.get(1), keys.get(17));
        assertThat(damaged.get("tailDamage").findValuesAsText("kind")).containsExactly("CORRUPT", "MISSING");
        assertThat(damaged.get("unknownObjects")).extracting(JsonNode::asText).containsExactly(unknownKey);
        cluster.runCommand("flush").requireSuccess();
        Conditions.waitUntil("verify passes", () -> cluster.runCommand("verify").exitCode() == 0);
    }

    @Test
    void findsNothingWhileUploadsAndRetentionRun() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3)
                .configs(Map.of("segment.bytes", "65536", "retention.ms", "4000", "local.retention.ms", "500")));
        AtomicBoolean stopped = new AtomicBoolean();
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            var producer = executor.submit(() -> {
                while (!stopped.get()) {
                    clients.produceValues(PARTITION, RecoveryData.createValues(0, 300));
                    Thread.sleep(100);
                }
                return null;
            });
            try {
                Conditions.waitUntil("the first segment is deleted", () -> {
                    JsonNode result = cluster.runCommand("verify", "--json")
                            .requireSuccess()
                            .parseJson();
                    assertThat(result.get("unknownObjects")).isEmpty();
                    List<String> keys = RecoveryData.listSegmentKeys(cluster);
                    return !keys.isEmpty()
                            && ObjectKeys.parseKey(keys.getFirst()).upload().startOffset() > 0;
                });
                JsonNode result =
                        cluster.runCommand("verify", "--json").requireSuccess().parseJson();
                assertThat(result.get("queuedObjectCount").asInt()).isPositive();
                assertThat(result.get("unknownObjects")).isEmpty();
            } finally {
                stopped.set(true);
            }
            producer.get();
        }
    }
}
