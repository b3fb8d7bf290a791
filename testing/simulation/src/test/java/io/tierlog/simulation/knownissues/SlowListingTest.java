package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectformat.SnapshotId;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailPosition;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.simulatedio.StoreFault;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Starts, elections and writes on a store whose listings time out. */
class SlowListingTest extends KnownIssueFixture {
    private static final int RECORD_COUNT = 150;

    private PartitionId orders;
    private long streamId;

    @BeforeEach
    void writeRecords() {
        orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        for (int index = 0; index < RECORD_COUNT; index++) {
            produceValue(orders, "v");
        }
        runForSeconds(5);
        streamId = cluster.getImage().tail().streams().values().stream()
                .filter(stream -> stream.brokerId() == 1)
                .toList()
                .getLast()
                .streamId();
    }

    @Test
    void acceptsWritesAfterARestartOfEveryNode() {
        blockListings();
        long endSequence = findEndSequence();
        killBrokers(ALL_BROKERS);
        killControllers();
        cluster.getControllers().startControllers();
        startBrokers(ALL_BROKERS);

        produceValue(orders, "after");

        assertThat(getStream().endSequence()).isEqualTo(endSequence);
        assertThat(consumeValues(orders).values()).hasSize(RECORD_COUNT + 1).endsWith("after");
    }

    @Test
    void findsTheEndBeyondAbsentKeys() {
        long endSequence = findEndSequence();
        removeObjects(endSequence - TailPosition.WINDOW_SIZE, endSequence - 1);
        blockListings();

        killBrokers(FIRST_BROKERS);

        simulation.runUntil(() -> getStream().hasSeal());
        assertThat(getStream().endSequence()).isEqualTo(endSequence);
    }

    @Test
    void findsTheEndBeyondLostWindowsIfOnlyTheFirstListingIsSlow() {
        long endSequence = findEndSequence();
        removeObjects(getStream().trimSequence(), endSequence - 1);
        AtomicBoolean hasListed = new AtomicBoolean();
        store.setFaultInjector(call -> call.operation() == StoreCall.Operation.LIST
                        && call.key().equals(createKey(0).formatStreamPrefix())
                        && !hasListed.getAndSet(true)
                ? StoreFault.HANG
                : StoreFault.NONE);

        killBrokers(FIRST_BROKERS);

        simulation.runUntil(() -> getStream().hasSeal());
        assertThat(getStream().endSequence()).isEqualTo(endSequence);
    }

    @Test
    void sealsTheStreamOfARunningWriter() {
        blockListings();
        store.setLatency(Duration.ofMillis(20), Duration.ofMillis(40));
        disconnectFromControllers(FIRST_BROKERS);

        for (int index = 0; !getStream().hasSeal(); index++) {
            assertThat(index).isLessThan(3_000);
            sendBatch(cluster.connectToBroker(1), orders, createBatch("v"), true);
            simulation.runFor(Duration.ofMillis(20));
        }

        runForSeconds(3);
        assertThat(getStream().endSequence()).isGreaterThanOrEqualTo(findEndSequence());
    }

    @Test
    void acknowledgesAWriteWhoseResponseWasLost() {
        AtomicBoolean isLost = new AtomicBoolean();
        store.setFaultInjector(call -> call.operation() == StoreCall.Operation.LIST
                ? StoreFault.HANG
                : call.key().startsWith("tail/") && call.sizeBytes() > 0 && !isLost.getAndSet(true)
                        ? StoreFault.LOSE_RESPONSE
                        : StoreFault.NONE);

        assertThat(awaitResult(sendBatch(cluster.connectToBroker(1), orders, createBatch("v"), true)))
                .isPresent();
        assertThat(isLost).isTrue();
    }

    @Test
    void haltsAQuorumThatHasLostEntries() {
        UUID clusterId = cluster.getImage().clusterId();
        blockListings();
        killControllers();
        store.getBucket()
                .putObject(
                        MetadataListing.formatPointerKey(clusterId),
                        new SnapshotId(clusterId, 0, 1_000_000).encodePointer());

        assertThat(awaitHaltReason()).contains("lost committed metadata");
    }

    @Test
    void haltsAQuorumThatARestoreHasReplaced() {
        UUID clusterId = cluster.getImage().clusterId();
        blockListings();
        killControllers();
        store.getBucket().putObject(MetadataListing.formatClaimKey(clusterId, 1), new byte[0]);

        assertThat(awaitHaltReason()).contains("a restore has claimed generation=1");
    }

    @Test
    void deletesTrimmedObjectsWithoutListingFromTheFirstKey() {
        changeSettings(orders, Map.of("segment.ms", "2000"));
        writeUntilDeleted(findEndSequence());
        store.getBucket().setUnlistableKey(createKey(0).formatKey());

        writeUntilDeleted(findEndSequence() + 100);
    }

    private void writeUntilDeleted(long sequence) {
        String key = createKey(sequence).formatKey();
        for (int index = 0; findEndSequence() <= sequence || store.getBucket().findObject(key) != null; index++) {
            assertThat(index).as("writes until the deletion of key=" + key).isLessThan(2_000);
            produceValue(orders, "v");
        }
    }

    private void blockListings() {
        store.setFaultInjector(
                call -> call.operation() == StoreCall.Operation.LIST ? StoreFault.HANG : StoreFault.NONE);
    }

    private void killControllers() {
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
    }

    private String awaitHaltReason() {
        cluster.getControllers().startControllers();
        simulation.runUntil(() -> cluster.getControllers().findHaltReason().isPresent());
        return cluster.getControllers().findHaltReason().orElseThrow();
    }

    private void removeObjects(long startSequence, long endSequence) {
        LongStream.range(startSequence, endSequence)
                .forEach(sequence ->
                        store.getBucket().removeObject(createKey(sequence).formatKey()));
    }

    private long findEndSequence() {
        List<String> keys = store.getBucket().getKeys().stream()
                .filter(key -> key.startsWith(createKey(0).formatStreamPrefix())
                        && store.getBucket().findObject(key).length > 0)
                .toList();
        return keys.isEmpty() ? getStream().trimSequence() : TailKey.parseSequence(keys.getLast()) + 1;
    }

    private TailKey createKey(long sequence) {
        return new TailKey(cluster.getImage().clusterId(), getStream(), sequence);
    }

    private TailStream getStream() {
        return cluster.getImage().tail().getStream(streamId);
    }
}
