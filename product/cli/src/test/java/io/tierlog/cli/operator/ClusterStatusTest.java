package io.tierlog.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.broker.ReplicaStatus;
import io.tierlog.broker.control.ClockMonitor;
import io.tierlog.broker.control.ControllerStatus;
import io.tierlog.cli.client.GroupCommand;
import io.tierlog.common.Endpoint;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.server.operator.BrokerDescription;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.ClusterDescription.BrokerEntry;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.server.operator.ClusterDescription.TopicEntry;
import io.tierlog.server.status.ClusterStatus;
import io.tierlog.tiering.TieringStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ClusterStatusTest {
    private static final UUID TOPIC_ID = new UUID(1, 1);
    private static final long NOW_MS = 1_000_000;

    @Test
    void treatsOpenSegmentsAndOldStoreErrorsAsHealthy() {
        ClusterStatus status =
                createStatus(true, Status.ACTIVE, describeBroker(0, false), createPartition(0, 1, false, 1, 2, 3));
        assertThat(status.healthy()).isTrue();

        assertThat(status.listPartitions("events").getFirst().leaderReplica().highWatermark())
                .isEqualTo(90);
    }

    @Test
    void reportsEachPartitionUnderItsWorstProblem() {
        ClusterStatus status = createStatus(
                false,
                Status.FENCED,
                null,
                createPartition(0, -1, false),
                createPartition(1, 2, true),
                createPartition(2, 2, false, 2),
                createPartition(3, 2, false, 2, 3));
        assertThat(status.problems())
                .extracting(ClusterStatus.Problem::description)
                .satisfiesExactly(
                        text -> assertThat(text).contains("controllers"),
                        text -> assertThat(text).endsWith("without a leader: events-0"),
                        text -> assertThat(text).endsWith("the whole tail: events-1"),
                        text -> assertThat(text).endsWith("writes are refused: events-2"),
                        text -> assertThat(text).endsWith("under-replicated: events-3"),
                        text -> assertThat(text).endsWith("127.0.0.1:9242 has halted: its log is old"),
                        text -> assertThat(text).startsWith("Broker 1 is down"));
    }

    @Test
    void reportsFailingStoreAndTimeUntilDiskIsFull() {
        ClusterStatus status =
                createStatus(true, Status.ACTIVE, describeBroker(60_000, true), createPartition(0, 1, false, 1, 2, 3));

        assertThat(StatusCommand.formatStatus(status))
                .contains("60 s behind with uploads", "10 min", "cannot use the store: AccessDenied", "credentials");
    }

    @Test
    void reportsClockSkewAsAProblemAndTheLagOfClusterTimeAsInformation() {
        BrokerDescription broker = describeBroker(0, false);
        broker.metrics().put(ClockMonitor.LAG_METRIC, 600.0);
        broker.metrics().put(ClockMonitor.SKEW_METRIC, 59.0);
        assertThat(StatusCommand.formatStatus(createStatus(true, Status.ACTIVE, broker)))
                .contains(": healthy", "cluster time is 10 min behind", "59 s ahead (broker 1)");

        broker.metrics().put(ClockMonitor.formatControllerMetric(new Endpoint("127.0.0.1", 9242)), -600.0);
        assertThat(StatusCommand.formatStatus(createStatus(true, Status.ACTIVE, broker)))
                .contains("needs attention", "The clock of the controller at 127.0.0.1:9242 is 10 min behind");
    }

    @Test
    void namesWhyAnActiveBrokerDoesNotAnswer() {
        assertThat(StatusCommand.formatStatus(createStatus(true, Status.ACTIVE, null)))
                .contains("Broker 1 does not answer at 127.0.0.1:9092: SSL handshake failed");
    }

    private static BrokerDescription describeBroker(long backlogAgeMs, boolean storeFailing) {
        return new BrokerDescription(
                1,
                20_000,
                8000,
                new TieringStatus(
                        1000,
                        3000,
                        10_000,
                        0,
                        false,
                        storeFailing ? 600_000 : -1,
                        "AccessDenied",
                        0,
                        storeFailing,
                        List.of(),
                        0),
                List.of(new ReplicaStatus(
                        new PartitionId(TOPIC_ID, 0), true, 0, 90, 100, 3000, 1000, backlogAgeMs, 0, 8, 9)),
                List.of(),
                List.of(),
                new TreeMap<>(),
                new TreeMap<>(),
                List.of());
    }

    @Test
    void warnsBeforeTheDisabledDeletionQueueIsFull() {
        IntFunction<ClusterStatus> createStatus = deletionCount -> ClusterStatus.joinDescriptions(
                new ClusterDescription(
                        new UUID(2, 2), 1, NOW_MS, deletionCount, 1, true, List.of(), List.of(), List.of(), List.of()),
                Map.of(),
                Map.of());

        assertThat(createStatus.apply(24_999).healthy()).isTrue();
        assertThat(createStatus.apply(25_000).problems())
                .singleElement()
                .extracting(ClusterStatus.Problem::action)
                .asString()
                .contains("enable-deletion");
    }

    @Test
    void advisesOnlyExistingCommandsForFullGroupCapacity() {
        BrokerDescription broker = describeBroker(0, false);
        broker.metrics().put("group_state_usage_ratio", 0.99);
        String action =
                createStatus(true, Status.ACTIVE, broker).problems().getFirst().action();

        List<String> advisedCommands = Pattern.compile("tierlog group (\\w+)")
                .matcher(action)
                .results()
                .map(match -> match.group(1))
                .toList();
        Set<String> commands =
                new CommandLine(GroupCommand.class).getSubcommands().keySet();

        assertThat(action).contains("unused groups");
        assertThat(advisedCommands).isSubsetOf(commands);
    }

    @Test
    void allowsNoEmptyBrokerDirectoryWhileAnObjectIsDamaged() {
        var tiering = new TieringStatus(0, 0, 10_000, 0, false, -1, null, -1, false, List.of("key"), 0);
        List<BrokerEntry> brokers = List.of(
                new BrokerEntry(1, new Endpoint("127.0.0.1", 9092), null, Status.ACTIVE, null, false),
                new BrokerEntry(2, new Endpoint("127.0.0.1", 9093), null, Status.FENCED, null, false));

        ClusterStatus status = ClusterStatus.joinDescriptions(
                new ClusterDescription(new UUID(2, 2), 0, NOW_MS, 0, 1, true, List.of(), brokers, List.of(), List.of()),
                Map.of(
                        1,
                        new BrokerDescription(
                                1,
                                20_000,
                                8000,
                                tiering,
                                List.of(),
                                List.of(),
                                List.of(),
                                new TreeMap<>(),
                                new TreeMap<>(),
                                List.of())),
                Map.of());

        assertThat(status.problems().getLast().action()).contains("Do not erase", "damaged object");
    }

    @Test
    void allowsNoEmptyBrokerDirectoryWhileTheMetadataRecordsDamage() {
        assertThat(findDiskAdvice(List.of(), List.of(new OffsetRange(10, 20)))).contains("Do not erase", "events-0");
    }

    @Test
    void namesTheRetainedCopiesOfABrokerWhileAPartitionHasAGap() {
        assertThat(findDiskAdvice(List.of(), List.of())).contains("is allowed").doesNotContain("retained/");
        assertThat(findDiskAdvice(List.of(new OffsetRange(10, 20)), List.of()))
                .contains("retained/", "events-0")
                .doesNotContain("is allowed");
    }

    @Test
    void allowsNoEmptyBrokerDirectoryWhileASegmentIsDamaged() {
        var replica = new ReplicaStatus(new PartitionId(TOPIC_ID, 0), true, 0, 90, 100, 3000, 1000, 0, 1, 8, 9);
        var leader = new BrokerDescription(
                1,
                20_000,
                8000,
                describeBroker(0, false).tiering(),
                List.of(replica),
                List.of(),
                List.of(),
                new TreeMap<>(),
                new TreeMap<>(),
                List.of());

        assertThat(findDiskAdvice(List.of(), List.of(), leader)).contains("Do not erase", "damaged");
    }

    /** Returns the advice for the stopped broker 2, while broker 1 leads a partition with these ranges. */
    private static String findDiskAdvice(List<OffsetRange> gaps, List<OffsetRange> damagedRanges) {
        return findDiskAdvice(gaps, damagedRanges, describeBroker(0, false));
    }

    private static String findDiskAdvice(
            List<OffsetRange> gaps, List<OffsetRange> damagedRanges, BrokerDescription leader) {
        var partition = new PartitionEntry(
                0,
                1,
                1,
                List.of(1, 2),
                List.of(1),
                List.of(),
                List.of(),
                List.of(),
                1,
                false,
                0,
                50,
                2000,
                gaps,
                damagedRanges,
                null,
                0);
        var cluster = new ClusterDescription(
                new UUID(2, 2),
                0,
                NOW_MS,
                0,
                1,
                true,
                List.of(),
                List.of(
                        new BrokerEntry(1, new Endpoint("127.0.0.1", 9092), null, Status.ACTIVE, null, false),
                        new BrokerEntry(2, new Endpoint("127.0.0.1", 9093), null, Status.FENCED, null, false)),
                List.of(new TopicEntry("events", TOPIC_ID, false, List.of(partition), null)),
                List.of());
        return ClusterStatus.joinDescriptions(cluster, Map.of(1, leader), Map.of())
                .problems()
                .getLast()
                .action();
    }

    private static PartitionEntry createPartition(int index, int leaderId, boolean readOnly, Integer... isr) {
        return new PartitionEntry(
                index,
                leaderId,
                1,
                List.of(1, 2, 3),
                List.of(isr),
                List.of(),
                List.of(),
                List.of(),
                2,
                readOnly,
                0,
                50,
                2000,
                List.of(),
                List.of(),
                null,
                0);
    }

    private static ClusterStatus createStatus(
            boolean controllerReachable, Status status, BrokerDescription broker, PartitionEntry... partitions) {
        ClusterDescription cluster = new ClusterDescription(
                new UUID(2, 2),
                0,
                NOW_MS,
                0,
                1,
                controllerReachable,
                List.of(new ControllerStatus(
                        new Endpoint("127.0.0.1", 9242),
                        controllerReachable ? ControllerStatus.State.ACTIVE : ControllerStatus.State.HALTED,
                        controllerReachable ? null : "its log is old",
                        null)),
                List.of(new BrokerEntry(1, new Endpoint("127.0.0.1", 9092), null, status, null, false)),
                List.of(new TopicEntry("events", TOPIC_ID, false, List.of(partitions), null)),
                List.of());
        return ClusterStatus.joinDescriptions(
                cluster,
                broker == null ? Map.of() : Map.of(1, broker),
                broker == null && status == Status.ACTIVE ? Map.of(1, "SSL handshake failed") : Map.of());
    }
}
