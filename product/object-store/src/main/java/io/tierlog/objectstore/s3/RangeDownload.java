package io.tierlog.objectstore.s3;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import io.tierlog.objectstore.UploadPacer;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/** One ranged GET. One thread at a time fills its target. */
final class RangeDownload implements DirectRequest {
    private final String key;
    private final String range;
    private final ByteBuffer target;
    private volatile boolean hasResponse;

    RangeDownload(String key, long position, ByteBuffer destination) {
        this.key = key;
        this.range = position + "-" + (position + destination.remaining() - 1);
        this.target = destination.slice();
    }

    @Override
    public String getKey() {
        return key;
    }

    @Override
    public SdkHttpMethod getMethod() {
        return SdkHttpMethod.GET;
    }

    @Override
    public int getTransferBytes() {
        return target.limit();
    }

    @Override
    public void addParameters(SdkHttpRequest.Builder request) {
        request.putHeader("Range", getRangeHeader());
    }

    @Override
    public ByteBuffer getBody() {
        return ByteBuffer.allocate(0);
    }

    @Override
    public UploadPacer getPacer() {
        return UploadPacer.NONE;
    }

    @Override
    public boolean acceptResponse(HttpResponse response) {
        hasResponse = response.status().equals(HttpResponseStatus.PARTIAL_CONTENT)
                && matchesContentRange(response.headers().get(HttpHeaderNames.CONTENT_RANGE));
        return hasResponse;
    }

    @Override
    public void readContent(HttpContent content) throws IOException {
        ByteBuf bytes = content.content();
        if (bytes.readableBytes() > target.remaining()
                || (content instanceof LastHttpContent && bytes.readableBytes() < target.remaining())) {
            throw new IOException("The response has bodyBytes=%d, expected %d"
                    .formatted(target.position() + bytes.readableBytes(), target.limit()));
        }
        target.put(bytes.nioBuffer());
    }

    @Override
    public boolean keepsConnection(long durationNanos) {
        return true;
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
