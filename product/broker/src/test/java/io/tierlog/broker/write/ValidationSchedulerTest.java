package io.tierlog.broker.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class ValidationSchedulerTest {
    private final List<ByteBuf> copies = new ArrayList<>();
    private TopicConfig config = TopicConfig.parseSettings(Map.of());

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode node = simulation.createNode("broker");
    private final NodeEnvironment environment = node.start();
    private final ValidationScheduler scheduler = new ValidationScheduler(
            environment.threads().createEventLoop("shard"),
            environment.clock(),
            ValidationLane.createLanes(environment.threads(), 1),
            environment.metrics());
    private final List<String> outcomes = new ArrayList<>();

    @Test
    void validatesSmallerBatchesWhileTheLargestOnesOccupyTheirLane() {
        node.stallWorkers(name -> name.equals("large-validation"));

        assertThat(validateBatch("large", Compression.gzip().build(), 60 << 20)).isNotDone();
        assertThat(validateBatch("small", Compression.gzip().build(), 100)).isDone();
        simulation.await(validateBatch("medium", Compression.gzip().build(), 4 << 20));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(outcomes).containsExactly("small", "medium");
    }

    @Test
    void reportsTheOutcomesOfTheLastLane() {
        simulation.await(validateBatch("valid", Compression.lz4().build(), 60 << 20));
        simulation.await(validateBatch("oversized", Compression.lz4().build(), 65 << 20));

        assertThat(outcomes).containsExactly("valid", "oversized: MESSAGE_TOO_LARGE");
    }

    @Test
    void spreadsManyBatchesOverIterationsInArrivalOrder() {
        List<String> names = IntStream.range(0, 50).mapToObj(Integer::toString).toList();
        List<CompletableFuture<Void>> completions = names.stream()
                .map(name -> validateBatch(name, Compression.gzip().build(), 900_000))
                .toList();

        for (int previousCount = 0; outcomes.size() < names.size(); ) {
            assertThat(outcomes.size() - previousCount)
                    .as("batches in one task")
                    .isBetween(1, 3);
            int count = outcomes.size();
            simulation.runUntil(() -> outcomes.size() > count);
            previousCount = count;
        }

        assertThat(outcomes).isEqualTo(names);
        assertThat(completions).allMatch(CompletableFuture::isDone);
    }

    @Test
    void boundsTheMemoryOfRecompressedBatches() {
        config = TopicConfig.parseSettings(Map.of("compression.type", "uncompressed"));
        simulation.await(validateBatch("oversized", Compression.gzip().build(), 2 << 20));
        assertThat(outcomes).containsExactly("oversized: MESSAGE_TOO_LARGE");
        IntStream.range(0, 30)
                .forEach(_ -> validateBatch("expanding", Compression.gzip().build(), 900_000));
        for (int releasedCount = 0; releasedCount < 30; copies.clear()) {
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(copies).hasSizeBetween(1, 10).allMatch(copy -> copy.readableBytes() > 900_000);
            releasedCount += copies.size();
            copies.forEach(ByteBuf::release);
        }
    }

    private CompletableFuture<Void> validateBatch(String name, Compression codec, int valueBytes) {
        ByteBuf batch =
                Unpooled.copiedBuffer(MemoryRecords.withRecords(codec, new SimpleRecord(1000, new byte[valueBytes]))
                        .buffer());
        return scheduler.validateBatch(
                new ValidationScheduler.Task() {
                    @Override
                    public ByteBuf getBatch() {
                        return batch;
                    }

                    @Override
                    public void replaceBatch(ByteBuf copy) {
                        copies.add(copy);
                    }

                    @Override
                    public void onValidated() {
                        outcomes.add(name);
                    }

                    @Override
                    public void onRefused(RequestException refusal) {
                        outcomes.add(name + ": " + refusal.getError().name());
                    }
                },
                config);
    }
}
