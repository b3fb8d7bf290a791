package io.tierlog.systemtests.scenarios;

import io.tierlog.common.Endpoint;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;

/** Relays TCP connections on loopback to one server, and can discard what the server sends. */
final class LossyRelay implements Closeable {
    private final ServerSocket listener;
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    private final Endpoint server;
    private volatile boolean discardingResponses;
    private volatile boolean refusing;

    LossyRelay(Endpoint server) throws IOException {
        this(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()), server);
    }

    LossyRelay(Endpoint address, Endpoint server) throws IOException {
        this(new ServerSocket(address.port(), 50, InetAddress.getByName(address.host())), server);
    }

    private LossyRelay(ServerSocket listener, Endpoint server) {
        this.listener = listener;
        this.server = server;
        Thread.ofPlatform().daemon().start(this::acceptConnections);
    }

    Endpoint getAddress() {
        return new Endpoint(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
    }

    void discardResponses() {
        discardingResponses = true;
    }

    /** Closes the current connections, and relays later ones completely. */
    void resetConnections() throws IOException {
        for (Socket socket = sockets.poll(); socket != null; socket = sockets.poll()) {
            socket.close();
        }
        discardingResponses = false;
    }

    /** Closes the current connections, and while {@code isRefusing} each new one too. */
    void setRefusing(boolean isRefusing) throws IOException {
        refusing = isRefusing;
        resetConnections();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        resetConnections();
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            try {
                Socket clientSocket = listener.accept();
                sockets.add(clientSocket);
                if (refusing) {
                    clientSocket.close();
                    continue;
                }
                Socket serverSocket = new Socket(server.host(), server.port());
                sockets.add(serverSocket);
                Thread.ofPlatform().daemon().start(() -> copyBytes(clientSocket, serverSocket, () -> false));
                Thread.ofPlatform()
                        .daemon()
                        .start(() -> copyBytes(serverSocket, clientSocket, () -> discardingResponses));
            } catch (IOException _) {
                // The listener is closed, or the server is down and the client will time out.
            }
        }
    }

    private static void copyBytes(Socket source, Socket target, BooleanSupplier discarding) {
        try (source;
                target) {
            target.setTcpNoDelay(true);
            InputStream input = source.getInputStream();
            byte[] buffer = new byte[8192];
            for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                if (!discarding.getAsBoolean()) {
                    target.getOutputStream().write(buffer, 0, count);
                }
            }
        } catch (IOException _) {
            // One side has closed the connection, and the other is closed now too.
        }
    }
}
