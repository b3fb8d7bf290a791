package io.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.system.SystemEnvironment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real threads, native memory and direct I/O, with several laps of the ring and restarts without a checkpoint. */
@Timeout(120)
class RealDiskTest {
    private static final PartitionId PARTITION = new PartitionId(new UUID(1, 2), 0);
    private static final int BATCHES_PER_RUN = 300;

    @TempDir
    Path directory;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ByteBuf expected = Unpooled.buffer();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    @Test
    void readsEverySyncedBatchAfterRestartsWithOtherShardCounts() throws Exception {
        for (int shardCount : new int[] {1, 1, 3, 2, 2}) {
            try (SystemEnvironment system = SystemEnvironment.create(fatalErrors::add)) {
                NodeEnvironment environment = system.getEnvironment();
                EventLoop loop = environment.threads().createEventLoop("shard");
                StorageConfig config = StorageConfig.createTiny(directory, shardCount, Duration.ofDays(1));
                LocalStorage storage = DiskStorage.open(environment, config, Collections.nCopies(shardCount, loop));
                assertThat(storage.isDamaged()).isFalse();
                LogStore store = storage.getLogStore(PARTITION.getShardIndex(shardCount));
                ReplicaLog log = callOnLoop(loop, () -> store.openLog(PARTITION));
                assertThat(readLog(loop, log)).isEqualTo(expected);

                CompletableFuture<Void> synced = new CompletableFuture<>();
                loop.execute(() -> {
                    log.appendMarker(log.getLastEpoch() + 1);
                    appendBatches(store, log, log.getEndOffset() + BATCHES_PER_RUN, synced);
                });
                synced.get();
                assertThat(readLog(loop, log)).isEqualTo(expected);
                assertThat(fatalErrors).isEmpty();
            }
        }
    }

    private void appendBatches(LogStore store, ReplicaLog log, long endOffset, CompletableFuture<Void> synced) {
        while (log.getEndOffset() < endOffset) {
            byte[] value = new byte[random.nextInt(12_000)];
            random.nextBytes(value);
            ByteBuf batch = TestBatches.createBatch(Compression.NONE, -1, -1, -1, value, 1);
            if (!store.hasAppendCapacity(batch.readableBytes())) {
                store.runWhenSpaceIsFreed(() -> appendBatches(store, log, endOffset, synced));
                return;
            }
            if (random.nextInt(50) == 0) {
                log.closeSegment();
            }
            RecordBatches.assignPosition(batch, 0, log.getEndOffset(), log.getLastEpoch());
            log.appendAsLeader(batch);
            expected.writeBytes(batch);
        }
        log.setListener(new ReplicaLog.Listener() {
            @Override
            public void onSynced() {
                if (log.getSyncedPosition().endOffset() == endOffset) {
                    synced.complete(null);
                }
            }

            @Override
            public void onSegmentDamaged(LocalSegment segment) {
                fatalErrors.add(new AssertionError("Damaged segment " + segment));
            }
        });
    }

    private static ByteBuf readLog(EventLoop loop, ReplicaLog log) throws Exception {
        ByteBuf actual = Unpooled.buffer();
        for (LocalSegment segment : callOnLoop(loop, () -> List.copyOf(log.getSegments()))) {
            SegmentReader reader = callOnLoop(loop, () -> log.openSegment(segment, segment.getEndOffset()))
                    .get();
            long offset = callOnLoop(loop, segment::getStartOffset);
            while (offset < reader.getEndOffset()) {
                ByteBuf batches = reader.readBatches(offset, Long.MAX_VALUE, 50_000);
                offset = RecordBatches.verifyBatches(batches, offset, RecordBatches.ANY_EPOCH);
                actual.writeBytes(batches);
                batches.release();
            }
        }
        return actual;
    }

    private static <T> T callOnLoop(EventLoop loop, Supplier<T> call) throws Exception {
        return CompletableFuture.supplyAsync(call, loop).get();
    }
}
