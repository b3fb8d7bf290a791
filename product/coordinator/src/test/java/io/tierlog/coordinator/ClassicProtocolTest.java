package io.tierlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.membership.RequestOrigin;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocolCollection;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ClassicProtocolTest {
    private static final String GROUP_ID = "workers";
    private static final int SESSION_TIMEOUT_MS = 10_000;
    private static final int REBALANCE_TIMEOUT_MS = 4_000;

    private FakeBroker broker = new FakeBroker();

    @Test
    void formsOneGenerationFromMembersThatStartTogether() {
        Member first = new Member(null, "sessioned", "eager");
        Member second = new Member(null, "eager");
        first.sendJoin();
        broker.runFor(400);
        second.sendJoin();
        assertThat(first.awaitJoin().members()).hasSize(2);
        assertThat(second.awaitJoin().members()).isEmpty();
        assertThat(second.joined.generationId()).isEqualTo(1);
        assertThat(second.joined.protocolName()).isEqualTo("eager");

        var followerSync = second.sendSync();
        broker.runFor(100);
        assertThat(followerSync).isNotDone();
        assertThat(broker.awaitRefusal(second.commitOffset())).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        first.sendSync();
        assertThat(broker.await(followerSync).assignment()).isEqualTo(second.getExpectedAssignment());
    }

    @Test
    void requiresMemberIdFromVersion4() {
        Member member = new Member(null, "eager");
        RequestOrigin origin = new RequestOrigin("client", "/host", (short) 4, _ -> true, Long.MAX_VALUE);
        JoinGroupResponseData refusal = broker.await(broker.coordinator.joinGroup(origin, member.createJoinRequest()));
        assertThat(refusal.errorCode()).isEqualTo(Errors.MEMBER_ID_REQUIRED.code());
        assertThat(broker.awaitRefusal(broker.coordinator.joinGroup(
                        origin, member.createJoinRequest().setMemberId("invented"))))
                .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(broker.await(broker.coordinator.joinGroup(
                                origin, member.createJoinRequest().setMemberId(refusal.memberId())))
                        .leader())
                .isEqualTo(refusal.memberId());
    }

    @Test
    void refusesIncompatibleMembersWithoutRebalance() {

        broker = new FakeBroker(1, FakeBroker.createConfigWithLimits(1, 1 << 20));
        Member member = new Member(null, "eager");
        formGroup(member);
        assertThat(broker.awaitRefusal(new Member(null, "other").sendJoin()))
                .isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL);
        assertThat(broker.awaitRefusal(new Member(null).sendJoin())).isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL);
        assertThat(broker.awaitRefusal(new Member(null, "eager").sendJoin())).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
        assertThat(broker.awaitRefusal(new Member(null, "eager", "x".repeat(1 << 20)).sendJoin()))
                .isEqualTo(Errors.INVALID_REQUEST);
        assertThat(broker.awaitRefusal(broker.coordinator.joinGroup(
                        member.origin, member.createJoinRequest().setSessionTimeoutMs(10))))
                .isEqualTo(Errors.INVALID_SESSION_TIMEOUT);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    }

    @Test
    void removesSilentMemberAndFencesItsCommits() {
        Member silent = new Member(null, "eager");
        Member active = new Member(null, "eager");
        formGroup(silent, active);
        broker.runFor(SESSION_TIMEOUT_MS - 1000);
        assertThat(active.sendHeartbeat()).isEqualTo(Errors.NONE);
        broker.runFor(2000);
        assertThat(active.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        broker.await(active.commitOffset());

        int previousGeneration = active.joined.generationId();
        formGroup(active);
        assertThat(broker.awaitRefusal(silent.commitOffset())).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(broker.awaitRefusal(
                        broker.commitOffset(GROUP_ID, active.joined.memberId(), previousGeneration, 0, 1)))
                .isEqualTo(Errors.ILLEGAL_GENERATION);
    }

    @Test
    void removesMembersThatExceedRebalanceTimeout() {
        Member slow = new Member(null, "eager");
        Member absentStatic = new Member("instance", "eager");
        formGroup(slow, absentStatic);
        Member leader = new Member(null, "eager");
        Member follower = new Member(null, "eager");
        leader.sendJoin();
        follower.sendJoin();
        assertThat(leader.awaitJoin().members())
                .extracting(member -> member.groupInstanceId())
                .containsExactly("instance", null, null);
        assertThat(slow.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);

        follower.awaitJoin();
        assertThat(broker.await(follower.sendSync()).errorCode()).isEqualTo(Errors.REBALANCE_IN_PROGRESS.code());
        assertThat(leader.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    @Test
    void replacesStaticLeaderWithoutRebalance() {
        Member leader = new Member("instance", "eager");
        Member follower = new Member(null, "eager");
        formGroup(leader, follower);
        Member successor = new Member("instance", "eager");
        successor.sendJoin();
        assertThat(successor.awaitJoin().skipAssignment()).isTrue();

        broker.failOver();
        assertThat(broker.await(successor.sendSync()).assignment()).isEqualTo(leader.getExpectedAssignment());
        assertThat(leader.sendHeartbeat()).isEqualTo(Errors.FENCED_INSTANCE_ID);
        assertThat(follower.sendHeartbeat()).isEqualTo(Errors.NONE);
    }

    @Test
    void keepsMembersAndGenerationThroughFailoverInEveryState() {
        Member first = new Member(null, "eager");
        Member second = new Member(null, "eager");
        formGroup(first, second);
        broker.failOver();
        assertThat(second.sendHeartbeat()).isEqualTo(Errors.NONE);
        assertThat(broker.await(second.sendSync()).assignment()).isEqualTo(second.getExpectedAssignment());

        first.sendJoin();
        broker.runFor(100);
        broker.failOver();
        assertThat(broker.awaitRefusal(first.pendingJoin)).isEqualTo(Errors.NOT_COORDINATOR);
        assertThat(second.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

        first.sendJoin();
        second.sendJoin();
        first.awaitJoin();
        second.awaitJoin();
        broker.failOver();
        assertThat(second.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        formGroup(first, second);
    }

    @Test
    void sendsNoErrorThatClientsTreatAsFatalDuringLoad() {
        Member member = new Member(null, "eager");
        formGroup(member);
        broker.confirmsLeadership = false;
        broker.changeLeader();
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
        assertThat(broker.await(member.sendSync()).errorCode()).isEqualTo(Errors.REBALANCE_IN_PROGRESS.code());
        assertThat(broker.awaitRefusal(member.commitOffset())).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    @Test
    void convergesAfterRandomRequestsAndFailovers() {
        for (int seed = 0; seed < 40; seed++) {
            broker = new FakeBroker(seed, FakeBroker.createCoordinatorConfig());
            Random random = new Random(seed);
            List<Member> members = IntStream.range(0, 5)
                    .mapToObj(index -> new Member(index < 2 ? "instance-" + index : null, "eager"))
                    .toList();
            for (int step = 0; step < 300; step++) {
                Member member = members.get(random.nextInt(members.size()));
                switch (random.nextInt(20)) {
                    case 0 -> broker.changeLeader();
                    case 1 -> broker.uploadLog();
                    case 2 -> member.joined = new JoinGroupResponseData();
                    case 3 ->
                        broker.coordinator.leaveGroup(new LeaveGroupRequestData()
                                .setGroupId(GROUP_ID)
                                .setMembers(List.of(new LeaveGroupRequestData.MemberIdentity()
                                        .setMemberId(member.joined.memberId()))));
                    case 4 -> broker.runFor(random.nextInt(SESSION_TIMEOUT_MS));
                    default -> member.takeStep();
                }
                broker.runFor(random.nextBoolean() ? 0 : random.nextInt(100));
            }
            for (int round = 0; round < 200; round++) {
                members.forEach(Member::takeStep);
                broker.runFor(200);
            }
            broker.failOver();
            assertThat(broker.getFailureCount()).as("seed=%d", seed).isZero();
            assertThat(broker.await(broker.coordinator.describeGroup(GROUP_ID)).members())
                    .as("seed=%d", seed)
                    .hasSize(members.size());
            assertThat(members.stream().map(Member::sendHeartbeat))
                    .as("seed=%d", seed)
                    .containsOnly(Errors.NONE);
        }
    }

    @Test
    void removesSilentMemberDespiteRepeatedFailovers() {
        Member silent = new Member(null, "eager");
        Member active = new Member(null, "eager");
        formGroup(silent, active);

        for (int elapsedMs = 0; elapsedMs < 4 * SESSION_TIMEOUT_MS; elapsedMs += 1000) {
            if (elapsedMs % 6000 == 0) {
                broker.failOver();
            }
            active.takeStep();
            broker.runFor(1000);
        }

        List<String> memberIds = broker.await(broker.coordinator.describeGroup(GROUP_ID)).members().stream()
                .map(member -> member.memberId())
                .toList();
        assertThat(memberIds).contains(active.joined.memberId());
        assertThat(memberIds).doesNotContain(silent.joined.memberId());
    }

    private void formGroup(Member... members) {
        Stream.of(members).forEach(Member::sendJoin);
        Stream.of(members).forEach(Member::awaitJoin);
        var syncs = Stream.of(members).map(Member::sendSync).toList();
        for (int index = 0; index < members.length; index++) {
            assertThat(broker.await(syncs.get(index)).assignment()).isEqualTo(members[index].getExpectedAssignment());
        }
    }

    /** A member of protocol type {@code connect}. As the leader, it assigns each member the bytes of its id. */
    private final class Member {
        private final String instanceId;
        private final List<String> protocolNames;
        private final RequestOrigin origin;
        private JoinGroupResponseData joined = new JoinGroupResponseData();
        private CompletableFuture<JoinGroupResponseData> pendingJoin;
        private CompletableFuture<?> pendingStep = CompletableFuture.completedFuture(true);

        Member(String instanceId, String... protocolNames) {
            this.instanceId = instanceId;
            this.protocolNames = List.of(protocolNames);
            this.origin = new RequestOrigin(
                    "client", "/host", (short) (instanceId == null ? 3 : 9), _ -> true, Long.MAX_VALUE);
        }

        JoinGroupRequestData createJoinRequest() {
            return new JoinGroupRequestData()
                    .setGroupId(GROUP_ID)
                    .setMemberId(joined.memberId())
                    .setGroupInstanceId(instanceId)
                    .setSessionTimeoutMs(SESSION_TIMEOUT_MS)
                    .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MS)
                    .setProtocolType("connect")
                    .setProtocols(new JoinGroupRequestProtocolCollection(protocolNames.stream()
                            .map(name -> new JoinGroupRequestProtocol().setName(name))
                            .toList()));
        }

        CompletableFuture<JoinGroupResponseData> sendJoin() {
            pendingJoin = broker.coordinator.joinGroup(origin, createJoinRequest());
            return pendingJoin;
        }

        JoinGroupResponseData awaitJoin() {
            joined = broker.await(pendingJoin);
            assertThat(joined.errorCode()).isZero();
            return joined;
        }

        CompletableFuture<SyncGroupResponseData> sendSync() {
            return broker.coordinator.syncGroup(new SyncGroupRequestData()
                    .setGroupId(GROUP_ID)
                    .setMemberId(joined.memberId())
                    .setGenerationId(joined.generationId())
                    .setAssignments(joined.members().stream()
                            .map(member -> new SyncGroupRequestAssignment()
                                    .setMemberId(member.memberId())
                                    .setAssignment(member.memberId().getBytes(StandardCharsets.UTF_8)))
                            .toList()));
        }

        byte[] getExpectedAssignment() {
            return joined.memberId().getBytes(StandardCharsets.UTF_8);
        }

        CompletableFuture<OffsetCommitResponseData> commitOffset() {
            return broker.commitOffset(GROUP_ID, joined.memberId(), joined.generationId(), 0, 1);
        }

        Errors sendHeartbeat() {
            return broker.await(startHeartbeat());
        }

        /** Sends a heartbeat unless a request is pending, and joins if its response requires that. */
        void takeStep() {
            if (pendingStep.isDone()) {
                pendingStep = startHeartbeat().thenCompose(error -> {
                    if (error == Errors.NONE || error.exception() instanceof RetriableException) {
                        return CompletableFuture.completedFuture(null);
                    }
                    if (error == Errors.UNKNOWN_MEMBER_ID || error == Errors.FENCED_INSTANCE_ID) {
                        joined = new JoinGroupResponseData();
                    }
                    return sendJoin().thenCompose(response -> {
                        joined = response;
                        return sendSync();
                    });
                });
            }
        }

        private CompletableFuture<Errors> startHeartbeat() {
            return broker.coordinator
                    .handleHeartbeat(new HeartbeatRequestData()
                            .setGroupId(GROUP_ID)
                            .setMemberId(joined.memberId())
                            .setGroupInstanceId(instanceId)
                            .setGenerationId(joined.generationId()))
                    .handle((response, failure) -> failure == null
                            ? Errors.forCode(response.errorCode())
                            : ((RequestException) Objects.requireNonNullElse(failure.getCause(), failure)).getError());
        }
    }
}
