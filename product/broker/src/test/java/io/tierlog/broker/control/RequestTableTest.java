package io.tierlog.broker.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Endpoint;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class RequestTableTest {
    @Test
    void failsOnlyTheRequestThatCannotBeEncoded() throws IOException {
        Simulation simulation = new Simulation(1);
        NodeEnvironment environment = simulation.createNode("broker").start();
        EventLoop loop = environment.threads().createEventLoop("metadata");
        CompletableFuture<Object> invalidResult = new CompletableFuture<>();
        CompletableFuture<Object> validResult = new CompletableFuture<>();

        ControllerLink link = new ControllerLink(environment, loop, startSilentController(simulation), null);
        loop.execute(link::connect);
        simulation.runFor(Duration.ofMillis(100));

        loop.execute(() -> {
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

    /** A session's connection is established, so its requests are encoded at once. */
    private static Endpoint startSilentController(Simulation simulation) throws IOException {
        Endpoint address = new Endpoint("controller", 1);
        NodeEnvironment environment = simulation.createNode("controller").start();
        ConnectionHandler handler = new ConnectionHandler() {
            @Override
            public void onFrame(ByteBuf frame) {}

            @Override
            public void onClosed() {}
        };
        environment
                .network()
                .listen(
                        address,
                        List.of(new Network.Service(
                                environment.threads().createEventLoop("controller"), _ -> handler)));
        return address;
    }
}
