package io.tierlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.transaction.OpenTransaction;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.storage.TestBatches;
import io.tierlog.storage.producer.ProducerState;
import io.tierlog.storage.producer.ShardProducers;
import io.tierlog.storage.segment.BlockIndex;
import io.tierlog.storage.segment.SegmentSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Below their checksums, the decoders either accept changed bytes or report them as corrupt. */
class DecoderFuzzTest {
    private static final Path LOGS_DIRECTORY = Path.of("/logs");

    private int refusalCount;

    @Test
    void decodesOrRefusesMutatedCheckpointsAndChanges() throws IOException {
        LogState state = createState();
        ByteBuf checkpoint = encodePayload(new Checkpoint(4096, 3, new TreeMap<>(Map.of(5, state))));
        assertThat(encodePayload(Checkpoint.readFrom(checkpoint.copy(), 3, LOGS_DIRECTORY)))
                .isEqualTo(checkpoint);
        List<LogChange> changes = List.of(
                new LogChange.Create(state.getPartitionId()),
                new LogChange.Truncate(
                        new LogPosition(1, 6), state.getLastSegment().getSummary()),
                new LogChange.Reset(
                        new LogPosition(1, 6),
                        new ProducerState(state.getProducers(), List.of(new OpenTransaction(7, (short) 1, 3)))));
        // The block index of a footer, with one extent.
        ByteBuf blockIndex = Unpooled.buffer().writeLong(148).writeInt(1).writeInt(1);
        blockIndex.writeLong(0).writeInt(600).writeLong(0).writeInt(148).writeBoolean(true);
        Decoder.decodeAll("block index", blockIndex.copy(), new BlockIndex()::readFrom);
        FuzzRunner.runSeeds(20_000, seed -> {
            SplittableRandom random = new SplittableRandom(seed);
            decodeMutation(checkpoint, random, input -> Checkpoint.readFrom(input, 3, LOGS_DIRECTORY));
            decodeMutation(blockIndex, random, new BlockIndex()::readFrom);
            byte[] change = LogChange.encodeChange(0, changes.get(random.nextInt(changes.size())));
            decodeMutation(Unpooled.wrappedBuffer(change).skipBytes(Integer.BYTES), random, LogChange::readFrom);
        });
        assertThat(refusalCount).isPositive();
    }

    private void decodeMutation(ByteBuf original, RandomGenerator random, Decoder<Object> decoder) throws IOException {
        ByteBuf input = original.copy();
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            input.setByte(random.nextInt(input.writerIndex()), random.nextInt());
        }
        if (random.nextInt(4) == 0) {
            input.writerIndex(random.nextInt(input.writerIndex()));
        }
        try {
            Decoder.decodeAll("input", input, decoder);
        } catch (CorruptDataException _) {
            refusalCount++;
        }
    }

    private static ByteBuf encodePayload(Checkpoint checkpoint) {
        return Unpooled.copiedBuffer(checkpoint.copyState().encodeWithIndexes().toArray(byte[][]::new));
    }

    private static LogState createState() {
        LogState state = new LogState(new PartitionId(new UUID(1, 2), 3), LOGS_DIRECTORY);
        state.addEpochMarker(1);
        NodeEnvironment environment = new Simulation(1).createNode("broker").start();
        ShardProducers producers = new ShardProducers(
                environment.threads().createEventLoop("shard"), Duration.ofDays(1), 1 << 20, environment.metrics());
        producers.setClusterTimeMs(1000);
        state.addSegment(2, new SegmentSummary(0, 1), false, false);
        for (int offset = 0; offset < 6; offset++) {
            ByteBuf batch = TestBatches.createProducerBatch(offset % 2, 0, offset / 2, 1);
            RecordBatches.assignPosition(batch, 0, offset, 1);
            state.addBatch(batch, 0, 100);
            producers.addBatch(state, batch, 0);
        }

        return state;
    }
}
