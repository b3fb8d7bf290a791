package io.tierlog.broker.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.broker.partition.FakePartition;
import io.tierlog.broker.partition.PartitionLookup;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.broker.routing.ShardLink;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.replication.protocol.TickQueue;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The fetch path of two shards on simulated event loops, over {@link FakePartition}s. */
abstract class FetchFixture implements PartitionLookup {
    static final int MEMORY_BYTES = 4 << 20;
    static final int MAX_WAIT_MS = 60_000;

    final Simulation simulation = new Simulation(1);
    final NodeEnvironment environment = simulation.createNode("broker").start();
    final FetchMemory memory = new FetchMemory(MEMORY_BYTES, environment.metrics());
    final List<FakePartition> partitions =
            IntStream.range(0, 16).mapToObj(FakePartition::new).toList();
    final FakePartition partition = partitions.getFirst();
    final EventLoop loop = environment.threads().createEventLoop("shard-0");
    private final List<ShardLink<ShardReads>> links =
            List.of(startShard(loop), startShard(environment.threads().createEventLoop("shard-1")));
    private int sessionCount;

    @Override
    public MetadataImage getImage() {
        return MetadataImage.EMPTY;
    }

    @Override
    public CompletableFuture<?> confirmImage() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public ServedPartition getPartition(PartitionId partitionId) {
        return partitions.get(partitionId.index()).served;
    }

    ReadSession openSession(long offset, List<FakePartition> readPartitions) {
        ReadSession session = new ShardedReadSession(
                environment.clock(),
                environment.random(),
                () -> 0,
                loop,
                links,
                new ReadClient("connection-" + sessionCount++, "client"));
        readPartitions.forEach(read -> session.updatePartition(read.served.getPartitionId(), offset, -1, -1, 1 << 20));
        return session;
    }

    ReadSession openSession(long offset) {
        return openSession(offset, List.of(partition));
    }

    /** Starts a fetch, and runs the shards for less time than any timeout of the fetch path. */
    CompletableFuture<List<ReadSession.PartitionRead>> startFetch(
            ReadSession session, ReadSession.FetchOptions options) {
        CompletableFuture<List<ReadSession.PartitionRead>> response = new CompletableFuture<>();
        loop.execute(() -> session.fetchRecords(options, response::complete));
        runShards();
        return response;
    }

    CompletableFuture<List<ReadSession.PartitionRead>> startFetch(ReadSession session) {
        return startFetch(session, new ReadSession.FetchOptions(1, 64 << 20, MAX_WAIT_MS, false, ""));
    }

    void runShards() {
        simulation.runFor(Duration.ofMillis(10));
    }

    /** Returns the only partition of a response that must be complete. */
    static ReadSession.PartitionRead getRead(CompletableFuture<List<ReadSession.PartitionRead>> response) {
        assertThat(response).isCompleted();
        assertThat(response.resultNow()).hasSize(1);
        return response.resultNow().getFirst();
    }

    private ShardLink<ShardReads> startShard(EventLoop shardLoop) {
        ShardReads reads = new ShardReads(this, shardLoop, environment.allocator(), memory);
        scheduleTick(shardLoop, reads);
        return ShardLink.connectLoops(loop, shardLoop, reads);
    }

    private static void scheduleTick(EventLoop shardLoop, ShardReads reads) {
        shardLoop.schedule(TickQueue.TICK_INTERVAL, () -> {
            reads.onTick();
            scheduleTick(shardLoop, reads);
        });
    }
}
