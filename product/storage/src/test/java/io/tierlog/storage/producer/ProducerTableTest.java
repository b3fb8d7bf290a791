package io.tierlog.storage.producer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.storage.AppendedBatch;
import io.tierlog.storage.TestBatches;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
    private static final long EXPIRATION_MS = 1000;
    private static final int MAX_PRODUCERS = 3;

    private ProducerTable table = new ProducerTable();
    private long endOffset;
    private long highWatermark;
    private long clusterTimeMs;

    @Test
    void refusesASecondBatchUntilTheFirstHasArrived() {
        assertRefused(7, 0, 1, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        appendBatch(7, 0, 0, 1);
        assertThat(checkSequence(7, 0, 1, 1)).isNull();
        assertRefused(7, 0, 2, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void answersRetriesOfTheLastFiveBatches() {
        for (int sequence = 0; sequence < 20; sequence++) {
            appendBatch(7, 0, sequence, 1);
            highWatermark = endOffset;
        }
        assertThat(checkSequence(7, 0, 15, 1)).isEqualTo(new AppendedBatch(15, 16, 0));
        assertRefused(7, 0, 21, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void reportsRetryOfDroppedBatchAsDuplicateOnlyIfItIsCommitted() throws IOException {
        for (int sequence = 0; sequence < 40; sequence++) {
            appendBatch(7, 0, sequence, 1);
        }
        assertThat(checkSequence(7, 0, 0, 1)).isEqualTo(new AppendedBatch(0, 1, 0));
        table = ProducerTable.decodeSnapshot(table.encodeSnapshot(endOffset, 20));
        assertRefused(7, 0, 0, Errors.DUPLICATE_SEQUENCE_NUMBER);
        assertRefused(7, 0, 14, Errors.DUPLICATE_SEQUENCE_NUMBER);
        assertThat(checkSequence(7, 0, 20, 1)).isEqualTo(new AppendedBatch(20, 21, 0));
        assertThatThrownBy(() -> checkSequence(7, 0, 14, 30)).hasMessageContaining("expected 40");
        assertRefused(7, 0, Integer.MAX_VALUE, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertRefused(7, 1, 14, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void restartsSequencesInANewEpochAndRollsTheEpochBack() {
        appendBatch(7, 0, 0, 1);
        assertRefused(7, 1, 1, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        appendBatch(7, 1, 0, 1);
        assertRefused(7, 0, 1, Errors.INVALID_PRODUCER_EPOCH);
        table.truncateAt(1);
        assertThat(checkSequence(7, 0, 1, 1)).isNull();
    }

    @Test
    void wrapsSequenceNumbers() {
        appendBatch(7, 0, Integer.MAX_VALUE, 1);
        assertThat(checkSequence(7, 0, 0, 1)).isNull();
        appendBatch(8, 0, Integer.MAX_VALUE - 1, 4);
        assertThat(checkSequence(8, 0, 2, 1)).isNull();
        assertThat(checkSequence(8, 0, Integer.MAX_VALUE - 1, 4)).isEqualTo(new AppendedBatch(1, 5, 0));
    }

    @Test
    void expiresOnlyCommittedIdleProducersFromTheFirstKnownTime() {
        clusterTimeMs = ProducerTable.UNKNOWN_TIME;
        appendBatch(7, 0, 0, 1);
        appendBatch(8, 0, 0, 1);
        table.expireProducers(5000, EXPIRATION_MS, 1);
        table.expireProducers(5999, EXPIRATION_MS, 1);
        assertThat(checkSequence(7, 0, 1, 1)).isNull();
        table.expireProducers(6000, EXPIRATION_MS, 1);
        assertRefused(7, 0, 1, Errors.UNKNOWN_PRODUCER_ID);
        assertThat(checkSequence(7, 1, 0, 1)).isNull();
        assertThat(checkSequence(8, 0, 1, 1)).isNull();
        assertRefused(9, 0, 1, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void expiresTheLongestIdleProducerAtTheLimit() throws IOException {
        appendBatch(1, 0, 0, 1);
        appendBatch(2, 0, 0, 1);
        appendBatch(3, 0, 0, 1);
        appendBatch(1, 0, 1, 1);
        appendBatch(4, 0, 0, 1);
        table = ProducerTable.decodeSnapshot(table.encodeSnapshot(endOffset, 0));
        assertRefused(2, 0, 1, Errors.UNKNOWN_PRODUCER_ID);
        assertThat(checkSequence(1, 0, 2, 1)).isNull();
    }

    @Test
    void snapshotAtAnyOffsetAndTheLaterBatchesGiveTheCurrentState() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        List<ByteBuf> batches = new ArrayList<>();
        int[] sequences = new int[MAX_PRODUCERS];
        for (int index = 0; index < 100; index++) {
            int producerId = Math.min(random.nextInt(20), MAX_PRODUCERS - 1);
            batches.add(appendBatch(producerId, 0, sequences[producerId]++, 1));
            highWatermark = Math.max(0, endOffset - 10);
        }
        for (int offset = 0; offset <= batches.size(); offset++) {
            ProducerTable rebuilt = ProducerTable.decodeSnapshot(table.encodeSnapshot(offset, highWatermark));
            for (ByteBuf batch : batches.subList(offset, batches.size())) {
                rebuilt.addBatch(batch, 0, offset, clusterTimeMs, MAX_PRODUCERS);
            }
            assertThat(rebuilt.encodeSnapshot(endOffset, endOffset))
                    .isEqualTo(table.encodeSnapshot(endOffset, endOffset));
        }
    }

    private ByteBuf appendBatch(long producerId, int epoch, int sequence, int recordCount) {
        ByteBuf batch = TestBatches.createProducerBatch(producerId, epoch, sequence, recordCount);
        RecordBatches.assignPosition(batch, 0, endOffset, 0);
        table.addBatch(batch, 0, highWatermark, clusterTimeMs, MAX_PRODUCERS);
        endOffset += recordCount;
        return batch;
    }

    private AppendedBatch checkSequence(long producerId, int epoch, int sequence, int recordCount) {
        return table.checkSequence(TestBatches.createProducerBatch(producerId, epoch, sequence, recordCount), 0);
    }

    private void assertRefused(long producerId, int epoch, int sequence, Errors expectedError) {
        assertThatExceptionOfType(RequestException.class)
                .isThrownBy(() -> checkSequence(producerId, epoch, sequence, 1))
                .extracting(RequestException::getError)
                .isEqualTo(expectedError);
    }
}
