package io.tierlog.objectstore.s3;

import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.tierlog.objectstore.UploadPacer;
import java.io.IOException;
import java.nio.ByteBuffer;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/** A transfer that a {@link DirectClient} or the SDK can make. One thread at a time uses it. */
interface DirectRequest {
    String getKey();

    SdkHttpMethod getMethod();

    /** Returns the size of the body that is sent or received. */
    int getTransferBytes();

    /** Adds the headers and the query, which are then signed. */
    void addParameters(SdkHttpRequest.Builder request);

    /** Returns a new view of the body to send. */
    ByteBuffer getBody();

    UploadPacer getPacer();

    /** Returns whether {@code response} is the result of this request, and throws if it is a malformed one. */
    boolean acceptResponse(HttpResponse response) throws IOException;

    /** Reads the next part of the body of an accepted response. */
    void readContent(HttpContent content) throws IOException;

    /** Returns whether the connection should take further requests, after an accepted response that took {@code durationNanos}. */
    boolean keepsConnection(long durationNanos);
}
