package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.coordinator.membership.RequestOrigin;
import io.tierlog.simulatedio.StoreFault;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Offset commits that wait long for the bucket. */
class SlowCommitTest extends KnownIssueFixture {
    @BeforeEach
    void createTopics() {
        createOffsetsTopic();
        createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        assertThat(commitOffset("billing", 1)).isTrue();
    }

    @Test
    void appliesARepeatedCommitOnlyWhenItCanNoLongerBeARetry() {
        store.setFaultInjector(_ -> StoreFault.UNAVAILABLE);
        assertThat(tryCommitOnce(385)).isFalse();
        store.clearFaults();
        assertThat(commitOffset("billing", 397)).isTrue();

        assertThat(tryCommitOnce(385)).isFalse();
        assertThat(fetchCommittedOffset("billing")).isEqualTo(397);

        assertThat(commitOffset("billing", 385)).isTrue();
        assertThat(fetchCommittedOffset("billing")).isEqualTo(385);
    }

    @Test
    void acknowledgesTheRetryOfTheLatestCommit() {
        store.setFaultInjector(_ -> StoreFault.UNAVAILABLE);
        assertThat(tryCommitOnce(385)).isFalse();
        store.clearFaults();
        runForSeconds(10);

        assertThat(tryCommitOnce(385)).isTrue();
    }

    @Test
    void advertisesALongerHeartbeatIntervalWhileCommitsAreSlow() {
        assertThat(joinGroup("first")).isLessThanOrEqualTo(1_000);

        store.setLatency(Duration.ofMillis(1_200), Duration.ofMillis(1_200));
        assertThat(commitOffset("billing", 2)).isTrue();
        assertThat(joinGroup("second")).isEqualTo(5_000);

        store.setLatency(Duration.ofMillis(10), Duration.ofMillis(10));
        runForSeconds(120);
        assertThat(joinGroup("third")).isLessThanOrEqualTo(1_000);
    }

    /** Returns the heartbeat interval in milliseconds. */
    private int joinGroup(String groupId) {
        var origin = new RequestOrigin("consumer", "host", (short) 1, _ -> true, 0);
        var request = new ConsumerGroupHeartbeatRequestData()
                .setGroupId(groupId)
                .setMemberId("member")
                .setRebalanceTimeoutMs(60_000)
                .setSubscribedTopicNames(List.of("orders"))
                .setTopicPartitions(List.of());
        return callCoordinator(coordinator -> coordinator.handleConsumerHeartbeat(origin, request, true))
                .orElseThrow()
                .heartbeatIntervalMs();
    }
}
