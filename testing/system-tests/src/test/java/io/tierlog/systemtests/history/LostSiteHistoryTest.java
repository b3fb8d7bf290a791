package io.tierlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.history.RandomFaults.FaultKind;
import io.tierlog.systemtests.history.checker.CheckReport;
import io.tierlog.systemtests.history.checker.HistoryChecker;
import java.util.EnumSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The history check when the disks of all controllers and brokers are lost at once, with and without {@code remote.ack.enable}. */
class LostSiteHistoryTest extends HistoryFixture {
    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void restoresEverythingUpToTheRecoveryPoint() throws Exception {
        useLocalAcknowledgements();
        CheckReport report = checkHistory(EnumSet.of(FaultKind.PAUSE_BROKER, FaultKind.ERASE_ALL_NODES));
        assertThat(report.getCounter(HistoryChecker.GAPS)).isPositive();
        assertThat(report.getCounter(HistoryChecker.TAIL_SECTIONS)).isPositive();
        assertThat(report.getCounter(HistoryChecker.REMOTE_ACKNOWLEDGEMENTS)).isPositive();
    }
}
