package io.tierlog.server.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.AbortedTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class AbortedRecordRemovalTest {
    private final ByteBuf batches = Unpooled.directBuffer();

    @Test
    void replacesOnlyTheDataBatchesOfAbortedTransactions() {
        appendTwoRecords(10, 1);
        appendTwoRecords(12, 1);
        appendTwoRecords(14, 2);
        batches.writeBytes(MemoryRecords.withEndTransactionMarker(
                        16, 0, 7, 1, (short) 0, new EndTransactionMarker(ControlRecordType.ABORT, 0))
                .buffer());
        appendTwoRecords(17, 1);

        ByteBuf result =
                AbortedRecordRemoval.replaceAbortedBatches(List.of(new AbortedTransaction(1, 12, 16)), batches);

        List<String> descriptions = new ArrayList<>();
        for (RecordBatch batch : MemoryRecords.readableRecords(ByteBuffer.wrap(ByteBufUtil.getBytes(result)))
                .batches()) {
            batch.ensureValid();
            assertThat(batch.isTransactional()).isTrue();
            assertThat(batch.partitionLeaderEpoch()).isEqualTo(7);
            batch.forEach(logRecord -> descriptions.add("base=%d offset=%d producer=%d hasKey=%b"
                    .formatted(batch.baseOffset(), logRecord.offset(), batch.producerId(), logRecord.hasKey())));
        }
        assertThat(descriptions)
                .containsExactly(
                        "base=10 offset=10 producer=1 hasKey=true",
                        "base=10 offset=11 producer=1 hasKey=true",
                        "base=12 offset=13 producer=1 hasKey=false",
                        "base=14 offset=14 producer=2 hasKey=true",
                        "base=14 offset=15 producer=2 hasKey=true",
                        "base=16 offset=16 producer=1 hasKey=true",
                        "base=17 offset=17 producer=1 hasKey=true",
                        "base=17 offset=18 producer=1 hasKey=true");
        result.release();
        assertThat(batches.refCnt()).isZero();
    }

    @Test
    void endsAfterTheLastReplacementAndKeepsTheReservedBuffer() {
        for (int batchIndex = 0; batchIndex <= AbortedRecordRemoval.MAX_REPLACEMENT_COUNT; batchIndex++) {
            appendTwoRecords(2L * batchIndex, 1);
        }

        ByteBuf result =
                AbortedRecordRemoval.replaceAbortedBatches(List.of(new AbortedTransaction(1, 0, 10_000)), batches);

        assertThat(RecordBatches.findEndOffset(result)).isEqualTo(2L * AbortedRecordRemoval.MAX_REPLACEMENT_COUNT);
        assertThat(result.isDirect()).isTrue();
        assertThat(result.nioBufferCount()).isLessThanOrEqualTo(1024);
        assertThat(batches.refCnt()).isPositive();
        result.release();
        assertThat(batches.refCnt()).isZero();
    }

    private void appendTwoRecords(long baseOffset, long producerId) {
        SimpleRecord logRecord = new SimpleRecord(new byte[4], new byte[1]);
        batches.writeBytes(MemoryRecords.withTransactionalRecords(
                        baseOffset, Compression.gzip().build(), producerId, (short) 0, 0, 7, logRecord, logRecord)
                .buffer());
    }
}
