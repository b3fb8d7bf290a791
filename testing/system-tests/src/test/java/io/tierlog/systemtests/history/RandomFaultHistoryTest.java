package io.tierlog.systemtests.history;

import io.tierlog.systemtests.history.RandomFaults.FaultKind;
import java.util.EnumSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The history check under the faults of nodes, single disks and the store. */
class RandomFaultHistoryTest extends HistoryFixture {
    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void keepsEveryGuaranteeUnderRandomFaults() throws Exception {
        checkHistory(EnumSet.range(FaultKind.KILL_BROKER, FaultKind.STORE_ERRORS));
    }
}
