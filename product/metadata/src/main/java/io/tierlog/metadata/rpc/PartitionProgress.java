package io.tierlog.metadata.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.IdCodec;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/**
 * How far one leader has committed and stored its log.
 *
 * @param committedEnd the leader's epoch and its high watermark
 * @param storedEnd the end of the records in the bucket, with the epoch of the last one
 * @param requiresRecord whether the metadata log must get both, because the bucket alone does not prove these commits
 */
public record PartitionProgress(
        PartitionId partitionId, LogPosition committedEnd, LogPosition storedEnd, boolean requiresRecord) {
    private static final int ENTRY_BYTES = 45;

    /** The encoding is binary, because one thread of the controller decodes the entries of all active partitions every second. */
    public static byte[] encodeEntries(List<PartitionProgress> entries) {
        ByteBuf output = Unpooled.buffer(ENTRY_BYTES * entries.size());
        for (PartitionProgress entry : entries) {
            IdCodec.writePartitionId(output, entry.partitionId());
            output.writeInt(entry.committedEnd().epoch())
                    .writeLong(entry.committedEnd().endOffset())
                    .writeInt(entry.storedEnd().epoch())
                    .writeLong(entry.storedEnd().endOffset())
                    .writeBoolean(entry.requiresRecord());
        }
        return ByteBufUtil.getBytes(output);
    }

    /** Throws {@link RequestException} if {@code encoded} ends inside an entry. */
    public static List<PartitionProgress> decodeEntries(byte[] encoded) {
        if (encoded.length % ENTRY_BYTES != 0) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "A progress report has sizeBytes=%d, which is no multiple of %d"
                            .formatted(encoded.length, ENTRY_BYTES));
        }
        ByteBuf input = Unpooled.wrappedBuffer(encoded);
        List<PartitionProgress> entries = new ArrayList<>(encoded.length / ENTRY_BYTES);
        while (input.isReadable()) {
            entries.add(new PartitionProgress(
                    IdCodec.readPartitionId(input),
                    new LogPosition(input.readInt(), input.readLong()),
                    new LogPosition(input.readInt(), input.readLong()),
                    input.readBoolean()));
        }
        return entries;
    }
}
