package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.Topic;
import io.tierlog.storage.LocalLog;
import java.time.Duration;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    @Test
    void evictsAndExpiresAnIdlePartitionOnTime() {
        TieringFixture fixture = new TieringFixture(1, 1, "local.retention.ms=10000", "retention.ms=30000");
        LocalLog log = fixture.leader.logs.getFirst();
        fixture.writeSegments(0, 1, 3, 100);
        fixture.waitUntilUploaded();
        fixture.simulation.runFor(Duration.ofSeconds(9));
        assertThat(log.getStartOffset()).isZero();
        fixture.simulation.runUntil(() -> log.getStartOffset() == 3, Duration.ofMillis(1500));
        fixture.simulation.runFor(Duration.ofSeconds(19));
        assertThat(fixture.getRemoteLog(0).logStartOffset()).isZero();
        fixture.simulation.runUntil(() -> fixture.getRemoteLog(0).logStartOffset() == 3, Duration.ofMillis(1500));
        fixture.simulation.runFor(Duration.ofMillis(100));
        assertThat(fixture.simulation.awaitFailure(fixture.startRead(0, 0, 1000, "reader")))
                .isInstanceOfSatisfying(
                        RequestException.class, e -> assertThat(e.getError()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE));
    }

    @Test
    void expiresEachSegmentInsideAPageAtItsOwnTime() {
        TieringFixture fixture = new TieringFixture(2, 1, "local.retention.ms=0", "retention.ms=100000");
        for (int index = 0; index < 30; index++) {
            fixture.writeSegments(0, 1, 1, 10);
            fixture.simulation.runFor(Duration.ofSeconds(2));
        }
        assertThat(fixture.getRemoteLog(0).pages()).hasSizeGreaterThan(1);
        for (RemoteSegment entry : fixture.listEntries(0)) {
            fixture.simulation.runUntil(() -> fixture.getRemoteLog(0).logStartOffset() >= entry.endOffset());
            assertThat(fixture.controller.image.clusterTimeMs() - entry.commitTimeMs())
                    .isBetween(100_000L, 101_000L);
        }
    }

    @Test
    void deletesASegmentOnlyIfTheRestReachesTheSizeLimit() {
        TieringFixture fixture = new TieringFixture(3, 1);
        fixture.writeSegments(0, 40, 1, 100);
        fixture.waitUntilUploaded();
        long segmentBytes = fixture.appendRecord(0, 100).readableBytes();
        fixture.leader.commitLog(0);
        fixture.deleteRecords(0, 3);

        fixture.alterSettings(
                "retention.bytes=" + (30 * segmentBytes + 1), "local.retention.bytes=" + 5 * segmentBytes);
        fixture.simulation.runFor(SECOND);
        assertThat(fixture.getRemoteLog(0).logStartOffset()).isEqualTo(41 - 31);
        assertThat(fixture.leader.logs.getFirst().getStartOffset()).isEqualTo(41 - 5);

        fixture.appendRecord(0, 100);
        fixture.leader.commitLog(0);
        fixture.simulation.runFor(SECOND);
        assertThat(fixture.getRemoteLog(0).logStartOffset()).isEqualTo(42 - 31);
        fixture.checkHistory(0, 1000);
    }

    @ParameterizedTest
    @CsvSource({
        "retention.bytes=500, 3",
        "retention.bytes=500, 40",
        "retention.bytes=5000, 40",
        "retention.ms=1000, 3",
        "retention.ms=1000, 40"
    })
    void removesNothingUnderALimitThatWasLiftedWhileTheLeadersMetadataWasLate(String limit, int segmentCount) {
        TieringFixture fixture = new TieringFixture(11, 1);
        fixture.writeSegments(0, segmentCount, 2, 100);
        fixture.waitUntilUploaded();
        fixture.simulation.runFor(Duration.ofSeconds(5));
        fixture.controller.imageDelay = Duration.ofMillis(1500);

        fixture.alterSettings(limit);
        fixture.simulation.runFor(SECOND);
        fixture.alterSettings(limit.split("=")[0] + "=-1");
        fixture.simulation.runFor(Duration.ofSeconds(10));
        assertThat(fixture.getRemoteLog(0).logStartOffset()).isZero();

        fixture.alterSettings(limit);
        fixture.simulation.runUntil(() -> fixture.getRemoteLog(0).logStartOffset() > 0, Duration.ofSeconds(3));
    }

    @Test
    void keepsUploadingAndEvictsWhenRecordsAreDeletedAheadOfTheUploads() {
        TieringFixture fixture = new TieringFixture(4, 1);
        fixture.store.setOutage(true);
        fixture.writeSegments(0, 5, 2, 100);
        fixture.deleteRecords(0, 7);
        fixture.changeEpoch(true);
        assertThat(fixture.leader.logs.getFirst().getStartOffset()).isZero();
        fixture.store.setOutage(false);
        fixture.waitUntilUploaded();
        assertThat(fixture.leader.logs.getFirst().getStartOffset()).isEqualTo(6);
        assertThat(fixture.getRemoteLog(0).logStartOffset()).isEqualTo(7);
    }

    @Test
    void keepsTheOffsetsTopicFromItsLogStartOffsetOn() {
        TieringFixture fixture = new TieringFixture(
                5, Topic.OFFSETS_TOPIC_NAME, 1, TieringFixture.TINY_CONFIG, "local.retention.ms=0", "retention.ms=1");
        fixture.writeSegments(0, 10, 2, 100);
        fixture.waitUntilUploaded();
        fixture.simulation.runFor(Duration.ofSeconds(10));
        assertThat(fixture.leader.logs.getFirst().getStartOffset()).isZero();
        assertThat(fixture.leader.tieredLogs.getFirst().getWriteDelayMs(2, 100)).isZero();
        fixture.deleteRecords(0, 9);
        assertThat(fixture.leader.logs.getFirst().getStartOffset()).isEqualTo(8);
    }

    @Test
    void closesAndEvictsTheSegmentsOfALateFollowerWhoseEntriesAreInPages() {
        TieringFixture fixture = new TieringFixture(6, 1, "local.retention.ms=0");
        fixture.writeSegments(0, 20, 2, 50);
        fixture.waitUntilEvicted();
        TestBroker follower = new TestBroker(fixture, "follower", TieringFixture.TINY_CONFIG);
        for (long offset = 0; offset < 40; offset++) {
            if (offset % 2 == 0) {
                follower.closeSegment(0);
            }
            follower.appendBatch(0, fixture.expectedBatches.getFirst().get(offset));
        }
        follower.commitLog(0);
        fixture.simulation.runUntil(() -> follower.storage.getLogBytes() == 0, SECOND);
    }

    @Test
    void keepsASegmentThatDiffersFromTheCommittedOne() {
        TieringFixture fixture = new TieringFixture(7, 2, "local.retention.ms=0");
        fixture.writeSegments(0, 2, 1, 50);
        fixture.writeSegments(1, 2, 1, 50);
        fixture.waitUntilEvicted();
        TestBroker follower = new TestBroker(fixture, "follower", TieringFixture.TINY_CONFIG);
        follower.appendBatch(0, fixture.expectedBatches.get(0).get(0L));
        follower.closeSegment(0);
        ByteBuf divergedBatch = fixture.expectedBatches.get(1).get(1L);
        assertThat(RecordBatches.getSizeBytes(divergedBatch, 0))
                .isEqualTo(fixture.listEntries(0).getLast().sizeBytes());
        follower.appendBatch(0, divergedBatch);
        follower.closeSegment(0);
        fixture.simulation.runFor(Duration.ofSeconds(10));
        assertThat(follower.logs.getFirst().getStartOffset()).isEqualTo(1);

        fixture.deleteRecords(0, 2);
        assertThat(follower.logs.getFirst().getStartOffset()).isEqualTo(1);
    }

    @Test
    void evictsPastACommittedSegmentWithOtherBoundaries() {
        TieringFixture fixture = new TieringFixture(9, 1, "local.retention.ms=0");
        fixture.writeSegments(0, 10, 2, 50);
        fixture.waitUntilEvicted();
        TestBroker follower = new TestBroker(fixture, "follower", TieringFixture.TINY_CONFIG);

        for (long offset = 0; offset < 20; offset++) {
            if (offset == 3 || (offset % 2 == 0 && offset != 4)) {
                follower.closeSegment(0);
            }
            follower.appendBatch(0, fixture.expectedBatches.getFirst().get(offset));
        }
        follower.commitLog(0);

        fixture.simulation.runUntil(() -> follower.storage.getLogBytes() == 0, SECOND);
    }

    @Test
    void keepsACommittedSegmentOfAnotherEpochThanTheChainHas() {
        TieringFixture fixture = new TieringFixture(10, 1, "local.retention.ms=0");
        fixture.writeSegments(0, 3, 1, 50);
        fixture.waitUntilEvicted();
        TestBroker follower = new TestBroker(fixture, "follower", TieringFixture.TINY_CONFIG);

        for (long offset = 0; offset < 3; offset++) {
            ByteBuf batch = fixture.expectedBatches.getFirst().get(offset).copy();
            RecordBatches.assignPosition(batch, 0, offset, fixture.getLeaderEpoch(0) + 1);
            follower.appendBatch(0, batch);
            follower.closeSegment(0);
        }
        follower.commitLog(0);
        fixture.simulation.runFor(Duration.ofSeconds(10));

        assertThat(follower.logs.getFirst().getStartOffset()).isZero();
    }

    @Test
    void readsADamagedSegmentFromTheStoreAndEvictsIt() {
        TieringFixture fixture = new TieringFixture(8, 1);
        LocalLog log = fixture.leader.logs.getFirst();
        fixture.writeSegments(0, 4, 3, 100);
        fixture.waitUntilUploaded();
        fixture.leader.node.getDisk().corruptFile(log.getSegments().get(1).getPath(), 300);
        fixture.checkHistory(0, 1000);
        fixture.simulation.runUntil(() -> log.getStartOffset() == 6, SECOND);
    }
}
