package io.tierlog.server.group;

import io.tierlog.common.RequestException;
import io.tierlog.server.api.Failures;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Converts between TxnOffsetCommit and OffsetCommit, whose checks it shares. */
final class TransactionalCommits {
    static final short FIRST_IMPLICIT_ADD_VERSION = 5;

    private TransactionalCommits() {}

    static OffsetCommitRequestData convertRequest(TxnOffsetCommitRequestData request) {
        OffsetCommitRequestData commit = new OffsetCommitRequestData()
                .setGroupId(request.groupId())
                .setMemberId(request.memberId())
                .setGroupInstanceId(request.groupInstanceId())
                .setGenerationIdOrMemberEpoch(request.generationIdOrMemberEpoch());
        for (var topic : request.topics()) {
            var converted = new OffsetCommitRequestData.OffsetCommitRequestTopic()
                    .setName(topic.name())
                    .setTopicId(topic.topicId());
            commit.topics().add(converted);
            for (var partition : topic.partitions()) {
                converted
                        .partitions()
                        .add(new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                .setPartitionIndex(partition.partitionIndex())
                                .setCommittedOffset(partition.committedOffset())
                                .setCommittedLeaderEpoch(partition.committedLeaderEpoch())
                                .setCommittedMetadata(partition.committedMetadata()));
            }
        }
        return commit;
    }

    static TxnOffsetCommitResponseData convertResponse(OffsetCommitResponseData commit) {
        TxnOffsetCommitResponseData response = new TxnOffsetCommitResponseData();
        for (var topic : commit.topics()) {
            var converted = new TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic()
                    .setName(topic.name())
                    .setTopicId(topic.topicId());
            response.topics().add(converted);
            for (var partition : topic.partitions()) {
                converted
                        .partitions()
                        .add(new TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition()
                                .setPartitionIndex(partition.partitionIndex())
                                .setErrorCode(partition.errorCode()));
            }
        }
        return response;
    }

    /** Returns the error that producers of every version handle in this response. */
    static RequestException translateRefusal(RequestException refusal) {
        Errors error = switch (refusal.getError()) {
            case PRODUCER_FENCED -> Errors.INVALID_PRODUCER_EPOCH;
            case STALE_MEMBER_EPOCH -> Errors.ILLEGAL_GENERATION;
            case CONCURRENT_TRANSACTIONS -> Errors.COORDINATOR_LOAD_IN_PROGRESS;
            default -> refusal.getError();
        };
        return new RequestException(error, Failures.formatMessage(refusal));
    }
}
