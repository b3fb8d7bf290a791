package io.tierlog.replication.follower;

import io.tierlog.common.format.ZstdCodec;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.PartitionState;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.replication.protocol.Pacing;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LogStore;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** The streams on which one shard follows its leaders. Owned by the shard's event loop. */
public final class ShardFollowers {
    /** Identifies the shard of one start of a leader. */
    private record StreamKey(int brokerId, long brokerEpoch, int shardIndex) {}

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final LogStore logStore;
    private final Pacing pacing;
    private final ZstdCodec codec;
    private final DiskBudget diskBudget;
    private final Map<StreamKey, FollowerStream> streams = new LinkedHashMap<>();
    private long lastConnectionNumber;

    public ShardFollowers(
            NodeEnvironment environment,
            EventLoop loop,
            ClusterView cluster,
            LogStore logStore,
            Pacing pacing,
            ZstdCodec codec,
            DiskBudget diskBudget) {
        this.environment = environment;
        this.loop = loop;
        this.cluster = cluster;
        this.logStore = logStore;
        this.pacing = pacing;
        this.codec = codec;
        this.diskBudget = diskBudget;
    }

    /** Creates a follower of the writable leader in {@code state}. */
    public PartitionFollower createFollower(LocalLog log, PartitionState state, PartitionFollower.Owner owner) {
        BrokerRegistration leader = Objects.requireNonNull(cluster.findBroker(state.leaderId()));
        int shardIndex = log.getPartitionId().getShardIndex(leader.shardCount());
        FollowerStream stream = streams.computeIfAbsent(
                new StreamKey(leader.brokerId(), leader.brokerEpoch(), shardIndex),
                _ -> new FollowerStream(
                        environment,
                        loop,
                        cluster,
                        logStore,
                        pacing,
                        codec,
                        diskBudget,
                        () -> ++lastConnectionNumber,
                        leader.replicationAddress(),
                        shardIndex));
        return new PartitionFollower(log, state.leaderEpoch(), stream, owner);
    }

    public void onTick() {
        streams.values().removeIf(stream -> !stream.onTick());
    }
}
