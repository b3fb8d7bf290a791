package io.tierlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Refused logins and requests name their cause. */
class AccessErrorReportingTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1).setBrokerCount(1);

    private static final NodeName BROKER = NodeName.nameBroker(1);
    private static SecuredCluster secured;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        secured = SecuredCluster.start(CLUSTER);
    }

    @Test
    void flushFailsAtOnceWithoutItsPermission() throws Exception {
        secured.clients().createTopic(new NewTopic("events", 1, (short) 1));
        secured.createUser("monitor");
        secured.allowOperation("monitor", AclOperation.DESCRIBE, ResourceType.CLUSTER, "kafka-cluster");
        Map<String, String> settings = secured.createSettings("monitor", SecuredCluster.PASSWORD);
        Conditions.waitUntil(
                "the user may run status", () -> runCommand(settings, "status").exitCode() == 0);

        CommandResult result =
                runCommand(settings, "flush", "--timeout-seconds=5").requireExitCode(1);

        assertThat(result.stderr()).containsIgnoringCase("alter").doesNotContain("within 5 s");
    }

    @Test
    void logsAndCountsAWrongPasswordOnTheHttpPort() throws Exception {
        secured.createUser("scraper");
        Path logFile = CLUSTER.getDirectory().getNode(BROKER).getLogFile();
        int logLength = Files.readString(logFile).length();
        double failureCount = countAuthenticationFailures();
        URI uri = URI.create("https://127.0.0.1:%d/metrics"
                .formatted(CLUSTER.getLayout().listPorts(BROKER).getLast()));
        String credentials = Base64.getEncoder().encodeToString("scraper:wrong".getBytes(StandardCharsets.UTF_8));
        try (HttpClient client =
                HttpClient.newBuilder().sslContext(secured.createTlsContext()).build()) {
            HttpRequest request = HttpRequest.newBuilder(uri)
                    .header("Authorization", "Basic " + credentials)
                    .build();
            assertThat(client.send(request, HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(401);
        }

        Conditions.waitUntil(
                "the failed login is logged and counted",
                () -> countAuthenticationFailures() > failureCount
                        && Files.readString(logFile)
                                .substring(logLength)
                                .contains("The HTTP login from host=127.0.0.1 failed"));
    }

    @Test
    void namesALowercaseMechanism() throws Exception {
        Map<String, String> settings = secured.createSettings(SecuredCluster.SUPER_USER_NAME, SecuredCluster.PASSWORD);
        settings.put("sasl.mechanism", "scram-sha-512");

        assertThat(runCommand(settings, "status").requireExitCode(1).stderr())
                .contains("sasl.mechanism", "scram-sha-512");
    }

    @Test
    void namesACapitalizedKey() throws Exception {
        Map<String, String> settings = secured.createSettings(SecuredCluster.SUPER_USER_NAME, SecuredCluster.PASSWORD);
        settings.put("Security.Protocol", settings.remove("security.protocol"));

        assertThat(runCommand(settings, "status").requireExitCode(1).stderr()).contains("Security.Protocol");
    }

    private static double countAuthenticationFailures() throws IOException {
        return secured.clients()
                .getOperatorClient()
                .sendRequest(new OperatorRequest.DescribeBroker())
                .metrics()
                .get("http_authentication_failures_total");
    }

    private CommandResult runCommand(Map<String, String> settings, String... arguments) throws Exception {
        Path file = Files.write(
                directory.resolve("client.properties"),
                settings.entrySet().stream()
                        .map(entry -> entry.getKey() + "=" + entry.getValue())
                        .toList());
        return CLUSTER.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--command-config=" + file))
                .toArray(String[]::new));
    }
}
