package io.tierlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.metadata.CompactionConfig;
import io.tierlog.simulation.check.CompactionCheck;
import io.tierlog.simulation.check.CompactionCheck.ChainRecord;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the simulator's check of compaction fails for the result of each kind of defect. */
class PlantedCompactionFaultTest {
    private static final CompactionConfig CONFIG = new CompactionConfig(1_000, 100, Long.MAX_VALUE, 0);
    private static final List<ChainRecord> RECORDS = List.of(
            createRecord("a", "old", -1, null),
            createRecord("a", "latest", -1, null),
            createRecord("b", "deleted", -1, null),
            createRecord("b", null, -1, null),
            createRecord("a", "aborted", 7, null),
            createRecord("", "", 7, ControlRecordType.ABORT),
            createRecord("a", "open", 8, null));

    @Test
    void acceptsACorrectCompaction() {
        assertThat(CompactionCheck.checkRemovals(selectRecords("0123456"), selectRecords("16"), CONFIG, _ -> 1_000))
                .containsExactlyInAnyOrder(0L, 2L, 3L, 4L, 5L);
    }

    @ParameterizedTest
    @CsvSource({
        "06, 1000, offset=1 was the latest value",
        "456, 1000, offset=1 was the latest value",
        "126, 1000, offset=2 has outlived its tombstone",
        "16, 999, offset=3 was removed within delete.retention.ms",
        "123456, 99, offset=0 was removed within min.compaction.lag.ms",
        "146, 1000, offset=4 has lost its transaction",
        "1, 1000, offset=6 has lost its transaction"
    })
    void catchesAWrongRemoval(String survivingOffsets, long ageMs, String expectedMessage) {
        assertThatThrownBy(() -> CompactionCheck.checkRemovals(
                        selectRecords("0123456"), selectRecords(survivingOffsets), CONFIG, _ -> ageMs))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void catchesAnOlderValueAtTheLatestOffset() {
        NavigableMap<Long, ChainRecord> after = selectRecords("16");
        after.put(1L, RECORDS.getFirst());
        assertThatThrownBy(() -> CompactionCheck.checkRemovals(selectRecords("0123456"), after, CONFIG, _ -> 1_000))
                .hasMessageContaining("offset=1 has changed");
    }

    private static NavigableMap<Long, ChainRecord> selectRecords(String offsetDigits) {
        NavigableMap<Long, ChainRecord> records = new TreeMap<>();
        offsetDigits.chars().forEach(digit -> records.put((long) digit - '0', RECORDS.get(digit - '0')));
        return records;
    }

    private static ChainRecord createRecord(String key, String value, long producerId, ControlRecordType marker) {
        return new ChainRecord(
                0,
                0,
                StandardCharsets.UTF_8.encode(key),
                value == null ? null : StandardCharsets.UTF_8.encode(value),
                producerId,
                marker);
    }
}
