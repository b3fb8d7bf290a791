package io.tierlog.systemtests.history;

import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.history.RandomFaults.FaultKind;
import io.tierlog.systemtests.history.checker.CheckReport;
import io.tierlog.systemtests.history.checker.HistoryChecker;
import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.recorder.HistoryRecorder;
import io.tierlog.systemtests.history.recorder.RecorderConfig;
import io.tierlog.systemtests.runner.TestTags;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The history check on a local cluster. The system properties {@code history.seed}, {@code history.rounds} and
 * {@code history.faults} vary it, and {@code history.secured=true} adds TLS, SCRAM, ACLs and a user without permissions.
 */
@Tag(TestTags.EXCLUSIVE_CPUS)
abstract class HistoryFixture {
    private static final String NAME_PREFIX = "history";
    private static final int RECORDS_PER_SECOND = 3000;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private boolean remoteAckOnly = true;

    /** Switches the cluster's default of {@code remote.ack.enable} off, after which a gap can excuse a loss. */
    void useLocalAcknowledgements() {
        cluster.useLocalAcknowledgements();
        remoteAckOnly = false;
    }

    /** Records and checks a history under {@code defaultKinds}, and returns the report, which has no violation. */
    CheckReport checkHistory(Collection<FaultKind> defaultKinds) throws Exception {
        return checkHistory(defaultKinds, Duration.ZERO);
    }

    /** Runs the load for {@code warmUpDuration} before the first fault. */
    CheckReport checkHistory(Collection<FaultKind> defaultKinds, Duration warmUpDuration) throws Exception {
        long seed = Long.getLong("history.seed", 1);
        List<FaultKind> kinds = selectKinds(defaultKinds);
        // These faults need writes that the bucket lacks.
        if (kinds.contains(FaultKind.RESTORE_AFTER_REASSIGNMENT) || kinds.contains(FaultKind.EXPORT_FROM_LATE_DISK)) {
            useLocalAcknowledgements();
        }
        cluster.setBrokerCount(4).setReaderCount(2);
        Map<String, String> clientProperties = new HashMap<>();
        Map<String, String> unauthorizedProperties = null;
        if (Boolean.getBoolean("history.secured")) {
            SecuredCluster secured = SecuredCluster.start(cluster);
            cluster.addCommandOption("--node-config="
                    + cluster.getDirectory().getNode(NodeName.nameBroker(1)).getConfigFile());
            clientProperties = createUser(secured, "recorder", CREATE, WRITE, READ, DELETE);
            secured.allowOperation("recorder", READ, ResourceType.GROUP, NAME_PREFIX);
            secured.allowOperation("recorder", DELETE, ResourceType.GROUP, NAME_PREFIX);
            secured.allowOperation("recorder", AclOperation.ALTER, ResourceType.CLUSTER, "kafka-cluster");
            secured.allowOperation("recorder", AclOperation.ALTER_CONFIGS, ResourceType.CLUSTER, "kafka-cluster");
            secured.allowOperation("recorder", WRITE, ResourceType.TRANSACTIONAL_ID, NAME_PREFIX);
            unauthorizedProperties = createUser(secured, "guest", DESCRIBE);
        } else {
            cluster.start();
            clientProperties.put("bootstrap.servers", cluster.getBootstrapServers());
        }
        assignRacks();
        Path file = cluster.getDirectory().getPath().resolve("history.gz");
        RecorderConfig config = new RecorderConfig(
                clientProperties,
                unauthorizedProperties,
                cluster.getLayout().getReaderServers(),
                NAME_PREFIX,
                RECORDS_PER_SECOND,
                RecorderConfig.ALL_GROUP_PROTOCOLS,
                seed);
        RandomFaults faults;
        try (HistoryRecorder recorder = HistoryRecorder.startRecording(config, file)) {
            if (remoteAckOnly) {
                recorder.writeEvent(new Event.RemoteAckOnly());
            }
            Thread.sleep(warmUpDuration);
            faults = new RandomFaults(cluster, recorder, seed, remoteAckOnly);
            faults.injectFaults(kinds, Integer.getInteger("history.rounds", 1));
            cluster.getStoreFaults().setRules();
            recorder.finishRecording();
        }

        // A slow start prolongs the injected outage, during which no client can succeed.
        CheckReport report =
                HistoryChecker.checkHistory(file, HistoryChecker.DEFAULT_MAX_STALL, faults.getExcludedIntervals());
        System.out.println(report.formatText());
        if (!report.getViolationKinds().isEmpty()) {
            throw new AssertionError(report.formatText() + "\n" + FailedCalls.formatSummary(file));
        }
        cluster.runCommand("verify").requireSuccess();
        for (String counter : List.of(
                HistoryChecker.LEADER_CHANGES,
                HistoryChecker.REMOTE_READS,
                HistoryChecker.FOLLOWER_READS,
                "records read by " + Event.Role.READER_CONSUMER,
                "records read by " + Event.Role.COMMITTED_CONSUMER,
                "ListOffsets answers: " + Event.QueryKind.LATEST_STABLE,
                HistoryChecker.EXPIRED_RECORDS,
                HistoryChecker.DELETED_RECORDS,
                HistoryChecker.HELD_REMOVALS,
                HistoryChecker.UNDELETES,
                HistoryChecker.AUDITED_CHANGES,
                HistoryChecker.APPEND_TIMES,
                HistoryChecker.ENTITY_CHANGES + Event.EntityKind.QUOTA,
                HistoryChecker.COMPACTED_SCANS + "keys-leader",
                HistoryChecker.COMMITTED_TRANSACTIONS,
                HistoryChecker.ABORTED_TRANSACTIONS,
                HistoryChecker.TRANSACTIONAL_READS + "transactions-reader",
                HistoryChecker.COMMITS,
                HistoryChecker.ASSIGNMENTS,
                HistoryChecker.ERRORS)) {
            assertThat(report.getCounter(counter)).as(counter).isPositive();
        }
        if (unauthorizedProperties != null) {
            for (String api : List.of("Produce", "Fetch", "DeleteRecords")) {
                assertThat(report.getCounter(HistoryChecker.REFUSALS + api))
                        .as(api)
                        .isPositive();
            }
        }
        return report;
    }

    private static List<FaultKind> selectKinds(Collection<FaultKind> defaultKinds) {
        return switch (System.getProperty("history.faults", "")) {
            case "" -> List.copyOf(defaultKinds);
            case "all" -> List.of(FaultKind.values());
            case String names ->
                Stream.of(names.split(",")).map(FaultKind::valueOf).toList();
        };
    }

    /** Returns the client properties of a new user who has {@code topicOperations} on the recorder's topics. */
    private Map<String, String> createUser(SecuredCluster secured, String userName, AclOperation... topicOperations)
            throws Exception {
        secured.createUser(userName);
        for (AclOperation operation : topicOperations) {
            secured.allowOperation(userName, operation, ResourceType.TOPIC, NAME_PREFIX);
        }
        Map<String, String> properties = secured.createSettings(userName, SecuredCluster.PASSWORD);
        properties.put("bootstrap.servers", cluster.getBootstrapServers());
        return properties;
    }

    /** Consumers read from followers only if the brokers have racks. */
    private void assignRacks() throws Exception {
        NodeName[] brokers = cluster.listNodes(NodeName.Kind.BROKER);
        cluster.stopNodes(brokers);
        for (NodeName broker : brokers) {
            Path configFile = cluster.getDirectory().getNode(broker).getConfigFile();
            Files.writeString(configFile, "\nrack=rack-" + broker.id() + "\n", StandardOpenOption.APPEND);
        }
        cluster.startNodes(brokers);
    }
}
