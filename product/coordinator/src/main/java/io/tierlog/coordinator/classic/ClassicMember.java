package io.tierlog.coordinator.classic;

import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.log.GroupRecord.MemberIdentity;
import io.tierlog.coordinator.log.GroupRecord.Protocol;
import io.tierlog.coordinator.membership.Deadlines;
import io.tierlog.coordinator.membership.MemberSession;
import io.tierlog.coordinator.membership.StateBudget;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.jspecify.annotations.Nullable;

/** One member of a classic group, with the requests for which it awaits a response. Owned by the shard. */
final class ClassicMember {
    static final byte[] NO_BYTES = {};
    private static final int MAX_SESSION_STEP_MS = 6000;
    private static final int OVERHEAD_BYTES = 1024;
    private static final int PROTOCOL_OVERHEAD_BYTES = 96;

    final MemberIdentity identity;
    final MemberSession session;
    int sessionTimeoutMs;
    int rebalanceTimeoutMs;
    List<Protocol> protocols = List.of();
    byte[] assignment = NO_BYTES;

    @Nullable
    CompletableFuture<JoinGroupResponseData> pendingJoin;

    @Nullable
    CompletableFuture<SyncGroupResponseData> pendingSync;

    /** Whether the log has this member. */
    boolean stored;

    ClassicMember(
            Deadlines deadlines,
            Consumer<GroupRecord> recordWriter,
            String groupId,
            MemberIdentity identity,
            Consumer<ClassicMember> idleHandler) {
        this.identity = identity;
        this.session = new MemberSession(
                deadlines, recordWriter, groupId, identity.memberId(), () -> idleHandler.accept(this));
    }

    /** Clients send a heartbeat at least every third of the timeout, and by default every 3 s. */
    void setSessionTimeout(int timeoutMs) {
        sessionTimeoutMs = timeoutMs;
        session.setTimeout(timeoutMs, Math.min(timeoutMs * 2L / 5, MAX_SESSION_STEP_MS));
    }

    static long estimateBytes(List<Protocol> protocols) {
        return OVERHEAD_BYTES
                + protocols.stream()
                        .mapToLong(protocol -> PROTOCOL_OVERHEAD_BYTES
                                + StateBudget.estimateStringBytes(protocol.name())
                                + protocol.metadata().length)
                        .sum();
    }

    String getMemberId() {
        return identity.memberId();
    }

    boolean isStatic() {
        return identity.instanceId() != null;
    }

    /** Restarts the session. It does not run while the member waits for a response, since it cannot send heartbeats then. */
    void renewSession() {
        session.renewSession();
        if (pendingJoin != null || pendingSync != null) {
            session.cancelSession();
        }
    }

    byte[] getMetadata(String protocolName) {
        return protocols.stream()
                .filter(protocol -> protocol.name().equals(protocolName))
                .map(Protocol::metadata)
                .findFirst()
                .orElse(NO_BYTES);
    }

    boolean hasProtocols(List<Protocol> others) {
        return protocols.size() == others.size()
                && IntStream.range(0, others.size())
                        .allMatch(index -> protocols
                                        .get(index)
                                        .name()
                                        .equals(others.get(index).name())
                                && Arrays.equals(
                                        protocols.get(index).metadata(),
                                        others.get(index).metadata()));
    }

    /** Returns the topics of a member of protocol type {@code consumer}, or nothing if its metadata is malformed. */
    Optional<Set<String>> parseSubscribedTopics() {
        Set<String> topicNames = new TreeSet<>();
        try {
            for (Protocol protocol : protocols) {
                ByteBuffer metadata = ByteBuffer.wrap(protocol.metadata());
                ConsumerProtocol.deserializeVersion(metadata);
                // Every version starts with the fields of version 0.
                topicNames.addAll(ConsumerProtocol.deserializeConsumerProtocolSubscription(metadata, (short) 0)
                        .topics());
            }
            return Optional.of(topicNames);
        } catch (SchemaException e) {
            return Optional.empty();
        }
    }

    /** Returns whether a cooperative consumer joined with partitions that it was not assigned again, so that it must rejoin. */
    boolean hasRevokedPartitions(String protocolName) {
        try {
            return !Set.copyOf(ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(assignment))
                            .partitions())
                    .containsAll(ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(getMetadata(protocolName)))
                            .ownedPartitions());
        } catch (SchemaException e) {
            return false;
        }
    }

    void answerJoin(JoinGroupResponseData response) {
        if (pendingJoin != null) {
            pendingJoin.complete(response);
            pendingJoin = null;
            renewSession();
        }
    }

    void answerSync(SyncGroupResponseData response) {
        if (pendingSync != null) {
            pendingSync.complete(response);
            pendingSync = null;
            renewSession();
        }
    }

    void failJoin(Errors error) {
        answerJoin(new JoinGroupResponseData().setErrorCode(error.code()).setMemberId(getMemberId()));
    }

    void failSync(Errors error) {
        answerSync(new SyncGroupResponseData().setErrorCode(error.code()));
    }
}
