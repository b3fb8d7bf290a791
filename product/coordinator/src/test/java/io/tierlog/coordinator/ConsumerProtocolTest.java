package io.tierlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.common.TopicIds;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.coordinator.membership.RequestOrigin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConsumerProtocolTest {
    private static final String GROUP_ID = "dispatch";
    private static final RequestOrigin ORIGIN =
            new RequestOrigin("client", "/host", (short) 1, _ -> true, Long.MAX_VALUE);
    private static final int REBALANCE_TIMEOUT_MS = 20_000;

    private FakeBroker broker = new FakeBroker();
    private int memberCount;
    private int rebalanceTimeoutMs = REBALANCE_TIMEOUT_MS;

    @Test
    void movesPartitionOnlyAfterItsRevocation() {
        Member first = new Member(null);
        assertThat(first.exchangeHeartbeat().owned).hasSize(6);
        Member second = new Member(null);
        assertThat(second.exchangeHeartbeat().owned).isEmpty();
        assertThat(first.exchangeHeartbeat().owned).hasSize(3);

        broker.failOver();
        assertThat(second.exchangeHeartbeat().owned).isEmpty();
        first.exchangeHeartbeat();
        assertThat(second.exchangeHeartbeat().owned).hasSize(3).doesNotContainAnyElementsOf(first.owned);
        assertThat(describeGroup().groupState()).isEqualTo("Stable");
    }

    @Test
    void removesAMemberWhoseDepartureIsLost() {
        Member remaining = new Member(null);
        Member departing = new Member(null);
        reconcileMembers(List.of(remaining, departing));
        broker.uploadLog();
        departing.leaveGroup();

        broker.recoverFromBucket();
        for (int second = 0; second < 3; second++) {
            remaining.exchangeHeartbeat();
            broker.runFor(1000);
        }

        assertThat(remaining.exchangeHeartbeat().owned).hasSize(6);
    }

    /** The preferred leader takes over soon after a recovery, and the first appends may precede the minimum ISR. */
    @ParameterizedTest
    @EnumSource(names = {"NONE", "REFUSED", "TIMED_OUT"})
    void removesAMemberWhoseDepartureIsLostAfterAFurtherLoad(FakeBroker.AppendFault firstAppendFault) {
        Member remaining = new Member(null);
        Member departing = new Member(null);
        reconcileMembers(List.of(remaining, departing));
        broker.uploadLog();
        departing.leaveGroup();

        broker.nextAppendFault = firstAppendFault;
        broker.recoverFromBucket();
        broker.runFor(100);
        broker.waitUntilLoaded();
        remaining.exchangeHeartbeat();
        broker.failOver();
        for (int second = 0; second < 3; second++) {
            remaining.exchangeHeartbeat();
            broker.runFor(1000);
        }

        assertThat(remaining.exchangeHeartbeat().owned).hasSize(6);
    }

    /** The stock consumer acknowledges one assignment after it has received the next, and then starts to use that one. */
    @Test
    void keepsPartitionThatMemberHasReceivedButNotYetReported() {
        Member slow = new Member(null);
        Member departing = new Member(null);
        reconcileMembers(List.of(slow, departing));
        departing.leaveGroup();
        List<PartitionId> earlierPartitions = slow.owned;
        List<PartitionId> laterPartitions = slow.exchangeHeartbeat().owned;
        Member joiner = new Member(null).exchangeHeartbeat();

        slow.owned = earlierPartitions;
        broker.await(slow.sendHeartbeat(slow.createRequest()));
        assertThat(joiner.exchangeHeartbeat().owned).isEmpty();

        slow.owned = laterPartitions;
        broker.await(slow.sendHeartbeat(slow.createRequest()));
        broker.runFor(10_000);
        broker.await(slow.sendHeartbeat(slow.createRequest().setTopicPartitions(null)));
        assertThat(joiner.exchangeHeartbeat().owned).isEmpty();

        reconcileMembers(List.of(slow, joiner));
        assertThat(joiner.owned).hasSize(3);
    }

    /** The member has received its new partitions, and its callback delays the report for most of the rebalance timeout. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsPartitionDuringSlowCallback(boolean repeatsReportAfterFailover) {
        Member slow = new Member(null);
        Member departing = new Member(null);
        reconcileMembers(List.of(slow, departing));
        departing.leaveGroup();
        List<PartitionId> earlierPartitions = slow.owned;
        List<PartitionId> laterPartitions = slow.exchangeHeartbeat().owned;
        Member joiner = new Member(null).exchangeHeartbeat();

        slow.owned = earlierPartitions;
        broker.await(slow.sendHeartbeat(slow.createRequest()));
        for (int second = 0; second < 15; second++) {
            broker.runFor(1000);
            slow.reportsPartitions = repeatsReportAfterFailover;
            if (repeatsReportAfterFailover) {
                broker.failOver();
            }
            broker.await(slow.sendHeartbeat(slow.createRequest()));
            assertThat(joiner.exchangeHeartbeat().owned).isEmpty();
        }

        slow.owned = laterPartitions;
        slow.reportsPartitions = true;
        reconcileMembers(List.of(slow, joiner));
        assertThat(joiner.owned).hasSize(3).doesNotContainAnyElementsOf(slow.owned);
    }

    @Test
    void removesMemberThatNeverConfirmsPartitionsThatItLoses() {
        Member silent = new Member(null).exchangeHeartbeat();
        Member waiting = new Member(null).exchangeHeartbeat();
        broker.await(silent.sendHeartbeat(silent.createRequest().setTopicPartitions(List.of())));
        broker.runFor(REBALANCE_TIMEOUT_MS - 1000);
        broker.await(silent.sendHeartbeat(silent.createRequest().setTopicPartitions(null)));
        assertThat(waiting.exchangeHeartbeat().owned).isEmpty();
        broker.runFor(1000);
        assertThat(waiting.exchangeHeartbeat().owned).hasSize(6);
    }

    @Test
    void needsNoConfirmationForPartitionsOfDeletedTopic() {
        Member member = new Member(null);
        reconcileMembers(List.of(member));
        broker.setTopic("depot-1", 3);
        broker.await(member.sendHeartbeat(member.createRequest()));
        broker.deleteTopic("depot-1");
        member.reportsPartitions = true;
        reconcileMembers(List.of(member));
        assertThat(describeGroup().groupState()).isEqualTo("Stable");
    }

    /** Each expression is close to the limit, and has a long chain of transitions that consume no character. */
    @ParameterizedTest
    @ValueSource(strings = {"((a?){100}){3}", "(?:(?:a?){100}){6}", "(a{0,600})?", "(?:(?:^){100}){12}a"})
    void matchesDeepestAcceptedExpressionOnHalfOfDefaultStack(String regex) throws Exception {
        broker.setTopic("a", 1);
        Member member = new Member(null);
        FutureTask<ConsumerGroupHeartbeatResponseData> heartbeat = new FutureTask<>(
                () -> broker.await(member.sendHeartbeat(member.createRequest().setSubscribedTopicRegex(regex))));
        Thread.ofPlatform().stackSize(512 << 10).start(heartbeat);
        assertThat(heartbeat.get().assignment().topicPartitions()).hasSize(2);
    }

    @Test
    void matchesManyTopicsInBackgroundAndKeepsAssignmentMeanwhile() {
        IntStream.range(0, 3000).forEach(index -> broker.setTopic("other-" + index, 1));
        broker.setTopic("depot-1", 3);
        Member member = new Member(null).exchangeHeartbeat();
        assertThat(member.owned).isEmpty();
        reconcileMembers(List.of(member));
        assertThat(member.owned).hasSize(9);

        broker.failOver();
        assertThat(member.exchangeHeartbeat().owned).hasSize(9);
        broker.setTopic("depot-2", 3);
        assertThat(member.exchangeHeartbeat().owned).hasSize(9);
        reconcileMembers(List.of(member));
        assertThat(member.owned).hasSize(12);
    }

    /** The parameter is the memory for groups of a broker with 1 GiB and with 4 GiB. */
    @ParameterizedTest
    @ValueSource(longs = {48 << 20, 192 << 20})
    void limitsMembersOfGroupAcrossFailover(long maxStateBytes) {
        FakeBroker large = new FakeBroker(1, CoordinatorConfig.createDefault(Duration.ofDays(400), maxStateBytes));
        List<CompletableFuture<ConsumerGroupHeartbeatResponseData>> joins = Stream.generate(
                        () -> large.coordinator.handleConsumerHeartbeat(ORIGIN, new Member(null).createRequest()))
                .limit(5001)
                .toList();

        assertThat(joins.subList(0, 5000)).allMatch(join -> large.await(join).errorCode() == 0);
        assertThat(large.awaitRefusal(joins.getLast())).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
        large.failOver();
        assertThat(large.await(large.coordinator.describeConsumerGroup(GROUP_ID))
                        .members())
                .hasSize(5000);
        assertThat(large.awaitRefusal(
                        large.coordinator.handleConsumerHeartbeat(ORIGIN, new Member(null).createRequest())))
                .isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    }

    @Test
    void limitsDistinctExpressionsOfGroup() {
        for (int index = 0; index < 16; index++) {
            Member member = new Member(null);
            broker.await(member.sendHeartbeat(member.createRequest().setSubscribedTopicRegex("a" + index)));
        }
        Member member = new Member(null);
        assertThat(broker.awaitRefusal(
                        member.sendHeartbeat(member.createRequest().setSubscribedTopicRegex("b"))))
                .isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
        broker.await(member.sendHeartbeat(member.createRequest().setSubscribedTopicRegex("a0")));
    }

    @Test
    void freesPartitionWhoseAssignmentMemberNeverReceived() {
        Member unaware = new Member(null);
        Member departing = new Member(null);
        reconcileMembers(List.of(unaware, departing));
        departing.leaveGroup();
        broker.await(unaware.sendHeartbeat(unaware.createRequest()));
        unaware.reportsPartitions = true;
        Member joiner = new Member(null);
        reconcileMembers(List.of(joiner, unaware));
        assertThat(joiner.owned).hasSize(3).doesNotContainAnyElementsOf(unaware.owned);
    }

    @Test
    void acceptsOlderEpochOnlyForPartitionsThatMemberKept() {
        Member first = new Member(null).exchangeHeartbeat();
        int firstEpoch = first.epoch;
        Member second = new Member(null);
        reconcileMembers(List.of(first, second));
        int keptIndex = first.owned.getFirst().index();
        int lostIndex = second.owned.getFirst().index();
        broker.await(broker.commitOffset(GROUP_ID, first.memberId, firstEpoch, keptIndex, 1));
        assertThat(broker.awaitRefusal(broker.commitOffset(GROUP_ID, first.memberId, firstEpoch, lostIndex, 1)))
                .isEqualTo(Errors.STALE_MEMBER_EPOCH);

        second.leaveGroup();
        assertThat(first.exchangeHeartbeat().owned).hasSize(6);
        assertThat(broker.awaitRefusal(broker.commitOffset(GROUP_ID, first.memberId, firstEpoch, lostIndex, 1)))
                .isEqualTo(Errors.STALE_MEMBER_EPOCH);
        assertThat(broker.awaitRefusal(broker.commitOffset(GROUP_ID, second.memberId, 2, lostIndex, 1)))
                .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    @Test
    void refusesCommitOfPartitionThatAnotherMemberOwns() {
        Member first = new Member(null).exchangeHeartbeat();
        Member second = new Member(null);
        reconcileMembers(List.of(first, second));
        boolean firstOwns = first.owned.getFirst().index() == 0;
        Member owner = firstOwns ? first : second;
        Member other = firstOwns ? second : first;
        broker.await(broker.commitOffset(GROUP_ID, owner.memberId, owner.epoch, 0, 50));

        var response = broker.await(broker.commitOffset(GROUP_ID, other.memberId, other.epoch, 0, 10));
        assertThat(broker.await(broker.fetchOffset(GROUP_ID))).isEqualTo(50);
        assertThat(response.topics().getFirst().partitions().getFirst().errorCode())
                .isEqualTo(Errors.STALE_MEMBER_EPOCH.code());

        owner.leaveGroup();
        broker.await(broker.commitOffset(GROUP_ID, other.memberId, other.epoch, 0, 60));
        assertThat(broker.await(broker.fetchOffset(GROUP_ID))).isEqualTo(60);
    }

    /** The Java consumer commits by topic name before it revokes, and repeats that after {@code STALE_MEMBER_EPOCH}. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesPositionInDeletedTopicForItsSuccessor(boolean hasOtherOwner) {
        Member member = new Member(null);
        reconcileMembers(List.of(member));
        broker.deleteTopic(FakeBroker.TOPIC);
        broker.setTopic(FakeBroker.TOPIC, 6);
        int partitionIndex = 0;
        Member other = new Member(null);
        if (hasOtherOwner) {
            partitionIndex = other.exchangeHeartbeat().owned.getFirst().index();
        }

        var response = broker.await(broker.commitOffset(GROUP_ID, member.memberId, member.epoch, partitionIndex, 50));

        assertThat(response.topics().getFirst().partitions().getFirst().errorCode())
                .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        assertThat(broker.await(broker.fetchOffset(GROUP_ID))).isEqualTo(-1);

        reconcileMembers(hasOtherOwner ? List.of(member, other) : List.of(member));
        int ownedIndex = member.owned.getFirst().index();
        response = broker.await(broker.commitOffset(GROUP_ID, member.memberId, member.epoch, ownedIndex, 1));
        assertThat(response.topics().getFirst().partitions().getFirst().errorCode())
                .isEqualTo(Errors.NONE.code());
    }

    @Test
    void givesReturningStaticMemberNoTopicOutsideItsNewSubscription() {
        IntStream.range(0, 3000).forEach(index -> broker.setTopic("other-" + index, 1));
        UUID depotId = broker.setTopic("depot-1", 3);
        Member original = new Member("instance");
        reconcileMembers(List.of(original));
        original.leaveGroup();

        Member successor = new Member("instance");
        var response =
                broker.await(successor.sendHeartbeat(successor.createRequest().setSubscribedTopicNames(List.of())));
        assertThat(response.assignment().topicPartitions())
                .noneMatch(topic -> topic.partitions().size() == 6);
        successor.epoch = response.memberEpoch();
        reconcileMembers(List.of(successor));
        assertThat(successor.owned)
                .hasSize(3)
                .allMatch(partitionId -> partitionId.topicId().equals(depotId));
    }

    @Test
    void removesMemberThatDoesNotRevokeInTime() {
        Member stalledMember = new Member(null).exchangeHeartbeat();
        Member waiting = new Member(null).exchangeHeartbeat();
        broker.await(stalledMember.sendHeartbeat(stalledMember.createRequest()));
        broker.runFor(REBALANCE_TIMEOUT_MS);
        assertThat(waiting.exchangeHeartbeat().owned).hasSize(6);
        assertThat(broker.awaitRefusal(stalledMember.sendHeartbeat(stalledMember.createRequest())))
                .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    @Test
    void keepsPartitionsOfStaticMemberUntilItsSessionExpires() {
        Member original = new Member("instance");
        Member other = new Member(null);
        reconcileMembers(List.of(original, other));
        Member successor = new Member("instance");
        assertThat(broker.awaitRefusal(successor.sendHeartbeat(successor.createRequest())))
                .isEqualTo(Errors.UNRELEASED_INSTANCE_ID);

        original.leaveGroup();
        broker.failOver();
        assertThat(successor.exchangeHeartbeat().owned).isEqualTo(original.owned);
        assertThat(successor.epoch).isEqualTo(other.epoch);
        assertThat(broker.awaitRefusal(original.sendHeartbeat(original.createRequest())))
                .isEqualTo(Errors.FENCED_INSTANCE_ID);

        successor.leaveGroup();
        broker.runFor(40_000);
        assertThat(other.exchangeHeartbeat().owned).hasSize(3);
        broker.runFor(5_000);
        assertThat(other.exchangeHeartbeat().owned).hasSize(6);
    }

    @Test
    void expiresDeadMemberDespiteFrequentFailovers() {
        broker = new FakeBroker(1, FakeBroker.createCoordinatorConfig());
        Member dead = new Member(null);
        Member live = new Member(null);
        reconcileMembers(List.of(dead, live));
        for (int failoverCount = 0; failoverCount < 4; failoverCount++) {
            reconcileMembers(List.of(live));
            broker.uploadLog();
            broker.failOver();
        }
        assertThat(live.exchangeHeartbeat().owned).hasSize(3);
        reconcileMembers(List.of(live));
        assertThat(live.owned).hasSize(6);
    }

    /** The second member fails long before the first one expires, or so late that it has missed no heartbeat then. */
    @ParameterizedTest
    @ValueSource(ints = {30, 44})
    void passesNoPartitionFromOneDeadMemberToAnother(int secondFailureSeconds) {
        rebalanceTimeoutMs = 300_000;
        Member first = new Member(null);
        Member second = new Member(null);
        Member live = new Member(null);
        reconcileMembers(List.of(live, second, first));

        exchangeHeartbeats(secondFailureSeconds, List.of(live, second));
        exchangeHeartbeats(57 - secondFailureSeconds, List.of(live));

        assertThat(live.owned).containsAll(first.owned).doesNotContainAnyElementsOf(second.owned);
        reconcileMembers(List.of(second, live));
        assertThat(second.owned).hasSize(3).doesNotContainAnyElementsOf(live.owned);
    }

    @Test
    void waitsForDeadMemberOnlyUntilItsRebalanceTimeoutOnceGroupRebalances() {
        Member dead = new Member(null);
        reconcileMembers(List.of(dead));
        Member successor = new Member(null);

        exchangeHeartbeats(10, List.of(successor));
        broker.failOver();
        exchangeHeartbeats(9, List.of(successor));
        assertThat(successor.owned).isEmpty();
        exchangeHeartbeats(5, List.of(successor));
        assertThat(successor.owned).hasSize(6);
    }

    @Test
    void keepsRenewedSessionAcrossFailover() {
        Member member = new Member(null).exchangeHeartbeat();
        broker.runFor(44_000);
        member.exchangeHeartbeat();
        broker.failOver();
        broker.runFor(44_000);
        assertThat(member.exchangeHeartbeat().owned).hasSize(6);
    }

    @ParameterizedTest
    @ValueSource(strings = {"(", "a\\1"})
    void refusesInvalidRegularExpression(String regex) {
        Member member = new Member(null);
        assertThat(broker.awaitRefusal(
                        member.sendHeartbeat(member.createRequest().setSubscribedTopicRegex(regex))))
                .isEqualTo(Errors.INVALID_REGULAR_EXPRESSION);
        assertThat(broker.await(broker.coordinator.listGroups())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"((a?){100}){50}", "((a{1000}){1000}){1000}", "(((a{1,99}){1,99}){1,99}){99,}"})
    void refusesRegularExpressionAboveALimit(String regex) {
        Member member = new Member(null);
        assertThat(broker.awaitRefusal(
                        member.sendHeartbeat(member.createRequest().setSubscribedTopicRegex(regex))))
                .isEqualTo(Errors.INVALID_REQUEST);
        assertThat(broker.await(broker.coordinator.listGroups())).isEmpty();
    }

    @Test
    void acceptsMembersOfExistingGroupWhenOffsetsFillCoordinator() {
        broker = new FakeBroker(1, FakeBroker.createConfigWithLimits(10, 100_000));
        broker.await(broker.commitOffset(GROUP_ID, 1));
        int groupCount = 0;
        while (broker.await(broker.commitOffset("one-off-" + groupCount, 1).handle((_, failure) -> failure == null))) {
            groupCount++;
        }
        assertThat(groupCount).isBetween(40, 60);

        Member member = new Member(null).exchangeHeartbeat();
        assertThat(member.owned).hasSize(6);
        broker.await(broker.commitOffset(GROUP_ID, member.memberId, member.epoch, 5, 1));
    }

    @Test
    void refusesUnknownAssignorAndFutureEpoch() {
        Member member = new Member(null).exchangeHeartbeat();
        assertThat(broker.awaitRefusal(
                        member.sendHeartbeat(member.createRequest().setServerAssignor("sticky"))))
                .isEqualTo(Errors.UNSUPPORTED_ASSIGNOR);
        assertThat(broker.awaitRefusal(
                        member.sendHeartbeat(member.createRequest().setMemberEpoch(9))))
                .isEqualTo(Errors.FENCED_MEMBER_EPOCH);
    }

    /** No session expires here, so lost responses and failovers must fence no member. */
    @Test
    void neverGivesPartitionTwoOwnersAndConverges() {
        for (int seed = 0; seed < 40; seed++) {
            broker = new FakeBroker(seed, FakeBroker.createCoordinatorConfig());
            Random random = new Random(seed);
            List<Member> members = new ArrayList<>(List.of(new Member(null)));
            int depotPartitionCount = 0;
            for (int step = 0; step < 250; step++) {
                Member member = members.get(random.nextInt(members.size()));
                switch (random.nextInt(25)) {
                    case 0, 1 ->
                        members.add(new Member(random.nextBoolean() ? null : "instance-" + step).exchangeHeartbeat());
                    case 2 -> {
                        member.exchangeHeartbeat().leaveGroup();
                        members.set(members.indexOf(member), new Member(member.instanceId).exchangeHeartbeat());
                    }
                    case 3 -> broker.setTopic("depot-1", depotPartitionCount += 3);
                    case 4 -> broker.uploadLog();
                    case 5 -> {
                        member.sendHeartbeat(member.createRequest());
                        member.reportsPartitions = true;
                        broker.runFor(random.nextInt(3));
                        broker.failOver();
                    }
                    case 6, 7 -> {
                        broker.await(member.sendHeartbeat(member.createRequest()));
                        member.reportsPartitions = true;
                    }
                    default -> member.exchangeHeartbeat();
                }
                assertThat(members.stream().flatMap(other -> other.owned.stream()))
                        .as("seed=%d", seed)
                        .doesNotHaveDuplicates();
            }
            reconcileMembers(members);
            IntSummaryStatistics counts =
                    members.stream().mapToInt(member -> member.owned.size()).summaryStatistics();
            assertThat(counts.getSum()).as("seed=%d", seed).isEqualTo(6 + depotPartitionCount);
            assertThat(counts.getMax() - counts.getMin()).as("seed=%d", seed).isLessThanOrEqualTo(1);

            var description = describeGroup();
            assertThat(description.groupState()).isEqualTo("Stable");
            broker.failOver();
            reconcileMembers(members);
            assertThat(describeGroup().groupEpoch()).isEqualTo(description.groupEpoch());
            assertThat(describeGroup().members()).containsExactlyInAnyOrderElementsOf(description.members());
        }
    }

    private void reconcileMembers(List<Member> members) {
        for (int round = 0; round < 10; round++) {
            broker.runFor(1000);
            members.forEach(Member::exchangeHeartbeat);
        }
    }

    private void exchangeHeartbeats(int durationSeconds, List<Member> members) {
        long endNanos = broker.simulation.getNowNanos()
                + Duration.ofSeconds(durationSeconds).toNanos();
        while (broker.simulation.getNowNanos() < endNanos) {
            members.forEach(Member::exchangeHeartbeat);
        }
    }

    private ConsumerGroupDescribeResponseData.DescribedGroup describeGroup() {
        return broker.await(broker.coordinator.describeConsumerGroup(GROUP_ID));
    }

    /** Like the stock client, it reports its partitions only after they changed or a heartbeat failed. */
    private final class Member {
        private final String memberId = "member-" + memberCount++;
        private final String instanceId;
        private List<PartitionId> owned = List.of();
        private boolean reportsPartitions = true;
        private int epoch;

        Member(String instanceId) {
            this.instanceId = instanceId;
        }

        ConsumerGroupHeartbeatRequestData createRequest() {
            var request = new ConsumerGroupHeartbeatRequestData()
                    .setGroupId(GROUP_ID)
                    .setMemberId(memberId)
                    .setInstanceId(instanceId)
                    .setMemberEpoch(epoch);
            if (epoch == 0) {
                request.setRebalanceTimeoutMs(rebalanceTimeoutMs)
                        .setSubscribedTopicNames(List.of(FakeBroker.TOPIC))
                        .setSubscribedTopicRegex("depot-[0-9]{1,3}");
            }
            if (reportsPartitions) {
                request.setTopicPartitions(TopicIds.groupByTopic(owned).entrySet().stream()
                        .map(entry -> new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                                .setTopicId(TopicIds.convertToKafkaId(entry.getKey()))
                                .setPartitions(entry.getValue()))
                        .toList());
            }
            return request;
        }

        CompletableFuture<ConsumerGroupHeartbeatResponseData> sendHeartbeat(ConsumerGroupHeartbeatRequestData request) {
            broker.simulation.runFor(
                    GroupConfig.createDefault(Duration.ofDays(400)).assignmentInterval());
            return broker.coordinator.handleConsumerHeartbeat(ORIGIN, request);
        }

        Member exchangeHeartbeat() {
            ConsumerGroupHeartbeatResponseData response = broker.await(sendHeartbeat(createRequest()));
            epoch = response.memberEpoch();
            List<PartitionId> previous = owned;
            if (response.assignment() != null) {
                owned = response.assignment().topicPartitions().stream()
                        .flatMap(topic -> topic.partitions().stream()
                                .map(index -> new PartitionId(TopicIds.convertFromKafkaId(topic.topicId()), index)))
                        .toList();
            }
            reportsPartitions = !owned.equals(previous);
            return this;
        }

        void leaveGroup() {
            broker.await(sendHeartbeat(createRequest().setMemberEpoch(instanceId == null ? -1 : -2)));
        }
    }
}
