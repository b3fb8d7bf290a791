package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.RepeatedTest;

/** Retries, sequence gaps, and a producer whose state expires on some replicas and not on others. */
class SimulatedIdempotenceScenariosTest extends SimulatedScenarioFixture {
    private static final Duration EXPIRATION = Duration.ofMinutes(2);

    @RepeatedTest(2)
    void acknowledgesNoOtherRecordsAsADuplicate() {
        startCluster();
        long producerId = history.allocateProducerId();
        long recordId = history.allocateRecordIds(2);
        assertThat(appendRecord(producerId, 0, recordId)).isEqualTo(Errors.NONE);
        assertThat(appendRecord(producerId, 0, recordId + 1)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(appendRecord(producerId, 0, recordId)).isEqualTo(Errors.NONE);

        // This evicts the original.
        verifyHistory();

        assertThat(appendRecord(producerId, 0, recordId + 1)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(appendRecord(producerId, 0, recordId)).isEqualTo(Errors.NONE);
    }

    @RepeatedTest(2)
    void reportsASequenceGapOnlyWhenNoEarlierBatchIsRetried() {
        startCluster();
        long producerId = history.allocateProducerId();
        long recordId = history.allocateRecordIds(3);
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(appendRecord(producerId, 0, recordId)).isEqualTo(Errors.NONE);
            assertThat(appendRecord(producerId, 2, recordId + 2)).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
        }

        assertThat(appendRecord(producerId, 2, recordId + 2)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @RepeatedTest(SEED_COUNT / 4)
    void handlesAnExpiredProducer() {
        cluster.getBrokers().forEach(broker -> broker.setProducerExpiration(EXPIRATION));
        startCluster();
        // A restart makes this follower check for expired producers at other times than the leader.
        firstFollower.getNode().crash();
        simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(1000, 9000)));
        restartBroker(firstFollower);
        cluster.waitUntilHealthy();

        long producerId = history.allocateProducerId();
        int sequence = 0;
        int expiredCount = 0;
        int acceptedCount = 0;
        for (int idlePercent = 94; idlePercent <= 122; idlePercent += 2) {
            long recordId = history.allocateRecordIds(1);
            long endOffset = getLog(leader).getEndOffset();
            Errors error = appendRecord(producerId, sequence, recordId);
            if (error == Errors.LEADER_NOT_AVAILABLE) {
                // The refused batch was not appended. Its retry continues the sequence, also on followers that have
                // state.
                expiredCount++;
                assertThat(getLog(leader).getEndOffset()).isEqualTo(endOffset);
                error = appendRecord(producerId, sequence, recordId);
            } else if (sequence > 0) {
                acceptedCount++;
            }
            assertThat(error).isEqualTo(Errors.NONE);
            assertThat(appendRecord(producerId, sequence++, recordId))
                    .as("the retry")
                    .isEqualTo(Errors.NONE);
            cluster.getBrokers()
                    .forEach(broker -> assertThat(getSyncedOffset(broker)).isEqualTo(endOffset + 1));
            assertNever(
                    "a follower left the ISR",
                    EXPIRATION.multipliedBy(idlePercent).dividedBy(100),
                    () -> getState().isr().size() < 3);
        }
        assertThat(acceptedCount).as("writes before the expiry").isGreaterThanOrEqualTo(3);
        assertThat(expiredCount).as("writes after the expiry").isPositive();
        verifyHistory();
    }
}
