package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** Disks that were absent, or are old, when their brokers started. */
class ReturningDisksTest extends DiskSwapFixture {
    @Test
    void resumesWhenTheVolumesAreMountedAfterAStartWithoutThem() throws Exception {
        startCluster(3);
        produceValues(3000);
        startWithoutVolumes();

        mountVolumes();

        verifyResumption();
    }

    @Test
    void retainsTheRecordsOfDisksThatReturnAfterARecovery() throws Exception {
        startCluster(3);
        cluster.refuseTailObjects();
        produceValues(1000);
        List<String> skippedValues = List.copyOf(expectedValues);
        expectedValues.clear();
        startWithoutVolumes();
        cluster.getStoreFaults().setRules();
        recoverAndVerify();

        mountDisk(1, "volume");
        cluster.startNodes();

        clients.waitForFullIsr(PARTITION.topic());
        assertThat(readRetainedValues(1)).isEqualTo(skippedValues);
        assertThat(clients.readValues(PARTITION)).isEqualTo(expectedValues);
    }

    @Test
    void reportsTheLossIfTheIsrReturnsWithOldDisks() throws Exception {
        startCluster(3);
        produceValues(1000);
        killAndAwaitRemoval(2);
        copyDisk(2, "backup");
        cluster.startNodes();
        clients.waitForFullIsr(PARTITION.topic());
        killAndAwaitRemoval(3);
        cluster.refuseTailObjects();
        clients.produceValues(PARTITION, RecoveryData.createValues(1000, 3000));
        // The leader reports its high watermark periodically, and no request shows when the controller has it.
        Thread.sleep(Duration.ofSeconds(3));
        killBrokers(1, 2);
        cluster.getStoreFaults().setRules();

        eraseBrokers(1);
        mountDisk(2, "backup");
        cluster.startNodes();

        awaitReadOnlyElection();
        assertThat(runRecovery().requireExitCode(2).stderr()).contains("offsets 1000 to 3999 were committed");
        recoverAndVerify();
    }

    private void startWithoutVolumes() throws Exception {
        killBrokers(1, 2, 3);
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            detachDisk(brokerId, "volume");
        }
        cluster.startNodes();
        awaitReadOnlyElection();
    }

    private void mountVolumes() throws Exception {
        killBrokers(1, 2, 3);
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            mountDisk(brokerId, "volume");
        }
        cluster.startNodes();
    }

    private List<String> readRetainedValues(int brokerId) throws IOException {
        List<String> values = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(getDataDirectory(brokerId).resolve("retained"))) {
            for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
                MemoryRecords.readableRecords(ByteBuffer.wrap(Files.readAllBytes(path)))
                        .records()
                        .forEach(record -> values.add(Utils.utf8(record.value())));
            }
        }
        return values;
    }
}
