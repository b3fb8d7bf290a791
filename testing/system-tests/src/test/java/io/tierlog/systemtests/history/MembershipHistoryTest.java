package io.tierlog.systemtests.history;

import io.tierlog.systemtests.history.RandomFaults.FaultKind;
import java.util.EnumSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The history check while a controller, a broker and a disk leave the cluster and return. */
class MembershipHistoryTest extends HistoryFixture {
    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void keepsEveryGuaranteeWhileNodesAreRemovedAndAdded() throws Exception {
        checkHistory(EnumSet.of(
                FaultKind.REMOVE_AND_ADD_CONTROLLER, FaultKind.UNREGISTER_BROKER, FaultKind.EXPORT_FROM_LATE_DISK));
    }
}
