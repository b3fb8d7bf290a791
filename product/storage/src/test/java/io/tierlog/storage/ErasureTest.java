package io.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Removed records leave every file of an idle shard. */
class ErasureTest {
    private static final int VALUE_BYTES = 1000;
    private static final Duration ERASURE_TIMEOUT = Duration.ofSeconds(90);

    private final List<String> valuePrefixes = new ArrayList<>();
    private SimulatedStorage fixture;

    @BeforeEach
    void openStorage() throws IOException {
        fixture = new SimulatedStorage();
    }

    /** The larger counts fill several WAL files, so that the current file and the spare one are reused. */
    @ParameterizedTest
    @CsvSource({"3,false", "3,true", "83,false", "83,true", "200,false"})
    void erasesADeletedLogFromTheWal(int batchCount, boolean restarts) throws IOException {
        LocalLog deletedLog = fixture.store.openLog(new PartitionId(SimulatedStorage.PARTITION.topicId(), 1));
        deletedLog.appendEpochMarker(1);
        appendRandomValues(deletedLog, batchCount);
        deletedLog.delete();
        fixture.appendSynced(2, 100);
        fixture.simulation.runFor(Duration.ofSeconds(15));
        assertThat(findFilesWithValues()).anyMatch(path -> path.toString().endsWith(".wal"));

        if (restarts) {
            fixture.restartNode();
        }
        fixture.simulation.runFor(ERASURE_TIMEOUT);

        assertThat(findFilesWithValues()).isEmpty();
        fixture.appendSynced(20, 100);
        fixture.restartNode();
        assertThat(fixture.readAllBatches()).isEqualTo(22);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasesARemovedSegmentFromAnIdleReusedFile(boolean restarts) throws IOException {
        reuseFileOfRemovedSegment();

        if (restarts) {
            fixture.restartNode();
        }
        fixture.simulation.runFor(ERASURE_TIMEOUT);

        assertThat(findFilesWithValues()).isEmpty();
        fixture.appendSynced(2, 3000);
        fixture.restartNode();
        assertThat(fixture.readAllBatches()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasesEveryFileOnRequest(boolean restarts) throws IOException {
        reuseFileOfRemovedSegment();

        if (restarts) {
            fixture.restartNode();
        }
        fixture.simulation.await(fixture.store.eraseRemovedRecords());

        assertThat(findFilesWithValues()).isEmpty();
        fixture.restartNode();
        assertThat(fixture.readAllBatches()).isEqualTo(1);
    }

    private void reuseFileOfRemovedSegment() throws IOException {
        appendRandomValues(fixture.log, 20);
        fixture.log.closeSegment();
        fixture.simulation.runFor(Duration.ofSeconds(3));
        fixture.log.deleteSegmentsBelow(20);
        fixture.simulation.runFor(Duration.ofSeconds(1));
        fixture.appendSynced(1, 3000);
        fixture.simulation.runFor(Duration.ofSeconds(3));
        assertThat(findFilesWithValues())
                .contains(fixture.log.getSegments().getFirst().getPath());
    }

    /** Random values are stored verbatim, whatever the compression. */
    private void appendRandomValues(LocalLog log, int batchCount) {
        Random random = new Random(1);
        for (int index = 0; index < batchCount; index++) {
            byte[] value = new byte[VALUE_BYTES];
            random.nextBytes(value);
            valuePrefixes.add(new String(value, 0, 16, StandardCharsets.ISO_8859_1));
            fixture.appendSynced(log, TestBatches.createBatch(Compression.NONE, -1, -1, -1, value, 1000));
        }
    }

    private List<Path> findFilesWithValues() throws IOException {
        List<Path> paths = new ArrayList<>();
        for (Path path : fixture.disk.listFiles()) {
            String content = new String(fixture.disk.getFileAccess().readFile(path), StandardCharsets.ISO_8859_1);
            if (valuePrefixes.stream().anyMatch(content::contains)) {
                paths.add(path);
            }
        }
        return paths;
    }
}
