package io.tierlog.systemtests.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.Endpoint;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.NodeSettings;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ControllerHealthTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster().setBrokerCount(1);

    @Test
    void electsALeaderAfterEveryControllerAddressHasChanged() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic("before", 1, (short) 1));
        NodeName[] controllers = cluster.listNodes(NodeName.Kind.CONTROLLER);
        NodeName broker = NodeName.nameBroker(1);
        cluster.stopNodes(broker);
        cluster.stopNodes(controllers);

        // Each controller moves to the ports of its neighbor, so a stored address also answers with another peer id.
        List<String> entries = new ArrayList<>();
        for (NodeName controller : controllers) {
            Endpoint address = cluster.getLayout().getAddress(controllers[controller.id() % 3]);
            NodeSettings.changeSetting(cluster, "listen.address", address, controller);
            entries.add(controller.id() + "@" + address);
        }
        NodeSettings.changeSetting(cluster, "controllers", String.join(",", entries), controllers);
        cluster.startNodes();
        clients.createTopic(new NewTopic("after", 1, (short) 1));

        // A replaced disk joins at the new address too.
        cluster.eraseNodes(controllers[0]);
        ProcessBuilder server = Programs.createTierlogProcess(
                "server",
                "--config",
                cluster.getDirectory().getNode(controllers[0]).getConfigFile().toString());
        Process process = server.redirectErrorStream(true)
                .redirectOutput(cluster.getDirectory()
                        .getNode(controllers[0])
                        .getLogFile()
                        .toFile())
                .start();
        cluster.addResource(process::destroyForcibly);
        for (NodeName controller : controllers) {
            Conditions.waitUntil(
                    "the controller on the ports of " + controller + " is ready",
                    () -> fetchReadiness(controller).statusCode() == 200);
        }
        assertThat(clients.getAdmin().listTopics().names().get()).containsExactlyInAnyOrder("before", "after");
    }

    @Test
    void showsAControllerWithoutAQuorumAsWaiting() throws Exception {
        TestClients clients = cluster.start();
        NodeName survivor = NodeName.nameController(1);
        Conditions.waitUntil(
                "the cluster is healthy",
                () -> clients.fetchStatus().healthy()
                        && fetchReadiness(survivor).statusCode() == 200);

        cluster.killNodes(NodeName.nameController(2), NodeName.nameController(3));
        Conditions.waitUntil(
                "the survivor is not ready", () -> fetchReadiness(survivor).statusCode() == 503);
        Conditions.waitUntil(
                "the survivor logs the cause",
                () -> Files.readString(cluster.getDirectory().getNode(survivor).getLogFile())
                        .contains("has no leader"));

        cluster.killNodes(survivor);
        cluster.startNodes(survivor);
        Conditions.waitUntil(
                "status shows the vote gate",
                () -> cluster.runCommand("status").stdout().contains("vote gate"));
        assertThat(cluster.runCommand("status").stdout()).contains(" waiting").doesNotContain("standby");
    }

    private HttpResponse<String> fetchReadiness(NodeName controller) throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            URI uri = URI.create("http://127.0.0.1:%d/ready"
                    .formatted(cluster.getLayout().listPorts(controller).getLast()));
            return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
