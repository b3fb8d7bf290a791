package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A name that has passed to another topic after the snapshot of a restore. */
class RestoredTopicNameTest extends KnownIssueFixture {
    @Test
    void givesARecreatedTopicItsName() {
        deleteTopicDuringStoreOutage();
        recreateTopicAndRestore();
        assertThat(consumeTopic("orders")).containsExactly("current");
    }

    @Test
    void keepsTheNewNameOfAnUndeletedTopic() {
        PartitionId renamed = deleteTopicDuringStoreOutage();
        cluster.sendToController(new ControllerRequest.UndeleteTopic(renamed.topicId(), "archive"));
        runForSeconds(2);
        recreateTopicAndRestore();
        assertThat(consumeTopic("orders")).containsExactly("current");
        assertThat(consumeTopic("archive")).containsExactly("deleted");
    }

    @Test
    void keepsADeletionThatFollowsTheRestore() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        restoreWithoutALateBroker();
        sendToController(new ControllerRequest.DeleteTopic(orders.topicId()));
        startBrokers(List.of(3));
        assertThat(cluster.getImage().getTopic("orders")).isNull();
    }

    @Test
    void keepsAnUndeleteThatFollowsTheRestore() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(orders, "first");
        sendToController(new ControllerRequest.DeleteTopic(orders.topicId()));
        runForSeconds(5);
        restoreWithoutALateBroker();
        sendToController(new ControllerRequest.UndeleteTopic(orders.topicId(), "orders"));
        startBrokers(List.of(3));
        runForSeconds(15);
        assertThat(cluster.getImage().getTopic("orders")).isNotNull();
        assertThat(consumeTopic("orders")).containsExactly("first");
    }

    @Test
    void suspendsTheRetentionOfAnAdoptedUndelete() {
        PartitionId orders =
                createTopic("orders", FIRST_BROKERS, Map.of("remote.ack.enable", "false", "retention.ms", "60000"));
        produceValue(orders, "first");
        cluster.flushPartition(orders, false);
        sendToController(new ControllerRequest.DeleteTopic(orders.topicId()));
        runForSeconds(120);
        // The snapshot of this change has the current cluster time.
        createTopic("other", FIRST_BROKERS, LOCAL_ACK);
        store.setOutage(true);
        cluster.sendToController(new ControllerRequest.UndeleteTopic(orders.topicId(), "orders"));
        runForSeconds(2);
        restoreControllers();
        startBrokers(ALL_BROKERS);
        runForSeconds(20);

        assertThat(getRemoteLog(orders).logStartOffset()).isZero();
        assertThat(consumeTopic("orders")).containsExactly("first");
    }

    /** Broker 3 stays stopped, with assignments that are newer than every snapshot. */
    private void restoreWithoutALateBroker() {
        store.setOutage(true);
        killBrokers(List.of(3));
        startBrokers(List.of(3));
        runForSeconds(2);
        restoreControllers();
        startBrokers(List.of(1, 2));
    }

    private PartitionId deleteTopicDuringStoreOutage() {
        PartitionId deleted = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(deleted, "deleted");
        runForSeconds(5);
        store.setOutage(true);
        cluster.sendToController(new ControllerRequest.DeleteTopic(deleted.topicId()));
        runForSeconds(2);
        return deleted;
    }

    /** Starts the brokers of the earlier topic first. */
    private void recreateTopicAndRestore() {
        produceValue(createTopic("orders", LAST_BROKERS, LOCAL_ACK), "current");
        restoreControllers();
        startBrokers(FIRST_BROKERS);
        runForSeconds(5);
        startBrokers(LAST_BROKERS);
        runForSeconds(15);
    }

    private Collection<String> consumeTopic(String name) {
        return consumeValues(new PartitionId(cluster.getImage().getTopic(name).topicId(), 0))
                .values();
    }
}
