package io.tierlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The state of all logs of one shard at a WAL position. It is written only when the segment files hold every batch below
 * that position durably.
 *
 * @param logs by the id that WAL records use
 */
public record Checkpoint(long walPosition, long nextFileId, SortedMap<Integer, LogState> logs) {
    private static final BlobFormat FORMAT = new BlobFormat("checkpoint", 0x544C4350, 1);
    private static final String FILE_NAME = "checkpoint";

    public static Checkpoint readFile(Disk disk, Path walDirectory, Path logsDirectory) throws IOException {
        Path path = walDirectory.resolve(FILE_NAME);
        return Decoder.decodeBlob(FORMAT, disk.readFile(path), path, input -> readFrom(input, logsDirectory));
    }

    static Checkpoint readFrom(ByteBuf input, Path logsDirectory) throws CorruptDataException {
        Checkpoint checkpoint = new Checkpoint(input.readLong(), input.readLong(), new TreeMap<>());
        for (int count = Decoder.readCount(input, "logCount", Long.BYTES); count > 0; count--) {
            checkpoint.logs.put(input.readInt(), LogState.readFrom(input, logsDirectory));
        }
        return checkpoint;
    }

    /** Durably replaces the checkpoint file with the result of {@link #encodePayload}. */
    public static void writeFile(Disk disk, Path walDirectory, ByteBuf payload) throws IOException {
        disk.replaceFile(walDirectory.resolve(FILE_NAME), FORMAT.encode(ByteBufUtil.getBytes(payload)));
    }

    /** Copies the live state; called by the thread that owns the logs. */
    public ByteBuf encodePayload(int expectedBytes) {
        ByteBuf output = Unpooled.buffer(expectedBytes);
        output.writeLong(walPosition).writeLong(nextFileId).writeInt(logs.size());
        logs.forEach((logId, state) -> state.writeTo(output.writeInt(logId)));
        return output;
    }
}
