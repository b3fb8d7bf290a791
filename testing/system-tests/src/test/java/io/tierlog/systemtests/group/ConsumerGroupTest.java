package io.tierlog.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.systemtests.group.PollingMember.History;
import io.tierlog.systemtests.group.PollingMember.Protocol;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListGroupsOptions;
import org.apache.kafka.clients.admin.MemberToRemove;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.GroupSubscribedToTopicException;
import org.apache.kafka.common.errors.InconsistentGroupProtocolException;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Groups of stock consumers, and their administration, on one healthy cluster. */
class ConsumerGroupTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1);

    private static TestClients clients;
    private static Admin admin;
    private final History history = new History();

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.start();
        admin = clients.getAdmin();
    }

    @AfterEach
    void checkHistory() {
        assertThat(history.violations).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void sharesPartitionsAndResumesFromCommits(Protocol protocol) throws Exception {
        String name = "sharing-" + protocol;
        clients.createTopic(new NewTopic(name, 4, (short) 3));
        TopicPartition partition = new TopicPartition(name, 3);
        try (var first = startMember(protocol, name)) {
            PollingMember.waitForBalance(4, first);
            try (var second = startMember(protocol, name)) {
                PollingMember.waitForBalance(4, first, second);
                assertThat(first.getRevocationCount()).isEqualTo(protocol == Protocol.EAGER ? 4 : 2);
                clients.produceValues(partition, List.of("a", "b"));
                Conditions.waitUntil(
                        "the records are committed",
                        () -> history.acknowledgedOffsets.getOrDefault(partition, 0L) == 2);
                assertThat(history.acknowledgedOffsets)
                        .allSatisfy((committed, offset) -> assertThat(offset)
                                .as("offset of %s", committed)
                                .isEqualTo(committed.equals(partition) ? 2 : 0));
                Conditions.waitUntil(
                        "the group is stable", () -> describeGroup(name).groupState() == GroupState.STABLE);
                assertThat(describeGroup(name).members().stream()
                                .map(member -> member.assignment().topicPartitions()))
                        .containsExactlyInAnyOrder(first.getAssignment(), second.getAssignment());
            }
            admin.createPartitions(Map.of(name, NewPartitions.increaseTo(6)))
                    .all()
                    .get();
            PollingMember.waitForBalance(6, first);
        }
        assertThat(fetchOffsets(name).get(partition).leaderEpoch())
                .contains(clients.describePartition(partition).leaderEpoch());

        history.values.clear();
        clients.produceValues(partition, List.of("c"));
        try (var _ = startMember(protocol == Protocol.UNIFORM ? Protocol.EAGER : Protocol.UNIFORM, name)) {
            Conditions.waitUntil("another protocol continues", () -> history.values.contains("c"));
        }
        assertThat(history.values).containsExactly("c");
    }

    @ParameterizedTest
    @EnumSource(names = {"EAGER", "UNIFORM"})
    void restartsStaticMemberWithoutRebalance(Protocol protocol) throws Exception {
        String name = "static-" + protocol;
        clients.createTopic(new NewTopic(name, 4, (short) 3));
        var first = startStaticMember(protocol, name, "first");
        PollingMember.waitForBalance(4, first);
        try (var second = startStaticMember(protocol, name, "second")) {
            PollingMember.waitForBalance(4, first, second);
            int revocationCount = second.getRevocationCount();
            Set<TopicPartition> assignment = first.getAssignment();
            first.close();
            try (var successor = startStaticMember(protocol, name, "first")) {
                PollingMember.waitForBalance(4, successor, second);
                assertThat(successor.getAssignment()).isEqualTo(assignment);
            }
            assertThat(second.getRevocationCount()).isEqualTo(revocationCount);

            admin.removeMembersFromConsumerGroup(
                            name, new RemoveMembersFromConsumerGroupOptions(List.of(new MemberToRemove("first"))))
                    .all()
                    .get();
            PollingMember.waitForBalance(4, second);
        }
    }

    @Test
    void followsTopicsThatMatchRegularExpression() throws Exception {
        clients.createTopic(new NewTopic("depot-1", 2, (short) 3));
        clients.createTopic(new NewTopic("depot-1-archive", 1, (short) 3));
        try (var member = new PollingMember(
                clients,
                Protocol.UNIFORM.createSettings("depots"),
                history,
                (consumer, listener) -> consumer.subscribe(new SubscriptionPattern("depot-\\d+"), listener))) {
            PollingMember.waitForBalance(2, member);
            clients.createTopic(new NewTopic("depot-2", 3, (short) 3));
            PollingMember.waitForBalance(5, member);
            admin.deleteTopics(List.of("depot-1")).all().get();
            PollingMember.waitForBalance(3, member);
            assertThat(member.getAssignment()).extracting(TopicPartition::topic).containsOnly("depot-2");
        }
        try (var consumer = clients.createConsumer(Protocol.UNIFORM.createSettings("depots"))) {
            consumer.subscribe(new SubscriptionPattern("depot-("));
            assertThatThrownBy(() -> consumer.poll(Conditions.TIMEOUT))
                    .isInstanceOf(InvalidRegularExpression.class)
                    .hasMessageContaining("missing closing )");
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"EAGER", "UNIFORM"})
    void protectsLiveGroupFromAdministratorsAndOtherProtocol(Protocol protocol) throws Exception {
        String name = "live-" + protocol;
        TopicPartition partition = new TopicPartition(name, 0);
        clients.createTopic(new NewTopic(name, 1, (short) 3));
        try (var member = startMember(protocol, name)) {
            PollingMember.waitForBalance(1, member);
            assertThat(admin.listGroups(new ListGroupsOptions().inGroupStates(Set.of(GroupState.STABLE)))
                            .all()
                            .get())
                    .filteredOn(listing -> listing.groupId().equals(name))
                    .extracting(listing -> listing.type().orElseThrow())
                    .containsExactly(protocol == Protocol.EAGER ? GroupType.CLASSIC : GroupType.CONSUMER);
            assertThat(admin.listGroups(new ListGroupsOptions().inGroupStates(Set.of(GroupState.EMPTY)))
                            .all()
                            .get())
                    .extracting(GroupListing::groupId)
                    .doesNotContain(name);
            assertThat(admin.describeClassicGroups(List.of(name))
                            .all()
                            .get()
                            .get(name)
                            .members())
                    .extracting(description -> description.assignment().topicPartitions())
                    .containsExactly(Set.of(partition));
            assertThatThrownBy(admin.deleteConsumerGroups(List.of(name)).all()::get)
                    .hasCauseInstanceOf(GroupNotEmptyException.class);
            assertThatThrownBy(admin.deleteConsumerGroupOffsets(name, Set.of(partition))
                            .all()::get)
                    .hasCauseInstanceOf(GroupSubscribedToTopicException.class);
            assertThatThrownBy(admin.alterConsumerGroupOffsets(name, Map.of(partition, new OffsetAndMetadata(5)))
                            .all()::get)
                    .hasCauseInstanceOf(UnknownMemberIdException.class);
            try (var other = clients.createConsumer(
                    (protocol == Protocol.EAGER ? Protocol.UNIFORM : Protocol.EAGER).createSettings(name))) {
                other.subscribe(List.of(name));
                assertThatThrownBy(() -> other.poll(Conditions.TIMEOUT))
                        .isInstanceOf(
                                protocol == Protocol.EAGER
                                        ? GroupIdNotFoundException.class
                                        : InconsistentGroupProtocolException.class);
            }
            assertThat(member.getRevocationCount()).isZero();
        }
    }

    @Test
    void altersAndDeletesOffsetsOfEmptyGroup() throws Exception {
        clients.createTopic(new NewTopic("billing", 2, (short) 3));
        TopicPartition first = new TopicPartition("billing", 0);
        TopicPartition second = new TopicPartition("billing", 1);
        Map<TopicPartition, OffsetAndMetadata> offsets =
                Map.of(first, new OffsetAndMetadata(7, Optional.of(3), "März"), second, new OffsetAndMetadata(9));
        admin.alterConsumerGroupOffsets("billing", offsets).all().get();
        assertThat(fetchOffsets("billing")).isEqualTo(offsets);
        assertThatThrownBy(admin.alterConsumerGroupOffsets(
                                "billing", Map.of(first, new OffsetAndMetadata(1, "x".repeat(4097))))
                        .all()::get)
                .hasCauseInstanceOf(OffsetMetadataTooLarge.class);

        admin.deleteConsumerGroupOffsets("billing", Set.of(second)).all().get();
        assertThat(fetchOffsets("billing")).isEqualTo(Map.of(first, offsets.get(first)));

        admin.deleteTopics(List.of("billing")).all().get();
        clients.createTopic(new NewTopic("billing", 2, (short) 3));
        Conditions.waitUntil(
                "the offsets of the deleted topic are gone",
                () -> fetchOffsets("billing").isEmpty());

        admin.deleteConsumerGroups(List.of("billing")).all().get();
        assertThatThrownBy(() -> describeGroup("billing")).hasCauseInstanceOf(GroupIdNotFoundException.class);
    }

    private PollingMember startMember(Protocol protocol, String name) {
        return new PollingMember(clients, protocol.createSettings(name), name, history);
    }

    private PollingMember startStaticMember(Protocol protocol, String name, String instanceId) {
        Map<String, Object> settings = protocol.createSettings(name);
        settings.put("group.instance.id", instanceId);
        return new PollingMember(clients, settings, name, history);
    }

    private static ConsumerGroupDescription describeGroup(String groupId) throws Exception {
        return admin.describeConsumerGroups(List.of(groupId)).all().get().get(groupId);
    }

    private static Map<TopicPartition, OffsetAndMetadata> fetchOffsets(String groupId) throws Exception {
        return admin.listConsumerGroupOffsets(groupId)
                .partitionsToOffsetAndMetadata()
                .get();
    }
}
