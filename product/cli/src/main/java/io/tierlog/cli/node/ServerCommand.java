package io.tierlog.cli.node;

import io.tierlog.common.Metrics;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.controller.ControllerProcess;
import io.tierlog.objectstore.BucketCheck;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3ObjectStore;
import io.tierlog.server.BrokerProcess;
import io.tierlog.server.ReaderProcess;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs one node until it gets a termination signal. */
@Command(
        name = "server",
        description = "Run one broker, controller or reader in the foreground. SIGTERM stops it gracefully.")
public final class ServerCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(ServerCommand.class);

    /** A late deletion by this node's previous process can make one check fail. */
    private static final int MAX_CHECK_COUNT = 2;

    @Mixin
    ConfigOption configOption = new ConfigOption();

    @Override
    public Integer call() throws Exception {
        NodeConfig config = configOption.loadConfig();
        NativeLibraries.loadLibraries(config.dataDirectory());
        AutoCloseable node = switch (config.role()) {
            case BROKER -> BrokerProcess.start(config);
            case CONTROLLER -> ControllerProcess.start(config);
            case READER -> ReaderProcess.start(config);
        };
        // The check writes, and the credentials of a reader may be read-only.
        if (config.role() != NodeConfig.Role.READER) {
            Thread.ofVirtual().name("bucket-check").start(() -> checkBucket(config));
        }
        return ForegroundService.runUntilSignal(node);
    }

    /** Only an unsupported store stops the node. With any other problem it can replicate and serve local data, and retries the store. */
    private static void checkBucket(NodeConfig config) {
        if (IntStream.range(0, MAX_CHECK_COUNT).allMatch(_ -> hasUnsupportedStore(config))) {
            LOG.error(
                    "Stopping, because the store of bucket={} is not supported",
                    config.store().bucket());
            System.exit(CommandLine.ExitCode.SOFTWARE);
        }
    }

    /** Runs the check, and logs its problems. */
    private static boolean hasUnsupportedStore(NodeConfig config) {
        try (ObjectStore store = S3ObjectStore.create(config, new Metrics())) {
            String probeName = config.role().name().toLowerCase(Locale.ROOT) + "-" + config.nodeId();
            List<BucketCheck.Problem> problems = BucketCheck.findProblems(
                    store, probeName, config.role() == NodeConfig.Role.CONTROLLER && config.remoteAckDefault());
            if (problems.isEmpty()) {
                LOG.info(
                        "Bucket check: bucket={} has every required permission and feature",
                        config.store().bucket());
            }
            for (BucketCheck.Problem problem : problems) {
                if (problem.severity() != BucketCheck.Severity.WARNING) {
                    LOG.error("Bucket check: {}", problem.message());
                } else {
                    LOG.warn("Bucket check: {}", problem.message());
                }
            }
            return problems.stream().anyMatch(problem -> problem.severity() == BucketCheck.Severity.UNSUPPORTED);
        }
    }
}
