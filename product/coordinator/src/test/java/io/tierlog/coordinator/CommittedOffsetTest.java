package io.tierlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.format.BlobFormat;
import io.tierlog.coordinator.FakeBroker.AppendFault;
import io.tierlog.coordinator.state.CommitSender;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommittedOffsetTest {
    private final FakeBroker broker = new FakeBroker();

    @Test
    void showsNeitherAcknowledgementNorOffsetBeforeCommit() {
        broker.nextAppendFault = AppendFault.STALLED;
        var commit = broker.commitOffset("billing", 5);
        var fetch = broker.fetchOffset("billing");
        broker.runFor(1000);
        assertThat(commit).isNotDone();
        assertThat(fetch).isNotDone();

        broker.changeLeader();
        assertThat(broker.awaitRefusal(commit)).isEqualTo(Errors.NOT_COORDINATOR);
        assertThat(broker.awaitRefusal(fetch)).isEqualTo(Errors.NOT_COORDINATOR);
    }

    @Test
    void answersNoFetchWithoutConfirmedLeadership() {
        broker.confirmsLeadership = false;
        var fetch = broker.fetchOffset("billing");
        broker.runFor(1000);
        assertThat(fetch).isNotDone();

        broker.changeLeader();
        assertThat(broker.awaitRefusal(broker.fetchOffset("billing"))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    @Test
    void sharesAppendsAndConfirmationsAmongConcurrentRequests() {
        FakeBroker large = new FakeBroker(1, CoordinatorConfig.createDefault(Duration.ofDays(400), 192 << 20));
        large.confirmationCount = 0;
        IntStream.range(0, 200)
                .mapToObj(index -> large.commitOffset("group-" + index, index))
                .toList()
                .forEach(large::await);
        var fetches = IntStream.range(0, 200)
                .mapToObj(index -> large.fetchOffset("group-" + index))
                .toList();
        assertThat(fetches.stream().map(large::await))
                .isEqualTo(LongStream.range(0, 200).boxed().toList());
        assertThat(large.batches.size()).isLessThan(10);
        assertThat(large.confirmationCount).isLessThan(10);
    }

    @Test
    void coalescesConsecutiveCommitsIntoOneRecordAndOneWaitForTheBucket() {
        broker.enableRemoteAck();
        broker.await(broker.commitOffset("billing", 0));
        int previousBatchCount = broker.batches.size();
        broker.uploadWaitCount = 0;

        List<CompletableFuture<?>> commits = new ArrayList<>();
        for (int offset = 1; offset <= 500; offset++) {
            commits.add(broker.commitOffset("billing", offset));
        }
        commits.add(broker.commitOffset("billing", "", -1, 1, 7));
        commits.add(broker.commitOffset("audit", "", -1, 1, 8));
        commits.add(broker.commitOffset("audit", 9));
        commits.add(broker.commitOffset("search", 10));
        commits.forEach(broker::await);

        assertThat(broker.batches.size() - previousBatchCount).isLessThan(10);
        assertThat(broker.uploadWaitCount).isBetween(1, 5);
        broker.recoverFromBucket();
        assertThat(Stream.of("billing", "audit", "search").map(group -> broker.await(broker.fetchOffset(group))))
                .containsExactly(500L, 9L, 10L);
    }

    @Test
    void sharesNoWaitForTheBucketWithTheCommitsOfAnEarlierEntry() {
        broker.enableRemoteAck();
        broker.await(broker.commitOffset("billing", 0));
        broker.stallsUploads = true;
        var first = broker.commitOffset("billing", 1);
        broker.runFor(100);
        broker.stallsUploads = false;

        broker.await(broker.commitOffset("billing", 2));

        assertThat(first).isNotDone();
    }

    @Test
    void reloadsBatchThatTimedOutAboveHighWatermark() {
        broker.await(broker.commitOffset("billing", 5));
        broker.nextAppendFault = AppendFault.TIMED_OUT;
        assertThat(broker.awaitRefusal(broker.commitOffset("billing", 6))).isEqualTo(Errors.NOT_COORDINATOR);
        broker.waitUntilLoaded();
        assertThat(broker.await(broker.fetchOffset("billing"))).isEqualTo(6);

        broker.nextAppendFault = AppendFault.REFUSED;
        broker.awaitRefusal(broker.commitOffset("billing", 7));
        broker.waitUntilLoaded();
        assertThat(broker.await(broker.fetchOffset("billing"))).isEqualTo(6);
    }

    @Test
    void writesNothingWhenLeaderChanges() {
        broker.await(broker.commitOffset("billing", 5));
        int batchCount = broker.batches.size();
        broker.failOver();
        broker.runFor(300_000);
        assertThat(broker.batches).hasSize(batchCount);
    }

    @Test
    void deletesRecordsOnlyWhenCheckpointIsUploaded() {
        broker.await(broker.commitOffset("monthly", 17));
        broker.runFor(10);
        broker.uploadLog();
        LongStream.range(0, 100).forEach(offset -> broker.await(broker.commitOffset("dispatch", offset)));
        broker.runFor(120_000);
        assertThat(broker.logStartOffset).isZero();

        broker.uploadLog();
        broker.runFor(10);
        assertThat(broker.logStartOffset).isGreaterThan(10);

        broker.await(broker.commitOffset("dispatch", 100));
        broker.recoverFromBucket();
        assertThat(broker.await(broker.fetchOffset("monthly"))).isEqualTo(17);
        assertThat(broker.await(broker.fetchOffset("dispatch"))).isEqualTo(99);
        broker.await(broker.commitOffset("dispatch", 101));
        broker.failOver();
        assertThat(broker.await(broker.fetchOffset("dispatch"))).isEqualTo(101);
    }

    @Test
    void revivesNoGroupWhoseDeletionPrecedesAnUploadedCheckpointAfterARecovery() {
        broker.await(broker.commitOffset("deleted", 17));
        broker.uploadLog();
        broker.await(broker.coordinator.deleteGroup("deleted", broker.createSender()));
        for (int offset = 0; broker.supersededOffset == 0; offset++) {
            broker.await(broker.commitOffset("dispatch", offset));
        }
        broker.await(broker.commitOffset("dispatch", 1000));
        broker.skipUploads();
        broker.failOver();
        broker.uploadLog();
        assertThat(broker.logStartOffset).isZero();

        broker.recoverFromBucket();

        assertThat(broker.await(broker.fetchOffset("deleted"))).isEqualTo(-1);
        assertThat(broker.await(broker.fetchOffset("dispatch"))).isEqualTo(1000);
    }

    /** Full disks refuse further commits, so no later checkpoint replaces the lost request. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void supersedesRecordsAfterControllerOutageWithoutFurtherWrites(boolean failsOver) {
        broker.hasController = false;
        broker.await(broker.commitOffset("monthly", 17));
        LongStream.range(0, 100).forEach(offset -> broker.await(broker.commitOffset("dispatch", offset)));
        broker.runFor(100);
        if (failsOver) {
            broker.failOver();
        }

        broker.hasController = true;
        broker.runFor(2000);

        assertThat(broker.supersededOffset).isGreaterThan(10);
        broker.failOver();
        assertThat(broker.await(broker.fetchOffset("monthly"))).isEqualTo(17);
        assertThat(broker.await(broker.fetchOffset("dispatch"))).isEqualTo(99);
    }

    @Test
    void staysUnavailableWhenLogHasNewerVersion() {
        broker.await(broker.commitOffset("billing", 5));
        byte[] entry = new BlobFormat("Consumer group entry", 0x544C4752, 99).encode(new byte[0]);
        byte[] value =
                ByteBuffer.allocate(1 + entry.length).put((byte) 3).put(entry).array();
        broker.batches.put(
                0L,
                MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(value))
                        .buffer());
        broker.changeLeader();
        broker.runFor(5000);
        assertThat(broker.awaitRefusal(broker.fetchOffset("billing"))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    @Test
    void expiresOffsetsAfter400DaysWithoutCommit() {
        broker.await(broker.commitOffset("yearly", 1));
        broker.await(broker.commitOffset("abandoned", 1));
        broker.advanceClusterTime(Duration.ofDays(399));
        broker.await(broker.commitOffset("yearly", 2));
        broker.failOver();
        assertThat(broker.await(broker.fetchOffset("abandoned"))).isEqualTo(1);

        broker.advanceClusterTime(Duration.ofDays(1));
        broker.failOver();
        assertThat(broker.await(broker.fetchOffset("abandoned"))).isEqualTo(-1);
        assertThat(broker.await(broker.fetchOffset("yearly"))).isEqualTo(2);
    }

    @Test
    void keepsACommitThatWasWrittenAfterALongTimeWithoutMetadata() {
        broker.imageAgeMs = Duration.ofDays(400).toMillis();
        broker.await(broker.commitOffset("isolated", 1));
        broker.imageAgeMs = 0;

        broker.advanceClusterTime(Duration.ofDays(401));

        assertThat(broker.await(broker.fetchOffset("isolated"))).isEqualTo(1);
    }

    @Test
    void givesRecreatedTopicNoOffsets() {
        broker.await(broker.commitOffset("billing", 5));
        broker.deleteTopic(FakeBroker.TOPIC);
        broker.setTopic(FakeBroker.TOPIC, 6);
        assertThat(broker.await(broker.fetchOffset("billing"))).isEqualTo(-1);

        broker.failOver();
        broker.advanceClusterTime(Duration.ofMinutes(10));
        assertThat(broker.await(broker.coordinator.listGroups())).isEmpty();
    }

    @Test
    void refusesNewGroupsButNotCommitsWhenFull() {

        FakeBroker small = new FakeBroker(1, FakeBroker.createConfigWithLimits(10, 3000));
        small.await(small.commitOffset("first", 1));
        assertThat(small.awaitRefusal(small.commitOffset("second", 1))).isEqualTo(Errors.INVALID_COMMIT_OFFSET_SIZE);
        small.await(small.commitOffset("first", 2));
        small.await(small.coordinator.deleteGroup("first", new CommitSender("admin", null, 0)));
        small.await(small.commitOffset("second", 1));
        assertThat(small.awaitRefusal(small.commitOffset("x".repeat(1025), 1))).isEqualTo(Errors.INVALID_GROUP_ID);
    }

    /** Fifteen groups a day commit offsets of 3,000 partitions, in a cluster of three brokers with the default memory. */
    @Test
    void holds400DaysOfOneOffGroupsAndReportsItsUsage() {
        // One of 16 partitions, on a broker that leads 6 of them.
        FakeBroker large = new FakeBroker(1, CoordinatorConfig.createDefault(Duration.ofDays(400), (192 << 20) / 6));
        large.setTopic(FakeBroker.TOPIC, 3000);
        var topic = new OffsetCommitRequestTopic().setName(FakeBroker.TOPIC);
        IntStream.range(0, 3000)
                .forEach(index -> topic.partitions()
                        .add(new OffsetCommitRequestPartition()
                                .setPartitionIndex(index)
                                .setCommittedOffset(7)));
        for (int index = 0; index < 15 * 400 / 16; index++) {
            large.await(large.coordinator.commitOffsets(
                    new OffsetCommitRequestData().setGroupId("one-off-" + index).setTopics(List.of(topic)),
                    large.createSender()));
        }
        double usageRatio = large.getUsageRatio();
        assertThat(usageRatio).isBetween(0.5, 0.9);
        large.failOver();
        assertThat(large.getUsageRatio()).isEqualTo(usageRatio);
        assertThat(large.await(large.fetchOffset("one-off-0"))).isEqualTo(7);
        large.deleteTopic(FakeBroker.TOPIC);
        large.advanceClusterTime(Duration.ofMinutes(10));
        assertThat(large.getUsageRatio()).isZero();
    }

    @Test
    void expiresOffsetsAfterConfiguredRetention() {
        FakeBroker configured = new FakeBroker(1, CoordinatorConfig.createDefault(Duration.ofDays(7), 192 << 20));
        configured.await(configured.commitOffset("weekly", 1));
        configured.advanceClusterTime(Duration.ofDays(6));
        assertThat(configured.await(configured.fetchOffset("weekly"))).isEqualTo(1);
        configured.advanceClusterTime(Duration.ofDays(1));
        assertThat(configured.await(configured.fetchOffset("weekly"))).isEqualTo(-1);
    }

    /** Each group's offsets only grow, so a read must show at least what was acknowledged or read before it was sent. */
    @Test
    void losesNoAcknowledgedOffsetUnderRandomFaults() {
        int truncatedLogCount = 0;
        for (int seed = 0; seed < 40; seed++) {
            FakeBroker faulty = new FakeBroker(seed, FakeBroker.createCoordinatorConfig());
            Random random = new Random(seed);
            long[] sentOffsets = new long[12];
            long[] knownOffsets = new long[12];
            Arrays.fill(knownOffsets, -1);
            List<String> violations = new ArrayList<>();
            for (int step = 0; step < 800; step++) {
                // The higher groups are rarely written, so that only checkpoints keep them.
                int group = random.nextInt(1 + random.nextInt(12));
                int choice = random.nextInt(100);
                if (choice < 65) {
                    long offset = ++sentOffsets[group];
                    faulty.commitOffset("group-" + group, offset)
                            .thenRun(() -> knownOffsets[group] = Math.max(knownOffsets[group], offset));
                } else if (choice < 90) {
                    long minimum = knownOffsets[group];
                    faulty.fetchOffset("group-" + group).thenAccept(offset -> {
                        knownOffsets[group] = Math.max(knownOffsets[group], offset);
                        if (offset < minimum) {
                            violations.add("group=%d, offset=%d, minimum=%d".formatted(group, offset, minimum));
                        }
                    });
                } else if (choice < 97) {
                    faulty.uploadLog();
                } else if (choice < 99) {
                    faulty.changeLeader();
                } else {
                    faulty.nextAppendFault = AppendFault.values()[random.nextInt(AppendFault.values().length)];
                }
                faulty.runFor(random.nextInt(3));
            }
            faulty.nextAppendFault = AppendFault.NONE;
            faulty.failOver();
            assertThat(violations).as("seed=%d", seed).isEmpty();
            for (int group = 0; group < sentOffsets.length; group++) {
                assertThat(faulty.await(faulty.fetchOffset("group-" + group)))
                        .as("seed=%d", seed)
                        .isBetween(knownOffsets[group], sentOffsets[group]);
            }
            truncatedLogCount += faulty.logStartOffset > 0 ? 1 : 0;
        }
        assertThat(truncatedLogCount).isGreaterThan(30);
    }
}
