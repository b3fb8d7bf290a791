package io.tierlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.history.RandomFaults.FaultKind;
import io.tierlog.systemtests.history.checker.CheckReport;
import io.tierlog.systemtests.history.checker.HistoryChecker;
import java.util.EnumSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The history check under the faults of several disks, with {@code partition recover} and {@code restore}. */
class DisasterHistoryTest extends HistoryFixture {
    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void givesUpOnlyRecordsWithoutACopy() throws Exception {
        CheckReport report = checkHistory(EnumSet.of(
                FaultKind.UNMOUNT_ALL_DISKS,
                FaultKind.INACCESSIBLE_CHECKPOINTS,
                FaultKind.ERASE_SEVERAL_DISKS,
                FaultKind.ROLL_BACK_ALL_DISKS,
                FaultKind.RESTORE_AFTER_REASSIGNMENT,
                FaultKind.KILL_LEADER_AHEAD_OF_FOLLOWERS,
                FaultKind.STORE_ERRORS));
        assertThat(report.getCounter(HistoryChecker.LOST_RECORDS)).isPositive();
    }
}
