package io.tierlog.systemtests.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Only the leader compresses local segments, and every replica can serve and upload its blocks. */
class SegmentCompressionTest extends ScenarioFixture {
    private static final int MIB = 1 << 20;
    private static final int RECORD_COUNT = 10 * MIB / RecordHistory.VALUE_BYTES;

    @Test
    void compressesLargeAndSmallWritesOnce() throws Exception {
        startWithTopic(1, Map.of("local.retention.ms", "3600000", "segment.bytes", String.valueOf(64 * MIB)));
        NodeName leader = view.findLeader(PARTITION);
        traffic.produceRecords(
                traffic.createProducer(Map.of("batch.size", MIB / 4, "linger.ms", 500)),
                List.of(PARTITION),
                RECORD_COUNT);
        traffic.produceRecords(PARTITION, RECORD_COUNT);
        Conditions.waitUntil(
                "all replicas have flushed",
                () -> view.sumMetric("segment_written_bytes_total") == view.sumMetric("storage_log_bytes"));

        double batchBytes = view.getMetric(leader, "storage_log_bytes");
        assertThat(view.getMetric(leader, "wal_bypassed_bytes_total")).isBetween(batchBytes / 4, batchBytes * 3 / 4);
        for (NodeName follower : view.listOtherBrokers(leader)) {
            assertThat(view.getMetric(follower, "segment_compressed_bytes_total"))
                    .isLessThan(batchBytes / 4);
            Path file = view.listSegmentFiles(follower, PARTITION).getFirst();
            // The values are random bytes in Base64, which shrink to three quarters.
            assertThat((double) Files.size(file)).isLessThan(0.8 * batchBytes);
        }
        killLeader(PARTITION);
        verifyHistory();
    }
}
