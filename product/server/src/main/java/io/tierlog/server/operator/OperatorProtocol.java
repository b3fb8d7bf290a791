package io.tierlog.server.operator;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tierlog.common.RequestException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;

/**
 * The wire format of the operator API, which uses an unadvertised API key on the Kafka port. A request is Kafka's request
 * header v1 and one JSON document. A response is the correlation id, a 16-bit Kafka error code and one JSON document:
 * the result, or the error message as a string. Unknown fields are ignored, so adding one needs no new version.
 */
public final class OperatorProtocol {
    /** Far above the keys that Kafka assigns. */
    public static final short API_KEY = 30_000;

    public static final short VERSION = 0;
    public static final short REQUEST_HEADER_VERSION = 1;

    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .registerSubtypes(OperatorRequest.class.getPermittedSubclasses())
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private OperatorProtocol() {}

    /** Returns the request without the size prefix. */
    public static ByteBuffer encodeRequest(OperatorRequest<?> request, int correlationId, String clientId) {
        RequestHeaderData headerData = new RequestHeaderData()
                .setRequestApiKey(API_KEY)
                .setRequestApiVersion(VERSION)
                .setCorrelationId(correlationId)
                .setClientId(clientId);
        ByteBuffer header = MessageUtil.toByteBufferAccessor(headerData, REQUEST_HEADER_VERSION)
                .buffer();
        byte[] body = writeJson(request);
        return ByteBuffer.allocate(header.remaining() + body.length)
                .put(header)
                .put(body)
                .flip();
    }

    /**
     * Parses the bytes after the request header; throws {@link RequestException} if they are not a known request.
     *
     * @param authorizer gets the class of the request before its fields are decoded, and may throw
     */
    public static OperatorRequest<?> decodeRequest(short version, byte[] body, Consumer<Class<?>> authorizer) {
        if (version != VERSION) {
            throw new RequestException(
                    Errors.UNSUPPORTED_VERSION,
                    "Operator API version=%d is not supported; this broker supports version=%d"
                            .formatted(version, VERSION));
        }
        try {
            Class<?> operation = OperatorRequestScanner.findOperation(body);
            authorizer.accept(operation);
            OperatorRequestScanner.checkBody(operation, body);
            return (OperatorRequest<?>) MAPPER.readValue(body, operation);
        } catch (IOException e) {
            throw new RequestException(Errors.INVALID_REQUEST, "Invalid operator request: " + e.getMessage());
        }
    }

    /** Returns the bytes that follow the correlation id in a successful response. */
    public static byte[] encodeResult(Object result) {
        return encodeResponse(Errors.NONE, result);
    }

    /** Returns the bytes that follow the correlation id in an error response. */
    public static byte[] encodeFailure(RequestException failure) {
        return encodeResponse(failure.getError(), String.valueOf(failure.getMessage()));
    }

    /** Parses the bytes that follow the correlation id; throws {@link RequestException} for an error response. */
    public static <R> R decodeResponse(OperatorRequest<R> request, ByteBuffer response) throws IOException {
        Errors error = Errors.forCode(response.getShort());
        byte[] body = new byte[response.remaining()];
        response.get(body);
        if (error != Errors.NONE) {
            throw new RequestException(error, MAPPER.readValue(body, String.class));
        }
        return MAPPER.readerFor(getResponseType(request)).readValue(body);
    }

    private static Class<?> getResponseType(OperatorRequest<?> request) {
        return MAPPER.getTypeFactory()
                .findTypeParameters(MAPPER.constructType(request.getClass()), OperatorRequest.class)[0]
                .getRawClass();
    }

    private static byte[] encodeResponse(Errors error, Object value) {
        byte[] body = writeJson(value);
        return ByteBuffer.allocate(Short.BYTES + body.length)
                .putShort(error.code())
                .put(body)
                .array();
    }

    private static byte[] writeJson(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
