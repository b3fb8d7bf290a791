package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stock clients over SASL_SSL, with only the permissions that kafka-acls grants to a producer and a consumer. */
@Tag("external")
class SecuredClientsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1);

    private static final int RECORD_COUNT = 200;

    private static SecuredCluster secured;
    private static Path adminFile;

    @BeforeAll
    static void startCluster() throws Exception {
        secured = SecuredCluster.start(CLUSTER);
        Properties settings = new Properties();
        settings.putAll(secured.createSettings(SecuredCluster.SUPER_USER_NAME, SecuredCluster.PASSWORD));
        StringWriter text = new StringWriter();
        settings.store(text, null);
        adminFile = secured.authority().replaceFile("admin.properties", text.toString());
        secured.createUser("truck");
        runAclTool(
                "--add --allow-principal User:truck --producer --consumer --topic scans- --group scans- --resource-pattern-type prefixed");
    }

    @ParameterizedTest
    @CsvSource({
        "JAVA_4, SCRAM-SHA-512, consumer",
        "JAVA_3, PLAIN, classic",
        "CONFLUENT_KAFKA, SCRAM-SHA-256, consumer",
        "CONFLUENT_KAFKA, PLAIN, classic",
        "KCAT, SCRAM-SHA-512, classic",
        "KAFKAJS, SCRAM-SHA-512, classic",
        "KAFKAJS, PLAIN, classic",
        "KAFKA_PYTHON, SCRAM-SHA-256, classic",
        "SARAMA, PLAIN, classic"
    })
    void producesAndConsumesInAGroup(ClientProgram client, String mechanism, String protocol) throws Exception {
        String topic = "scans-" + client + "-" + mechanism;
        secured.clients().createTopic(new NewTopic(topic, 3, (short) 3));
        String lines = IntStream.range(0, RECORD_COUNT)
                .mapToObj(index -> "%d key-%d value-%d\n".formatted(System.currentTimeMillis(), index, index))
                .collect(Collectors.joining());
        runClient(client, mechanism, "produce", Map.of("topic", topic, "codec", "gzip"), lines)
                .requireSuccess();
        CommandResult result = runClient(
                client,
                mechanism,
                "group",
                Map.of("topic", topic, "count", RECORD_COUNT, "group", topic, "protocol", protocol),
                "");
        assertThat(result.requireSuccess().stdout().lines().map(line -> line.split(" ")[4]))
                .containsExactlyInAnyOrderElementsOf(
                        lines.lines().map(line -> line.split(" ")[2]).toList());
    }

    @Test
    void deniesListsAndRemovesWithKafkaAcls() throws Exception {
        secured.clients().createTopic(new NewTopic("scans-denied", 1, (short) 3));
        Map<String, String> options = Map.of("topic", "scans-denied", "codec", "none");
        String line = System.currentTimeMillis() + " key value\n";
        runAclTool("--add --deny-principal User:truck --operation Write --topic scans-denied");
        assertThat(runAclTool("--list --topic scans-denied --resource-pattern-type match"))
                .contains("operation=WRITE, permissionType=DENY", "operation=READ, permissionType=ALLOW");
        assertThat(runClient(ClientProgram.JAVA_4, "PLAIN", "produce", options, line)
                        .stderr())
                .contains("TopicAuthorizationException");
        runAclTool("--remove --force --deny-principal User:truck --operation Write --topic scans-denied");
        runClient(ClientProgram.JAVA_4, "PLAIN", "produce", options, line).requireSuccess();
    }

    private static CommandResult runClient(
            ClientProgram client, String mechanism, String command, Map<String, ?> options, String stdin)
            throws Exception {
        Map<String, String> settings = Map.of(
                "bootstrap.servers",
                CLUSTER.getBootstrapServers(),
                "security.protocol",
                "SASL_SSL",
                "ssl.ca.location",
                secured.authority().getAuthorityFile().toString(),
                "sasl.mechanism",
                mechanism,
                "sasl.username",
                "truck",
                "sasl.password",
                SecuredCluster.PASSWORD);
        return Programs.runProgram(client.createProcess(command, settings, options), stdin);
    }

    private static String runAclTool(String arguments) throws Exception {
        ProcessBuilder builder = KafkaRelease.KAFKA_4.createJavaProcess("org.apache.kafka.tools.AclCommand");
        builder.command()
                .addAll(List.of(
                        "--bootstrap-server", CLUSTER.getBootstrapServers(), "--command-config", adminFile.toString()));
        builder.command().addAll(List.of(arguments.split(" ")));
        return Programs.runProgram(builder, "").requireSuccess().stdout();
    }
}
