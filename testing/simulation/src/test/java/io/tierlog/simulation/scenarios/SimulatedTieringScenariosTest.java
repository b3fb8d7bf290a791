package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.storage.LocalLog;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.RepeatedTest;

/** The tiering scenarios that depend on a lost controller message, or on waits of minutes. */
class SimulatedTieringScenariosTest extends SimulatedScenarioFixture {
    /** Longer than the grace period and the first sweeps of an aborted key. */
    private static final Duration CLEANUP_DURATION = Duration.ofMinutes(3);

    @Override
    boolean needsLocalAcknowledgements() {
        return true;
    }

    /** In even seeds the leader crashes before it learns the outcome; in odd ones it reconnects. */
    @RepeatedTest(SEED_COUNT)
    void resolvesAnUnknownCommitThatWasApplied() {
        String key = finishUploadWithCutLink(controller -> network.partitionOneWay(controller, leader.getNode()));
        assertThat(getRemoteLog().endOffset()).isPositive();

        dropControllerMessages();
        assertThat(store.getBucket().getKeys()).contains(key);
        assertThat(checker.findOrphans()).isEmpty();
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void resolvesAnUnknownCommitThatWasNotApplied() {
        finishUploadWithCutLink(controller -> network.partitionOneWay(leader.getNode(), controller));
        assertThat(getRemoteLog().endOffset()).isZero();

        dropControllerMessages();
        assertThat(getRemoteLog().endOffset()).isPositive();
        assertThat(checker.findOrphans()).isEmpty();
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void toleratesUnavailableMetadataAtStartUp() {
        startCluster();
        while (getRemoteLog().pages().isEmpty()) {
            producer.produceBatches(3);
            cluster.flushPartition(partitionId, false);
        }
        simulation.runFor(CLEANUP_DURATION);
        store.setOutage(true);
        producer.produceBatches(10);
        long remoteEndOffset = getRemoteLog().endOffset();
        Set<String> keys = Set.copyOf(store.getBucket().getKeys());

        // Remote metadata is in the metadata log and in manifest pages. First both are unavailable, then the pages.
        cluster.getControllers().getQuorum().setAvailable(false);
        cluster.getBrokers().forEach(broker -> broker.getNode().crash());
        cluster.startAllNodes();
        simulation.runFor(Duration.ofMinutes(5));
        cluster.getControllers().getQuorum().setAvailable(true);
        cluster.waitUntilHealthy();
        simulation.runFor(Duration.ofSeconds(30));

        long getCountBefore = store.getCallCount(StoreCall.Operation.GET);
        Duration maxWait = Duration.ofSeconds(1);
        int fetchCount = 120;
        for (int index = 0; index < fetchCount; index++) {
            long startNanos = simulation.getNowNanos();
            assertThat(simulation.await(startFetch("replay", 0, maxWait)))
                    .allMatch(read ->
                            read.error() == Errors.NONE && !read.records().isReadable());
            assertThat(simulation.getNowNanos() - startNanos).isGreaterThanOrEqualTo(maxWait.toNanos());
        }
        assertThat(store.getCallCount(StoreCall.Operation.GET) - getCountBefore).isBetween(1L, 10L * fetchCount);
        assertThat(store.getBucket().getKeys()).containsAll(keys);
        cluster.getBrokers()
                .forEach(broker -> assertThat(getLog(broker).getStartOffset()).isEqualTo(remoteEndOffset));

        store.setOutage(false);
        simulation.runUntil(() -> getRemoteLog().endOffset() == history.getReportedLatestOffset());
        verifyHistory();
    }

    /** The readers of the damaged object reserve all the memory that their shard has for remote reads. */
    @RepeatedTest(SEED_COUNT / 4)
    void servesIntactObjectsWhileManyReadersWaitAtADamagedOne() {
        startCluster();
        cluster.flushPartition(partitionId, false);
        long intactOffset = getRemoteLog().endOffset();
        store.getBucket().getKeys().stream()
                .filter(key -> key.endsWith(".segment"))
                .toList()
                .forEach(key -> store.getBucket().corruptObject(key, 0));
        producer.produceBatches(5);
        cluster.flushPartition(partitionId, false);
        simulation.runUntil(() -> getLog(leader).getStartOffset() == history.getReportedLatestOffset());

        Duration maxWait = Duration.ofMinutes(2);
        var blockedFetches = IntStream.range(0, 20)
                .mapToObj(index -> startFetch("blocked-" + index, 0, maxWait))
                .toList();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(simulation.await(startFetch("replay", intactOffset, maxWait.dividedBy(2))))
                .anyMatch(read -> read.records().isReadable());
        assertThat(blockedFetches).noneMatch(CompletableFuture::isDone);
    }

    /** A fetch that also has tail records does not wait for a read, so that read must have completed before it. */
    @RepeatedTest(SEED_COUNT / 4)
    void readsAheadForAConsumerThatHasFallenOutOfTheTailCache() {
        startCluster();
        store.setOutage(true);
        long uncachedEndOffset = history.getReportedLatestOffset();
        LocalLog log = getLog(leader);
        while (log.findTailRange(uncachedEndOffset, log.getHighWatermark(), 1) != null
                || log.getHighWatermark() == uncachedEndOffset) {
            producer.produceBatches(1);
        }
        ByteBuf firstBatch = simulation
                .await(startFetch("live", 0, Duration.ofSeconds(5), 1))
                .getFirst()
                .records();
        long nextOffset = RecordBatches.getEndOffset(firstBatch, firstBatch.readerIndex());
        simulation.runFor(Duration.ofSeconds(1));
        leader.getNode().stallWorkers(_ -> true);
        assertThat(simulation.await(startFetch("live", nextOffset, Duration.ZERO, 1)))
                .anyMatch(read -> read.records().isReadable());
    }

    /** Lets one upload complete after {@code cutLink} has run for each controller, and returns its key. */
    private String finishUploadWithCutLink(Consumer<SimulatedNode> cutLink) {
        startCluster();
        store.holdCalls(call -> call.key().endsWith(".segment")
                && (call.operation() == StoreCall.Operation.PUT
                        || call.operation() == StoreCall.Operation.COMPLETE_MULTIPART));
        cluster.connectToBroker(leader.getBrokerId())
                .callBroker(service -> service.flushPartition(partitionId, false, 1000), Duration.ofSeconds(2));
        simulation.runUntil(() -> store.getHeldCallCount() > 0);
        cluster.getControllers().getNodes().forEach(cutLink);
        store.releaseCalls();
        simulation.runFor(Duration.ofMillis(300));

        assertThat(getRemoteLog(leader).endOffset()).isZero();
        assertThat(getLog(leader).getStartOffset()).isZero();
        return store.getBucket().getKeys().stream()
                .filter(key -> key.endsWith(".segment"))
                .findFirst()
                .orElseThrow();
    }

    private void dropControllerMessages() {
        cluster.getControllers()
                .getNodes()
                .forEach(controller -> network.resetConnections(leader.getNode(), controller));
        if (simulation.getSeed() % 2 == 0) {
            leader.getNode().losePower();
        }
        network.healAll();
        simulation.runFor(CLEANUP_DURATION);
    }
}
