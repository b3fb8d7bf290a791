package io.tierlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.history.RandomFaults.FaultKind;
import io.tierlog.systemtests.history.checker.CheckReport;
import io.tierlog.systemtests.history.checker.HistoryChecker;
import java.time.Duration;
import java.util.EnumSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The history check when every disk is lost on the default settings, where no gap excuses a loss. */
class DefaultSettingsHistoryTest extends HistoryFixture {
    /** Long enough for every workload to have written, and for retention to have begun. */
    private static final Duration WARM_UP_DURATION = Duration.ofSeconds(30);

    @ParameterizedTest
    @EnumSource(names = {"ERASE_ALL_DISKS_UNDER_STORE_ERRORS", "ROLL_BACK_ALL_DISKS", "ERASE_ALL_NODES"})
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void losesNothingAcknowledged(FaultKind kind) throws Exception {
        CheckReport report = checkHistory(EnumSet.of(kind), WARM_UP_DURATION);
        assertThat(report.getCounter(HistoryChecker.GAPS)).isPositive();
        assertThat(report.getCounter(HistoryChecker.TAIL_SECTIONS)).isPositive();
        assertThat(report.getCounter(HistoryChecker.REMOTE_ACKNOWLEDGEMENTS)).isPositive();
    }
}
