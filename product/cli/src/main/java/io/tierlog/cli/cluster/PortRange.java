package io.tierlog.cli.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The reservation of {@link ClusterLayout#PORT_COUNT} free loopback ports below the ephemeral range. It listens on the
 * last port, which no node uses, so reservations exclude each other across processes and end with their owner.
 */
public final class PortRange implements Closeable {
    private static final int FIRST_BASE_PORT = 10_000;
    private static final int RANGE_COUNT = 110;

    /** The ranges below port 16,384 are tried first, because the ephemeral ports of some systems start there, not at 32,768. */
    private static final int PREFERRED_RANGE_COUNT = (16_384 - FIRST_BASE_PORT) / ClusterLayout.PORT_COUNT;

    private final ServerSocket reservation;

    private PortRange(ServerSocket reservation) {
        this.reservation = reservation;
    }

    public static PortRange reserveRange() throws IOException {
        int firstIndex = RandomGenerator.getDefault().nextInt(PREFERRED_RANGE_COUNT);
        for (int attempt = 0; attempt < RANGE_COUNT; attempt++) {
            int rangeIndex = attempt < PREFERRED_RANGE_COUNT ? (firstIndex + attempt) % PREFERRED_RANGE_COUNT : attempt;
            int basePort = FIRST_BASE_PORT + rangeIndex * ClusterLayout.PORT_COUNT;
            int lastPort = basePort + ClusterLayout.PORT_COUNT - 1;
            ServerSocket reservation;
            try {
                reservation = bindPort(lastPort);
            } catch (BindException _) {
                continue;
            }
            if (IntStream.range(basePort, lastPort).allMatch(PortRange::isPortFree)) {
                return new PortRange(reservation);
            }
            reservation.close();
        }
        throw new IOException(
                "No range of %d ports is free from port %d on".formatted(ClusterLayout.PORT_COUNT, FIRST_BASE_PORT));
    }

    public int getBasePort() {
        return reservation.getLocalPort() - ClusterLayout.PORT_COUNT + 1;
    }

    @Override
    public void close() throws IOException {
        reservation.close();
    }

    public static boolean isPortFree(int port) {
        try (ServerSocket _ = bindPort(port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    public static boolean isPortListening(int port) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 1000);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
