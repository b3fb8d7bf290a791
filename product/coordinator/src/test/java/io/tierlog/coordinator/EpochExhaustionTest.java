package io.tierlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A transactional producer whose next epoch needs a new producer id. */
class EpochExhaustionTest {
    private final FakeBroker broker = new FakeBroker();

    private final FakeProducer producer = new FakeProducer(broker, "billing");

    @BeforeEach
    void beginTransactionAtTheLastEpoch() {
        while (producer.identity.epoch() < Short.MAX_VALUE - 1) {
            producer.identity = broker.await(producer.sendInit(producer.identity));
        }
        producer.stageOffset("workers", 10);
    }

    @Test
    void commitsWithTheProducerIdsThatTheLoadHasAllocated() {
        broker.failOver();
        broker.hasController = false;

        producer.endTransaction(true).stageOffset("workers", 20).endTransaction(true);

        broker.runFor(1000);
        assertThat(broker.await(broker.fetchOffset("workers"))).isEqualTo(20);
    }

    @Test
    void abortsAtTheTimeoutWithoutAProducerId() {
        broker.hasController = false;
        broker.failOver();
        assertThat(fetchStableOffsetError()).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT);

        broker.runFor(FakeProducer.TIMEOUT_MS + 1000);

        assertThat(fetchStableOffsetError()).isEqualTo(Errors.NONE);
        assertThat(broker.awaitRefusal(FakeProducer.sendInit(broker, "billing")))
                .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    @Test
    void commitsWithoutAProducerIdAndAnswersWithTheNextOne() {
        broker.hasController = false;
        broker.failOver();

        assertThat(broker.awaitRefusal(producer.sendEnd(true))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        broker.runFor(1000);
        assertThat(broker.await(broker.fetchOffset("workers"))).isEqualTo(10);

        broker.hasController = true;
        broker.failOver();
        assertThat(producer.endTransaction(true).identity.epoch()).isZero();
        producer.stageOffset("workers", 20).endTransaction(true);
    }

    private Errors fetchStableOffsetError() {
        var topic = new OffsetFetchRequestData.OffsetFetchRequestTopics()
                .setName(FakeBroker.TOPIC)
                .setPartitionIndexes(List.of(0));
        var group = new OffsetFetchRequestData.OffsetFetchRequestGroup()
                .setGroupId("workers")
                .setTopics(List.of(topic));
        return Errors.forCode(broker.await(broker.coordinator.fetchOffsets(group, true))
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .errorCode());
    }
}
