package io.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.simulatedio.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackgroundRequestsTest {
    /** The parameter is a sixteenth of the heap of a broker with 1 GiB and with 4 GiB. */
    @ParameterizedTest
    @ValueSource(ints = {24, 96})
    @SuppressWarnings("NullAway") // A request that waits, or that cannot be parsed, reaches no handler.
    void refusesAFrameWhileTheWaitingOnesFillTheQueue(int queueMib) {
        Simulation simulation = new Simulation(1);
        NodeEnvironment environment = simulation.createNode("broker").start();
        BackgroundRequests queue = new BackgroundRequests(
                environment.threads().createEventLoop("background"),
                null,
                environment.allocator(),
                (long) queueMib << 20);
        ByteBuffer largest = ByteBuffer.allocate(8 << 20).putShort(0, Short.MAX_VALUE);

        for (int round = 0; round < 2; round++) {
            for (int count = 0; count < queueMib / 8; count++) {
                assertThat(queue.submitRequest(null, null, largest, () -> {})).isNotDone();
            }
            assertThat(queue.submitRequest(null, null, ByteBuffer.allocate(1), () -> {})
                            .exceptionNow())
                    .hasMessageContaining("maxQueuedBytes");
            simulation.runFor(Duration.ofSeconds(1));
        }
    }
}
