package io.tierlog.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.benchmark.measure.LoadResult;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

class LoadGeneratorTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int PARTITION_COUNT = 4;

    private FakeCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new FakeCluster(PARTITION_COUNT);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"FLEET", "BATCHING_FLEET", "GATEWAY"})
    void deliversEachRecordOnceThroughErrorsDisconnectsAndLeaderChanges(Workload workload) throws InterruptedException {
        try (LoadGenerator load = LoadGenerator.start(createConfig(workload))) {
            load.waitForDeliveries(200, TIMEOUT);
            for (int round = 0; round < 3; round++) {
                cluster.produceFaults.addAll(List.of(
                        FakeCluster.ProduceFault.DISCONNECT,
                        FakeCluster.ProduceFault.NOT_ENOUGH_REPLICAS,
                        FakeCluster.ProduceFault.DISCONNECT));
                load.waitForDeliveries(500, TIMEOUT);
                cluster.moveLeaders();
                load.waitForDeliveries(500, TIMEOUT);
            }
            LoadResult result = load.stop().requireVerified();
            assertThat(cluster.produceFaults).isEmpty();
            assertThat(result.unsentCount()).isZero();
            assertThat(result.acknowledgementLatency().count()).isEqualTo(load.getAcknowledgedCount());
            assertThat(result.latency().count()).isEqualTo(load.getAcknowledgedCount());
        }
    }

    @Test
    void followsLeaderHintsWhenMetadataIsStale() throws InterruptedException {
        try (LoadGenerator load =
                LoadGenerator.start(createConfig(Workload.FLEET).setCodec("zstd"))) {
            cluster.metadataCurrent = false;
            cluster.moveLeaders();
            load.waitForDeliveries(1000, TIMEOUT);
            assertThat(load.stop().violations()).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"FLEET", "GATEWAY"})
    void detectsOneWrongAcknowledgedOffset(Workload workload) throws InterruptedException {
        cluster.produceFaults.add(FakeCluster.ProduceFault.WRONG_OFFSET);
        try (LoadGenerator load = LoadGenerator.start(createConfig(workload))) {
            load.waitForDeliveries(100, TIMEOUT);
            assertThatThrownBy(load.stop()::requireVerified).hasMessageContaining("Offset disagreement");
        }
    }

    @Test
    void countsRecordsThatCouldNotBeSent() throws InterruptedException {
        try (LoadGenerator load =
                LoadGenerator.connect(createConfig(Workload.FLEET).setProducerCount(1))) {
            cluster.produceFaults.addAll(Collections.nCopies(30, FakeCluster.ProduceFault.NOT_ENOUGH_REPLICAS));
            load.setRate(2000);
            while (cluster.produceFaults.size() > 27) {
                Thread.sleep(10);
            }
            load.drainRecords(Duration.ZERO);
            LoadResult result = load.stop().requireVerified();
            assertThat(result.unsentCount()).isPositive();
            assertThat(result.latency().count()).isEqualTo(result.unsentCount() + load.getAcknowledgedCount());
        }
    }

    @Test
    void batchingFleetSendsItsWaitingRecordsInOneBatch() throws InterruptedException {
        try (LoadGenerator load =
                LoadGenerator.connect(createConfig(Workload.BATCHING_FLEET).setProducerCount(1))) {
            // Records accumulate during the backoff after the refusal.
            cluster.produceFaults.add(FakeCluster.ProduceFault.NOT_ENOUGH_REPLICAS);
            load.setRate(2000);
            load.waitForDeliveries(500, TIMEOUT);
            load.stop().requireVerified();
            assertThat(cluster.maxBatchRecordCount.get()).isGreaterThan(1);
        }
    }

    @Test
    void dividesPartitionsAmongGenerators() throws InterruptedException {
        LoadConfig firstConfig =
                CommandLine.populateCommand(createConfig(Workload.FLEET), "--generator-count=2", "--generator-index=0");
        LoadConfig secondConfig = CommandLine.populateCommand(
                createConfig(Workload.GATEWAY), "--generator-count=2", "--generator-index=1");
        try (LoadGenerator first = LoadGenerator.start(firstConfig);
                LoadGenerator second = LoadGenerator.start(secondConfig)) {
            first.waitForDeliveries(200, TIMEOUT);
            second.waitForDeliveries(200, TIMEOUT);
            LoadResult merged = first.stop().mergeWith(second.stop()).requireVerified();
            assertThat(merged.latency().count())
                    .isEqualTo(first.getAcknowledgedCount() + second.getAcknowledgedCount());
        }
    }

    @Test
    void runsDirectConnectionsBesideGatewaysThroughLeaderChanges() throws InterruptedException {
        LoadConfig config = CommandLine.populateCommand(
                createConfig(Workload.GATEWAY), "--direct-connections=20", "--direct-share=0.5");
        try (LoadGenerator load = LoadGenerator.start(config)) {
            load.waitForDeliveries(500, TIMEOUT);
            assertThat(cluster.nextProducerId.get()).isGreaterThanOrEqualTo(22);
            cluster.moveLeaders();
            load.waitForDeliveries(500, TIMEOUT);
            LoadResult result = load.stop().requireVerified();
            assertThat(result.latency().count()).isEqualTo(load.getAcknowledgedCount());
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 1, 0, 0 2", "2, 1, 1, 1 3", "2, 2, 0, 0 3", "2, 2, 1, 1 2", "4, 2, 1, 2", "4, 2, 2, 1"})
    void dividesPartitionsByPreferredLeader(int count, int perLeader, int index, String expected)
            throws InterruptedException {
        LoadConfig config = CommandLine.populateCommand(
                createConfig(Workload.GATEWAY),
                "--generators-per-leader=" + perLeader,
                "--generator-count=" + count,
                "--generator-index=" + index);
        try (TopicAdmin admin = new TopicAdmin(config)) {
            assertThat(GeneratorShare.selectShare(config, admin).listPartitions())
                    .extracting(partition -> String.valueOf(partition.partition()))
                    .containsExactly(expected.split(" "));
        }
    }

    private LoadConfig createConfig(Workload workload) {
        return new LoadConfig(cluster.getBootstrapServers(), workload)
                .setTopic(FakeCluster.TOPIC)
                .setPartitionCount(PARTITION_COUNT)
                .setReplicationFactor(1)
                .setProducerCount(workload.producerType == Workload.ProducerType.FLEET ? 8 : 2)
                .setRecordBytes(100)
                .setRate(2000);
    }
}
