package io.tierlog.systemtests.security;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The commands {@code acl}, {@code quota} and {@code audit} on a cluster with TLS and authentication. */
class AuditLogTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1);

    private static SecuredCluster secured;

    @BeforeAll
    static void startCluster() throws Exception {
        secured = SecuredCluster.start(CLUSTER);
    }

    @Test
    void recordsChangesAndDeniedAttemptsWithTheirUser() throws Exception {
        Instant startTime = Instant.now();
        TestClients alice = secured.createUser("alice");
        secured.clients().createTieredTopic("billing", 1);
        secured.clients().produceValues(new TopicPartition("billing", 0), List.of("invoice"));
        secured.clients().flushTopic("billing");
        String dryRun = "topic alter --topic billing --config retention.bytes=0 --dry-run";
        runCommand("alice", dryRun).requireExitCode(1);
        runAsSuperUser("acl add --user alice --topic bill --prefixed --operation alter-configs");

        assertThat(runCommand("alice", dryRun).requireSuccess().stdout()).contains("in 1 of the 1 partitions");
        runCommand("alice", "topic alter --topic billing --config retention.ms=60000")
                .requireSuccess();
        for (int attempt = 0; attempt < 50; attempt++) {
            assertThatThrownBy(() -> alice.getAdmin()
                            .deleteTopics(List.of("billing"))
                            .all()
                            .get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
        }
        assertThat(runCommand("alice", "audit").requireExitCode(1).stderr()).contains("lacks the permission");

        waitUntil("the denial is recorded", () -> runAsSuperUser("audit").contains("DENIED DELETE  topic:billing"));
        List<JsonNode> events = listEvents("--user alice --topic billing");
        assertThat(events).allSatisfy(event -> {
            assertThat(event.get("user").asText()).isEqualTo("User:alice");
            assertThat(event.get("address").asText()).isEqualTo("127.0.0.1");
            assertThat(Instant.parse(event.get("time").asText()))
                    .isBetween(startTime.minusSeconds(10), Instant.now().plusSeconds(10));
        });
        assertThat(events)
                .filteredOn(event -> !event.get("denied").asBoolean())
                .extracting(
                        event -> event.get("oldValue").asText(),
                        event -> event.get("newValue").asText())
                .containsExactly(tuple("retention.ms=15552000000 (default)", "retention.ms=60000"));
        // Each broker records the first attempt, and later their count.
        assertThat(events)
                .filteredOn(event -> event.get("operation").asText().equals("DELETE"))
                .hasSizeBetween(1, 6);
        assertThat(runAsSuperUser("audit --user admin"))
                .contains("AlterScramCredential  user:alice  (none) -> mechanism=", "ALLOW User:alice ALTER_CONFIGS")
                .doesNotContain(SecuredCluster.PASSWORD);
        assertThat(listEvents("--to 2001-01-01T00:00:00Z")).isEmpty();
    }

    @Test
    void managesAclsAndQuotas() throws Exception {
        TestClients truck = secured.createUser("truck");
        TopicPartition partition = new TopicPartition("positions", 0);
        secured.clients().createTieredTopic(partition.topic(), 1);

        runAsSuperUser("acl add --user truck --topic positions --operation write,describe");
        assertThat(truck.produceValues(partition, List.of("first"))).containsExactly(0L);
        assertThat(runAsSuperUser("acl list --topic positions")).contains("Found 2", "User:truck", "WRITE");
        runAsSuperUser("acl remove --user truck --topic positions --operation write");
        assertThatThrownBy(() -> truck.produceValues(partition, List.of("second")))
                .hasStackTraceContaining("AuthorizationException");
        runCommand("admin", "acl remove --user truck --topic positions --operation write")
                .requireExitCode(1);
        runCommand("admin", "acl add --user truck --topic positions --operation publish")
                .requireExitCode(2);

        runAsSuperUser("quota set --user truck --producer-byte-rate 50000000");
        runAsSuperUser("quota set --default-user --consumer-byte-rate 2048");
        assertThat(runAsSuperUser("quota list"))
                .containsPattern("truck +- +50000000 +-")
                .containsPattern("<default> +- +- +2048");
        runAsSuperUser("quota delete --user truck");
        assertThat(runAsSuperUser("quota list")).doesNotContain("truck");
        assertThat(runAsSuperUser("audit")).contains("AlterQuotas  user:truck  producer_byte_rate=50000000 -> (none)");
    }

    @Test
    void readsEventsThatHaveMovedToTheBucket() throws Exception {
        secured.clients()
                .getAdmin()
                .createAcls(IntStream.range(0, 300)
                        .mapToObj(index -> new AclBinding(
                                new ResourcePattern(ResourceType.TOPIC, "scans", PatternType.LITERAL),
                                new AccessControlEntry(
                                        "User:depot-" + index, "*", AclOperation.WRITE, AclPermissionType.ALLOW)))
                        .toList())
                .all()
                .get();

        waitUntil(
                "the metadata has lost the older events",
                () -> secured.clients()
                                .getOperatorClient()
                                .sendRequest(new OperatorRequest.ReadRecentAuditEvents())
                                .events()
                                .size()
                        < 256);

        assertThat(CLUSTER.listObjects("audit/")).isNotEmpty();
        assertThat(listEvents("--topic scans"))
                .extracting(event -> event.get("newValue").asText())
                .hasSize(300)
                .doesNotHaveDuplicates();
    }

    private static List<JsonNode> listEvents(String options) throws Exception {
        List<JsonNode> events = new ArrayList<>();
        runCommand(SecuredCluster.SUPER_USER_NAME, "audit --json " + options)
                .requireSuccess()
                .parseJson()
                .get("events")
                .forEach(events::add);
        return events;
    }

    private static String runAsSuperUser(String line) throws Exception {
        return runCommand(SecuredCluster.SUPER_USER_NAME, line).requireSuccess().stdout();
    }

    private static CommandResult runCommand(String userName, String line) throws Exception {
        Properties settings = new Properties();
        settings.putAll(secured.createSettings(userName, SecuredCluster.PASSWORD));
        Path file = CLUSTER.getDirectory().getPath().resolve(userName + "-client.properties");
        try (var output = Files.newOutputStream(file)) {
            settings.store(output, null);
        }
        return CLUSTER.runCommand(
                Stream.concat(Stream.of(line.split(" ")), Stream.of("--command-config", file.toString()))
                        .toArray(String[]::new));
    }
}
