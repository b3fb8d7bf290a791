package io.tierlog.objectformat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.PartitionId;
import io.tierlog.common.SortedLists;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.IdCodec;
import io.tierlog.common.transaction.SegmentTransactions;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.RemoteSegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * The index and the identity of a segment object. The object is its chunks, the producer snapshot, and this footer,
 * whose last four bytes are its own size, so that it can be found without the metadata log.
 *
 * @param checksum the segment checksum of the batches
 * @param transactions stored from version 2 on; a footer without any is written in version 1
 */
public record SegmentFooter(
        Identity identity,
        int dataEpoch,
        long checksum,
        List<Chunk> chunks,
        StoredBlock producerSnapshot,
        SegmentTransactions transactions) {
    /** The size of the field at the end of an object that holds the footer's size. */
    public static final int TRAILER_BYTES = Integer.BYTES;

    /** The limit of the size of a footer, and of a block. */
    public static final int MAX_BLOCK_BYTES = 256 << 20;

    private static final BlobFormat FORMAT = new BlobFormat("Object footer", 0x544c4f46, 2);
    private static final int BLOCK_ENTRY_BYTES = 13;
    private static final int CHUNK_ENTRY_BYTES = 2 * Long.BYTES + BLOCK_ENTRY_BYTES;
    private static final int HEADER_BYTES = 80 + BLOCK_ENTRY_BYTES;

    /** The fields that determine the key of a segment object. */
    public record Identity(
            UUID clusterId,
            PartitionId partitionId,
            UUID segmentId,
            int uploaderEpoch,
            long startOffset,
            OpenUpload.Kind kind) {
        /** Creates the identity of an object that is not compacted. */
        public Identity(UUID clusterId, PartitionId partitionId, UUID segmentId, int uploaderEpoch, long startOffset) {
            this(clusterId, partitionId, segmentId, uploaderEpoch, startOffset, OpenUpload.Kind.SEGMENT);
        }

        public String formatKey() {
            return ObjectKeys.formatKey(
                    clusterId, partitionId, new OpenUpload(kind, segmentId, uploaderEpoch, startOffset));
        }
    }

    /** Returns the size of a footer with {@code chunkCount} chunks. */
    static long computeSizeBytes(long chunkCount, SegmentTransactions transactions) {
        return BlobFormat.OVERHEAD_BYTES
                + HEADER_BYTES
                + chunkCount * CHUNK_ENTRY_BYTES
                + computeTransactionBytes(transactions)
                + TRAILER_BYTES;
    }

    private static int computeTransactionBytes(SegmentTransactions transactions) {
        return transactions.isEmpty() ? 0 : transactions.computeEncodedBytes();
    }

    /** Returns the metadata entry that commits this object. */
    public RemoteSegment createEntry(long commitTimeMs) {
        Chunk lastChunk = chunks.getLast();
        long endOffset = lastChunk.endOffset();
        int footerSizeBytes = Math.toIntExact(computeSizeBytes(chunks.size(), transactions));
        return new RemoteSegment(
                identity.segmentId(),
                identity.uploaderEpoch(),
                identity.startOffset(),
                endOffset,
                dataEpoch,
                lastChunk.batchPosition() + lastChunk.block().sizeBytes(),
                chunks.stream().mapToLong(Chunk::maxTimestamp).max().orElseThrow(),
                checksum,
                producerSnapshot.getEndPosition() + footerSizeBytes,
                footerSizeBytes,
                commitTimeMs,
                endOffset - transactions.findLastStableOffset(endOffset),
                endOffset - transactions.findFirstAbortedOffset(endOffset));
    }

    /** Returns the index of the first chunk that ends above {@code offset}, or the chunk count. */
    public int findChunkIndex(long offset) {
        return SortedLists.findFirstAbove(chunks, Chunk::endOffset, offset);
    }

    /** Returns a digest of the encoded footer. A CRC would not do, because the encoding contains its own. */
    public byte[] computeDigest() {
        try {
            return MessageDigest.getInstance("SHA-256").digest(encodeFooter());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Downloads the footer of the object {@code key}; see {@link #decodeCommittedFooter}. */
    public static CompletableFuture<SegmentFooter> readCommittedFooter(
            ObjectReader reader, String key, RemoteSegment entry) {
        return reader.readRange(
                key,
                entry.objectSizeBytes() - entry.footerSizeBytes(),
                entry.footerSizeBytes(),
                response -> decodeCommittedFooter(ByteBufUtil.getBytes(response), key, entry));
    }

    /** Downloads and verifies the producer state at the end of this object. */
    public CompletableFuture<byte[]> readProducerSnapshot(ObjectReader reader, BlockCodec codec) {
        if (producerSnapshot.storedBytes() == 0) {
            return CompletableFuture.completedFuture(new byte[0]);
        }
        String key = identity.formatKey();
        return reader.readRange(key, producerSnapshot.position(), producerSnapshot.storedBytes(), response -> {
            ByteBuf snapshot = codec.decodeBlock(producerSnapshot, response, producerSnapshot.position(), key);
            byte[] contents = ByteBufUtil.getBytes(snapshot);
            snapshot.release();
            return contents;
        });
    }

    /** Returns the footer of a copy of this object under another key. */
    public SegmentFooter withObjectId(UUID segmentId, int uploaderEpoch) {
        return new SegmentFooter(
                new Identity(
                        identity.clusterId(),
                        identity.partitionId(),
                        segmentId,
                        uploaderEpoch,
                        identity.startOffset(),
                        identity.kind()),
                dataEpoch,
                checksum,
                chunks,
                producerSnapshot,
                transactions);
    }

    public byte[] encodeFooter() {
        ByteBuffer payload = ByteBuffer.allocate(
                HEADER_BYTES + chunks.size() * CHUNK_ENTRY_BYTES + computeTransactionBytes(transactions));
        IdCodec.writeId(payload, identity.clusterId());
        IdCodec.writeId(payload, identity.partitionId().topicId())
                .putInt(identity.partitionId().index());
        IdCodec.writeId(payload, identity.segmentId())
                .putInt(identity.uploaderEpoch())
                .putLong(identity.startOffset())
                .putInt(dataEpoch)
                .putLong(checksum)
                .putInt(chunks.size());
        for (Chunk chunk : chunks) {
            writeBlock(payload.putLong(chunk.endOffset()).putLong(chunk.maxTimestamp()), chunk.block());
        }
        writeBlock(payload, producerSnapshot);
        if (!transactions.isEmpty()) {
            transactions.writeTo(Unpooled.wrappedBuffer(payload).clear());
        }
        byte[] envelope = FORMAT.withVersion(transactions.isEmpty() ? 1 : 2).encode(payload.array());
        int sizeBytes = envelope.length + TRAILER_BYTES;
        return ByteBuffer.allocate(sizeBytes).put(envelope).putInt(sizeBytes).array();
    }

    /** Decodes the footer of the object {@code key}, and verifies that it describes the committed {@code entry}. */
    public static SegmentFooter decodeCommittedFooter(byte[] encoded, String key, RemoteSegment entry)
            throws IOException {
        SegmentFooter footer = decodeFooter(encoded, key);
        Fields.checkEqual(key, "entry", footer.createEntry(entry.commitTimeMs()), entry);
        return footer;
    }

    /** Decodes the last bytes of the object {@code key}, and verifies that they belong to that key. */
    public static SegmentFooter decodeFooter(byte[] encoded, String key) throws IOException {
        int envelopeBytes = Math.max(0, encoded.length - TRAILER_BYTES);
        BlobFormat.Blob blob = FORMAT.decode(Arrays.copyOf(encoded, envelopeBytes), key);
        ByteBuffer payload = ByteBuffer.wrap(blob.payload());
        Fields.checkEqual(key, "footerSizeBytes", ByteBuffer.wrap(encoded).getInt(envelopeBytes), encoded.length);
        if (payload.remaining() < HEADER_BYTES + CHUNK_ENTRY_BYTES) {
            throw new CorruptDataException(
                    "The footer of key=%s has no chunk: sizeBytes=%d".formatted(key, encoded.length));
        }
        Identity identity = new Identity(
                IdCodec.readId(payload),
                new PartitionId(IdCodec.readId(payload), payload.getInt()),
                IdCodec.readId(payload),
                payload.getInt(),
                payload.getLong(),
                RemoteSegment.selectKind(/* dataEpoch= */ payload.getInt(payload.position())));
        Fields.checkEqual(key, "identity", identity.formatKey(), key);
        int dataEpoch = payload.getInt();
        long checksum = payload.getLong();
        int chunkCount = payload.getInt();
        SegmentTransactions transactions =
                blob.version() > 1 ? readTransactions(blob.payload(), chunkCount, key) : SegmentTransactions.NONE;
        Fields.checkEqual(key, "footerSizeBytes", (long) encoded.length, computeSizeBytes(chunkCount, transactions));
        List<Chunk> chunks = readChunks(payload, chunkCount, identity.startOffset(), key);
        StoredBlock producerSnapshot =
                readBlock(payload, chunks.getLast().block().getEndPosition(), key);
        return new SegmentFooter(identity, dataEpoch, checksum, chunks, producerSnapshot, transactions);
    }

    private static SegmentTransactions readTransactions(byte[] payload, int chunkCount, String key) throws IOException {
        long index = HEADER_BYTES + (long) chunkCount * CHUNK_ENTRY_BYTES;
        if (chunkCount < 1 || index > payload.length) {
            throw new CorruptDataException("The footer of key=%s has chunkCount=%d and payloadBytes=%d"
                    .formatted(key, chunkCount, payload.length));
        }
        return Decoder.decodeAll(
                "footer of key=" + key,
                Unpooled.wrappedBuffer(payload).skipBytes((int) index),
                SegmentTransactions::readFrom);
    }

    private static List<Chunk> readChunks(ByteBuffer payload, int chunkCount, long firstOffset, String key)
            throws CorruptDataException {
        List<Chunk> chunks = new ArrayList<>(chunkCount);
        long startOffset = firstOffset;
        long position = 0;
        long batchPosition = 0;
        for (int index = 0; index < chunkCount; index++) {
            Chunk chunk = new Chunk(
                    startOffset,
                    payload.getLong(),
                    payload.getLong(),
                    batchPosition,
                    readBlock(payload, position, key));
            if (chunk.endOffset() <= startOffset || chunk.block().sizeBytes() == 0) {
                throw new CorruptDataException("The footer of key=%s has an empty chunk: %s".formatted(key, chunk));
            }
            chunks.add(chunk);
            startOffset = chunk.endOffset();
            position = chunk.block().getEndPosition();
            batchPosition += chunk.block().sizeBytes();
        }
        return List.copyOf(chunks);
    }

    private static void writeBlock(ByteBuffer payload, StoredBlock block) {
        payload.putInt(block.storedBytes())
                .putInt(block.sizeBytes())
                .put((byte) block.codec().ordinal())
                .putInt(block.checksum());
    }

    private static StoredBlock readBlock(ByteBuffer payload, long position, String key) throws CorruptDataException {
        int storedBytes = payload.getInt();
        int sizeBytes = payload.getInt();
        int codecId = Byte.toUnsignedInt(payload.get());
        StoredBlock.Codec[] codecs = StoredBlock.Codec.values();
        if (storedBytes < 0 || storedBytes > sizeBytes || sizeBytes > MAX_BLOCK_BYTES || codecId >= codecs.length) {
            throw new CorruptDataException(
                    "The block at position=%d of key=%s has storedBytes=%d, sizeBytes=%d, codec=%d"
                            .formatted(position, key, storedBytes, sizeBytes, codecId));
        }
        return new StoredBlock(position, storedBytes, sizeBytes, codecs[codecId], payload.getInt());
    }
}
