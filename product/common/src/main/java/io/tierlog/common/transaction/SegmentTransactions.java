package io.tierlog.common.transaction;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The transactions of one segment that a {@code read_committed} reader needs. Each may have begun in an earlier segment.
 *
 * @param aborted those whose abort marker is in the segment, by marker offset
 * @param open those without a marker at the segment's end, by first offset
 * @param committed those that began in an earlier segment and have their commit marker in this one, by marker offset
 */
public record SegmentTransactions(
        List<AbortedTransaction> aborted, List<OpenTransaction> open, List<OpenTransaction> committed) {
    public static final SegmentTransactions NONE = new SegmentTransactions(List.of(), List.of(), List.of());

    private static final int ABORTED_BYTES = 3 * Long.BYTES;

    public static SegmentTransactions readFrom(ByteBuf input) throws CorruptDataException {
        List<AbortedTransaction> aborted = new ArrayList<>();
        for (int count = Decoder.readCount(input, "abortedTransactionCount", ABORTED_BYTES); count > 0; count--) {
            aborted.add(new AbortedTransaction(input.readLong(), input.readLong(), input.readLong()));
        }
        return new SegmentTransactions(
                List.copyOf(aborted), OpenTransaction.readList(input), OpenTransaction.readList(input));
    }

    public boolean isEmpty() {
        return aborted.isEmpty() && open.isEmpty() && committed.isEmpty();
    }

    /** Returns the transactions that are open at this segment's end and absent from {@code next}, so their markers lie between both. */
    public List<OpenTransaction> listEndedBefore(SegmentTransactions next) {
        Set<Long> continuedOffsets = Stream.concat(
                        next.aborted.stream().map(AbortedTransaction::firstOffset),
                        Stream.concat(next.open.stream(), next.committed.stream())
                                .map(OpenTransaction::firstOffset))
                .collect(Collectors.toSet());
        return open.stream()
                .filter(transaction -> !continuedOffsets.contains(transaction.firstOffset()))
                .toList();
    }

    /** Returns the first offset of the oldest open transaction, or the segment's {@code endOffset}. */
    public long findLastStableOffset(long endOffset) {
        return open.isEmpty() ? endOffset : open.getFirst().firstOffset();
    }

    /** Returns the lowest first offset of the aborted transactions, or the segment's {@code endOffset}. */
    public long findFirstAbortedOffset(long endOffset) {
        return aborted.stream().mapToLong(AbortedTransaction::firstOffset).min().orElse(endOffset);
    }

    /** Returns the number of bytes that {@link #writeTo} writes. */
    public int computeEncodedBytes() {
        return 3 * Integer.BYTES
                + aborted.size() * ABORTED_BYTES
                + (open.size() + committed.size()) * OpenTransaction.ENCODED_BYTES;
    }

    public void writeTo(ByteBuf output) {
        output.writeInt(aborted.size());
        for (AbortedTransaction transaction : aborted) {
            output.writeLong(transaction.producerId())
                    .writeLong(transaction.firstOffset())
                    .writeLong(transaction.markerOffset());
        }
        OpenTransaction.writeList(output, open);
        OpenTransaction.writeList(output, committed);
    }
}
