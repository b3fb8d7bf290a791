package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.node.JvmOptions;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.metadata.Topic;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The limits of docs/limits.md on one broker, at and past each value, before and after a crash of all nodes. What one limit has
 * filled stays full for the later ones. journal/limits.md lists the tests of the other limits.
 */
class DocumentedLimitsTest {
    private static final NodeName BROKER = NodeName.nameBroker(1);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    @ParameterizedTest(name = "memoryMib={0}")
    @CsvSource({"1024,8192", "4096,30000"})
    void enforcesLimitsOfPartitionsRequestsGroupsAndConnections(int memoryMib, int maxPartitionCount) throws Exception {
        ProcessBudget budget = setMemory(memoryMib);
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(RequestLimits.LARGE_BATCH_TOPIC.name(), 1, (short) 1)
                .configs(Map.of("max.message.bytes", "16777216")));
        clients.createTopic(new NewTopic(RequestLimits.TOPIC.name(), 1, (short) 1));
        RequestLimits broker = new RequestLimits(cluster.getLayout().getAddress(BROKER));
        GroupLimits groups = new GroupLimits(broker, budget);
        groups.waitForCoordinators();
        int otherPartitionCount = 1
                + clients.fetchStatus().listPartitions(Topic.OFFSETS_TOPIC_NAME).size();
        List<Limit> limits = new ArrayList<>();
        limits.add(new Limit(
                "partitions",
                maxPartitionCount,
                Errors.POLICY_VIOLATION,
                count -> writeToLastPartition(clients, count - otherPartitionCount)));
        limits.addAll(broker.listLimits());
        limits.addAll(groups.listLimits());

        verifyLimits(limits);
        new MemoryLimits(broker, clients, budget).verifyLimits();
        restartNodes();
        groups.waitForCoordinators();
        verifyLimits(limits);

        assertThat(clients.readValues(
                        new TopicPartition(RequestLimits.TOPIC.name(), maxPartitionCount - otherPartitionCount - 1)))
                .containsExactly("last", "last");
    }

    @ParameterizedTest(name = "memoryMib={0}")
    @ValueSource(ints = {1024, 4096})
    void enforcesLimitsOfLoginsAndAccessControl(int memoryMib) throws Exception {
        ProcessBudget budget = setMemory(memoryMib);
        AccessLimits access = new AccessLimits(SecuredCluster.start(cluster), budget);
        List<Limit> limits = new ArrayList<>(access.listSizeLimits());
        limits.addAll(access.listCapacityLimits());

        access.createMatchLimit().verifyLimit();
        verifyLimits(limits);
        restartNodes();
        verifyLimits(limits);
        new TimeLimits(access.cluster()).verifyLimits();
    }

    /** Returns the budget that the broker derives; it inherits the open file limit of this process. */
    private ProcessBudget setMemory(long memoryMib) {
        cluster.setEnvironmentVariable(JvmOptions.BROKER_MEMORY_VARIABLE, Long.toString(memoryMib));
        return ProcessBudget.divideLimits(
                (memoryMib << 20) * 5 / 8,
                (memoryMib << 20) * 3 / 8,
                ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                        .getMaxFileDescriptorCount(),
                2);
    }

    private void restartNodes() throws Exception {
        NodeName[] nodes = {BROKER, cluster.listNodes(NodeName.Kind.CONTROLLER)[0]};
        cluster.killNodes(nodes);
        cluster.startNodes(nodes);
    }

    private static void verifyLimits(List<Limit> limits) {
        assertAll(limits.stream().map(limit -> limit::verifyLimit));
    }

    /** Gives the topic {@code partitionCount} partitions, unless it has them. */
    private static Errors writeToLastPartition(TestClients clients, int partitionCount) throws Exception {
        String name = RequestLimits.TOPIC.name();
        try {
            clients.getAdmin()
                    .createPartitions(Map.of(name, NewPartitions.increaseTo(partitionCount)))
                    .all()
                    .get();
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof InvalidPartitionsException)) {
                return Errors.forException(e.getCause());
            }
        }
        clients.waitForPartitions(name, "a leader", partition -> partition.leaderReplica() != null);
        clients.produceValues(new TopicPartition(name, partitionCount - 1), List.of("last"));
        return Errors.NONE;
    }
}
