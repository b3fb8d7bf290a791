package io.tierlog.localstore.proxy;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** A request with its whole body in memory. */
record BufferedRequest(HttpRequest header, byte[] body) {
    private static final int MAX_BODY_BYTES = 128 << 20;

    static BufferedRequest readBody(HttpRequest header, HttpConnection source) throws IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        HttpContent fragment;
        do {
            fragment = source.readContent();
            body.writeBytes(ByteBufUtil.getBytes(fragment.content()));
            fragment.release();
            if (body.size() > MAX_BODY_BYTES) {
                throw new IOException("The body of uri=%s exceeds %d bytes".formatted(header.uri(), MAX_BODY_BYTES));
            }
        } while (!(fragment instanceof LastHttpContent));
        return new BufferedRequest(header, body.toByteArray());
    }

    void writeRequest(HttpConnection destination) throws IOException {
        destination.writeObject(header);
        destination.writeObject(new DefaultLastHttpContent(Unpooled.wrappedBuffer(body)));
    }
}
