package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Combines the serving lease with changes of the set of brokers that are not drained. */
class ServingLeaseTest extends KnownIssueFixture {
    @Test
    void acknowledgesNoRecordIntoADeletedTopicAfterVotersAreAdded() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(orders, "first");
        sendToController(new ControllerRequest.SetBrokerDrained(6, true));
        runForSeconds(2);
        isolateBrokers(FIRST_BROKERS);
        runForSeconds(5);
        assertThat(awaitResult(getControllerClient(4).sendRequest(new ControllerRequest.SetBrokerDrained(6, false))))
                .isPresent();

        boolean isAcknowledged = awaitResult(
                        getControllerClient(4).sendRequest(new ControllerRequest.DeleteTopic(orders.topicId())))
                .isPresent();
        runForSeconds(30);

        assertThat(isAcknowledged && writeToFirstBroker(orders).isPresent()).isFalse();
    }

    private Optional<Long> writeToFirstBroker(PartitionId partitionId) {
        return awaitResult(sendBatch(cluster.connectToBroker(1), partitionId, createBatch("second"), true));
    }

    private ControllerClient getControllerClient(int brokerId) {
        return cluster.getBroker(brokerId).findReadyBroker().getControllerClient();
    }

    /** Cuts {@code brokerIds} off from the controllers and from every other broker. */
    private void isolateBrokers(List<Integer> brokerIds) {
        disconnectFromControllers(brokerIds);
        for (int otherId : ALL_BROKERS) {
            if (!brokerIds.contains(otherId)) {
                brokerIds.forEach(brokerId -> simulation.getNetwork().partition(getNode(brokerId), getNode(otherId)));
            }
        }
    }
}
