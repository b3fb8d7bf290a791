package io.tierlog.systemtests.history;

import io.tierlog.systemtests.history.RandomFaults.FaultKind;
import java.util.EnumSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The history check while replicas move and partitions are added. */
class ReplicaMoveHistoryTest extends HistoryFixture {
    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void keepsEveryGuaranteeWhileReplicasMove() throws Exception {
        checkHistory(EnumSet.of(
                FaultKind.REASSIGN_AND_KILL,
                FaultKind.DRAIN_AND_REBALANCE,
                FaultKind.REPLACE_AND_REBALANCE,
                FaultKind.CREATE_PARTITION,
                FaultKind.KILL_BROKER_AND_CONTROLLER,
                FaultKind.PAUSE_BROKER,
                FaultKind.STORE_ERRORS));
    }
}
