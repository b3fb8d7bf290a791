package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.simulatedio.StoreFault;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With {@code remote.ack.enable}, each acknowledgement can add a tail object. A simulated broker has memory for 48 of their sections. */
class LongTailReplayTest extends KnownIssueFixture {
    private static final int TOPIC_COUNT = 10;
    private static final List<String> VALUES =
            IntStream.range(0, 20).mapToObj(Integer::toString).toList();

    @Test
    void indexesTheStreamAgainForThePartitionsThatExceedTheMemory() {
        List<PartitionId> partitionIds = IntStream.range(0, TOPIC_COUNT)
                .mapToObj(index -> createTopic("topic-" + index, List.of(1), REMOTE_ACK))
                .toList();
        VALUES.forEach(value -> partitionIds.forEach(partitionId -> produceValue(partitionId, value)));
        eraseBrokers(List.of(1));
        startBrokers(List.of(1));
        runForSeconds(15);
        List<String> listedPrefixes = new ArrayList<>();
        store.setFaultInjector(call -> {
            if (call.operation() == StoreCall.Operation.LIST
                    && call.nodeName().equals(getNode(1).getName())
                    && call.key().contains("tail/")) {
                listedPrefixes.add(call.key());
            }
            return StoreFault.NONE;
        });

        partitionIds.forEach(
                partitionId -> cluster.sendToController(new ControllerRequest.RecoverPartition(partitionId)));
        simulation.runUntil(() -> partitionIds.stream()
                .allMatch(partitionId -> getState(partitionId).hasWritableLeader()));

        partitionIds.forEach(
                partitionId -> assertThat(consumeValues(partitionId).values()).containsExactlyElementsOf(VALUES));
        // The indexes of two partitions fit, so the stream is listed at least once for every two.
        assertThat(listedPrefixes).hasSizeGreaterThanOrEqualTo(TOPIC_COUNT / 2);
    }
}
