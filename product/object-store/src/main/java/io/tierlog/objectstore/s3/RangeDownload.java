package io.tierlog.objectstore.s3;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One ranged GET. One thread at a time fills its target. */
final class RangeDownload {
    private final String key;
    private final String range;
    private final ByteBuffer target;
    private volatile boolean hasResponse;

    RangeDownload(String key, long position, ByteBuffer destination) {
        this.key = key;
        this.range = position + "-" + (position + destination.remaining() - 1);
        this.target = destination.slice();
    }

    String getKey() {
        return key;
    }

    String getRangeHeader() {
        return "bytes=" + range;
    }

    /** Returns the buffer for the whole body, from index 0 to its limit. */
    ByteBuffer getTarget() {
        return target;
    }

    boolean matchesContentRange(@Nullable String contentRange) {
        return contentRange != null && contentRange.startsWith("bytes " + range + "/");
    }

    /** A store answers a range that crosses the end of the object with the part that exists. */
    boolean matchesRangeStart(@Nullable String contentRange) {
        return contentRange != null && contentRange.startsWith("bytes " + range.substring(0, range.indexOf('-') + 1));
    }

    void recordResponse() {
        hasResponse = true;
    }

    /** Returns whether a successful response has begun. */
    boolean hasResponse() {
        return hasResponse;
    }
}
