package io.tierlog.broker.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierlog.broker.routing.ShardLink;
import io.tierlog.common.Metrics;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Worker;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LogStore;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class AppendQueueTest {
    private static final int RESERVE_BYTES = 1 << 20;

    private final EventLoop loop =
            new Simulation(1).createNode("broker").start().threads().createEventLoop("shard");
    private final Queue<Runnable> spaceWaiters = new ArrayDeque<>();

    /** Each batch has its own leader epoch, which identifies it here. */
    private final List<Integer> executedEpochs = new ArrayList<>();

    private int freeBytes = RESERVE_BYTES;

    private final Object storage = Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {LogStore.class, DiskBudget.class, Worker.class},
            (_, method, arguments) -> switch (method.getName()) {
                case "hasAppendCapacity" -> (int) arguments[0] <= freeBytes;
                case "getAppendLimitBytes" -> 4 * RESERVE_BYTES;
                case "runWhenSpaceIsFreed" -> spaceWaiters.add((Runnable) arguments[0]);
                case "recordRefusedBatch" -> null;
                default -> throw new UnsupportedOperationException(method.getName());
            });

    private final AppendQueue queue = new AppendQueue(
            (LogStore) storage, (DiskBudget) storage, new Metrics(), () -> {}, (Worker) storage, (_, leaderEpoch) -> {
                executedEpochs.add(leaderEpoch);
                throw new RequestException(Errors.NOT_LEADER_OR_FOLLOWER, "The test has no writer");
            });

    @Test
    void admitsOtherPartitionsBeforeADeferredOneAndKeepsItsOrder() {
        submitBatch(0, 1, 60_000);
        submitBatch(0, 2, 60_000);
        submitBatch(0, 3, 100);
        submitBatch(1, 4, 100);
        assertThat(executedEpochs).containsExactly(1, 4);

        setFreeBytes(2 * RESERVE_BYTES);
        assertThat(executedEpochs).containsExactly(1, 4, 2, 3);
    }

    @Test
    void renewsOnlyTheAllowancesOfPartitionsWithoutDeferredBatches() {
        submitBatch(0, 1, 100_000);
        submitBatch(0, 2, 500_000);
        submitBatch(1, 3, 60_000);
        setFreeBytes(RESERVE_BYTES + 100_000);
        queue.onTick();
        submitBatch(0, 4, 100);
        submitBatch(1, 5, 60_000);
        assertThat(executedEpochs).containsExactly(3, 1, 5);
    }

    @Test
    void renewsNoAllowanceUntilADeferredBatchAdvances() {
        submitBatch(0, 1, 100_000);
        submitBatch(1, 2, 60_000);
        queue.onTick();
        submitBatch(1, 3, 60_000);
        assertThat(executedEpochs).containsExactly(2);
    }

    @Test
    void keepsTheOrderOfSmallBatchesAtAFullStore() {
        freeBytes = 500;
        submitBatch(0, 1, 1000);
        submitBatch(0, 2, 100);
        assertThat(executedEpochs).isEmpty();

        setFreeBytes(2 * RESERVE_BYTES);
        assertThat(executedEpochs).containsExactly(1, 2);
    }

    private void setFreeBytes(int sizeBytes) {
        freeBytes = sizeBytes;
        spaceWaiters.remove().run();
    }

    private void submitBatch(int partitionIndex, int leaderEpoch, int sizeBytes) {
        queue.submitOperation(new AppendOperation(
                ShardLink.connectLoops(loop, loop, queue),
                new PartitionId(new UUID(1, 1), partitionIndex),
                leaderEpoch,
                Unpooled.wrappedBuffer(new byte[sizeBytes]),
                true,
                false,
                30_000,
                null,
                AppendCallback.completeFuture(new CompletableFuture<>())));
    }
}
