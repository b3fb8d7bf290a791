package io.tierlog.systemtests.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.harness.Conditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Uploaded records that are still on a broker's disk stay readable without the store. */
class LocalHistoryTest extends ScenarioFixture {
    LocalHistoryTest() {
        cluster.useLocalAcknowledgements();
    }

    @Test
    void survivesAShortRestartAndServesARebuiltLeaderDuringAStoreOutage() throws Exception {
        startWithTopic(1, LONG_LOCAL_RETENTION);
        NodeName[] brokers = view.listBrokers();
        moveLeadership(TOPIC, brokers[0]);
        traffic.produceRecords(PARTITION, 3 * SEGMENT_RECORD_COUNT);
        cluster.stopNodes(brokers[1]);
        traffic.produceRecords(PARTITION, 2 * SEGMENT_RECORD_COUNT);
        clients.flushTopic(TOPIC);
        restoreCluster();
        assertThat(view.describeReplica(brokers[1], PARTITION).localStartOffset())
                .isZero();

        cluster.eraseNodes(brokers[2]);
        restoreCluster();
        bucket.setRules(FaultRule.injectFault(Fault.RESET));
        moveLeadership(TOPIC, brokers[2]);
        cluster.killNodes(brokers[0]);
        assertThat(view.describeReplica(brokers[2], PARTITION).localStartOffset())
                .isEqualTo(history.getEndOffset(PARTITION));
        readHistory(TOPIC);

        bucket.clearRules();
        restoreCluster();
        verifyHistory();
    }

    @Test
    void rebuiltLeaderServesCommittedRecordsDuringAStoreOutage() throws Exception {
        startWithTopic(1, LONG_LOCAL_RETENTION);
        try (var producer = clients.createProducer(Map.of("transactional.id", "billing"))) {
            producer.initTransactions();
            for (String value : List.of("first", "aborted", "last")) {
                producer.beginTransaction();
                producer.send(new ProducerRecord<>(TOPIC, value)).get();
                if (value.equals("aborted")) {
                    producer.abortTransaction();
                } else {
                    producer.commitTransaction();
                }
            }
        }
        clients.flushTopic(TOPIC);
        NodeName rebuiltBroker = view.listBrokers()[0];
        cluster.eraseNodes(rebuiltBroker);
        restoreCluster();
        moveLeadership(TOPIC, rebuiltBroker);
        assertThat(view.describeReplica(rebuiltBroker, PARTITION).localStartOffset())
                .isPositive();
        bucket.setRules(FaultRule.injectFault(Fault.SERVER_ERROR));
        assertThat(clients.readValues(PARTITION)).containsExactly("first", "aborted", "last");

        List<String> values = new ArrayList<>();
        try (var consumer = clients.createConsumer(Map.of("isolation.level", "read_committed"))) {
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, 0);
            Conditions.waitUntil("the consumer has the last record", Duration.ofSeconds(20), () -> {
                consumer.poll(Duration.ofMillis(200)).forEach(record -> values.add(record.value()));
                return values.contains("last");
            });
        }
        assertThat(values).containsExactly("first", "last");
    }
}
