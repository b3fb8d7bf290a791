package io.tierlog.controller.bucket;

import io.tierlog.common.format.BlobFormat;
import io.tierlog.metadata.codec.MetadataCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The content of the object that marks a cluster's bucket. It is replicated with the bucket, and tells a second site where to fence the first.
 *
 * @param storeSettings the {@code store.*} settings of the active controller that locate the bucket
 */
public record BucketMarker(SortedMap<String, String> storeSettings) {
    private static final BlobFormat FORMAT = new BlobFormat("Bucket marker", 0x544C424D, 1);

    /** An empty {@code content}, as 0.2.0 writes it, has no settings. */
    public static BucketMarker decodeObject(byte[] content, String key) throws IOException {
        return content.length == 0
                ? new BucketMarker(new TreeMap<>())
                : MetadataCodec.decodeValue(FORMAT.decode(content, key).payload(), BucketMarker.class);
    }

    ByteBuffer encodeObject() {
        return ByteBuffer.wrap(storeSettings.isEmpty() ? new byte[0] : FORMAT.encode(MetadataCodec.encodeValue(this)));
    }
}
