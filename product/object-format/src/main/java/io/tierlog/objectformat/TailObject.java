package io.tierlog.objectformat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.IdCodec;
import io.tierlog.metadata.TailExtent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The index at the start of a tail object. The sections follow it without padding, in the order of {@code sections}.
 *
 * @param streamExtents the records in this and all earlier objects of the stream, except those that were known to be redundant. With
 *     {@code bases}, it omits the partitions that have had no block since the older one. The last object and one of its bases
 *     therefore describe the whole stream, unless an earlier PUT never arrived
 * @param bases null if {@code streamExtents} omits no partition
 */
public record TailObject(
        TailPosition position,
        List<TailExtent> streamExtents,
        List<TailSection> sections,
        @Nullable Bases bases) {
    /** Two stored and confirmed objects without bases of their own. Either one suffices, so one may be damaged. */
    public record Bases(long olderSequence, long newerSequence) {}

    private static final long NO_BASE = -1;
    private static final BlobFormat FORMAT = new BlobFormat("Tail object", 0x544C544F, 2);
    private static final int PAYLOAD_LENGTH_INDEX = 2 * Integer.BYTES;
    private static final int HEADER_BYTES = 6 * Long.BYTES + 2 * Integer.BYTES;
    private static final int EXTENT_BYTES = 40;
    private static final int SECTION_BYTES = EXTENT_BYTES + 4 * Integer.BYTES;

    /** The index of a broker that leads 150 partitions fits into the first read. */
    private static final int FIRST_READ_BYTES = 16 << 10;

    /** Creates an index without bases. */
    public TailObject(TailPosition position, List<TailExtent> streamExtents, List<TailSection> sections) {
        this(position, streamExtents, sections, null);
    }

    /** Returns this index with the omitted partitions of {@code baseExtents}, which are those of one of its {@link #bases}. */
    public TailObject addBaseExtents(List<TailExtent> baseExtents) {
        Set<PartitionId> partitionIds =
                streamExtents.stream().map(TailExtent::partitionId).collect(Collectors.toSet());
        return new TailObject(
                position,
                Stream.concat(
                                baseExtents.stream().filter(extent -> !partitionIds.contains(extent.partitionId())),
                                streamExtents.stream())
                        .toList(),
                sections);
    }

    /** Returns a new buffer with the object. The {@code blocks} of each partition are in offset order. */
    public static ByteBuf encodeObject(
            ByteBufAllocator allocator,
            long streamId,
            TailPosition position,
            List<TailExtent> streamExtents,
            @Nullable Bases bases,
            List<TailBlock> blocks) {
        List<List<TailBlock>> sections = groupSections(blocks);
        ByteBuf payload = Unpooled.buffer(
                        HEADER_BYTES + EXTENT_BYTES * streamExtents.size() + SECTION_BYTES * sections.size())
                .writeLong(streamId)
                .writeLong(position.sequence())
                .writeLong(position.firstSequence())
                .writeLong(position.confirmedSequence())
                .writeLong(bases == null ? NO_BASE : bases.olderSequence())
                .writeLong(bases == null ? NO_BASE : bases.newerSequence());
        payload.writeInt(streamExtents.size());
        streamExtents.forEach(extent -> writeExtent(payload, extent));
        payload.writeInt(sections.size());
        for (List<TailBlock> section : sections) {
            TailBlock first = section.getFirst();
            CRC32C checksum = new CRC32C();
            section.forEach(block -> checksum.update(block.encoded().nioBuffer()));
            writeExtent(
                    payload,
                    new TailExtent(
                            first.partitionId(),
                            first.startOffset(),
                            section.getLast().end()));
            payload.writeInt(first.leaderEpoch())
                    .writeInt(sumStoredBytes(section))
                    .writeInt(section.stream().mapToInt(TailBlock::sizeBytes).sum())
                    .writeInt((int) checksum.getValue());
        }
        byte[] index = FORMAT.encode(ByteBufUtil.getBytes(payload));
        ByteBuf object = allocator.buffer(index.length + sumStoredBytes(blocks)).writeBytes(index);
        sections.forEach(section ->
                section.forEach(block -> object.writeBytes(block.encoded().slice())));
        return object;
    }

    /** Downloads and verifies the index of the object {@code key}, which has {@code objectBytes} and is not a seal. */
    public static CompletableFuture<TailObject> readIndex(ObjectReader reader, String key, long objectBytes) {
        return readPrefix(reader, key, objectBytes, FIRST_READ_BYTES, (index, _) -> index);
    }

    /**
     * Downloads the first {@code prefixBytes} of an object, or its index if that is larger.
     *
     * @param decoder receives the verified index and the downloaded bytes, which are valid only during the call
     */
    public static <T> CompletableFuture<T> readPrefix(
            ObjectReader reader,
            String key,
            long objectBytes,
            int prefixBytes,
            BiFunction<TailObject, ByteBuf, T> decoder) {
        return reader.readRange(key, 0, (int) Math.min(objectBytes, prefixBytes), prefix -> {
                    int indexBytes = readIndexSize(prefix, key, objectBytes);
                    return indexBytes <= prefix.readableBytes()
                            ? CompletableFuture.completedFuture(
                                    decoder.apply(decodeIndex(prefix, key, objectBytes), prefix))
                            : reader.readRange(
                                    key,
                                    0,
                                    indexBytes,
                                    index -> decoder.apply(decodeIndex(index, key, objectBytes), index));
                })
                .thenCompose(result -> result);
    }

    /** Verifies the index in {@code prefix}, the first bytes of an object of {@code objectBytes}. */
    public static TailObject decodeIndex(ByteBuf prefix, String key, long objectBytes) throws IOException {
        int indexBytes = readIndexSize(prefix, key, prefix.readableBytes());
        BlobFormat.Blob blob = FORMAT.decode(ByteBufUtil.getBytes(prefix, prefix.readerIndex(), indexBytes), key);
        return Decoder.decodeAll(FORMAT.name(), Unpooled.wrappedBuffer(blob.payload()), input -> {
            String source = "Tail object " + key;
            TailKey expectedKey = Objects.requireNonNull(TailKey.parseKey(key), key);
            Fields.checkEqual(source, "streamId", input.readLong(), expectedKey.streamId());
            Fields.checkEqual(source, "sequence", input.readLong(), expectedKey.sequence());
            TailPosition streamPosition = blob.version() == 1
                    ? TailPosition.createUnpipelined(expectedKey.sequence())
                    : readPosition(input, expectedKey.sequence(), source);
            Bases bases = blob.version() == 1 ? null : readBases(input, streamPosition, source);
            List<TailExtent> extents = new ArrayList<>();
            for (int count = Decoder.readCount(input, "extentCount", EXTENT_BYTES); count > 0; count--) {
                extents.add(readExtent(input));
            }
            List<TailSection> sections = new ArrayList<>();
            long position = indexBytes;
            for (int count = Decoder.readCount(input, "sectionCount", SECTION_BYTES); count > 0; count--) {
                TailSection section = new TailSection(
                        key,
                        readExtent(input),
                        input.readInt(),
                        position,
                        input.readInt(),
                        input.readInt(),
                        input.readInt());
                if (section.storedBytes() < 1 || section.sizeBytes() > TailSection.MAX_SIZE_BYTES) {
                    throw new CorruptDataException(
                            "%s has a section with invalid sizes: %s".formatted(source, section));
                }
                sections.add(section);
                position += section.storedBytes();
            }
            Fields.checkEqual(source, "sizeBytes", objectBytes, position);
            return new TailObject(streamPosition, extents, sections, bases);
        });
    }

    private static TailPosition readPosition(ByteBuf input, long sequence, String source) throws CorruptDataException {
        long firstSequence = input.readLong();
        TailPosition position = new TailPosition(input.readLong(), firstSequence, sequence);
        if (!position.isValid()) {
            throw new CorruptDataException("%s has the invalid position %s".formatted(source, position));
        }
        return position;
    }

    private static @Nullable Bases readBases(ByteBuf input, TailPosition position, String source)
            throws CorruptDataException {
        Bases bases = new Bases(input.readLong(), input.readLong());
        if (bases.equals(new Bases(NO_BASE, NO_BASE))) {
            return null;
        }
        if (bases.olderSequence() < 0
                || bases.olderSequence() >= bases.newerSequence()
                || bases.newerSequence() >= position.confirmedSequence()) {
            throw new CorruptDataException("%s has the invalid bases %s".formatted(source, bases));
        }
        return bases;
    }

    private static int readIndexSize(ByteBuf prefix, String key, long maxBytes) throws CorruptDataException {
        long indexBytes = BlobFormat.OVERHEAD_BYTES
                + (prefix.readableBytes() < BlobFormat.OVERHEAD_BYTES
                        ? 0
                        : prefix.getUnsignedInt(prefix.readerIndex() + PAYLOAD_LENGTH_INDEX));
        if (indexBytes > Math.min(maxBytes, Integer.MAX_VALUE)) {
            throw new CorruptDataException("Tail object %s is damaged: indexBytes=%d exceeds sizeBytes=%d"
                    .formatted(key, indexBytes, maxBytes));
        }
        return (int) indexBytes;
    }

    private static List<List<TailBlock>> groupSections(List<TailBlock> blocks) {
        List<List<TailBlock>> sections = new ArrayList<>();
        TailBlock previous = null;
        int sectionBytes = 0;
        for (TailBlock block : blocks.stream()
                .sorted(Comparator.comparing(TailBlock::partitionId))
                .toList()) {
            if (previous == null
                    || !previous.partitionId().equals(block.partitionId())
                    || previous.leaderEpoch() != block.leaderEpoch()
                    || previous.end().endOffset() != block.startOffset()
                    || sectionBytes >= TailSection.TARGET_BYTES) {
                sections.add(new ArrayList<>());
                sectionBytes = 0;
            }
            sections.getLast().add(block);
            sectionBytes += block.sizeBytes();
            previous = block;
        }
        return sections;
    }

    private static int sumStoredBytes(List<TailBlock> blocks) {
        return blocks.stream()
                .mapToInt(block -> block.encoded().readableBytes())
                .sum();
    }

    private static void writeExtent(ByteBuf output, TailExtent extent) {
        IdCodec.writePartitionId(output, extent.partitionId());
        output.writeLong(extent.startOffset())
                .writeInt(extent.end().epoch())
                .writeLong(extent.end().endOffset());
    }

    private static TailExtent readExtent(ByteBuf input) {
        return new TailExtent(
                IdCodec.readPartitionId(input), input.readLong(), new LogPosition(input.readInt(), input.readLong()));
    }
}
