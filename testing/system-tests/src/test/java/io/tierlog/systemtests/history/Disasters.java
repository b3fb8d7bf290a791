package io.tierlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.cluster.NodeName.Kind;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.metadata.TopicPolicy;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.server.operator.ClusterDescription.TopicEntry;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.recorder.HistoryRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.utils.Utils;

/** The faults of several disks at once, each with the steps that {@code docs/disasters.md} gives for it. */
final class Disasters {
    private record ReportedGap(TopicPartition partition, OffsetRange offsets) {}

    private final TestCluster cluster;
    private final FaultTarget target;
    private final HistoryRecorder recorder;
    private final Set<ReportedGap> reportedGaps = new HashSet<>();
    private boolean hasRemoteAcknowledgements;

    Disasters(TestCluster cluster, FaultTarget target, HistoryRecorder recorder, boolean remoteAckOnly) {
        this.cluster = cluster;
        this.target = target;
        this.recorder = recorder;
        hasRemoteAcknowledgements = remoteAckOnly;
    }

    /** Starts the brokers with empty directories, and then with their intact disks. Nothing may be lost. */
    void unmountDisks(NodeName[] brokers) throws Exception {
        target.waitForRecovery();
        long startNanos = recorder.getTimeNanos();
        target.killNodes(brokers);
        Map<NodeName, Path> disks = new HashMap<>();
        for (NodeName broker : brokers) {
            Path directory = target.getDataDirectory(broker);
            disks.put(broker, Files.move(directory, directory.resolveSibling("unmounted-data")));
        }
        target.startNodes(brokers);
        target.killNodes(brokers);
        for (NodeName broker : brokers) {
            cluster.replaceDisk(broker, disks.get(broker));
        }
        target.startNodes(brokers);
        target.excludeTimeSince(startNanos);
        target.waitForRecovery();
    }

    /** Starts the brokers while their checkpoints cannot be opened, and then again. Nothing may be lost. */
    void makeCheckpointsInaccessible(NodeName[] brokers) throws Exception {
        long startNanos = recorder.getTimeNanos();
        target.killNodes(brokers);
        Map<Path, Path> movedFiles = new HashMap<>();
        for (NodeName broker : brokers) {
            try (Stream<Path> paths = Files.walk(target.getDataDirectory(broker))) {
                for (Path path :
                        paths.filter(file -> file.endsWith("checkpoint")).toList()) {
                    movedFiles.put(
                            path,
                            Files.move(
                                    path,
                                    target.getDataDirectory(broker).resolveSibling("checkpoint-" + movedFiles.size())));
                    // File modes do not bind root, but a link to itself fails every open with ELOOP.
                    Files.createSymbolicLink(path, path.getFileName());
                }
            }
        }
        cluster.launchNodes(brokers);
        for (NodeName broker : brokers) {
            Conditions.waitUntil(
                    broker + " has refused to start",
                    () -> cluster.getDirectory().getNode(broker).findProcess().isEmpty());
        }
        for (Map.Entry<Path, Path> file : movedFiles.entrySet()) {
            Files.delete(file.getKey());
            Files.move(file.getValue(), file.getKey());
        }
        target.startNodes(brokers);
        target.excludeTimeSince(startNanos);
    }

    /** Kills every broker, erases all disks but the first, and recovers the partitions. */
    void eraseDisks(NodeName[] brokers) throws Exception {
        target.waitForRecovery();
        Map<PartitionId, Integer> partitionIndexes = fetchPartitionIndexes();
        long startNanos = recorder.getTimeNanos();
        target.killNodes(brokers);
        for (int index = 1; index < brokers.length; index++) {
            target.eraseNodes(brokers[index]);
        }
        recordSurvivors(partitionIndexes, brokers);
        target.startNodes(brokers);
        recoverPartitions(startNanos);
    }

    /**
     * Replaces a paused leader and resumes it, then erases every disk and recovers the partitions. The recovery point applies only
     * without {@code storeRules}; with them, the stale leader is killed just after it has resumed.
     */
    void eraseAllDisks(NodeName[] brokers, FaultRule... storeRules) throws Exception {
        target.waitForRecovery();
        TopicPartition partition = enableRemoteAcknowledgements();
        Map<PartitionId, Integer> partitionIndexes = fetchPartitionIndexes();
        target.setStoreRules(storeRules);
        NodeName leader = cluster.getClients().findLeader(partition);
        cluster.pauseNodes(leader);
        recorder.waitForWrites();
        recorder.waitForWrites();
        cluster.resumeNodes(leader);
        if (storeRules.length == 0) {
            target.waitForRecovery();
            Thread.sleep(2000);
            recorder.writeEvent(new Event.HealthyKill(recorder.getTimeNanos()));
        } else {
            Thread.sleep(300);
        }
        long startNanos = recorder.getTimeNanos();
        target.eraseNodes(brokers);
        recordSurvivors(partitionIndexes, brokers);
        target.startNodes(brokers);
        recoverPartitions(startNanos);
    }

    /** Recovers without any disk while the bucket lacks the tail. One disk then returns, and must export its records inside the gap. */
    void exportFromLateDisk(NodeName[] brokers) throws Exception {
        target.waitForRecovery();
        Map<PartitionId, Integer> partitionIndexes = fetchPartitionIndexes();
        TopicPartition partition = recorder.getPartitions().getFirst();
        NodeName leader = cluster.getClients().findLeader(partition);
        target.setStoreRules(FaultRule.injectFault(Fault.RESET).withUriPattern("/(data|tail)/"));
        Thread.sleep(3000);
        long startNanos = recorder.getTimeNanos();
        long committedEndOffset = cluster.getClients().getOffset(partition, OffsetSpec.latest());
        target.killNodes(brokers);
        Path lateDisk = cluster.copyDisk(leader, "late-data");
        target.eraseNodes(brokers);
        target.setStoreRules();
        recordSurvivors(partitionIndexes, brokers);
        target.startNodes(brokers);
        recoverPartitions(startNanos);

        target.killNodes(leader);
        cluster.replaceDisk(leader, lateDisk);
        target.startNodes(leader);
        target.waitForRecovery();
        long gapStartOffset = Conditions.repeatQuery(
                        "describePartition", () -> cluster.getClients().describePartition(partition))
                .gaps()
                .getLast()
                .startOffset();
        assertThat(gapStartOffset).isLessThan(committedEndOffset);
        JsonNode records = cluster.runCommand(
                        "partition",
                        "export",
                        "--topic=" + partition.topic(),
                        "--partition=" + partition.partition(),
                        "--json")
                .requireSuccess()
                .parseJson();
        assertThat(records.findValues("offset").stream().map(JsonNode::asLong))
                .containsAll(LongStream.range(gapStartOffset, committedEndOffset)
                        .boxed()
                        .toList());
    }

    /** Returns every broker with a copy of its disk that is some seconds old, and recovers the partitions. */
    void rollBackDisks(NodeName[] brokers) throws Exception {
        target.killNodes(brokers);
        Map<NodeName, Path> oldDisks = new HashMap<>();
        for (NodeName broker : brokers) {
            oldDisks.put(broker, cluster.copyDisk(broker, "old-data"));
        }
        target.startNodes(brokers);
        target.waitForRecovery();
        Map<PartitionId, Integer> partitionIndexes = fetchPartitionIndexes();
        // The loss of the last second may go unnoticed, so each old disk has to lack an earlier record too.
        recorder.waitForWrites();
        Thread.sleep(3000);
        long startNanos = recorder.getTimeNanos();
        target.killNodes(brokers);
        for (NodeName broker : brokers) {
            cluster.replaceDisk(broker, oldDisks.get(broker));
        }
        recordSurvivors(partitionIndexes, brokers);
        target.startNodes(brokers);
        recoverPartitions(startNanos);
    }

    /**
     * Returns every broker with a copy of its disk from a store outage, which lacks records that consumers have read since. The
     * controllers are down meanwhile, so nothing shows the loss. With {@code restoresControllers}, their disks are lost.
     */
    void rollBackDisksInStoreOutage(NodeName[] brokers, boolean restoresControllers) throws Exception {
        Map<PartitionId, Integer> partitionIndexes = waitForReadAhead();
        long startNanos = recorder.getTimeNanos();
        target.killNodes(cluster.listNodes(Kind.CONTROLLER));
        startStoreOutage();
        cluster.pauseNodes(brokers);
        Map<NodeName, Path> oldDisks = new HashMap<>();
        for (NodeName broker : brokers) {
            oldDisks.put(broker, cluster.copyDisk(broker, "old-data"));
        }
        cluster.resumeNodes(brokers);
        recorder.waitForNewRead();
        Thread.sleep(1000);
        target.killNodes(brokers);
        for (NodeName broker : brokers) {
            cluster.replaceDisk(broker, oldDisks.get(broker));
        }
        target.setStoreRules();
        recordSurvivors(partitionIndexes, brokers);
        if (restoresControllers) {
            target.eraseNodes(cluster.listNodes(Kind.CONTROLLER));
            restoreAndStartNodes();
        } else {
            target.startNodes(listNodesWithDisks());
        }
        target.excludeTimeSince(startNanos);
        target.waitForRecovery();
        if (restoresControllers) {
            cluster.runCommand("enable-deletion").requireSuccess();
        }
    }

    /** Erases every disk when consumers have read records that the bucket lacks, and recovers the partitions. */
    void eraseDisksInStoreOutage(NodeName[] brokers) throws Exception {
        Map<PartitionId, Integer> partitionIndexes = waitForReadAhead();
        long startNanos = recorder.getTimeNanos();
        startStoreOutage();
        recorder.waitForNewRead();
        Thread.sleep(1000);
        target.eraseNodes(brokers);
        target.setStoreRules();
        recordSurvivors(partitionIndexes, brokers);
        target.startNodes(brokers);
        recoverPartitions(startNanos);
    }

    /** Waits until the bucket has a record of each leader's epoch, and returns the partitions' indexes in the history. */
    private Map<PartitionId, Integer> waitForReadAhead() throws Exception {
        target.waitForRecovery();
        Map<PartitionId, Integer> partitionIndexes = fetchPartitionIndexes();
        recorder.waitForWrites();
        return partitionIndexes;
    }

    private void startStoreOutage() throws IOException {
        target.setStoreRules(FaultRule.injectFault(Fault.RESET));
    }

    /** Runs {@code change} while no snapshot reaches the bucket, and then loses the controllers. Nothing may be lost. */
    void restoreControllers(RandomFaults.Step change) throws Exception {
        target.waitForRecovery();
        if (hasRemoteAcknowledgements) {
            // A remote acknowledgement would wait for the store.
            setRemoteAcknowledgements(false);
        }
        target.setStoreRules(FaultRule.injectFault(Fault.RESET).withMethod("PUT"));
        change.runStep();
        target.waitForRecovery();
        recorder.waitForWrites();
        long startNanos = recorder.getTimeNanos();
        target.killNodes(listNodesWithDisks());
        target.eraseNodes(cluster.listNodes(Kind.CONTROLLER));
        restoreAndStartNodes();
        target.excludeTimeSince(startNanos);
        target.waitForRecovery();
        cluster.runCommand("enable-deletion").requireSuccess();
        if (hasRemoteAcknowledgements) {
            setRemoteAcknowledgements(true);
        }
    }

    /** Erases the disks of all controllers and brokers at once, restores the cluster and recovers the partitions. */
    void eraseAllNodes() throws Exception {
        target.setStoreRules();
        target.waitForRecovery();
        enableRemoteAcknowledgements();
        // A restore loses the partitions that no snapshot and no disk has.
        cluster.runCommand("flush").requireSuccess();
        Map<PartitionId, Integer> partitionIndexes = fetchPartitionIndexes();
        Thread.sleep(5000);
        recorder.writeEvent(new Event.HealthyKill(recorder.getTimeNanos()));
        long startNanos = recorder.getTimeNanos();
        target.eraseNodes(listNodesWithDisks());
        recordSurvivors(partitionIndexes, cluster.listNodes(Kind.BROKER));
        restoreAndStartNodes();
        recoverPartitions(startNanos);
        cluster.runCommand("enable-deletion").requireSuccess();
    }

    private void restoreAndStartNodes() throws Exception {
        target.setStoreRules();
        Programs.runTierlog(
                        "restore",
                        "--directory",
                        cluster.getDirectory().getPath().toString())
                .requireSuccess();
        recorder.writeEvent(new Event.Restore(recorder.getTimeNanos()));
        target.startNodes(listNodesWithDisks());
    }

    private NodeName[] listNodesWithDisks() throws IOException {
        return Stream.concat(Stream.of(cluster.listNodes(Kind.CONTROLLER)), Stream.of(cluster.listNodes(Kind.BROKER)))
                .toArray(NodeName[]::new);
    }

    /** Sets {@code remote.ack.enable} on the transactions' topics and on the topic whose segments close least often, and returns the latter's first partition. */
    private TopicPartition enableRemoteAcknowledgements() throws Exception {
        List<TopicPartition> partitions = listCachedPartitions();
        if (!hasRemoteAcknowledgements) {
            hasRemoteAcknowledgements = true;
            setRemoteAcknowledgements(true);
            recorder.writeEvent(new Event.TransactionRemoteAckStart());
            partitions.forEach(partition -> recorder.writeEvent(
                    new Event.RemoteAckStart(recorder.getPartitions().indexOf(partition), recorder.getTimeNanos())));
        }
        return partitions.getFirst();
    }

    /** Returns when the records that were acknowledged under the earlier setting are in the bucket. */
    private void setRemoteAcknowledgements(boolean enabled) throws Exception {
        for (String topic : Stream.concat(
                        listCachedPartitions().stream(), recorder.getPartitions(Event.Workload.TRANSACTIONAL).stream())
                .map(TopicPartition::topic)
                .distinct()
                .toList()) {
            cluster.getClients()
                    .getAdmin()
                    .incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.TOPIC, topic),
                            List.of(new AlterConfigOp(
                                    new ConfigEntry("remote.ack.enable", Boolean.toString(enabled)),
                                    AlterConfigOp.OpType.SET))))
                    .all()
                    .get();
            // Each leader applies a later entry of the metadata log before its flush ends.
            recorder.waitForWrites();
            cluster.getClients().flushTopic(topic);
        }
    }

    private List<TopicPartition> listCachedPartitions() {
        return recorder.getPartitions().stream()
                .filter(partition -> partition.topic().endsWith("-cached"))
                .toList();
    }

    private void recordSurvivors(Map<PartitionId, Integer> partitionIndexes, NodeName[] brokers) throws Exception {
        SurvivingCopies copies = new SurvivingCopies(partitionIndexes, recorder.getTimeNanos());
        copies.readBucket(cluster).forEach(recorder::writeEvent);
        for (NodeName broker : brokers) {
            if (Files.exists(target.getDataDirectory(broker))) {
                Path diskCopy = cluster.copyDisk(broker, "inspected-data");
                copies.readDisk(diskCopy).forEach(recorder::writeEvent);
                Utils.delete(diskCopy.toFile());
            }
        }
    }

    /** Repeats {@code partition recover} until every partition accepts writes, and records the gaps that are reported. */
    private void recoverPartitions(long outageStartNanos) throws Exception {
        target.excludeTimeSince(outageStartNanos);
        Conditions.waitUntil("every partition accepts writes", () -> {
            CommandResult result = cluster.runCommand("partition", "recover", "--all", "--accept-data-loss", "--json");
            for (JsonNode gap : result.stdout().isBlank() ? List.<JsonNode>of() : result.parseJson()) {
                recordGap(
                        new TopicPartition(
                                gap.get("topic").asText(), gap.get("partition").asInt()),
                        new OffsetRange(
                                gap.get("gapStartOffset").asLong(),
                                gap.get("gapEndOffset").asLong()));
            }
            boolean allWritable = true;
            for (TopicEntry topic : describeTopics()) {
                for (PartitionEntry partition : topic.partitions()) {
                    partition
                            .gaps()
                            .forEach(gap -> recordGap(new TopicPartition(topic.name(), partition.index()), gap));
                    allWritable &= partition.leaderId() >= 0 && !partition.readOnly();
                }
            }
            return allWritable;
        });
        target.waitForRecovery();
    }

    private void recordGap(TopicPartition partition, OffsetRange offsets) {
        if (!reportedGaps.add(new ReportedGap(partition, offsets))) {
            return;
        }
        for (Event.Workload workload : Event.Workload.values()) {
            int index = recorder.getPartitions(workload).indexOf(partition);
            if (index >= 0) {
                recorder.writeEvent(new Event.WorkloadGap(workload, index, offsets.startOffset(), offsets.endOffset()));
            }
        }
        // The undo client reads only uploaded records, so the gaps of its topics need no check.
        boolean isChecked = recorder.getPartitions().contains(partition)
                || TopicPolicy.selectPolicy(partition.topic()).internal();
        if (isChecked) {
            // The index of a partition of the offsets topic is Event.NONE.
            recorder.writeEvent(new Event.Gap(
                    recorder.getPartitions().indexOf(partition),
                    recorder.getTimeNanos(),
                    offsets.startOffset(),
                    offsets.endOffset()));
        }
    }

    private Map<PartitionId, Integer> fetchPartitionIndexes() throws IOException, InterruptedException {
        Map<PartitionId, Integer> indexes = new HashMap<>();
        for (TopicEntry topic : Conditions.repeatQuery("DescribeCluster", this::describeTopics)) {
            for (PartitionEntry partition : topic.partitions()) {
                int index = recorder.getPartitions().indexOf(new TopicPartition(topic.name(), partition.index()));
                if (index >= 0) {
                    indexes.put(new PartitionId(topic.topicId(), partition.index()), index);
                }
            }
        }
        return indexes;
    }

    private List<TopicEntry> describeTopics() throws IOException {
        return cluster.getClients()
                .getOperatorClient()
                .sendRequest(new OperatorRequest.DescribeCluster())
                .topics();
    }
}
