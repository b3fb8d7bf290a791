package io.tierlog.server;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.util.internal.PlatformDependent;
import io.tierlog.broker.control.MetadataSource;
import io.tierlog.broker.control.ReaderClient;
import io.tierlog.broker.reader.ReaderNode;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3ObjectStore;
import io.tierlog.runtime.http.HttpServer;
import io.tierlog.runtime.security.NodeSecurity;
import io.tierlog.runtime.system.SystemEnvironment;
import io.tierlog.server.bucket.BucketMetadataSource;
import io.tierlog.server.network.ListenerSecurity;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running reader with its client listener, on real threads and sockets. It stores no record. */
public final class ReaderProcess {
    private static final Logger LOG = LoggerFactory.getLogger(ReaderProcess.class);

    private ReaderProcess() {}

    /** Starts a reader, and returns what stops it. It listens at once, and serves when it has its lease. */
    public static AutoCloseable start(NodeConfig config) throws IOException {
        NodeResources resources = new NodeResources();
        try {
            startComponents(config, resources);
            return resources;
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    private static void startComponents(NodeConfig config, NodeResources resources) throws IOException {
        ProcessBudget budget = ProcessBudget.divideReaderLimits(
                PlatformDependent.maxDirectMemory(),
                Runtime.getRuntime().maxMemory(),
                ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                        .getMaxFileDescriptorCount(),
                config.shardCount());
        LOG.info("Limits of the process: {}", budget);
        SystemEnvironment system = SystemEnvironment.createForNode(config);
        NodeEnvironment environment = system.getEnvironment();
        ObjectStore store = S3ObjectStore.create(
                config, environment.metrics(), budget.descriptors().storeConnections());
        // The threads stop first, so that nothing calls a closed store.
        resources.addResource(store);
        resources.addResource(system);
        NodeSecurity security = system.getSecurity();
        AccessPolicy policy = AccessPolicy.createForNode(security.config(), security.secret());
        ReaderNode reader =
                new ReaderNode(environment, config, budget, store, createSource(environment, config, store, resources));
        HttpServer http = HttpServer.start(
                environment, config, security, budget.descriptors().httpConnections());
        if (policy != null) {
            // A reader without controllers has its own users, and its metrics matter most without a lease.
            http.setAuthorizer((userName, password, host) -> (reader.hasLease() || config.bucketMetadata() != null)
                    && policy.allowsMonitoring(
                            reader.getView().clusterImage().accessControl(), userName, password, host));
        }
        resources.addResource(new ReaderServer(
                        environment, config, ListenerSecurity.createDefault(security.tls(), policy), reader, budget)
                .startListener());
        reader.start();
        http.setReadinessCheck(reader::checkReadiness);
        resources.addResource(() -> http.setReadinessCheck(() -> Optional.of("the reader is stopping")));
        LOG.info(
                "Reader {} listens on {} with shard.count={}",
                config.nodeId(),
                config.listenAddress(),
                config.shardCount());
    }

    private static MetadataSource createSource(
            NodeEnvironment environment, NodeConfig config, ObjectStore store, NodeResources resources)
            throws IOException {
        NodeConfig.BucketMetadata bucketMetadata = config.bucketMetadata();
        if (bucketMetadata == null) {
            return new ReaderClient(
                    environment, List.copyOf(config.controllers().values()));
        }
        BucketMetadataSource source = new BucketMetadataSource(environment, config, bucketMetadata, store);
        resources.addResource(source);
        return source;
    }
}
