package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.tiering.context.RemoteChain;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Open bugs with missing files and objects, and with state that grows. */
class StorageIssuesTest extends KnownIssueFixture {
    @Test
    void purgesTheSegmentsOfAPageThatIsMissingForAWhile() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of());
        for (int index = 0; index < 20; index++) {
            produceValue(orders, "purged");
            cluster.flushPartition(orders, false);
        }
        runForSeconds(60);
        SimulatedBucket bucket = store.getBucket();
        RemoteLog remoteLog = getRemoteLog(orders);
        String pageKey = new RemoteChain(cluster.getImage().clusterId(), orders, remoteLog)
                .formatPageKey(remoteLog.pages().getFirst());
        byte[] content = bucket.findObject(pageKey);
        bucket.removeObject(pageKey);
        sendToController(new ControllerRequest.DeleteTopic(orders.topicId()));
        sendToController(new ControllerRequest.PurgeTopic(orders.topicId()));
        runForSeconds(60);
        bucket.putObject(pageKey, content);
        simulation.runUntil(() -> cluster.getImage().deletionQueue().deletions().isEmpty());

        assertThat(bucket.getKeys().stream()
                        .filter(key -> key.endsWith(".segment"))
                        .count())
                .as("segment objects")
                .isZero();
    }

    @Test
    void reportsNoReplacedSnapshotAsMissing() {
        createTopic("orders", FIRST_BROKERS, Map.of());
        runForSeconds(20);
        List<String> heldKeys = new ArrayList<>();
        Set<String> existingKeys = Set.copyOf(store.getBucket().getKeys());
        store.holdCalls(call -> call.operation() == StoreCall.Operation.GET
                && call.key().contains("/snapshot_")
                && existingKeys.contains(call.key())
                && heldKeys.add(call.key()));
        simulation.runUntil(() -> !heldKeys.isEmpty());
        for (int index = 0; store.getBucket().getKeys().containsAll(heldKeys); index++) {
            assertThat(index).isLessThan(100);
            createTopic("topic-" + index, FIRST_BROKERS, Map.of());
        }
        store.releaseCalls();
        runForSeconds(10);

        double failureCount = cluster.getControllers()
                .getQuorum()
                .getLeader()
                .getEnvironment()
                .metrics()
                .getValue("controller_bucket_failures_total");
        assertThat(failureCount).isZero();
    }

    @Test
    void boundsTheEpochHistoryOfAnIdlePartition() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of());
        produceValue(orders, "first");
        int changeCount = 200;
        while (getState(orders).leaderEpoch() < changeCount) {
            assertThat(retryCall(() -> cluster.sendToController(new ControllerRequest.ResignLeadership(
                            orders, getState(orders).leaderEpoch()))))
                    .isPresent();
            runForSeconds(1);
        }
        runForSeconds(60);

        assertThat(cluster.getBroker(1).findLog(orders).getEpochs().size()).isLessThan(changeCount);
    }
}
