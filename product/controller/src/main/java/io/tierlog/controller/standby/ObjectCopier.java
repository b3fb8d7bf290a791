package io.tierlog.controller.standby;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.controller.bucket.StoreReader;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.ManifestPages;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectformat.SegmentCheck;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.objectstore.ObjectStore.MultipartUpload;
import io.tierlog.objectstore.ObjectStore.UploadedPart;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Semaphore;

/** Writes segments and pages under keys of the promoted generation, which the old site never writes or deletes. Blocking and thread-safe. */
final class ObjectCopier {
    private static final int PART_BYTES = 8 << 20;
    private static final int MEMORY_BYTES = 128 << 20;

    private final ReplicaBucket bucket;
    private final UUID clusterId;
    private final int uploaderEpoch;
    private final BlockCodec codec = new BlockCodec(new UnpooledByteBufAllocator(false));
    private final Semaphore memory = new Semaphore(MEMORY_BYTES, true);

    ObjectCopier(ReplicaBucket bucket, UUID clusterId, int generation) {
        this.bucket = bucket;
        this.clusterId = clusterId;
        this.uploaderEpoch = PartitionState.getFirstLeaderEpoch(generation);
    }

    /** Returns the entry of the verified copy, or {@code entry} itself if its object is damaged. Fails if that object has vanished. */
    RemoteSegment copySegment(PartitionId partitionId, RemoteSegment entry) throws IOException, InterruptedException {
        String sourceKey = ObjectKeys.formatSegmentKey(clusterId, partitionId, entry);
        int reservedBytes = (int) Math.min(entry.objectSizeBytes(), PART_BYTES);
        memory.acquire(reservedBytes);
        try {
            SegmentFooter footer = bucket.callStore(
                            store -> SegmentFooter.readCommittedFooter(new StoreReader(store), sourceKey, entry))
                    .withObjectId(deriveId(sourceKey), uploaderEpoch);
            writeSegment(sourceKey, footer);
            bucket.callStore(store -> SegmentCheck.checkContents(new StoreReader(store), codec, footer));
            return footer.createEntry(entry.commitTimeMs());
        } catch (CorruptDataException e) {
            bucket.getDamageByKey().put(sourceKey, String.valueOf(e.getMessage()));
            return entry;
        } finally {
            memory.release(reservedBytes);
        }
    }

    PageReference writePage(PartitionId partitionId, List<RemoteSegment> entries, long retainedStartOffset)
            throws IOException, InterruptedException {
        ManifestPages.EncodedPage page = ManifestPages.encodePage(
                partitionId, deriveId(entries.toString()), uploaderEpoch, entries, retainedStartOffset);
        String key = ObjectKeys.formatPageKey(clusterId, partitionId, page.reference());
        bucket.callStore(store -> store.putObject(key, ByteBuffer.wrap(page.content())));
        return page.reference();
    }

    /** A repeated copy gets the same key, and leaves no second object. */
    private UUID deriveId(String source) {
        return UUID.nameUUIDFromBytes((uploaderEpoch + source).getBytes(StandardCharsets.UTF_8));
    }

    private void writeSegment(String sourceKey, SegmentFooter footer) throws IOException, InterruptedException {
        String key = footer.identity().formatKey();
        if (footer.producerSnapshot().getEndPosition() <= PART_BYTES) {
            ByteBuffer content = readPart(sourceKey, footer, 0);
            bucket.callStore(store -> store.putObject(key, content));
            return;
        }
        MultipartUpload upload = bucket.callStore(store -> store.createMultipartUpload(key));
        List<UploadedPart> parts = new ArrayList<>();
        for (long position = 0; position < footer.producerSnapshot().getEndPosition(); position += PART_BYTES) {
            ByteBuffer content = readPart(sourceKey, footer, position);
            parts.add(bucket.callStore(store -> store.uploadPart(upload, parts.size() + 1, content)));
        }
        bucket.callStore(store -> store.completeMultipartUpload(upload, parts));
    }

    /** The last part ends with {@code footer} instead of the source's. */
    private ByteBuffer readPart(String sourceKey, SegmentFooter footer, long position)
            throws IOException, InterruptedException {
        long remainingBytes = footer.producerSnapshot().getEndPosition() - position;
        int length = (int) Math.min(remainingBytes, PART_BYTES);
        byte[] suffix = length == remainingBytes ? footer.encodeFooter() : new byte[0];
        ByteBuffer part = ByteBuffer.allocate(length + suffix.length).put(length, suffix);
        bucket.callStore(store -> store.getRange(sourceKey, position, part.slice(0, length)));
        return part;
    }
}
