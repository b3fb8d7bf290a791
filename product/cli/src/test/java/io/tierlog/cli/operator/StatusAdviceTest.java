package io.tierlog.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.broker.control.ControllerStatus;
import io.tierlog.common.Endpoint;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.ClusterDescription.BrokerEntry;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.server.operator.ClusterDescription.TopicEntry;
import io.tierlog.server.status.ClusterStatus;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** {@code status} does not allow the erasure of a directory that the cluster needs. */
class StatusAdviceTest {
    private static final String ERASURE_ADVICE = "an empty data directory is allowed";

    @Test
    void allowsNoEmptyBrokerDirectoryWhileAPartitionIsReadOnly() {
        BrokerEntry removedReplica = new BrokerEntry(
                3, new Endpoint("127.0.0.1", 9094), null, BrokerRegistration.Status.FENCED, null, false);
        PartitionEntry readOnlyPartition = new PartitionEntry(
                0,
                1,
                1,
                List.of(1, 2, 4),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                2,
                true,
                0,
                0,
                0,
                List.of(),
                List.of(),
                null,
                0);

        List<String> actions = listActions(
                true,
                List.of(),
                List.of(removedReplica),
                List.of(new TopicEntry("events", new UUID(1, 1), false, List.of(readOnlyPartition), null)));

        assertThat(actions).noneMatch(action -> action.contains(ERASURE_ADVICE));
    }

    @Test
    void allowsNoEmptyControllerDirectoryWithoutAQuorum() {
        List<ControllerStatus> controllers = List.of(
                new ControllerStatus(new Endpoint("127.0.0.1", 9242), ControllerStatus.State.UNREACHABLE, null, null),
                new ControllerStatus(new Endpoint("127.0.0.1", 9245), ControllerStatus.State.UNREACHABLE, null, null),
                new ControllerStatus(
                        new Endpoint("127.0.0.1", 9248), ControllerStatus.State.WAITING, null, "it has no leader"));

        List<String> actions = listActions(false, controllers, List.of(), List.of());

        assertThat(actions).noneMatch(action -> action.contains(ERASURE_ADVICE));
    }

    @Test
    void allowsAnEmptyControllerDirectoryWhileTheOthersHaveAQuorum() {
        List<ControllerStatus> controllers = List.of(
                new ControllerStatus(new Endpoint("127.0.0.1", 9242), ControllerStatus.State.UNREACHABLE, null, null),
                new ControllerStatus(new Endpoint("127.0.0.1", 9245), ControllerStatus.State.STANDBY, null, null),
                new ControllerStatus(new Endpoint("127.0.0.1", 9248), ControllerStatus.State.ACTIVE, null, null));

        assertThat(listActions(true, controllers, List.of(), List.of()))
                .singleElement()
                .asString()
                .contains(ERASURE_ADVICE);
    }

    @Test
    void allowsNoEmptyDirectoryForABrokerThatHasNotStartedSinceARestore() {
        var broker =
                new BrokerEntry(3, new Endpoint("127.0.0.1", 9094), null, BrokerRegistration.Status.FENCED, null, true);

        assertThat(listActions(true, List.of(), List.of(broker), List.of()))
                .singleElement()
                .asString()
                .contains("Do not erase", "restore");
    }

    private static List<String> listActions(
            boolean hasQuorum, List<ControllerStatus> controllers, List<BrokerEntry> brokers, List<TopicEntry> topics) {
        ClusterDescription cluster =
                new ClusterDescription(new UUID(2, 2), 0, 0, 0, 1, hasQuorum, controllers, brokers, topics, List.of());
        return ClusterStatus.joinDescriptions(cluster, Map.of(), Map.of()).problems().stream()
                .map(ClusterStatus.Problem::action)
                .toList();
    }
}
