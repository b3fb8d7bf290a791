package io.tierlog.coordinator.classic;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.log.GroupRecord.Protocol;
import io.tierlog.coordinator.membership.Deadlines;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.coordinator.membership.MemberIds;
import io.tierlog.coordinator.membership.Membership;
import io.tierlog.coordinator.membership.RequestOrigin;
import io.tierlog.coordinator.membership.StateBudget;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.jspecify.annotations.Nullable;

/** The requests of the classic protocol, in which a member computes the assignment. Owned by the shard. */
public final class ClassicGroup implements Membership {
    private final GroupConfig config;
    private final StateBudget budget;
    private final MemberIds memberIds;
    private final String groupId;
    private final ClassicMembers members;
    private final Rebalancer rebalancer;

    public ClassicGroup(
            GroupConfig config,
            StateBudget budget,
            Deadlines deadlines,
            MemberIds memberIds,
            LongSupplier timeSupplier,
            Consumer<GroupRecord> recordWriter,
            String groupId) {
        this.config = config;
        this.budget = budget;
        this.memberIds = memberIds;
        this.groupId = groupId;
        this.members = new ClassicMembers(config, budget, deadlines, memberIds, recordWriter, groupId);
        this.rebalancer = new Rebalancer(config, deadlines, timeSupplier, recordWriter, groupId, members);
    }

    public CompletableFuture<JoinGroupResponseData> joinGroup(RequestOrigin origin, JoinGroupRequestData request) {
        String instanceId = request.groupInstanceId();
        boolean hasMemberId = !request.memberId().isEmpty();
        boolean reserved = instanceId == null && members.isReserved(request.memberId());
        ClassicMember existing = hasMemberId && !reserved
                ? members.requireMember(request.memberId(), instanceId)
                : members.findInstance(instanceId);
        List<Protocol> protocols = validateJoin(origin, request, existing);
        if (existing != null) {
            return hasMemberId
                    ? rejoinMember(existing, request, protocols)
                    : replaceStaticMember(existing, origin, request, protocols);
        }
        if (!hasMemberId && instanceId == null && JoinGroupRequest.requiresKnownMemberId(origin.version())) {
            // Keeps a new group from expiring before its first member returns.
            rebalancer.updateChangeTime();
            return CompletableFuture.completedFuture(new JoinGroupResponseData()
                    .setErrorCode(Errors.MEMBER_ID_REQUIRED.code())
                    .setMemberId(members.reserveMemberId(origin.clientId(), request.sessionTimeoutMs())));
        }
        members.releaseReservation(request.memberId());
        ClassicMember member = addMember(origin, request);
        updateMember(member, request, protocols);
        return rebalancer.awaitJoin(member, request.protocolType());
    }

    public CompletableFuture<SyncGroupResponseData> syncGroup(SyncGroupRequestData request) {
        ClassicMember member =
                requireCurrentMember(request.memberId(), request.groupInstanceId(), request.generationId());
        if ((request.protocolType() != null && !request.protocolType().equals(getProtocolType()))
                || (request.protocolName() != null && !request.protocolName().equals(rebalancer.getProtocolName()))) {
            throw createProtocolException();
        }
        if (getState() == GroupState.PREPARING_REBALANCE) {
            throw createRebalanceException();
        }
        Map<String, byte[]> assignments = new HashMap<>();
        long growthBytes = -members.getAll().stream()
                .filter(_ -> !request.assignments().isEmpty())
                .mapToLong(other -> other.assignment.length)
                .sum();
        for (SyncGroupRequestData.SyncGroupRequestAssignment entry : request.assignments()) {
            config.checkMemberBytes("assignment", entry.assignment().length);
            assignments.put(entry.memberId(), entry.assignment());
            growthBytes += entry.assignment().length;
        }
        budget.checkCapacity(groupId, StateBudget.Growth.MEMBERS, growthBytes, Errors.GROUP_MAX_SIZE_REACHED);
        return rebalancer.awaitAssignment(member, assignments);
    }

    public HeartbeatResponseData handleHeartbeat(HeartbeatRequestData request) {
        requireCurrentMember(request.memberId(), request.groupInstanceId(), request.generationId());
        return new HeartbeatResponseData()
                .setErrorCode(
                        (getState() == GroupState.PREPARING_REBALANCE ? Errors.REBALANCE_IN_PROGRESS : Errors.NONE)
                                .code());
    }

    /** Removes one member and returns the outcome. An administrator names a static member by its instance id alone. */
    public Errors leaveGroup(String memberId, @Nullable String instanceId) {
        if (members.isReserved(memberId)) {
            members.releaseReservation(memberId);
            return Errors.NONE;
        }
        ClassicMember instance = memberId.isEmpty() ? members.findInstance(instanceId) : null;
        try {
            rebalancer.evictMember(
                    instance != null ? instance : members.requireMember(memberId, instanceId), "it left");
            return Errors.NONE;
        } catch (RequestException e) {
            return e.getError();
        }
    }

    public void replayGroup(GroupRecord.ClassicGroupChanged record) {
        rebalancer.replayGroup(record);
    }

    public void replayMember(GroupRecord.ClassicMemberChanged record) {
        ClassicMember member = members.findMember(record.identity().memberId());
        if (member == null) {
            member = members.addMember(record.identity(), this::expireMember);
        }
        member.setSessionTimeout(record.sessionTimeoutMs());
        member.rebalanceTimeoutMs = record.rebalanceTimeoutMs();
        member.stored = true;
        members.setProtocols(member, record.protocols());
        members.setAssignment(member, record.assignment());
    }

    @Override
    public void replayIdleTime(GroupRecord.ConsumerMemberIdle record) {
        ClassicMember member = members.findMember(record.memberId());
        if (member != null) {
            member.session.replayIdleTime(record.idleMs());
        }
    }

    @Override
    public void replayRemoval(String memberId) {
        ClassicMember member = members.findMember(memberId);
        if (member != null) {
            members.removeMember(member);
        }
    }

    @Override
    public void resumeMembers(boolean followsLoss) {
        members.getAll().forEach(member -> member.session.resumeSession(followsLoss));
        rebalancer.resumeRebalance();
    }

    @Override
    public void writeState() {
        rebalancer.writeGroup();
        members.getAll().stream().filter(member -> member.stored).forEach(member -> {
            rebalancer.writeMember(member);
            member.session.writeState();
        });
    }

    @Override
    public void close() {
        members.releaseReservations();
    }

    @Override
    public GroupType getType() {
        return GroupType.CLASSIC;
    }

    @Override
    public GroupState getState() {
        return rebalancer.getState();
    }

    @Override
    public String getProtocolType() {
        return rebalancer.getProtocolType();
    }

    @Override
    public Map<String, Long> getCommitConnections() {
        return members.getCommitConnections();
    }

    @Override
    public int getMemberCount() {
        return members.getCount();
    }

    @Override
    public long getChangeTimeMs() {
        return rebalancer.getChangeTimeMs();
    }

    @Override
    public Optional<Set<String>> findSubscribedTopics() {
        Set<String> topicNames = new TreeSet<>();
        for (ClassicMember member : members.getAll()) {
            Optional<Set<String>> memberTopics = findSubscribedTopics(member);
            if (memberTopics.isEmpty()) {
                return memberTopics;
            }
            topicNames.addAll(memberTopics.get());
        }
        return Optional.of(topicNames);
    }

    @Override
    public boolean isRebalancing(String memberId) {
        ClassicMember member = members.findMember(memberId);
        return member != null
                && (getState() != GroupState.STABLE
                        || (getProtocolType().equals(ConsumerProtocol.PROTOCOL_TYPE)
                                && member.hasRevokedPartitions(rebalancer.getProtocolName())));
    }

    @Override
    public void validateCommit(OffsetCommitRequestData request, List<PartitionId> partitionIds) {
        requireCurrentMember(request.memberId(), request.groupInstanceId(), request.generationIdOrMemberEpoch());
        if (getState() == GroupState.COMPLETING_REBALANCE) {
            throw createRebalanceException();
        }
    }

    @Override
    public DescribedGroup describeMembers() {
        boolean stable = getState() == GroupState.STABLE;
        return new DescribedGroup()
                .setGroupId(groupId)
                .setGroupState(getState().toString())
                .setProtocolType(getProtocolType())
                .setProtocolData(stable ? rebalancer.getProtocolName() : "")
                .setMembers(members.getAll().stream()
                        .map(member -> new DescribedGroupMember()
                                .setMemberId(member.getMemberId())
                                .setGroupInstanceId(member.identity.instanceId())
                                .setClientId(member.identity.clientId())
                                .setClientHost(member.identity.clientHost())
                                .setMemberMetadata(
                                        stable
                                                ? member.getMetadata(rebalancer.getProtocolName())
                                                : ClassicMember.NO_BYTES)
                                .setMemberAssignment(stable ? member.assignment : ClassicMember.NO_BYTES))
                        .toList());
    }

    /** Returns the protocols of a valid request, without duplicates. {@code existing} is the member that joins again. */
    private List<Protocol> validateJoin(
            RequestOrigin origin, JoinGroupRequestData request, @Nullable ClassicMember existing) {

        if (request.sessionTimeoutMs() < config.minSessionTimeout().toMillis()
                || request.sessionTimeoutMs() > config.maxSessionTimeout().toMillis()) {
            throw new RequestException(
                    Errors.INVALID_SESSION_TIMEOUT,
                    "sessionTimeoutMs=%d is outside [%d, %d]"
                            .formatted(
                                    request.sessionTimeoutMs(),
                                    config.minSessionTimeout().toMillis(),
                                    config.maxSessionTimeout().toMillis()));
        }
        MemberIds.checkIdLength("groupInstanceId", request.groupInstanceId());
        MemberIds.checkIdLength("protocolType", request.protocolType());
        Set<String> names = new HashSet<>();
        List<Protocol> protocols = request.protocols().stream()
                .filter(protocol -> names.add(protocol.name()))
                .map(protocol -> new Protocol(protocol.name(), protocol.metadata()))
                .toList();
        if (request.protocolType().isEmpty()
                || (members.getCount() > 0 && !request.protocolType().equals(getProtocolType()))
                || !members.hasCommonProtocol(protocols, existing)) {
            throw createProtocolException();
        }
        long sizeBytes = ClassicMember.estimateBytes(protocols);
        config.checkMemberBytes("protocol metadata", sizeBytes);
        if (existing == null) {
            config.checkMemberCount(groupId, members.getCount());
        }
        budget.checkCapacity(
                groupId,
                StateBudget.Growth.MEMBERS,
                sizeBytes
                        + MemberIds.estimateIdentityBytes(
                                origin.createIdentity(request.memberId(), request.groupInstanceId()))
                        - (existing == null
                                ? 0
                                : ClassicMember.estimateBytes(existing.protocols)
                                        + MemberIds.estimateIdentityBytes(existing.identity)),
                Errors.GROUP_MAX_SIZE_REACHED);
        return protocols;
    }

    private CompletableFuture<JoinGroupResponseData> rejoinMember(
            ClassicMember member, JoinGroupRequestData request, List<Protocol> protocols) {
        // The leader of a stable group joins again to have changed topic metadata assigned.
        boolean lostResponse = member.hasProtocols(protocols)
                && (getState() == GroupState.COMPLETING_REBALANCE
                        || (getState() == GroupState.STABLE && !rebalancer.isLeader(member)));
        if (lostResponse) {
            member.renewSession();
            return CompletableFuture.completedFuture(rebalancer.createJoinResponse(member));
        }
        updateMember(member, request, protocols);
        return rebalancer.awaitJoin(member, request.protocolType());
    }

    /** Gives the instance id and the assignment of {@code previous} to a new member, without a rebalance if they still apply. */
    private CompletableFuture<JoinGroupResponseData> replaceStaticMember(
            ClassicMember previous, RequestOrigin origin, JoinGroupRequestData request, List<Protocol> protocols) {
        Optional<Set<String>> previousTopics = findSubscribedTopics(previous);
        byte[] assignment = previous.assignment;
        rebalancer.removeMember(previous, Errors.FENCED_INSTANCE_ID);
        ClassicMember member = addMember(origin, request);
        updateMember(member, request, protocols);
        members.setAssignment(member, assignment);
        rebalancer.writeMember(member);
        rebalancer.transferLeadership(previous, member);
        if (getState() != GroupState.STABLE
                || !members.selectProtocol().equals(rebalancer.getProtocolName())
                || !previousTopics.equals(findSubscribedTopics(member))) {
            return rebalancer.awaitJoin(member, request.protocolType());
        }
        member.renewSession();
        JoinGroupResponseData response = rebalancer.createJoinResponse(member);
        if (rebalancer.isLeader(member)) {
            // A stable group ignores a new assignment. An older client computes one unless the response shows that
            // another
            // member leads.
            if (JoinGroupRequest.supportsSkippingAssignment(origin.version())) {
                response.setSkipAssignment(true);
            } else {
                response.setLeader(previous.getMemberId()).setMembers(List.of());
            }
        }
        return CompletableFuture.completedFuture(response);
    }

    private ClassicMember addMember(RequestOrigin origin, JoinGroupRequestData request) {
        String instanceId = request.groupInstanceId();
        String memberId = request.memberId().isEmpty()
                ? memberIds.generateMemberId(Objects.requireNonNullElse(instanceId, origin.clientId()))
                : request.memberId();
        return members.addMember(origin.createIdentity(memberId, instanceId), this::expireMember);
    }

    private void updateMember(ClassicMember member, JoinGroupRequestData request, List<Protocol> protocols) {
        member.setSessionTimeout(request.sessionTimeoutMs());
        // Version 0 has no rebalance timeout.
        member.rebalanceTimeoutMs =
                request.rebalanceTimeoutMs() > 0 ? request.rebalanceTimeoutMs() : request.sessionTimeoutMs();
        boolean changed = !member.hasProtocols(protocols);
        members.setProtocols(member, protocols);
        // The stored members must always have a protocol in common.
        if (changed && member.stored) {
            rebalancer.writeMember(member);
        }
    }

    private void expireMember(ClassicMember member) {
        if (member.session.isExpired()) {
            rebalancer.evictMember(member, "it sent no heartbeat within sessionTimeoutMs=" + member.sessionTimeoutMs);
        }
    }

    private Optional<Set<String>> findSubscribedTopics(ClassicMember member) {
        return getProtocolType().equals(ConsumerProtocol.PROTOCOL_TYPE)
                ? member.parseSubscribedTopics()
                : Optional.empty();
    }

    /** Returns the member if it is in the current generation, and renews its session. */
    private ClassicMember requireCurrentMember(String memberId, @Nullable String instanceId, int generationId) {
        ClassicMember member = members.requireMember(memberId, instanceId);
        if (generationId != rebalancer.getGenerationId()) {
            throw new RequestException(
                    Errors.ILLEGAL_GENERATION,
                    "groupId=%s has generationId=%d, not %d"
                            .formatted(groupId, rebalancer.getGenerationId(), generationId));
        }
        member.renewSession();
        return member;
    }

    private RequestException createProtocolException() {
        return new RequestException(
                Errors.INCONSISTENT_GROUP_PROTOCOL,
                "The request has no protocol in common with groupId=%s (protocolType=%s)"
                        .formatted(groupId, getProtocolType()));
    }

    private RequestException createRebalanceException() {
        return new RequestException(Errors.REBALANCE_IN_PROGRESS, "groupId=%s is rebalancing".formatted(groupId));
    }
}
