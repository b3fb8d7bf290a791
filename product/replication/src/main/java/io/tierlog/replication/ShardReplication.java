package io.tierlog.replication;

import io.tierlog.common.Metrics;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.ZstdCodec;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.Network;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.Topic;
import io.tierlog.storage.LocalLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The replicas of one shard and its streams to other brokers. Owned by the shard's event loop. */
public final class ShardReplication {
    /**
     * The period of {@link #onTick}. Timeouts count ticks rather than time, so a pause of this process is not blamed on
     * its peers.
     */
    public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    private static final float RELEVANT_DISK_PRESSURE = 0.25f;

    /** Identifies the shard of one start of a leader. */
    private record StreamKey(int brokerId, long brokerEpoch, int shardIndex) {}

    private final ReplicationContext context;
    private final ZstdCodec codec;
    private final Pacing pacing = new Pacing();
    private final ResignationBackoff resignationBackoff = new ResignationBackoff();
    private final Map<PartitionId, PartitionReplication> logs = new HashMap<>();
    private final Map<StreamKey, FollowerStream> followerStreams = new LinkedHashMap<>();
    private final List<LeaderStream> leaderStreams = new ArrayList<>();
    private final LongAdder isrShrinkCount;
    private final LongAdder resignationCount;
    private List<PartitionLeader> activeLeaders = new ArrayList<>();
    private @Nullable MetadataImage image;
    private long brokerEpoch;
    private long lastProbe;
    private long lastConnectionNumber;
    private long lastFlushNanos;
    private boolean flushScheduled;

    public ShardReplication(ReplicationContext context) {
        this.context = context;
        this.codec = new ZstdCodec(context.environment().allocator());
        Metrics metrics = context.environment().metrics();
        this.isrShrinkCount = metrics.createCounter(
                "isr_shrinks_total", "Proposals to remove a slow or disconnected follower from an ISR");
        this.resignationCount = metrics.createCounter(
                "leader_resignations_total", "Requests to give up a partition that could not commit");
        this.lastFlushNanos = context.environment().clock().getMonotonicNanos();
    }

    /** Returns the services of the replication listener: the pull services of all shards, then their repair services. */
    public static List<Network.Service> createServices(List<ShardReplication> shards) {
        List<Network.Service> services = new ArrayList<>();
        shards.forEach(shard -> services.add(new Network.Service(shard.context.loop(), shard::acceptStream)));
        shards.forEach(shard -> services.add(
                new Network.Service(shard.context.loop(), connection -> new RepairSource(shard, connection))));
        return services;
    }

    /** Returns the size of the result of {@link #createServices}. */
    public static int countServices(int shardCount) {
        return 2 * shardCount;
    }

    /** Passes each new image, before the changes of single partitions. */
    public void updateImage(MetadataImage newImage, long ownBrokerEpoch) {
        image = newImage;
        brokerEpoch = ownBrokerEpoch;
    }

    /** Starts to replicate {@code log}; {@link PartitionReplication#updateMetadata} gives it its role. */
    public PartitionReplication openLog(
            LocalLog log, Topic topic, Partition partition, PartitionReplication.Listener listener) {
        PartitionReplication replicatedLog = new PartitionReplication(this, log, topic, partition, listener);
        log.setListener(replicatedLog);
        logs.put(log.getPartitionId(), replicatedLog);
        return replicatedLog;
    }

    public Pacing getPacing() {
        return pacing;
    }

    /** Returns whether any follower reports disk pressure. */
    public boolean hasFollowerDiskPressure() {
        return leaderStreams.stream().anyMatch(stream -> stream.getDiskPressure() >= RELEVANT_DISK_PRESSURE);
    }

    /** Advances the timeouts of the streams and of the leaders that have unfinished work. */
    public void onTick() {
        pacing.onTick();
        resignationBackoff.onTick();
        context.logStore().setSyncIntervalNanos(pacing.getReplicationIntervalNanos());
        List.copyOf(leaderStreams).forEach(LeaderStream::onTick);
        followerStreams.values().removeIf(stream -> !stream.onTick());
        List<PartitionLeader> leaders = activeLeaders;
        activeLeaders = new ArrayList<>();
        leaders.forEach(PartitionLeader::onTick);
    }

    ReplicationContext getContext() {
        return context;
    }

    ZstdCodec getCodec() {
        return codec;
    }

    /** Links between racks or availability zones are the scarce ones, and often billed by the byte. */
    boolean shouldCompressFor(int followerId) {
        BrokerRegistration leader = getImage().getBroker(context.brokerId());
        BrokerRegistration follower = getImage().getBroker(followerId);
        return context.compressesBetweenRacks()
                && leader != null
                && follower != null
                && !Objects.equals(leader.rack(), follower.rack());
    }

    boolean hasImage() {
        return image != null;
    }

    MetadataImage getImage() {
        return Objects.requireNonNull(image);
    }

    long getBrokerEpoch() {
        return brokerEpoch;
    }

    ResignationBackoff getResignationBackoff() {
        return resignationBackoff;
    }

    void countIsrShrink() {
        isrShrinkCount.increment();
    }

    void countResignation() {
        resignationCount.increment();
    }

    @Nullable
    PartitionReplication findLog(PartitionId partitionId) {
        return logs.get(partitionId);
    }

    void removeLog(PartitionId partitionId) {
        logs.remove(partitionId);
    }

    /** Calls {@link PartitionLeader#onTick} once, at the next tick. */
    void requestTick(PartitionLeader leader) {
        activeLeaders.add(leader);
    }

    /** Returns a probe number above every one that has been sent. */
    long allocateProbe() {
        return ++lastProbe;
    }

    long allocateConnectionNumber() {
        return ++lastConnectionNumber;
    }

    long getLastProbe() {
        return lastProbe;
    }

    /** Gives a new leader the subscriptions of the followers that learned of its epoch before it did. */
    void attachSubscriptions(PartitionLeader leader) {
        List.copyOf(leaderStreams).forEach(stream -> stream.attachSubscription(leader));
    }

    FollowerStream getFollowerStream(BrokerRegistration leader, PartitionId partitionId) {
        int shardIndex = partitionId.getShardIndex(leader.shardCount());
        return followerStreams.computeIfAbsent(
                new StreamKey(leader.brokerId(), leader.brokerEpoch(), shardIndex),
                key -> new FollowerStream(this, leader.replicationAddress(), shardIndex));
    }

    void removeLeaderStream(LeaderStream stream) {
        leaderStreams.remove(stream);
    }

    /** Sends what the leader streams have pending, at the end of the loop iteration or when the pacing allows. */
    void requestFlush() {
        if (flushScheduled) {
            return;
        }
        flushScheduled = true;
        long delayNanos = lastFlushNanos
                + pacing.getFlushIntervalNanos(leaderStreams.size())
                - context.environment().clock().getMonotonicNanos();
        if (delayNanos > 0) {
            context.loop().schedule(delayNanos, this::flushLeaderStreams);
        } else {
            context.loop().execute(this::flushLeaderStreams);
        }
    }

    private void flushLeaderStreams() {
        flushScheduled = false;
        lastFlushNanos = context.environment().clock().getMonotonicNanos();
        for (LeaderStream stream : leaderStreams) {
            stream.flushMessages();
        }
    }

    private ConnectionHandler acceptStream(Connection connection) {
        LeaderStream stream = new LeaderStream(this, connection);
        leaderStreams.add(stream);
        return stream;
    }
}
