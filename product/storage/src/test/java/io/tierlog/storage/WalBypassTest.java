package io.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Disk;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Batches of {@code bypassBytes} or more are written once. The tiny configuration sets that to 2 KiB. */
class WalBypassTest {
    private static final int LARGE_VALUE_BYTES = 15_000;

    private SimulatedStorage fixture;

    @BeforeEach
    void startNode() throws IOException {
        fixture = new SimulatedStorage();
    }

    @Test
    void writesOnlyTheHeadersOfLargeBatchesToTheWal() throws IOException {
        fixture.appendSynced(20, LARGE_VALUE_BYTES);

        assertThat(fixture.node.getEnvironment().metrics().getValue("wal_written_bytes_total"))
                .isEqualTo(20.0 * Disk.BLOCK_SIZE);
        fixture.restartNode();
        assertThat(fixture.readAllBatches()).isEqualTo(20);
    }

    @Test
    void reportsALargeBatchAsSyncedOnlyAfterItsSegmentWrite() throws IOException {
        fixture.appendSynced(1, 10);
        fixture.node.stallWorkers(name -> name.startsWith("wal-bypass"));
        fixture.log.appendAsLeader(TestBatches.createBatch(LARGE_VALUE_BYTES));
        fixture.simulation.runFor(Duration.ofSeconds(1));

        assertThat(fixture.log.getSyncedPosition().endOffset()).isEqualTo(1);
        fixture.node.resumeWorkers();
        fixture.restartNode();
        assertThat(fixture.readAllBatches()).isEqualTo(1);
    }

    @Test
    void preservesABypassedBatchInTheBlockOfAReplayedOne() throws IOException {
        fixture.node.stallWorkers(name -> name.startsWith("checkpoint"));
        fixture.appendSynced(1, 10);
        // Replay must write the small batch before it reaches the large one, to make space in the 64 KiB ring.
        LocalLog other = fixture.store.openLog(new PartitionId(new UUID(3, 4), 0));
        other.appendEpochMarker(1);
        for (int index = 0; index < 20; index++) {
            fixture.appendSynced(other, TestBatches.createBatch(10));
        }
        fixture.appendSynced(1, LARGE_VALUE_BYTES);

        fixture.node.losePower();
        fixture.node.resumeWorkers();
        fixture.restartNode();
        assertThat(fixture.readAllBatches()).isEqualTo(2);
    }

    @Test
    void preservesALargeBatchAtThePositionOfTruncatedOnes() throws IOException {
        fixture.appendSynced(5, 100);
        fixture.simulation.await(fixture.log.truncate(new LogPosition(1, 1)));
        fixture.appendSynced(1, LARGE_VALUE_BYTES);

        fixture.restartNode();
        assertThat(fixture.readAllBatches()).isEqualTo(2);
    }
}
