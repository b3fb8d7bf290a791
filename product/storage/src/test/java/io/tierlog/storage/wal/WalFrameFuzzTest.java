package io.tierlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Disk;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.storage.SimulatedStorage;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.TestBatches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Mutates the records of a WAL frame behind valid frame checksums. The frame may cross the end of a file and of the ring. */
class WalFrameFuzzTest {
    private static final Path DIRECTORY = Path.of("/wal");
    private static final StorageConfig CONFIG = SimulatedStorage.createStorageConfig(DIRECTORY, 1, Duration.ofDays(1));
    private static final long SALT = 17;
    private static final int RECORD_COUNT = 4;

    /** Verifies each replayed batch, and counts the records. */
    private static final class CheckingHandler implements WalReader.Handler {
        private final TailRing ring;
        private int recordCount;

        CheckingHandler(TailRing ring) {
            this.ring = ring;
        }

        @Override
        public void releaseBelow(long position) {}

        @Override
        public void replayBatch(int logId, long highWatermark, long position) {
            int index = ring.getIndex(position);
            ByteBuf batch = ring.getBuffer().copy(index, RecordBatches.getSizeBytes(ring.getBuffer(), index));
            assertThat(TestBatches.updateCrc(batch.copy())).isEqualTo(batch);
            recordCount++;
        }

        @Override
        public void replayBypassedBatch(int logId, long highWatermark, long position) {
            assertThat(logId).isNotNegative();
            recordCount++;
        }

        @Override
        public void replayChange(ByteBuf change) {
            assertThat(change.readableBytes()).isPositive();
            recordCount++;
        }
    }

    @Test
    void replaysOrRefusesMutatedFrames() {
        FuzzRunner.runDecoders(Map.of("frame", WalFrameFuzzTest::replayMutatedFrame));
    }

    @Test
    void replaysEveryRecordOfAnUnchangedFrame() {
        FuzzRunner.runSeeds(50, seed -> {
            RandomGenerator random = new SplittableRandom(seed);
            assertThat(replayFrame(createRecords(random), random)).isEqualTo(RECORD_COUNT);
        });
    }

    private static void replayMutatedFrame(RandomGenerator random) throws IOException {
        replayFrame(Mutations.mutateBytes(createRecords(random), random), random);
    }

    /** Returns the number of replayed records, or throws if the frame counts as torn or damaged. */
    private static int replayFrame(byte[] records, RandomGenerator random) throws IOException {
        Disk disk = new Simulation(1).createNode("broker").getDisk().getFileAccess();
        disk.createDirectories(DIRECTORY);
        TailRing ring = new TailRing(disk, CONFIG);
        long position = ring.getCapacityBytes() - (long) random.nextInt(1, 3) * Disk.BLOCK_SIZE;
        int frameBytes = WalFormat.FRAME_HEADER_BYTES + records.length;
        ByteBuffer frame = disk.allocateAlignedBuffer((int) WalFormat.alignToBlock(frameBytes));
        frame.put(WalFormat.FRAME_HEADER_BYTES, records);
        WalFormat.writeFrameHeader(
                Unpooled.wrappedBuffer(frame), 0, SALT, position, frameBytes, computeBodyChecksum(records));
        try (WalFiles files = new WalFiles(disk, DIRECTORY, CONFIG.wal().fileBytes())) {
            files.reserveFiles(position, position + frame.capacity());
            for (int index = 0; index < frame.capacity(); index += Disk.BLOCK_SIZE) {
                files.writeBytes(frame.slice(index, Disk.BLOCK_SIZE), position + index);
            }
            CheckingHandler handler = new CheckingHandler(ring);
            WalReader.Result result = new WalReader(
                            ring, files, SALT, disk.allocateAlignedBuffer(2 * Disk.BLOCK_SIZE), handler)
                    .replayFrames(position);
            if (result.endPosition() == position) {
                if (result.damage() == null) {
                    assertThat(handler.recordCount)
                            .as("records of a torn frame")
                            .isZero();
                }
                throw new CorruptDataException("The frame is refused with damage=" + result.damage());
            }
            assertThat(result.endPosition()).isEqualTo(position + frame.capacity());
            return handler.recordCount;
        }
    }

    /** Returns complete batches, bypassed batches and changes of two fragments. */
    private static byte[] createRecords(RandomGenerator random) {
        ByteBuf output = Unpooled.buffer();
        for (int count = 0; count < RECORD_COUNT; count++) {
            ByteBuf batch = TestBatches.createBatch(random.nextInt(random.nextBoolean() ? 20 : 3000));
            int index = output.writerIndex();
            switch (random.nextInt(3)) {
                case 0 -> output.writeInt(count).writeInt(0).writeBytes(batch);
                case 1 ->
                    WalFormat.markBypassed(
                            output.writeInt(count).writeInt(0).writeBytes(batch, RecordBatches.HEADER_BYTES), index);
                default -> {
                    int fragmentBytes = random.nextInt(1, 20);
                    for (int start = 0; start < 2 * fragmentBytes; start += fragmentBytes) {
                        output.writeInt(WalFormat.FRAGMENT_TAG).writeInt(fragmentBytes);
                        output.writeInt(2 * fragmentBytes).writeInt(start).writeZero(fragmentBytes);
                    }
                }
            }
        }
        return ByteBufUtil.getBytes(output);
    }

    /** Covers the records up to the first one with an impossible length. */
    private static long computeBodyChecksum(byte[] records) {
        ByteBuf buffer = Unpooled.buffer().writeBytes(records).writeZero(2 * RecordBatches.HEADER_BYTES);
        long checksum = 0;
        for (int index = 0; index < records.length; ) {
            long recordBytes = WalFormat.getRecordBytes(buffer, index);
            if (recordBytes <= 0 || recordBytes > records.length - index) {
                break;
            }
            checksum = WalFormat.updateBodyChecksum(checksum, buffer, index);
            index += (int) recordBytes;
        }
        return checksum;
    }
}
