package io.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.BatchBlockEncoder;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.format.ZstdCodec;
import io.tierlog.storage.producer.ProducerTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;

/** Applies random changes to one log and to its model, and records which model states a crash may leave. */
final class ModelReplica implements LocalLog.Listener {
    private static final int PRODUCER_COUNT = 3;
    private static final ZstdCodec CODEC = new ZstdCodec(new UnpooledByteBufAllocator(false));

    /** A model state, and the highest offset that was declared committed while the log had it. */
    private record Version(ModelLog model, long committedOffset) {}

    final PartitionId partitionId;
    LocalLog log;
    int damageReportCount;

    private final RandomGenerator random;
    private final List<Version> versions = new ArrayList<>(List.of(new Version(ModelLog.EMPTY, 0)));
    private LogStore store;
    private int durableIndex;

    /** The first version of which the current log is an extension. */
    private int prefixIndex;

    private boolean isCutPending;
    private int nextEpoch;

    ModelReplica(PartitionId partitionId, RandomGenerator random) {
        this.partitionId = partitionId;
        this.random = random;
    }

    ModelLog getModel() {
        return versions.getLast().model();
    }

    boolean isCutPending() {
        return isCutPending;
    }

    /** Checks that the recovered log has a state that includes every change that was reported durable. */
    void recoverFrom(LogStore recoveredStore) {
        store = recoveredStore;
        openLog();
        List<Object> actual = ModelLog.describeLog(log);
        Version recovered = versions.subList(durableIndex, versions.size()).reversed().stream()
                .filter(version -> version.model().describeState().equals(actual))
                .findFirst()
                .orElseThrow(() -> new AssertionError("Recovered %s, but the last durable state is %s"
                        .formatted(actual, versions.get(durableIndex).model().describeState())));
        versions.clear();
        versions.add(recovered);
        durableIndex = 0;
        prefixIndex = 0;
        isCutPending = false;
        assertThat(log.getSyncedPosition()).isEqualTo(getModel().getPosition());
        assertThat(log.getHighWatermark()).isBetween(log.getStartOffset(), recovered.committedOffset());
        checkState();
    }

    /** Returns the action that marks the current state as durable. */
    Runnable captureVersion() {
        int index = versions.size() - (isCutPending ? 2 : 1);
        return () -> markDurable(index);
    }

    void checkState() {
        if (!isCutPending) {
            assertThat(ModelLog.describeLog(log)).isEqualTo(getModel().describeState());
            assertThat(log.getSizeBytes())
                    .isEqualTo(log.getSegments().stream()
                            .mapToLong(LocalSegment::getSizeBytes)
                            .sum());
            ModelChecks.checkProducer(log, getModel(), random.nextInt(PRODUCER_COUNT));
        }
    }

    void applyRandomChange() throws IOException {
        int choice = random.nextInt(100);
        if (choice < 1) {
            log.delete();
            addVersion(ModelLog.EMPTY, 0);
            prefixIndex = versions.size() - 1;
            openLog();
        } else if (isCutPending) {
            log.closeSegment();
            log.deleteSegmentsBelow(Long.MAX_VALUE);
        } else if (choice < 6 || log.getLastEpoch() == LogPosition.NO_EPOCH) {
            log.appendEpochMarker(nextEpoch);
            addVersion(getModel().appendEpochMarker(nextEpoch++), getCommittedOffset());
        } else if (choice < 11) {
            log.closeSegment();
            addVersion(getModel().closeSegment(), getCommittedOffset());
        } else if (choice < 17) {
            truncateLog();
        } else if (choice < 18) {
            resetLog();
        } else if (choice < 23) {
            log.deleteSegmentsBelow(getCommittedOffset());
            addVersion(getModel().deleteSegmentsBelow(getCommittedOffset()), getCommittedOffset());
        } else if (choice < 30) {
            commitOffset(drawUncommittedBoundary());
        } else if (choice < 40) {
            addLeaderBlock();
        } else {
            appendBatches();
        }
    }

    void applyBurstChange() throws IOException {
        if (isCutPending || log.getLastEpoch() == LogPosition.NO_EPOCH || random.nextInt(10) == 0) {
            applyRandomChange();
        } else {
            appendBatches();
        }
    }

    @Override
    public void onSynced() {
        LogPosition position = log.getSyncedPosition();
        if (isCutPending) {
            return;
        }
        int index = prefixIndex;
        while (index < versions.size()
                && !versions.get(index).model().getPosition().equals(position)) {
            index++;
        }
        assertThat(index).as("index of the version with %s", position).isLessThan(versions.size());
        // An empty log is a prefix of any other, so it proves nothing.
        if (!position.equals(LogPosition.EMPTY)) {
            markDurable(index);
        }
    }

    @Override
    public void onSegmentDamaged(LocalSegment segment) {
        damageReportCount++;
    }

    @Override
    public void onBlockEncoded(SharedBlock shared) {
        if (isCutPending) {
            return;
        }
        List<ModelLog.Batch> expected = getModel().getBatches().stream()
                .filter(batch ->
                        batch.baseOffset() >= shared.startOffset() && batch.baseOffset() < shared.getEndOffset())
                .toList();
        ByteBuf actual = assertDoesNotThrow(() -> shared.block().decodeBatches(CODEC));
        assertThat(actual).isEqualTo(ModelLog.concatenateBatches(expected));
        actual.release();
    }

    private void openLog() {
        log = store.openLog(partitionId);
        log.setListener(this);
        isCutPending = false;
    }

    private void appendBatches() throws IOException {
        boolean isLeader = random.nextBoolean();
        List<ModelLog> models = new ArrayList<>(List.of(getModel()));
        List<ModelLog.Batch> batches = new ArrayList<>();
        for (int count = isLeader ? 1 : random.nextInt(1, 4); count > 0; count--) {
            batches.add(createBatch(models.getLast(), isLeader && random.nextInt(10) == 0 ? 3000 : 400));
            models.add(models.getLast().appendBatch(batches.getLast()));
        }
        ByteBuf bytes = ModelLog.concatenateBatches(batches);
        if (!store.hasAppendCapacity(bytes.readableBytes())) {
            return;
        }
        if (isLeader) {
            RecordBatches.assignPosition(bytes, 0, 0, -1);
            assertThat(log.checkSequence(bytes)).isNull();
            log.appendAsLeader(bytes);
        } else {
            log.appendAsFollower(bytes);
        }
        addVersion(models.getLast(), getCommittedOffset());
        if (!isLeader && random.nextInt(3) == 0) {
            addLeaderBlock();
        }
    }

    /** Offers a block for some of the last batches. One in five holds other records at the same offsets. */
    private void addLeaderBlock() {
        if (log.getSegments().isEmpty()) {
            return;
        }
        long segmentOffset = log.getSegments().getLast().getStartOffset();
        List<ModelLog.Batch> batches = getModel().getBatches().stream()
                .filter(batch -> batch.baseOffset() >= segmentOffset)
                .toList();
        int startIndex = random.nextInt(Math.max(0, batches.size() - 5), batches.size());
        int endIndex = random.nextInt(startIndex, batches.size()) + 1;
        long startChecksum = RecordBatches.updateChecksum(
                RecordBatches.INITIAL_CHECKSUM, ModelLog.concatenateBatches(batches.subList(0, startIndex)));
        ByteBuf bytes = ModelLog.concatenateBatches(batches.subList(startIndex, endIndex))
                .copy();
        if (random.nextInt(5) == 0) {
            int sizeBytes = RecordBatches.getSizeBytes(bytes, 0);
            bytes.setByte(sizeBytes - 1, ~bytes.getByte(sizeBytes - 1));
            TestBatches.updateCrc(bytes.slice(0, sizeBytes));
        }
        BatchBlock block = new BatchBlockEncoder(CODEC).encodeBlock(bytes, startChecksum);
        log.addLeaderBlock(SharedBlock.copyBlock(batches.get(startIndex).baseOffset(), block));
        block.stored().release();
    }

    private ModelLog.Batch createBatch(ModelLog model, int maxValueBytes) {
        long producerId = random.nextInt(-1, PRODUCER_COUNT);
        List<ModelLog.Batch> previous = model.getProducerBatches(producerId);
        int epoch = previous.isEmpty() ? 0 : previous.getLast().producerEpoch();
        int sequence = previous.isEmpty()
                ? 0
                : previous.getLast().sequence() + previous.getLast().timestamps().length;
        if (random.nextInt(30) == 0) {
            epoch++;
            sequence = 0;
        }
        long[] timestamps = random.longs(random.nextInt(1, 6), 0, 100).toArray();
        byte[] value = new byte[random.nextInt(maxValueBytes)];
        random.nextBytes(value);
        // Some blocks shrink, and others are stored uncompressed.
        Arrays.fill(value, 0, random.nextBoolean() ? 0 : value.length / 2, (byte) 0);
        ByteBuf bytes = TestBatches.createBatch(Compression.NONE, producerId, epoch, sequence, value, timestamps);
        RecordBatches.assignPosition(
                bytes, 0, model.endOffset(), model.getPosition().epoch());
        return new ModelLog.Batch(
                model.endOffset(), timestamps, producerId, epoch, sequence, ByteBufUtil.getBytes(bytes));
    }

    private void truncateLog() {
        long offset = drawUncommittedBoundary();
        List<EpochStart> epochs = getModel().epochs();
        List<Integer> candidates = IntStream.range(0, epochs.size())
                .filter(index -> epochs.get(index).startOffset() <= offset
                        && (index + 1 == epochs.size() || epochs.get(index + 1).startOffset() >= offset))
                .mapToObj(index -> epochs.get(index).epoch())
                .toList();
        LogPosition position = new LogPosition(candidates.get(random.nextInt(candidates.size())), offset);
        trackCut(log.truncate(position), getModel().truncateTo(position), getCommittedOffset());
    }

    private void resetLog() {
        boolean keepsProducers = random.nextBoolean();
        commitOffset(log.getEndOffset());
        byte[] snapshot = keepsProducers
                ? log.readProducerSnapshot(log.getEndOffset()).resultNow()
                : new ProducerTable().takeSnapshot(0, 0).encodeSnapshot(0);
        long offset = random.nextInt(50) + (keepsProducers ? log.getEndOffset() : 0);
        LogPosition position = new LogPosition(nextEpoch++, offset);
        trackCut(log.reset(position, snapshot), getModel().resetTo(position, keepsProducers), offset);
    }

    private void trackCut(CompletableFuture<Void> future, ModelLog model, long committedOffset) {
        addVersion(model, committedOffset);
        isCutPending = true;
        int index = versions.size() - 1;
        future.thenRun(() -> {
            if (index == versions.size() - 1) {
                isCutPending = false;
                prefixIndex = index;
                markDurable(index);
            }
        });
    }

    private long drawUncommittedBoundary() {
        long[] offsets = LongStream.concat(
                        getModel().getBatches().stream().mapToLong(ModelLog.Batch::baseOffset),
                        LongStream.of(getModel().endOffset()))
                .filter(offset -> offset >= getCommittedOffset())
                .toArray();
        return offsets[random.nextInt(offsets.length)];
    }

    private void commitOffset(long offset) {
        log.advanceHighWatermark(offset);
        versions.add(new Version(versions.removeLast().model(), offset));
    }

    private long getCommittedOffset() {
        return versions.getLast().committedOffset();
    }

    private void addVersion(ModelLog model, long committedOffset) {
        versions.add(new Version(model, committedOffset));
    }

    private void markDurable(int index) {
        durableIndex = Math.max(durableIndex, index);
    }
}
