package io.tierlog.server.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.common.PartitionId;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.metadata.MetadataImage;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class AbortedTransactionOrderTest {
    @Test
    void listsAbortedTransactionsInTheOrderOfTheirFirstBatch() {
        ByteBuf batches = Unpooled.buffer();
        long offset = 10;
        for (long producerId : List.of(2L, 1L, 2L)) {
            batches.writeBytes(MemoryRecords.withTransactionalRecords(
                            offset++, Compression.NONE, producerId, (short) 0, 0, 0, new SimpleRecord(new byte[1]))
                    .buffer());
        }
        // All three began before the fetch offset, and the response has no batch of producer 3.
        var transactions = List.of(
                new AbortedTransaction(3, 0, 20), new AbortedTransaction(1, 1, 21), new AbortedTransaction(2, 2, 22));
        FetchResponseBuilder builder = new FetchResponseBuilder((short) 11, true, false);

        builder.addRead(
                new FetchResponseBuilder.TopicKey("events", Uuid.ONE_UUID),
                new ReadSession.PartitionRead(
                        new PartitionId(new UUID(1, 1), 0), Errors.NONE, 30, 0, batches, null, -1, 30, transactions),
                MetadataImage.EMPTY);

        assertThat(builder.buildResponse(0)
                        .responses()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .abortedTransactions())
                .extracting(transaction -> transaction.producerId())
                .containsExactly(2L, 1L);
    }
}
