package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.SettingDescription;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Topics follow {@code default.remote.ack.enable} unless they set {@code remote.ack.enable}. */
class RemoteAckDefaultTest extends KnownIssueFixture {
    @Test
    void appliesToEarlierTopicsExceptThoseThatChose() {
        restartControllers(false);
        PartitionId offsets = createOffsetsTopic();
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of());
        PartitionId local = createTopic("local", FIRST_BROKERS, LOCAL_ACK);
        PartitionId remote = createTopic("remote", FIRST_BROKERS, REMOTE_ACK);
        assertThat(List.of(orders, local, remote, offsets))
                .map(this::isEnabled)
                .containsExactly(false, false, true, false);

        restartControllers(true);

        assertThat(List.of(orders, local, remote, offsets))
                .map(this::isEnabled)
                .containsExactly(true, false, true, false);
        store.setOutage(true);
        assertThat(tryProduceBatch(local, createBatch("value"))).isPresent();
        assertThat(tryProduceBatch(orders, createBatch("value"))).isEmpty();
    }

    @Test
    void survivesOtherChangesAndReturnsWhenTheSettingIsDeleted() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of());
        changeSettings(orders, Map.of("retention.ms", "3600000"));
        assertThat(isEnabled(orders)).isTrue();
        changeSettings(orders, LOCAL_ACK);
        assertThat(isEnabled(orders)).isFalse();

        sendToController(new ControllerRequest.AlterTopicSettings(
                orders.topicId(), new TreeMap<>(), List.of("remote.ack.enable"), false, false));

        assertThat(isEnabled(orders)).isTrue();
    }

    @Test
    void appliesToTheTopicsOfARestoredSnapshot() {
        restartControllers(false);
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of());
        cluster.getControllers().setRemoteAckDefault(true);

        restoreControllers();
        recoverPartitions();

        assertThat(isEnabled(orders)).isTrue();
    }

    @Test
    void keepsEarlierAcknowledgementsProtectedWhenItIsSwitchedOffInAnOutage() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of());
        produceValue(orders, "first");
        store.setOutage(true);

        restartControllers(false);

        assertThat(tryProduceBatch(orders, createBatch("second"))).contains(1L);
        assertThat(cluster.getImage().hasRemoteAcknowledgements()).isTrue();
        store.clearFaults();
        simulation.runUntil(() -> !cluster.getImage().hasRemoteAcknowledgements());
    }

    @Test
    void recordsAChangeForExistingTopicsInTheAuditLog() {
        createTopic("orders", FIRST_BROKERS, Map.of());
        restartControllers(true);

        restartControllers(false);

        assertThat(cluster.getImage().auditLog().events())
                .filteredOn(event -> event.action().operation().equals("AlterClusterSettings"))
                .map(event ->
                        event.action().oldValue() + " -> " + event.action().newValue())
                .containsExactly("default.remote.ack.enable=true -> default.remote.ack.enable=false");
    }

    private void restartControllers(boolean remoteAckDefault) {
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
        cluster.getControllers().setRemoteAckDefault(remoteAckDefault);
        cluster.getControllers().startControllers();
        runForSeconds(5);
    }

    /** Also checks that DescribeConfigs would report the effective value. */
    private boolean isEnabled(PartitionId partitionId) {
        Topic topic = cluster.getImage().getTopic(partitionId.topicId());
        assertThat(topic.describeSettings())
                .filteredOn(setting -> setting.name().equals("remote.ack.enable"))
                .map(SettingDescription::value)
                .containsExactly(Boolean.toString(topic.config().remoteAckEnabled()));
        return topic.config().remoteAckEnabled();
    }
}
