package io.tierlog.objectstore.s3;

import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tierlog.common.format.Checksums;
import io.tierlog.objectstore.UploadPacer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/** One PutObject or UploadPart, and its result. */
final class BodyUpload implements DirectRequest {
    static final String CONTENT_TYPE = "application/octet-stream";

    private final String key;
    private final ByteBuffer body;
    private final UploadPacer pacer;
    private final Consumer<SdkHttpRequest.Builder> parameters;
    private final @Nullable SlowPutDetector conditionalPuts;
    private OptionalInt checksum = OptionalInt.empty();
    private volatile @Nullable String entityTag;

    /**
     * @param parameters adds what is particular to the operation
     * @param conditionalPuts null unless the key must be absent
     */
    BodyUpload(
            String key,
            ByteBuffer content,
            UploadPacer pacer,
            Consumer<SdkHttpRequest.Builder> parameters,
            @Nullable SlowPutDetector conditionalPuts) {
        this.key = key;
        this.body = content.slice();
        this.pacer = pacer;
        this.parameters = parameters;
        this.conditionalPuts = conditionalPuts;
    }

    static String encodeChecksum(int checksum) {
        return Base64.getEncoder()
                .encodeToString(
                        ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array());
    }

    @Override
    public String getKey() {
        return key;
    }

    @Override
    public SdkHttpMethod getMethod() {
        return SdkHttpMethod.PUT;
    }

    @Override
    public int getTransferBytes() {
        return body.remaining();
    }

    @Override
    public void addParameters(SdkHttpRequest.Builder request) {
        request.putHeader("Content-Type", CONTENT_TYPE)
                .putHeader("Content-Length", Integer.toString(body.remaining()))
                .putHeader(ChecksummedPayloadAuthScheme.CHECKSUM_HEADER, encodeChecksum(getChecksum()));
        if (isConditional()) {
            request.putHeader("If-None-Match", "*");
        }
        parameters.accept(request);
    }

    @Override
    public ByteBuffer getBody() {
        return body.duplicate();
    }

    @Override
    public UploadPacer getPacer() {
        return pacer;
    }

    @Override
    public boolean acceptResponse(HttpResponse response) throws IOException {
        if (response.status().equals(HttpResponseStatus.OK)) {
            recordEntityTag(response.headers().get(HttpHeaderNames.ETAG));
            return true;
        }
        return isRefusal(response.status().code());
    }

    @Override
    public void readContent(HttpContent content) {}

    /** After a 412, MinIO closes the connection without a Connection: close header. */
    @Override
    public boolean keepsConnection(long durationNanos) {
        return entityTag != null
                && (conditionalPuts == null || !conditionalPuts.recordPut(body.remaining(), durationNanos));
    }

    boolean isConditional() {
        return conditionalPuts != null;
    }

    /** Returns whether {@code statusCode} says that the key of a conditional PUT exists. */
    boolean isRefusal(int statusCode) {
        return isConditional() && statusCode == HttpResponseStatus.PRECONDITION_FAILED.code();
    }

    /** Returns the CRC32C of the body, which the first call computes. */
    int getChecksum() {
        if (checksum.isEmpty()) {
            checksum = OptionalInt.of(Checksums.computeCrc32c(getBody()));
        }
        return checksum.getAsInt();
    }

    /** A response with status 200 but without an entity tag may have an error in its body, and proves no write. */
    void recordEntityTag(@Nullable String responseTag) throws IOException {
        if (responseTag == null) {
            throw new IOException("The response lacks the field ETag");
        }
        entityTag = responseTag;
    }

    /** Returns null unless the store has written the body. */
    @Nullable
    String findEntityTag() {
        return entityTag;
    }
}
