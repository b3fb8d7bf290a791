package io.tierlog.coordinator.classic;

import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.log.GroupRecord.MemberIdentity;
import io.tierlog.coordinator.log.GroupRecord.Protocol;
import io.tierlog.coordinator.membership.Deadline;
import io.tierlog.coordinator.membership.Deadlines;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.coordinator.membership.MemberIds;
import io.tierlog.coordinator.membership.MemberIndex;
import io.tierlog.coordinator.membership.StateBudget;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The members of a classic group in join order, their indexes, and the ids that were issued but not yet used. */
final class ClassicMembers {
    private static final int RESERVATION_BYTES = 1024;

    private final GroupConfig config;
    private final StateBudget budget;
    private final Deadlines deadlines;
    private final MemberIds memberIds;
    private final Consumer<GroupRecord> recordWriter;
    private final String groupId;
    private final MemberIndex<ClassicMember> index;
    private final Map<String, Integer> supporterCounts = new HashMap<>();
    private final Map<String, Deadline> reservedIds = new LinkedHashMap<>();

    ClassicMembers(
            GroupConfig config,
            StateBudget budget,
            Deadlines deadlines,
            MemberIds memberIds,
            Consumer<GroupRecord> recordWriter,
            String groupId) {
        this.recordWriter = recordWriter;
        this.config = config;
        this.budget = budget;
        this.deadlines = deadlines;
        this.memberIds = memberIds;
        this.groupId = groupId;
        this.index = new MemberIndex<>(groupId, member -> member.identity);
    }

    Collection<ClassicMember> getAll() {
        return index.getAll();
    }

    Map<String, Long> getCommitConnections() {
        return index.getCommitConnections();
    }

    int getCount() {
        return index.getCount();
    }

    @Nullable
    ClassicMember findMember(String memberId) {
        return index.findMember(memberId);
    }

    @Nullable
    ClassicMember findInstance(@Nullable String instanceId) {
        return index.findInstance(instanceId);
    }

    ClassicMember requireMember(String memberId, @Nullable String instanceId) {
        return index.requireMember(memberId, instanceId);
    }

    ClassicMember addMember(MemberIdentity identity, Consumer<ClassicMember> idleHandler) {
        ClassicMember member =
                new ClassicMember(deadlines, recordWriter, groupId, MemberIds.truncateClientId(identity), idleHandler);
        index.addMember(member);
        budget.addMemberBytes(
                ClassicMember.estimateBytes(member.protocols) + MemberIds.estimateIdentityBytes(member.identity));
        return member;
    }

    void removeMember(ClassicMember member) {
        index.removeMember(member);
        setProtocols(member, List.of());
        setAssignment(member, ClassicMember.NO_BYTES);
        budget.addMemberBytes(
                -ClassicMember.estimateBytes(member.protocols) - MemberIds.estimateIdentityBytes(member.identity));
        member.session.cancelSession();
    }

    void setProtocols(ClassicMember member, List<Protocol> protocols) {
        member.protocols.forEach(protocol ->
                supporterCounts.computeIfPresent(protocol.name(), (_, count) -> count == 1 ? null : count - 1));
        protocols.forEach(protocol -> supporterCounts.merge(protocol.name(), 1, Integer::sum));
        budget.addMemberBytes(ClassicMember.estimateBytes(protocols) - ClassicMember.estimateBytes(member.protocols));
        member.protocols = protocols;
    }

    void setAssignment(ClassicMember member, byte[] assignment) {
        budget.addMemberBytes((long) assignment.length - member.assignment.length);
        member.assignment = assignment;
    }

    /** Returns whether every member except {@code excluded} supports one of {@code protocols}, the same for all. */
    boolean hasCommonProtocol(List<Protocol> protocols, @Nullable ClassicMember excluded) {
        Set<String> excludedNames = excluded == null
                ? Set.of()
                : excluded.protocols.stream().map(Protocol::name).collect(Collectors.toSet());
        int otherCount = getCount() - (excluded == null ? 0 : 1);
        return protocols.stream()
                .map(Protocol::name)
                .anyMatch(name ->
                        supporterCounts.getOrDefault(name, 0) - (excludedNames.contains(name) ? 1 : 0) == otherCount);
    }

    /** Returns the protocol that most members prefer among those that all support. */
    String selectProtocol() {
        Map<String, Integer> voteCounts = new LinkedHashMap<>();
        for (ClassicMember member : getAll()) {
            member.protocols.stream()
                    .map(Protocol::name)
                    .filter(name -> supporterCounts.getOrDefault(name, 0) == getCount())
                    .findFirst()
                    .ifPresent(name -> voteCounts.merge(name, 1, Integer::sum));
        }
        return Collections.max(voteCounts.entrySet(), Map.Entry.comparingByValue())
                .getKey();
    }

    /** Issues a member id with which a client can join within {@code timeoutMs}. */
    String reserveMemberId(String clientId, int timeoutMs) {
        config.checkMemberCount(groupId, reservedIds.size());
        budget.checkCapacity(groupId, StateBudget.Growth.MEMBERS, RESERVATION_BYTES, Errors.GROUP_MAX_SIZE_REACHED);
        String memberId = memberIds.generateMemberId(clientId);
        Deadline deadline = deadlines.createDeadline(() -> releaseReservation(memberId));
        deadline.setTimeout(timeoutMs);
        reservedIds.put(memberId, deadline);
        budget.addMemberBytes(RESERVATION_BYTES);
        return memberId;
    }

    boolean isReserved(String memberId) {
        return reservedIds.containsKey(memberId);
    }

    void releaseReservation(String memberId) {
        Deadline deadline = reservedIds.remove(memberId);
        if (deadline != null) {
            deadline.cancel();
            budget.addMemberBytes(-RESERVATION_BYTES);
        }
    }

    void releaseReservations() {
        List.copyOf(reservedIds.keySet()).forEach(this::releaseReservation);
    }
}
