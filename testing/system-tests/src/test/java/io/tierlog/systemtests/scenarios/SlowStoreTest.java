package io.tierlog.systemtests.scenarios;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Conditions;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** The store returns no error, but the concurrent uploads share so little bandwidth that each exceeds its timeout. */
class SlowStoreTest extends ScenarioFixture {
    private static final int PARTITION_COUNT = 9;
    private static final int RANDOM_BYTES_PER_RECORD = 500_000;
    private static final Duration TRANSFER_DURATION = Duration.ofSeconds(30);

    /** The chunk headers and the checksum trailer of a PUT body. */
    private static final int MAX_ENCODING_BYTES = 1024;

    SlowStoreTest() {
        cluster.useLocalAcknowledgements();
    }

    @Test
    @ExpectedFailure("Concurrent uploads share the rate equally, so most end together")
    void commitsAThirdOfTheBacklogWhileTheStoreTakesHalfOfIt() throws Exception {
        // The proxy shares the rate in fragments of up to 256 KB, which must be a small part of each segment.
        int recordsPerPartition = 8;
        List<TopicPartition> partitions = createBacklogOnSlowStore(recordsPerPartition);
        // No upload gets a head start: the store accepts the first byte when every segment is closed.
        cluster.pauseNodes(NodeName.STORE);
        setTopicSetting(TOPIC, "segment.ms", 1000);
        for (TopicPartition partition : partitions) {
            Conditions.waitUntil(
                    partition + " has a closed segment",
                    () -> view.describeReplica(view.findLeader(partition), partition)
                                    .backlogAgeMs()
                            > 0);
        }
        cluster.resumeNodes(NodeName.STORE);
        bucket.waitForFaults(Fault.BANDWIDTH_LIMIT, 1);

        Thread.sleep(TRANSFER_DURATION.dividedBy(2));

        var entries = view.describeTopic(TOPIC).partitions();
        waitForUploads(recordsPerPartition);
        assertPromise(() -> assertThat(entries)
                .filteredOn(partition -> partition.remoteEndOffset() == recordsPerPartition)
                .hasSizeGreaterThanOrEqualTo(PARTITION_COUNT / 3));
    }

    private void waitForUploads(int recordsPerPartition) throws Exception {
        Conditions.waitUntil(
                "every partition is uploaded",
                TRANSFER_DURATION.multipliedBy(4),
                () -> view.describeTopic(TOPIC).partitions().stream()
                        .allMatch(partition -> partition.remoteEndOffset() == recordsPerPartition));
    }

    private List<TopicPartition> createBacklogOnSlowStore(int recordsPerPartition) throws Exception {
        Random random = new Random(1);
        List<TopicPartition> partitions = startWithTopic(PARTITION_COUNT, Map.of("segment.bytes", "8388608"));
        for (TopicPartition partition : partitions) {
            for (int index = 0; index < recordsPerPartition; index++) {
                byte[] value = new byte[RANDOM_BYTES_PER_RECORD];
                random.nextBytes(value);
                clients.produceValues(partition, List.of(Base64.getEncoder().encodeToString(value)));
            }
        }
        bucket.setRules(BucketView.selectUploads(FaultRule.limitUploads((long) PARTITION_COUNT
                * recordsPerPartition
                * RANDOM_BYTES_PER_RECORD
                / TRANSFER_DURATION.toSeconds())));
        return partitions;
    }

    @Test
    void uploadsTheBacklogWithAtMostTwoTransfersOfEachSegment() throws Exception {
        createBacklogOnSlowStore(1);
        setTopicSetting(TOPIC, "segment.ms", 1000);
        bucket.waitForFaults(Fault.BANDWIDTH_LIMIT, 1);

        waitForUploads(1);

        // The link needs TRANSFER_DURATION for one transfer of every segment, so this bounds the time that it is busy.
        long objectBytes = cluster.listObjects("data/").stream()
                .mapToLong(ObjectSummary::sizeBytes)
                .max()
                .orElseThrow();
        long uploadedBytes = cluster.getStoreFaults().getStatistics().trafficByPath().entrySet().stream()
                .filter(entry -> entry.getKey().endsWith(".segment"))
                .mapToLong(entry -> entry.getValue().uploadedBytes())
                .sum();
        assertThat(uploadedBytes)
                .isGreaterThan(PARTITION_COUNT * (objectBytes + MAX_ENCODING_BYTES))
                .isLessThanOrEqualTo(2 * PARTITION_COUNT * (objectBytes + MAX_ENCODING_BYTES));
    }
}
