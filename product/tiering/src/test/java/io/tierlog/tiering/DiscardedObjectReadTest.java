package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.storage.TimestampMatch;
import java.time.Duration;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** A chain whose second object, which has the highest timestamp and is listed in a page, has been given up. */
class DiscardedObjectReadTest {
    private static final int SEGMENT_COUNT = 10;

    private final TieringFixture fixture = new TieringFixture(1, 1, "min.cleanable.dirty.ratio=0");

    @Test
    void searchesByTimeAcrossTheGap() {
        writeSegmentsAndDiscardOne();
        PartitionTiering tiering = fixture.leader.tieredLogs.getFirst();

        assertThat(fixture.simulation.await(tiering.getRemoteReader().findTimestamp(1001, 0, SEGMENT_COUNT)))
                .map(TimestampMatch::offset)
                .hasValue(2L);
        assertThat(fixture.simulation.await(tiering.getRemoteReader().findMaxTimestamp(SEGMENT_COUNT)))
                .map(TimestampMatch::offset)
                .hasValue(SEGMENT_COUNT - 1L);
    }

    @Test
    void compactsAcrossTheGap() {
        writeSegmentsAndDiscardOne();
        fixture.alterSettings("cleanup.policy=compact");
        fixture.simulation.runUntil(
                () -> fixture.getRemoteLog(0).getCompaction().cleanEndOffset() == SEGMENT_COUNT, Duration.ofMinutes(5));

        assertThat(fixture.listEntries(0).getFirst()).matches(RemoteSegment::isCompacted);
        assertThat(fixture.listEntries(0).getFirst().endOffset()).isOne();
    }

    private void writeSegmentsAndDiscardOne() {
        for (int offset = 0; offset < SEGMENT_COUNT; offset++) {
            SimpleRecord record = new SimpleRecord(offset == 1 ? 9000 : 1000 + offset, new byte[1], new byte[1]);
            fixture.appendBatch(
                    0,
                    Unpooled.copiedBuffer(
                            MemoryRecords.withRecords(Compression.NONE, record).buffer()));
            fixture.leader.closeSegment(0);
            fixture.leader.commitLog(0);
        }
        fixture.waitUntilUploaded();
        assertThat(fixture.getChain(0).findPage(1)).isNotNull();
        fixture.discardObject(0, 1);
    }
}
