package io.tierlog.runtime.system;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.ResourceLeakDetector;
import io.tierlog.common.Metrics;
import io.tierlog.common.config.ConfigException;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.format.Release;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.runtime.security.NodeSecurity;
import io.tierlog.runtime.security.TlsIdentitySource;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link NodeEnvironment} of a real process, and the owner of its threads and sockets. */
public final class SystemEnvironment implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SystemEnvironment.class);
    private static final int FATAL_ERROR_EXIT_CODE = 1;

    private final NodeSecurity security;
    private final SpaceReserve spaceReserve;
    private final SystemThreads threads;
    private final NodeEnvironment environment;

    private SystemEnvironment(
            NodeSecurity security,
            @Nullable Path dataDirectory,
            int maxPendingChannels,
            Consumer<Throwable> fatalErrorHandler) {
        this.spaceReserve = new SpaceReserve(dataDirectory);
        this.security = security;
        // Sampling records stack traces on the data path. Netty's property turns it on for diagnosis.
        if (System.getProperty("io.netty.leakDetection.level") == null) {
            ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        }
        Metrics metrics = new Metrics();
        PooledByteBufAllocator allocator = new PooledByteBufAllocator(true);
        metrics.registerGauge("buffer_pool_direct_bytes", "Direct memory that the buffer pool holds", () ->
                (double) allocator.metric().usedDirectMemory());
        this.threads = new SystemThreads(metrics, fatalErrorHandler);
        this.environment = new NodeEnvironment(
                new SystemClock(),
                new SecureRandom(),
                threads,
                new FileSystemDisk(spaceReserve),
                new TcpNetwork(threads, allocator, security, maxPendingChannels),
                allocator,
                metrics,
                fatalErrorHandler,
                Release.CURRENT);
    }

    /** Creates an environment in which a fatal error is logged and halts the JVM with exit code 1. */
    public static SystemEnvironment create() {
        return create(NodeSecurity.DISABLED);
    }

    /** Like {@link #create()}, with a network that authenticates to other nodes. */
    public static SystemEnvironment create(NodeSecurity security) {
        return new SystemEnvironment(security, null, PendingChannels.DEFAULT_MAX_COUNT, SystemEnvironment::haltProcess);
    }

    /** Creates the environment of a node process, or throws {@link ConfigException} if its security settings are unusable. */
    public static SystemEnvironment createForNode(NodeConfig config) throws IOException {
        return createForNode(config, PendingChannels.DEFAULT_MAX_COUNT);
    }

    /** Like {@link #createForNode(NodeConfig)}, with a limit on the unauthenticated connections of each node port. */
    public static SystemEnvironment createForNode(NodeConfig config, int maxPendingChannels) throws IOException {
        NodeSecurity.requireSafeListenAddress(config);
        SystemEnvironment system = new SystemEnvironment(
                NodeSecurity.load(config.security()),
                config.dataDirectory(),
                maxPendingChannels,
                SystemEnvironment::haltProcess);
        TlsIdentitySource tls = system.security.tls();
        if (tls != null) {
            tls.startReloading(system.threads, system.environment.metrics());
        }
        return system;
    }

    /** Creates an environment with another reaction to fatal errors, for a node that shares its JVM. */
    public static SystemEnvironment create(Consumer<Throwable> fatalErrorHandler) {
        return new SystemEnvironment(NodeSecurity.DISABLED, null, PendingChannels.DEFAULT_MAX_COUNT, fatalErrorHandler);
    }

    public NodeSecurity getSecurity() {
        return security;
    }

    public SpaceReserve getSpaceReserve() {
        return spaceReserve;
    }

    public NodeEnvironment getEnvironment() {
        return environment;
    }

    /**
     * Closes all sockets, drops the tasks of the event loops, and waits for the submitted worker tasks. Not called on one
     * of this environment's threads.
     */
    @Override
    public void close() {
        spaceReserve.close();
        threads.stopThreads();
    }

    private static void haltProcess(Throwable error) {
        try {
            LOG.error(
                    "Halting the node after a fatal error on thread={}",
                    Thread.currentThread().getName(),
                    error);
        } finally {
            Runtime.getRuntime().halt(FATAL_ERROR_EXIT_CODE);
        }
    }

    private static final class SystemClock implements Clock {
        @Override
        public long getMonotonicNanos() {
            return System.nanoTime();
        }

        @Override
        public long getWallClockMillis() {
            return System.currentTimeMillis();
        }
    }
}
