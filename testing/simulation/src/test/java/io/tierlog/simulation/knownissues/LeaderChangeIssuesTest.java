package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes, offset commits and leader epochs across a change of leader. Broker 1 is the preferred leader. */
class LeaderChangeIssuesTest extends KnownIssueFixture {
    private PartitionId orders;

    @BeforeEach
    void createOrders() {
        store.setLatency(Duration.ofMillis(30), Duration.ofMillis(30));
        orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "first");
    }

    @Test
    @ExpectedFailure("A change of leader truncates a record that was acknowledged with acks=1")
    void keepsARecordThatOnlyTheLeaderHasAcknowledged() {
        List.of(2, 3).forEach(brokerId -> simulation.getNetwork().partition(getNode(1), getNode(brokerId)));
        simulation.await(sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), false));
        killBrokers(List.of(1));
        produceValue(orders, "third");
        simulation.getNetwork().healAll();
        startBrokers(List.of(1));
        cluster.waitUntilHealthy();

        Map<Long, String> values = consumeValues(orders);

        assertThat(values).containsValues("first", "third");
        assertPromise(() -> assertThat(values).containsValue("second"));
    }

    @Test
    @ExpectedFailure("The return to the preferred leader fails stored writes, which their producer then repeats")
    void failsNoStoredWriteWhenThePreferredLeaderReturns() {
        killBrokers(List.of(1));
        produceValue(orders, "second");
        startBrokers(List.of(1));
        simulation.runUntil(() -> getState(orders).isr().contains(1));
        assertThat(getState(orders).leaderId()).isNotEqualTo(1);
        var connection = cluster.connectToLeader(orders);
        Map<String, CompletableFuture<Long>> writes = new LinkedHashMap<>();

        for (int index = 0; index < 200; index++) {
            if (index == 100) {
                cluster.sendToController(new ControllerRequest.ElectPreferredLeader(orders));
            }
            writes.put("value-" + index, sendBatch(connection, orders, createBatch("value-" + index), true));
            simulation.runFor(Duration.ofMillis(2));
        }
        runForSeconds(10);

        assertThat(getState(orders).leaderId()).isOne();
        List<String> storedValues = new ArrayList<>(consumeValues(orders).values());
        assertThat(storedValues).contains("value-0");
        storedValues.retainAll(writes.keySet());
        assertPromise(() ->
                assertThat(storedValues).noneMatch(value -> writes.get(value).isCompletedExceptionally()));
    }

    /** librdkafka ignores metadata with a lower leader epoch than it has cached for the topic's name. */
    @Test
    void lowersNoLeaderEpochWhenATopicIsCreatedAgain() {
        killBrokers(List.of(1));
        produceValue(orders, "second");
        int previousEpoch = getState(orders).leaderEpoch();
        assertThat(previousEpoch).isPositive();
        startBrokers(List.of(1));
        sendToController(new ControllerRequest.DeleteTopic(orders.topicId()));

        int leaderEpoch =
                getState(createTopic("orders", LAST_BROKERS, REMOTE_ACK)).leaderEpoch();

        assertThat(leaderEpoch).isGreaterThan(previousEpoch);
    }

    @Test
    void lowersNoLeaderEpochWhenTheFormerNameOfAnUndeletedTopicIsUsed() {
        killBrokers(List.of(1));
        produceValue(orders, "second");
        int previousEpoch = getState(orders).leaderEpoch();
        startBrokers(List.of(1));
        sendToController(new ControllerRequest.DeleteTopic(orders.topicId()));
        sendToController(new ControllerRequest.UndeleteTopic(orders.topicId(), "archive"));

        int leaderEpoch =
                getState(createTopic("orders", LAST_BROKERS, REMOTE_ACK)).leaderEpoch();

        assertThat(leaderEpoch).isGreaterThan(previousEpoch);
    }

    @Test
    void lowersNoLeaderEpochWhenARecreatedTopicIsPurgedAndCreatedAgain() {
        sendToController(new ControllerRequest.DeleteTopic(orders.topicId()));
        PartitionId successor = createTopic("orders", LAST_BROKERS, REMOTE_ACK);
        int previousEpoch = getState(successor).leaderEpoch();
        sendToController(new ControllerRequest.DeleteTopic(successor.topicId()));
        sendToController(new ControllerRequest.PurgeTopic(orders.topicId()));
        sendToController(new ControllerRequest.PurgeTopic(successor.topicId()));

        int leaderEpoch =
                getState(createTopic("orders", LAST_BROKERS, REMOTE_ACK)).leaderEpoch();

        assertThat(leaderEpoch).isGreaterThan(previousEpoch);
    }

    @Test
    void raisesTheLeaderEpochOfAnUndeletedTopicAboveThatOfItsSuccessor() {
        sendToController(new ControllerRequest.DeleteTopic(orders.topicId()));
        PartitionId successor = createTopic("orders", List.of(4, 2, 3), REMOTE_ACK);
        killBrokers(List.of(4));
        produceValue(successor, "other");
        int successorEpoch = getState(successor).leaderEpoch();
        sendToController(new ControllerRequest.DeleteTopic(successor.topicId()));

        sendToController(new ControllerRequest.UndeleteTopic(orders.topicId(), "orders"));

        produceValue(orders, "second");
        assertThat(getState(orders).leaderEpoch()).isGreaterThan(successorEpoch);
        assertThat(consumeValues(orders)).containsValue("second").doesNotContainValue("other");
    }

    @Test
    @ExpectedFailure("A new coordinator lacks the digests of failed commits, so a retry replaces a later commit")
    void keepsALaterCommitAfterTheRetryOfAFailedOne() {
        PartitionId offsetsPartition = createOffsetsTopic();
        assertThat(commitOffset("billing", 1)).isTrue();
        refuseStoreCalls(_ -> true);
        assertThat(tryCommitOnce(385)).isFalse();
        store.clearFaults();
        assertThat(commitOffset("billing", 397)).isTrue();
        killBrokers(List.of(getState(offsetsPartition).leaderId()));
        assertThat(fetchCommittedOffset("billing")).isEqualTo(397);

        tryCommitOnce(385);

        long offset = fetchCommittedOffset("billing");
        assertThat(offset).isIn(385L, 397L);
        assertPromise(() -> assertThat(offset).isEqualTo(397));
    }
}
