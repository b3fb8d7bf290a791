package io.tierlog.replication;

import io.tierlog.common.PartitionId;
import io.tierlog.common.format.ZstdCodec;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.replication.copies.UnassignedLogs;
import io.tierlog.replication.follower.ShardFollowers;
import io.tierlog.replication.leader.PartitionLeader;
import io.tierlog.replication.leader.ShardLeaders;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.replication.protocol.Pacing;
import io.tierlog.replication.protocol.RangeReader;
import io.tierlog.replication.repair.PeerReads;
import io.tierlog.replication.repair.RepairSource;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LogStore;
import io.tierlog.storage.RetainedCopies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The replicas of one shard and its streams to other brokers. Owned by the shard's event loop. */
public final class ShardReplication {
    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final LogStore logStore;
    private final RangeReader rangeReader;
    private final DiskBudget diskBudget;
    private final ClusterView cluster;
    private final Pacing pacing;
    private final ShardLeaders leaders;
    private final ShardFollowers followers;
    private final PeerReads peerReads;
    private final UnassignedLogs unassignedLogs;
    private final ShardContext context;
    private final Map<PartitionId, PartitionReplication> replicas = new HashMap<>();
    private @Nullable Function<Connection, ConnectionHandler> transactionAcceptor;

    /**
     * Creates the replication of the shard that {@code loop} runs.
     *
     * @param diskBudget this broker's disk space, whose pressure followers report to their leaders
     * @param compressesBetweenRacks whether frames for followers in other racks are compressed
     */
    public ShardReplication(
            int brokerId,
            NodeEnvironment environment,
            EventLoop loop,
            LogStore logStore,
            ControllerClient controller,
            RangeReader rangeReader,
            RetainedCopies retainedCopies,
            DiskBudget diskBudget,
            boolean compressesBetweenRacks,
            Duration initialStallTimeout) {
        this.environment = environment;
        this.loop = loop;
        this.pacing = new Pacing(environment.clock());
        this.logStore = logStore;
        this.rangeReader = rangeReader;
        this.diskBudget = diskBudget;
        this.cluster = new ClusterView(brokerId);
        this.unassignedLogs = new UnassignedLogs(cluster, controller, retainedCopies);
        ZstdCodec codec = new ZstdCodec(environment.allocator());
        this.leaders = new ShardLeaders(
                environment,
                loop,
                cluster,
                controller,
                rangeReader,
                pacing,
                diskBudget,
                compressesBetweenRacks ? codec : null,
                initialStallTimeout,
                this::findLeader);
        this.peerReads = new PeerReads(environment, loop, cluster);
        this.followers = new ShardFollowers(environment, loop, cluster, logStore, pacing, codec, diskBudget);
        this.context = new ShardContext(
                environment,
                loop,
                logStore,
                cluster,
                controller,
                diskBudget,
                leaders,
                followers,
                peerReads,
                rangeReader,
                retainedCopies,
                unassignedLogs);
    }

    /** Returns the services of the replication listener: the pull services of all shards, then their repair and transaction services. */
    public static List<Network.Service> createServices(List<ShardReplication> shards) {
        List<Network.Service> services = new ArrayList<>();
        shards.forEach(shard -> services.add(new Network.Service(shard.loop, shard.leaders::acceptStream)));
        shards.forEach(shard -> services.add(new Network.Service(shard.loop, shard::acceptRepair)));
        shards.forEach(shard ->
                services.add(new Network.Service(shard.loop, Objects.requireNonNull(shard.transactionAcceptor))));
        return services;
    }

    /** Returns the size of the result of {@link #createServices}. */
    public static int countServices(int shardCount) {
        return 3 * shardCount;
    }

    /** Returns the index of the transaction service of shard 0. */
    public static int getTransactionServiceIndex(int shardCount) {
        return 2 * shardCount;
    }

    /** Sets the handler of other brokers' transaction requests, before {@link #createServices}. */
    public void setTransactionAcceptor(Function<Connection, ConnectionHandler> acceptor) {
        transactionAcceptor = acceptor;
    }

    /** Passes each new image, before the changes of single partitions. */
    public void updateImage(MetadataImage image, long brokerEpoch) {
        boolean isFirstImage = !cluster.hasImage();
        cluster.updateImage(image, brokerEpoch);
        if (isFirstImage) {
            logStore.getLogs().forEach(unassignedLogs::addIfUnassigned);
        }
    }

    /** Reports the replicas of this broker's partitions, as its disk has them. */
    public void onAssignmentsStored(Map<PartitionId, List<Integer>> storedReplicas) {
        cluster.getStoredAssignments().onWritten(storedReplicas);
    }

    /** Starts to replicate {@code log}; {@link PartitionReplication#updateMetadata} gives it its role. */
    public PartitionReplication openLog(
            LocalLog log, Topic topic, Partition partition, PartitionReplication.Listener listener) {
        PartitionReplication replica = new PartitionReplication(
                context, () -> replicas.remove(log.getPartitionId()), log, topic, partition, listener);
        log.setListener(replica);
        replica.takeOverLog();
        replicas.put(log.getPartitionId(), replica);
        return replica;
    }

    public PeerReads getPeerReads() {
        return peerReads;
    }

    /** Replicates and syncs the appended batches without the intervals of {@link Pacing}. See journal/latency-targets.md. */
    public void expediteCommit() {
        leaders.expediteFlush();
        logStore.expediteSync();
    }

    public Pacing getPacing() {
        return pacing;
    }

    /** Returns whether any follower reports disk pressure. */
    public boolean hasFollowerDiskPressure() {
        return leaders.hasFollowerDiskPressure();
    }

    public DiskBudget getDiskBudget() {
        return diskBudget;
    }

    /** Advances the timeouts of the streams and of the leaders that have unfinished work. */
    public void onTick() {
        pacing.onTick();
        logStore.setSyncIntervalNanos(pacing.getReplicationIntervalNanos());
        followers.onTick();
        leaders.onTick();
        unassignedLogs.onTick();
    }

    private ConnectionHandler acceptRepair(Connection connection) {
        return new RepairSource(environment.allocator(), loop, cluster, rangeReader, this::findLog, connection);
    }

    private @Nullable LocalLog findLog(PartitionId partitionId) {
        PartitionReplication replica = replicas.get(partitionId);
        return replica == null ? null : replica.getLog();
    }

    private @Nullable PartitionLeader findLeader(PartitionId partitionId) {
        PartitionReplication replica = replicas.get(partitionId);
        return replica == null ? null : replica.getLeader();
    }
}
