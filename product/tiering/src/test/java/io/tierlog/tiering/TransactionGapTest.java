package io.tierlog.tiering;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.common.transaction.TransactionMarkers;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.tiering.read.ColdReadRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery can attach objects above a lost segment, which they were written without knowledge of. */
class TransactionGapTest {
    private final TieringFixture fixture = new TieringFixture(1, 1);

    @Test
    void abortsATransactionWhoseMarkerIsInAGapAndKeepsTheOutcomesOfOthers() {
        LongStream.rangeClosed(1, 5).forEach(producerId -> appendTransaction(producerId, 0));
        closeSegment();
        appendMarker(1, false);
        closeSegment();
        appendTransaction(1, 1);
        appendMarker(1, true);
        appendMarker(2, true);
        appendMarker(3, false);
        closeSegment();
        appendMarker(4, true);
        appendMarker(5, false);
        closeSegment();
        List<RemoteSegment> entries = fixture.listEntries(0);
        RemoteLog remoteLog = RemoteLog.EMPTY.withChanges(log -> {
            log.endOffset = 12;
            log.segments = List.of(entries.get(0), entries.get(2), entries.get(3));
            log.epochs = fixture.getRemoteLog(0).epochs();
            log.gaps = List.of(new OffsetRange(5, 6));
        });
        PartitionTiering tiering = fixture.leader.tieredLogs.getFirst();
        fixture.leader.runOnShard(
                () -> tiering.updateMetadata(fixture.controller.image.getTopic(fixture.topicId), remoteLog));

        assertThat(readAbortedTransactions(tiering, 0))
                .extracting(AbortedTransaction::producerId)
                .containsExactly(1L, 3L, 5L);
        assertThat(readAbortedTransactions(tiering, 6))
                .extracting(AbortedTransaction::producerId)
                .containsExactly(3L, 5L);
        // A repeated read does not report the lost marker again.
        readAbortedTransactions(tiering, 0);
        assertThat(fixture.leader.getMetric("transaction_outcomes_lost_total")).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheOutcomeOfATransactionWhoseMarkerIsInADiscardedObject(boolean committed) {
        appendTransaction(1, 0);
        closeSegment();
        appendMarker(1, committed);
        closeSegment();
        fixture.appendRecord(0, 1);
        closeSegment();
        fixture.discardObject(0, 1);

        assertThat(readAbortedTransactions(fixture.leader.tieredLogs.getFirst(), 0))
                .hasSize(committed ? 0 : 1);
    }

    @Test
    void changesNoOutcomeAtTheUploadAfterADiscardedObject() {
        discardNewestObjectWithMarkers();
        PartitionTiering tiering = fixture.leader.tieredLogs.getFirst();
        var earlyRead = tiering.getRemoteReader().readBatches(new ColdReadRequest(0, 4, 4096, true, "reader"));
        fixture.simulation.runFor(Duration.ofSeconds(5));
        fixture.appendRecord(0, 1);
        closeSegment();

        var earlyResult = fixture.simulation.await(earlyRead);
        earlyResult.discardBatches();
        assertThat(earlyResult.getAbortedTransactions()).isEqualTo(readAbortedTransactions(tiering, 0));
    }

    @Test
    @ExpectedFailure(
            "After the newest object with an abort marker is discarded, read_committed waits for the next upload")
    void servesATransactionBeforeADiscardedNewestObjectWithoutAFurtherUpload() {
        discardNewestObjectWithMarkers();

        var read = fixture.leader
                .tieredLogs
                .getFirst()
                .getRemoteReader()
                .readBatches(new ColdReadRequest(0, 4, 4096, true, "reader"));
        fixture.simulation.runFor(Duration.ofMinutes(1));

        assertPromise(() -> assertThat(read).isCompleted());
        read.join().discardBatches();
    }

    private void discardNewestObjectWithMarkers() {
        appendTransaction(1, 0);
        closeSegment();
        appendMarker(1, true);
        appendTransaction(2, 0);
        appendMarker(2, false);
        closeSegment();
        fixture.discardObject(0, 1);
    }

    private List<AbortedTransaction> readAbortedTransactions(PartitionTiering tiering, long offset) {
        var result = fixture.simulation.await(tiering.getRemoteReader()
                .readBatches(new ColdReadRequest(offset, fixture.getRemoteLog(0).endOffset(), 4096, true, "reader")));
        result.discardBatches();
        return result.getAbortedTransactions();
    }

    private void appendTransaction(long producerId, int sequence) {
        fixture.appendBatch(
                0,
                Unpooled.copiedBuffer(MemoryRecords.withTransactionalRecords(
                                Compression.NONE, producerId, (short) 0, sequence, new SimpleRecord(1000, new byte[1]))
                        .buffer()));
    }

    private void appendMarker(long producerId, boolean committed) {
        fixture.appendBatch(0, TransactionMarkers.createMarker(producerId, (short) 0, committed, 0, 1000));
    }

    private void closeSegment() {
        fixture.leader.closeSegment(0);
        fixture.leader.commitLog(0);
        fixture.waitUntilUploaded();
    }
}
