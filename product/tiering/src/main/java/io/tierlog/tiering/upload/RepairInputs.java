package io.tierlog.tiering.upload;

import io.tierlog.objectformat.SegmentEncoder;
import io.tierlog.objectformat.SegmentFooter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a local segment lacks to reproduce its object byte for byte.
 *
 * @param producerSnapshot the object's producer state, which depends on the time of the upload
 * @param layout the object's chunks, which depend on the writes of the uploading replica
 * @param footerDigest identifies the object's bytes, because the footer has the size and the checksum of every block
 */
@SuppressWarnings("ArrayRecordComponent")
record RepairInputs(byte[] producerSnapshot, List<SegmentEncoder.ChunkLayout> layout, byte[] footerDigest) {
    RepairInputs(byte[] producerSnapshot, SegmentFooter footer) {
        this(producerSnapshot, SegmentEncoder.ChunkLayout.describeChunks(footer), footer.computeDigest());
    }

    boolean matchesFooter(SegmentFooter footer) {
        return Arrays.equals(footerDigest, footer.computeDigest());
    }

    /** The inputs of one broker's latest uploads, for objects whose own footer is lost. Thread-safe. */
    static final class Cache {
        private static final int ENTRY_OVERHEAD_BYTES = 200;
        private static final int CHUNK_LAYOUT_BYTES = 28;

        private final LinkedHashMap<UUID, RepairInputs> inputsBySegmentId = new LinkedHashMap<>();
        private long availableBytes;

        Cache(long capacityBytes) {
            this.availableBytes = capacityBytes;
        }

        synchronized void addInputs(UUID segmentId, RepairInputs inputs) {
            if (inputsBySegmentId.putIfAbsent(segmentId, inputs) == null) {
                availableBytes -= computeSizeBytes(inputs);
            }
            while (availableBytes < 0) {
                availableBytes +=
                        computeSizeBytes(inputsBySegmentId.pollFirstEntry().getValue());
            }
        }

        synchronized @Nullable RepairInputs findInputs(UUID segmentId) {
            return inputsBySegmentId.get(segmentId);
        }

        private static int computeSizeBytes(RepairInputs inputs) {
            return inputs.producerSnapshot().length
                    + inputs.layout().size() * CHUNK_LAYOUT_BYTES
                    + ENTRY_OVERHEAD_BYTES;
        }
    }
}
