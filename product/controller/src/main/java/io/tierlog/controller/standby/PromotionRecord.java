package io.tierlog.controller.standby;

import io.netty.buffer.ByteBufUtil;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.controller.bucket.BucketMarker;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.UUID;

/**
 * What a promotion has decided. It is in the bucket before the controller is formatted, so a repeated command continues from it.
 *
 * @param sourceGeneration that of the replica's metadata
 * @param location that of the promoted bucket; see {@link BucketMarker}
 * @param oldLocation that of the old bucket
 * @param complete whether the replica was proven to have all that the fenced old bucket has
 * @param lossless whether every topic also has {@code remote.ack.enable}, so that no acknowledged record is lost
 * @param lossTimeMs no record that reached the old bucket before this wall clock time is lost; 0 if unknown
 */
public record PromotionRecord(
        UUID clusterId,
        int sourceGeneration,
        int generation,
        SortedMap<String, String> location,
        SortedMap<String, String> oldLocation,
        boolean complete,
        boolean lossless,
        long lossTimeMs,
        List<PartitionSurvey> partitions,
        List<UUID> unknownTopicIds) {
    private static final BlobFormat FORMAT = new BlobFormat("Promotion record", 0x544C5052, 1);

    /** Returns the record of the bucket's latest generation, if that began with a promotion of this bucket, and not of one that it replicates. Blocking. */
    public static Optional<PromotionRecord> findLatest(ObjectStore store, UUID clusterId)
            throws IOException, InterruptedException {
        ReplicaBucket bucket = new ReplicaBucket(store);
        String key = formatKey(
                clusterId,
                bucket.callStore(_ -> new MetadataBucket(store).listCluster(clusterId))
                        .generation());
        return bucket.readIfIntact(
                        key,
                        reader -> reader.readObject(
                                key,
                                response -> MetadataCodec.decodeValue(
                                        FORMAT.decode(ByteBufUtil.getBytes(response), key)
                                                .payload(),
                                        PromotionRecord.class)))
                .filter(record -> record.location.equals(store.describeLocation()));
    }

    void writeObject(ReplicaBucket bucket) throws IOException, InterruptedException {
        ByteBuffer content = ByteBuffer.wrap(FORMAT.encode(MetadataCodec.encodeValue(this)));
        bucket.callStore(store -> store.putObject(formatKey(clusterId, generation), content));
    }

    private static String formatKey(UUID clusterId, int generation) {
        return String.format(Locale.ROOT, "%spromotion_%09d", MetadataListing.formatPrefix(clusterId), generation);
    }
}
