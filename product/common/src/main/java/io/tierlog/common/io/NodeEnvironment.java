package io.tierlog.common.io;

import io.netty.buffer.ByteBufAllocator;
import io.tierlog.common.Metrics;
import io.tierlog.common.format.Release;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that a node uses. Production code takes time, randomness, threads, disk and network only
 * from here, so that the simulator can run it on one thread from one seed.
 *
 * @param random thread-safe
 * @param fatalErrorHandler stops the node at once, without a graceful shutdown; for failed syncs and violated invariants
 */
public record NodeEnvironment(
        Clock clock,
        RandomGenerator random,
        Threads threads,
        Disk disk,
        Network network,
        ByteBufAllocator allocator,
        Metrics metrics,
        Consumer<Throwable> fatalErrorHandler,
        Release release) {

    /** Returns a random identifier. */
    public UUID generateId() {
        return new UUID(random.nextLong(), random.nextLong());
    }
}
