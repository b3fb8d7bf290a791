package io.tierlog.server.operator;

import io.tierlog.common.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLException;
import org.apache.kafka.clients.ClientDnsLookup;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ByteBufferSend;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * The blocking client of the operator API. Each call uses its own connection, so the client holds no resources and is
 * thread-safe. A refusal is a {@link RequestException}; after an {@link IOException} the outcome is unknown.
 */
public final class OperatorClient {
    private static final String CONNECTION_ID = "operator";
    private static final int CORRELATION_ID = 1;
    private static final int MAX_RESPONSE_BYTES = 256 << 20;
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final long POLL_INTERVAL_MS = 100;

    private final AdminClientConfig config;

    /**
     * Creates a client.
     *
     * @param bootstrapServers a comma-separated list of {@code host:port}
     * @param clientProperties ordinary Kafka client properties: security settings, {@code client.id} and {@code
     *     request.timeout.ms}, to which a flush adds its own timeout
     */
    public OperatorClient(String bootstrapServers, Map<?, ?> clientProperties) {
        Map<Object, Object> properties = new HashMap<>(clientProperties);
        properties.put(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
        this.config = new AdminClientConfig(properties);
    }

    /** Sends {@code request} to the first bootstrap server that accepts a connection. */
    public <R> R sendRequest(OperatorRequest<R> request) throws IOException {
        return sendToFirstReachable(config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG), request);
    }

    /** Sends {@code request} to the broker at {@code address}, as {@link ClusterDescription} lists it. */
    public <R> R sendRequest(Endpoint address, OperatorRequest<R> request) throws IOException {
        return sendToFirstReachable(List.of(address.toString()), request);
    }

    private <R> R sendToFirstReachable(List<String> servers, OperatorRequest<R> request) throws IOException {
        LogContext logContext = new LogContext();
        try (Metrics metrics = new Metrics();
                Selector selector = new Selector(
                        MAX_RESPONSE_BYTES,
                        Selector.NO_IDLE_TIMEOUT_MS,
                        metrics,
                        Time.SYSTEM,
                        CONNECTION_ID,
                        Map.of(),
                        false,
                        ClientUtils.createChannelBuilder(config, Time.SYSTEM, logContext),
                        logContext)) {
            List<String> failures = new ArrayList<>();

            for (InetSocketAddress address :
                    ClientUtils.parseAndValidateAddresses(servers, ClientDnsLookup.USE_ALL_DNS_IPS)) {
                try {
                    connect(selector, address);
                    // A frozen broker still accepts connections. Only a request that changes nothing may be repeated.
                    if (request instanceof OperatorRequest.DescribeCluster
                            || request instanceof OperatorRequest.DescribePlacement) {
                        return exchangeMessages(selector, request);
                    }
                } catch (IOException e) {
                    selector.close(CONNECTION_ID);

                    failures.add("%s:%d: %s".formatted(address.getHostString(), address.getPort(), e.getMessage()));
                    continue;
                }
                return exchangeMessages(selector, request);
            }
            throw new IOException("No broker is reachable (" + String.join("; ", failures) + ")");
        }
    }

    private static void connect(Selector selector, InetSocketAddress address) throws IOException {
        selector.connect(
                CONNECTION_ID, address, Selectable.USE_DEFAULT_BUFFER_SIZE, Selectable.USE_DEFAULT_BUFFER_SIZE);
        pollUntil(selector, CONNECT_TIMEOUT, () -> selector.isChannelReady(CONNECTION_ID));
    }

    private <R> R exchangeMessages(Selector selector, OperatorRequest<R> request) throws IOException {
        ByteBuffer encoded = OperatorProtocol.encodeRequest(
                request, CORRELATION_ID, config.getString(AdminClientConfig.CLIENT_ID_CONFIG));
        selector.send(new NetworkSend(CONNECTION_ID, ByteBufferSend.sizePrefixed(encoded)));
        Duration timeout = Duration.ofMillis(config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG))
                .plusMillis(request instanceof OperatorRequest.Flush flush ? flush.timeoutMs() : 0);
        pollUntil(selector, timeout, () -> !selector.completedReceives().isEmpty());
        ByteBuffer response = selector.completedReceives().iterator().next().payload();
        if (response.remaining() < Integer.BYTES + Short.BYTES || response.getInt() != CORRELATION_ID) {
            throw new IOException("The response is not an operator API response");
        }
        return OperatorProtocol.decodeResponse(request, response);
    }

    private static void pollUntil(Selector selector, Duration timeout, BooleanSupplier condition) throws IOException {
        long startNanos = System.nanoTime();
        while (true) {
            selector.poll(POLL_INTERVAL_MS);
            if (condition.getAsBoolean()) {
                return;
            }
            ChannelState state = selector.disconnected().get(CONNECTION_ID);
            if (state != null) {
                throw new IOException(describeDisconnect(state), state.exception());
            }
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new SocketTimeoutException("no response within %d ms".formatted(timeout.toMillis()));
            }
        }
    }

    private static String describeDisconnect(ChannelState state) {
        if (state.exception() != null) {
            // The reason for a failed TLS handshake is in the cause.
            Throwable cause = state.exception().getCause();
            return state.exception().getMessage() + (cause instanceof SSLException ? ": " + cause.getMessage() : "");
        }
        return state.state() == ChannelState.State.NOT_CONNECTED
                ? "connection failed"
                : "the broker closed the connection, as it does if the client lacks the TLS or SASL settings";
    }
}
