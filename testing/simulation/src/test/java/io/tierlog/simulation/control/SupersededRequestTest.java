package io.tierlog.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.access.AclEntry;
import io.tierlog.metadata.access.AclFilter;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** Requests that reach the controller some seconds after their arrival at a broker. */
class SupersededRequestTest {
    private static final Duration DELAY = Duration.ofSeconds(3);

    private final ControlPlane cluster = new ControlPlane(1, 3, 3);
    private final PartitionId partitionId = cluster.createPartition("events");

    @Test
    void refusesAChangeAfterAnotherConnectionHasRepeatedAndReversedIt() {
        ChangeOrigin delayed = createOrigin(1);
        cluster.simulation.runFor(DELAY);
        assertThat(changeRetention(createOrigin(2), 1000)).isEqualTo(Errors.NONE);
        assertThat(changeRetention(createOrigin(2), 600_000)).isEqualTo(Errors.NONE);

        assertThat(changeRetention(delayed, 1000)).isEqualTo(Errors.NOT_CONTROLLER);
        assertThat(sendRequest(new ControllerRequest.ReassignPartition(partitionId, List.of(1, 2)).withOrigin(delayed)))
                .isEqualTo(Errors.NOT_CONTROLLER);

        assertThat(cluster.getImage().getTopic("events").config().retentionMs()).isEqualTo(600_000);
        assertThat(changeRetention(createOrigin(1), 1000)).isEqualTo(Errors.NONE);
    }

    @Test
    void refusesAChangeThatPrecedesTheChangesOfAnEarlierLeadership() {
        ChangeOrigin delayed = createOrigin(1);
        cluster.simulation.runFor(DELAY);
        assertThat(changeRetention(createOrigin(2), 600_000)).isEqualTo(Errors.NONE);
        restartControllers();

        assertThat(changeRetention(delayed, 1000)).isEqualTo(Errors.NOT_CONTROLLER);
    }

    @Test
    void refusesAGrantAfterARevocationThatFoundNothing() {
        ChangeOrigin delayed = createOrigin(1);
        AclEntry acl = createGrant("events", "User:a");
        cluster.simulation.runFor(DELAY);
        cluster.sendRequest(new ControllerRequest.AlterAcls(List.of(), List.of()).withOrigin(createOrigin(2)));

        assertThat(sendRequest(new ControllerRequest.AlterAcls(List.of(acl), List.of()).withOrigin(delayed)))
                .isEqualTo(Errors.NOT_CONTROLLER);
    }

    @Test
    void refusesAGrantAfterARevocationThatFoundNothingInAnEarlierLeadership() {
        ChangeOrigin delayed = createOrigin(1);
        cluster.simulation.runFor(DELAY);
        cluster.sendRequest(createRemoval(List.of(), "events").withOrigin(createOrigin(2)));
        restartControllers();

        assertThat(addGrant(delayed, "events")).isEqualTo(Errors.NOT_CONTROLLER);
        assertThat(addGrant(createOrigin(1), "events")).isEqualTo(Errors.NONE);
    }

    @Test
    void refusesAGrantAfterARevocationAndADelayedRemovalOfItsOwnConnection() {
        ChangeOrigin delayed = createOrigin(1);
        cluster.simulation.runFor(DELAY);
        assertThat(alterAcls(createOrigin(2), List.of(), List.of())).isEqualTo(Errors.NONE);
        assertThat(alterAcls(delayed, List.of(), List.of())).isIn(Errors.NONE, Errors.NOT_CONTROLLER);

        Errors error = alterAcls(delayed, List.of(createGrant("events", "User:a")), List.of());

        assertThat(error).isEqualTo(Errors.NOT_CONTROLLER);
    }

    @Test
    void acceptsAGrantAfterTheRemovalOfAnUnrelatedAcl() {
        List<AclEntry> unrelatedAcls = List.of(createGrant("other", "User:b"));
        assertThat(alterAcls(createOrigin(2), unrelatedAcls, List.of())).isEqualTo(Errors.NONE);
        ChangeOrigin delayed = createOrigin(1);
        cluster.simulation.runFor(DELAY);
        assertThat(sendRequest(createRemoval(unrelatedAcls, "other").withOrigin(createOrigin(2))))
                .isEqualTo(Errors.NONE);

        Errors error = alterAcls(delayed, List.of(createGrant("events", "User:a")), List.of());

        assertThat(error).isEqualTo(Errors.NONE);
    }

    @Test
    void refusesOnlyTheGrantsThatTheFilterOfAnotherConnectionMatches() {
        ChangeOrigin delayed = createOrigin(1);
        cluster.simulation.runFor(DELAY);
        cluster.sendRequest(createRemoval(List.of(), "events").withOrigin(createOrigin(2)));
        cluster.sendRequest(createRemoval(List.of(), "events").withOrigin(delayed));
        cluster.sendRequest(createRemoval(List.of(), "other").withOrigin(delayed));

        assertThat(addGrant(delayed, "events")).isEqualTo(Errors.NOT_CONTROLLER);
        assertThat(addGrant(delayed, "*")).isEqualTo(Errors.NOT_CONTROLLER);
        assertThat(addGrant(delayed, "other")).isEqualTo(Errors.NONE);
        assertThat(addGrant(createOrigin(1), "events")).isEqualTo(Errors.NONE);
    }

    @Test
    void refusesAGrantAfterTheEvictionOfTheFilterThatMatchesIt() {
        ChangeOrigin delayed = createOrigin(1);
        cluster.simulation.runFor(DELAY);
        cluster.sendRequest(createRemoval(List.of(), "events").withOrigin(createOrigin(2)));
        for (int batchIndex = 0; batchIndex < 101; batchIndex++) {
            cluster.simulation.await(CompletableFuture.allOf(IntStream.range(0, 100)
                            .mapToObj(_ -> cluster.brokers
                                    .get(1)
                                    .client
                                    .sendRequest(
                                            createRemoval(List.of(), "other").withOrigin(delayed)))
                            .toArray(CompletableFuture[]::new))
                    .thenApply(_ -> true));
        }

        assertThat(addGrant(delayed, "events")).isEqualTo(Errors.NOT_CONTROLLER);
        assertThat(addGrant(createOrigin(1), "events")).isEqualTo(Errors.NONE);
    }

    @Test
    void rejectsADelayedGrantWithTheValuesOfAFilterAsInvalid() {
        ChangeOrigin delayed = createOrigin(1);
        cluster.simulation.runFor(DELAY);
        cluster.sendRequest(createRemoval(List.of(), "events").withOrigin(createOrigin(2)));
        AclEntry acl = new AclEntry(
                ResourceType.ANY, PatternType.MATCH, "events", "User:a", "*", AclOperation.ANY, AclPermissionType.ANY);

        assertThat(alterAcls(delayed, List.of(acl), List.of())).isEqualTo(Errors.INVALID_REQUEST);
    }

    @Test
    void refusesAReassignmentAfterARejectedCancellation() {
        ChangeOrigin delayed = createOrigin(1);
        cluster.simulation.runFor(DELAY);
        assertThat(sendRequest(new ControllerRequest.ReassignPartition(partitionId, null).withOrigin(createOrigin(2))))
                .isEqualTo(Errors.NO_REASSIGNMENT_IN_PROGRESS);

        assertThat(sendRequest(new ControllerRequest.ReassignPartition(partitionId, List.of(1, 2)).withOrigin(delayed)))
                .isEqualTo(Errors.NOT_CONTROLLER);
    }

    @Test
    void acceptsAChangeAfterThoseOfItsOwnConnectionAndOfOtherTopics() {
        ChangeOrigin delayed = createOrigin(1);
        cluster.simulation.runFor(DELAY);
        cluster.sendRequest(ControlPlane.buildCreation("other").withOrigin(createOrigin(2)));

        assertThat(changeRetention(delayed, 1000)).isEqualTo(Errors.NONE);
        assertThat(changeRetention(delayed, 2000)).isEqualTo(Errors.NONE);
    }

    /** Cluster time stands still during the outage, so it dates both requests alike. */
    @Test
    void keepsADenyAfterARemovalThatWaitedThroughAnOutageOfTheControllers() {
        AclEntry deny = new AclEntry(
                ResourceType.TOPIC,
                PatternType.LITERAL,
                "events",
                "User:a",
                "*",
                AclOperation.READ,
                AclPermissionType.DENY);
        ChangeOrigin removal = createOrigin(1);
        cluster.controllerNodes.forEach(SimulatedNode::crash);
        cluster.simulation.runFor(DELAY);
        ChangeOrigin creation = createOrigin(2);
        cluster.controllerNodes.forEach(cluster::startController);

        assertThat(alterAcls(creation, List.of(deny), List.of())).isEqualTo(Errors.NONE);
        assertThat(cluster.getImage().clusterTimeMs() - removal.arrival().clusterTimeMs())
                .isLessThanOrEqualTo(1000);

        assertThat(sendRequest(createRemoval(List.of(deny), "events").withOrigin(removal)))
                .isEqualTo(Errors.NOT_CONTROLLER);
        assertThat(cluster.getImage().accessControl().acls()).contains(deny);
    }

    @Test
    void acceptsAChangeThatWaitedForTheQuorum() {
        ChangeOrigin delayed = createOrigin(1);
        restartControllers();

        assertThat(changeRetention(delayed, 1000)).isEqualTo(Errors.NONE);
    }

    /** A controller that resumes after a pause commits a long step of the cluster time, and then starts a new leadership. */
    @Test
    void acceptsAChangeAfterAnEarlierLeadershipThatOnlyAdvancedTheTime() {
        ChangeOrigin delayed = createOrigin(1);
        cluster.simulation.runFor(DELAY);
        cluster.controllerNodes.forEach(SimulatedNode::pause);
        cluster.simulation.runFor(Duration.ofSeconds(7));
        cluster.controllerNodes.forEach(SimulatedNode::resume);
        cluster.simulation.runFor(DELAY);
        long term = cluster.getImage().position().term();
        for (SimulatedNode node : cluster.controllerNodes) {
            cluster.simulation.getNetwork().isolate(node);
            node.pause();
            cluster.simulation.runFor(DELAY);
            cluster.simulation.getNetwork().healAll();
            node.resume();
            cluster.simulation.runFor(DELAY);
        }
        assertThat(cluster.getImage().position().term()).isGreaterThan(term);

        assertThat(changeRetention(delayed, 1000)).isEqualTo(Errors.NONE);
    }

    private void restartControllers() {
        cluster.controllerNodes.forEach(SimulatedNode::crash);
        cluster.simulation.runFor(Duration.ofSeconds(20));
        cluster.controllerNodes.forEach(cluster::startController);
        cluster.simulation.runFor(DELAY);
        cluster.waitUntilBrokersAreActive();
    }

    private static AclEntry createGrant(String topicName, String principal) {
        return new AclEntry(
                ResourceType.TOPIC,
                PatternType.LITERAL,
                topicName,
                principal,
                "*",
                AclOperation.READ,
                AclPermissionType.ALLOW);
    }

    /** Returns a removal whose filter matches every binding that applies to {@code topicName}. */
    private static ControllerRequest.AlterAcls createRemoval(List<AclEntry> removedAcls, String topicName) {
        return new ControllerRequest.AlterAcls(
                List.of(),
                removedAcls,
                new AclFilter(
                        ResourceType.TOPIC,
                        PatternType.MATCH,
                        topicName,
                        null,
                        null,
                        AclOperation.ANY,
                        AclPermissionType.ANY));
    }

    private Errors addGrant(ChangeOrigin origin, String topicName) {
        return alterAcls(origin, List.of(createGrant(topicName, "User:a")), List.of());
    }

    private Errors alterAcls(ChangeOrigin origin, List<AclEntry> addedAcls, List<AclEntry> removedAcls) {
        return sendRequest(new ControllerRequest.AlterAcls(addedAcls, removedAcls).withOrigin(origin));
    }

    private ChangeOrigin createOrigin(long connectionId) {
        return new ChangeOrigin(
                new Requester("User:operator", "127.0.0.1"),
                new ChangeOrigin.Arrival(
                        connectionId,
                        cluster.getImage().clusterTimeMs(),
                        cluster.brokers.get(1).node.getEnvironment().clock().getMonotonicNanos()));
    }

    private Errors changeRetention(ChangeOrigin origin, long retentionMs) {
        var settings = new TreeMap<>(Map.of("retention.ms", Long.toString(retentionMs)));
        return sendRequest(
                new ControllerRequest.AlterTopicSettings(partitionId.topicId(), settings, List.of(), false, false)
                        .withOrigin(origin));
    }

    private Errors sendRequest(ControllerRequest<?> request) {
        return cluster.simulation.await(cluster.brokers
                .get(1)
                .client
                .sendRequest(request)
                .handle((_, failure) -> failure == null ? Errors.NONE : ((RequestException) failure).getError()));
    }
}
