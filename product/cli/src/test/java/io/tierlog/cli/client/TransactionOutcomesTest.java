package io.tierlog.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class TransactionOutcomesTest {
    private final TransactionOutcomes outcomes = new TransactionOutcomes();

    @Test
    void matchesEachBatchWithTheNextMarkerOfItsProducer() {
        List<RecordBatch> batches = List.of(createBatch(0, 7), createBatch(1, 8), createBatch(3, 7));
        List.of(
                        batches.get(0),
                        batches.get(1),
                        createMarker(2, 7, ControlRecordType.ABORT),
                        batches.get(2),
                        createMarker(4, 7, ControlRecordType.COMMIT))
                .forEach(outcomes::addBatch);

        assertThat(batches)
                .map(outcomes::findMarker)
                .containsExactly(ControlRecordType.ABORT, null, ControlRecordType.COMMIT);
    }

    @Test
    void ignoresAMarkerAfterAHole() {
        RecordBatch batch = createBatch(0, 7);
        outcomes.addBatch(batch);
        outcomes.addBatch(createMarker(3, 7, ControlRecordType.ABORT));

        assertThat(outcomes.findMarker(batch)).isNull();
    }

    private static RecordBatch createBatch(long offset, long producerId) {
        return MemoryRecords.withTransactionalRecords(
                        offset, Compression.NONE, producerId, (short) 0, 0, 1, new SimpleRecord(new byte[1]))
                .firstBatch();
    }

    private static RecordBatch createMarker(long offset, long producerId, ControlRecordType type) {
        return MemoryRecords.withEndTransactionMarker(
                        offset, 0, 1, producerId, (short) 0, new EndTransactionMarker(type, 0))
                .firstBatch();
    }
}
