package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.StoreCall;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores from a bucket in which a segment that the snapshot lacks has damaged records and an intact footer. */
class DamagedSegmentRestoreTest extends KnownIssueFixture {
    /** One value for each uploaded segment. */
    private static final List<String> VALUES = List.of("first", "second", "third");

    private static final Map<String, String> KEEP_LOCAL =
            Map.of("remote.ack.enable", "false", "local.retention.ms", "3600000");
    private static final Map<String, String> EVICT_LOCAL =
            Map.of("remote.ack.enable", "false", "local.retention.ms", "1");

    private PartitionId orders;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void recoversTheRecordsFromTailObjects(int damagedOffset) {
        writeSegments(KEEP_LOCAL, true);
        damageSegment(damagedOffset);
        eraseBrokers(ALL_BROKERS);
        restoreControllers();
        recoverPartitions();

        assertHistoryIsIntact();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void recoversTheRecordsFromASurvivingDisk(int damagedOffset) {
        writeSegments(KEEP_LOCAL, false);
        damageSegment(damagedOffset);
        eraseBrokers(List.of(3));
        restoreControllers();
        recoverPartitions();

        assertThat(getRemoteLog(orders).gaps()).hasSize(1);
        assertHistoryIsIntact();
    }

    @Test
    void resumesWithoutAGapIfEveryDiskSurvives() {
        writeSegments(KEEP_LOCAL, false);
        damageSegment(1);
        restoreControllers();
        recoverPartitions();

        assertThat(getRemoteLog(orders).gaps()).isEmpty();
        assertHistoryIsIntact();
    }

    /** The kept log is empty after 3 erased disks, and starts above the segment after fewer. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void servesTheObjectOnceItIsPutBackIfNoOtherCopyExists(int erasedCount) {
        writeSegments(EVICT_LOCAL, false);
        byte[] content = store.getBucket().findObject(findSegmentKey(1)).clone();
        damageSegment(1);
        eraseBrokers(FIRST_BROKERS.subList(0, erasedCount));
        restoreControllers();
        recoverPartitions();
        runForSeconds(5);
        assertThat(getRemoteLog(orders).damagedRanges()).containsExactly(new OffsetRange(1, 2));

        store.getBucket().putObject(findSegmentKey(1), content);
        runForSeconds(120);

        assertHistoryIsIntact();
    }

    @Test
    void electsNoOldDiskThatLacksTheSegment() {
        orders = createTopic("orders", FIRST_BROKERS, KEEP_LOCAL);
        List<SimulatedDisk.Snapshot> oldDisks = FIRST_BROKERS.stream()
                .map(brokerId -> getNode(brokerId).getDisk().takeSnapshot())
                .toList();
        uploadValues(false);
        damageSegment(0);
        killBrokers(FIRST_BROKERS);
        FIRST_BROKERS.forEach(brokerId -> getNode(brokerId).getDisk().restoreSnapshot(oldDisks.get(brokerId - 1)));
        restoreControllers();
        recoverPartitions();

        assertThat(produceValue(orders, "later")).isGreaterThanOrEqualTo(VALUES.size());
    }

    @Test
    void keepsTheTailObjectsOfAnEvictedSegmentUntilItIsDiscarded() {
        List<String> tailKeys = writeEvictedSegmentAndTailObjects();
        // Damage of its records prevents the repair.
        store.getBucket().corruptObject(tailKeys.get(1), store.getBucket().findObject(tailKeys.get(1)).length - 1);
        restoreWithDamagedSegment();
        assertThat(store.getBucket().getKeys()).containsAll(tailKeys);

        sendToController(new ControllerRequest.DiscardObject(orders, new OffsetRange(1, 2)));
        runForSeconds(60);

        assertThat(store.getBucket().getKeys()).doesNotContainAnyElementsOf(tailKeys);
    }

    @Test
    void rebuildsAnEvictedSegmentFromTailObjects() {
        List<String> tailKeys = writeEvictedSegmentAndTailObjects();
        byte[] content = store.getBucket().findObject(findSegmentKey(1)).clone();

        restoreWithDamagedSegment();

        assertThat(store.getBucket().findObject(findSegmentKey(1))).isEqualTo(content);
        assertHistoryIsIntact();
        assertThat(store.getBucket().getKeys()).doesNotContainAnyElementsOf(tailKeys);
    }

    @Test
    void rebuildsTheDamagedChunksOfASegmentWithSeveral() throws IOException {
        orders = createTopic("orders", FIRST_BROKERS, Map.of("remote.ack.enable", "true", "local.retention.ms", "1"));
        refuseStoreCalls(call ->
                call.operation() == StoreCall.Operation.PUT && call.key().startsWith("metadata/"));
        List<String> values = IntStream.range(0, 12)
                .mapToObj(index -> (index + "-").repeat(150))
                .toList();
        values.forEach(value -> produceValue(orders, value));
        cluster.callLeader(orders, service -> service.flushPartition(orders, false, 1_000));
        runForSeconds(10);
        String key = findSegmentKey(0);
        byte[] content = store.getBucket().findObject(key).clone();
        RemoteSegment entry = getRemoteLog(orders).segments().getFirst();
        List<Chunk> chunks = SegmentFooter.decodeCommittedFooter(
                        Arrays.copyOfRange(content, content.length - entry.footerSizeBytes(), content.length),
                        key,
                        entry)
                .chunks();
        assertThat(chunks).hasSizeGreaterThan(2);
        List.of(chunks.getFirst(), chunks.getLast())
                .forEach(chunk ->
                        store.getBucket().corruptObject(key, (int) chunk.block().position()));

        restoreControllers();
        recoverPartitions();
        runForSeconds(60);

        assertThat(store.getBucket().findObject(key)).isEqualTo(content);
        assertThat(consumeValues(orders).values()).containsExactlyElementsOf(values);
    }

    @Test
    void purgesTheReplacedObjects() {
        writeSegments(KEEP_LOCAL, false);
        String replacedKey = findSegmentKey(2);
        damageSegment(1);
        restoreControllers();
        recoverPartitions();
        assertHistoryIsIntact();
        String attachedKey = findSegmentKey(0);
        assertThat(store.getBucket().getKeys()).contains(replacedKey);

        sendToController(new ControllerRequest.DeleteTopic(orders.topicId()));
        sendToController(new ControllerRequest.PurgeTopic(orders.topicId()));
        runForSeconds(300);

        assertThat(store.getBucket().getKeys())
                .doesNotContain(attachedKey, replacedKey)
                .noneMatch(key -> key.contains(orders.topicId().toString()));
    }

    /** Returns the keys of the tail objects. */
    private List<String> writeEvictedSegmentAndTailObjects() {
        writeSegments(EVICT_LOCAL, true);
        List<String> tailKeys = store.getBucket().getKeys().stream()
                .filter(key -> key.startsWith("tail/") && store.getBucket().findObject(key).length > 0)
                .toList();
        assertThat(tailKeys).hasSameSizeAs(VALUES);
        return tailKeys;
    }

    private void restoreWithDamagedSegment() {
        damageSegment(1);
        restoreControllers();
        recoverPartitions();
        sendToController(new ControllerRequest.EnableDeletion());
        runForSeconds(60);
    }

    private void writeSegments(Map<String, String> settings, boolean writesTailObjects) {
        orders = createTopic("orders", FIRST_BROKERS, settings);
        uploadValues(writesTailObjects);
    }

    private void uploadValues(boolean writesTailObjects) {
        refuseStoreCalls(call -> call.operation() == StoreCall.Operation.PUT
                && (call.key().startsWith("metadata/")
                        || (!writesTailObjects && call.key().startsWith("tail/"))));
        for (String value : VALUES) {
            long offset = produceValue(orders, value);
            runForSeconds(2);
            cluster.callLeader(orders, service -> service.flushPartition(orders, false, 1_000));
            simulation.runUntil(() -> getRemoteLog(orders).endOffset() > offset);
        }
        runForSeconds(5);
    }

    private void damageSegment(long startOffset) {
        store.getBucket().corruptObject(findSegmentKey(startOffset), 10);
    }

    private String findSegmentKey(long startOffset) {
        return store.getBucket().getKeys().stream()
                .filter(key -> key.endsWith(".segment")
                        && ObjectKeys.parseKey(key).upload().startOffset() == startOffset)
                .findFirst()
                .orElseThrow();
    }

    /** Reads from the bucket alone, after the deletion of every redundant object. */
    private void assertHistoryIsIntact() {
        sendToController(new ControllerRequest.EnableDeletion());
        produceValue(orders, "later");
        cluster.flushPartition(orders, true);
        runForSeconds(60);
        assertThat(consumeValues(orders).values())
                .containsExactlyElementsOf(
                        Stream.concat(VALUES.stream(), Stream.of("later")).toList());
        assertThat(getRemoteLog(orders).damagedRanges()).isEmpty();
    }
}
