package io.tierlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.membership.RequestOrigin;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients make a coordinator retain stays within its budget, and does not disable other clients. */
class CoordinatorMemoryTest {
    private static final int MAX_STATE_BYTES = 2 << 20;

    private final FakeBroker broker = createBroker(MAX_STATE_BYTES);

    @Test
    void acceptsIdWithSurrogatePairAtPrefixLimit() {
        String id = "x".repeat(254) + Character.toString(0x1F600).repeat(300);
        assertThat(broker.await(joinClassicGroup("dispatch", "x" + id + id.substring(254), id))
                        .errorCode())
                .isZero();
        assertThat(broker.await(broker.coordinator.handleConsumerHeartbeat(
                                new RequestOrigin(id, "/host", (short) 0, _ -> true, Long.MAX_VALUE),
                                createJoin("billing").setMemberId("")))
                        .errorCode())
                .isZero();
        assertThat(broker.getFailureCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void limitsRetainedClientIds(boolean classic) {
        String clientId = Character.toString(0x4E2D).repeat(10_000);
        for (int index = 0; index < 2000; index++) {
            CompletableFuture<?> _ = classic
                    ? joinClassicGroup("dispatch", clientId, "instance-" + index)
                    : broker.coordinator.handleConsumerHeartbeat(
                            new RequestOrigin(clientId, "/host", (short) 1, _ -> true, Long.MAX_VALUE),
                            createJoin("dispatch").setMemberId(clientId.substring(0, 1000) + index));
        }
        broker.runFor(5000);
        var members = broker.await(broker.coordinator.describeGroup("dispatch")).members();
        assertThat(members.size()).isGreaterThan(100);
        assertThat(members.stream()
                        .mapToLong(member -> 2L
                                * (member.clientId().length()
                                        + member.memberId().length()))
                        .sum())
                .isLessThan(MAX_STATE_BYTES);
    }

    @Test
    void refusesMembersWhoseExtendedTopicExceedsBudget() {
        List<ConsumerGroupHeartbeatResponseData> joins = IntStream.range(0, 40)
                .mapToObj(index -> exchangeHeartbeat(broker, createJoin("group-" + index)))
                .toList();
        broker.setTopic(FakeBroker.TOPIC, 1000);
        List<ConsumerGroupHeartbeatResponseData> responses = IntStream.range(0, 40)
                .mapToObj(index -> exchangeHeartbeat(
                        broker,
                        createJoin("group-" + index)
                                .setMemberEpoch(joins.get(index).memberEpoch())))
                .toList();
        assertThat(responses
                        .getFirst()
                        .assignment()
                        .topicPartitions()
                        .getFirst()
                        .partitions())
                .hasSize(1000);
        assertThat(responses.stream().skip(11).map(response -> Errors.forCode(response.errorCode())))
                .containsOnly(Errors.GROUP_MAX_SIZE_REACHED);
        broker.failOver();
        assertThat(broker.await(broker.coordinator.describeGroup("group-0")).members())
                .hasSize(1);
        assertThat(broker.await(broker.coordinator.describeGroup("group-39")).members())
                .isEmpty();
    }

    /** The members may not describe the topics, so only the matching names take memory. */
    @Test
    void refusesMembersWhoseMatchesExceedBudget() {
        RequestOrigin origin = new RequestOrigin("client", "/host", (short) 1, _ -> false, Long.MAX_VALUE);
        List<ConsumerGroupHeartbeatRequestData> requests = IntStream.range(0, 40)
                .mapToObj(index -> createJoin("group-" + index).setSubscribedTopicRegex("depot.*"))
                .toList();
        requests.forEach(request ->
                request.setMemberEpoch(broker.await(broker.coordinator.handleConsumerHeartbeat(origin, request))
                        .memberEpoch()));
        IntStream.range(0, 1000).forEach(index -> broker.setTopic("depot-" + index, 1));
        for (int round = 0; round < 2; round++) {
            requests.forEach(request -> broker.coordinator.handleConsumerHeartbeat(origin, request));
            broker.runFor(2000);
        }
        assertThat(countGroupsWithMembers(broker)).isBetween(5L, 13L);
    }

    @Test
    void removesStoredMembersFarBeyondBudgetDuringLoad() {
        FakeBroker large = createBroker(100L * MAX_STATE_BYTES);
        large.setTopic(FakeBroker.TOPIC, 1000);
        large.await(large.commitOffset("group-59", 7));
        IntStream.range(0, 60).forEach(index -> exchangeHeartbeat(large, createJoin("group-" + index)));

        broker.loadLogOf(large);
        long groupCount = countGroupsWithMembers(broker);
        assertThat(groupCount).isBetween(11L, 22L);
        assertThat(broker.await(broker.fetchOffset("group-59"))).isEqualTo(7);
        large.loadLogOf(broker);
        assertThat(countGroupsWithMembers(large)).isEqualTo(groupCount);
    }

    @Test
    void commitsForExistingGroupWhenEmptyGroupsFillBudget() {
        broker.setTopic(FakeBroker.TOPIC, 1000);
        FakeProducer producer =
                new FakeProducer(broker, "writer").stageOffset("billing", 1).endTransaction(true);
        int groupCount = 0;
        while (exchangeHeartbeat(broker, createJoin("unused-" + groupCount).setSubscribedTopicNames(List.of()))
                        .errorCode()
                == 0) {
            exchangeHeartbeat(broker, createJoin("unused-" + groupCount++).setMemberEpoch(-1));
        }

        for (int index = 0; index < 1000; index += 64) {
            broker.await(producer.sendOffset("billing", index, 2));
        }
        producer.endTransaction(true);
        broker.runFor(100);
        assertThat(broker.await(broker.fetchOffset("billing"))).isEqualTo(2);
    }

    /** Flink's sink takes a new id for each transaction. */
    @Test
    void expiresOldestSingleUseIdsBeforeTheyFillBudget() {
        FakeProducer regular = createReusedProducer("regular");
        FakeProducer open = new FakeProducer(broker, "open").stageOffset("audit", 9);
        for (int index = 0; index < 3000; index++) {
            new FakeProducer(broker, "sink-" + index).stageOffset("sink", index).endTransaction(true);
        }

        assertThat(broker.getUsageRatio()).isLessThan(0.5);
        broker.await(broker.commitOffset("new-group", 1));
        open.endTransaction(true);
        regular.stageOffset("billing", 3).endTransaction(true);
        broker.failOver();
        TransactionService transactions = broker.coordinator.getTransactions();
        broker.await(transactions.describeTransaction("sink-2700"));
        assertThat(broker.awaitRefusal(transactions.describeTransaction("sink-0")))
                .isEqualTo(Errors.TRANSACTIONAL_ID_NOT_FOUND);
    }

    /** A Flink job repeats the commits of its checkpoint. It skips one that is fenced, and fails at an unknown id. */
    @Test
    void fencesTheRepeatedCommitOfAnIdThatHasExpiredEarly() {
        FakeProducer stopped = new FakeProducer(broker, "stopped").stageOffset("sink", 1);
        broker.await(stopped.sendEnd(true));
        for (int index = 0; index < 3000; index++) {
            new FakeProducer(broker, "sink-" + index).stageOffset("sink", index).endTransaction(true);
        }

        assertThat(broker.awaitRefusal(stopped.sendEnd(true))).isEqualTo(Errors.PRODUCER_FENCED);
    }

    @Test
    void leavesCapacityForNewGroupsWhenReusedIdsReachTheirLimit() {
        int idCount = 0;
        FakeProducer first = createReusedProducer("first");
        while (broker.await(
                FakeProducer.sendInit(broker, "writer-" + idCount).handle((_, failure) -> failure == null))) {
            createReusedProducer("writer-" + idCount++);
        }
        broker.await(broker.commitOffset("new-group", 1));
        first.stageOffset("billing", 3).endTransaction(true);

        broker.advanceClusterTime(Duration.ofHours(1));
        createReusedProducer("last");
        first.stageOffset("billing", 4).endTransaction(true);
    }

    private FakeProducer createReusedProducer(String transactionalId) {
        return new FakeProducer(broker, transactionalId)
                .stageOffset("billing", 1)
                .endTransaction(true)
                .stageOffset("billing", 2)
                .endTransaction(true);
    }

    private static FakeBroker createBroker(long maxStateBytes) {
        return new FakeBroker(1, CoordinatorConfig.createDefault(Duration.ofDays(400), maxStateBytes));
    }

    private static long countGroupsWithMembers(FakeBroker target) {
        return target.await(target.coordinator.listGroups()).stream()
                .filter(group -> !group.groupState().equals("Empty"))
                .count();
    }

    private static ConsumerGroupHeartbeatRequestData createJoin(String groupId) {
        return new ConsumerGroupHeartbeatRequestData()
                .setGroupId(groupId)
                .setMemberId("member")
                .setRebalanceTimeoutMs(300_000)
                .setSubscribedTopicNames(List.of(FakeBroker.TOPIC));
    }

    private static ConsumerGroupHeartbeatResponseData exchangeHeartbeat(
            FakeBroker target, ConsumerGroupHeartbeatRequestData request) {
        return target.await(target.coordinator
                .handleConsumerHeartbeat(
                        new RequestOrigin("client", "/host", (short) 1, _ -> true, Long.MAX_VALUE), request)
                .exceptionally(failure -> new ConsumerGroupHeartbeatResponseData()
                        .setErrorCode(((RequestException) failure).getError().code())));
    }

    private CompletableFuture<JoinGroupResponseData> joinClassicGroup(
            String groupId, String clientId, String instanceId) {
        var request = new JoinGroupRequestData()
                .setGroupId(groupId)
                .setGroupInstanceId(instanceId)
                .setProtocolType("consumer")
                .setSessionTimeoutMs(60_000);
        request.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("range"));
        return broker.coordinator.joinGroup(
                new RequestOrigin(clientId, "/host", (short) 9, _ -> true, Long.MAX_VALUE), request);
    }
}
