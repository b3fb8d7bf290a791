package io.tierlog.server;

import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.codec.MetadataCodec;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Initializes the codecs that a broker needs after its recovery, which takes about a second. See journal/restart.md. */
public final class CodecPreloader {
    private CodecPreloader() {}

    public static void preloadCodecs() {
        MetadataCodec.decodeSnapshot(MetadataCodec.encodeSnapshot(MetadataImage.EMPTY));
        ApiKeys _ = ApiKeys.PRODUCE;
        // Each error has a class and a lambda, which the first response would load on a shard that already replicates.
        Errors _ = Errors.NONE;
    }
}
