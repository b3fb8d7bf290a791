package io.tierlog.simulatedio;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierlog.common.Endpoint;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import io.tierlog.common.io.NodeEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
    private static final Endpoint ADDRESS = new Endpoint("server", 1);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNetwork network = simulation.getNetwork();
    private final SimulatedNode server = simulation.createNode("server");
    private final SimulatedNode client = simulation.createNode("client");
    private final EventLoop clientLoop = client.start().threads().createEventLoop("client");
    private final RecordingHandler serverHandler = new RecordingHandler();
    private RecordingHandler clientHandler;
    private Connection serverEnd;
    private Connection clientEnd;

    @BeforeEach
    void startServerAndConnect() throws IOException {
        NodeEnvironment environment = server.start();
        environment
                .network()
                .listen(
                        ADDRESS,
                        List.of(new Network.Service(environment.threads().createEventLoop("server"), connection -> {
                            serverEnd = connection;
                            return serverHandler;
                        })));
        connectClient();
        simulation.runFor(Duration.ofSeconds(1));
    }

    @Test
    void holdsFramesInOneDirectionUntilHealed() {
        network.partitionOneWay(client, server);
        sendByte(clientEnd, 1);
        sendByte(serverEnd, 2);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(serverHandler.frames).isEmpty();
        assertThat(clientHandler.frames).containsExactly(new byte[] {2});
        network.healAll();
        sendByte(clientEnd, 3);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(serverHandler.frames).containsExactly(new byte[] {1}, new byte[] {3});
    }

    @Test
    void dropsHeldFramesOnReset() {
        network.isolate(server);
        sendByte(clientEnd, 1);
        network.resetConnections(server);
        network.healAll();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(serverHandler.frames).isEmpty();
        assertThat(serverHandler.closureCount).hasValue(1);
        assertThat(clientHandler.closureCount).hasValue(1);
    }

    @Test
    void timesOutConnectAcrossPartition() {
        network.partitionOneWay(server, client);
        long startNanos = simulation.getNowNanos();
        connectClient();
        simulation.runUntil(() -> clientHandler.closureCount.get() == 1);
        assertThat(simulation.getNowNanos() - startNanos).isEqualTo(Network.CONNECT_TIMEOUT.toNanos());
    }

    @Test
    void deliversToPausedProcessAfterResume() {
        server.pause();
        connectClient();
        sendByte(clientEnd, 1);
        sendByte(clientEnd, 2);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(serverHandler.frames).isEmpty();
        server.resume();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(serverHandler.frames).containsExactly(new byte[] {1}, new byte[] {2});
        assertThat(clientHandler.closureCount).hasValue(0);
    }

    @Test
    void staysSilentAfterPowerLossUntilRestartedHostResetsConnection() throws IOException {
        int silentCount = 0;
        for (int round = 0; round < 20; round++) {
            server.losePower();
            sendByte(clientEnd, 1);
            simulation.runFor(Duration.ofSeconds(5));
            silentCount += 1 - clientHandler.closureCount.get();
            RecordingHandler previousHandler = clientHandler;
            startServerAndConnect();
            assertThat(previousHandler.closureCount).hasValue(1);
        }
        assertThat(silentCount).isBetween(1, 19);
        assertThat(serverHandler.frames).isEmpty();
    }

    private void connectClient() {
        clientHandler = new RecordingHandler();
        clientEnd = client.getEnvironment().network().connect(ADDRESS, 0, clientLoop, clientHandler);
    }

    private static void sendByte(Connection connection, int value) {
        connection.send(Unpooled.buffer().writeByte(value));
    }
}
