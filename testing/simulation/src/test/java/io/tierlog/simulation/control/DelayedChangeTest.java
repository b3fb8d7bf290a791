package io.tierlog.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DelayedChangeTest {
    @Test
    void dropsAChangeThatReachesTheControllerAfterItsTimeout() {
        ControlPlane cluster = new ControlPlane(1, 3, 3);
        Simulation simulation = cluster.simulation;
        UUID topicId = cluster.createPartition("events").topicId();
        ControlPlane.TestBroker broker = cluster.brokers.get(1);
        simulation.getNetwork().isolate(broker.node);
        var _ = broker.client.sendRequest(new ControllerRequest.DeleteTopic(topicId));
        simulation.runFor(Duration.ofMillis(10));
        broker.node.pause();
        simulation.runFor(Duration.ofSeconds(6));
        cluster.sendRequest(new ControllerRequest.ReadBarrier());

        simulation.getNetwork().healAll();
        simulation.runFor(Duration.ofSeconds(1));
        broker.node.resume();
        cluster.waitUntilBrokersAreActive();

        assertThat(cluster.getImage().getVisibleTopic(topicId)).isNotNull();
    }
}
