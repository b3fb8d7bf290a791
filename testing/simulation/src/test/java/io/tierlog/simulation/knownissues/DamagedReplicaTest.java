package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.simulatedio.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that start with damage in segments that are not uploaded. */
class DamagedReplicaTest extends KnownIssueFixture {
    private final List<String> expectedValues = new ArrayList<>();
    private PartitionId orders;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void admitsNoReplicaWithAMissingOrShortSegmentFile(boolean isMissing) throws IOException {
        produceValues();
        Path path = findSegmentPath(3);
        killBrokers(List.of(3));
        SimulatedDisk disk = getNode(3).getDisk();
        if (isMissing) {
            disk.getFileAccess().delete(path);
        } else {
            disk.truncateFile(path, disk.getFileSize(path) / 2);
        }
        runForSeconds(3);
        cluster.getBroker(3).startBroker();
        simulation.runUntil(() -> getState(orders).isr().contains(3));
        killBrokers(List.of(1, 2));
        runForSeconds(15);

        assertThat(consumeValues(orders).values()).containsExactlyElementsOf(expectedValues);
    }

    @Test
    void recoversADamagedLastReplicaFromTheTailObjects() {
        startWithDamagedLastReplica();
        eraseBrokers(List.of(2, 3));
        startBrokers(List.of(2, 3));
        assertThat(simulation.tryRunUntil(() -> getState(orders).readOnly(), Duration.ofMinutes(1)))
                .as("the partition becomes read-only")
                .isTrue();
        recoverPartitions();
        produceValue(orders, "later");
        expectedValues.add("later");

        assertThat(consumeValues(orders).values()).containsExactlyElementsOf(expectedValues);
    }

    @Test
    void repairsADamagedLastReplicaWithoutAGapWhenTheOthersReturn() {
        startWithDamagedLastReplica();
        consumeValues(orders);
        runForSeconds(30);
        startBrokers(List.of(2, 3));
        cluster.waitUntilHealthy();

        assertThat(consumeValues(orders).values()).containsExactlyElementsOf(expectedValues);
        assertThat(getRemoteLog(orders).gaps()).isEmpty();
    }

    private void startWithDamagedLastReplica() {
        produceValues();
        Path path = findSegmentPath(1);
        killBrokers(List.of(2, 3));
        runForSeconds(3);
        killBrokers(List.of(1));
        SimulatedDisk disk = getNode(1).getDisk();
        disk.corruptFile(path, disk.getFileSize(path) / 2);
        startBrokers(List.of(1));
    }

    private void produceValues() {
        orders = createTopic("orders", FIRST_BROKERS, Map.of("segment.bytes", "10000000"));

        Random random = new Random(1);
        for (int index = 0; index < 40; index++) {
            byte[] content = new byte[2_000];
            random.nextBytes(content);
            expectedValues.add(HexFormat.of().formatHex(content));
            produceValue(orders, expectedValues.getLast());
            simulation.runFor(Duration.ofMillis(300));
        }
        // A checkpoint frees the WAL.
        runForSeconds(60);
        assertThat(getRemoteLog(orders).endOffset()).isZero();
    }

    private Path findSegmentPath(int brokerId) {
        return cluster.getBroker(brokerId)
                .findLog(orders)
                .getSegments()
                .getFirst()
                .getPath();
    }
}
