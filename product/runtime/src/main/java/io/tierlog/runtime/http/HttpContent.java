package io.tierlog.runtime.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;

/** The status and the body of one HTTP response. */
@SuppressWarnings("ArrayRecordComponent")
public record HttpContent(HttpResponseStatus status, String contentType, byte[] body) {
    public static HttpContent createText(HttpResponseStatus status, String text) {
        return new HttpContent(status, "text/plain; charset=utf-8", (text + "\n").getBytes(StandardCharsets.UTF_8));
    }
}
