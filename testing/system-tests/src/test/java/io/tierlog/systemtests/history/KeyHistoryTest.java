package io.tierlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants the results of defects in a history, and expects the check to name them. */
class KeyHistoryTest {
    private final KeyHistory history = new KeyHistory();
    private final List<KeyHistory.Write> writes = List.of(
            history.addWrite("a", "old"),
            history.addWrite("a", "new"),
            history.addWrite("b", "deleted"),
            history.addWrite("b", null));

    /** Character N of {@code scan} is the write that was read at offset N. */
    @ParameterizedTest
    @CsvSource({
        "0123,",
        "-1-3,",
        "-1--,",
        "---3, is lost",
        "0--3, is lost",
        "-0-3, has changed",
        "-12-, outlived its tombstone"
    })
    void reportsExactlyTheWrongScans(String scan, String expectedViolation) {
        writes.forEach(write -> history.acknowledgeWrite(write, write.sequence()));
        NavigableMap<Long, KeyHistory.Write> records = new TreeMap<>();
        IntStream.range(0, scan.length())
                .filter(offset -> scan.charAt(offset) != '-')
                .forEach(offset -> records.put((long) offset, writes.get(scan.charAt(offset) - '0')));
        history.addScan(new KeyHistory.Scan(writes.size(), 1, records));

        List<String> violations = history.findViolations(1000, _ -> false);

        if (expectedViolation == null) {
            assertThat(violations).isEmpty();
        } else {
            assertThat(violations).anyMatch(violation -> violation.contains(expectedViolation));
        }
    }
}
