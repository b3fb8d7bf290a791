package io.tierlog.coordinator;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.participant.Loss;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.metadata.Topic;
import io.tierlog.simulatedio.ExpectedFailure;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionEndTest {
    private final FakeBroker broker = new FakeBroker();
    private final FakeProducer producer = new FakeProducer(broker, "writer");

    /** The Java client can send EndTxn before the transaction's only batch, which it sends before it retries. */
    @Test
    void letsProducerRetryCommitThatPrecedesItsFirstWrite() {
        for (long offset = 1; offset <= 2; offset++) {
            assertThat(broker.awaitRefusal(producer.sendEnd(true))).isEqualTo(Errors.CONCURRENT_TRANSACTIONS);
            producer.stageOffset("billing", offset).endTransaction(true);
            broker.runFor(60_000);
            assertThat(broker.await(broker.fetchOffset("billing"))).isEqualTo(offset);
        }
    }

    @Test
    void failsCommitWhoseFirstWriteNeverArrives() {
        broker.awaitRefusal(producer.sendEnd(true));
        broker.runFor(121_000);
        assertThat(broker.awaitRefusal(producer.sendEnd(true))).isEqualTo(Errors.INVALID_TXN_STATE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fencesProducerAfterOperatorAbort(boolean usesKip890) {
        producer.stageOffset("billing", 1).usesKip890 = usesKip890;
        PartitionId partitionId =
                OffsetsTopic.findPartition(broker.getImage().getTopic(Topic.OFFSETS_TOPIC_NAME), "billing");
        broker.await(broker.sendRequest(new TransactionRequest.Resolve(
                partitionId,
                partitionId,
                producer.identity,
                0,
                TransactionRequest.Cause.OPERATOR_ABORT,
                Loss.NONE,
                null)));
        assertProducerIsFenced();
    }

    /** The Java client documents this recovery from InvalidProducerEpochException. */
    @Test
    void letsProducerContinueAfterTimeoutOnlyByAborting() {
        producer.stageOffset("billing", 1);
        broker.runFor(FakeProducer.TIMEOUT_MS + 1000);
        assertThat(broker.awaitRefusal(producer.sendOffset("billing", 0, 2))).isEqualTo(Errors.PRODUCER_FENCED);
        assertThat(broker.awaitRefusal(producer.sendEnd(true))).isEqualTo(Errors.PRODUCER_FENCED);
        producer.endTransaction(false).stageOffset("billing", 3).endTransaction(true);
        broker.runFor(1000);
        assertThat(broker.await(broker.fetchOffset("billing"))).isEqualTo(3);
    }

    @Test
    @ExpectedFailure("After its transaction has timed out, a producer obtains the next epoch by an abort")
    void fencesProducerAfterTimeout() {
        producer.stageOffset("billing", 1);
        broker.runFor(FakeProducer.TIMEOUT_MS + 1000);

        var abort = producer.sendEnd(false);
        broker.runFor(1000);

        assertThat(abort).isDone();
        assertPromise(() -> assertThat(abort).isCompletedExceptionally());
    }

    @Test
    void commitsTheOffsetsOfAPendingDecisionAfterARecoveryThatLosesNoRecord() {
        producer.usesKip890 = false;
        for (long offset = 1; offset <= 2; offset++) {
            producer.addOffsetsPartition().stageOffset("billing", offset);
            broker.runFor(1000);
            if (offset == 2) {
                broker.blockedMarkerProducerIds.add(producer.identity.producerId());
            }
            producer.endTransaction(true);
        }
        broker.uploadLog();
        broker.recoverFromBucket();
        broker.blockedMarkerProducerIds.clear();
        broker.runFor(10_000);

        assertThat(broker.await(broker.fetchOffset("billing"))).isEqualTo(2);
    }

    private void assertProducerIsFenced() {
        for (int round = 0; round < 2; round++) {
            assertThat(broker.awaitRefusal(producer.sendEnd(false))).isEqualTo(Errors.PRODUCER_FENCED);
            assertThat(broker.awaitRefusal(producer.sendInit(producer.identity)))
                    .isEqualTo(Errors.PRODUCER_FENCED);
            broker.failOver();
        }
        new FakeProducer(broker, "writer").stageOffset("billing", 2).endTransaction(true);
    }
}
