package io.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.runtime.system.SystemEnvironment;
import io.tierlog.storage.directory.DiskStorage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real threads, native memory and direct I/O, with several wraparounds of the ring and restarts without a checkpoint. */
@Timeout(120)
class RealDiskTest {
    private static final UUID TOPIC_ID = new UUID(1, 2);

    private record LogWriter(
            EventLoop loop,
            LogStore store,
            LocalLog log,
            ByteBuf expectedBatches,
            int maxValueBytes,
            CompletableFuture<Void> synced) {}

    @TempDir
    Path directory;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, 300, 12000", "40, 15, 400"})
    void readsEverySyncedBatchAfterRestartsWithOtherShardCounts(int logCount, int batchCount, int maxValueBytes)
            throws Exception {
        List<ByteBuf> expectedLogs =
                Stream.generate(Unpooled::buffer).limit(logCount).toList();
        for (int shardCount : new int[] {1, 1, 3, 2, 2}) {
            try (SystemEnvironment system = SystemEnvironment.create(fatalErrors::add)) {
                NodeEnvironment environment = system.getEnvironment();
                EventLoop loop = environment.threads().createEventLoop("shard");
                StorageConfig config = SimulatedStorage.createStorageConfig(directory, shardCount, Duration.ofDays(1));
                LocalStorage storage = DiskStorage.open(environment, config, Collections.nCopies(shardCount, loop));
                assertThat(storage.isDamaged()).isFalse();
                List<LogWriter> writers = new ArrayList<>();
                for (int index = 0; index < logCount; index++) {
                    PartitionId partitionId = new PartitionId(TOPIC_ID, index);
                    LogStore store = storage.getLogStore(partitionId.getShardIndex(shardCount));
                    LocalLog log = callOnLoop(loop, () -> store.openLog(partitionId));
                    assertThat(readLog(loop, log)).isEqualTo(expectedLogs.get(index));
                    writers.add(new LogWriter(
                            loop, store, log, expectedLogs.get(index), maxValueBytes, new CompletableFuture<>()));
                }

                loop.execute(() -> writers.forEach(writer -> {
                    writer.log().appendEpochMarker(writer.log().getLastEpoch() + 1);
                    appendBatches(writer, writer.log().getEndOffset() + batchCount);
                }));
                for (LogWriter writer : writers) {
                    writer.synced().get();
                }
                // A read flushes its log. The last batches of the other logs stay only in the WAL.
                assertThat(readLog(loop, writers.getFirst().log())).isEqualTo(expectedLogs.getFirst());
                assertThat(fatalErrors).isEmpty();
            }
        }
    }

    /** Appends one batch per task of the event loop, so that the batches of all logs alternate in the WAL. */
    private void appendBatches(LogWriter writer, long endOffset) {
        LocalLog log = writer.log();
        byte[] value = new byte[random.nextInt(writer.maxValueBytes())];
        random.nextBytes(value);
        ByteBuf batch = TestBatches.createBatch(Compression.NONE, -1, -1, -1, value, 1);
        if (!writer.store().hasAppendCapacity(batch.readableBytes())) {
            writer.store().runWhenSpaceIsFreed(() -> appendBatches(writer, endOffset));
            return;
        }
        if (random.nextInt(50) == 0) {
            log.closeSegment();
        }
        RecordBatches.assignPosition(batch, 0, log.getEndOffset(), log.getLastEpoch());
        log.appendAsLeader(batch);
        writer.expectedBatches().writeBytes(batch);
        if (log.getEndOffset() < endOffset) {
            writer.loop().execute(() -> appendBatches(writer, endOffset));
            return;
        }
        log.setListener(new LocalLog.Listener() {
            @Override
            public void onSynced() {
                if (log.getSyncedPosition().endOffset() == endOffset) {
                    writer.synced().complete(null);
                }
            }

            @Override
            public void onSegmentDamaged(LocalSegment segment) {
                fatalErrors.add(new AssertionError("Damaged segment " + segment));
            }
        });
    }

    private static ByteBuf readLog(EventLoop loop, LocalLog log) throws Exception {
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
