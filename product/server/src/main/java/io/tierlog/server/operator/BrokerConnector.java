package io.tierlog.server.operator;

import io.tierlog.common.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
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
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * The connections of one operator call. A frozen broker still accepts connections, so among several servers one is
 * selected by its answer to ApiVersions, and the next is tried in parallel after a short delay. Blocking.
 */
final class BrokerConnector implements AutoCloseable {
    private static final int MAX_RESPONSE_BYTES = 256 << 20;
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration NEXT_ATTEMPT_DELAY = Duration.ofMillis(500);
    private static final long POLL_INTERVAL_MS = 100;

    private final AdminClientConfig config;
    private final List<InetSocketAddress> addresses;
    private final List<Endpoint> endpoints;
    private final Metrics metrics;
    private final Selector selector;
    private final List<String> failures = new ArrayList<>();

    /** The indexes in {@code addresses} that have not failed and have no attempt. An index is also a connection id. */
    private final NavigableSet<Integer> untriedIndexes = new TreeSet<>();

    private final SortedMap<Integer, Attempt> attempts = new TreeMap<>();
    private int selectedIndex;

    private record Attempt(long startNanos, boolean probeSent) {}

    BrokerConnector(AdminClientConfig config, List<String> servers) {
        LogContext logContext = new LogContext();
        this.config = config;
        this.addresses = ClientUtils.parseAndValidateAddresses(servers, ClientDnsLookup.USE_ALL_DNS_IPS);
        // A connection attempt replaces an IP address's host string by its reverse name.
        this.endpoints = addresses.stream()
                .map(address -> new Endpoint(address.getHostString(), address.getPort()))
                .toList();
        this.metrics = new Metrics();
        this.selector = new Selector(
                MAX_RESPONSE_BYTES,
                Selector.NO_IDLE_TIMEOUT_MS,
                metrics,
                Time.SYSTEM,
                "operator",
                Map.of(),
                false,
                ClientUtils.createChannelBuilder(config, Time.SYSTEM, logContext),
                logContext);
        IntStream.range(0, addresses.size()).forEach(untriedIndexes::add);
    }

    /** Selects a server that has not failed yet, and returns its address. Without {@code probesSoleServer}, a sole server need only accept the connection. */
    Endpoint connectToNextServer(boolean probesSoleServer) throws IOException {
        while (!untriedIndexes.isEmpty() || !attempts.isEmpty()) {
            if (!untriedIndexes.isEmpty()
                    && attempts.values().stream()
                            .allMatch(attempt -> hasElapsed(attempt.startNanos(), NEXT_ATTEMPT_DELAY))) {
                startAttempt(untriedIndexes.removeFirst());
            }
            selector.poll(POLL_INTERVAL_MS);
            for (int index : List.copyOf(attempts.keySet())) {
                if (advanceAttempt(index, probesSoleServer || addresses.size() > 1)) {
                    selectServer(index);
                    return getEndpoint(index);
                }
            }
        }
        throw new IOException("No broker is reachable (" + String.join("; ", failures) + ")");
    }

    /** Sends {@code request} to the selected server, and returns its response. */
    ByteBuffer exchangeFrames(ByteBuffer request, Duration timeout) throws IOException {
        sendFrame(selectedIndex, request);
        long startNanos = System.nanoTime();
        while (true) {
            selector.poll(POLL_INTERVAL_MS);
            if (!selector.completedReceives().isEmpty()) {
                return selector.completedReceives().iterator().next().payload();
            }
            requireProgress(selectedIndex, startNanos, timeout);
        }
    }

    /** Records the {@code failure} of the selected server. */
    void abandonServer(IOException failure) {
        failAttempt(selectedIndex, failure);
    }

    @Override
    public void close() {
        try (metrics) {
            selector.close();
        }
    }

    private void startAttempt(int index) {
        try {
            selector.connect(
                    Integer.toString(index),
                    addresses.get(index),
                    Selectable.USE_DEFAULT_BUFFER_SIZE,
                    Selectable.USE_DEFAULT_BUFFER_SIZE);
            attempts.put(index, new Attempt(System.nanoTime(), false));
        } catch (IOException e) {
            failAttempt(index, e);
        }
    }

    /** Returns whether the server has answered, or is connected and needs no probe. */
    private boolean advanceAttempt(int index, boolean needsProbe) {
        String connectionId = Integer.toString(index);
        Attempt attempt = Objects.requireNonNull(attempts.get(index));
        if (selector.completedReceives().stream()
                .anyMatch(receive -> receive.source().equals(connectionId))) {
            return true;
        }
        try {
            if (attempt.probeSent()) {
                requireProgress(
                        index,
                        attempt.startNanos(),
                        Duration.ofMillis(config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG)));
            } else if (!selector.isChannelReady(connectionId)) {
                requireProgress(index, attempt.startNanos(), CONNECT_TIMEOUT);
            } else if (!needsProbe) {
                return true;
            } else {
                RequestHeader header = new RequestHeader(
                        ApiKeys.API_VERSIONS, (short) 0, config.getString(AdminClientConfig.CLIENT_ID_CONFIG), 0);
                sendFrame(
                        index,
                        new ApiVersionsRequest.Builder()
                                .build(header.apiVersion())
                                .serializeWithHeader(header));
                attempts.put(index, new Attempt(System.nanoTime(), true));
            }
        } catch (IOException e) {
            failAttempt(index, e);
        }
        return false;
    }

    private void selectServer(int index) {
        selectedIndex = index;
        attempts.remove(index);
        attempts.keySet().forEach(otherIndex -> selector.close(Integer.toString(otherIndex)));
        untriedIndexes.addAll(attempts.keySet());
        attempts.clear();
    }

    private void failAttempt(int index, IOException failure) {
        attempts.remove(index);
        selector.close(Integer.toString(index));
        failures.add(getEndpoint(index) + ": " + failure.getMessage());
    }

    private Endpoint getEndpoint(int index) {
        return endpoints.get(index);
    }

    private void sendFrame(int index, ByteBuffer frame) {
        selector.send(new NetworkSend(Integer.toString(index), ByteBufferSend.sizePrefixed(frame)));
    }

    private void requireProgress(int index, long startNanos, Duration timeout) throws IOException {
        ChannelState state = selector.disconnected().get(Integer.toString(index));
        if (state != null) {
            throw new IOException(describeDisconnect(state), state.exception());
        }
        if (hasElapsed(startNanos, timeout)) {
            throw new SocketTimeoutException("no response within %d ms".formatted(timeout.toMillis()));
        }
    }

    private static boolean hasElapsed(long startNanos, Duration duration) {
        return System.nanoTime() - startNanos > duration.toNanos();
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
