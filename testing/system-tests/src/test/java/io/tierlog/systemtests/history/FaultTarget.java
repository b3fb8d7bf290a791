package io.tierlog.systemtests.history;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.history.checker.TimeInterval;
import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.recorder.HistoryRecorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ListTopicsOptions;

/** The steps that the faults share, and the times during which these steps keep every client from succeeding. */
final class FaultTarget {
    /** An upper bound for starting nodes on a machine with idle cores. On two busy cores a start takes up to 40 s. */
    private static final Duration EXPECTED_START_DURATION = Duration.ofSeconds(5);

    /** With {@code history.slowPuts=true}, PUTs complete out of order, and some tail PUTs arrive only after the current fault. */
    private static final List<FaultRule> PERMANENT_STORE_RULES = Boolean.getBoolean("history.slowPuts")
            ? List.of(
                    FaultRule.addLatency(Duration.ofMillis(30))
                            .withP99(Duration.ofMillis(600))
                            .withMethod("PUT"),
                    FaultRule.injectFault(Fault.HOLD)
                            .withMethod("PUT")
                            .withUriPattern("/tail/")
                            .withProbability(0.005))
            : List.of();

    private final TestCluster cluster;
    private final HistoryRecorder recorder;
    private final List<TimeInterval> excludedIntervals = new ArrayList<>();

    FaultTarget(TestCluster cluster, HistoryRecorder recorder) {
        this.cluster = cluster;
        this.recorder = recorder;
    }

    /** Returns the disjoint intervals that do not count as stalls. */
    List<TimeInterval> getExcludedIntervals() {
        return excludedIntervals;
    }

    /** Excludes the time from {@code startNanos} until now. */
    void excludeTimeSince(long startNanos) {
        long endNanos = recorder.getTimeNanos();
        if (endNanos > startNanos) {
            excludedIntervals.removeIf(interval -> interval.startNanos() >= startNanos);
            excludedIntervals.add(new TimeInterval(startNanos, endNanos));
        }
    }

    /** Replaces the store's faults by {@code rules} and {@link #PERMANENT_STORE_RULES}. */
    void setStoreRules(FaultRule... rules) throws IOException {
        cluster.getStoreFaults()
                .setRules(Stream.concat(Stream.of(rules), PERMANENT_STORE_RULES.stream())
                        .toList());
    }

    /** Excludes the part of the start that exceeds {@link #EXPECTED_START_DURATION}. */
    void startNodes(NodeName... nodes) throws Exception {
        long expectedEndNanos = recorder.getTimeNanos() + EXPECTED_START_DURATION.toNanos();
        cluster.startNodes(nodes);
        excludeTimeSince(expectedEndNanos);
    }

    /** Records a crash of each running broker among {@code nodes}. */
    void killNodes(NodeName... nodes) throws Exception {
        List<NodeName> runningBrokers = new ArrayList<>();
        for (NodeName node : nodes) {
            if (node.kind() == NodeName.Kind.BROKER
                    && cluster.getDirectory().getNode(node).findProcess().isPresent()) {
                runningBrokers.add(node);
            }
        }
        long startNanos = recorder.getTimeNanos();
        cluster.killNodes(nodes);
        long endNanos = recorder.getTimeNanos();
        runningBrokers.forEach(broker -> recorder.writeEvent(new Event.BrokerCrash(broker.id(), startNanos, endNanos)));
    }

    void eraseNodes(NodeName... nodes) throws Exception {
        killNodes(nodes);
        cluster.eraseNodes(nodes);
    }

    /** Waits until every partition has its full ISR and no replica is being moved. */
    void waitForRecovery() throws Exception {
        Conditions.waitUntil(
                "no partition is being reassigned",
                () -> cluster.getClients()
                        .getAdmin()
                        .listPartitionReassignments()
                        .reassignments()
                        .get()
                        .isEmpty());
        Set<String> topics = Conditions.repeatQuery(
                "listTopics",
                () -> cluster.getClients()
                        .getAdmin()
                        .listTopics(new ListTopicsOptions().listInternal(true))
                        .names()
                        .get());
        for (String topic : topics) {
            // The undo client may delete its topic during the wait.
            if (!topic.contains("-undo-")) {
                cluster.getClients().waitForFullIsr(topic);
            }
        }
    }

    Path getDataDirectory(NodeName node) {
        return cluster.getDirectory().getNode(node).getDataDirectory();
    }
}
