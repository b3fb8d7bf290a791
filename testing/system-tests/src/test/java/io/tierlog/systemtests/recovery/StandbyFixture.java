package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.systemtests.harness.BucketReplicator;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two local sites. The second has no data, and its bucket is a replica of the first's. */
abstract class StandbyFixture {
    @RegisterExtension
    final TestCluster firstSite = new TestCluster().setControllerCount(1);

    @RegisterExtension
    final TestCluster secondSite = new TestCluster();

    BucketReplicator replicator;

    TestClients startFirstSite(Duration maxDelay) throws Exception {
        TestClients clients = firstSite.start();
        Files.writeString(
                secondSite.getDirectory().getPath().resolve("cluster.json"),
                Files.readString(firstSite.getDirectory().getPath().resolve("cluster.json"))
                        .replace(
                                Integer.toString(firstSite.getBasePort()), Integer.toString(secondSite.getBasePort())));
        replicator = startReplication(firstSite, secondSite, maxDelay);
        return clients;
    }

    /** The second site's resources are released first, so it owns each replicator. */
    BucketReplicator startReplication(TestCluster source, TestCluster target, Duration maxDelay) throws IOException {
        return secondSite.addResource(new BucketReplicator(
                source.getDirectory().getObjectStoreDirectory(),
                target.getDirectory().getObjectStoreDirectory(),
                maxDelay,
                Long.getLong("standby.seed", 1)));
    }

    void assertNoAcknowledgement(TopicPartition... partitions) throws Exception {
        try (var producer = firstSite
                .getClients()
                .createProducer(Map.of(
                        "enable.idempotence",
                        false,
                        "max.block.ms",
                        2000,
                        "request.timeout.ms",
                        2000,
                        "delivery.timeout.ms",
                        3000))) {
            for (TopicPartition partition : partitions) {
                assertThatThrownBy(() -> producer.send(new ProducerRecord<>(partition.topic(), "after the fence"))
                                .get())
                        .isInstanceOf(ExecutionException.class);
            }
        }
    }

    static ProcessBuilder createStandbyProcess(TestCluster site, String... arguments) {
        ProcessBuilder builder = Programs.createTierlogProcess("standby");
        builder.command().addAll(List.of(arguments));
        builder.command().add("--directory=" + site.getDirectory().getPath());
        return builder;
    }

    static CommandResult runStandby(TestCluster site, String... arguments) throws Exception {
        return Programs.runProgram(createStandbyProcess(site, arguments), "").requireSuccess();
    }

    static JsonNode findPartition(JsonNode report, String topic) {
        return report.get("partitions")
                .valueStream()
                .filter(partition -> partition.get("topic").asText().equals(topic))
                .findFirst()
                .orElseThrow();
    }
}
