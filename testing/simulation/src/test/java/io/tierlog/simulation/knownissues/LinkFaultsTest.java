package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.broker.write.AppendCallback;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Combines a linked topic with faults. The test appends in the role of the link's importer, and offset 0 is copied. */
class LinkFaultsTest extends KnownIssueFixture {
    private static final String LINK_NAME = "move";

    private PartitionId orders;

    @BeforeEach
    void importTopic() {
        store.setLatency(Duration.ofMillis(30), Duration.ofMillis(30));
        Link.Source source = new Link.Source("source", "kafka:9092", new TreeMap<>());
        sendToController(
                new ControllerRequest.CreateLink(new Link(LINK_NAME, source, ".*", 0, false, List.of()), false));
        sendToController(new ControllerRequest.ImportTopic(
                LINK_NAME, source.clusterId(), "orders", new UUID(1, 1), List.of(0L), new TreeMap<>(REMOTE_ACK)));
        runForSeconds(5);
        orders = new PartitionId(cluster.getImage().getTopic("orders").topicId(), 0);
        importRecord(0, "copied");
        runForSeconds(5);
    }

    /** The rows with a working store at the change are controls. */
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void reusesNoOffsetThatWasReadAfterARestoreUndoesThePromotion(boolean refusesSnapshots, boolean deletesLink) {
        if (refusesSnapshots) {
            refuseStoreCalls(call -> call.key().startsWith("metadata/"));
        }
        endLink(deletesLink);
        runForSeconds(2);
        store.setOutage(true);
        List<SimulatedDisk.Snapshot> oldDisks = ALL_BROKERS.stream()
                .map(brokerId -> getNode(brokerId).getDisk().takeSnapshot())
                .toList();
        simulation.await(sendBatch(cluster.connectToLeader(orders), orders, createBatch("lost"), false));
        Map<Long, String> readValues = consumeValues(orders);

        killBrokers(ALL_BROKERS);
        ALL_BROKERS.forEach(brokerId -> getNode(brokerId).getDisk().restoreSnapshot(oldDisks.get(brokerId - 1)));
        restoreControllers();
        recoverPartitions();
        if (cluster.getImage().getTopic("orders").followsSource()) {
            endLink(deletesLink);
        }

        assertThat(readValues).doesNotContainKey(produceValue(orders, "later"));
    }

    @Test
    void skipsNoOffsetOfALinkedTopic() {
        killBrokers(ALL_BROKERS);
        recoverPartitions();

        assertThat(getState(orders).getSkipTarget()).isZero();
        importRecord(1, "next");
        assertThat(consumeValues(orders)).containsOnlyKeys(0L, 1L);
    }

    @Test
    void acknowledgesAWriteAfterThePromotion() {
        endLink(false);
        assertThat(produceValue(orders, "first")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1000, 1L << 25, 1L << 33})
    void copiesARecordAboveOffsetsThatTheSourceHasCompacted(long offset) {
        for (long startOffset = 1; startOffset < offset; startOffset += Integer.MAX_VALUE) {
            importBatch(RecordBatches.createEmptyBatch(
                    startOffset, (int) Math.min(offset - startOffset, Integer.MAX_VALUE)));
        }
        importRecord(offset, "latest");
        assertThat(consumeValues(orders, offset)).containsEntry(offset, "latest");
        cluster.flushPartition(orders, false);
        eraseBrokers(ALL_BROKERS);
        recoverPartitions();

        assertThat(consumeValues(orders, offset)).containsEntry(offset, "latest");
    }

    private void endLink(boolean deletesLink) {
        cluster.sendToController(
                deletesLink
                        ? new ControllerRequest.DeleteLink(LINK_NAME)
                        : new ControllerRequest.PromoteTopics(
                                LINK_NAME, List.of(new ControllerRequest.TopicEnd(orders.topicId(), List.of(1L)))));
        simulation.runUntil(() -> !cluster.getImage().getTopic("orders").followsSource());
    }

    private void importRecord(long offset, String value) {
        importBatch(Unpooled.wrappedBuffer(
                MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(0, Utils.utf8(value)))
                        .buffer()));
    }

    private void importBatch(ByteBuf batch) {
        cluster.awaitLeaderCall(orders, service -> {
            CompletableFuture<Long> result = new CompletableFuture<>();
            service.importBatches(
                    orders, -1, Unpooled.copiedBuffer(batch), 3000, AppendCallback.completeFuture(result));
            return result;
        });
    }
}
