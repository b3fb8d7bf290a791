package io.tierlog.storage.producer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.storage.AppendedBatch;
import io.tierlog.storage.TestBatches;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProducerTableTest {
    private static final long EXPIRATION_MS = 1000;
    private static final int BUDGET_BYTES = 1 << 20;

    private final NodeEnvironment environment =
            new Simulation(1).createNode("broker").start();
    private final ShardProducers producers = new ShardProducers(
            environment.threads().createEventLoop("shard"),
            Duration.ofMillis(EXPIRATION_MS),
            BUDGET_BYTES,
            environment.metrics());
    private Log log = new Log(0);

    private static final class Log implements ShardProducers.TableOwner {
        int lastEpoch;
        final PartitionId partitionId;
        ProducerTable table = new ProducerTable();
        long endOffset;
        long highWatermark;

        Log(int index) {
            partitionId = new PartitionId(new UUID(1, 2), index);
        }

        @Override
        public int getLastEpoch() {
            return lastEpoch;
        }

        @Override
        public PartitionId getPartitionId() {
            return partitionId;
        }

        @Override
        public ProducerTable getProducers() {
            return table;
        }

        @Override
        public long getHighWatermark() {
            return highWatermark;
        }

        byte[] encodeSnapshot(long offset) {
            return table.takeSnapshot(offset, highWatermark).encodeSnapshot(Integer.MAX_VALUE);
        }
    }

    @Test
    void refusesASecondBatchUntilTheFirstHasArrived() {
        assertRefused(7, 0, 1, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        appendBatch(7, 0, 0, 1);
        assertThat(checkSequence(7, 0, 1, 1)).isNull();
        assertRefused(7, 0, 2, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void answersRetriesOfTheLastFiveBatches() {
        for (int sequence = 0; sequence < 20; sequence++) {
            appendBatch(7, 0, sequence, 1);
            log.highWatermark = log.endOffset;
        }
        assertThat(checkSequence(7, 0, 15, 1)).isEqualTo(new AppendedBatch(15, 16, 0));
        assertRefused(7, 0, 21, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void reportsRetryOfDroppedBatchAsDuplicateOnlyIfItIsCommitted() throws IOException {
        for (int sequence = 0; sequence < 40; sequence++) {
            appendBatch(7, 0, sequence, 1);
        }
        assertThat(checkSequence(7, 0, 0, 1)).isEqualTo(new AppendedBatch(0, 1, 0));
        log.highWatermark = 20;
        log.table =
                ProducerCodec.decodeSnapshot(log.encodeSnapshot(log.endOffset)).table();
        assertRefused(7, 0, 0, Errors.DUPLICATE_SEQUENCE_NUMBER);
        assertRefused(7, 0, 14, Errors.DUPLICATE_SEQUENCE_NUMBER);
        assertThat(checkSequence(7, 0, 20, 1)).isEqualTo(new AppendedBatch(20, 21, 0));
        assertThatThrownBy(() -> checkSequence(7, 0, 14, 30)).hasMessageContaining("retry from the oldest batch");
        assertThatThrownBy(() -> checkSequence(7, 0, 14, 30)).hasMessageContaining("expected 40");
        assertRefused(7, 0, Integer.MAX_VALUE, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertRefused(7, 1, 14, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        log.highWatermark = 10;
        assertRefused(7, 0, 14, Errors.REQUEST_TIMED_OUT);
    }

    @Test
    void restartsSequencesInANewEpochAndRollsTheEpochBack() {
        appendBatch(7, 0, 0, 1);
        assertRefused(7, 1, 1, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        appendBatch(7, 1, 0, 1);
        assertRefused(7, 0, 1, Errors.INVALID_PRODUCER_EPOCH);
        log.table.truncateAt(1, 0);
        assertThat(checkSequence(7, 0, 1, 1)).isNull();
    }

    @Test
    void wrapsSequenceNumbers() {
        appendBatch(7, 0, Integer.MAX_VALUE, 1);
        assertThat(checkSequence(7, 0, 0, 1)).isNull();
        appendBatch(8, 0, Integer.MAX_VALUE - 1, 4);
        assertThat(checkSequence(8, 0, 2, 1)).isNull();
        assertThat(checkSequence(8, 0, Integer.MAX_VALUE - 1, 4)).isEqualTo(new AppendedBatch(1, 5, 0));
    }

    @Test
    void expiresOnlyCommittedIdleProducersFromTheFirstKnownTime() {
        appendBatch(7, 0, 0, 1);
        appendBatch(8, 0, 0, 1);
        log.highWatermark = 1;
        producers.setClusterTimeMs(5000);
        producers.setClusterTimeMs(5980);
        assertThat(checkSequence(7, 0, 1, 1)).isNull();

        producers.setClusterTimeMs(6000);
        assertRefused(7, 0, 1, Errors.LEADER_NOT_AVAILABLE);
        assertThat(checkSequence(7, 1, 0, 1)).isNull();
        assertThat(checkSequence(8, 0, 1, 1)).isNull();
        assertRefused(9, 0, 1, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void expiresEachBatchByItsOwnTimeAlsoAfterATruncation() {
        for (int producerId = 0; producerId < 10; producerId++) {
            producers.setClusterTimeMs(100L * producerId);
            appendBatch(producerId, 0, 0, 1);
        }
        log.table.truncateAt(2, 0);
        log.endOffset = 2;
        appendBatch(20, 0, 0, 1);
        log.highWatermark = log.endOffset;

        producers.setClusterTimeMs(EXPIRATION_MS + 50);
        assertThat(LongStream.of(0, 1, 20).filter(log.table::containsProducer)).containsExactly(1L, 20L);
        producers.setClusterTimeMs(EXPIRATION_MS + 850);
        assertThat(LongStream.of(0, 1, 20).filter(log.table::containsProducer)).containsExactly(20L);
        producers.setClusterTimeMs(EXPIRATION_MS + 900);
        assertThat(producers.getTotalBytes()).isZero();
    }

    @Test
    void acceptsOnlyTheRetryOfTheOldestBatchOfAnUnknownProducer() {
        producers.setFirstTrackedId(8);

        // The batch with sequence=10 was refused before it reached the log, and two later ones were in flight.
        assertRefused(7, 0, 11, Errors.LEADER_NOT_AVAILABLE);
        assertRefused(7, 0, 12, Errors.LEADER_NOT_AVAILABLE);
        assertRefused(7, 0, 10, Errors.LEADER_NOT_AVAILABLE);
        assertRefused(7, 0, 11, Errors.LEADER_NOT_AVAILABLE);
        assertThat(checkSequence(7, 0, 10, 1)).isNull();
        appendBatch(7, 0, 10, 1);

        assertThat(checkSequence(7, 0, 11, 1)).isNull();
        assertRefused(7, 0, 12, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertRefused(8, 0, 10, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void awaitsNoBatchThatWasRefusedInAnEarlierLeadership() {
        producers.setFirstTrackedId(8);
        assertRefused(7, 0, 10, Errors.LEADER_NOT_AVAILABLE);

        // Another leader has acknowledged sequence=10, and a recovery has given it up.
        log.lastEpoch += 2;

        assertRefused(7, 0, 11, Errors.LEADER_NOT_AVAILABLE);
        assertThat(checkSequence(7, 0, 11, 1)).isNull();
    }

    @Test
    void neverReportsABatchBeforeTheFirstAcceptedSequenceAsADuplicate() throws IOException {
        log.endOffset = 1000;
        // A follower still has sequence=0 when the leader, on which it has expired, accepts sequence=100.
        appendBatch(7, 0, 0, 1);
        for (int sequence = 100; sequence < 200; sequence++) {
            appendBatch(7, 0, sequence, 1);
            log.highWatermark = log.endOffset;
        }
        log.table =
                ProducerCodec.decodeSnapshot(log.encodeSnapshot(log.endOffset)).table();

        assertRefused(7, 0, 100, Errors.DUPLICATE_SEQUENCE_NUMBER);
        assertRefused(7, 0, 99, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void dropsTheLongestIdleProducersOfTheLargestTableAtTheBudget() {
        Log smallLog = log;
        appendBatch(1, 0, 0, 1);
        log = new Log(1);
        for (int producerId = 2; producerId < 100_000; producerId++) {
            appendBatch(producerId, 0, 0, 1);
            if (producerId % 1000 == 2) {
                appendBatch(1, 0, producerId / 1000, 1);
            }
            log.highWatermark = log.endOffset;
            assertThat(log.table.getSizeBytes()).isLessThan(BUDGET_BYTES);
        }

        assertRefused(2, 0, 1, Errors.LEADER_NOT_AVAILABLE);
        assertThat(checkSequence(1, 0, 100, 1)).isNull();
        assertThat(LongStream.range(90_000, 100_000)).allMatch(log.table::containsProducer);
        assertThat(smallLog.table.containsProducer(1)).isTrue();
    }

    @Test
    void dropsTheOldBatchesOfSmallerTablesBeforeAnyThatAClientMayRetry() {
        ShardProducers shard = new ShardProducers(
                environment.threads().createEventLoop("budgeted"),
                Duration.ofDays(7),
                BUDGET_BYTES,
                environment.metrics());
        shard.setClusterTimeMs(0);
        addProducers(shard, IntStream.rangeClosed(1, 10).mapToObj(Log::new).toList(), 1000);

        shard.setClusterTimeMs(Duration.ofHours(1).toMillis());
        addProducers(shard, List.of(log), 12_000);

        assertThat(LongStream.range(0, 12_000)
                        .filter(log.table::containsProducer)
                        .count())
                .isEqualTo(12_000);
        assertThat(shard.getTotalBytes()).isLessThan(BUDGET_BYTES);
    }

    @Test
    void reportsAContinuedSequenceAfterTheLossOfAllState() {
        log.table = ProducerTable.createWithLostState();

        assertThat(checkSequence(8, 0, 0, 1)).isNull();
        assertRefused(7, 0, 5, Errors.LEADER_NOT_AVAILABLE);
        assertThat(checkSequence(7, 0, 5, 1)).isNull();

        assertThat(environment.metrics().getValue("producer_possible_duplicates_total"))
                .isOne();
    }

    @Test
    void admitsAnySequenceOfALaterEpochOnceAfterARename() {
        appendBatch(7, 1, 0, 3);
        long renameOffset = log.endOffset;
        ByteBuf firstBatch = TestBatches.createProducerBatch(7, 2, 5, 1);

        assertThat(producers.admitAfterRename(log, TestBatches.createProducerBatch(7, 0, 5, 1), 0, renameOffset))
                .as("a batch of a fenced epoch")
                .isFalse();
        assertThatThrownBy(() -> producers.admitAfterRename(log, firstBatch, 0, renameOffset))
                .hasMessageContaining("retry from the oldest batch");
        assertThat(producers.admitAfterRename(log, firstBatch, 0, renameOffset)).isTrue();
        appendBatch(7, 2, 5, 1);

        assertThat(producers.admitAfterRename(log, firstBatch, 0, renameOffset)).isFalse();
        assertThat(checkSequence(7, 2, 5, 1)).isEqualTo(new AppendedBatch(3, 4, 0));
        assertThat(producers.admitAfterRename(log, TestBatches.createProducerBatch(7, 3, 5, 1), 0, renameOffset))
                .isFalse();
        assertRefused(7, 3, 5, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void reportsNoLaterBatchAsAPossibleDuplicateAfterARestart() throws IOException {
        addProducers(producers, List.of(log), 50_000);
        log.table =
                ProducerCodec.decodeSnapshot(log.encodeSnapshot(log.endOffset)).table();

        ByteBuf laterBatch = TestBatches.createBatch(Compression.NONE, 1, 1, 0, new byte[1], 1000);
        assertThat(producers.checkSequence(log, laterBatch, 0)).isNull();

        assertThat(environment.metrics().getValue("producer_possible_duplicates_total"))
                .isZero();

        assertThat(checkSequence(2, 0, 0, 1)).isNull();
        assertThat(environment.metrics().getValue("producer_possible_duplicates_total"))
                .isOne();
    }

    @Test
    void reportsOnlyTheBatchesThatMayRepeatADroppedOne() throws IOException {
        addProducers(producers, List.of(log), 50_000);

        ByteBuf laterBatch = TestBatches.createBatch(Compression.NONE, 1, 1, 0, new byte[1], 1000);
        assertThat(producers.checkSequence(log, laterBatch, 0)).isNull();
        assertThat(checkSequence(50_000, 0, 0, 1)).isNull();
        assertThat(environment.metrics().getValue("producer_possible_duplicates_total"))
                .isZero();

        assertThat(checkSequence(2, 0, 0, 1)).isNull();
        assertThat(environment.metrics().getValue("producer_possible_duplicates_total"))
                .isOne();
    }

    @ParameterizedTest
    @CsvSource({"1024,2,1500000", "4096,8,6000000"})
    void keepsTheDocumentedNumberOfBatchesOfABroker(long memoryMib, int shardCount, int documentedCount)
            throws IOException {
        long budgetBytes = ProcessBudget.divideLimits(
                        (memoryMib << 20) * 5 / 8, (memoryMib << 20) * 3 / 8, 20_000, shardCount)
                .heap()
                .producerStateBytes();
        ShardProducers shard = new ShardProducers(
                environment.threads().createEventLoop("budgeted"),
                Duration.ofDays(1),
                budgetBytes / shardCount,
                environment.metrics());
        List<Log> logs = IntStream.range(0, 25).mapToObj(Log::new).toList();
        int producerCount = documentedCount / shardCount / logs.size();

        addProducers(shard, logs, producerCount * 9 / 10);
        for (Log filled : logs) {
            ProducerTable restored = ProducerCodec.decodeSnapshot(filled.encodeSnapshot(filled.endOffset))
                    .table();
            assertThat(LongStream.range(0, filled.endOffset).allMatch(restored::containsProducer))
                    .isTrue();
        }

        addProducers(shard, logs, producerCount * 3 / 2);
        assertThat(shard.getTotalBytes()).isLessThanOrEqualTo(budgetBytes / shardCount * 3 / 4);
        assertThat(logs)
                .allMatch(filled -> filled.table.containsProducer(filled.endOffset - 1))
                .anyMatch(filled -> !filled.table.containsProducer(0));
    }

    /** Appends one batch of each further producer to each log, until it has {@code producerCount}. */
    private static void addProducers(ShardProducers shard, List<Log> logs, int producerCount) {
        ByteBuf batch = TestBatches.createProducerBatch(0, 0, 0, 1);
        for (long id = logs.getFirst().endOffset; id < producerCount; id++) {
            for (Log filled : logs) {
                shard.addBatch(filled, batch.setLong(0, id).setLong(43, id), 0);
                filled.endOffset = id + 1;
                filled.highWatermark = id + 1;
            }
        }
    }

    @Test
    void keepsTheDocumentedNumberOfProducersInOnePartition() throws IOException {
        ByteBuf batch = TestBatches.createProducerBatch(0, 0, 0, 1);
        for (int offset = 0; offset < 1_500_000; offset++) {
            batch.setLong(0, offset).setLong(43, offset / 5).setInt(53, offset % 5);
            log.table.addBatch(batch, 0, offset, 0, 1);
        }
        log.highWatermark = 1_500_000;
        ProducerTable restored =
                ProducerCodec.decodeSnapshot(log.encodeSnapshot(1_500_000)).table();

        assertThat(LongStream.range(50_000, 300_000)).allMatch(restored::containsProducer);
        assertThat(restored.containsProducer(0)).isFalse();
        assertThat(log.table.getSizeBytes()).isLessThan(20 << 20);
    }

    @Test
    void limitsASnapshotToTheNewestBatchesAndAcceptsTheOtherProducersAgain() throws IOException {
        for (int producerId = 0; producerId < 5000; producerId++) {
            appendBatch(producerId, 0, 0, 1);
        }
        ProducerSnapshot snapshot = log.table.takeSnapshot(log.endOffset, log.endOffset);
        // The snapshot shares its entries with the table.
        log.table.truncateAt(4990, 0);
        log.endOffset = 4990;
        appendBatch(6000, 0, 0, 1);

        byte[] encoded = snapshot.encodeSnapshot(100);
        log.table = ProducerCodec.decodeSnapshot(encoded).table();

        assertThat(encoded.length).isLessThan(1000);
        assertThat(checkSequence(4990, 0, 0, 1)).isEqualTo(new AppendedBatch(4990, 4991, 0));
        assertThat(checkSequence(4900, 0, 1, 1)).isNull();
        assertRefused(4899, 0, 1, Errors.LEADER_NOT_AVAILABLE);
        assertThat(checkSequence(4899, 0, 1, 1)).isNull();
    }

    @Test
    void readsASnapshotOfVersion1() throws IOException {
        ByteBuf payload = Unpooled.buffer().writeLong(3).writeInt(2);
        payload.writeLong(8)
                .writeLong(1000)
                .writeInt(1)
                .writeLong(50)
                .writeLong(123)
                .writeInt(0)
                .writeInt(1)
                .writeShort(0);
        payload.writeLong(7).writeLong(2000).writeInt(2);
        payload.writeLong(40).writeLong(456).writeInt(20).writeInt(4).writeShort(1);
        payload.writeLong(60).writeLong(789).writeInt(25).writeInt(0).writeShort(1);
        log.table = ProducerCodec.decodeSnapshot(
                        new BlobFormat("snapshot", 0x544C5053, 1).encode(ByteBufUtil.getBytes(payload)))
                .table();
        log.highWatermark = 61;

        assertThat(checkSequence(8, 0, 0, 2)).isEqualTo(new AppendedBatch(50, 52, 123));
        assertThat(checkSequence(7, 1, 20, 5)).isEqualTo(new AppendedBatch(40, 45, 456));
        assertThat(checkSequence(7, 1, 26, 1)).isNull();
        assertRefused(7, 1, 0, Errors.DUPLICATE_SEQUENCE_NUMBER);
        assertRefused(3, 0, 1, Errors.LEADER_NOT_AVAILABLE);
    }

    @Test
    void snapshotAtAnyOffsetAndTheLaterBatchesGiveTheCurrentState() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        List<ByteBuf> batches = new ArrayList<>();
        int[] sequences = new int[3];
        for (int index = 0; index < 100; index++) {
            int producerId = Math.min(random.nextInt(20), sequences.length - 1);
            batches.add(appendBatch(producerId, 0, sequences[producerId]++, 1));
            log.highWatermark = Math.max(0, log.endOffset - 10);
        }
        byte[] expected = log.table.takeSnapshot(log.endOffset, log.endOffset).encodeSnapshot(100);
        for (int offset = 0; offset <= batches.size(); offset++) {
            ProducerTable rebuilt =
                    ProducerCodec.decodeSnapshot(log.encodeSnapshot(offset)).table();
            for (ByteBuf batch : batches.subList(offset, batches.size())) {
                rebuilt.addBatch(batch, 0, offset, ProducerTable.UNKNOWN_TIME, 1);
            }
            assertThat(rebuilt.takeSnapshot(log.endOffset, log.endOffset).encodeSnapshot(100))
                    .isEqualTo(expected);
        }
    }

    private ByteBuf appendBatch(long producerId, int epoch, int sequence, int recordCount) {
        ByteBuf batch = TestBatches.createProducerBatch(producerId, epoch, sequence, recordCount);
        RecordBatches.assignPosition(batch, 0, log.endOffset, 0);
        producers.addBatch(log, batch, 0);
        log.endOffset += recordCount;
        return batch;
    }

    private AppendedBatch checkSequence(long producerId, int epoch, int sequence, int recordCount) {
        return producers.checkSequence(
                log, TestBatches.createProducerBatch(producerId, epoch, sequence, recordCount), 0);
    }

    private void assertRefused(long producerId, int epoch, int sequence, Errors expectedError) {
        if (expectedError == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER) {
            assertRefused(producerId, epoch, sequence, Errors.LEADER_NOT_AVAILABLE);
        }
        assertThatExceptionOfType(RequestException.class)
                .isThrownBy(() -> checkSequence(producerId, epoch, sequence, 1))
                .extracting(RequestException::getError)
                .isEqualTo(expectedError);
    }
}
