package io.tierlog.broker.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Endpoint;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.Simulation;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class RequestTableTest {
    @Test
    void failsOnlyTheRequestThatCannotBeEncoded() {
        Simulation simulation = new Simulation(1);
        NodeEnvironment environment = simulation.createNode("broker").start();
        EventLoop loop = environment.threads().createEventLoop("metadata");
        CompletableFuture<Object> invalidResult = new CompletableFuture<>();
        CompletableFuture<Object> validResult = new CompletableFuture<>();

        loop.execute(() -> {
            ControllerLink link = new ControllerLink(environment, loop, new Endpoint("controller", 1), null);
            link.connect();
            RequestTable table = new RequestTable(loop, environment.clock());
            table.addRequest(new ControllerRequest.DeleteHold("case-\ud83d-1"), invalidResult);
            table.addRequest(new ControllerRequest.DeleteHold("case-2"), validResult);
            table.attachSession(link);
        });
        simulation.runUntil(invalidResult::isDone);

        assertThat(invalidResult.exceptionNow())
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.getError()).isEqualTo(Errors.INVALID_REQUEST));
        assertThat(validResult).isNotDone();
    }
}
