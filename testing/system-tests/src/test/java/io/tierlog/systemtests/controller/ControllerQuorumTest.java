package io.tierlog.systemtests.controller;

import static io.tierlog.cli.cluster.NodeName.nameController;
import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ControllerQuorumTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void survivesErasedControllerAndRecoversFromLostOneByCommands() throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic("before", 1);

        cluster.eraseNodes(nameController(2));
        cluster.launchNodes(nameController(2));
        waitForRole(2, "FOLLOWER", "LEADER");
        assertThat(describeController(2).get("peerId").asText()).doesNotContain("initial");
        clients.createTieredTopic("after-erasure", 1);

        cluster.killNodes(nameController(1), nameController(3));
        cluster.launchNodes(nameController(3));
        waitForRole(3, "GATED");
        assertThat(runControllerCommand("remove", "--id=1").requireExitCode(1).stderr())
                .containsAnyOf("no leader", "not LEADER");
        runControllerCommand("override-vote-gate", "--id=3").requireSuccess();
        waitUntil(
                "controller 1 is removed",
                () -> runControllerCommand("remove", "--id=1").exitCode() == 0
                        || !describeController(1).path("voter").asBoolean());

        cluster.launchNodes(nameController(1));
        waitForRole(1, "JOINING");
        String address = cluster.getLayout().getAddress(nameController(1)).toString();
        waitUntil(
                "controller 1 is added",
                () -> runControllerCommand("add", "--id=1", "--address=" + address)
                                .exitCode()
                        == 0);
        cluster.killNodes(nameController(3));

        clients.createTieredTopic("after-addition", 1);
        for (String topic : List.of("before", "after-erasure", "after-addition")) {
            assertThat(clients.produceValues(new TopicPartition(topic, 0), List.of("value")))
                    .containsExactly(0L);
        }
    }

    /** The brokers still have their sessions with the paused controller when the request arrives. */
    @Test
    void createsTopicThatIsRequestedDuringControllerFailover() throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic("before", 1);
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            waitForRole(nodeId, "FOLLOWER", "LEADER");
        }
        List<Integer> leaderIds = new ArrayList<>();
        waitUntil("a controller leads", () -> {
            for (int nodeId = 1; nodeId <= 3 && leaderIds.isEmpty(); nodeId++) {
                if (describeController(nodeId).path("role").asText().equals("LEADER")) {
                    leaderIds.add(nodeId);
                }
            }
            return !leaderIds.isEmpty();
        });
        cluster.pauseNodes(nameController(leaderIds.getFirst()));

        clients.createTieredTopic("during", 1);
        assertThat(clients.produceValues(new TopicPartition("during", 0), List.of("value")))
                .containsExactly(0L);
    }

    private void waitForRole(int nodeId, String... roles) throws Exception {
        waitUntil(
                "controller " + nodeId + " has a role in " + List.of(roles),
                () -> List.of(roles)
                        .contains(describeController(nodeId).path("role").asText()));
    }

    private JsonNode describeController(int nodeId) throws Exception {
        JsonNode controllers = runControllerCommand("list", "--json")
                .requireSuccess()
                .parseJson()
                .get("controllers");
        return controllers
                .valueStream()
                .filter(controller -> controller.get("nodeId").asInt() == nodeId)
                .findFirst()
                .orElse(controllers.path(-1));
    }

    private CommandResult runControllerCommand(String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of("controller"));
        command.addAll(List.of(arguments));
        command.add(
                "--config=" + cluster.getDirectory().getNode(nameController(1)).getConfigFile());
        return Programs.runTierlog(command.toArray(String[]::new));
    }
}
