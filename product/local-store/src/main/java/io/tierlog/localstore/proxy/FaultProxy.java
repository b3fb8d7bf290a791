package io.tierlog.localstore.proxy;

import io.tierlog.common.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An HTTP proxy in front of an S3 service that injects faults. It forwards headers unchanged, so signatures stay
 * valid. Each client connection goes to the next back end that accepts a connection. Thread-safe.
 */
public final class FaultProxy implements FaultControl, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FaultProxy.class);
    private static final int ACCEPT_BACKLOG = 4096;
    private static final int MAX_HELD_REQUEST_COUNT = 1024;

    private final ServerSocketChannel listener;
    private final URI endpoint;
    private final List<URI> backends;
    private final AtomicInteger nextBackendIndex = new AtomicInteger();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final TrafficCounter counter = new TrafficCounter();
    private final Queue<BufferedRequest> heldRequests = new ArrayBlockingQueue<>(MAX_HELD_REQUEST_COUNT);
    private final SplittableRandom random = new SplittableRandom(0);
    private volatile List<ActiveRule> activeRules = List.of();

    private FaultProxy(ServerSocketChannel listener, URI endpoint, List<URI> backends) {
        this.listener = listener;
        this.endpoint = endpoint;
        this.backends = backends;
    }

    /** Starts a proxy on loopback, without rules. A {@code port} of 0 selects a free port. */
    public static FaultProxy start(int port, List<URI> backends) throws IOException {
        return start(new Endpoint("127.0.0.1", port), backends);
    }

    public static FaultProxy start(Endpoint address, List<URI> backends) throws IOException {
        if (backends.isEmpty()
                || !backends.stream().allMatch(url -> "http".equals(url.getScheme()) && url.getHost() != null)) {
            throw new IllegalArgumentException("backends=" + backends + " must be one or more http:// URLs");
        }
        ServerSocketChannel listener = ServerSocketChannel.open();
        try {
            listener.setOption(StandardSocketOptions.SO_REUSEADDR, true);
            listener.bind(new InetSocketAddress(address.host(), address.port()), ACCEPT_BACKLOG);
        } catch (IOException failure) {
            listener.close();
            throw new IOException("Cannot listen on address=%s: %s".formatted(address, failure.getMessage()), failure);
        }
        URI endpoint = URI.create(
                "http://" + new Endpoint(address.host(), listener.socket().getLocalPort()));
        FaultProxy proxy = new FaultProxy(listener, endpoint, List.copyOf(backends));
        proxy.threads.execute(proxy::acceptConnections);
        return proxy;
    }

    public URI getEndpoint() {
        return endpoint;
    }

    @Override
    public synchronized void setRules(List<FaultRule> rules) {
        List<ActiveRule> previousRules = activeRules;
        activeRules =
                rules.stream().map(rule -> new ActiveRule(rule, random.split())).toList();
        previousRules.forEach(ActiveRule::removeRule);
    }

    @Override
    public void setRules(FaultRule... rules) {
        setRules(List.of(rules));
    }

    @Override
    public List<Integer> deliverHeldRequests() throws IOException {
        List<Integer> statusCodes = new ArrayList<>();
        for (BufferedRequest request = heldRequests.poll(); request != null; request = heldRequests.poll()) {
            try (HttpConnection backend = connectToBackend()) {
                request.writeRequest(backend);
                statusCodes.add(
                        ProxySession.readResponseHeader(backend).status().code());
            }
        }
        return statusCodes;
    }

    @Override
    public ProxyStatistics getStatistics() {
        return counter.getStatistics(heldRequests.size());
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
        threads.close();
    }

    TrafficCounter getTrafficCounter() {
        return counter;
    }

    List<ActiveRule> getActiveRules() {
        return activeRules;
    }

    void holdRequest(BufferedRequest request) throws IOException {
        if (!heldRequests.offer(request)) {
            throw new IOException("Cannot hold more than " + MAX_HELD_REQUEST_COUNT + " requests");
        }
    }

    HttpConnection connectToBackend() throws IOException {
        IOException lastFailure = null;
        int firstIndex = nextBackendIndex.getAndIncrement();
        for (int attempt = 0; attempt < backends.size(); attempt++) {
            URI backend = backends.get(Math.floorMod(firstIndex + attempt, backends.size()));
            try {
                int port = backend.getPort() < 0 ? 80 : backend.getPort();
                return HttpConnection.connectToServer(new InetSocketAddress(backend.getHost(), port));
            } catch (IOException failure) {
                lastFailure = failure;
            }
        }
        throw new IOException("None of backends=" + backends + " accepts a connection", lastFailure);
    }

    private void acceptConnections() {
        while (listener.isOpen()) {
            try {
                SocketChannel socket = listener.accept();
                try {
                    threads.execute(() -> serveConnection(socket));
                } catch (RejectedExecutionException _) {
                    socket.close();
                }
            } catch (IOException failure) {
                if (listener.isOpen()) {
                    LOG.warn("Cannot accept a connection on endpoint={}: {}", endpoint, failure.toString());
                }
            }
        }
    }

    private void serveConnection(SocketChannel socket) {
        try (socket;
                ProxySession session = new ProxySession(this, counter, HttpConnection.acceptClient(socket))) {
            boolean keepAlive;
            do {
                keepAlive = session.serveRequest();
            } while (keepAlive);
        } catch (IOException | InterruptedException failure) {
            LOG.debug("Connection ended: {}", failure.toString());
        }
    }
}
