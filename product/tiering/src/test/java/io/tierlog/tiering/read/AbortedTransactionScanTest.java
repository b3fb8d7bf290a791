package io.tierlog.tiering.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.common.transaction.TransactionMarkers;
import io.tierlog.storage.producer.TransactionIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class AbortedTransactionScanTest {
    private static final int BATCH_COUNT = 200;

    private final Random random = new Random(1);
    private final List<ByteBuf> batches = new ArrayList<>();

    @Test
    void findsTheAbortedRecordsOfTheIndex() {
        TransactionIndex index = new TransactionIndex(() -> BATCH_COUNT);
        for (int offset = 0; offset < BATCH_COUNT; offset++) {
            ByteBuf batch = createBatch(random.nextInt(4));
            RecordBatches.assignPosition(batch, 0, offset, 0);
            index.addBatch(batch, 0, 0);
            batches.add(batch);
        }
        assertThat(index.listAbortedTransactions(new OffsetRange(0, BATCH_COUNT)))
                .isNotEmpty();

        for (long startOffset = 0; startOffset < BATCH_COUNT - 30; startOffset++) {
            OffsetRange range = new OffsetRange(startOffset, startOffset + random.nextInt(1, 10));
            long markerEndOffset = startOffset + random.nextInt(10, 30);
            List<AbortedTransaction> scanned = new AbortedTransactionScan(
                            range,
                            markerEndOffset,
                            offset -> CompletableFuture.completedFuture(
                                    batches.get((int) offset).retain()))
                    .findTransactions()
                    .join();

            List<AbortedTransaction> expected = index.listAbortedTransactions(range).stream()
                    .filter(transaction -> transaction.markerOffset() < markerEndOffset)
                    .toList();
            assertThat(listAbortedOffsets(scanned, range)).isEqualTo(listAbortedOffsets(expected, range));
        }
    }

    private ByteBuf createBatch(long producerId) {
        return random.nextInt(3) == 0
                ? TransactionMarkers.createMarker(producerId, (short) 0, random.nextBoolean(), 0, 0)
                : Unpooled.wrappedBuffer(MemoryRecords.withTransactionalRecords(
                                Compression.NONE, producerId, (short) 0, 0, new SimpleRecord(0, new byte[1]))
                        .buffer());
    }

    private List<Long> listAbortedOffsets(List<AbortedTransaction> transactions, OffsetRange range) {
        return LongStream.range(range.startOffset(), range.endOffset())
                .filter(offset -> transactions.stream()
                        .anyMatch(transaction ->
                                transaction.producerId() == RecordBatches.getProducerId(batches.get((int) offset), 0)
                                        && transaction.firstOffset() <= offset
                                        && offset < transaction.markerOffset()))
                .boxed()
                .toList();
    }
}
