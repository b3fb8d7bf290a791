package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.common.PartitionId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A client keeps the broker that a redirect names, so a broker outside the ISR sends none. */
class RackRedirectTest extends KnownIssueFixture {
    @Test
    void refusesAFetchAtABrokerOutsideTheIsrInAnyRack() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        simulation.getNetwork().partition(getNode(1), getNode(3));
        produceValue(orders, "first");
        runForSeconds(2);
        assertThat(getState(orders).isr()).doesNotContain(3);

        assertThat(fetchRecords(orders, 4, cluster.getBroker(4).getRack()).error())
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(fetchRecords(orders, 4, "other").error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(fetchRecords(orders, 3, cluster.getBroker(3).getRack()).error())
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    private ReadSession.PartitionRead fetchRecords(PartitionId partitionId, int brokerId, String rack) {
        return simulation.await(cluster.connectToBroker(brokerId)
                .callBroker(
                        service -> {
                            CompletableFuture<ReadSession.PartitionRead> result = new CompletableFuture<>();
                            ReadSession session = service.openReadSession("consumer");
                            session.updatePartition(partitionId, 0, -1, -1, 1 << 20);
                            session.fetchRecords(
                                    new ReadSession.FetchOptions(1, 1 << 20, 100, true, rack),
                                    reads -> result.complete(reads.getFirst()));
                            return result;
                        },
                        Duration.ofSeconds(3)));
    }
}
