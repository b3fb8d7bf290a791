package io.tierlog.storage.producer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.transaction.OpenTransaction;
import io.tierlog.common.transaction.ProducerIds;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The state of a {@link ProducerTable} at one offset. It shares the table's entries, so taking it costs no time in proportion
 * to the producers. Immutable; any thread may encode it.
 */
public final class ProducerSnapshot {
    private final BatchEntries entries;
    private final int entryCount;
    private final long endOffset;
    private final long highWatermark;
    private final SnapshotHeader header;
    private final List<OpenTransaction> openTransactions;

    ProducerSnapshot(
            BatchEntries entries,
            int entryCount,
            long endOffset,
            long highWatermark,
            SnapshotHeader header,
            List<OpenTransaction> openTransactions) {
        this.entries = entries;
        this.entryCount = entryCount;
        this.endOffset = endOffset;
        this.highWatermark = highWatermark;
        this.header = header;
        this.openTransactions = openTransactions;
    }

    /** Returns a snapshot whose {@link #encodeSnapshot} includes {@code transactions}. */
    public ProducerSnapshot withOpenTransactions(List<OpenTransaction> transactions) {
        return new ProducerSnapshot(entries, entryCount, endOffset, highWatermark, header, transactions);
    }

    /** Returns the number of entries that an encoding visits. */
    public int getEntryCount() {
        return entryCount;
    }

    /** Returns the input of {@link ProducerCodec#decodeSnapshot}, with at most the newest {@code maxBatchCount} batches. */
    public byte[] encodeSnapshot(int maxBatchCount) {
        ByteBuf output = Unpooled.buffer();
        writeTo(output, maxBatchCount);
        OpenTransaction.writeList(output, openTransactions);
        return ProducerCodec.SNAPSHOT_FORMAT.encode(ByteBufUtil.getBytes(output));
    }

    /** Writes the input of {@link ProducerCodec#readTable}. */
    public void writeTo(ByteBuf output) {
        writeTo(output, ProducerTable.MAX_BATCH_COUNT);
    }

    private void writeTo(ByteBuf output, int maxBatchCount) {
        int endEntry = entries.countEntriesBelow(endOffset, entryCount);
        int maxCount = Math.min(maxBatchCount, ProducerTable.MAX_BATCH_COUNT);
        RetainedEntries retained = RetainedEntries.select(entries, 0, endEntry, highWatermark, maxCount);
        int retainedCount = retained.entries().cardinality();
        // The oldest retained batch of these producers follows endOffset, but their sequences may start below it.
        int[] laterEntries = IntStream.range(endEntry, entryCount)
                .filter(entry -> entries.getPreviousEntry(entry) == BatchEntries.NO_ENTRY
                        && entries.getPrecedingCount(entry) > 0)
                .toArray();
        int placeholderCount = Math.min(laterEntries.length, maxCount - retainedCount);
        DroppedBatches dropped = header.dropped().mergeBounds(retained.dropped());
        for (int index = placeholderCount; index < laterEntries.length; index++) {
            dropped = dropped.mergeBounds(new DroppedBatches(
                    ProducerIds.getAllocatedId(entries.getProducerId(laterEntries[index])),
                    entries.getMaxTimestamp(laterEntries[index])));
        }
        ProducerCodec.writeTable(
                output,
                new SnapshotHeader(dropped, header.lastLogAppendTimeMs(), header.appendTimes()),
                placeholderCount + retainedCount,
                Stream.concat(
                        Arrays.stream(laterEntries, 0, placeholderCount).mapToObj(this::createPlaceholder),
                        retained.entries().stream().mapToObj(entries::getBatch)));
    }

    private BatchEntries.Batch createPlaceholder(int entry) {
        int firstSequence = (entries.getSequence(entry) - entries.getPrecedingCount(entry)) & Integer.MAX_VALUE;
        return new BatchEntries.Batch(
                entries.getProducerId(entry),
                entries.getEpoch(entry),
                firstSequence,
                0,
                0,
                BatchEntries.PLACEHOLDER_OFFSET,
                0);
    }
}
