package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.TransactionMarkers;
import io.tierlog.metadata.CompactionState;
import io.tierlog.metadata.Hold;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.storage.TimestampMatch;
import io.tierlog.tiering.compaction.CompactorConfig;
import io.tierlog.tiering.read.ColdReadConfig;
import io.tierlog.tiering.scrub.ScrubConfig;
import io.tierlog.tiering.upload.UploadConfig;
import io.tierlog.tiering.verify.ChainReport;
import io.tierlog.tiering.verify.HistoryVerifier;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's own decoder reads the results. */
class CompactionTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(20);

    private record Entry(long offset, int epoch, long timestamp, String key, String value, List<Header> headers) {}

    private TieringFixture fixture;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void keepsExactlyTheLatestRecordsThroughFaults(long seed) {
        fixture = new TieringFixture(
                seed, 1, "cleanup.policy=compact", "min.cleanable.dirty.ratio=0", "delete.retention.ms=5000");
        RandomGenerator random = fixture.random;
        TestController.Fault[] faults = TestController.Fault.values();
        fixture.controller.faultInjector =
                _ -> random.nextInt(20) == 0 ? faults[random.nextInt(faults.length)] : TestController.Fault.NONE;
        // From fewer keys than one table holds to several times as many.
        int keyCount = 3 << seed;
        for (int segment = 0; segment < 60; segment++) {
            for (int batch = random.nextInt(1, 6); batch > 0; batch--) {
                SimpleRecord[] records = Stream.generate(() -> new SimpleRecord(
                                random.nextInt(1_000_000),
                                encodeText(random.nextInt(100) == 0 ? null : "key-" + random.nextInt(keyCount)),
                                encodeText(
                                        random.nextInt(5) == 0
                                                ? null
                                                : Long.toString(random.nextLong())
                                                        .repeat(random.nextInt(4))),
                                new Header[] {new RecordHeader("source", encodeText("depot-" + random.nextInt()))}))
                        .limit(random.nextInt(1, 9))
                        .toArray(SimpleRecord[]::new);
                appendRecords(MemoryRecords.withRecords(
                        Compression.of(CompressionType.forId(random.nextInt(5))).build(), records));
            }
            closeSegment();
            fixture.simulation.runFor(Duration.ofMillis(random.nextInt(4) == 0 ? random.nextInt(3000) : 0));
            if (random.nextInt(12) == 0) {
                fixture.changeEpoch(random.nextBoolean());
            }
        }
        fixture.controller.faultInjector = _ -> TestController.Fault.NONE;
        fixture.waitUntilUploaded();
        fixture.simulation.runUntil(
                () -> getState().cleanEndOffset() == fixture.getRemoteLog(0).endOffset()
                        && getState().tombstoneRanges().isEmpty(),
                Duration.ofMinutes(10));
        fixture.simulation.runFor(SETTLE_TIME);

        Map<Object, Entry> latestByKey = new HashMap<>();
        fixture.expectedBatches
                .getFirst()
                .values()
                .forEach(batch -> decodeEntries(batch)
                        .forEach(entry -> latestByKey.put(entry.key() == null ? entry.offset() : entry.key(), entry)));
        List<Entry> expected = latestByKey.values().stream()
                .filter(entry -> entry.value() != null || entry.key() == null)
                .sorted(Comparator.comparingLong(Entry::offset))
                .toList();
        assertThat(readEntries()).isEqualTo(expected);
        checkTimestampLookups(expected);
        assertThat(fixture.getRemoteLog(0).openUploads()).isEmpty();
        assertThat(fixture.leader.logs.getFirst().getStartOffset())
                .isEqualTo(getState().compactedEndOffset());
        checkVerification();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void keepsExactlyTheLatestRecordsWhilePassesAreResumed(long seed) {
        fixture = new TieringFixture(
                seed,
                1,
                "cleanup.policy=compact",
                "min.cleanable.dirty.ratio=0",
                "delete.retention.ms=5000",
                "segment.bytes=65536");
        fixture.store.setDownloadBytesPerSecond(80_000);
        Map<String, String> expected = new HashMap<>();
        int resumeCount = 0;
        for (int step = 0; step < 300; step++) {
            String key = "key-" + fixture.random.nextInt(60);
            String value =
                    fixture.random.nextInt(5) == 0 ? null : HexFormat.of().formatHex(createRandomBytes(7_500));
            expected.compute(key, (_, _) -> value);
            appendRecords(MemoryRecords.withRecords(Compression.NONE, createRecord(key, encodeText(value))));
            closeSegment();
            fixture.simulation.runFor(Duration.ofSeconds(1));
            if (step % 7 == 0) {
                resumeCount += getState().progress() == null ? 0 : 1;
                fixture.changeEpoch(false);
            }
        }
        fixture.waitUntilUploaded();
        fixture.simulation.runUntil(
                () -> getState().cleanEndOffset() == fixture.getRemoteLog(0).endOffset()
                        && getState().tombstoneRanges().isEmpty(),
                Duration.ofMinutes(10));

        assertThat(resumeCount).isPositive();
        assertThat(readEntries().stream().map(entry -> Map.entry(entry.key(), String.valueOf(entry.value()))))
                .containsExactlyInAnyOrderElementsOf(expected.entrySet());
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 5})
    void compactsABacklogOfSmallSegmentsBetweenFrequentLeaderChanges(int epochSeconds) {
        TieringConfig tiny = TieringFixture.TINY_CONFIG;
        // With this memory, no pass ends at the limit of its marks.
        var compactor = new CompactorConfig(1 << 20, tiny.compactor().passInterval());
        var config = new TieringConfig(
                tiny.dataDirectory(),
                tiny.localCapacityBytes(),
                tiny.chunkBytes(),
                tiny.uploads(),
                tiny.coldReads(),
                tiny.scrub(),
                compactor);
        fixture = new TieringFixture(1, "events", 1, config, "min.cleanable.dirty.ratio=0");
        for (int segment = 0; segment < 400; segment++) {
            writeSegment("key=" + segment);
        }
        fixture.waitUntilUploaded();
        // The latency applies to the request and to the response.
        fixture.store.setLatency(Duration.ofMillis(15), Duration.ofMillis(15));

        fixture.alterSettings("cleanup.policy=compact");
        for (int change = 0; change < 450 / epochSeconds; change++) {
            fixture.simulation.runFor(Duration.ofSeconds(epochSeconds));
            fixture.changeEpoch(false);
        }

        assertThat(getState().cleanEndOffset()).isEqualTo(400);
    }

    @Test
    void keepsATombstoneForDeleteRetentionAfterItsFirstPass() {
        createFixture("delete.retention.ms=60000");
        writeSegment("a=1", "b=1", "a");
        assertRecordsAfter(Duration.ofSeconds(59), "b=1", "a");
        assertRecordsAfter(Duration.ofSeconds(5), "b=1");
        writeSegment("b");
        assertRecordsAfter(Duration.ofSeconds(65));
        assertThat(fixture.listEntries(0)).hasSize(1);
        assertThat(fixture.simulation.await(fixture.leader.tieredLogs.getFirst().findMaxTimestamp(4)))
                .isEmpty();
    }

    @Test
    void neitherRemovesNorUsesRecordsWithinTheMinimumLag() {
        createFixture("min.compaction.lag.ms=60000");
        writeSegment("a=1", "a=2");
        assertRecordsAfter(Duration.ofSeconds(59), "a=1", "a=2");
        writeSegment("a=3");
        assertRecordsAfter(SETTLE_TIME, "a=2", "a=3");
        assertRecordsAfter(Duration.ofSeconds(45), "a=3");
    }

    @Test
    void waitsForTheDirtyRatioUntilTheMaximumLag() {
        createFixture("min.cleanable.dirty.ratio=0.9", "max.compaction.lag.ms=100000", "segment.ms=10000");
        writeSegment("a=1", "b=1");
        assertRecordsAfter(SETTLE_TIME, "a=1", "b=1");
        assertThat(getState().replacementCount())
                .as("rewrites of a segment without a duplicate")
                .isZero();
        writeSegment("a=2");
        assertRecordsAfter(Duration.ofSeconds(85), "a=1", "b=1", "a=2");
        assertRecordsAfter(Duration.ofSeconds(10), "b=1", "a=2");
    }

    @Test
    void expiresARecordOnTimeAlthoughItsObjectIsRewritten() {
        createFixture("cleanup.policy=compact,delete", "retention.ms=80000");
        writeSegment("old=1", "hot=0");
        for (int second = 5; second <= 95; second += 5) {
            writeSegment("hot=" + second);
            fixture.simulation.runFor(Duration.ofSeconds(5));
            if (second == 70) {
                assertRecordsAfter(Duration.ZERO, "old=1", "hot=70");
            }
        }
        assertRecordsAfter(Duration.ZERO, "hot=95");
    }

    @Test
    void removesNothingAfterThePolicyHasChangedAtTheController() {
        createFixture("min.compaction.lag.ms=10000");
        writeSegment("a=1", "a=2");
        fixture.controller.faultInjector = request -> {
            if (request instanceof ControllerRequest.ReplaceSegments) {
                fixture.alterSettings("cleanup.policy=delete");
            }
            return TestController.Fault.NONE;
        };
        assertRecordsAfter(SETTLE_TIME, "a=1", "a=2");
        assertThat(fixture.controller.image.deletionQueue().abortedObjectIds()).hasSize(1);
    }

    @Test
    void keepsTheSourcesIfTheStoreLosesTheCompactedObject() {
        createFixture();
        fixture.simulation.addEventHook(() -> fixture.getRemoteLog(0).openUploads().stream()
                .filter(upload -> upload.kind() == OpenUpload.Kind.COMPACTED_SEGMENT)
                .forEach(upload -> fixture.store
                        .getBucket()
                        .removeObject(ObjectKeys.formatKey(
                                fixture.controller.image.clusterId(), fixture.getPartitionId(0), upload))));
        writeSegment("a=1", "a=2");
        assertRecordsAfter(SETTLE_TIME, "a=1", "a=2");
        assertThat(fixture.leader.getMetric("compaction_failures_total")).isPositive();
    }

    @Test
    void stopsAtAnOpenTransactionAndIgnoresAbortedRecords() {
        createFixture();
        writeSegment("a=1", "b=1", "c=1", "c=2");
        appendTransaction(1, 0, "a=aborted");
        appendTransaction(2, 0, "b=committed");
        writeSegment("c=3");
        writeSegment("c=4");
        assertRecordsAfter(SETTLE_TIME, "a=1", "b=1", "c=2", "a=aborted", "b=committed", "c=3", "c=4");
        appendMarker(1, ControlRecordType.ABORT);
        appendMarker(2, ControlRecordType.COMMIT);
        appendTransaction(1, 1, "d=committed");
        appendMarker(1, ControlRecordType.COMMIT);
        closeSegment();
        assertRecordsAfter(SETTLE_TIME, "a=1", "b=committed", "c=4", "d=committed");
    }

    @Test
    void stopsAtAHoldThatIsCreatedDuringThePass() {
        createFixture();
        fixture.controller.faultInjector = request -> {
            if (request instanceof ControllerRequest.ReplaceSegments) {
                fixture.controller.decideRequest(
                        new ControllerRequest.CreateHold(fixture.topicId, new Hold("case", "1", List.of(1L), 0)));
            }
            return TestController.Fault.NONE;
        };
        writeSegment("a=1", "a=2", "a=3");
        assertRecordsAfter(SETTLE_TIME, "a=1", "a=2", "a=3");
        fixture.controller.faultInjector = _ -> TestController.Fault.NONE;
        fixture.controller.decideRequest(new ControllerRequest.DeleteHold("case"));
        writeSegment("b=1");
        assertRecordsAfter(SETTLE_TIME, "a=3", "b=1");
    }

    @Test
    void abortsAnObjectWhoseOffsetsExpireInsideAPageBeforeItsCommit() {
        createFixture("min.compaction.lag.ms=30000");
        writeSegment("a=1", "a=2");
        fixture.simulation.runFor(SETTLE_TIME);
        IntStream.range(0, 7).forEach(index -> writeSegment(index + "=1"));
        fixture.controller.faultInjector = request -> {
            if (request instanceof ControllerRequest.ReplaceSegments) {
                fixture.controller.decideRequest(new ControllerRequest.AdvanceLogStart(
                        fixture.getPartitionId(0), fixture.getLeaderEpoch(0), 2, -1));
            }
            return TestController.Fault.NONE;
        };
        fixture.simulation.runFor(SETTLE_TIME);
        assertThat(fixture.getRemoteLog(0).pages()).isNotEmpty();
        assertThat(fixture.getRemoteLog(0).getRetainedStartOffset()).isEqualTo(2);
        assertThat(getState().replacementCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1_500_000, 5_000_000})
    void declaresTheContentSizeOfZstdFrames(int valueBytes) {
        createLargeBatchFixture();
        appendRecords(
                MemoryRecords.withRecords(Compression.zstd().build(), createRecord("large", new byte[valueBytes])));

        ByteBuf batch = compactAndReadBatches().getFirst();

        byte[] frame = ByteBufUtil.getBytes(batch.skipBytes(RecordBatches.HEADER_BYTES));
        assertThat(Zstd.getFrameContentSize(frame)).isGreaterThan(valueBytes);
        assertThat(Zstd.decompress(frame, 2 * valueBytes)).hasSize((int) Zstd.getFrameContentSize(frame));
    }

    /** The values repeat at a distance above the window of zstd's default level. */
    @ParameterizedTest
    @CsvSource({"1, 8, false", "1, 8, true", "8, 1, false", "8, 1, true"})
    void doesNotExpandABatchWithALargeWindow(int recordCount, int repetitionCount, boolean hasSupersededRecord)
            throws IOException {
        createLargeBatchFixture();
        byte[] block = Arrays.copyOf(createRandomBytes(8_000), 2_500_000);
        ByteBuffer value = ByteBuffer.allocate(repetitionCount * block.length);
        IntStream.range(0, repetitionCount).forEach(_ -> value.put(block));
        List<SimpleRecord> records = new ArrayList<>(hasSupersededRecord ? List.of(parseRecord("a=0")) : List.of());
        IntStream.range(0, recordCount).forEach(index -> records.add(createRecord("large-" + index, value.array())));
        appendRecords(MemoryRecords.withRecords(Compression.NONE, parseRecord("a=first")));
        fixture.appendBatch(0, compressWithLargeWindow(records));

        List<ByteBuf> batches = compactAndReadBatches();

        assertThat(batches.stream().mapToInt(ByteBuf::readableBytes).sum()).isLessThan(12_000);
        List<Record> survivors = decodeRecords(batches);
        assertThat(survivors).hasSize(recordCount + 1);
        for (int index = 0; index < recordCount; index++) {
            assertThat(survivors.get(index).offset()).isEqualTo(index + (hasSupersededRecord ? 2 : 1));
            assertThat(survivors.get(index).value()).isEqualTo(value.clear());
        }
    }

    /** With zstd, the small source batches expand so much that one download is encoded in several steps. */
    @ParameterizedTest
    @CsvSource({"gzip, 1, 250", "lz4, 1, 250", "zstd, 1, 250", "zstd, 24, 200"})
    void keepsTheSurvivorsOfHighlyCompressedBatches(String codec, int batchCount, int recordCount) {
        createLargeBatchFixture();
        byte[] value = Arrays.copyOf(createRandomBytes(codec.equals("zstd") ? 8_000 : 10), 9_000);
        for (int batch = 0; batch < batchCount; batch++) {
            appendRecords(MemoryRecords.withRecords(
                    Compression.of(codec).build(),
                    IntStream.range(batch * recordCount, (batch + 1) * recordCount)
                            .mapToObj(index -> createRecord(index == 1 ? "a" : "key-" + index, value))
                            .toArray(SimpleRecord[]::new)));
        }

        assertThat(decodeRecords(compactAndReadBatches()))
                .filteredOn(record -> record.value().equals(ByteBuffer.wrap(value)))
                .map(record -> (int) record.offset())
                .isEqualTo(IntStream.range(0, batchCount * recordCount)
                        .filter(index -> index != 1)
                        .boxed()
                        .toList());
    }

    /** Sarama ignores a negative base timestamp, and holds a delta as 64-bit nanoseconds. */
    @ParameterizedTest
    @ValueSource(longs = {-1, -86_400_000, Long.MIN_VALUE, 1_800_000_000_000_000L, Long.MAX_VALUE})
    void keepsAnUnusualTimestampApartFromOtherRecords(long timestamp) {
        createLargeBatchFixture();
        for (String key : List.of("first", "second")) {
            ByteBuf batch = Unpooled.copiedBuffer(MemoryRecords.withRecords(Compression.NONE, parseRecord(key + "=1"))
                    .buffer());
            batch.setLong(RecordBatches.MAX_TIMESTAMP_INDEX - Long.BYTES, timestamp);
            batch.setLong(RecordBatches.MAX_TIMESTAMP_INDEX, Math.max(-1, timestamp));
            RecordBatches.updateLengthAndCrc(batch);
            fixture.appendBatch(0, batch);
            appendRecords(MemoryRecords.withRecords(Compression.NONE, parseRecord("after-" + key + "=1")));
        }

        List<ByteBuf> batches = compactAndReadBatches();

        assertThat(decodeRecords(batches))
                .map(Record::timestamp)
                .containsExactly(timestamp, 1000L, timestamp, 1000L, 1000L);
        assertThat(batches)
                .map(batch -> RecordBatches.getBaseTimestamp(batch, 0))
                .containsExactly(timestamp, 1000L, timestamp, 1000L);
    }

    @Test
    void omitsPurgedRecordsFromARewrittenObject() {
        createFixture();
        byte[] purgedValue = createRandomBytes(200);
        appendRecords(MemoryRecords.withRecords(Compression.NONE, createRecord("purged", purgedValue)));
        writeSegment("a=1", "b=1");
        fixture.simulation.runFor(SETTLE_TIME);
        fixture.deleteRecords(0, 1);
        fixture.controller.decideRequest(new ControllerRequest.PurgeTopic(fixture.topicId));
        assertThat(fixture.getRemoteLog(0).getRetainedStartOffset()).isEqualTo(1);
        String sourceKey =
                fixture.getChain(0).formatSegmentKey(fixture.listEntries(0).getFirst());

        writeSegment("a=2");
        fixture.simulation.runFor(SETTLE_TIME);

        String key = fixture.getChain(0).formatSegmentKey(fixture.listEntries(0).getFirst());
        assertThat(key).isNotEqualTo(sourceKey);
        assertThat(ByteBufUtil.indexOf(
                        Unpooled.wrappedBuffer(purgedValue),
                        Unpooled.wrappedBuffer(fixture.store.getBucket().findObject(key))))
                .as("position of the purged value in key=%s", key)
                .isEqualTo(-1);
    }

    @Test
    void expiresARecordOnTimeAfterTheRetentionIsLowered() {
        assertThat(listKeysAfterShorteningRetention("cleanup.policy=compact,delete"))
                .containsExactly("hot");
    }

    @Test
    void expiresARecordOnTimeAfterARetentionIsFirstSet() {
        List<String> keys = listKeysAfterShorteningRetention("cleanup.policy=compact,delete", "retention.ms=-1");

        assertThat(keys).containsExactly("hot");
    }

    /** Returns the keys when the key "old" has exceeded the new retention by more than an eighth. */
    private List<String> listKeysAfterShorteningRetention(String... initialSettings) {
        createFixture(initialSettings);
        writeSegment("old=1", "hot=0");
        fixture.simulation.runFor(Duration.ofSeconds(60));
        writeSegment("hot=1", "hot=2");
        assertRecordsAfter(Duration.ofSeconds(10), "old=1", "hot=2");

        fixture.alterSettings("retention.ms=80000");
        fixture.simulation.runFor(Duration.ofSeconds(25));

        return readEntries().stream().map(Entry::key).toList();
    }

    @Test
    void scrubberReportsNoDamageOfAnObjectThatIsReplacedDuringItsCheck() {
        fixture = new TieringFixture(
                1,
                "events",
                1,
                TieringFixture.createTinyConfig(new ScrubConfig(4 << 10, Duration.ofSeconds(5))),
                "cleanup.policy=compact",
                "min.cleanable.dirty.ratio=0");
        for (int index = 0; index < 20; index++) {
            appendRecords(
                    MemoryRecords.withRecords(Compression.NONE, createRecord("key-" + index, createRandomBytes(2000))));
        }
        closeSegment();
        fixture.waitUntilUploaded();
        fixture.simulation.runFor(SETTLE_TIME);
        RemoteSegment source = fixture.listEntries(0).getFirst();

        writeSegment("key-0=new");
        fixture.simulation.runUntil(() -> !fixture.listEntries(0).getFirst().equals(source));
        // The fixture has no deletion job, which deletes a replaced object after 10 s.
        fixture.simulation.runFor(Duration.ofSeconds(10));
        fixture.store.getBucket().removeObject(fixture.getChain(0).formatSegmentKey(source));
        fixture.simulation.runFor(Duration.ofMinutes(2));

        checkVerification();
        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).isEmpty();
    }

    private void createLargeBatchFixture() {
        TieringConfig tiny = TieringFixture.TINY_CONFIG;
        var config = new TieringConfig(
                tiny.dataDirectory(),
                tiny.localCapacityBytes(),
                16 << 10,
                new UploadConfig(1 << 20, 8 << 20, 2, 12),
                new ColdReadConfig(1 << 20, 16 << 20, 8 << 20, 16 << 20, 4 << 20, 4 << 20),
                tiny.scrub(),
                new CompactorConfig(16 << 20, tiny.compactor().passInterval()));
        fixture = new TieringFixture(1, "events", 1, config, "cleanup.policy=compact", "min.cleanable.dirty.ratio=0");
    }

    /** Ends the segment with two records of the key {@code a}, so that it is rewritten. */
    private List<ByteBuf> compactAndReadBatches() {
        writeSegment("a=1", "a=2");
        long endOffset = fixture.leader.logs.getFirst().getHighWatermark();
        fixture.simulation.runUntil(() -> getState().cleanEndOffset() == endOffset, Duration.ofMinutes(1));
        List<ByteBuf> result = new ArrayList<>();
        for (long offset = 0; offset < endOffset; offset = RecordBatches.findEndOffset(result.getLast())) {
            ByteBuf batches = fixture.simulation.await(fixture.startRead(0, offset, 4096, "reader"));
            TestBatches.splitBatches(batches).forEach(batch -> result.add(Unpooled.copiedBuffer(batch)));
            batches.release();
        }
        checkVerification();
        return result;
    }

    private byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        fixture.random.nextBytes(bytes);
        return bytes;
    }

    private static SimpleRecord createRecord(String key, byte[] value) {
        return new SimpleRecord(1000, encodeText(key), value);
    }

    private static List<Record> decodeRecords(List<ByteBuf> batches) {
        List<Record> records = new ArrayList<>();
        batches.forEach(batch ->
                MemoryRecords.readableRecords(batch.nioBuffer()).records().forEach(records::add));
        return records;
    }

    private static ByteBuf compressWithLargeWindow(List<SimpleRecord> records) throws IOException {
        ByteBuf plain =
                Unpooled.wrappedBuffer(MemoryRecords.withRecords(Compression.NONE, records.toArray(SimpleRecord[]::new))
                        .buffer());
        ByteBuf batch = Unpooled.buffer().writeBytes(plain, RecordBatches.HEADER_BYTES);
        try (var stream = new ZstdOutputStream(new ByteBufOutputStream(batch)).setLong(23)) {
            plain.readBytes(stream, plain.readableBytes());
        }
        RecordBatches.updateLengthAndCrc(batch.setShort(RecordBatches.ATTRIBUTES_INDEX, CompressionType.ZSTD.id));
        return batch;
    }

    private void createFixture(String... settings) {
        fixture = new TieringFixture(1, 1, "cleanup.policy=compact", "min.cleanable.dirty.ratio=0");
        fixture.alterSettings(settings);
    }

    private CompactionState getState() {
        return fixture.getRemoteLog(0).getCompaction();
    }

    /** Each record is {@code key=value}, or {@code key} for a tombstone. */
    private void writeSegment(String... records) {
        appendRecords(MemoryRecords.withRecords(
                Compression.NONE,
                Stream.of(records).map(CompactionTest::parseRecord).toArray(SimpleRecord[]::new)));
        closeSegment();
    }

    private void appendTransaction(long producerId, int sequence, String record) {
        appendRecords(MemoryRecords.withTransactionalRecords(
                Compression.NONE, producerId, (short) 0, sequence, parseRecord(record)));
    }

    private void appendMarker(long producerId, ControlRecordType type) {
        fixture.appendBatch(
                0, TransactionMarkers.createMarker(producerId, (short) 0, type == ControlRecordType.COMMIT, 0, 1000));
    }

    private void appendRecords(MemoryRecords records) {
        fixture.appendBatch(0, Unpooled.copiedBuffer(records.buffer()));
    }

    private void closeSegment() {
        fixture.leader.closeSegment(0);
        fixture.leader.commitLog(0);
    }

    private void assertRecordsAfter(Duration delay, String... expected) {
        fixture.simulation.runFor(delay);
        assertThat(readEntries())
                .map(entry -> entry.value() == null ? entry.key() : entry.key() + "=" + entry.value())
                .containsExactly(expected);
    }

    private List<Entry> readEntries() {
        List<Entry> entries = new ArrayList<>();
        for (long offset = fixture.getRemoteLog(0).logStartOffset();
                offset < fixture.leader.logs.getFirst().getHighWatermark(); ) {
            ByteBuf batches = fixture.simulation.await(fixture.startRead(0, offset, 4096, "reader"));
            for (ByteBuf batch : TestBatches.splitBatches(batches)) {
                assertThat(RecordBatches.getBaseOffset(batch, 0)).isGreaterThanOrEqualTo(offset);
                offset = RecordBatches.getEndOffset(batch, 0);
                assertThat(RecordBatches.getLeaderEpoch(batch, 0))
                        .as("the epoch of the batch's last offset")
                        .isEqualTo(RecordBatches.getLeaderEpoch(
                                fixture.expectedBatches
                                        .getFirst()
                                        .floorEntry(offset - 1)
                                        .getValue(),
                                0));
                entries.addAll(decodeEntries(batch));
            }
            batches.release();
        }
        return entries;
    }

    private void checkTimestampLookups(List<Entry> expected) {
        PartitionTiering tiering = fixture.leader.tieredLogs.getFirst();
        long endOffset = fixture.getRemoteLog(0).endOffset();
        for (long timestamp : List.of(0L, 500_000L, 950_000L, 995_000L)) {
            assertThat(fixture.simulation
                            .await(tiering.findTimestamp(
                                    timestamp, fixture.getRemoteLog(0).logStartOffset(), endOffset))
                            .map(TimestampMatch::offset))
                    .isEqualTo(expected.stream()
                            .filter(entry -> entry.timestamp() >= timestamp)
                            .findFirst()
                            .map(Entry::offset));
        }
        assertThat(fixture.simulation.await(tiering.findMaxTimestamp(endOffset)).map(TimestampMatch::timestamp))
                .isEqualTo(expected.stream().map(Entry::timestamp).max(Long::compare));
    }

    private void checkVerification() {
        HistoryVerifier verifier = fixture.leader.tiering.getVerifier();
        Supplier<CompletableFuture<MetadataImage>> image =
                () -> CompletableFuture.completedFuture(fixture.controller.image);
        for (long offset = 0; offset < fixture.getRemoteLog(0).endOffset(); ) {
            ChainReport report = fixture.simulation.await(
                    verifier.verifyChain(fixture.getPartitionId(0), offset, Long.MAX_VALUE, image));
            assertThat(report.damage()).isEmpty();
            offset = report.nextOffset();
        }
        assertThat(fixture.simulation
                        .await(verifier.inspectBucket(fixture.controller.image.clusterId(), null, image))
                        .unknownKeys())
                .isEmpty();
    }

    private static List<Entry> decodeEntries(ByteBuf batch) {
        List<Entry> entries = new ArrayList<>();
        for (Record record : MemoryRecords.readableRecords(ByteBuffer.wrap(ByteBufUtil.getBytes(batch)))
                .records()) {
            entries.add(new Entry(
                    record.offset(),
                    RecordBatches.getLeaderEpoch(batch, 0),
                    record.timestamp(),
                    decodeText(record.key()),
                    decodeText(record.value()),
                    List.of(record.headers())));
        }
        return entries;
    }

    private static SimpleRecord parseRecord(String text) {
        String[] fields = text.split("=", -1);
        return new SimpleRecord(1000, encodeText(fields[0]), fields.length == 1 ? null : encodeText(fields[1]));
    }

    private static byte[] encodeText(String text) {
        return text == null ? null : text.getBytes(StandardCharsets.UTF_8);
    }

    private static String decodeText(ByteBuffer bytes) {
        return bytes == null ? null : StandardCharsets.UTF_8.decode(bytes).toString();
    }
}
