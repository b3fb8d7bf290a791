package io.tierlog.storage.producer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.storage.AppendedBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.io.IOException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The idempotent producers of one partition, longest idle first. It keeps each producer's uncommitted batches and last
 * five committed ones, so a truncation needs no disk read. Owned by the shard's event loop.
 */
public final class ProducerTable {
    /** The cluster time before the broker has learned it. */
    public static final long UNKNOWN_TIME = Long.MIN_VALUE;

    private static final BlobFormat SNAPSHOT_FORMAT = new BlobFormat("producer snapshot", 0x544C5053, 1);

    private final Long2ObjectLinkedOpenHashMap<ProducerHistory> producers = new Long2ObjectLinkedOpenHashMap<>(0);
    private long highestExpiredId = RecordBatches.NO_PRODUCER_ID;
    private boolean hasUnknownTimes;

    /** Decodes the result of {@link #encodeSnapshot}; an empty array means no producers. */
    public static ProducerTable decodeSnapshot(byte[] snapshot) throws IOException {
        return snapshot.length == 0
                ? new ProducerTable()
                : Decoder.decodeBlob(SNAPSHOT_FORMAT, snapshot, "of a log reset", ProducerTable::readFrom);
    }

    public static ProducerTable readFrom(ByteBuf input) throws CorruptDataException {
        ProducerTable table = new ProducerTable();
        table.highestExpiredId = input.readLong();
        for (int count = Decoder.readCount(input, "producerCount", Long.BYTES); count > 0; count--) {
            table.producers.put(input.readLong(), ProducerHistory.readFrom(input));
        }
        table.hasUnknownTimes = true;
        return table;
    }

    /**
     * Encodes the retained batches below {@code offset}. That omits only batches that five committed batches of the same
     * producer follow, whose retries get no offset; appending the log from {@code offset} on gives the current state.
     */
    public byte[] encodeSnapshot(long offset, long highWatermark) {
        ByteBuf output = Unpooled.buffer();
        writeTo(output, offset, highWatermark);
        return SNAPSHOT_FORMAT.encode(ByteBufUtil.getBytes(output));
    }

    public void writeTo(ByteBuf output, long endOffset, long highWatermark) {
        int countIndex = output.writeLong(highestExpiredId).writerIndex();
        output.writeInt(0);
        int count = 0;
        for (Long2ObjectMap.Entry<ProducerHistory> entry : producers.long2ObjectEntrySet()) {
            if (entry.getValue().getFirstOffset() < endOffset) {
                entry.getValue().writeTo(output.writeLong(entry.getLongKey()), endOffset, highWatermark);
                count++;
            }
        }
        output.setInt(countIndex, count);
    }

    /** See {@link LocalLog#checkSequence}. */
    public @Nullable AppendedBatch checkSequence(ByteBuf batch, int index) {
        long producerId = RecordBatches.getProducerId(batch, index);
        if (producerId < 0) {
            return null;
        }
        ProducerHistory history = producers.get(producerId);
        short epoch = RecordBatches.getProducerEpoch(batch, index);
        if (history != null && epoch < history.getEpoch()) {
            throw new RequestException(
                    Errors.INVALID_PRODUCER_EPOCH,
                    "producerId=%d sent producerEpoch=%d, below its current epoch of %d"
                            .formatted(producerId, epoch, history.getEpoch()));
        }
        int sequence = RecordBatches.getBaseSequence(batch, index);
        int expectedSequence = history == null || epoch > history.getEpoch() ? 0 : history.getNextSequence();
        if (sequence == expectedSequence) {
            return null;
        }
        AppendedBatch original = history == null ? null : history.findOriginal(batch, index);
        if (original != null) {
            return original;
        }
        if (history != null && history.isDroppedBatch(batch, index)) {
            // A client sends later batches to a new leader while this one still waits on the old leader's connection.
            // It takes this error as a success without an offset, but would retry OUT_OF_ORDER_SEQUENCE_NUMBER forever.
            throw new RequestException(
                    Errors.DUPLICATE_SEQUENCE_NUMBER,
                    "producerId=%d with producerEpoch=%d sent sequence=%d again; it is committed, and the next is %d"
                            .formatted(producerId, epoch, sequence, expectedSequence));
        }
        boolean mayHaveExpired = history == null && producerId <= highestExpiredId;
        throw new RequestException(
                mayHaveExpired ? Errors.UNKNOWN_PRODUCER_ID : Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
                "producerId=%d with producerEpoch=%d sent sequence=%d, expected %d%s"
                        .formatted(
                                producerId,
                                epoch,
                                sequence,
                                expectedSequence,
                                mayHaveExpired ? "; its state may have expired" : ""));
    }

    /** Records a batch with its final offsets. Above {@code maxProducers}, the longest idle producer expires. */
    public void addBatch(ByteBuf batch, int index, long highWatermark, long clusterTimeMs, int maxProducers) {
        long producerId = RecordBatches.getProducerId(batch, index);
        if (producerId < 0) {
            return;
        }
        ProducerHistory history = producers.getAndMoveToLast(producerId);
        if (history == null) {
            while (producers.size() >= maxProducers) {
                expireFirstProducer();
            }
            history = new ProducerHistory();
            producers.put(producerId, history);
        }
        history.addBatch(batch, index, highWatermark);
        history.lastAppendTimeMs = clusterTimeMs;
        hasUnknownTimes |= clusterTimeMs == UNKNOWN_TIME;
    }

    /** Forgets the batches from {@code endOffset} on. */
    public void truncateAt(long endOffset) {
        producers.values().removeIf(history -> history.truncateAt(endOffset));
    }

    /** Removes the producers that have been idle for {@code expirationMs} and have no uncommitted batch. */
    public void expireProducers(long clusterTimeMs, long expirationMs, long highWatermark) {
        if (hasUnknownTimes) {
            hasUnknownTimes = false;
            for (ProducerHistory history : producers.values()) {
                if (history.lastAppendTimeMs == UNKNOWN_TIME) {
                    history.lastAppendTimeMs = clusterTimeMs;
                }
            }
        }
        int previousCount = producers.size();
        while (!producers.isEmpty()) {
            ProducerHistory first = producers.get(producers.firstLongKey());
            if (clusterTimeMs - first.lastAppendTimeMs < expirationMs || first.getLastOffset() >= highWatermark) {
                break;
            }
            expireFirstProducer();
        }
        if (producers.size() < previousCount / 2) {
            producers.trim();
        }
    }

    private void expireFirstProducer() {
        highestExpiredId = Math.max(highestExpiredId, producers.firstLongKey());
        producers.removeFirst();
    }
}
