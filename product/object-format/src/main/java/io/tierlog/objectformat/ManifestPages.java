package io.tierlog.objectformat;

import io.tierlog.common.PartitionId;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.Checksums;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.IdCodec;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The codec of manifest pages: the partition, the page id, and fixed-size {@link RemoteSegment} entries in offset order. */
public final class ManifestPages {
    private static final BlobFormat FORMAT = new BlobFormat("Manifest page", 0x544c4d50, 2);
    private static final int HEADER_BYTES = 40;
    private static final int ENTRY_BYTES = 84;

    /** What version 2 adds to each entry. A page whose entries have no transactions is written in version 1. */
    private static final int TRANSACTION_FIELD_BYTES = 2 * Long.BYTES;

    /** The bytes of a page object, and the reference that commits them. */
    public record EncodedPage(PageReference reference, byte[] content) {}

    private ManifestPages() {}

    /** Encodes at least one entry. {@code logStartOffset} determines {@link PageReference#expiredBytes}. */
    public static EncodedPage encodePage(
            PartitionId partitionId, UUID pageId, int uploaderEpoch, List<RemoteSegment> entries, long logStartOffset) {
        int version =
                entries.stream().anyMatch(entry -> entry.unstableOffsetCount() > 0 || entry.abortedOffsetCount() > 0)
                        ? 2
                        : 1;
        ByteBuffer payload = ByteBuffer.allocate(HEADER_BYTES + entries.size() * getEntryBytes(version));
        IdCodec.writeId(payload, partitionId.topicId()).putInt(partitionId.index());
        IdCodec.writeId(payload, pageId).putInt(entries.size());
        long sizeBytes = 0;
        long maxTimestamp = Long.MIN_VALUE;
        for (RemoteSegment entry : entries) {
            writeEntry(payload, entry, version);
            sizeBytes += entry.sizeBytes();
            maxTimestamp = Math.max(maxTimestamp, entry.maxTimestamp());
        }
        PageReference reference = new PageReference(
                pageId,
                uploaderEpoch,
                entries.getFirst().startOffset(),
                entries.getLast().endOffset(),
                entries.size(),
                sizeBytes,
                sumBytesBelow(entries, logStartOffset),
                maxTimestamp,
                entries.getFirst().commitTimeMs(),
                entries.getLast().commitTimeMs(),
                Checksums.computeCrc32c(ByteBuffer.wrap(payload.array())),
                entries.getLast().unstableOffsetCount());
        return new EncodedPage(reference, FORMAT.withVersion(version).encode(payload.array()));
    }

    /**
     * Returns the entries of a page, expired ones included.
     *
     * @throws CorruptDataException if {@code content} is not exactly what {@code page} committed
     * @throws NewerVersionException if a later release wrote it
     */
    public static List<RemoteSegment> decodePage(PartitionId partitionId, PageReference page, byte[] content)
            throws IOException {
        String source = "pageId=%s of partition=%s".formatted(page.pageId(), partitionId);
        BlobFormat.Blob blob = FORMAT.decode(content, source);
        ByteBuffer payload = ByteBuffer.wrap(blob.payload());
        Fields.checkEqual(source, "checksum", Checksums.computeCrc32c(payload.duplicate()), page.checksum());
        Fields.checkEqual(
                source,
                "payloadBytes",
                (long) payload.remaining(),
                HEADER_BYTES + (long) Math.max(1, page.segmentCount()) * getEntryBytes(blob.version()));
        Fields.checkEqual(source, "partition", new PartitionId(IdCodec.readId(payload), payload.getInt()), partitionId);
        Fields.checkEqual(source, "pageId", IdCodec.readId(payload), page.pageId());
        Fields.checkEqual(source, "segmentCount", payload.getInt(), page.segmentCount());
        List<RemoteSegment> entries = new ArrayList<>();
        long previousEndOffset = page.startOffset();
        while (payload.hasRemaining()) {
            RemoteSegment entry = readEntry(payload, blob.version());
            if (entry.startOffset() < previousEndOffset || entry.endOffset() <= entry.startOffset()) {
                throw new CorruptDataException("%s has the range [%d, %d) after endOffset=%d"
                        .formatted(source, entry.startOffset(), entry.endOffset(), previousEndOffset));
            }
            previousEndOffset = entry.endOffset();
            entries.add(entry);
        }
        Fields.checkEqual(source, "startOffset", entries.getFirst().startOffset(), page.startOffset());
        Fields.checkEqual(source, "endOffset", previousEndOffset, page.endOffset());
        return List.copyOf(entries);
    }

    /** Returns the size of the entries that end at or below {@code offset}. */
    public static long sumBytesBelow(List<RemoteSegment> entries, long offset) {
        return entries.stream()
                .filter(entry -> entry.endOffset() <= offset)
                .mapToLong(RemoteSegment::sizeBytes)
                .sum();
    }

    private static int getEntryBytes(int version) {
        return ENTRY_BYTES + (version > 1 ? TRANSACTION_FIELD_BYTES : 0);
    }

    private static void writeEntry(ByteBuffer payload, RemoteSegment entry, int version) {
        IdCodec.writeId(payload, entry.segmentId())
                .putInt(entry.uploaderEpoch())
                .putLong(entry.startOffset())
                .putLong(entry.endOffset())
                .putInt(entry.dataEpoch())
                .putLong(entry.sizeBytes())
                .putLong(entry.maxTimestamp())
                .putLong(entry.checksum())
                .putLong(entry.objectSizeBytes())
                .putInt(entry.footerSizeBytes())
                .putLong(entry.commitTimeMs());
        if (version > 1) {
            payload.putLong(entry.unstableOffsetCount()).putLong(entry.abortedOffsetCount());
        }
    }

    private static RemoteSegment readEntry(ByteBuffer payload, int version) {
        return new RemoteSegment(
                IdCodec.readId(payload),
                payload.getInt(),
                payload.getLong(),
                payload.getLong(),
                payload.getInt(),
                payload.getLong(),
                payload.getLong(),
                payload.getLong(),
                payload.getLong(),
                payload.getInt(),
                payload.getLong(),
                version > 1 ? payload.getLong() : 0,
                version > 1 ? payload.getLong() : 0);
    }
}
