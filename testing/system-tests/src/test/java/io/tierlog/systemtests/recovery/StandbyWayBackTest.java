package io.tierlog.systemtests.recovery;

import static io.tierlog.systemtests.recovery.RecoveryData.createValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.TestClients;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Follows "The way back from a second site" of docs/disasters.md, step by step. */
class StandbyWayBackTest extends StandbyFixture {
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);

    @Test
    void returnsToTheFirstSiteWithoutLoss() throws Exception {
        firstSite.setBrokerCount(1);
        TestClients firstClients = startFirstSite(Duration.ZERO);
        firstClients.createTopic(new NewTopic(ORDERS.topic(), 1, (short) 1));
        List<String> values = createValues(0, 30);
        firstClients.produceValues(ORDERS, values.subList(0, 10));
        replicator.deliverPendingChanges();
        replicator.stopDelivery();
        firstClients.produceValues(ORDERS, List.of("lost"));
        firstSite.killNodes();
        runStandby(secondSite, "promote", "--wait-seconds=0");
        secondSite.getClients().produceValues(ORDERS, values.subList(10, 20));

        firstSite.eraseNodes(NodeName.nameBroker(1), NodeName.nameController(1));

        replicator.resumeDelivery();
        replicator.deliverPendingChanges();
        assertThat(runStandby(secondSite, "export", "--topic=orders").stdout().lines())
                .containsExactly("lost");
        replicator.stopDelivery();

        startReplication(secondSite, firstSite, Duration.ZERO).deliverPendingChanges();
        assertThat(runStandby(firstSite, "status").stdout())
                .contains("generation 3")
                .doesNotContain("missing");

        assertThat(runStandby(firstSite, "promote").stderr())
                .contains("The replica has everything that the old bucket has");

        firstSite.runCommand("verify").requireSuccess();
        firstSite.runCommand("enable-deletion").requireSuccess();
        firstClients.produceValues(ORDERS, values.subList(20, 30));
        assertThat(firstClients.readValues(ORDERS)).isEqualTo(values);
    }
}
