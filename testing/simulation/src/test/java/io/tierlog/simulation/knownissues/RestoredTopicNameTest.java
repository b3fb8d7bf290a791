package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.Collection;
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
