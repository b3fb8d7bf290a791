package io.tierlog.controller;

import io.tierlog.common.Endpoint;
import io.tierlog.common.config.ConfigException;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.controller.raft.MemberReport;
import io.tierlog.controller.raft.RaftConfig;
import io.tierlog.controller.raft.RatisConsensusLog;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.metadata.placement.MoveConfig;
import io.tierlog.metadata.wire.AdmissionCheck;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3ObjectStore;
import io.tierlog.runtime.http.HttpServer;
import io.tierlog.runtime.system.DirectoryLock;
import io.tierlog.runtime.system.FileSystemDisk;
import io.tierlog.runtime.system.SystemEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A controller on real threads, sockets and files, with Ratis as its consensus log and S3 as its store. */
public final class ControllerProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerProcess.class);
    private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration LISTING_RETRY_DELAY = Duration.ofSeconds(2);

    private final DirectoryLock directoryLock;
    private final SystemEnvironment system;
    private final ObjectStore store;
    private final RatisConsensusLog log;
    private final Controller controller;

    private ControllerProcess(NodeConfig config) throws IOException {
        RaftConfig raftConfig = createRaftConfig(config);
        this.directoryLock = DirectoryLock.acquire(config.dataDirectory());
        try {
            this.system = SystemEnvironment.createForNode(config);
        } catch (IOException | RuntimeException e) {
            directoryLock.close();
            throw e;
        }
        NodeEnvironment environment = system.getEnvironment();
        this.store = S3ObjectStore.create(config, environment.metrics());
        this.log = new RatisConsensusLog(environment, raftConfig);
        this.controller = new Controller(
                environment,
                ControllerConfig.createDefault(
                                config.listenAddress(),
                                config.deletionDelay(),
                                config.remoteAckDefault(),
                                new MoveConfig(
                                        config.autoRebalance(),
                                        config.replicaReplaceDelay(),
                                        MoveConfig.DEFAULT_SETTLE_TIME))
                        .withReplicationLag(config.bucketReplicationLag()),
                log,
                store);
    }

    /** Starts a controller. With an empty data directory it joins the running quorum, and never creates one. */
    public static ControllerProcess start(NodeConfig config) throws IOException {
        ControllerProcess process = new ControllerProcess(config);
        try {
            NodeEnvironment environment = process.system.getEnvironment();
            HttpServer http = HttpServer.start(environment, config, process.system.getSecurity());
            AccessPolicy policy = AccessPolicy.createForNode(
                    process.system.getSecurity().config(),
                    process.system.getSecurity().secret());
            if (policy != null) {
                http.setAuthorizer((userName, password, host) -> policy.allowsMonitoring(
                        process.controller.getImage().accessControl(), userName, password, host));
            }
            ClusterMetrics.registerMetrics(environment.metrics(), process.controller);
            process.log.setAuditRecorder(process.controller::recordAction);
            process.log.setClientCounter(process.controller::getClientCount);
            SortedMap<Integer, Endpoint> otherControllers = new TreeMap<>(config.controllers());
            otherControllers.remove(config.nodeId());
            new AdmissionCheck(environment, http.getEventLoop(), otherControllers.values())
                    .checkAdmission(
                            config.role(),
                            RatisConsensusLog.readFeatureLevel(environment.disk(), createRaftConfig(config)))
                    .join();
            RatisConsensusLog.discardObsoleteRestore(
                    environment.disk(), createRaftConfig(config), process::hasGenerationStarted);
            process.controller.start();
            http.setReadinessCheck(process::checkReadiness);
            return process;
        } catch (IOException | RuntimeException e) {
            process.close();
            throw e;
        }
    }

    /**
     * Makes an unused data directory a member of a new cluster's quorum. Every initial controller is formatted with the
     * same {@code controllers}, and the quorum forms when they have started.
     */
    public static void format(NodeConfig config) throws IOException {
        RaftConfig raftConfig = createRaftConfig(config);
        try (DirectoryLock _ = DirectoryLock.acquire(config.dataDirectory())) {
            RatisConsensusLog.formatMember(new FileSystemDisk(), raftConfig);
        }
    }

    /**
     * Makes an unused data directory the only member of a quorum whose state is {@code image}, the first image of a
     * claimed generation. It is called for one controller; the others start with empty directories and join unaided.
     */
    public static void formatFromImage(NodeConfig config, MetadataImage image) throws IOException {
        RaftConfig raftConfig = createRaftConfig(config);
        try (DirectoryLock _ = DirectoryLock.acquire(config.dataDirectory())) {
            RatisConsensusLog.formatSoleMember(
                    new FileSystemDisk(), raftConfig, Controller.encodeInitialSnapshot(image));
        }
    }

    /** Returns whether the data directory is formatted or has joined a quorum. Its controller may be running. */
    public static boolean hasMetadataLog(NodeConfig config) throws IOException {
        return RatisConsensusLog.isDirectoryUsed(new FileSystemDisk(), createRaftConfig(config));
    }

    /** Throws if a format would refuse the data directory. A restore calls it before it claims a generation. */
    public static void requireUnusedDirectory(NodeConfig config) throws IOException {
        RaftConfig raftConfig = createRaftConfig(config);
        try (DirectoryLock _ = DirectoryLock.acquire(config.dataDirectory())) {
            RatisConsensusLog.requireUnusedDirectory(new FileSystemDisk(), raftConfig);
        }
    }

    /** Hands over the leadership, if this controller has it, and stops. */
    @Override
    public void close() throws IOException {
        try (directoryLock;
                store;
                system;
                log) {
            log.resignLeadership();
        }
    }

    /** Only the bucket tells a new restore from a copy of its directory. */
    private boolean hasGenerationStarted(byte[] initialSnapshot) {
        MetadataImage image;
        try {
            image = ControllerState.decodeSnapshot(initialSnapshot).image();
        } catch (IOException e) {
            LOG.warn("Cannot decode the restored metadata: {}", e.toString());
            return false;
        }
        boolean hasStarted = awaitListing(image.clusterId()).snapshots().stream()
                .anyMatch(snapshot -> snapshot.generation() == image.generation());
        if (hasStarted) {
            LOG.warn(
                    "The restored generation={} has already run on another directory; discarding this copy of its first state",
                    image.generation());
        }
        return hasStarted;
    }

    /** Blocks until the store answers, which every partition needs for its first election after a restore too. */
    private MetadataListing awaitListing(UUID clusterId) {
        while (true) {
            try {
                return new MetadataBucket(store)
                        .listCluster(clusterId)
                        .orTimeout(LISTING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                        .join();
            } catch (CompletionException e) {
                LOG.warn(
                        "Cannot check whether the restored generation has already run; the start waits for the store: {}",
                        Futures.unwrapCause(e).toString());
                LockSupport.parkNanos(LISTING_RETRY_DELAY.toNanos());
            }
        }
    }

    /** Returns why this controller could not replace another one that stops. */
    private Optional<String> checkReadiness() {
        String haltReason = controller.getHaltReason();
        if (haltReason != null) {
            return Optional.of("the controller has halted, because " + haltReason);
        }
        String waitReason = log.findWaitReason();
        if (waitReason != null) {
            return Optional.of("the controller is in no quorum: " + waitReason);
        }
        MemberReport.Role role = log.createReport().role();
        return log.hasCaughtUp() && (role == MemberReport.Role.LEADER || role == MemberReport.Role.FOLLOWER)
                ? Optional.empty()
                : Optional.of("the controller has not caught up with a quorum (role=%s)".formatted(role));
    }

    private static RaftConfig createRaftConfig(NodeConfig config) {
        if (config.role() != NodeConfig.Role.CONTROLLER) {
            throw new ConfigException("Invalid setting role=%s: only a controller has a metadata log"
                    .formatted(config.role().name().toLowerCase(Locale.ROOT)));
        }
        return RaftConfig.createDefault(
                config.nodeId(), config.dataDirectory(), config.listenAddress(), config.controllers());
    }
}
