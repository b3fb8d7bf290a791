package io.tierlog.tiering.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ColdExecutorTest {
    private static final int READ_BYTES = 1 << 20;

    private final Simulation simulation = new Simulation(1);
    private final NodeEnvironment environment = simulation.createNode("broker").start();
    private final EventLoop loop = environment.threads().createEventLoop("tiering");
    private final ByteBuf batches = Unpooled.wrappedBuffer(new byte[READ_BYTES]);
    private boolean hasUploadPriority;
    private final ColdExecutor executor = new ColdExecutor(
            environment.clock(), environment.threads(), environment.metrics(), 4 << 20, loop, () -> hasUploadPriority);
    private long deliveredBytes;

    @Test
    void deliversOnlyTheMinimumRateWhileUploadsHavePriority() {
        hasUploadPriority = true;
        loop.execute(this::deliverRepeatedly);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(measureBytesPerSecond()).isBetween(110_000_000L, 145_000_000L);

        hasUploadPriority = false;
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(measureBytesPerSecond()).isGreaterThan(400_000_000L);
    }

    private long measureBytesPerSecond() {
        long startBytes = deliveredBytes;
        simulation.runFor(Duration.ofSeconds(1));
        return deliveredBytes - startBytes;
    }

    private void deliverRepeatedly() {
        executor.runRemoteDelivery("job", READ_BYTES, () -> batches).thenRun(() -> {
            deliveredBytes += READ_BYTES;
            deliverRepeatedly();
        });
    }
}
