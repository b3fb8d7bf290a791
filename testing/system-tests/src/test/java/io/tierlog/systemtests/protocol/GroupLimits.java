package io.tierlog.systemtests.protocol;

import static io.tierlog.systemtests.protocol.Limit.CLOSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.config.ProcessBudget;
import io.tierlog.systemtests.harness.Conditions;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;

/** The limits of groups and transactional ids, on the only broker of a cluster. */
record GroupLimits(RequestLimits broker, ProcessBudget budget) {
    private static final int MIB = RequestLimits.MIB;
    private static final String LONGEST_METADATA = "m".repeat(4096);

    /** The estimated heap of a group with 100 offsets that have the longest metadata. */
    private static final int LARGE_GROUP_BYTES = 425_000;

    List<Limit> listLimits() {
        // The groups of the other limits take less than 1 MiB of this share.
        int largeGroupCount = (int) (budget.heap().groupStateBytes() * 5 / 8 / LARGE_GROUP_BYTES);
        return List.of(
                new Limit(
                        "group id length",
                        1024,
                        Errors.INVALID_GROUP_ID,
                        length -> commitOffsets("g".repeat(length), 1, "")),
                new Limit(
                        "offset metadata length",
                        4096,
                        Errors.OFFSET_METADATA_TOO_LARGE,
                        length -> commitOffsets("metadata", 1, "m".repeat(length))),
                new Limit(
                        "OffsetCommit entries",
                        65_536,
                        CLOSED,
                        count -> sendCommit("entries", RequestLimits.divideEntries(count), "")),
                // The limit of 500,000 is checked before each batch of groups, and a slow batch does not delay the
                // next.
                new Limit(
                        "OffsetFetch groups of 1,000 offsets",
                        500,
                        1500,
                        Errors.INVALID_REQUEST,
                        count -> fetchOffsets("fetched", count, 1000, "")),
                new Limit(
                        "OffsetFetch groups of 412 KB in 64 MiB",
                        162,
                        CLOSED,
                        count -> fetchOffsets("large-0", count, 100, LONGEST_METADATA)),
                new Limit(
                        "highest session timeout",
                        1_800_000,
                        Errors.INVALID_SESSION_TIMEOUT,
                        timeoutMs -> joinClassicGroup(timeoutMs, 0)),
                new Limit(
                        "lowest session timeout",
                        1000,
                        999,
                        Errors.INVALID_SESSION_TIMEOUT,
                        timeoutMs -> joinClassicGroup(timeoutMs, 0)),
                new Limit(
                        "classic subscription bytes",
                        MIB - 4096,
                        MIB + 1,
                        Errors.INVALID_REQUEST,
                        sizeBytes -> joinClassicGroup(1000, sizeBytes)),
                new Limit("classic assignment bytes", MIB, Errors.INVALID_REQUEST, this::syncClassicGroup),
                new Limit(
                        "subscribed names of 128 bytes",
                        MIB / 128,
                        Errors.INVALID_REQUEST,
                        count -> joinConsumerGroup(1, _ -> subscribeToNames("%064d", 0, count))),
                new Limit(
                        "expression length",
                        2048,
                        Errors.INVALID_REQUEST,
                        length -> joinConsumerGroup(1, _ -> subscribeToPattern("[" + "x".repeat(length - 2) + "]"))),
                // Each program also has an instruction that fails and one that matches.
                new Limit(
                        "expression instructions",
                        1250,
                        Errors.INVALID_REQUEST,
                        count -> joinConsumerGroup(1, _ -> subscribeToPattern("x".repeat(count - 2)))),
                new Limit(
                        "expressions of a group",
                        16,
                        Errors.GROUP_MAX_SIZE_REACHED,
                        count -> joinConsumerGroup(count, index -> subscribeToPattern("x" + index))),
                new Limit(
                        "topic names of a group",
                        200_000,
                        Errors.GROUP_MAX_SIZE_REACHED,
                        count -> joinConsumerGroup(
                                Math.ceilDiv(count, 10_000),
                                index ->
                                        subscribeToNames("%d", index * 10_000, Math.min(count, (index + 1) * 10_000)))),
                new Limit(
                        "transactional id length",
                        1024,
                        Errors.INVALID_REQUEST,
                        length -> initProducer("t".repeat(length), 60_000)),
                new Limit(
                        "transaction timeout",
                        3_600_000,
                        Errors.INVALID_TRANSACTION_TIMEOUT,
                        timeoutMs -> initProducer("timeout", timeoutMs)),
                new Limit(
                        "groups of 425 KB",
                        largeGroupCount - 3,
                        largeGroupCount + 1,
                        Errors.INVALID_COMMIT_OFFSET_SIZE,
                        Limit.createFillingProbe(
                                1, (index, _) -> commitOffsets("large-" + index, 100, LONGEST_METADATA))));
    }

    /** Returns when the coordinators have loaded their groups. */
    void waitForCoordinators() throws Exception {
        broker.callBroker(new FindCoordinatorRequestData().setKey("group"), 3);
        Conditions.waitUntil(
                "the coordinators are loaded",
                () -> broker.<ListGroupsResponseData>callBroker(new ListGroupsRequestData(), 4)
                                        .errorCode()
                                == 0
                        && commitOffsets("metadata", 1, "") == Errors.NONE);
    }

    private Errors commitOffsets(String groupId, int partitionCount, String metadata) throws IOException {
        return sendCommit(groupId, IntStream.of(partitionCount), metadata);
    }

    private Errors sendCommit(String groupId, IntStream partitionCounts, String metadata) throws IOException {
        var request = new OffsetCommitRequestData()
                .setGroupId(groupId)
                .setTopics(partitionCounts
                        .mapToObj(count -> new OffsetCommitRequestData.OffsetCommitRequestTopic()
                                .setName(RequestLimits.TOPIC.name())
                                .setPartitions(IntStream.range(0, count)
                                        .mapToObj(index -> new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                                .setPartitionIndex(index % 1000)
                                                .setCommittedMetadata(metadata))
                                        .toList()))
                        .toList());
        return Limit.findError(broker.<OffsetCommitResponseData>callBroker(request, 9).topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .mapToInt(partition -> partition.errorCode()));
    }

    /** Commits the offsets of one group, and requests them {@code repetitionCount} times. */
    private Errors fetchOffsets(String groupId, int repetitionCount, int partitionCount, String metadata)
            throws IOException {
        assertThat(commitOffsets(groupId, partitionCount, metadata)).isEqualTo(Errors.NONE);
        var request = new OffsetFetchRequestData()
                .setGroups(Collections.nCopies(
                        repetitionCount,
                        new OffsetFetchRequestData.OffsetFetchRequestGroup()
                                .setGroupId(groupId)
                                .setTopics(null)));
        var groups = broker.<OffsetFetchResponseData>callBroker(request, 8).groups();
        assertThat(groups.getFirst().topics().getFirst().partitions()).hasSize(partitionCount);
        return Limit.findError(groups.stream().mapToInt(group -> group.errorCode()));
    }

    private Errors joinClassicGroup(int sessionTimeoutMs, int subscriptionBytes) throws IOException {
        return Errors.forCode(sendJoin(UUID.randomUUID().toString(), sessionTimeoutMs, subscriptionBytes)
                .errorCode());
    }

    private JoinGroupResponseData sendJoin(String groupId, int sessionTimeoutMs, int subscriptionBytes)
            throws IOException {
        var request = new JoinGroupRequestData()
                .setGroupId(groupId)
                .setSessionTimeoutMs(sessionTimeoutMs)
                .setRebalanceTimeoutMs(60_000)
                .setProtocolType("test");
        request.protocols()
                .add(new JoinGroupRequestData.JoinGroupRequestProtocol()
                        .setName("test")
                        .setMetadata(new byte[subscriptionBytes]));
        return broker.callBroker(request, 3);
    }

    private Errors syncClassicGroup(int assignmentBytes) throws IOException {
        String groupId = UUID.randomUUID().toString();
        JoinGroupResponseData member = sendJoin(groupId, 60_000, 0);
        var request = new SyncGroupRequestData()
                .setGroupId(groupId)
                .setMemberId(member.memberId())
                .setGenerationId(member.generationId())
                .setAssignments(List.of(new SyncGroupRequestData.SyncGroupRequestAssignment()
                        .setMemberId(member.memberId())
                        .setAssignment(new byte[assignmentBytes])));
        return Errors.forCode(
                broker.<SyncGroupResponseData>callBroker(request, 3).errorCode());
    }

    /** Adds members to a new group, and returns the first error. They leave again, which frees their memory. */
    private Errors joinConsumerGroup(int memberCount, IntFunction<ConsumerGroupHeartbeatRequestData> subscriptions)
            throws IOException {
        String groupId = UUID.randomUUID().toString();
        IntStream.Builder errorCodes = IntStream.builder();
        for (int index = 0; index < memberCount; index++) {
            var request = subscriptions
                    .apply(index)
                    .setGroupId(groupId)
                    .setMemberId("member-" + index)
                    .setRebalanceTimeoutMs(60_000);
            errorCodes.add(broker.<ConsumerGroupHeartbeatResponseData>callBroker(request, 1)
                    .errorCode());
        }
        for (int index = 0; index < memberCount; index++) {
            broker.callBroker(
                    new ConsumerGroupHeartbeatRequestData()
                            .setGroupId(groupId)
                            .setMemberId("member-" + index)
                            .setMemberEpoch(-1),
                    1);
        }
        return Limit.findError(errorCodes.build());
    }

    private Errors initProducer(String transactionalId, int timeoutMs) throws IOException {
        var request = new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(timeoutMs);
        return Errors.forCode(
                broker.<InitProducerIdResponseData>callBroker(request, 4).errorCode());
    }

    private static ConsumerGroupHeartbeatRequestData subscribeToNames(String format, int startIndex, int endIndex) {
        return new ConsumerGroupHeartbeatRequestData()
                .setSubscribedTopicNames(IntStream.range(startIndex, endIndex)
                        .mapToObj(format::formatted)
                        .toList());
    }

    private static ConsumerGroupHeartbeatRequestData subscribeToPattern(String regex) {
        return new ConsumerGroupHeartbeatRequestData().setSubscribedTopicRegex(regex);
    }
}
