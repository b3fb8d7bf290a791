package io.tierlog.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierlog.broker.write.AppendCallback;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.client.TestRecords;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import io.tierlog.storage.LocalLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Mutates the pull and repair messages between running brokers. A fatal error on any node fails the simulation. The
 * records are not checked: a mutated message can be a valid lie of an authenticated peer.
 */
class ReplicationFuzzTest {
    private static final int REPLICATION_PORT = 9142;
    private static final int REPAIR_REQUEST_BYTES = 58;
    private static final int STEP_COUNT = 300;

    private long mutatedFrameCount;
    private long repairRequestCount;

    @Test
    void survivesMutatedMessages() {
        FuzzRunner.runSeeds(40, this::runSeed);
        // These once stopped a follower: a truncation inside a batch, and a range larger than the tail cache.
        LongStream.of(1157, 3628).forEach(this::runSeed);
        if (Long.getLong("fuzz.seed") == null) {
            assertThat(mutatedFrameCount).isGreaterThan(1000);
            assertThat(repairRequestCount).isPositive();
        }
    }

    private void runSeed(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(seed, 3);
        Simulation simulation = cluster.getSimulation();
        RandomGenerator random = new SplittableRandom(seed);
        cluster.startAllNodes();
        cluster.waitUntilHealthy();
        List<PartitionId> partitions =
                cluster.createTopic("events", 2, Map.of("segment.bytes", "65536", "local.retention.ms", "1"));
        simulation.getNetwork().setFrameFilter((address, frame) -> {
            if (address.port() != REPLICATION_PORT) {
                return frame;
            }
            boolean isRepairRequest = frame.length == REPAIR_REQUEST_BYTES && frame[0] == 0;
            repairRequestCount += isRepairRequest ? 1 : 0;
            if (random.nextInt(isRepairRequest || frame.length > 1000 ? 4 : 12) > 0) {
                return frame;
            }
            mutatedFrameCount++;
            return Mutations.mutateBytes(frame, random);
        });
        for (int step = 0; step < STEP_COUNT; step++) {
            SimulatedBroker broker = cluster.chooseElement(cluster.getBrokers());
            PartitionId partitionId = cluster.chooseElement(partitions);
            switch (random.nextInt(100)) {
                case 0 -> restartBroker(broker, false);
                case 1 -> restartBroker(broker, true);
                case 2, 3 -> damageSegment(cluster, broker, partitionId, random);
                default -> appendBatch(cluster, partitionId, TestRecords.createBatch(-1, -1, step * 10L, 5, random));
            }
            simulation.runFor(Duration.ofMillis(random.nextInt(40)));
        }
    }

    private static void restartBroker(SimulatedBroker broker, boolean erasesDisk) {
        broker.getNode().losePower();
        if (erasesDisk) {
            broker.getNode().getDisk().erase();
        }
        broker.startBroker();
    }

    /** The upload then finds the damage. */
    private static void damageSegment(
            SimulatedCluster cluster, SimulatedBroker broker, PartitionId partitionId, RandomGenerator random) {
        LocalLog log = broker.findLog(partitionId);
        if (log == null || log.getSegments().isEmpty()) {
            return;
        }
        Path path = log.getSegments().getLast().getPath();
        SimulatedDisk disk = broker.getNode().getDisk();
        if (disk.listFiles().contains(path) && disk.getFileSize(path) > 0) {
            disk.corruptFile(path, random.nextLong(disk.getFileSize(path)));
            cluster.callLeader(partitionId, service -> service.flushPartition(partitionId, false, 1000));
        }
    }

    private static void appendBatch(SimulatedCluster cluster, PartitionId partitionId, byte[] batch) {
        cluster.callLeader(partitionId, service -> {
            CompletableFuture<Boolean> result = new CompletableFuture<>();
            service.appendBatch(
                    partitionId, LogPosition.NO_EPOCH, Unpooled.copiedBuffer(batch), true, 1000, new AppendCallback() {
                        @Override
                        public void onAppended(
                                long baseOffset, long logAppendTimeMs, long logStartOffset, int throttleTimeMs) {
                            result.complete(true);
                        }

                        @Override
                        public void onFailed(RequestException failure) {
                            result.complete(false);
                        }
                    });
            return result;
        });
    }
}
