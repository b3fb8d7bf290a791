package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.ExpectedFailure;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A consumer without leader epochs has read one record of the topic {@code orders}, whose name another topic then gets. */
class NameReuseTest extends KnownIssueFixture {
    private static final long POSITION = 1;

    private PartitionId predecessor;

    @BeforeEach
    void deletePredecessor() {
        predecessor = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(predecessor, "old");
        sendToController(new ControllerRequest.DeleteTopic(predecessor.topicId()));
    }

    @Test
    void continuesAboveADeletedTopic() {
        assertThat(writeAndFetch(createTopic("orders", FIRST_BROKERS, REMOTE_ACK)))
                .containsExactly("first", "second");
    }

    @Test
    void continuesAboveATopicThatWasUndeletedUnderAnotherName() {
        sendToController(new ControllerRequest.UndeleteTopic(predecessor.topicId(), "archive"));

        assertThat(writeAndFetch(createTopic("orders", LAST_BROKERS, REMOTE_ACK)))
                .containsExactly("first", "second");
    }

    @Test
    void continuesAboveAPurgedTopicAfterARestore() {
        sendToController(new ControllerRequest.PurgeTopic(predecessor.topicId()));
        sendToController(new ControllerRequest.ConfirmSnapshot());
        restoreControllers();
        recoverPartitions();

        assertThat(writeAndFetch(createTopic("orders", LAST_BROKERS, REMOTE_ACK)))
                .containsExactly("first", "second");
    }

    @Test
    void continuesInAnAddedPartition() {
        PartitionId first = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        sendToController(new ControllerRequest.CreatePartitions(first.topicId(), 2, List.of(LAST_BROKERS), false));

        assertThat(writeAndFetch(new PartitionId(first.topicId(), 1))).containsExactly("first", "second");
    }

    @Test
    void electsAReplicaThatHasNotOpenedTheNewLog() {
        FIRST_BROKERS.forEach(brokerId -> getNode(brokerId).pause());
        var creation = cluster.getBroker(4)
                .findReadyBroker()
                .getControllerClient()
                .sendRequest(new ControllerRequest.CreateTopic(
                        "orders", -1, -1, List.of(FIRST_BROKERS), new TreeMap<>(), false));
        PartitionId successor = new PartitionId(simulation.await(creation).topicId(), 0);
        killBrokers(FIRST_BROKERS);
        startBrokers(FIRST_BROKERS);

        assertThat(writeAndFetch(successor)).containsExactly("first", "second");
    }

    /** Any sequence would be accepted if the log took the producer state below its first offset for lost. */
    @Test
    void requiresANewProducerToStartAtSequenceZero() {
        PartitionId successor = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        long producerId = cluster.getImage().firstTrackedProducerId();

        assertThat(tryProduceBatch(successor, createBatch(producerId, 5, "sixth")))
                .isEmpty();
        assertThat(tryProduceBatch(successor, createBatch(producerId, 0, "first")))
                .isPresent();
    }

    @Test
    void reportsNoLossAfterARestoreWhoseSnapshotLacksTheSuccessor() {
        sendToController(new ControllerRequest.ConfirmSnapshot());
        store.setOutage(true);
        PartitionId successor = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(successor, "early");
        restoreControllers();
        recoverPartitions();

        assertThat(writeAndFetch(successor)).containsExactly("early", "first", "second");
        cluster.flushPartition(successor, false);
        assertThat(getRemoteLog(successor).listLostRanges()).isEmpty();
        assertThat(consumeValues(successor).values()).containsExactly("early", "first", "second");
    }

    @Test
    @ExpectedFailure(
            "An undeleted topic keeps its offsets, so a position from an earlier topic of its new name seems valid")
    void deliversTheFirstRecordOfATopicThatIsUndeletedUnderAUsedName() {
        PartitionId events = createTopic("events", FIRST_BROKERS, REMOTE_ACK);
        produceValue(events, "early");
        sendToController(new ControllerRequest.DeleteTopic(events.topicId()));
        sendToController(new ControllerRequest.UndeleteTopic(events.topicId(), "orders"));

        List<String> values = writeAndFetch(events);

        assertThat(values).endsWith("first", "second");
        assertPromise(() -> assertThat(values).contains("early"));
    }

    /** Writes two records, and returns those from {@link #POSITION} on. */
    private List<String> writeAndFetch(PartitionId partitionId) {
        produceValue(partitionId, "first");
        produceValue(partitionId, "second");
        return List.copyOf(consumeValues(partitionId, POSITION).values());
    }
}
