package io.tierlog.benchmark.requests;

import io.tierlog.common.config.ClusterSecret;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Stream;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.SaslClient;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.security.scram.internals.ScramSaslClient;

/** A blocking connection of the built-in super user to a broker on loopback. It uses the latest stable version of each type. */
final class RequestConnection implements AutoCloseable {
    private static final String MECHANISM = "SCRAM-SHA-512";
    private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(5);

    private final Socket socket;

    RequestConnection(int port, String password) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout((int) RESPONSE_TIMEOUT.toMillis());
        callBroker(new SaslHandshakeRequestData().setMechanism(MECHANISM));
        SaslClient login = new ScramSaslClient.ScramSaslClientFactory()
                .createSaslClient(
                        new String[] {MECHANISM},
                        null,
                        "kafka",
                        "",
                        Map.of(),
                        callbacks -> answerCallbacks(callbacks, password));
        for (byte[] message = login.evaluateChallenge(new byte[0]); !login.isComplete(); ) {
            var response =
                    (SaslAuthenticateResponseData) callBroker(new SaslAuthenticateRequestData().setAuthBytes(message));
            message = login.evaluateChallenge(response.authBytes());
        }
    }

    static short getVersion(ApiKeys apiKey) {
        // Only Kafka's brokers send the later versions of AddPartitionsToTxn.
        return apiKey == ApiKeys.ADD_PARTITIONS_TO_TXN ? 3 : apiKey.latestVersion(false);
    }

    /** Returns a request with its size prefix and its header. */
    static byte[] encodeFrame(ApiKeys apiKey, ByteBuffer body) {
        RequestHeader header = new RequestHeader(apiKey, getVersion(apiKey), "benchmark", 0);
        ByteBuffer headerBytes = MessageUtil.toByteBufferAccessor(header.data(), header.headerVersion())
                .buffer();
        int sizeBytes = headerBytes.remaining() + body.remaining();
        return ByteBuffer.allocate(Integer.BYTES + sizeBytes)
                .putInt(sizeBytes)
                .put(headerBytes)
                .put(body)
                .array();
    }

    static byte[] encodeFrame(ApiMessage request) {
        ApiKeys apiKey = ApiKeys.forId(request.apiKey());
        return encodeFrame(
                apiKey,
                MessageUtil.toByteBufferAccessor(request, getVersion(apiKey)).buffer());
    }

    /** Counts the error codes by the schema, because the generated parser takes cubic time for equal keys. */
    static Map<Errors, Integer> countErrors(ApiKeys apiKey, byte[] frame) {
        Map<Errors, Integer> counts = new EnumMap<>(Errors.class);
        collectErrors(apiKey.messageType.responseSchemas()[getVersion(apiKey)].read(skipHeader(apiKey, frame)), counts);
        return counts;
    }

    ApiMessage callBroker(ApiMessage request) throws IOException {
        ApiKeys apiKey = ApiKeys.forId(request.apiKey());
        ApiMessage response = apiKey.messageType.newResponse();
        response.read(
                new ByteBufferAccessor(skipHeader(apiKey, exchangeFrame(encodeFrame(request)))), getVersion(apiKey));
        return response;
    }

    /** Returns the response without its size prefix. */
    byte[] exchangeFrame(byte[] frame) throws IOException {
        socket.getOutputStream().write(frame);
        DataInputStream input = new DataInputStream(socket.getInputStream());
        byte[] response = new byte[input.readInt()];
        input.readFully(response);
        return response;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private static ByteBuffer skipHeader(ApiKeys apiKey, byte[] frame) {
        ByteBuffer buffer = ByteBuffer.wrap(frame);
        ResponseHeader.parse(buffer, apiKey.responseHeaderVersion(getVersion(apiKey)));
        return buffer;
    }

    private static void collectErrors(Struct struct, Map<Errors, Integer> counts) {
        for (BoundField field : struct.schema().fields()) {
            if (field.def.name.equals("error_code")) {
                counts.merge(Errors.forCode((Short) struct.get(field)), 1, Integer::sum);
            } else if (struct.get(field) instanceof Object[] elements) {
                Stream.of(elements)
                        .filter(Struct.class::isInstance)
                        .forEach(element -> collectErrors((Struct) element, counts));
            }
        }
    }

    private static void answerCallbacks(Callback[] callbacks, String password) {
        for (Callback callback : callbacks) {
            if (callback instanceof NameCallback name) {
                name.setName(ClusterSecret.NODE_USER_NAME);
            } else if (callback instanceof PasswordCallback secret) {
                secret.setPassword(password.toCharArray());
            }
        }
    }
}
