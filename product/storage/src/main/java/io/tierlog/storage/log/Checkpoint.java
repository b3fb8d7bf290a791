package io.tierlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.io.Disk;
import io.tierlog.storage.producer.ProducerSnapshot;
import io.tierlog.storage.segment.BlockIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The state of all logs of one shard at a WAL position. It is written only when the segment files hold every batch below
 * that position durably.
 *
 * @param logs by the id that WAL records use
 * @param hasPlainFiles whether release 0.1.0 wrote it, so that the segments that its WAL creates have plain files
 */
public record Checkpoint(long walPosition, long nextFileId, SortedMap<Integer, LogState> logs, boolean hasPlainFiles) {
    private static final BlobFormat FORMAT = new BlobFormat("checkpoint", 0x544C4350, 3);

    private static final String FILE_NAME = "checkpoint";

    public Checkpoint(long walPosition, long nextFileId, SortedMap<Integer, LogState> logs) {
        this(walPosition, nextFileId, logs, false);
    }

    public static Checkpoint readFile(Disk disk, Path walDirectory, Path logsDirectory) throws IOException {
        Path path = walDirectory.resolve(FILE_NAME);
        BlobFormat.Blob blob = FORMAT.decode(disk.readFile(path), path);
        return Decoder.decodeAll(
                FORMAT.name(),
                Unpooled.wrappedBuffer(blob.payload()),
                input -> readFrom(input, blob.version(), logsDirectory));
    }

    /** The producer state has the same {@code version}. The block indexes of the open segments follow the logs. */
    static Checkpoint readFrom(ByteBuf input, int version, Path logsDirectory) throws CorruptDataException {
        Checkpoint checkpoint = new Checkpoint(input.readLong(), input.readLong(), new TreeMap<>(), version == 1);
        for (int count = Decoder.readCount(input, "logCount", Long.BYTES); count > 0; count--) {
            checkpoint.logs.put(input.readInt(), LogState.readFrom(input, version, logsDirectory));
        }
        for (BlockIndex blocks : checkpoint.listBlockIndexes()) {
            blocks.readFrom(input);
        }
        return checkpoint;
    }

    /** Copies the live state; called by the thread that owns the logs. */
    public CheckpointCopy copyState() {
        ByteBuf output =
                Unpooled.buffer().writeLong(walPosition).writeLong(nextFileId).writeInt(logs.size());
        List<CheckpointCopy.ProducerPart> producers = new ArrayList<>(logs.size());
        logs.forEach((logId, state) -> {
            ProducerSnapshot snapshot = state.writeTo(output.writeInt(logId));
            producers.add(new CheckpointCopy.ProducerPart(output.writerIndex(), snapshot));
        });
        return new CheckpointCopy(FORMAT, FILE_NAME, output, producers, listBlockIndexes());
    }

    private List<BlockIndex> listBlockIndexes() {
        return logs.values().stream()
                .flatMap(state -> Stream.ofNullable(state.getOpenBlocks()))
                .toList();
    }
}
