package io.tierlog.systemtests.recovery;

import static io.tierlog.systemtests.recovery.RecoveryData.createValues;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.CommittedReader;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import java.io.BufferedReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** The first site is lost together with its bucket. */
class StandbyTakeoverTest extends StandbyFixture {
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);

    @Test
    void fillsAMissingSegmentAndReportsTheRestAfterAnInterruption() throws Exception {
        firstSite.setBrokerCount(2);
        TestClients oldClients = startFirstSite(Duration.ofMillis(500));
        for (String topic : List.of("orders", "debits", "credits")) {
            int brokerId = topic.equals("credits") ? 2 : 1;
            oldClients.createTopic(new NewTopic(topic, Map.of(0, List.of(brokerId, 3 - brokerId))));
        }
        replicator.withholdChanges(change -> change.deletion() || change.key().endsWith(".segment"));
        List<String> keptValues = createValues(0, 200);
        oldClients.produceValues(ORDERS, keptValues.subList(0, 100));
        oldClients.flushTopic("orders");
        oldClients.produceValues(ORDERS, keptValues.subList(100, 200));
        oldClients
                .getAdmin()
                .alterConsumerGroupOffsets("billing", Map.of(ORDERS, new OffsetAndMetadata(150)))
                .all()
                .get();
        try (var producer = oldClients.createProducer(Map.of("transactional.id", "ledger"))) {
            producer.initTransactions();
            writeTransaction(producer, "aborted", false);
            replicator.deliverPendingChanges();
            replicator.withholdChanges(
                    change -> change.deletion() || change.key().matches(".*\\.segment|tail/[^/]+/2/.*"));
            writeTransaction(producer, "torn", true);
        }
        try (var debits = new CommittedReader(oldClients, "debits")) {
            Conditions.waitUntil(
                    "the marker is stored", () -> debits.readToEnd().contains("torn"));
        }
        replicator.deliverPendingChanges();
        replicator.stopDelivery();
        List<String> lostValues = createValues(200, 10);
        oldClients.produceValues(ORDERS, lostValues);
        firstSite.killNodes();

        JsonNode preview =
                runStandby(secondSite, "promote", "--dry-run", "--json").parseJson();
        CommandResult restorePreview = Programs.runTierlog(
                "restore",
                "--dry-run",
                "--directory=" + secondSite.getDirectory().getPath());
        interruptPromotion();
        JsonNode report = runStandby(secondSite, "promote", "--json").parseJson();

        assertThat(findPartition(preview, "orders").get("endOffset").asLong()).isEqualTo(200);
        assertThat(findPartition(preview, "orders").get("missingKeys")).hasSize(1);
        assertThat(restorePreview.stdout())
                .contains(findPartition(preview, "orders").at("/missingKeys/0").asText() + " is missing");
        assertThat(report.get("partitions")).isEqualTo(preview.get("partitions"));
        assertThat(report.get("fenced").asBoolean()).isFalse();
        JsonNode torn = report.at("/tornTransactions/0");
        assertThat(torn.path("transactionalId").asText()).as("%s", report).isEqualTo("ledger");
        assertThat(torn.at("/offsets/debits-0/startOffset").asLong())
                .as("%s", report)
                .isEqualTo(2);
        replicator.resumeDelivery();
        replicator.deliverPendingChanges();
        TestClients clients = secondSite.getClients();
        assertThat(clients.readValues(ORDERS)).isEqualTo(keptValues);
        assertThat(clients.produceValues(ORDERS, List.of("new"))).containsExactly(200 + (1L << 40));
        try (var debits = new CommittedReader(clients, "debits");
                var credits = new CommittedReader(clients, "credits")) {
            assertThat(debits.readToEnd()).containsExactly("torn");
            assertThat(credits.readToEnd()).isEmpty();
        }
        assertThat(runStandby(secondSite, "export", "--topic=orders").stdout().lines())
                .containsExactlyElementsOf(lostValues);
        assertThat(clients.getAdmin()
                        .listConsumerGroupOffsets("billing")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .hasEntrySatisfying(
                        ORDERS, offset -> assertThat(offset.offset()).isEqualTo(150));
        secondSite.runCommand("verify").requireSuccess();
    }

    /** Kills the command when it has formatted the controller. */
    private void interruptPromotion() throws Exception {
        Process process = createStandbyProcess(secondSite, "promote", "--wait-seconds=0")
                .redirectErrorStream(true)
                .start();
        try (BufferedReader output = process.inputReader()) {
            assertThat(output.lines()
                            .takeWhile(line -> !line.startsWith("Restored generation"))
                            .toList())
                    .anyMatch(line -> line.startsWith("Warning: the old site is not fenced"));
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private static void writeTransaction(KafkaProducer<String, String> producer, String value, boolean commits) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("debits", value));
        producer.send(new ProducerRecord<>("credits", value));
        producer.flush();
        if (commits) {
            producer.commitTransaction();
        } else {
            producer.abortTransaction();
        }
    }
}
