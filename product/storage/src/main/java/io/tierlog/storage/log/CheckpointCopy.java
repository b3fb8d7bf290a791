package io.tierlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.io.Disk;
import io.tierlog.storage.producer.ProducerSnapshot;
import io.tierlog.storage.segment.BlockIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A copy of a {@link Checkpoint} whose producer state is not encoded yet. Used by one thread at a time, and blocking. */
public final class CheckpointCopy {
    private static final int PART_BYTES = 256 << 10;

    /** The producers of one log, which belong at {@code index} of the other fields. */
    record ProducerPart(int index, ProducerSnapshot snapshot) {}

    private final BlobFormat format;
    private final String fileName;
    private final ByteBuf otherFields;
    private final ArrayDeque<ProducerPart> unencodedProducers;
    private final ArrayDeque<BlockIndex> unencodedIndexes;
    private final ByteBuf encodedIndexes = Unpooled.buffer();
    private final List<byte[]> payloadParts = new ArrayList<>();

    CheckpointCopy(
            BlobFormat format,
            String fileName,
            ByteBuf otherFields,
            List<ProducerPart> producers,
            List<BlockIndex> blockIndexes) {
        this.unencodedIndexes = new ArrayDeque<>(blockIndexes);
        this.format = format;
        this.fileName = fileName;
        this.otherFields = otherFields;
        this.unencodedProducers = new ArrayDeque<>(producers);
    }

    /** Durably replaces the checkpoint file. */
    public void writeFile(Disk disk, Path walDirectory) throws IOException {
        disk.replaceFile(walDirectory.resolve(fileName), format.encodeParts(encodeWithIndexes()));
    }

    /**
     * Copies the live block indexes, unless that has happened. The files hold all batches of the checkpoint by now, and are synced afterwards.
     * It may overlap {@link #encodePayload}.
     */
    void copyBlockIndexes() {
        while (!unencodedIndexes.isEmpty()) {
            unencodedIndexes.remove().writeTo(encodedIndexes);
        }
    }

    List<byte[]> encodeWithIndexes() {
        copyBlockIndexes();
        List<byte[]> parts = new ArrayList<>(encodePayload());
        parts.add(ByteBufUtil.getBytes(encodedIndexes));
        return parts;
    }

    /** Returns the parts of the payload before the block indexes. The first call encodes them, and releases the entries that it shares with the tables. */
    List<byte[]> encodePayload() {
        ByteBuf output = Unpooled.buffer();
        while (otherFields.isReadable() || !unencodedProducers.isEmpty()) {
            ProducerPart next = unencodedProducers.poll();
            output.writeBytes(
                    otherFields, (next == null ? otherFields.writerIndex() : next.index()) - otherFields.readerIndex());
            if (next != null) {
                next.snapshot().writeTo(output);
            }
            if (output.readableBytes() >= PART_BYTES || unencodedProducers.isEmpty()) {
                payloadParts.add(ByteBufUtil.getBytes(output));
                output.clear();
            }
        }
        return payloadParts;
    }
}
