package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Hold;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ObjectKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code partition discard} gives up. */
class DiscardedObjectTest extends KnownIssueFixture {
    private static final int SEGMENT_COUNT = 20;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, SEGMENT_COUNT - 2, SEGMENT_COUNT - 1})
    void givesUpOnlyTheOffsetsOfAMissingObject(int lostOffset) {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of());
        List<String> expectedValues = new ArrayList<>();
        for (int index = 0; index < SEGMENT_COUNT; index++) {
            expectedValues.add("value-" + index);
            produceValue(orders, expectedValues.getLast());
            cluster.flushPartition(orders, index == SEGMENT_COUNT - 1);
        }
        runForSeconds(5);
        assertThat(getRemoteLog(orders).pages()).isNotEmpty();
        eraseBrokers(FIRST_BROKERS);
        store.getBucket().getKeys().stream()
                .filter(key -> key.endsWith(".segment")
                        && ObjectKeys.parseKey(key).upload().startOffset() == lostOffset)
                .toList()
                .forEach(store.getBucket()::removeObject);
        startBrokers(FIRST_BROKERS);
        runForSeconds(15);

        OffsetRange lostOffsets = new OffsetRange(lostOffset, lostOffset + 1);
        sendToController(new ControllerRequest.ReportObjectCheck(orders, lostOffsets, true));
        sendToController(new ControllerRequest.DiscardObject(orders, lostOffsets));

        assertThat(produceValue(orders, "later")).isEqualTo(SEGMENT_COUNT);
        expectedValues.remove(lostOffset);
        expectedValues.add("later");
        assertThat(consumeValues(orders).values()).containsExactlyElementsOf(expectedValues);
        assertThat(getRemoteLog(orders).gaps()).containsExactly(lostOffsets);
        runForSeconds(30);
        assertThat(getRemoteLog(orders).damagedRanges()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsNoTailObjectForADiscardedSegment(boolean sealsBeforeTheDiscard) {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "discarded");
        // The stream's extent continues only if the next record is in a tail object before the first segment is
        // committed.
        refuseStoreCalls(call -> call.key().endsWith(".segment"));
        cluster.connectToLeader(orders)
                .callBroker(service -> service.flushPartition(orders, false, 1_000), Duration.ofSeconds(2));
        runForSeconds(2);
        produceValue(orders, "kept");
        store.clearFaults();
        simulation.runUntil(() -> getRemoteLog(orders).endOffset() == 1);
        refuseStoreCalls(call -> call.key().endsWith(".segment"));
        List<String> keys = store.getBucket().getKeys().stream()
                .filter(key -> key.startsWith("tail/") && store.getBucket().findObject(key).length > 0)
                .toList();
        assertThat(keys).hasSize(2);
        if (sealsBeforeTheDiscard) {
            killBrokers(List.of(1));
            simulation.runUntil(
                    () -> !cluster.getImage().tail().listSealedExtents(orders).isEmpty());
        }

        OffsetRange lostOffsets = new OffsetRange(0, 1);
        sendToController(new ControllerRequest.ReportObjectCheck(orders, lostOffsets, true));
        sendToController(new ControllerRequest.DiscardObject(orders, lostOffsets));
        killBrokers(List.of(1));
        runForSeconds(5);
        store.clearFaults();
        cluster.flushPartition(orders, false);
        runForSeconds(60);

        assertThat(store.getBucket().getKeys()).doesNotContainAnyElementsOf(keys);
    }

    @Test
    void deletesSkippedTailObjectsOnlyAfterTheirDiscard() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of());
        for (String value : List.of("first", "second", "third")) {
            produceValue(orders, value);
            runForSeconds(3);
        }
        eraseBrokers(FIRST_BROKERS);
        List<String> keys = store.getBucket().getKeys().stream()
                .filter(key -> key.startsWith("tail/") && store.getBucket().findObject(key).length > 0)
                .toList();
        assertThat(keys).hasSize(3);
        store.getBucket().putObject(keys.get(1), new byte[100]);
        startBrokers(FIRST_BROKERS);
        runForSeconds(15);
        sendToController(new ControllerRequest.RecoverPartition(orders));
        simulation.runUntil(() -> getState(orders).findUnreadableTail() != null);
        sendToController(new ControllerRequest.RecoverPartition(orders, List.of(), false, false, true));
        cluster.waitUntilHealthy();

        assertThat(sendToController(new ControllerRequest.DiscardTail(orders, true))
                        .ranges())
                .containsExactly(new OffsetRange(1, 3));
        runForSeconds(60);
        assertThat(store.getBucket().getKeys()).containsAll(keys);

        sendToController(
                new ControllerRequest.CreateHold(orders.topicId(), new Hold("audit", "earliest", List.of(), 0)));
        assertThat(awaitResult(cluster.sendToController(new ControllerRequest.DiscardTail(orders, false))))
                .as("the result under a hold")
                .isEmpty();
        sendToController(new ControllerRequest.DeleteHold("audit"));

        sendToController(new ControllerRequest.DiscardTail(orders, false));
        runForSeconds(60);
        assertThat(store.getBucket().getKeys()).doesNotContainAnyElementsOf(keys);
    }
}
