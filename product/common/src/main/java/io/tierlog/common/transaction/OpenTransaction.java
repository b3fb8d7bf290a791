package io.tierlog.common.transaction;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import java.util.ArrayList;
import java.util.List;

/** A transaction that has batches from {@code firstOffset} on in one partition, and no marker yet. */
public record OpenTransaction(long producerId, short producerEpoch, long firstOffset) {
    public static final int ENCODED_BYTES = 2 * Long.BYTES + Short.BYTES;

    public static OpenTransaction readFrom(ByteBuf input) {
        return new OpenTransaction(input.readLong(), input.readShort(), input.readLong());
    }

    public static List<OpenTransaction> readList(ByteBuf input) throws CorruptDataException {
        List<OpenTransaction> transactions = new ArrayList<>();
        for (int count = Decoder.readCount(input, "openTransactionCount", ENCODED_BYTES); count > 0; count--) {
            transactions.add(readFrom(input));
        }
        return List.copyOf(transactions);
    }

    public static void writeList(ByteBuf output, List<OpenTransaction> transactions) {
        output.writeInt(transactions.size());
        transactions.forEach(transaction -> transaction.writeTo(output));
    }

    public void writeTo(ByteBuf output) {
        output.writeLong(producerId).writeShort(producerEpoch).writeLong(firstOffset);
    }
}
