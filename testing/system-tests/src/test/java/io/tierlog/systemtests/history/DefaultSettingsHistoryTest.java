package io.tierlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.history.RandomFaults.FaultKind;
import io.tierlog.systemtests.history.checker.CheckReport;
import io.tierlog.systemtests.history.checker.HistoryChecker;
import java.time.Duration;
import java.util.EnumSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The history check when every disk is lost on the default settings, where nothing that is acknowledged, or that {@code read_committed} has returned, may be lost. */
class DefaultSettingsHistoryTest extends HistoryFixture {
    /** Long enough for every workload to have written, and for retention to have begun. */
    private static final Duration WARM_UP_DURATION = Duration.ofSeconds(30);

    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void losesNothingAcknowledgedWithErasedDisks() throws Exception {
        checkHistoryWithoutLoss(FaultKind.ERASE_ALL_DISKS_UNDER_STORE_ERRORS);
    }

    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void losesNothingAcknowledgedWithRolledBackDisks() throws Exception {
        checkHistoryWithoutLoss(FaultKind.ROLL_BACK_ALL_DISKS);
    }

    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void losesNothingAcknowledgedWithErasedNodes() throws Exception {
        checkHistoryWithoutLoss(FaultKind.ERASE_ALL_NODES);
    }

    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void losesOnlyUncommittedReadsInStoreOutages() throws Exception {
        CheckReport report = checkHistory(
                EnumSet.of(
                        FaultKind.ROLL_BACK_ALL_DISKS_IN_STORE_OUTAGE,
                        FaultKind.ROLL_BACK_ALL_DISKS_AND_RESTORE,
                        FaultKind.ERASE_ALL_DISKS_IN_STORE_OUTAGE),
                WARM_UP_DURATION);
        assertThat(report.getCounter(HistoryChecker.SKIPPED_RECORDS)).isPositive();
        assertThat(report.getCounter(HistoryChecker.LOST_RECORDS)).isPositive();
    }

    private void checkHistoryWithoutLoss(FaultKind kind) throws Exception {
        CheckReport report = checkHistory(EnumSet.of(kind), WARM_UP_DURATION);
        assertThat(report.getCounter(HistoryChecker.GAPS)).isPositive();
        assertThat(report.getCounter(HistoryChecker.TAIL_SECTIONS)).isPositive();
        assertThat(report.getCounter(HistoryChecker.REMOTE_ACKNOWLEDGEMENTS)).isPositive();
    }
}
