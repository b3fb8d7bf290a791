package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.tiering.context.RemoteChain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writes and reads under every fault of the store and of the controller connection, with crashes and elections. */
class RandomFaultTest {
    private static final int PARTITION_COUNT = 3;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("seed.count", 30));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsOneVerifiedChainAndKnowsEveryObject(long seed) {
        TieringFixture fixture = runScenario(seed);
        Set<String> committedKeys = new HashSet<>();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            fixture.checkHistory(partition, 1 + fixture.random.nextInt(3000));
            RemoteChain chain = fixture.getChain(partition);
            long offset = 0;
            for (RemoteSegment entry : fixture.listEntries(partition)) {
                assertThat(entry.startOffset()).isEqualTo(offset);
                offset = entry.endOffset();
                committedKeys.add(chain.formatSegmentKey(entry));
            }
            assertThat(offset).isEqualTo(fixture.leader.logs.get(partition).getEndOffset());
            chain.remoteLog().pages().forEach(page -> committedKeys.add(chain.formatPageKey(page)));
        }
        Set<String> queuedKeys = new HashSet<>();
        MetadataImage image = fixture.controller.image;
        for (PendingDeletion deletion :
                image.deletionQueue().getDueDeletions(Long.MAX_VALUE / 2, 0, 0, Long.MAX_VALUE, 100_000, _ -> false)) {
            queuedKeys.add(ObjectKeys.formatKey(
                    image.clusterId(),
                    deletion.partitionId(),
                    ((PendingDeletion.SingleObject) deletion.target()).object()));
        }
        assertThat(committedKeys).noneMatch(queuedKeys::contains);
        assertThat(fixture.store.getBucket().getKeys())
                .allMatch(key -> committedKeys.contains(key) || queuedKeys.contains(key));
        assertThat(fixture.store.getBucket().getOpenUploads()).allMatch(upload -> queuedKeys.contains(upload.key()));
    }

    @Test
    void isDeterministic() {
        assertThat(runScenario(1).simulation.getTraceHash())
                .isEqualTo(runScenario(1).simulation.getTraceHash());
    }

    private static TieringFixture runScenario(long seed) {
        TieringFixture fixture = new TieringFixture(seed, PARTITION_COUNT, "local.retention.ms=500");
        RandomGenerator random = fixture.random;
        for (StoreFault fault : EnumSet.complementOf(EnumSet.of(StoreFault.NONE))) {
            fixture.store.setFaultProbability(fault, random.nextDouble(0.04));
        }
        fixture.controller.maxReorderingMicros = 10_000;
        fixture.controller.faultInjector = _ ->
                random.nextInt(10) == 0 ? TestController.Fault.values()[random.nextInt(4)] : TestController.Fault.NONE;
        List<Runnable> readChecks = new ArrayList<>();
        for (int step = 0; step < 150; step++) {
            int partition = random.nextInt(PARTITION_COUNT);
            writeSegment(fixture, partition);
            long offset = random.nextLong(fixture.leader.logs.get(partition).getHighWatermark());
            int maxBytes = random.nextInt(3000);
            CompletableFuture<ByteBuf> read =
                    fixture.startRead(partition, offset, maxBytes, "client" + random.nextInt(3));
            readChecks.add(() -> fixture.checkBatches(partition, offset, maxBytes, fixture.simulation.await(read)));
            fixture.simulation.runFor(Duration.ofMillis(random.nextInt(400)));
            if (random.nextInt(25) == 0) {
                readChecks.forEach(Runnable::run);
                readChecks.clear();
                fixture.changeEpoch(random.nextBoolean());
            }
        }
        readChecks.forEach(Runnable::run);
        fixture.waitUntilEvicted();
        fixture.store.clearFaults();
        fixture.controller.faultInjector = _ -> TestController.Fault.NONE;
        fixture.simulation.runFor(Duration.ofMinutes(1));
        return fixture;
    }

    private static void writeSegment(TieringFixture fixture, int partition) {
        RandomGenerator random = fixture.random;
        for (int batch = random.nextInt(12); batch >= 0; batch--) {
            int valueBytes = random.nextInt(random.nextInt(20) == 0 ? 3000 : 200);
            long[] timestamps = random.longs(1 + random.nextInt(3), 0, 1000).toArray();
            fixture.appendBatch(
                    partition,
                    TestBatches.createBatch(random, Compression.NONE, valueBytes, random.nextBoolean(), timestamps));
        }
        fixture.leader.closeSegment(partition);
        fixture.leader.commitLog(partition);
    }
}
