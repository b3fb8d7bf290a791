package io.tierlog.server;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.network.ClientConnection;
import io.tierlog.server.network.Exchange;
import io.tierlog.server.network.RequestProcessor;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * Delays the requests of an event loop that has not run for long enough to get its broker fenced. Most changes do not
 * wait for a fenced broker, so the loop's image may lack acknowledged changes until a read barrier succeeds. Owned by that loop.
 */
final class PauseGuard implements RequestProcessor {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    /** Below the controller's timeout of 1 s minus the heartbeat interval. */
    private static final long MIN_PAUSE_NANOS = Duration.ofMillis(700).toNanos();

    /** Without an answer in this time the requests start anyway, because the controllers may have no quorum. */
    private static final long BARRIER_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    /** A pause can outlast the lease. Its renewal gets this time, so that the clients of a broker that is not cut off are not refused. */
    private static final long LEASE_TIMEOUT_NANOS = ControllerRequest.ISOLATION_TIMEOUT.toNanos();

    private final RequestProcessor dispatcher;
    private final ControllerClient controller;
    private final BooleanSupplier hasLease;
    private final EventLoop loop;
    private final Clock clock;
    private long lastRunNanos;

    /** The times of the last ticks, oldest first. The loop polls its sockets between two ticks. */
    private final long[] tickNanos = new long[3];

    private long pauseEndNanos;
    private long barrierDeadlineNanos;
    private boolean awaitsBarrier;
    private boolean awaitsLease;

    PauseGuard(
            RequestProcessor dispatcher,
            ControllerClient controller,
            BooleanSupplier hasLease,
            EventLoop loop,
            Clock clock) {
        this.hasLease = hasLease;
        this.dispatcher = dispatcher;
        this.controller = controller;
        this.loop = loop;
        this.clock = clock;
        this.lastRunNanos = clock.getMonotonicNanos();
        Arrays.fill(tickNanos, lastRunNanos);
        loop.execute(this::handleTick);
    }

    @Override
    public Exchange parseRequest(ClientConnection connection, ByteBuf frame) {
        return dispatcher.parseRequest(connection, frame);
    }

    @Override
    public boolean isReady() {
        detectPause();
        awaitsLease = awaitsLease && lastRunNanos - pauseEndNanos < LEASE_TIMEOUT_NANOS && !hasLease.getAsBoolean();
        return !awaitsLease && (!awaitsBarrier || lastRunNanos - barrierDeadlineNanos >= 0);
    }

    @Override
    public long getPollNanos() {
        return tickNanos[0];
    }

    private void handleTick() {
        detectPause();
        System.arraycopy(tickNanos, 1, tickNanos, 0, tickNanos.length - 1);
        tickNanos[tickNanos.length - 1] = lastRunNanos;
        loop.schedule(TICK_INTERVAL, this::handleTick);
    }

    private void detectPause() {
        long nowNanos = clock.getMonotonicNanos();
        long pauseNanos = nowNanos - lastRunNanos;
        lastRunNanos = nowNanos;
        if (pauseNanos >= MIN_PAUSE_NANOS) {
            barrierDeadlineNanos = nowNanos + BARRIER_TIMEOUT_NANOS;
            awaitsBarrier = true;
            awaitsLease = true;
            pauseEndNanos = nowNanos;
            sendBarrier(nowNanos);
        }
    }

    /** A pause that ends after {@code endNanos} has its own barrier. */
    private void sendBarrier(long endNanos) {
        if (pauseEndNanos == endNanos && lastRunNanos - barrierDeadlineNanos < 0) {
            loop.handleCompletion(
                    controller.sendRequest(new ControllerRequest.ReadBarrier()),
                    _ -> {
                        if (pauseEndNanos == endNanos) {
                            awaitsBarrier = false;
                        }
                    },
                    _ -> loop.schedule(TICK_INTERVAL, () -> sendBarrier(endNanos)));
        }
    }
}
