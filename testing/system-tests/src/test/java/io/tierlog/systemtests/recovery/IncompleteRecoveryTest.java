package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.CommandResult;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** What {@code partition recover} and {@code partition export} report when they cannot process everything. */
class IncompleteRecoveryTest extends DiskSwapFixture {
    private static final int BATCH_COUNT = 30;

    /** Hexadecimal digits of this many bytes form a batch that is stored compressed. A block overlaps at most two batches. */
    private static final int RANDOM_BYTES_PER_BATCH = 50_000;

    @Test
    void failsARecoveryOfAllPartitionsIfOneHasNoLeader() throws Exception {
        clients = cluster.setBrokerCount(2).start();
        clients.createTopic(new NewTopic(PARTITION.topic(), Map.of(0, List.of(2))));
        produceValues(1);
        killBrokers(2);
        waitForPartition("the partition has no leader", partition -> partition.leaderId() < 0);

        CommandResult result = cluster.runCommand("partition", "recover", "--all", "--accept-data-loss");

        assertThat(result.requireExitCode(1).stderr()).contains("have no leader", PARTITION.toString());
    }

    @Test
    void exportsTheRecordsAfterADamagedBlock() throws Exception {
        clients = cluster.setBrokerCount(1).start();
        clients.createTopic(
                new NewTopic(PARTITION.topic(), 1, (short) 1).configs(Map.of("remote.ack.enable", "false")));
        RecoveryData.refuseUploads(cluster, "/(tail|data)/");
        Random random = new Random(1);
        try (var producer = clients.createProducer(Map.of())) {
            for (int index = 0; index < BATCH_COUNT; index++) {
                byte[] value = new byte[RANDOM_BYTES_PER_BATCH];
                random.nextBytes(value);
                expectedValues.add(HexFormat.of().formatHex(value));
                producer.send(new ProducerRecord<>(PARTITION.topic(), expectedValues.getLast()))
                        .get();
            }
        }
        cluster.stopNodes(NodeName.nameBroker(1));
        flipBitInLargestSegment();
        cluster.refuseTailObjects();
        cluster.startNodes();
        // The upload of the closed segment finds the damage.
        cluster.runCommand("flush", "--timeout-seconds", "2").requireExitCode(1);
        waitForPartition("the partition is read-only", partition -> partition.leaderId() >= 0 && partition.readOnly());
        cluster.getStoreFaults().setRules();
        runRecovery("--accept-data-loss").requireSuccess();
        clients.waitForFullIsr(PARTITION.topic());
        List<String> servedValues = clients.readValues(PARTITION);

        CommandResult result =
                cluster.runCommand("partition", "export", "--topic", PARTITION.topic(), "--partition", "0");

        assertThat(result.requireExitCode(1).stderr()).contains("have no intact copy");
        List<Integer> indexes = Stream.concat(
                        servedValues.stream(), result.stdout().lines())
                .map(expectedValues::indexOf)
                .toList();
        assertThat(servedValues.size()).isLessThan(BATCH_COUNT / 2);
        assertThat(indexes)
                .isSorted()
                .doesNotHaveDuplicates()
                .startsWith(0)
                .endsWith(BATCH_COUNT - 1)
                .hasSizeBetween(BATCH_COUNT - 2, BATCH_COUNT - 1);
    }

    private void flipBitInLargestSegment() throws Exception {
        try (Stream<Path> paths = Files.walk(getDataDirectory(1).resolve("logs"))) {
            Path path = paths.filter(candidate -> candidate.toString().endsWith(".log"))
                    .max(Comparator.comparingLong(
                            candidate -> candidate.toFile().length()))
                    .orElseThrow();
            try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                long position = 5L * RANDOM_BYTES_PER_BATCH + RANDOM_BYTES_PER_BATCH / 2;
                file.seek(position);
                int value = file.read();
                file.seek(position);
                file.write(value ^ 1);
            }
        }
    }
}
