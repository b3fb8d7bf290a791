package io.tierlog.systemtests.recovery;

import static io.tierlog.systemtests.recovery.RecoveryData.createValues;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** The bucket of the first site is reachable. */
class StandbyFenceTest extends StandbyFixture {
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
    private static final TopicPartition LOCAL_ORDERS = new TopicPartition("local-orders", 0);

    @Test
    void losesNothingAndEndsTheWritesOfTheOldSite() throws Exception {
        firstSite.setBrokerCount(1);
        TestClients oldClients = startFirstSite(Duration.ofSeconds(1));
        oldClients.createTopic(new NewTopic(ORDERS.topic(), 1, (short) 1));
        oldClients.createTopic(
                new NewTopic(LOCAL_ORDERS.topic(), 1, (short) 1).configs(Map.of("remote.ack.enable", "false")));
        List<String> values = createValues(0, 100);
        oldClients.produceValues(ORDERS, values);
        replicator.deliverPendingChanges();
        NodeName controller = NodeName.nameController(1);
        firstSite.killNodes(controller);

        JsonNode report = runStandby(secondSite, "promote", "--json").parseJson();

        assertThat(report.get("fenced").asBoolean()).isTrue();
        assertThat(report.get("complete").asBoolean()).isTrue();
        assertNoAcknowledgement(ORDERS);
        firstSite.launchNodes(controller);
        for (NodeName broker : firstSite.listNodes(NodeName.Kind.BROKER)) {
            Conditions.waitUntil(
                    broker + " has stopped itself",
                    () -> !firstSite.getDirectory().getNode(broker).isRunning());
        }
        firstSite.launchNodes();
        assertNoAcknowledgement(ORDERS, LOCAL_ORDERS);
        replicator.deliverPendingChanges();
        assertThat(secondSite.getClients().readValues(ORDERS)).isEqualTo(values);
        assertThat(secondSite.getClients().produceValues(ORDERS, List.of("new")))
                .containsExactly(100 + (1L << 40));
    }
}
