package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.simulation.cluster.SimulatedBroker;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines that start with their old directories while their replacements run. */
class RetiredMachineTest extends KnownIssueFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheRegistrationOfARunningReplacement(boolean changesActiveController) {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        List<SimulatedBroker> retiredBrokers = FIRST_BROKERS.stream()
                .map(id -> cluster.getBroker(id).createReplacement())
                .toList();
        for (SimulatedBroker retired : retiredBrokers) {
            List<Integer> brokerIds = List.of(retired.getBrokerId());
            eraseBrokers(brokerIds);
            retired.startBroker();
            simulation.runUntil(() -> retired.findReadyBroker() != null);
            runForSeconds(2);
            retired.getNode().crash();
            startBrokers(brokerIds);
            cluster.waitUntilHealthy();
            getNode(retired.getBrokerId()).allowFatalErrors(_ -> true);
        }
        produceValue(orders, "first");
        List<UUID> startIds = listStartIds();

        for (SimulatedBroker retired : retiredBrokers) {
            retired.startBroker();
            retired.getNode().allowFatalErrors(_ -> true);
        }
        if (changesActiveController) {
            cluster.getControllers().getQuorum().changeLeader();
        }
        runForSeconds(15);

        assertThat(listStartIds()).isEqualTo(startIds);
        assertThat(retiredBrokers).noneMatch(retired -> retired.getNode().isRunning());
        produceValue(orders, "second");
        assertThat(consumeValues(orders).values()).containsExactly("first", "second");
    }

    private List<UUID> listStartIds() {
        return FIRST_BROKERS.stream()
                .map(brokerId -> cluster.getImage().getBroker(brokerId).startId())
                .toList();
    }
}
