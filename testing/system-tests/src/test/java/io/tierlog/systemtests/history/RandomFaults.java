package io.tierlog.systemtests.history;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.cluster.NodeName.Kind;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.history.checker.TimeInterval;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects faults into a local cluster, one after another. A fault may start while nodes still recover from the last. */
final class RandomFaults {
    private static final Logger LOG = LoggerFactory.getLogger(RandomFaults.class);

    /** An upper bound for starting nodes on a machine with idle cores. On two busy cores a start takes up to 40 s. */
    private static final Duration EXPECTED_START_DURATION = Duration.ofSeconds(5);

    private enum FaultKind {
        KILL_BROKER,
        KILL_LEADER_AHEAD_OF_FOLLOWERS,
        KILL_TWO_BROKERS,
        KILL_BROKER_AND_CONTROLLER,
        KILL_ALL_NODES,
        STOP_BROKER,
        PAUSE_BROKER,
        PAUSE_CONTROLLER,
        PAUSE_QUORUM_AND_BROKER,
        ERASE_BROKER,
        ERASE_CONTROLLER,
        ROLL_BACK_BROKER,
        STORE_OUTAGE_AND_KILL,
        STORE_ERRORS
    }

    private final TestCluster cluster;
    private final TopicPartition busiestPartition;
    private final Random random;
    private final LongSupplier historyClock;
    private final List<TimeInterval> slowStartIntervals = new ArrayList<>();

    RandomFaults(TestCluster cluster, TopicPartition busiestPartition, long seed, LongSupplier historyClock) {
        this.historyClock = historyClock;
        this.busiestPartition = busiestPartition;
        this.cluster = cluster;
        random = new Random(seed);
    }

    /** Injects every kind of fault, in random order, {@code roundCount} times. All nodes run when it returns. */
    void injectFaults(int roundCount) throws Exception {
        for (int round = 0; round < roundCount; round++) {
            List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.values()));
            Collections.shuffle(kinds, random);
            for (FaultKind kind : kinds) {
                Thread.sleep(random.nextLong(2000));
                injectFault(kind, shuffleNodes(Kind.BROKER), shuffleNodes(Kind.CONTROLLER));
            }
        }
        waitForRecovery();
    }

    /** Returns the part of each start of nodes that exceeded {@link #EXPECTED_START_DURATION}. */
    List<TimeInterval> getSlowStartIntervals() {
        return slowStartIntervals;
    }

    private void injectFault(FaultKind kind, List<NodeName> brokers, List<NodeName> controllers) throws Exception {
        LOG.info(
                "Injecting fault={}, with brokers={} and controllers={} in order of selection",
                kind,
                brokers,
                controllers);
        NodeName broker = brokers.getFirst();
        NodeName controller = controllers.getFirst();
        switch (kind) {
            case KILL_BROKER -> killAndRestart(broker);
            case KILL_LEADER_AHEAD_OF_FOLLOWERS -> {
                // On loopback, followers otherwise have nearly every record of a killed leader.
                waitForRecovery();
                NodeName leader = cluster.getClients().findLeader(busiestPartition);
                NodeName[] followers =
                        brokers.stream().filter(node -> !node.equals(leader)).toArray(NodeName[]::new);
                cluster.pauseNodes(followers);
                Thread.sleep(300);
                cluster.killNodes(leader);
                cluster.resumeNodes(followers);
                startNodes(leader);
            }
            case KILL_TWO_BROKERS -> killAndRestart(broker, brokers.get(1));
            case KILL_BROKER_AND_CONTROLLER -> killAndRestart(broker, controller);
            case KILL_ALL_NODES ->
                killAndRestart(
                        Stream.concat(brokers.stream(), controllers.stream()).toArray(NodeName[]::new));
            case STOP_BROKER -> {
                cluster.stopNodes(broker);
                startNodes(broker);
            }
            case PAUSE_BROKER -> pauseAndResume(broker);
            case PAUSE_CONTROLLER -> pauseAndResume(controller);
            case PAUSE_QUORUM_AND_BROKER -> pauseAndResume(broker, controller, controllers.get(1));
            case ERASE_BROKER -> eraseAndRestart(broker);
            case ERASE_CONTROLLER -> eraseAndRestart(controller);
            case ROLL_BACK_BROKER -> rollBackDisk(broker);
            case STORE_OUTAGE_AND_KILL -> {
                cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.RESET));
                sleepDuringFault();
                killAndRestart(broker);
                cluster.getStoreFaults().setRules();
            }
            // These stay in force during the following faults.
            case STORE_ERRORS -> cluster.getStoreFaults().setRules(createStoreErrorRules());
        }
    }

    private static List<FaultRule> createStoreErrorRules() {
        List<FaultRule> rules = new ArrayList<>(List.of(FaultRule.addLatency(Duration.ofMillis(30))));
        Stream.of(Fault.THROTTLE, Fault.SERVER_ERROR, Fault.RESET, Fault.LOSE_RESPONSE)
                .forEach(fault -> rules.add(FaultRule.injectFault(fault).withProbability(0.03)));
        Stream.of(Fault.CORRUPT_RESPONSE, Fault.TRUNCATE_RESPONSE)
                .forEach(fault -> rules.add(FaultRule.injectFault(fault)
                        .withMethod("GET")
                        .withUriPattern("/data/")
                        .withProbability(0.03)));
        return rules;
    }

    private void killAndRestart(NodeName... nodes) throws Exception {
        cluster.killNodes(nodes);
        Thread.sleep(random.nextLong(1500));
        startNodes(nodes);
    }

    private void startNodes(NodeName... nodes) throws Exception {
        long expectedEndNanos = historyClock.getAsLong() + EXPECTED_START_DURATION.toNanos();
        cluster.startNodes(nodes);
        long endNanos = historyClock.getAsLong();
        if (endNanos > expectedEndNanos) {
            slowStartIntervals.add(new TimeInterval(expectedEndNanos, endNanos));
        }
    }

    private void pauseAndResume(NodeName... nodes) throws Exception {
        cluster.pauseNodes(nodes);
        sleepDuringFault();
        cluster.resumeNodes(nodes);
    }

    /** The guarantees cover the loss of one disk at a time, so the cluster recovers before and after. */
    private void eraseAndRestart(NodeName node) throws Exception {
        waitForRecovery();
        cluster.eraseNodes(node);
        startNodes(node);
        waitForRecovery();
    }

    /** Returns the broker with a copy of its disk that is some seconds old. */
    private void rollBackDisk(NodeName broker) throws Exception {
        Path dataDirectory = cluster.getDirectory().getNode(broker).getDataDirectory();
        Path copy = dataDirectory.resolveSibling("old-data");
        cluster.killNodes(broker);
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            for (Path path : paths.toList()) {
                Files.copy(path, copy.resolve(dataDirectory.relativize(path)));
            }
        }
        startNodes(broker);
        waitForRecovery();
        sleepDuringFault();
        cluster.eraseNodes(broker);
        Files.move(copy, dataDirectory);
        startNodes(broker);
        waitForRecovery();
    }

    private void waitForRecovery() throws Exception {
        for (String topic : cluster.getClients()
                .getAdmin()
                .listTopics(new ListTopicsOptions().listInternal(true))
                .names()
                .get()) {
            cluster.getClients().waitForFullIsr(topic);
        }
    }

    private void sleepDuringFault() throws InterruptedException {
        Thread.sleep(500 + random.nextLong(6000));
    }

    private List<NodeName> shuffleNodes(Kind kind) throws IOException {
        List<NodeName> nodes = new ArrayList<>(List.of(cluster.listNodes(kind)));
        Collections.shuffle(nodes, random);
        return nodes;
    }
}
