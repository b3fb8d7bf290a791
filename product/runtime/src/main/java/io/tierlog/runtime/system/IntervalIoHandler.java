package io.tierlog.runtime.system;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Keeps a minimum interval between the polls of a transport. In between, the thread sleeps outside the transport, so
 * neither a packet nor another thread's task wakes it up; timers do. Owned by its event loop. See journal/interval-polling.md.
 */
final class IntervalIoHandler implements IoHandler {
    private final IoHandler transport;
    private final LongSupplier intervalSource;
    private long lastPollNanos = System.nanoTime();

    IntervalIoHandler(IoHandler transport, LongSupplier intervalSource) {
        this.transport = transport;
        this.intervalSource = intervalSource;
    }

    @Override
    public int run(IoHandlerContext context) {
        long intervalNanos = intervalSource.getAsLong();
        if (intervalNanos == 0) {
            return transport.run(context);
        }
        long nowNanos = System.nanoTime();
        long remainingNanos = lastPollNanos + intervalNanos - nowNanos;
        if (remainingNanos > 0) {
            if (context.canBlock()) {
                LockSupport.parkNanos(Math.min(remainingNanos, context.delayNanos(nowNanos)));
            }
            return 0;
        }
        lastPollNanos = nowNanos;
        return transport.run(context);
    }

    @Override
    public void initialize() {
        transport.initialize();
    }

    @Override
    public void prepareToDestroy() {
        transport.prepareToDestroy();
    }

    @Override
    public void destroy() {
        transport.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return transport.register(handle);
    }

    @Override
    public void wakeup() {
        transport.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return transport.isCompatible(handleType);
    }
}
