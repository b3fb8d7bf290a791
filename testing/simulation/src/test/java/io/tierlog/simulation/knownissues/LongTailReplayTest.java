package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectformat.TailSection;
import io.tierlog.simulatedio.StoreCall;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each of three brokers leads ten partitions, whose records share its tail objects. Then every disk is lost. */
class LongTailReplayTest extends KnownIssueFixture {
    private static final int PARTITION_COUNT = 30;

    /** The {@code indexCacheBytes} of a simulated broker. */
    private static final int REPLAY_MEMORY_BYTES = 8 << 10;

    private static final List<String> VALUES =
            IntStream.range(0, 20).mapToObj(Integer::toString).toList();

    private List<PartitionId> partitionIds;

    @BeforeEach
    void writeRecordsAndEraseDisks() {
        List<List<Integer>> assignments = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> List.of(1 + index % 3, 1 + (index + 1) % 3, 1 + (index + 2) % 3))
                .toList();
        UUID topicId = sendToController(new ControllerRequest.CreateTopic(
                        "orders", -1, -1, assignments, new TreeMap<>(REMOTE_ACK), false))
                .topicId();
        runForSeconds(5);
        partitionIds = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new PartitionId(topicId, index))
                .toList();
        for (String value : VALUES) {
            partitionIds.stream()
                    .map(id -> sendBatch(cluster.connectToLeader(id), id, createBatch(value), true))
                    .toList()
                    .forEach(write -> assertThat(awaitResult(write)).isPresent());
        }
        eraseBrokers(FIRST_BROKERS);
        startBrokers(FIRST_BROKERS);
        runForSeconds(15);
    }

    @Test
    void readsEachObjectOnTheBrokerThatWroteIt() {
        List<StoreCall> reads = new ArrayList<>();
        store.addCallListener(call -> {
            if (call.operation() == StoreCall.Operation.GET && TailKey.parseKey(call.key()) != null) {
                reads.add(call);
            }
        });
        Map<Long, String> writerNames = cluster.getImage().tail().streams().values().stream()
                .collect(Collectors.toMap(
                        stream -> stream.streamId(),
                        stream -> getNode(stream.brokerId()).getName()));

        partitionIds.forEach(id -> cluster.sendToController(new ControllerRequest.RecoverPartition(id)));
        cluster.waitUntilHealthy();

        partitionIds.forEach(id -> assertThat(consumeValues(id).values()).containsExactlyElementsOf(VALUES));
        assertThat(reads)
                .allSatisfy(read -> assertThat(read.nodeName())
                        .isEqualTo(writerNames.get(TailKey.parseKey(read.key()).streamId())));
        assertThat(reads.stream().collect(Collectors.groupingBy(StoreCall::key)).values())
                .hasSizeGreaterThanOrEqualTo(FIRST_BROKERS.size() * VALUES.size())
                .allSatisfy(objectReads -> assertThat(objectReads).hasSizeLessThanOrEqualTo(3));
    }

    @Test
    void downloadsNoMoreThanItsMemoryHoldsWhileTheFirstObjectIsLate() {
        Map<String, SequencedSet<String>> keysByNode = new TreeMap<>();
        store.holdCalls(call -> {
            if (call.operation() != StoreCall.Operation.GET || TailKey.parseKey(call.key()) == null) {
                return false;
            }
            SequencedSet<String> keys = keysByNode.computeIfAbsent(call.nodeName(), _ -> new LinkedHashSet<>());
            keys.add(call.key());
            return keys.getFirst().equals(call.key());
        });

        partitionIds.forEach(id -> cluster.sendToController(new ControllerRequest.RecoverPartition(id)));
        simulation.runUntil(() -> keysByNode.size() == FIRST_BROKERS.size());
        runForSeconds(1);
        assertThat(keysByNode.values())
                .allSatisfy(keys -> assertThat(sumObjectBytes(keys)).isLessThanOrEqualTo(REPLAY_MEMORY_BYTES));
        assertThat(sumObjectBytes(store.getBucket().getKeys().stream()
                        .filter(key -> TailKey.parseKey(key) != null)
                        .toList()))
                .isGreaterThan(2 * FIRST_BROKERS.size() * REPLAY_MEMORY_BYTES);

        store.releaseCalls();
        cluster.waitUntilHealthy();
        partitionIds.forEach(id -> assertThat(consumeValues(id).values()).containsExactlyElementsOf(VALUES));
    }

    private int sumObjectBytes(Collection<String> keys) {
        return keys.stream()
                .mapToInt(key -> store.getBucket().findObject(key).length)
                .sum();
    }

    @Test
    void stopsOnlyThePartitionOfADamagedSection() throws IOException {
        PartitionId damagedId = partitionIds.get(PARTITION_COUNT / 2);
        long damagedOffset = 7;
        for (String key : List.copyOf(store.getBucket().getKeys())) {
            byte[] content = store.getBucket().findObject(key);
            if (TailKey.parseKey(key) != null && content.length > 0) {
                for (TailSection section : TailObject.decodeIndex(Unpooled.wrappedBuffer(content), key, content.length)
                        .sections()) {
                    if (section.extent().partitionId().equals(damagedId)
                            && section.extent().startOffset() == damagedOffset) {
                        store.getBucket().corruptObject(key, (int) section.position());
                    }
                }
            }
        }

        partitionIds.forEach(id -> cluster.sendToController(new ControllerRequest.RecoverPartition(id)));
        runForSeconds(60);

        assertThat(getState(damagedId).findUnreadableTail()).isEqualTo(new OffsetRange(damagedOffset, VALUES.size()));
        partitionIds.stream()
                .filter(id -> !id.equals(damagedId))
                .forEach(id -> assertThat(consumeValues(id).values()).containsExactlyElementsOf(VALUES));
    }
}
