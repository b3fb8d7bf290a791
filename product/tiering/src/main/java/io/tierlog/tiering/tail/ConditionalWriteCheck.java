package io.tierlog.tiering.tail;

import io.tierlog.common.io.EventLoop;
import io.tierlog.objectstore.BucketCheck;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.tiering.health.StoreHealth;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that the store enforces {@code If-None-Match}. Otherwise a seal and a tail object can overwrite each other, and a
 * recovery can miss a confirmed object, so no acknowledgement may rely on one. Thread-safe.
 */
final class ConditionalWriteCheck {
    private static final Logger LOG = LoggerFactory.getLogger(ConditionalWriteCheck.class);
    private static final Duration REPETITION_DELAY = Duration.ofSeconds(10);

    private final EventLoop loop;
    private final ObjectStore store;
    private final StoreHealth health;
    private final Supplier<String> keySupplier;
    private final Runnable listener;
    private final AtomicBoolean started = new AtomicBoolean();
    private int runningAttemptCount;
    private volatile boolean passed;
    private volatile boolean failed;

    /** {@code keySupplier} is called on {@code loop}, and so is {@code listener} once the check has passed. */
    ConditionalWriteCheck(
            EventLoop loop, ObjectStore store, StoreHealth health, Supplier<String> keySupplier, Runnable listener) {
        this.loop = loop;
        this.store = store;
        this.health = health;
        this.keySupplier = keySupplier;
        this.listener = listener;
    }

    /** Returns whether the check has passed. The first call starts it, and it is repeated until it passes. */
    boolean requirePass() {
        if (!passed && !started.getAndSet(true)) {
            loop.execute(this::runCheck);
        }
        return passed;
    }

    /** Returns whether the store overwrote an object in the last attempt. */
    boolean hasFailed() {
        return failed;
    }

    /** Acknowledgements wait for the check, so an attempt without a response does not delay the next. */
    private void runCheck() {
        if (passed) {
            return;
        }
        loop.schedule(
                failed ? REPETITION_DELAY.toNanos() : HedgeSchedule.computeDelayNanos(runningAttemptCount + 1, 0),
                this::runCheck);
        if (runningAttemptCount == HedgeSchedule.MAX_CONCURRENT_ATTEMPTS) {
            return;
        }
        runningAttemptCount++;
        String key = keySupplier.get();
        loop.handleCompletion(
                writeProbe(key)
                        .thenCompose(
                                isWritten -> isWritten ? writeProbe(key) : CompletableFuture.completedFuture(false)),
                isOverwritten -> {
                    runningAttemptCount--;
                    if (!isOverwritten) {
                        failed = false;
                        passed = true;
                        listener.run();
                    } else if (!failed && !passed) {
                        failed = true;
                        LOG.error(
                                "The store ignores If-None-Match on key={}; topics with remote.ack.enable=true accept no writes with acks=all. {}",
                                key,
                                BucketCheck.CONDITIONAL_WRITE_ADVICE);
                    }
                },
                _ -> runningAttemptCount--);
    }

    /** Returns whether an acknowledgement has relied on the bucket in this process. */
    boolean isRequired() {
        return started.get();
    }

    CompletableFuture<Boolean> writeProbe(String key) {
        return health.sendWrite(key, () -> store.putObjectIfAbsent(key, ByteBuffer.allocate(0)));
    }
}
