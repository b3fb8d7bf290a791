package io.tierlog.coordinator.classic;

import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.membership.Deadline;
import io.tierlog.coordinator.membership.Deadlines;
import io.tierlog.coordinator.membership.GroupConfig;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The generations of a classic group. A rebalance first collects the joins of all members (PREPARING_REBALANCE), and then
 * waits for the leader's assignment (COMPLETING_REBALANCE). Owned by the shard.
 */
final class Rebalancer {
    private static final Logger LOG = LoggerFactory.getLogger(Rebalancer.class);

    private final GroupConfig config;
    private final LongSupplier timeSupplier;
    private final Consumer<GroupRecord> recordWriter;
    private final String groupId;
    private final ClassicMembers members;
    private final Deadline phaseDeadline;
    private final Deadline initialDelay;
    private GroupState state = GroupState.EMPTY;
    private int generationId;
    private String protocolType = "";
    private String protocolName = "";
    private String leaderId = "";
    private int joinedCount;
    private long changeTimeMs;

    Rebalancer(
            GroupConfig config,
            Deadlines deadlines,
            LongSupplier timeSupplier,
            Consumer<GroupRecord> recordWriter,
            String groupId,
            ClassicMembers members) {
        this.config = config;
        this.timeSupplier = timeSupplier;
        this.recordWriter = recordWriter;
        this.groupId = groupId;
        this.members = members;
        this.phaseDeadline = deadlines.createDeadline(this::expirePhase);
        this.initialDelay = deadlines.createDeadline(this::completeJoinsIfReady);
    }

    GroupState getState() {
        return state;
    }

    int getGenerationId() {
        return generationId;
    }

    String getProtocolType() {
        return protocolType;
    }

    String getProtocolName() {
        return protocolName;
    }

    long getChangeTimeMs() {
        return changeTimeMs;
    }

    void updateChangeTime() {
        changeTimeMs = timeSupplier.getAsLong();
    }

    boolean isLeader(ClassicMember member) {
        return member.getMemberId().equals(leaderId);
    }

    /** Starts a rebalance if none is collecting joins, and answers when the next generation is formed. */
    CompletableFuture<JoinGroupResponseData> awaitJoin(ClassicMember member, String memberProtocolType) {
        protocolType = memberProtocolType;
        if (member.pendingJoin == null) {
            joinedCount++;
        }
        member.failJoin(Errors.REBALANCE_IN_PROGRESS);
        CompletableFuture<JoinGroupResponseData> response = new CompletableFuture<>();
        member.pendingJoin = response;
        member.renewSession();
        if (state == GroupState.EMPTY || initialDelay.isActive()) {
            initialDelay.setTimeout(config.initialRebalanceDelay().toMillis());
        }
        startRebalance();
        return response;
    }

    /** Answers with the member's assignment once the leader has sent {@code assignments}, which are by member id. */
    CompletableFuture<SyncGroupResponseData> awaitAssignment(ClassicMember member, Map<String, byte[]> assignments) {
        if (state == GroupState.STABLE) {
            return CompletableFuture.completedFuture(createSyncResponse(member));
        }
        member.failSync(Errors.REBALANCE_IN_PROGRESS);
        CompletableFuture<SyncGroupResponseData> response = new CompletableFuture<>();
        member.pendingSync = response;
        member.renewSession();
        if (isLeader(member)) {
            changeState(GroupState.STABLE);
            for (ClassicMember assignee : members.getAll()) {
                members.setAssignment(
                        assignee, assignments.getOrDefault(assignee.getMemberId(), ClassicMember.NO_BYTES));
                writeMember(assignee);
                assignee.answerSync(createSyncResponse(assignee));
            }
            LOG.info(
                    "groupId={} is stable: generationId={}, memberCount={}", groupId, generationId, members.getCount());
        }
        return response;
    }

    /** Removes {@code member} and rebalances the others. */
    void evictMember(ClassicMember member, String reason) {
        LOG.info("Removing memberId={} from groupId={}, because {}", member.getMemberId(), groupId, reason);
        removeMember(member, Errors.UNKNOWN_MEMBER_ID);
        startRebalance();
    }

    /** Removes {@code member}, and answers its pending requests with {@code error}. */
    void removeMember(ClassicMember member, Errors error) {
        if (member.pendingJoin != null) {
            joinedCount--;
        }
        member.failJoin(error);
        member.failSync(error);
        members.removeMember(member);
        if (member.stored) {
            recordWriter.accept(new GroupRecord.MemberRemoved(groupId, member.getMemberId()));
        }
    }

    void transferLeadership(ClassicMember previous, ClassicMember successor) {
        if (isLeader(previous)) {
            leaderId = successor.getMemberId();
            writeGroup();
        }
    }

    JoinGroupResponseData createJoinResponse(ClassicMember member) {
        JoinGroupResponseData response = new JoinGroupResponseData()
                .setGenerationId(generationId)
                .setProtocolType(protocolType)
                .setProtocolName(protocolName)
                .setLeader(leaderId)
                .setMemberId(member.getMemberId());
        if (isLeader(member)) {
            response.setMembers(members.getAll().stream()
                    .map(other -> new JoinGroupResponseMember()
                            .setMemberId(other.getMemberId())
                            .setGroupInstanceId(other.identity.instanceId())
                            .setMetadata(other.getMetadata(protocolName)))
                    .toList());
        }
        return response;
    }

    void writeGroup() {
        boolean rebalancing = state == GroupState.PREPARING_REBALANCE || state == GroupState.COMPLETING_REBALANCE;
        recordWriter.accept(new GroupRecord.ClassicGroupChanged(
                groupId, changeTimeMs, generationId, rebalancing, protocolType, protocolName, leaderId));
    }

    void writeMember(ClassicMember member) {
        member.stored = true;
        recordWriter.accept(new GroupRecord.ClassicMemberChanged(
                groupId,
                member.identity,
                member.sessionTimeoutMs,
                member.rebalanceTimeoutMs,
                member.protocols,
                member.assignment));
    }

    void replayGroup(GroupRecord.ClassicGroupChanged record) {
        changeTimeMs = record.clusterTimeMs();
        generationId = record.generationId();
        protocolType = record.protocolType();
        protocolName = record.protocolName();
        leaderId = record.leaderId();
        state = record.rebalancing() ? GroupState.PREPARING_REBALANCE : GroupState.STABLE;
    }

    /** Continues after a load. An interrupted rebalance starts again, and the members keep their ids and their generation. */
    void resumeRebalance() {
        if (members.getCount() == 0) {
            state = GroupState.EMPTY;
        } else if (state == GroupState.PREPARING_REBALANCE) {
            startPhaseDeadline();
        }
    }

    private void startRebalance() {
        if (state != GroupState.PREPARING_REBALANCE) {
            members.getAll().forEach(member -> member.failSync(Errors.REBALANCE_IN_PROGRESS));
            changeState(GroupState.PREPARING_REBALANCE);
        }
        completeJoinsIfReady();
    }

    private void completeJoinsIfReady() {
        if (joinedCount == members.getCount() && (joinedCount == 0 || !initialDelay.isActive())) {
            completeJoins();
        }
    }

    private void completeJoins() {
        initialDelay.cancel();
        generationId++;
        joinedCount = 0;
        if (members.getCount() == 0) {
            protocolName = "";
            leaderId = "";
            changeState(GroupState.EMPTY);
            return;
        }
        ClassicMember leader = members.findMember(leaderId);
        if (leader == null || leader.pendingJoin == null) {
            leaderId = members.getAll().stream()
                    .filter(member -> member.pendingJoin != null)
                    .findFirst()
                    .orElseThrow()
                    .getMemberId();
        }
        protocolName = members.selectProtocol();
        changeState(GroupState.COMPLETING_REBALANCE);
        for (ClassicMember member : members.getAll()) {
            if (!member.stored) {
                writeMember(member);
            }
            member.answerJoin(createJoinResponse(member));
        }
    }

    /** Ends a phase at the rebalance timeout. A static member that has not joined stays until its session expires. */
    private void expirePhase() {
        boolean collectingJoins = state == GroupState.PREPARING_REBALANCE;
        for (ClassicMember member : List.copyOf(members.getAll())) {
            if (collectingJoins ? member.pendingJoin == null && !member.isStatic() : member.pendingSync == null) {
                LOG.info(
                        "Removing memberId={} from groupId={}, because it exceeded the rebalance timeout",
                        member.getMemberId(),
                        groupId);
                removeMember(member, Errors.UNKNOWN_MEMBER_ID);
            }
        }
        if (!collectingJoins) {
            startRebalance();
        } else if (joinedCount > 0 || members.getCount() == 0) {
            completeJoins();
        } else {
            startPhaseDeadline();
        }
    }

    private void changeState(GroupState newState) {
        state = newState;
        updateChangeTime();
        writeGroup();
        if (state == GroupState.EMPTY || state == GroupState.STABLE) {
            phaseDeadline.cancel();
        } else {
            startPhaseDeadline();
        }
    }

    private void startPhaseDeadline() {
        phaseDeadline.setTimeout(members.getAll().stream()
                .mapToInt(member -> member.rebalanceTimeoutMs)
                .max()
                .orElse(0));
    }

    private SyncGroupResponseData createSyncResponse(ClassicMember member) {
        return new SyncGroupResponseData()
                .setProtocolType(protocolType)
                .setProtocolName(protocolName)
                .setAssignment(member.assignment);
    }
}
