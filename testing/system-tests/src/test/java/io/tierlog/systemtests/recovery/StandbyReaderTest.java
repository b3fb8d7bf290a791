package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.NodeSettings;
import io.tierlog.systemtests.harness.TestClients;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A reader with {@code metadata.source=bucket} runs in the second site before and after the takeover. */
class StandbyReaderTest extends StandbyFixture {
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
    private static final NodeName READER = NodeName.nameReader(1);

    @Test
    void passesAMissingSegmentOnlyWhenTheTakeoverHasReportedItsLoss() throws Exception {
        firstSite.setBrokerCount(1).setReaderCount(1);
        TestClients oldClients = startFirstSite(Duration.ZERO);
        firstSite.killNodes(READER);
        replicator.withholdChanges(change -> change.key().matches("tail/.*|.*_0_0000000000000000001_.*"));
        oldClients.createTopic(new NewTopic(ORDERS.topic(), 1, (short) 1));
        for (String value : List.of("first", "lost", "third")) {
            oldClients.produceValues(ORDERS, List.of(value));
            oldClients.flushTopic(ORDERS.topic());
        }
        secondSite.getDirectory().configureCluster(secondSite.getLayout(), Map.of());
        NodeSettings.changeSetting(secondSite, "metadata.source", "bucket", READER);
        secondSite.launchNodes(NodeName.STORE, READER);
        TestClients readerClients = secondSite.createReaderClients();
        Conditions.waitUntil(
                "the reader lists all segments", () -> readerClients.getOffset(ORDERS, OffsetSpec.latest()) == 3);
        firstSite.killNodes();

        try (var consumer = readerClients.createConsumer(Map.of())) {
            consumer.assign(List.of(ORDERS));
            consumer.seek(ORDERS, 0);
            assertThat(pollValues(consumer, 1)).containsExactly("first");
            JsonNode status = runStandby(secondSite, "status", "--json").parseJson();
            assertThat(findPartition(status, "orders").get("lostRanges"))
                    .hasToString("[{\"startOffset\":1,\"endOffset\":2}]");
            assertThat(consumer.poll(Duration.ofSeconds(1))).isEmpty();

            JsonNode report = runStandby(secondSite, "promote", "--no-fence", "--wait-seconds=0", "--json")
                    .parseJson();
            assertThat(findPartition(report, "orders").get("lostRanges"))
                    .isEqualTo(findPartition(status, "orders").get("lostRanges"));
            secondSite.getClients().produceValues(ORDERS, List.of("new"));
            secondSite.getClients().flushTopic(ORDERS.topic());
            assertThat(pollValues(consumer, 2)).containsExactly("third", "new");
        }
    }

    private static List<String> pollValues(KafkaConsumer<String, String> consumer, int valueCount) {
        List<String> values = new ArrayList<>();
        long deadlineNanos = System.nanoTime() + Conditions.TIMEOUT.toNanos();
        while (values.size() < valueCount && System.nanoTime() - deadlineNanos < 0) {
            consumer.poll(Duration.ofMillis(200)).forEach(record -> values.add(record.value()));
        }
        return values;
    }
}
