package io.tierlog.objectformat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierlog.common.format.CorruptDataException;
import java.util.concurrent.CompletableFuture;

/** Finds the footer of a segment object that has no metadata entry, through the object's last bytes. */
public final class FooterSearch {
    private FooterSearch() {}

    /** Fails with {@link CorruptDataException} unless the object ends in an intact footer that has its key and its size. */
    public static CompletableFuture<SegmentFooter> readFooter(ObjectReader reader, String key, long objectBytes) {
        if (objectBytes < SegmentFooter.TRAILER_BYTES) {
            return CompletableFuture.failedFuture(
                    new CorruptDataException("The object has only sizeBytes=" + objectBytes));
        }
        return reader.readRange(
                        key,
                        objectBytes - SegmentFooter.TRAILER_BYTES,
                        SegmentFooter.TRAILER_BYTES,
                        response -> decodeTrailer(response, objectBytes))
                .thenCompose(footerBytes -> reader.readRange(key, objectBytes - footerBytes, footerBytes, response -> {
                    SegmentFooter footer = SegmentFooter.decodeFooter(ByteBufUtil.getBytes(response), key);
                    Fields.checkEqual(
                            key, "sizeBytes", objectBytes, footer.createEntry(0).objectSizeBytes());
                    return footer;
                }));
    }

    private static int decodeTrailer(ByteBuf trailer, long objectBytes) throws CorruptDataException {
        int footerBytes = trailer.getInt(0);
        if (footerBytes <= 0 || footerBytes > Math.min(objectBytes, SegmentFooter.MAX_BLOCK_BYTES)) {
            throw new CorruptDataException(
                    "footerSizeBytes=%d is impossible with sizeBytes=%d".formatted(footerBytes, objectBytes));
        }
        return footerBytes;
    }
}
