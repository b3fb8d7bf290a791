package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.tiering.scrub.ScrubConfig;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;

/** A manifest page that lists local segments is neither cached nor readable. */
class UnreadablePageTest {
    private static final long CAPACITY_BYTES = 4 << 20;
    private static final int VALUE_BYTES = 4000;

    @Test
    void acceptsWritesToAnotherPartitionDespiteADamagedPage() {
        var fixture = new TieringFixture(
                1,
                "events",
                2,
                TieringFixture.createTieringConfig(
                        TestBroker.DIRECTORY, OptionalLong.of(CAPACITY_BYTES), ScrubConfig.DISABLED));
        fixture.writeSegments(0, 10, 2, 300);
        fixture.waitUntilUploaded();
        fixture.store
                .getBucket()
                .corruptObject(
                        fixture.getChain(0)
                                .formatPageKey(fixture.getRemoteLog(0).pages().getFirst()),
                        30);
        fixture.changeEpoch(true);

        for (long writtenBytes = 0;
                writtenBytes < 2 * CAPACITY_BYTES && acceptsWrite(fixture, 0);
                writtenBytes += 10 * VALUE_BYTES) {
            fixture.writeSegments(0, 1, 10, VALUE_BYTES);
            fixture.simulation.runFor(Duration.ofSeconds(1));
        }
        fixture.simulation.runFor(Duration.ofSeconds(30));

        assertThat(fixture.getRemoteLog(0).endOffset())
                .isEqualTo(fixture.leader.logs.getFirst().getEndOffset());
        assertThat(acceptsWrite(fixture, 1))
                .as("partition 1 accepts a write at logBytes=%d", fixture.leader.storage.getLogBytes())
                .isTrue();
    }

    @Test
    void findsTheTimestampOfALocalRecordDuringAStoreOutage() {
        assertThat(searchDuringOutage(false)).isCompletedWithValue(true);
    }

    @Test
    void findsTheTimestampOfALocalRecordAfterARestartDuringAStoreOutage() {
        assertThat(searchDuringOutage(true)).isCompletedWithValue(true);
    }

    /** Returns whether a search finds the first local record, whose page also lists evicted segments. */
    private static CompletableFuture<Boolean> searchDuringOutage(boolean restartsBroker) {
        var fixture = new TieringFixture(1, 1, "local.retention.bytes=" + 8 * VALUE_BYTES);
        for (long offset = 0; offset < 10; offset++) {
            fixture.appendBatch(
                    0, TestBatches.createBatch(fixture.random, Compression.NONE, VALUE_BYTES, false, 1000 + offset));
            fixture.leader.closeSegment(0);
            fixture.leader.commitLog(0);
            fixture.waitUntilUploaded();
        }
        fixture.simulation.runFor(Duration.ofSeconds(30));
        fixture.store.setOutage(true);
        fixture.changeEpoch(restartsBroker);
        long localStartOffset = fixture.leader.logs.getFirst().getStartOffset();
        assertThat(fixture.getRemoteLog(0).pages())
                .as("pages around localStartOffset=%d", localStartOffset)
                .anyMatch(page -> page.startOffset() < localStartOffset && localStartOffset < page.endOffset());

        var lookup = fixture.leader.tieredLogs.getFirst().findTimestamp(1000 + localStartOffset, 0, 10);
        fixture.simulation.runFor(Duration.ofSeconds(30));

        return lookup.thenApply(match -> match.orElseThrow().offset() == localStartOffset);
    }

    private static boolean acceptsWrite(TieringFixture fixture, int partition) {
        return fixture.leader
                        .tieredLogs
                        .get(partition)
                        .getWriteDelayMs(fixture.leader.shard.getDiskPressure(), VALUE_BYTES)
                != PartitionTiering.REFUSE_WRITE;
    }
}
