package io.tierlog.systemtests.protocol;

import io.tierlog.common.Endpoint;
import io.tierlog.systemtests.harness.Conditions;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** A blocking connection that sends exactly the request versions and bytes that a test gives it. */
public final class RawConnection implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream input;
    private final Deque<RequestHeader> pendingHeaders = new ArrayDeque<>();
    private int nextCorrelationId;

    public RawConnection(Endpoint address) throws IOException {
        this(new Socket(address.host(), address.port()));
    }

    public RawConnection(Socket connectedSocket) throws IOException {
        socket = connectedSocket;
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) Conditions.TIMEOUT.toMillis());
        input = new DataInputStream(socket.getInputStream());
    }

    /** Returns a request without its size prefix. */
    static byte[] encodeRequest(ApiMessage request, int version, int correlationId) {
        RequestHeader header = createHeader(request, version, correlationId);
        return MessageUtil.byteBufferToArray(
                RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version));
    }

    /** Sends a request and returns its response, which {@code R} must be the type of. */
    @SuppressWarnings("TypeParameterUnusedInFormals")
    public <R extends ApiMessage> R call(ApiMessage request, int version) throws IOException {
        sendRequest(request, version);
        return receiveResponse();
    }

    public void sendRequest(ApiMessage request, int version) throws IOException {
        if (!(request instanceof ProduceRequestData produce && produce.acks() == 0)) {
            pendingHeaders.addLast(createHeader(request, version, nextCorrelationId));
        }
        sendFrame(encodeRequest(request, version, nextCorrelationId++));
    }

    /** Reads the response to the oldest unanswered request, and checks its correlation id and its length. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    public <R extends ApiMessage> R receiveResponse() throws IOException {
        ByteBuffer frame = receiveFrame();
        RequestHeader header = pendingHeaders.removeFirst();
        ResponseHeader responseHeader =
                ResponseHeader.parse(frame, header.apiKey().responseHeaderVersion(header.apiVersion()));
        ApiMessage response = header.apiKey().messageType.newResponse();
        response.read(new ByteBufferAccessor(frame), header.apiVersion());
        if (responseHeader.correlationId() != header.correlationId() || frame.hasRemaining()) {
            throw new AssertionError("The response %s with %d extra bytes does not match %s"
                    .formatted(responseHeader, frame.remaining(), header));
        }
        return (R) response;
    }

    /** Like {@link #call}, without the generated parser, which takes cubic time for a keyed array with equal keys. */
    Struct callForStruct(ApiMessage request, int version) throws IOException {
        sendRequest(request, version);
        ApiKeys apiKey = pendingHeaders.removeFirst().apiKey();
        ByteBuffer frame = receiveFrame();
        ResponseHeader.parse(frame, apiKey.responseHeaderVersion((short) version));
        return apiKey.messageType.responseSchemas()[version].read(frame);
    }

    void sendFrame(byte[] frame) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + frame.length)
                        .putInt(frame.length)
                        .put(frame)
                        .array());
    }

    /** Returns the next frame; throws {@link java.io.EOFException} if the broker has closed the connection. */
    ByteBuffer receiveFrame() throws IOException {
        byte[] frame = new byte[input.readInt()];
        input.readFully(frame);
        return ByteBuffer.wrap(frame);
    }

    int getAvailableBytes() throws IOException {
        return input.available();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private static RequestHeader createHeader(ApiMessage request, int version, int correlationId) {
        return new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "raw", correlationId);
    }
}
