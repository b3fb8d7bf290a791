package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.Checksums;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.simulatedio.StoreCall.Operation;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.storage.TimestampMatch;
import io.tierlog.tiering.read.ColdReadConfig;
import io.tierlog.tiering.read.ColdReadRequest;
import io.tierlog.tiering.read.ColdReadResult;
import io.tierlog.tiering.read.HistoryReader;
import io.tierlog.tiering.scrub.ScrubConfig;
import io.tierlog.tiering.upload.UploadConfig;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColdReadTest {
    /** The production proportions, with 1 KiB in place of 256 KiB. */
    private static final TieringConfig SCALED_CONFIG = new TieringConfig(
            TestBroker.DIRECTORY,
            OptionalLong.empty(),
            /* chunkBytes= */ 1024,
            new UploadConfig(
                    /* partBytes= */ 32 << 10,
                    /* memoryBytes= */ 768 << 10,
                    /* recentEntryCount= */ 16,
                    /* pageEntryCount= */ 2048),
            new ColdReadConfig(
                    /* maxRangeBytes= */ 16 << 10,
                    /* resultMemoryBytes= */ 1280 << 10,
                    /* downloadMemoryBytes= */ 512 << 10,
                    /* chunkCacheBytes= */ 2560 << 10,
                    /* indexCacheBytes= */ 4 << 20,
                    /* maxReadAheadBytes= */ 384 << 10),
            ScrubConfig.DISABLED,
            TieringFixture.TINY_CONFIG.compactor());

    private static final int FETCH_BYTES = 4096;

    private static TieringFixture createRemoteHistory(int partitionCount, int segmentCount, int batchCount) {
        TieringFixture fixture = new TieringFixture(1, "events", partitionCount, SCALED_CONFIG, "local.retention.ms=0");
        for (int partition = 0; partition < partitionCount; partition++) {
            fixture.writeSegments(partition, segmentCount, batchCount, 940);
        }
        fixture.waitUntilEvicted();
        fixture.changeEpoch(true);
        fixture.store.setLatency(Duration.ofMillis(15), Duration.ofMillis(15));
        return fixture;
    }

    private static long countDownloadedBytes(TieringFixture fixture) {
        return (long) fixture.leader.getMetric("tiering_downloaded_bytes_total");
    }

    @Test
    void looksUpAnOldOffsetWithThreeSmallGets() {
        TieringFixture fixture = createRemoteHistory(1, 60, 20);
        long initialGetCount = fixture.store.getCallCount(Operation.GET);
        fixture.checkBatches(
                0, 105, FETCH_BYTES, fixture.simulation.await(fixture.startRead(0, 105, FETCH_BYTES, "a")));
        fixture.simulation.runFor(Duration.ofSeconds(5));
        assertThat(fixture.store.getCallCount(Operation.GET) - initialGetCount).isEqualTo(3);
        assertThat(countDownloadedBytes(fixture)).isLessThan(8 << 10);
    }

    @Test
    void readsASmallObjectWithOneGet() {
        TieringFixture fixture = new TieringFixture(1, "events", 1, SCALED_CONFIG, "local.retention.ms=0");
        fixture.writeSegments(0, 1, 3, 100);
        fixture.waitUntilEvicted();
        long initialGetCount = fixture.store.getCallCount(Operation.GET);

        fixture.checkHistory(0, 100);

        assertThat(fixture.store.getCallCount(Operation.GET) - initialGetCount).isEqualTo(1);
    }

    @Test
    void readsTheChunksOfASmallObjectWithADamagedProducerSnapshot() {
        TieringFixture fixture = new TieringFixture(1, "events", 1, SCALED_CONFIG, "local.retention.ms=0");
        fixture.writeSegments(0, 1, 3, 100);
        fixture.waitUntilEvicted();
        var entry = fixture.listEntries(0).getFirst();
        fixture.store
                .getBucket()
                .corruptObject(
                        fixture.getChain(0).formatSegmentKey(entry),
                        (int) entry.objectSizeBytes() - entry.footerSizeBytes() - 1);

        fixture.checkHistory(0, 100);

        assertThat(fixture.leader.getMetric("tiering_damaged_responses_total")).isEqualTo(1);
    }

    @Test
    void downloadsAChunkOnceForAllWaitingReadersAndAfterTheyLeft() {
        TieringFixture fixture = createRemoteHistory(1, 1, 5);
        long initialGetCount = fixture.store.getCallCount(Operation.GET);
        List<CompletableFuture<ByteBuf>> reads = IntStream.range(0, 50)
                .mapToObj(client -> fixture.startRead(0, 2, 100, "client" + client))
                .toList();
        fixture.simulation.runFor(Duration.ofMillis(5));
        reads.forEach(read -> read.cancel(false));
        fixture.simulation.runFor(Duration.ofSeconds(1));
        assertThat(fixture.store.getCallCount(Operation.GET) - initialGetCount).isEqualTo(2);
        fixture.store.setOutage(true);
        fixture.checkBatches(0, 2, 100, fixture.simulation.await(fixture.startRead(0, 2, 100, "late")));
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 1000})
    void readsAheadOfASequentialReaderAcrossSegmentsAndPages(int batchesPerSegment) {
        TieringFixture fixture = createRemoteHistory(1, 4000 / batchesPerSegment, batchesPerSegment);
        fixture.leader.node.setWorkerLatency(Duration.ofNanos(50_000), Duration.ofNanos(50_000));
        long startNanos = fixture.simulation.getNowNanos();
        fixture.checkHistory(0, FETCH_BYTES);
        long roundTripCount = (fixture.simulation.getNowNanos() - startNanos) / 30_000_000;
        assertThat(roundTripCount).as("1,000 fetches").isLessThan(70);
        assertThat(countDownloadedBytes(fixture)).isLessThan(4000 * 1100);
    }

    @Test
    void downloadsLittleMoreThanManySlowReadersRead() {
        TieringFixture fixture = createRemoteHistory(10, 8, 250);
        int readerCount = 500;
        AtomicInteger finishedCount = new AtomicInteger();
        for (int reader = 0; reader < readerCount; reader++) {
            long offset = reader / 10 * 40L;
            readPeriodically(fixture, reader, offset, offset + 20, finishedCount);
        }
        fixture.simulation.runUntil(() -> finishedCount.get() == readerCount, Duration.ofSeconds(20));
        assertThat(countDownloadedBytes(fixture))
                .isLessThan((long) (1.5 * fixture.leader.getMetric("tiering_remote_read_bytes_total")));
    }

    /** Reads four batches a second. */
    private static void readPeriodically(
            TieringFixture fixture, int reader, long offset, long endOffset, AtomicInteger finishedCount) {
        if (offset >= endOffset) {
            finishedCount.incrementAndGet();
            return;
        }
        fixture.startRead(reader % 10, offset, FETCH_BYTES, "job" + reader).thenAccept(batches -> {
            long nextOffset = fixture.checkBatches(reader % 10, offset, FETCH_BYTES, batches);
            fixture.simulation.schedule(
                    Duration.ofMillis(250 * (nextOffset - offset)),
                    () -> readPeriodically(fixture, reader, nextOffset, endOffset, finishedCount));
        });
    }

    @Test
    void servesAModestClientBeforeTheQueueOfAGreedyOne() {
        TieringFixture fixture = createRemoteHistory(1, 4, 1000);
        List<CompletableFuture<ByteBuf>> greedyReads = IntStream.range(0, 1500)
                .mapToObj(index -> fixture.startRead(0, 2L * index, FETCH_BYTES, "greedy"))
                .toList();
        fixture.simulation.await(fixture.startRead(0, 3900, FETCH_BYTES, "modest"));
        assertThat(greedyReads.stream().filter(CompletableFuture::isDone).count())
                .isLessThan(300);
        greedyReads.forEach(fixture.simulation::await);
        assertThat(fixture.leader.getMetric("tiering_chunk_cache_bytes"))
                .isLessThanOrEqualTo((double) SCALED_CONFIG.coldReads().chunkCacheBytes());
    }

    @Test
    void servesOtherReadsAtOnceWhileMoreClientsThanFitRetryAtADamagedObject() {
        TieringFixture fixture = createRemoteHistory(2, 1, 3);
        fixture.store
                .getBucket()
                .truncateObject(
                        fixture.getChain(0)
                                .formatSegmentKey(fixture.listEntries(0).getFirst()),
                        100);
        List<CompletableFuture<ByteBuf>> blockedReads = IntStream.range(0, 1000)
                .mapToObj(client -> fixture.startRead(0, 0, FETCH_BYTES, "client" + client))
                .toList();
        fixture.simulation.runFor(Duration.ofSeconds(10));

        CompletableFuture<ByteBuf> read = fixture.startRead(1, 0, FETCH_BYTES, "client0");

        fixture.simulation.runUntil(read::isDone, Duration.ofMillis(500));
        fixture.checkBatches(1, 0, FETCH_BYTES, read.join());
        assertThat(blockedReads).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void servesLocalReadsWhileTheStoreHangs() {
        TieringFixture fixture = createRemoteHistory(1, 1, 1000);
        fixture.store.holdCalls(_ -> true);
        for (int client = 0; client < 1000; client++) {
            var _ = fixture.startRead(0, client, FETCH_BYTES, "client" + client);
        }
        fixture.writeSegments(0, 1, 1, 100);
        assertThat(fixture.leader.getMetric("tiering_remote_reads_waiting")).isPositive();

        CompletableFuture<ByteBuf> read = fixture.startRead(0, 1000, FETCH_BYTES, "client0");

        fixture.simulation.runUntil(read::isDone, Duration.ofMillis(100));
        fixture.checkBatches(0, 1000, FETCH_BYTES, read.join());
    }

    @Test
    void countsAResultUntilItIsTaken() {
        TieringFixture fixture = createRemoteHistory(1, 1, 1000);
        List<CompletableFuture<ColdReadResult>> reads = IntStream.range(0, 1000)
                .mapToObj(client -> fixture.leader
                        .tieredLogs
                        .getFirst()
                        .readBatches(new ColdReadRequest(0, 1000, FETCH_BYTES, false, "client" + client)))
                .toList();
        fixture.simulation.runFor(Duration.ofSeconds(10));

        assertThat(reads.stream()
                        .filter(CompletableFuture::isDone)
                        .mapToLong(read -> read.join().getBatches().readableBytes())
                        .sum())
                .isBetween(600L << 10, 640L << 10);
        reads.forEach(read -> read.thenAccept(ColdReadResult::discardBatches));
        fixture.simulation.runUntil(() -> reads.stream().allMatch(CompletableFuture::isDone));
    }

    @Test
    void keepsRepeatedlyReadChunksDuringAScan() {
        TieringFixture fixture = createRemoteHistory(2, 4, 1000);
        for (int attempt = 0; attempt < 2; attempt++) {
            fixture.simulation.await(fixture.startRead(0, 7, 1, "dashboard"));
        }
        fixture.checkHistory(1, FETCH_BYTES);
        fixture.store.setOutage(true);
        fixture.checkBatches(0, 7, 1, fixture.simulation.await(fixture.startRead(0, 7, 1, "dashboard")));
    }

    @Test
    void hedgesARequestThatHangs() {
        TieringFixture fixture = createRemoteHistory(1, 1, 5);
        fixture.store.failNextCall(Operation.GET, StoreFault.HANG);
        CompletableFuture<ByteBuf> read = fixture.startRead(0, 0, 100, "a");
        fixture.simulation.runUntil(read::isDone, Duration.ofSeconds(1));
        fixture.checkBatches(0, 0, 100, read.join());
    }

    @Test
    void servesTheChunksAroundADamagedOneAndRecoversWhenItIsRestored() {
        TieringFixture fixture = createRemoteHistory(1, 1, 40);
        String key = fixture.getChain(0).formatSegmentKey(fixture.listEntries(0).getFirst());
        int position = 30 * fixture.expectedBatches.getFirst().get(0L).readableBytes() + 100;
        fixture.store.getBucket().corruptObject(key, position);
        long offset = 0;
        while (offset < 30) {
            offset = fixture.checkBatches(
                    0, offset, FETCH_BYTES, fixture.simulation.await(fixture.startRead(0, offset, FETCH_BYTES, "a")));
        }
        assertThat(offset).isEqualTo(30);
        CompletableFuture<ByteBuf> damagedRead = fixture.startRead(0, 30, FETCH_BYTES, "a");
        fixture.checkBatches(0, 31, FETCH_BYTES, fixture.simulation.await(fixture.startRead(0, 31, FETCH_BYTES, "b")));
        fixture.simulation.runFor(Duration.ofSeconds(30));
        assertThat(damagedRead).isNotDone();
        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).containsExactly(key);

        fixture.store.getBucket().corruptObject(key, position);
        fixture.checkBatches(0, 30, FETCH_BYTES, fixture.simulation.await(damagedRead));
        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).isEmpty();
    }

    @Test
    void refusesAndReportsInvalidBatchesUnderAnIntactChunkChecksum() {
        TieringFixture fixture = createRemoteHistory(1, 1, 40);
        String key = fixture.getChain(0).formatSegmentKey(fixture.listEntries(0).getFirst());
        byte[] original = fixture.store.getBucket().findObject(key);
        byte[] damaged = original.clone();
        // Adding the polynomial keeps the CRC32C. Here it changes the base offset, which no batch's CRC covers.
        byte[] polynomial = {(byte) 0xF1, 0x76, (byte) 0xEC, 0x05, 0x01};
        int position = 30 * fixture.expectedBatches.getFirst().get(0L).readableBytes();
        for (int index = 0; index < polynomial.length; index++) {
            damaged[position + index] ^= polynomial[index];
        }
        assertThat(Checksums.computeCrc32c(ByteBuffer.wrap(damaged)))
                .isEqualTo(Checksums.computeCrc32c(ByteBuffer.wrap(original)));
        fixture.store.getBucket().putObject(key, damaged);

        long offset = 0;
        while (offset < 30) {
            offset = fixture.checkBatches(
                    0, offset, FETCH_BYTES, fixture.simulation.await(fixture.startRead(0, offset, FETCH_BYTES, "a")));
        }
        CompletableFuture<ByteBuf> damagedRead = fixture.startRead(0, 30, FETCH_BYTES, "a");
        fixture.simulation.runFor(Duration.ofSeconds(30));

        assertThat(damagedRead).isNotDone();
        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).containsExactly(key);
        fixture.store.getBucket().putObject(key, original);
        fixture.checkBatches(0, 30, FETCH_BYTES, fixture.simulation.await(damagedRead));
        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 700, 1500, FETCH_BYTES, 16 << 10})
    void cachesCompressedChunksAndReadsThemInPartsOfAnySize(int maxBytes) {
        TieringFixture fixture = new TieringFixture(1, "events", 1, SCALED_CONFIG, "local.retention.ms=0");
        for (int batch = 0; batch < 600; batch++) {
            int valueBytes = 100 + fixture.random.nextInt(200);
            fixture.appendBatch(0, TestBatches.createBatch(fixture.random, Compression.NONE, valueBytes, true, 1000));
        }
        fixture.writeSegments(0, 1, 1, 10);
        fixture.waitUntilEvicted();
        RemoteSegment entry = fixture.listEntries(0).getFirst();

        fixture.checkHistory(0, maxBytes);

        assertThat(entry.objectSizeBytes()).isLessThan(entry.sizeBytes() / 2);
        assertThat(countDownloadedBytes(fixture)).isLessThan(entry.objectSizeBytes());
        if (maxBytes > 8 * SCALED_CONFIG.chunkBytes()) {
            assertThat(fixture.leader.getMetric("tiering_chunk_cache_bytes"))
                    .as("reads end at the boundaries of chunks, which stay compressed")
                    .isLessThan(entry.sizeBytes() / 2.0);
        }
    }

    @Test
    void reportsATruncatedObjectButNotASingleDamagedResponse() {
        TieringFixture fixture = createRemoteHistory(2, 1, 3);
        fixture.store.failNextCall(Operation.GET, StoreFault.CORRUPT_RESPONSE);
        CompletableFuture<ByteBuf> abandonedRead = fixture.startRead(0, 0, FETCH_BYTES, "a");
        fixture.simulation.runFor(Duration.ofMillis(5));
        abandonedRead.cancel(false);
        fixture.simulation.runUntil(() -> fixture.leader.getMetric("tiering_damaged_responses_total") == 1);
        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).isEmpty();

        String key = fixture.getChain(1).formatSegmentKey(fixture.listEntries(1).getFirst());
        fixture.store.getBucket().truncateObject(key, 100);
        CompletableFuture<ByteBuf> read = fixture.startRead(1, 0, FETCH_BYTES, "a");
        fixture.simulation.runFor(Duration.ofSeconds(10));
        assertThat(read).isNotDone();
        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).containsExactly(key);
    }

    @Test
    void refusesAnIntactObjectUnderTheWrongKey() {
        TieringFixture fixture = createRemoteHistory(2, 1, 3);
        fixture.store
                .getBucket()
                .putObject(
                        fixture.getChain(0)
                                .formatSegmentKey(fixture.listEntries(0).getFirst()),
                        fixture.store
                                .getBucket()
                                .findObject(fixture.getChain(1)
                                        .formatSegmentKey(fixture.listEntries(1).getFirst())));
        CompletableFuture<ByteBuf> read = fixture.startRead(0, 0, FETCH_BYTES, "a");
        fixture.simulation.runFor(Duration.ofSeconds(30));
        assertThat(read).isNotDone();
        fixture.leader.runOnShard(fixture.leader.tieredLogs.getFirst()::close);
        assertThat(fixture.simulation.awaitFailure(read)).isInstanceOf(RequestException.class);
    }

    @Test
    void storesTheProducerStateOfTheLastSegment() {
        TieringFixture fixture = new TieringFixture(1, 1);
        PartitionTiering tieredLog = fixture.leader.tieredLogs.getFirst();
        assertThat(fixture.simulation.await(tieredLog.readRemoteProducerSnapshot()))
                .isEmpty();
        for (long producerId = 0; producerId < 100; producerId++) {
            fixture.appendBatch(0, TestBatches.createIdempotentBatch(producerId));
        }
        fixture.writeSegments(0, 1, 1, 10);
        fixture.waitUntilUploaded();
        assertThat(fixture.simulation.await(tieredLog.readRemoteProducerSnapshot()))
                .hasSizeGreaterThan(100)
                .isEqualTo(
                        fixture.simulation.await(fixture.leader.logs.getFirst().readProducerSnapshot(101)));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void findsTheSameTimestampsInEveryDivisionBetweenTheTiers(long seed) {
        TieringFixture fixture = new TieringFixture(seed, 1);
        RandomGenerator random = fixture.random;
        List<TimestampMatch> records = new ArrayList<>();
        for (int batch = 0; batch < 300; batch++) {
            long[] timestamps = random.longs(1 + random.nextInt(6), 3L * batch, 3L * batch + 400)
                    .toArray();
            for (long timestamp : timestamps) {
                records.add(new TimestampMatch(records.size(), timestamp, fixture.getLeaderEpoch(0)));
            }
            Compression compression =
                    random.nextBoolean() ? Compression.NONE : Compression.gzip().build();
            fixture.appendBatch(0, TestBatches.createBatch(random, compression, 30, true, timestamps));
            if (batch % 10 == 9) {
                fixture.leader.closeSegment(0);
                fixture.leader.commitLog(0);
            }
            if (batch == 149) {
                fixture.changeEpoch(false);
            }
        }
        fixture.waitUntilUploaded();
        for (long localBytes : new long[] {-1, fixture.leader.storage.getLogBytes() / 2, 0}) {
            fixture.alterSettings("local.retention.bytes=" + localBytes);
            fixture.deleteRecords(0, fixture.getRemoteLog(0).logStartOffset() + random.nextInt(100));
            for (int query = 0; query < 40; query++) {
                checkTimestampQueries(fixture, records);
            }
        }
        assertThat(fixture.leader.storage.getLogBytes()).isZero();
    }

    private static void checkTimestampQueries(TieringFixture fixture, List<TimestampMatch> records) {
        PartitionTiering tieredLog = fixture.leader.tieredLogs.getFirst();
        long startOffset = fixture.getRemoteLog(0).logStartOffset();
        Long batchBoundary = fixture.expectedBatches
                .getFirst()
                .ceilingKey(fixture.random.nextLong(startOffset, 2L * records.size()));
        long limitOffset = batchBoundary == null ? records.size() : batchBoundary;
        List<TimestampMatch> visibleRecords = records.subList((int) startOffset, (int) limitOffset);
        long timestamp = fixture.random.nextLong(1400);
        HistoryReader reader = fixture.random.nextInt(4) == 0 ? tieredLog.getRemoteReader() : tieredLog;
        assertThat(fixture.simulation.await(
                        reader.findTimestamp(timestamp, fixture.getRemoteLog(0).logStartOffset(), limitOffset)))
                .isEqualTo(visibleRecords.stream()
                        .filter(match -> match.timestamp() >= timestamp)
                        .findFirst());
        assertThat(fixture.simulation.await(reader.findMaxTimestamp(limitOffset)))
                .isEqualTo(visibleRecords.stream()
                        .reduce((first, next) -> next.timestamp() > first.timestamp() ? next : first));
    }
}
