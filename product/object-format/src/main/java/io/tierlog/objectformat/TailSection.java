package io.tierlog.objectformat;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.Checksums;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.metadata.TailExtent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The blocks of one partition that one ranged read of a tail object returns. Their offsets are contiguous.
 *
 * @param leaderEpoch the epoch of the leader that uploaded them
 * @param sizeBytes the size of their uncompressed batches
 * @param checksum the CRC32C of the {@code storedBytes} at {@code position}
 */
public record TailSection(
        String key, TailExtent extent, int leaderEpoch, long position, int storedBytes, int sizeBytes, int checksum) {
    /** A section ends with the block that reaches this uncompressed size. */
    static final int TARGET_BYTES = 1 << 20;

    static final int MAX_SIZE_BYTES = TARGET_BYTES + RecordBatches.MAX_BATCH_BYTES;

    /** Downloads and verifies the blocks. */
    public CompletableFuture<List<TailBlock.Batches>> readBlocks(ObjectReader reader, BlockCodec codec) {
        return reader.readRange(key, position, storedBytes, response -> decodeBlocks(response, codec));
    }

    /** Splits {@code sections}, which are in the order of one object, into runs that span at most {@code maxRangeBytes} or have one section. */
    public static List<List<TailSection>> groupRanges(List<TailSection> sections, int maxRangeBytes) {
        List<List<TailSection>> ranges = new ArrayList<>();
        for (TailSection section : sections) {
            if (ranges.isEmpty()
                    || section.position + section.storedBytes - ranges.getLast().getFirst().position > maxRangeBytes) {
                ranges.add(new ArrayList<>());
            }
            ranges.getLast().add(section);
        }
        return ranges;
    }

    /** Returns whether the readable bytes of {@code stored} have this section's checksum. */
    public boolean matchesChecksum(ByteBuf stored) {
        return Checksums.computeCrc32c(stored.nioBuffer()) == checksum;
    }

    public void verifyChecksum(ByteBuf stored) throws CorruptDataException {
        Fields.checkEqual(describeSource(), "checksum", Checksums.computeCrc32c(stored.nioBuffer()), checksum);
    }

    /** Verifies the readable bytes of {@code stored}, which are those of this section. */
    public List<TailBlock.Batches> decodeBlocks(ByteBuf stored, BlockCodec codec) throws IOException {
        verifyChecksum(stored);
        String source = describeSource();
        return Decoder.decodeAll("tail section", stored, input -> {
            List<TailBlock.Batches> blocks = new ArrayList<>();
            long offset = extent.startOffset();
            int remainingBytes = sizeBytes;
            while (input.isReadable()) {
                TailBlock.Batches block = TailBlock.decodeBlock(codec, input, remainingBytes, key);
                Fields.checkEqual(source, "startOffset", block.startOffset(), offset);
                offset = block.end().endOffset();
                remainingBytes -= block.content().readableBytes();
                blocks.add(block);
            }
            Fields.checkEqual(source, "endOffset", offset, extent.end().endOffset());
            return blocks;
        });
    }

    private String describeSource() {
        return "The section at position=" + position + " of key=" + key;
    }
}
