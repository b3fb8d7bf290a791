package io.tierlog.simulation.scenarios;

import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;

/** A follower that withdraws from the ISR truncates its log afterwards, so its earlier progress is no longer valid. */
class SimulatedWithdrawalTest extends SimulatedScenarioFixture {
    @RepeatedTest(3)
    void admitsNoWithdrawnFollowerWhileItsFramesAreDelayed() {
        startCluster();
        network.partitionOneWay(firstFollower.getNode(), leader.getNode());

        cluster.sendToController(
                firstFollower,
                new ControllerRequest.WithdrawReplica(
                        partitionId, getState().leaderEpoch(), firstFollower.getBrokerId()));
        simulation.runUntil(() -> !isIsrMember(firstFollower), Duration.ofSeconds(1));

        assertNever(
                "The follower rejoined with the progress from before its withdrawal",
                Duration.ofSeconds(1),
                () -> isIsrMember(firstFollower));
        network.healAll();
        simulation.runUntil(() -> isIsrMember(firstFollower), Duration.ofSeconds(1));
        verifyHistory();
    }
}
