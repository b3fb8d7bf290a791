package io.tierlog.simulation.scenarios;

import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;

class SimulatedReassignmentTest extends SimulatedScenarioFixture {
    /** The replica still has its log, but deletes it when it learns of the removal. */
    @RepeatedTest(SEED_COUNT)
    void keepsAReturningReplicaOutOfTheIsrUntilItHasSeenItsRemoval() {
        startCluster();
        store.setOutage(true);
        cluster.getControllers()
                .getNodes()
                .forEach(controller -> network.partitionOneWay(controller, secondFollower.getNode()));

        reassignPartition(leader, firstFollower);
        reassignPartition(leader, firstFollower, secondFollower);

        assertNever("the replica joined the ISR", Duration.ofMillis(500), () -> isIsrMember(secondFollower));
        verifyHistory();
    }

    private void reassignPartition(SimulatedBroker... brokers) {
        List<Integer> replicas =
                Stream.of(brokers).map(SimulatedBroker::getBrokerId).toList();
        cluster.sendToController(new ControllerRequest.ReassignPartition(partitionId, replicas));
        simulation.runUntil(() -> getState().replicas().equals(replicas));
        simulation.runFor(Duration.ofMillis(20));
    }
}
