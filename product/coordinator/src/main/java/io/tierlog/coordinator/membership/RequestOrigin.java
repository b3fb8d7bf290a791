package io.tierlog.coordinator.membership;

import io.tierlog.coordinator.log.GroupRecord.MemberIdentity;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The sender of a request, the version of the request, the names of the topics that the sender may describe, and the accept time of its connection. */
public record RequestOrigin(
        String clientId, String clientHost, short version, Predicate<String> topicFilter, long connectionNanos) {
    public MemberIdentity createIdentity(String memberId, @Nullable String instanceId) {
        return new MemberIdentity(memberId, instanceId, clientId, clientHost);
    }
}
