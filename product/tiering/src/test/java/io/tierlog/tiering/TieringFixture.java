package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Endpoint;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.BrokerStart;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ManifestPages;
import io.tierlog.simulatedio.SimulatedObjectStore;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.SegmentFileConfig;
import io.tierlog.storage.SpareFileConfig;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.WalConfig;
import io.tierlog.tiering.compaction.CompactorConfig;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.read.ColdReadConfig;
import io.tierlog.tiering.read.ColdReadRequest;
import io.tierlog.tiering.read.ColdReadResult;
import io.tierlog.tiering.scrub.ScrubConfig;
import io.tierlog.tiering.upload.UploadConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;

/** One topic that one simulated broker leads, and a record of everything written to it. */
final class TieringFixture {
    static final TieringConfig TINY_CONFIG = createTinyConfig(ScrubConfig.DISABLED);

    final Simulation simulation;
    final RandomGenerator random;
    final SimulatedObjectStore store;
    final TestController controller;
    final StorageConfig storageConfig;
    final UUID topicId;
    final TestBroker leader;

    /** For each partition, the batches by base offset. */
    final List<TreeMap<Long, ByteBuf>> expectedBatches = new ArrayList<>();

    boolean commitsEpochMarkers = true;

    private long startCount;

    /** Creates the topic with {@code settings} of the form {@code name=value}. */
    TieringFixture(long seed, int partitionCount, String... settings) {
        this(seed, "events", partitionCount, TINY_CONFIG, settings);
    }

    TieringFixture(long seed, String topicName, int partitionCount, TieringConfig config, String... settings) {
        simulation = new Simulation(seed);
        random = simulation.getRandom();
        store = simulation.getObjectStore();
        store.getBucket().setMinimumPartBytes(config.uploads().partBytes());
        storageConfig = createStorageConfig(TestBroker.DIRECTORY, 1, Duration.ofDays(7));
        controller = new TestController(simulation);
        registerBroker();
        topicId = controller
                .decideRequest(new ControllerRequest.CreateTopic(
                        topicName, partitionCount, 1, List.of(), parseSettings(settings), false))
                .topicId();
        IntStream.range(0, partitionCount).forEach(_ -> expectedBatches.add(new TreeMap<>()));
        leader = new TestBroker(this, "leader", config);
        startLeading();
        simulation.addEventHook(this::checkNothingIsEvictedBeforeItsCommit);
    }

    static TieringConfig createTinyConfig(ScrubConfig scrub) {
        return createTieringConfig(TestBroker.DIRECTORY, OptionalLong.empty(), scrub);
    }

    void alterSettings(String... settings) {
        controller.decideRequest(
                new ControllerRequest.AlterTopicSettings(topicId, parseSettings(settings), List.of(), false, false));
    }

    /** Gives every partition a new leader epoch, after a crash of the process if {@code crash} is set. */
    void changeEpoch(boolean crash) {
        if (crash) {
            leader.restartProcess();
        } else {
            leader.runOnShard(() -> leader.tieredLogs.forEach(PartitionTiering::stopLeading));
        }
        registerBroker();
        for (LocalLog log : leader.logs) {
            PartitionId id = log.getPartitionId();
            controller.decideRequest(new ControllerRequest.ReportLog(
                    id,
                    getLeaderEpoch(id.index()),
                    1,
                    controller.image.getBroker(1).brokerEpoch(),
                    log.getSyncedPosition(),
                    log.getEpochs(),
                    log.getEndOffset(),
                    log.getEndOffset(),
                    false));
        }
        startLeading();
    }

    ByteBuf appendBatch(int partition, ByteBuf batch) {
        long offset = leader.logs.get(partition).getEndOffset();
        RecordBatches.assignPosition(batch, 0, offset, getLeaderEpoch(partition));
        leader.appendBatch(partition, batch);
        expectedBatches.get(partition).put(offset, batch);
        return batch;
    }

    /** Appends a batch of one incompressible record. */
    ByteBuf appendRecord(int partition, int valueBytes) {
        return appendBatch(partition, TestBatches.createBatch(random, Compression.NONE, valueBytes, false, 1000));
    }

    /** Writes, commits and closes segments of equal size. */
    void writeSegments(int partition, int segmentCount, int batchCount, int valueBytes) {
        for (int segment = 0; segment < segmentCount; segment++) {
            for (int batch = 0; batch < batchCount; batch++) {
                appendRecord(partition, valueBytes);
            }
            leader.closeSegment(partition);
        }
        leader.commitLog(partition);
    }

    PartitionId getPartitionId(int partition) {
        return new PartitionId(topicId, partition);
    }

    RemoteLog getRemoteLog(int partition) {
        return controller.image.getPartition(getPartitionId(partition)).remoteLog();
    }

    int getLeaderEpoch(int partition) {
        return controller.image.getPartition(getPartitionId(partition)).state().leaderEpoch();
    }

    void deleteRecords(int partition, long offset) {
        controller.decideRequest(new ControllerRequest.AdvanceLogStart(
                getPartitionId(partition), getLeaderEpoch(partition), offset, -1));
        simulation.runFor(Duration.ofMillis(100));
    }

    /** Removes the object of the chain's entry with {@code entryIndex}, gives it up, and leads in the epoch that this starts. */
    void discardObject(int partition, int entryIndex) {
        RemoteSegment entry = listEntries(partition).get(entryIndex);
        store.getBucket().removeObject(getChain(partition).formatSegmentKey(entry));
        controller.decideRequest(new ControllerRequest.DiscardObject(
                getPartitionId(partition), new OffsetRange(entry.startOffset(), entry.endOffset())));
        changeEpoch(true);
    }

    /** Waits until every record is in the remote chain, and no upload has been open for a moment. */
    void waitUntilUploaded() {
        BooleanSupplier isUploaded = () -> leader.logs.stream().allMatch(log -> {
            RemoteLog remoteLog = getRemoteLog(log.getPartitionId().index());
            return remoteLog.endOffset() == log.getEndOffset()
                    && remoteLog.openUploads().isEmpty();
        });
        do {
            simulation.runUntil(isUploaded, Duration.ofMinutes(30));
            simulation.runFor(Duration.ofMillis(200));
        } while (!isUploaded.getAsBoolean());
    }

    void waitUntilEvicted() {
        waitUntilUploaded();
        simulation.runUntil(() -> leader.storage.getLogBytes() == 0);
    }

    CompletableFuture<ByteBuf> startRead(int partition, long offset, int maxBytes, String clientKey) {
        CompletableFuture<ColdReadResult> read = leader.tieredLogs
                .get(partition)
                .readBatches(new ColdReadRequest(
                        offset, leader.logs.get(partition).getHighWatermark(), maxBytes, false, clientKey));
        CompletableFuture<ByteBuf> batches = new CompletableFuture<>();
        Futures.forwardOutcome(read.thenApply(ColdReadResult::takeBatches), batches);
        batches.whenComplete((_, _) -> read.cancel(false));
        return batches;
    }

    /** Checks the result of a read at {@code offset}, and returns the offset that follows it. */
    long checkBatches(int partition, long offset, int maxBytes, ByteBuf batches) {
        List<ByteBuf> actualBatches = TestBatches.splitBatches(batches);
        assertThat(actualBatches).isNotEmpty();
        assertThat(actualBatches.size() == 1 || batches.readableBytes() <= maxBytes)
                .isTrue();
        long nextOffset = offset;
        for (ByteBuf batch : actualBatches) {
            assertThat(batch)
                    .isEqualTo(expectedBatches
                            .get(partition)
                            .floorEntry(nextOffset)
                            .getValue());
            nextOffset = RecordBatches.getEndOffset(batch, 0);
        }
        batches.release();
        return nextOffset;
    }

    /** Reads from the log start offset to the high watermark, and compares every byte. */
    void checkHistory(int partition, int maxBytes) {
        long offset = getRemoteLog(partition).logStartOffset();
        while (offset < leader.logs.get(partition).getHighWatermark()) {
            offset = checkBatches(
                    partition, offset, maxBytes, simulation.await(startRead(partition, offset, maxBytes, "reader")));
        }
    }

    /** Returns the entries of the chain, those in pages included. */
    List<RemoteSegment> listEntries(int partition) {
        List<RemoteSegment> entries = new ArrayList<>();
        for (PageReference page : getRemoteLog(partition).pages()) {
            byte[] content = store.getBucket().findObject(getChain(partition).formatPageKey(page));
            try {
                entries.addAll(ManifestPages.decodePage(getPartitionId(partition), page, content));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        entries.addAll(getRemoteLog(partition).segments());
        return entries;
    }

    RemoteChain getChain(int partition) {
        return new RemoteChain(controller.image.clusterId(), getPartitionId(partition), getRemoteLog(partition));
    }

    private void checkNothingIsEvictedBeforeItsCommit() {
        for (LocalLog log : leader.logs) {
            if (log.getStartOffset()
                    > getRemoteLog(log.getPartitionId().index()).endOffset()) {
                throw new AssertionError(
                        "partition=%s was evicted above its remote end offset".formatted(log.getPartitionId()));
            }
        }
    }

    private void startLeading() {
        for (int index = 0; index < leader.logs.size(); index++) {
            int partition = index;
            leader.runOnShard(() -> {
                leader.logs.get(partition).appendEpochMarker(getLeaderEpoch(partition));
                leader.tieredLogs.get(partition).startLeading(getLeaderEpoch(partition));
            });
            leader.commitLog(partition);
            if (commitsEpochMarkers) {
                leader.runOnShard(leader.tieredLogs.get(partition)::onEpochMarkerCommitted);
            }
        }
    }

    private void registerBroker() {
        Endpoint address = new Endpoint("leader", 9092);
        BrokerStart start = new BrokerStart(
                controller.image.clusterId(),
                1,
                new UUID(1, ++startCount),
                new UUID(2, 2),
                address,
                null,
                address,
                null,
                1,
                false,
                0);
        controller.commitChange(entry -> entry.registerBroker(start));
    }

    private static SortedMap<String, String> parseSettings(String... settings) {
        SortedMap<String, String> result = new TreeMap<>();
        for (String setting : settings) {
            result.put(setting.split("=")[0], setting.split("=")[1]);
        }
        return result;
    }

    /** Returns sizes with which a few small batches reach every limit. */
    static StorageConfig createStorageConfig(Path directory, int shardCount, Duration producerExpiration) {
        return new StorageConfig(
                directory,
                shardCount,
                new WalConfig(
                        /* tailCacheBytes= */ 64 << 10,
                        /* fileBytes= */ 32 << 10,
                        /* checkpointBytes= */ 128 << 10,
                        /* checkpointInterval= */ Duration.ofSeconds(10),
                        /* bypassBytes= */ 2 << 10),
                new SegmentFileConfig(
                        /* ioBufferBytes= */ 8 << 10,
                        /* indexIntervalBytes= */ 512,
                        /* maxOpenFiles= */ 4,
                        /* flushDelay= */ Duration.ofSeconds(2)),
                new SpareFileConfig(
                        /* minFileBytes= */ 1 << 10,
                        /* maxBytes= */ 256 << 10,
                        /* expiration= */ Duration.ofSeconds(10)),
                producerExpiration,
                /* producerStateBytes= */ 4 << 20);
    }

    /** Returns sizes with which small segments have several chunks, parts and pages. */
    static TieringConfig createTieringConfig(Path dataDirectory, OptionalLong localCapacityBytes, ScrubConfig scrub) {
        return new TieringConfig(
                dataDirectory,
                localCapacityBytes,
                /* chunkBytes= */ 512,
                new UploadConfig(
                        /* partBytes= */ 2048,
                        /* memoryBytes= */ 16 << 10,
                        /* recentEntryCount= */ 2,
                        /* pageEntryCount= */ 12),
                new ColdReadConfig(
                        /* maxRangeBytes= */ 2048,
                        /* resultMemoryBytes= */ 32 << 10,
                        /* downloadMemoryBytes= */ 16 << 10,
                        /* chunkCacheBytes= */ 32 << 10,
                        /* indexCacheBytes= */ 8 << 10,
                        /* maxReadAheadBytes= */ 8 << 10),
                scrub,
                new CompactorConfig(/* memoryBytes= */ 2 << 10, /* passInterval= */ Duration.ofMillis(500)));
    }
}
