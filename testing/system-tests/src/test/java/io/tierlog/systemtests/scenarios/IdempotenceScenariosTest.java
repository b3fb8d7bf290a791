package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The state of idempotent producers across tiers and beyond its expiration. */
class IdempotenceScenariosTest extends ScenarioFixture {
    @Test
    void keepsProducerStateAcrossTiers() throws Exception {
        startWithTopic(1, Map.of());
        traffic.produceRecords(PARTITION, 17);
        long producerId = allocateProducerId();
        List<String> lastBatch = traffic.createValues(3);
        assertAppended(producerId, 0, traffic.createValues(2), 17);
        assertAppended(producerId, 2, lastBatch, 19);
        traffic.produceRecords(PARTITION, 3 * SEGMENT_RECORD_COUNT);
        flushAndEvict(TOPIC);
        long endOffset = history.getEndOffset(PARTITION);

        NodeName rebuiltBroker = view.listOtherBrokers(view.findLeader(PARTITION))[0];
        cluster.eraseNodes(rebuiltBroker);
        restoreCluster();
        moveLeadership(TOPIC, rebuiltBroker);
        assertThat(view.describeReplica(rebuiltBroker, PARTITION).localStartOffset())
                .isEqualTo(endOffset);

        assertAppended(producerId, 2, lastBatch, 19);
        assertThat(Errors.forCode(
                        sendBatch(producerId, 6, traffic.createValues(1)).errorCode()))
                .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertAppended(producerId, 5, traffic.createValues(1), endOffset);
        verifyHistory();
    }

    @Test
    void handlesAnExpiredProducer() throws Exception {
        Duration expiration = Duration.ofSeconds(2);
        cluster.setNodeSetting("producer.id.expiration.ms", String.valueOf(expiration.toMillis()));
        List<TopicPartition> partitions = startWithTopic(1, Map.of());
        KafkaProducer<String, String> producer = traffic.createProducer(Map.of());
        for (int idlePercent : List.of(85, 100, 115, 130)) {
            traffic.produceRecords(producer, partitions, 40);
            assertReplicasInSync();
            Thread.sleep(expiration.multipliedBy(idlePercent).dividedBy(100));
        }
        traffic.produceRecords(producer, partitions, 40);

        // Producers expire in the order of their last writes, so the expiry of this one proves that of the other.
        long witnessId = allocateProducerId();
        assertAppended(witnessId, 0, traffic.createValues(1), 200);
        waitUntil(
                "the producers have expired",
                () -> view.createRawClient(view.findLeader(PARTITION))
                                .produceBatch(
                                        PARTITION,
                                        RawClient.ACKS_ALL,
                                        RawClient.createIdempotentBatch(witnessId, 9, traffic.createValues(1)))
                                .errorCode()
                        == Errors.LEADER_NOT_AVAILABLE.code());
        traffic.produceRecords(producer, partitions, 40);

        assertReplicasInSync();
        assertThat(view.findOffset(PARTITION, LATEST_TIMESTAMP)).isEqualTo(241);
        verifyHistory();
    }

    private void assertReplicasInSync() throws Exception {
        for (NodeName broker : view.listBrokers()) {
            waitUntil(
                    broker + " has every record",
                    () -> view.describeReplica(broker, PARTITION).endOffset() == history.getEndOffset(PARTITION));
        }
        view.waitForPartition(PARTITION, "a full ISR", state -> state.isr().size() == 3);
    }

    private long allocateProducerId() throws Exception {
        return ClusterView.waitForValue("a producer id is allocated", () -> {
            var response = view.createRawClient(view.findLeader(PARTITION)).initializeProducer();
            return RawClient.checkSuccessOrRetriable(response.errorCode()) ? response.producerId() : null;
        });
    }

    private void assertAppended(long producerId, int sequence, List<String> values, long expectedOffset)
            throws Exception {
        PartitionProduceResponse response = sendBatch(producerId, sequence, values);
        assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
        assertThat(response.baseOffset()).isEqualTo(expectedOffset);
        traffic.observeBatch(PARTITION, expectedOffset, values);
    }

    /** Repeats the batch until it succeeds or gets an error that is not retriable. */
    private PartitionProduceResponse sendBatch(long producerId, int sequence, List<String> values) throws Exception {
        return ClusterView.waitForValue("sequence=" + sequence + " has a final answer", () -> {
            var response = view.createRawClient(view.findLeader(PARTITION))
                    .produceBatch(
                            PARTITION,
                            RawClient.ACKS_ALL,
                            RawClient.createIdempotentBatch(producerId, sequence, values));
            return Errors.forCode(response.errorCode()).exception() instanceof RetriableException ? null : response;
        });
    }
}
