package io.tierlog.replication.leader;

import io.tierlog.common.PartitionId;
import io.tierlog.common.format.ZstdCodec;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.replication.copies.EpochStartReporter;
import io.tierlog.replication.copies.ProgressReporter;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.replication.protocol.FrameCompressor;
import io.tierlog.replication.protocol.Pacing;
import io.tierlog.replication.protocol.RangeReader;
import io.tierlog.replication.protocol.SharedCompressions;
import io.tierlog.replication.protocol.TickQueue;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LocalLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The partition leaders of one shard and their streams to the followers. Owned by the shard's event loop. */
public final class ShardLeaders {
    private static final float RELEVANT_DISK_PRESSURE = 0.25f;

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final RangeReader rangeReader;
    private final Pacing pacing;
    private final FollowerWarmUp warmUp;
    private final StallMonitor stallMonitor;
    private final DiskBudget diskBudget;
    private final @Nullable SharedCompressions compressions;
    private final Function<PartitionId, @Nullable PartitionLeader> leaderLookup;
    private final LeaderRequests requests;
    private final EpochStartReporter epochStartReporter;
    private final ProgressReporter progressReporter;
    private final ProbeCounter probes = new ProbeCounter();
    private final TickQueue ticks = new TickQueue();
    private final LastFollowerSampler followerSampler;
    private final CatchUpMetrics catchUpMetrics;
    private final List<LeaderStream> streams = new ArrayList<>();
    private @Nullable Timer pacingTimer;
    private long lastFlushNanos;
    private boolean flushScheduled;

    /** With a {@code crossRackCodec}, the frames for followers in other racks are compressed, and all followers get blocks. */
    public ShardLeaders(
            NodeEnvironment environment,
            EventLoop loop,
            ClusterView cluster,
            ControllerClient controller,
            RangeReader rangeReader,
            Pacing pacing,
            DiskBudget diskBudget,
            @Nullable ZstdCodec crossRackCodec,
            Duration initialStallTimeout,
            Function<PartitionId, @Nullable PartitionLeader> leaderLookup) {
        this.environment = environment;
        this.loop = loop;
        this.cluster = cluster;
        this.rangeReader = rangeReader;
        this.pacing = pacing;
        this.warmUp = new FollowerWarmUp(pacing::isBusy);
        this.stallMonitor = new StallMonitor(loop, environment.metrics(), initialStallTimeout);
        this.diskBudget = diskBudget;
        this.compressions = crossRackCodec == null ? null : new SharedCompressions(crossRackCodec);
        this.leaderLookup = leaderLookup;
        this.requests = new LeaderRequests(loop, controller, environment.metrics());
        this.epochStartReporter = new EpochStartReporter(loop, cluster, controller);
        this.progressReporter = new ProgressReporter(cluster, controller);
        this.catchUpMetrics = CatchUpMetrics.register(environment.metrics());
        this.followerSampler = new LastFollowerSampler(environment.clock(), environment.metrics());
        this.lastFlushNanos = environment.clock().getMonotonicNanos();
    }

    /** Creates a leader; {@code commitListener} runs after its high watermark has risen or its epoch marker is committed. */
    public PartitionLeader createLeader(LocalLog log, Topic topic, Partition partition, Runnable commitListener) {
        return new PartitionLeader(
                log,
                topic,
                partition,
                cluster,
                requests,
                epochStartReporter,
                progressReporter,
                pacing,
                warmUp,
                stallMonitor,
                probes,
                ticks,
                followerSampler,
                diskBudget,
                this::attachSubscriptions,
                commitListener);
    }

    /** Attaches the subscriptions that arrived before {@code leader} had started its epoch. */
    public void attachSubscriptions(PartitionLeader leader) {
        List.copyOf(streams).forEach(stream -> stream.attachSubscription(leader));
    }

    public ConnectionHandler acceptStream(Connection connection) {
        LeaderStream stream =
                new LeaderStream(environment, loop, cluster, rangeReader, probes, new StreamOwner(), connection);
        streams.add(stream);
        return stream;
    }

    /** Returns whether any follower reports disk pressure. */
    public boolean hasFollowerDiskPressure() {
        return streams.stream().anyMatch(stream -> stream.getDiskPressure() >= RELEVANT_DISK_PRESSURE);
    }

    /** Advances the timeouts of the streams and of the leaders that have unfinished work. */
    public void onTick() {
        requests.onTick();
        if (cluster.hasImage()) {
            Collection<BrokerRegistration> brokers =
                    cluster.getImage().brokers().values();
            warmUp.onTick(brokers);
            stallMonitor.onTick(
                    brokers.stream().mapToInt(BrokerRegistration::shardCount).sum());
        }
        List.copyOf(streams).forEach(LeaderStream::onTick);
        // A stream's keepalive flushes it alone.
        clearCompressions();
        ticks.runTasks();
        requests.sendMemberChanges();
        progressReporter.onTick();
        followerSampler.onTick();
    }

    /** Sends what the streams have pending without waiting for the pacing, and has the followers sync it at once. */
    public void expediteFlush() {
        streams.forEach(LeaderStream::requestExpeditedSync);
        if (pacingTimer != null) {
            pacingTimer.cancel();
            pacingTimer = null;
            loop.execute(this::flushStreams);
        }
    }

    private void flushStreams() {
        pacingTimer = null;
        flushScheduled = false;
        lastFlushNanos = environment.clock().getMonotonicNanos();
        for (LeaderStream stream : streams) {
            stream.flushMessages();
        }
        clearCompressions();
    }

    private void clearCompressions() {
        if (compressions != null) {
            compressions.clearEntries();
        }
    }

    private final class StreamOwner implements LeaderStream.Owner {
        @Override
        public @Nullable PartitionLeader findLeader(PartitionId partitionId) {
            return leaderLookup.apply(partitionId);
        }

        /** Links between racks or availability zones have the least bandwidth, and are often billed by the byte. */
        @Override
        public @Nullable FrameCompressor createCompressor(int followerId) {
            BrokerRegistration leader = cluster.findBroker(cluster.getBrokerId());
            BrokerRegistration follower = cluster.findBroker(followerId);
            boolean crossRack = leader != null && follower != null && !Objects.equals(leader.rack(), follower.rack());
            return crossRack && compressions != null ? new FrameCompressor(compressions) : null;
        }

        @Override
        public boolean sendsBlocks() {
            return compressions != null;
        }

        /** Sends what the streams have pending, at the end of the loop iteration or when the pacing allows. */
        @Override
        public void requestFlush() {
            if (flushScheduled) {
                return;
            }
            flushScheduled = true;
            long delayNanos = lastFlushNanos
                    + pacing.getFlushIntervalNanos(streams.size())
                    - environment.clock().getMonotonicNanos();
            if (delayNanos > 0) {
                pacingTimer = loop.schedule(delayNanos, ShardLeaders.this::flushStreams);
            } else {
                loop.execute(ShardLeaders.this::flushStreams);
            }
        }

        @Override
        public CatchUpMetrics getCatchUpMetrics() {
            return catchUpMetrics;
        }

        @Override
        public void onStreamClosed() {
            streams.removeIf(LeaderStream::isClosed);
        }
    }
}
