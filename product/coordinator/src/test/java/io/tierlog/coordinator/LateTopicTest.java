package io.tierlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a restore, a topic is missing from the metadata until one of its brokers starts. */
class LateTopicTest {
    private final FakeBroker broker = new FakeBroker();

    @Test
    void keepsCommittedOffsets() {
        broker.await(broker.commitOffset("billing", 5));

        broker.restoreWithLateTopic(FakeBroker.TOPIC);

        assertThat(broker.await(broker.fetchOffset("billing"))).isEqualTo(5);
    }

    @Test
    void deliversThePendingMarker() {
        PartitionId partitionId = new PartitionId(broker.setTopic("output", 1), 0);
        FakeProducer producer = new FakeProducer(broker, "writer");
        broker.blockedMarkerProducerIds.add(producer.identity.producerId());
        broker.await(broker.coordinator
                .getTransactions()
                .addParticipants("writer", producer.identity, List.of(partitionId), broker.getConnectionNanos()));
        producer.endTransaction(true);

        broker.restoreWithLateTopic("output");
        broker.markerPartitionIds.clear();
        broker.runFor(5000);

        assertThat(broker.markerPartitionIds).contains(partitionId);
    }
}
