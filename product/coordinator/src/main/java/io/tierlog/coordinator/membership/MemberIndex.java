package io.tierlog.coordinator.membership;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.log.GroupRecord.MemberIdentity;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The members of one group in join order, by member id and by instance id. Owned by the shard. */
public final class MemberIndex<M> {
    private final String groupId;
    private final Function<M, MemberIdentity> getIdentity;
    private final Map<String, M> membersById = new LinkedHashMap<>();
    private final Map<String, M> membersByInstanceId = new HashMap<>();
    private final Map<String, Long> commitConnections = new HashMap<>();

    public MemberIndex(String groupId, Function<M, MemberIdentity> getIdentity) {
        this.groupId = groupId;
        this.getIdentity = getIdentity;
    }

    public Collection<M> getAll() {
        return membersById.values();
    }

    /** Returns the modifiable map from a member id to the accept time of the connection of its last offset commit. */
    public Map<String, Long> getCommitConnections() {
        return commitConnections;
    }

    public int getCount() {
        return membersById.size();
    }

    public @Nullable M findMember(String memberId) {
        return membersById.get(memberId);
    }

    public @Nullable M findInstance(@Nullable String instanceId) {
        return instanceId == null ? null : membersByInstanceId.get(instanceId);
    }

    /** Returns the member, unless it is unknown or another member has taken over its {@code instanceId}. */
    public M requireMember(String memberId, @Nullable String instanceId) {
        M member = instanceId == null ? findMember(memberId) : findInstance(instanceId);
        if (member == null) {
            throw new RequestException(
                    Errors.UNKNOWN_MEMBER_ID, "groupId=%s has no memberId=%s".formatted(groupId, memberId));
        }
        String currentMemberId = getIdentity.apply(member).memberId();
        if (!currentMemberId.equals(memberId)) {
            throw new RequestException(
                    Errors.FENCED_INSTANCE_ID,
                    "instanceId=%s belongs to memberId=%s".formatted(instanceId, currentMemberId));
        }
        return member;
    }

    /** Adds {@code member}, which takes over its instance id from any other member. */
    public void addMember(M member) {
        MemberIdentity identity = getIdentity.apply(member);
        membersById.put(identity.memberId(), member);
        if (identity.instanceId() != null) {
            membersByInstanceId.put(identity.instanceId(), member);
        }
    }

    public void removeMember(M member) {
        MemberIdentity identity = getIdentity.apply(member);
        membersById.remove(identity.memberId());
        commitConnections.remove(identity.memberId());
        membersByInstanceId.remove(identity.instanceId(), member);
    }
}
