package io.tierlog.systemtests.history;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.cluster.NodeName.Kind;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.history.checker.TimeInterval;
import io.tierlog.systemtests.history.recorder.HistoryRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects faults into a local cluster, one after another. A fault may start while nodes still recover from the last. */
final class RandomFaults {
    private static final Logger LOG = LoggerFactory.getLogger(RandomFaults.class);
    private static final int MAX_SLOWDOWN_ROUNDS = 4;

    /** A part of a fault. */
    interface Step {
        void runStep() throws Exception;
    }

    enum FaultKind {
        KILL_BROKER,
        KILL_LEADER_AHEAD_OF_FOLLOWERS,
        KILL_TWO_BROKERS,
        KILL_BROKER_AND_CONTROLLER,
        KILL_ALL_NODES,
        STOP_BROKER,
        PAUSE_BROKER,
        SLOW_BROKER_AND_KILL,
        PAUSE_CONTROLLER,
        PAUSE_QUORUM_AND_BROKER,
        ERASE_BROKER,
        ERASE_CONTROLLER,
        ROLL_BACK_BROKER,
        KILL_READER,
        STORE_OUTAGE_AND_KILL,
        STORE_ERRORS,
        MOVING_PAUSES_AND_KILL,
        MOVING_PAUSES_AND_ERASE,
        REASSIGN_AND_KILL,
        DRAIN_AND_REBALANCE,
        REPLACE_AND_REBALANCE,
        CREATE_PARTITION,
        UNMOUNT_ALL_DISKS,
        INACCESSIBLE_CHECKPOINTS,
        ERASE_SEVERAL_DISKS,
        ROLL_BACK_ALL_DISKS,
        RESTORE_AFTER_REASSIGNMENT,
        ERASE_ALL_DISKS,
        ERASE_ALL_DISKS_UNDER_STORE_ERRORS,
        ERASE_ALL_NODES,
        EXPORT_FROM_LATE_DISK,
        REMOVE_AND_ADD_CONTROLLER,
        UNREGISTER_BROKER,
        ROLL_BACK_ALL_DISKS_IN_STORE_OUTAGE,
        ROLL_BACK_ALL_DISKS_AND_RESTORE,
        ERASE_ALL_DISKS_IN_STORE_OUTAGE
    }

    private final TestCluster cluster;
    private final HistoryRecorder recorder;
    private final FaultTarget target;
    private final Disasters disasters;
    private final Random random;

    RandomFaults(TestCluster cluster, HistoryRecorder recorder, long seed, boolean remoteAckOnly) {
        this.cluster = cluster;
        this.recorder = recorder;
        target = new FaultTarget(cluster, recorder);
        disasters = new Disasters(cluster, target, recorder, remoteAckOnly);
        random = new Random(seed);
    }

    /** Injects each of {@code selectedKinds}, in random order, {@code roundCount} times. All nodes run when it returns. */
    void injectFaults(List<FaultKind> selectedKinds, int roundCount) throws Exception {
        target.setStoreRules();
        for (int round = 0; round < roundCount; round++) {
            List<FaultKind> kinds = new ArrayList<>(selectedKinds);
            Collections.shuffle(kinds, random);
            for (FaultKind kind : kinds) {
                Thread.sleep(random.nextLong(2000));
                injectFault(kind, shuffleNodes(Kind.BROKER), shuffleNodes(Kind.CONTROLLER));
                cluster.getStoreFaults().deliverHeldRequests();
            }
        }
        target.waitForRecovery();
    }

    /** Returns the times during which the faults' own steps, such as slow starts, kept every client from succeeding. */
    List<TimeInterval> getExcludedIntervals() {
        return target.getExcludedIntervals();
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
                target.waitForRecovery();
                NodeName leader =
                        cluster.getClients().findLeader(recorder.getPartitions().getFirst());
                NodeName[] followers =
                        brokers.stream().filter(node -> !node.equals(leader)).toArray(NodeName[]::new);
                cluster.pauseNodes(followers);
                Thread.sleep(300);
                target.killNodes(leader);
                cluster.resumeNodes(followers);
                target.startNodes(leader);
            }
            case KILL_TWO_BROKERS -> killAndRestart(broker, brokers.get(1));
            case KILL_BROKER_AND_CONTROLLER -> killAndRestart(broker, controller);
            case KILL_ALL_NODES ->
                killAndRestart(
                        Stream.concat(brokers.stream(), controllers.stream()).toArray(NodeName[]::new));
            case STOP_BROKER -> {
                cluster.stopNodes(broker);
                target.startNodes(broker);
            }
            case PAUSE_BROKER -> pauseAndResume(broker);
            case SLOW_BROKER_AND_KILL -> slowDownAndKill(broker, brokers.get(1));
            case PAUSE_CONTROLLER -> pauseAndResume(controller);
            case PAUSE_QUORUM_AND_BROKER -> pauseAndResume(broker, controller, controllers.get(1));
            case ERASE_BROKER -> eraseAndRestart(broker);
            case ERASE_CONTROLLER -> eraseAndRestart(controller);
            case ROLL_BACK_BROKER -> rollBackDisk(broker);
            case KILL_READER -> killAndRestart(shuffleNodes(Kind.READER).getFirst());
            case STORE_OUTAGE_AND_KILL -> {
                target.setStoreRules(FaultRule.injectFault(Fault.RESET));
                sleepDuringFault();
                killAndRestart(broker);
                target.setStoreRules();
            }
            // These stay in force during the following faults.
            case STORE_ERRORS -> target.setStoreRules(createStoreErrorRules().toArray(FaultRule[]::new));
            case MOVING_PAUSES_AND_KILL -> failDuringPause(broker, brokers.get(1), () -> target.killNodes(broker));
            case MOVING_PAUSES_AND_ERASE -> failDuringPause(broker, brokers.get(1), () -> target.eraseNodes(broker));
            case REASSIGN_AND_KILL -> {
                reassignPartitions();
                killAndRestart(broker);
            }
            case DRAIN_AND_REBALANCE -> drainAndRebalance(broker);
            case REPLACE_AND_REBALANCE -> replaceAndRebalance(broker, brokers.get(1));
            case CREATE_PARTITION -> createPartition();
            case REMOVE_AND_ADD_CONTROLLER -> removeAndAddController(controller, broker);
            case UNREGISTER_BROKER -> unregisterAndRestart(broker, controller);
            case EXPORT_FROM_LATE_DISK -> disasters.exportFromLateDisk(brokers.toArray(NodeName[]::new));
            case UNMOUNT_ALL_DISKS -> disasters.unmountDisks(brokers.toArray(NodeName[]::new));
            case INACCESSIBLE_CHECKPOINTS -> disasters.makeCheckpointsInaccessible(brokers.toArray(NodeName[]::new));
            case ERASE_SEVERAL_DISKS -> disasters.eraseDisks(brokers.toArray(NodeName[]::new));
            case ERASE_ALL_DISKS -> disasters.eraseAllDisks(brokers.toArray(NodeName[]::new));
            case ERASE_ALL_DISKS_UNDER_STORE_ERRORS ->
                disasters.eraseAllDisks(
                        brokers.toArray(NodeName[]::new),
                        createStoreErrorRules().toArray(FaultRule[]::new));
            case ERASE_ALL_NODES -> disasters.eraseAllNodes();
            case ROLL_BACK_ALL_DISKS -> disasters.rollBackDisks(brokers.toArray(NodeName[]::new));
            case ROLL_BACK_ALL_DISKS_IN_STORE_OUTAGE ->
                disasters.rollBackDisksInStoreOutage(brokers.toArray(NodeName[]::new), false);
            case ROLL_BACK_ALL_DISKS_AND_RESTORE ->
                disasters.rollBackDisksInStoreOutage(brokers.toArray(NodeName[]::new), true);
            case ERASE_ALL_DISKS_IN_STORE_OUTAGE -> disasters.eraseDisksInStoreOutage(brokers.toArray(NodeName[]::new));
            case RESTORE_AFTER_REASSIGNMENT ->
                disasters.restoreControllers(() -> {
                    reassignPartitions();
                    createPartition();
                });
        }
    }

    private static List<FaultRule> createStoreErrorRules() {
        List<FaultRule> rules = new ArrayList<>(List.of(FaultRule.addLatency(Duration.ofMillis(30))));
        Stream.of(Fault.THROTTLE, Fault.SERVER_ERROR, Fault.RESET, Fault.LOSE_RESPONSE)
                .forEach(fault -> rules.add(FaultRule.injectFault(fault).withProbability(0.03)));
        Stream.of(Fault.CORRUPT_RESPONSE, Fault.TRUNCATE_RESPONSE)
                .forEach(fault -> rules.add(FaultRule.injectFault(fault)
                        .withMethod("GET")
                        .withUriPattern("/(data|tail)/")
                        .withProbability(0.03)));
        return rules;
    }

    private void killAndRestart(NodeName... nodes) throws Exception {
        target.killNodes(nodes);
        Thread.sleep(random.nextLong(1500));
        target.startNodes(nodes);
    }

    /**
     * Pauses {@code slowBroker} repeatedly until it is demoted. The ISRs then need it again, and its restart ends the demotion.
     * On an overloaded machine all brokers pause, so that none is an outlier.
     */
    private void slowDownAndKill(NodeName slowBroker, NodeName otherBroker) throws Exception {
        target.waitForRecovery();
        boolean demoted = false;
        for (int round = 0; round < MAX_SLOWDOWN_ROUNDS && !demoted; round++) {
            for (int count = 0; count < 10; count++) {
                cluster.pauseNodes(slowBroker);
                Thread.sleep(300);
                cluster.resumeNodes(slowBroker);
                Thread.sleep(200);
            }
            demoted = isDemoted(slowBroker);
        }
        LOG.info("Ending the pauses of {}: demoted={}", slowBroker, demoted);
        killAndRestart(otherBroker);
        killAndRestart(slowBroker);
    }

    /** Pauses the brokers in turn while their stall timeouts fall, and ends {@code broker} while {@code pausedBroker} leaves the ISRs. */
    private void failDuringPause(NodeName broker, NodeName pausedBroker, Step failure) throws Exception {
        target.waitForRecovery();
        for (int round = 0; round < 4; round++) {
            for (NodeName node : shuffleNodes(Kind.BROKER)) {
                cluster.pauseNodes(node);
                // Below the lag limit of 500 ms, and above the stall timeout of a loaded machine.
                Thread.sleep(400);
                cluster.resumeNodes(node);
                Thread.sleep(1_500);
            }
        }
        target.waitForRecovery();
        cluster.pauseNodes(pausedBroker);
        Thread.sleep(random.nextLong(450));
        failure.runStep();
        cluster.resumeNodes(pausedBroker);
        target.startNodes(broker);
        target.waitForRecovery();
    }

    private boolean isDemoted(NodeName broker) throws Exception {
        return Conditions.repeatQuery("fetchStatus", cluster.getClients()::fetchStatus).brokers().stream()
                .anyMatch(entry -> entry.brokerId() == broker.id() && entry.demotionCause() != null);
    }

    private void pauseAndResume(NodeName... nodes) throws Exception {
        cluster.pauseNodes(nodes);
        sleepDuringFault();
        cluster.resumeNodes(nodes);
    }

    /** The guarantees cover the loss of one disk at a time, so the cluster recovers before and after. */
    private void eraseAndRestart(NodeName node) throws Exception {
        target.waitForRecovery();
        target.eraseNodes(node);
        target.startNodes(node);
        target.waitForRecovery();
    }

    /** Returns the broker with a copy of its disk that is some seconds old. */
    private void rollBackDisk(NodeName broker) throws Exception {
        target.killNodes(broker);
        Path copy = cluster.copyDisk(broker, "old-data");
        target.startNodes(broker);
        target.waitForRecovery();
        sleepDuringFault();
        target.killNodes(broker);
        cluster.replaceDisk(broker, copy);
        target.startNodes(broker);
        target.waitForRecovery();
    }

    /** Moves each of the recorder's partitions to three random brokers. */
    private void reassignPartitions() throws Exception {
        Map<TopicPartition, Optional<NewPartitionReassignment>> reassignments = new HashMap<>();
        for (TopicPartition partition : recorder.getPartitions()) {
            List<Integer> brokerIds = shuffleNodes(Kind.BROKER).stream()
                    .limit(3)
                    .map(NodeName::id)
                    .toList();
            reassignments.put(partition, Optional.of(new NewPartitionReassignment(brokerIds)));
        }
        cluster.getClients()
                .getAdmin()
                .alterPartitionReassignments(reassignments)
                .all()
                .get();
    }

    private void createPartition() throws Exception {
        TopicPartition partition = recorder.addPartition();
        try {
            cluster.getClients()
                    .getAdmin()
                    .createPartitions(Map.of(partition.topic(), NewPartitions.increaseTo(partition.partition() + 1)))
                    .all()
                    .get();
        } catch (ExecutionException failure) {
            // The client repeats a request that has timed out, although it may have taken effect.
            if (!(failure.getCause() instanceof InvalidPartitionsException)) {
                throw failure;
            }
        }
    }

    private void drainAndRebalance(NodeName broker) throws Exception {
        target.waitForRecovery();
        cluster.runCommand("broker", "drain", "--broker=" + broker.id()).requireSuccess();
        cluster.runCommand("broker", "undrain", "--broker=" + broker.id()).requireSuccess();
        cluster.runCommand("partition", "rebalance").requireSuccess();
    }

    /** The replaced broker is dead, and returns afterwards with its disk. */
    private void replaceAndRebalance(NodeName broker, NodeName successor) throws Exception {
        target.waitForRecovery();
        killAndWaitUntilFenced(broker);
        cluster.runCommand("broker", "replace", "--broker=" + broker.id(), "--with=" + successor.id())
                .requireSuccess();
        target.startNodes(broker);
        cluster.runCommand("partition", "rebalance").requireSuccess();
    }

    /** The broker fails while the quorum has two members. */
    private void removeAndAddController(NodeName controller, NodeName broker) throws Exception {
        target.waitForRecovery();
        String configOption =
                "--config=" + cluster.getDirectory().getNode(broker).getConfigFile();
        String idOption = "--id=" + controller.id();
        Programs.runTierlog("controller", "remove", idOption, configOption).requireSuccess();
        target.eraseNodes(controller);
        killAndRestart(broker);
        Path logFile = cluster.getDirectory().getNode(controller).getLogFile();
        Files.move(logFile, logFile.resolveSibling("removed.log"), StandardCopyOption.REPLACE_EXISTING);
        cluster.launchNodes(controller);
        // The command refuses a controller that has not yet reached the leader.
        Conditions.waitUntil(
                controller + " has a peer id", () -> Files.readString(logFile).contains("new peerId="));
        Programs.runTierlog(
                        "controller",
                        "add",
                        idOption,
                        "--address=" + cluster.getLayout().getAddress(controller),
                        configOption)
                .requireSuccess();
        target.startNodes(controller);
    }

    /** The broker registers again with its old disk, after the controller has failed. */
    private void unregisterAndRestart(NodeName broker, NodeName controller) throws Exception {
        target.waitForRecovery();
        cluster.runCommand("broker", "drain", "--broker=" + broker.id()).requireSuccess();
        killAndWaitUntilFenced(broker);
        cluster.runCommand("broker", "unregister", "--broker=" + broker.id()).requireSuccess();
        killAndRestart(controller);
        target.startNodes(broker);
        cluster.runCommand("partition", "rebalance").requireSuccess();
    }

    private void killAndWaitUntilFenced(NodeName broker) throws Exception {
        target.killNodes(broker);
        Conditions.waitUntil(
                broker + " is fenced",
                () -> cluster.getClients().getAdmin().describeCluster().nodes().get().stream()
                        .noneMatch(node -> node.id() == broker.id()));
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
