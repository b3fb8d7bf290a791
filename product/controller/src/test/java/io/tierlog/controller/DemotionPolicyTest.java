package io.tierlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Endpoint;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.wire.BrokerDelays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nine brokers; the rack of a broker is its id modulo 3. */
class DemotionPolicyTest {
    private final DemotionPolicy policy = new DemotionPolicy();
    private final Map<Integer, BrokerRegistration> brokers = new TreeMap<>();
    private IntToDoubleFunction getTraffic = _ -> 200e6;
    private int peerRoundTripMs = 2;

    @BeforeEach
    void registerBrokers() {
        Endpoint address = new Endpoint("127.0.0.1", 1);
        for (int brokerId = 1; brokerId <= 9; brokerId++) {
            UUID id = new UUID(0, brokerId);
            brokers.put(
                    brokerId,
                    new BrokerRegistration(
                            brokerId,
                            1,
                            id,
                            id,
                            address,
                            null,
                            address,
                            "rack-" + brokerId % 3,
                            1,
                            BrokerRegistration.Status.ACTIVE,
                            false,
                            null,
                            0));
        }
    }

    @Test
    void demotesAWholeRackButNoBrokerOfAnother() {
        assertThat(runTicks(5, 1, 4, 7)).containsExactly(1, 4, 7);
        assertThat(runTicks(100, 1, 2, 4, 7)).containsExactly(1, 4, 7);
        assertThat(runTicks(70, 2)).containsExactly(2);
    }

    @Test
    void keepsABrokerWhosePeersHaveQueuesToo() {
        peerRoundTripMs = 5;
        assertThat(runTicks(100, 1)).isEmpty();
    }

    @Test
    void keepsABrokerThatCarriesFarMoreThanAnyPeer() {
        getTraffic = brokerId -> brokerId == 1 ? 600e6 : 200e6;
        assertThat(runTicks(100, 1)).isEmpty();
    }

    @Test
    void demotesABrokerThatIsSlowIntermittently() {
        assertThat(runTicks(4, 1)).isEmpty();
        for (int round = 0; round < 10; round++) {
            runTicks(3);
            runTicks(4, 1);
        }
        assertThat(runTicks(1)).containsExactly(1);
    }

    /** Returns the ids of the brokers that are demoted afterwards. */
    private List<Integer> runTicks(int tickCount, Integer... slowIds) {
        for (int tick = 0; tick < tickCount; tick++) {
            policy.decideChanges(
                            brokers.values(),
                            id -> new BrokerDelays(1, List.of(slowIds).contains(id) ? 30 : peerRoundTripMs, 0, 0),
                            getTraffic)
                    .forEach(change -> brokers.put(
                            change.broker().brokerId(), change.broker().withDemotionCause(change.cause())));
        }
        return brokers.values().stream()
                .filter(BrokerRegistration::isDemoted)
                .map(BrokerRegistration::brokerId)
                .toList();
    }
}
