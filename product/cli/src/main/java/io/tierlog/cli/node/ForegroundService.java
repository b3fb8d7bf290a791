package io.tierlog.cli.node;

import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;

/** Keeps a started service alive until the JVM shuts down. */
final class ForegroundService {
    private static final Logger LOG = LoggerFactory.getLogger(ForegroundService.class);

    private ForegroundService() {}

    /** Blocks until SIGTERM or SIGINT, and closes {@code service} before the JVM exits. */
    static int runUntilSignal(AutoCloseable service) throws InterruptedException {
        CountDownLatch closed = new CountDownLatch(1);
        Runtime.getRuntime()
                .addShutdownHook(Thread.ofPlatform().name("shutdown").unstarted(() -> {
                    try {
                        service.close();
                        LOG.info("Stopped");
                    } catch (Exception failure) {
                        LOG.error("The graceful stop failed", failure);
                    } finally {
                        closed.countDown();
                    }
                }));
        closed.await();
        return CommandLine.ExitCode.OK;
    }
}
