package io.tierlog.tiering;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.tuple;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.Checksums;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.storage.batch.BatchValidator;
import io.tierlog.storage.batch.TimestampRange;
import io.tierlog.tiering.scrub.ScrubConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;

/** Fixed and open bugs of the scrubber, compaction and cold reads. */
class RemoteHistoryIssuesTest {
    @Test
    void reportsOrRepairsADamagedPage() {
        TieringFixture fixture = new TieringFixture(
                1, "events", 1, TieringFixture.createTinyConfig(new ScrubConfig(1 << 20, Duration.ofSeconds(5))));
        fixture.writeSegments(0, 6, 1, 100);
        fixture.waitUntilUploaded();
        fixture.simulation.runFor(Duration.ofMinutes(1));
        String key = fixture.getChain(0)
                .formatPageKey(fixture.getRemoteLog(0).pages().getFirst());
        SimulatedBucket bucket = fixture.store.getBucket();
        byte[] intactContent = bucket.findObject(key).clone();

        bucket.corruptObject(key, intactContent.length / 2);
        fixture.simulation.runFor(Duration.ofMinutes(2));

        boolean reported = fixture.leader.tiering.getStatus().damagedObjects().contains(key);
        assertThat(reported || Arrays.equals(bucket.findObject(key), intactContent))
                .as("reported or repaired")
                .isTrue();
    }

    @Test
    void compactsALargePartitionBetweenFrequentLeaderChanges() {
        assertThat(compactBetweenLeaderChanges(16_000, 80_000, 64 << 10)).isTrue();
    }

    @Test
    @ExpectedFailure("The rewriting of one object starts again with each leader")
    void compactsAnObjectWhoseReadOutlastsEveryLeader() {
        boolean isCompacted = compactBetweenLeaderChanges(1_000, 5_000, 256 << 20);

        assertPromise(() -> assertThat(isCompacted).isTrue());
    }

    /** Returns whether a pass completes in 10 minutes. One read of the partition takes about 20 s, and each leader lasts 10 s. */
    private static boolean compactBetweenLeaderChanges(int valueBytes, int bytesPerSecond, int segmentBytes) {
        TieringFixture fixture = new TieringFixture(
                1, 1, "cleanup.policy=compact", "min.cleanable.dirty.ratio=0", "segment.bytes=" + segmentBytes);
        int keyCount = 100;
        IntStream.range(0, keyCount).forEach(key -> writeKeyedSegment(fixture, key, valueBytes));
        fixture.simulation.runUntil(
                () -> fixture.getRemoteLog(0).getCompaction().cleanEndOffset() == keyCount);
        fixture.store.setDownloadBytesPerSecond(bytesPerSecond);

        writeKeyedSegment(fixture, 0, valueBytes);
        for (int change = 0; change < 60; change++) {
            fixture.simulation.runFor(Duration.ofSeconds(10));
            fixture.changeEpoch(false);
        }
        long cleanEndOffset = fixture.getRemoteLog(0).getCompaction().cleanEndOffset();

        fixture.simulation.runUntil(
                () -> fixture.getRemoteLog(0).getCompaction().cleanEndOffset() > keyCount);
        return cleanEndOffset > keyCount;
    }

    @Test
    void servesNoBatchWithASecondGzipMember() throws IOException {
        TieringFixture fixture = new TieringFixture(1, 1);
        ByteBuf plain = TestBatches.createBatch(fixture.random, Compression.NONE, 100, true, 1000, 1000);
        ByteBuf batch = Unpooled.buffer().writeBytes(plain, DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        int recordBytes = plain.readableBytes() / 2;
        while (plain.isReadable()) {
            try (OutputStream member = new GZIPOutputStream(new ByteBufOutputStream(batch))) {
                plain.readBytes(member, recordBytes);
            }
        }
        int attributesIndex = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
        batch.setInt(Records.SIZE_OFFSET, batch.readableBytes() - Records.LOG_OVERHEAD)
                .setShort(attributesIndex, CompressionType.GZIP.id);
        batch.setInt(
                DefaultRecordBatch.CRC_OFFSET,
                Checksums.computeCrc32c(batch.nioBuffer(attributesIndex, batch.readableBytes() - attributesIndex)));
        List<Tuple> expectedRecords =
                Utils.toList(MemoryRecords.readableRecords(batch.nioBuffer())
                                .records()
                                .iterator())
                        .stream()
                        .map(record -> tuple(record.offset(), record.timestamp(), record.value()))
                        .toList();
        assertThat(expectedRecords).hasSize(2);
        fixture.appendBatch(0, batch);
        fixture.leader.closeSegment(0);
        fixture.leader.commitLog(0);
        fixture.waitUntilUploaded();

        ByteBuf served = fixture.simulation.await(fixture.startRead(0, 0, 4096, "consumer"));
        assertThat(MemoryRecords.readableRecords(served.nioBuffer()).records())
                .extracting(Record::offset, Record::timestamp, Record::value)
                .containsExactlyElementsOf(expectedRecords);
        Throwable refusal = catchThrowable(() ->
                new BatchValidator().validateBatch(served, 4096, BatchValidator.CREATE_TIME, TimestampRange.UNLIMITED));
        served.release();

        assertThat(refusal).isNull();
    }

    private static void writeKeyedSegment(TieringFixture fixture, int key, int valueBytes) {
        byte[] value = new byte[valueBytes];
        fixture.random.nextBytes(value);
        fixture.appendBatch(
                0,
                Unpooled.copiedBuffer(MemoryRecords.withRecords(
                                Compression.NONE, new SimpleRecord(1000, new byte[] {(byte) key}, value))
                        .buffer()));
        fixture.leader.closeSegment(0);
        fixture.leader.commitLog(0);
    }
}
