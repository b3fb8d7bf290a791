package io.tierlog.systemtests.store;

import io.tierlog.simulatedio.Simulation;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;

class SimulatedStoreContractTest extends ObjectStoreContract {
    private final Simulation simulation = new Simulation(1);

    @BeforeAll
    void createStore() {
        store = simulation.getObjectStore().createClient();
    }

    @Override
    <T> T awaitResult(CompletableFuture<T> future) {
        return simulation.await(future);
    }
}
