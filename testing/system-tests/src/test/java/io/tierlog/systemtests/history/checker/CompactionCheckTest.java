package io.tierlog.systemtests.history.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.history.event.Checksums;
import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.KeyWrite;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants the results of defects in a history, and expects the check to name them. */
class CompactionCheckTest {
    private static final List<KeyWrite> WRITES = List.of(
            new KeyWrite(0, "a", "old"),
            new KeyWrite(1, "a", "new"),
            new KeyWrite(2, "b", "deleted"),
            new KeyWrite(3, "b", null));

    /** Character N of {@code scan} is the write that was read at offset N. */
    @ParameterizedTest
    @CsvSource({
        "-123, 0,",
        "-1-3, 0,",
        "-1--, 0,",
        "0123, 0, NO_PROGRESS",
        "---3, 0, LOST_RECORD",
        "0--3, 0, LOST_RECORD",
        "-0-3, 0, CONFLICTING_RECORDS",
        "-1-3, 1, CHANGED_RECORD",
        "-12,  0, LATEST_OFFSET_TOO_LOW",
        "-12-, 0, LOST_TOMBSTONE"
    })
    void reportsExactlyTheWrongScans(String scan, long checksumError, ViolationKind expectedKind) {
        HistoryIndex index = new HistoryIndex();
        WRITES.forEach(write -> index.addEvent(new Event.KeySend(write.sequence(), 1, 2, write.sequence(), null)));
        CheckReport report = new CheckReport();
        CompactionCheck check = new CompactionCheck(index, report);
        WRITES.forEach(check::checkEvent);
        long[] offsets = LongStream.range(0, scan.length())
                .filter(offset -> scan.charAt((int) offset) != '-')
                .toArray();
        int[] sequences = LongStream.of(offsets)
                .mapToInt(offset -> scan.charAt((int) offset) - '0')
                .toArray();
        long checksum = 0;
        for (int sequence : sequences) {
            checksum = Checksums.appendKeyChecksum(
                    checksum, WRITES.get(sequence).key(), WRITES.get(sequence).value());
        }

        check.checkEvent(new Event.KeyScan(
                "scanner", false, 100, 200, scan.length(), offsets, sequences, checksum + checksumError));
        check.checkCompletion();

        if (expectedKind == null) {
            assertThat(report.getViolationKinds()).isEmpty();
        } else {
            assertThat(report.getViolationKinds()).contains(expectedKind);
        }
    }
}
