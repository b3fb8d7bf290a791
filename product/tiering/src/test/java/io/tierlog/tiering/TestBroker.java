package io.tierlog.tiering;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.LocalStorage;
import io.tierlog.storage.directory.DiskStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Real storage and tiering on a simulated node, with the few duties of a broker that tiering relies on. */
final class TestBroker {
    static final Path DIRECTORY = Path.of("/data");

    final SimulatedNode node;
    final List<LocalLog> logs = new ArrayList<>();
    final List<PartitionTiering> tieredLogs = new ArrayList<>();
    BrokerTiering tiering;
    ShardTiering shard;
    LocalStorage storage;

    private final TieringFixture fixture;
    TieringConfig config;
    private Consumer<MetadataImage> imageListener;
    private EventLoop loop;
    private Topic appliedTopic;

    TestBroker(TieringFixture fixture, String name, TieringConfig config) {
        this.fixture = fixture;
        this.config = config;
        this.node = fixture.simulation.createNode(name);
        startProcess();
    }

    void restartProcess() {
        node.crash();
        fixture.controller.imageListeners.remove(imageListener);
        logs.clear();
        tieredLogs.clear();
        appliedTopic = null;
        startProcess();
    }

    /** Appends a batch that has its offsets and epoch, and returns when there was capacity for it. */
    void appendBatch(int partition, ByteBuf batch) {
        while (!storage.getLogStore(0).hasAppendCapacity(batch.readableBytes())) {
            fixture.simulation.runFor(Duration.ofMillis(1));
        }
        LocalLog log = logs.get(partition);
        int epoch = RecordBatches.getLeaderEpoch(batch, 0);
        runOnShard(() -> {
            if (log.getLastEpoch() < epoch) {
                log.appendEpochMarker(epoch);
            }
            log.appendAsLeader(batch.copy());
        });
    }

    /** Raises the high watermark to the end of the log, once that is synced. */
    void commitLog(int partition) {
        LocalLog log = logs.get(partition);
        fixture.simulation.runUntil(() -> log.getSyncedPosition().endOffset() == log.getEndOffset());
        runOnShard(() -> {
            log.advanceHighWatermark(log.getEndOffset());
            tieredLogs.get(partition).onLogChanged();
        });
    }

    void closeSegment(int partition) {
        runOnShard(() -> {
            logs.get(partition).closeSegment();
            tieredLogs.get(partition).onLogChanged();
        });
    }

    void runOnShard(Runnable task) {
        fixture.simulation.await(CompletableFuture.runAsync(task, loop));
    }

    double getMetric(String name) {
        return node.getEnvironment().metrics().getValue(name);
    }

    private void startProcess() {
        NodeEnvironment environment = node.start();
        EventLoop shardLoop = environment.threads().createEventLoop("shard");
        loop = shardLoop;
        try {
            storage = DiskStorage.open(environment, fixture.storageConfig, List.of(loop));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        tiering = new BrokerTiering(
                0, environment, config, 50, fixture.store.createClient(node), fixture.controller, storage);
        shard = tiering.createShardTiering(loop);
        imageListener = image -> shardLoop.execute(() -> applyImage(image));
        fixture.controller.imageListeners.add(imageListener);
        runOnShard(() -> applyImage(fixture.controller.image));
    }

    private void applyImage(MetadataImage image) {
        shard.updateImage(image);
        Topic topic = image.getTopic(fixture.topicId);
        for (int index = 0; index < topic.partitions().size(); index++) {
            if (appliedTopic == null) {
                openReplica(new PartitionId(fixture.topicId, index));
            }
            RemoteLog remoteLog = topic.partitions().get(index).remoteLog();
            if (appliedTopic == null
                    || !appliedTopic.config().equals(topic.config())
                    || !appliedTopic.partitions().get(index).remoteLog().equals(remoteLog)) {
                tieredLogs.get(index).updateMetadata(topic, remoteLog);
            }
        }
        appliedTopic = topic;
    }

    private void openReplica(PartitionId partitionId) {
        LocalLog log = storage.getLogStore(0).openLog(partitionId);
        PartitionTiering tieredLog = shard.openTieredLog(
                log, (_, _, _, _, _) -> CompletableFuture.failedFuture(new IOException("No other replica is active")));
        log.setListener(new LocalLog.Listener() {
            @Override
            public void onSynced() {}

            @Override
            public void onSegmentDamaged(LocalSegment segment) {
                tieredLog.onLogChanged();
            }
        });
        logs.add(log);
        tieredLogs.add(tieredLog);
    }
}
