package io.tierlog.systemtests.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StandbyStatusTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster().setControllerCount(1).setBrokerCount(1).setReaderCount(1);

    /** The metadata stays current, and nothing but the heartbeat shows that the stream continues. */
    @Test
    void reportsTailObjectsThatHaveNotArrived() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1));
        clients.produceValues(PARTITION, List.of("arrived"));
        ReplicaReaderFixture replica = ReplicaReaderFixture.start(cluster, Duration.ZERO, 1);
        waitUntilMetricPasses(replica, "standby_lag_seconds", System.currentTimeMillis());

        replica.replicator().withholdChanges(change -> change.key().startsWith("tail/"));
        clients.produceValues(PARTITION, List.of("withheld"));
        long writeTimeMs = System.currentTimeMillis();
        waitUntilMetricPasses(replica, "reader_metadata_age_seconds", writeTimeMs + 1000);
        JsonNode status = replica.runStatus("--json").parseJson();
        assertThat(status.get("metadataTimeMs").asLong()).isGreaterThan(writeTimeMs);
        assertThat(status.get("completeTimeMs").asLong()).isPositive().isLessThan(writeTimeMs);
        assertThat(status.at("/partitions/0/endOffset").asLong()).isEqualTo(1);
        long elapsedMs = System.currentTimeMillis() - writeTimeMs;
        assertThat(replica.getMetric("standby_lag_seconds")).isGreaterThan(elapsedMs / 1e3);

        replica.replicator().resumeDelivery();
        waitUntilMetricPasses(replica, "standby_lag_seconds", writeTimeMs + 1000);
        assertThat(replica.runStatus().stdout())
                .containsPattern("events-0 +2 ")
                .contains("0 offsets in 0 of 1 partitions", "A takeover loses at most");
        replica.assertNoWriteAndNoDamage();
    }

    /** A segment acknowledges records that no tail object has, and its commit is published only after 60 s. */
    @Test
    void reportsASegmentThatHasOvertakenTheTailObjects() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1).configs(Map.of("segment.ms", "1000")));
        // This write completes the broker's check of the store.
        clients.createTopic(new NewTopic("other", 1, (short) 1));
        clients.produceValues(new TopicPartition("other", 0), List.of("arrived"));
        ReplicaReaderFixture replica = ReplicaReaderFixture.start(cluster, Duration.ZERO, 1);
        replica.replicator().withholdChanges(change -> change.key().startsWith("data/"));
        cluster.refuseTailObjects();
        clients.produceValues(PARTITION, List.of("withheld"));
        long writeTimeMs = System.currentTimeMillis();
        waitUntilMetricPasses(replica, "reader_metadata_age_seconds", writeTimeMs + 1000);

        JsonNode status = replica.runStatus("--json").parseJson();
        assertThat(status)
                .satisfiesAnyOf(
                        _ -> assertThat(status.get("completeTimeMs").asLong()).isLessThan(writeTimeMs),
                        _ -> assertThat(status.at("/partitions/0/knownEndOffset")
                                        .asLong())
                                .isEqualTo(1));
    }

    /** Waits until the metric shows a time after {@code timeMs}. */
    private static void waitUntilMetricPasses(ReplicaReaderFixture replica, String metricName, long timeMs)
            throws Exception {
        Conditions.waitUntil(
                metricName + " has passed timeMs=" + timeMs,
                () -> (System.currentTimeMillis() - timeMs) / 1e3 > replica.getMetric(metricName));
    }
}
