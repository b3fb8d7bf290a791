package io.tierlog.server.fetch;

import io.netty.buffer.Unpooled;
import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.common.LogPosition;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.server.api.LeaderHint;
import io.tierlog.server.network.BufferRecords;
import io.tierlog.server.workaround.AbortedTransactionOrder;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;

/** Groups the results of one fetch by topic and adapts them to the request's version. */
final class FetchResponseBuilder {
    static final short FIRST_TOPIC_ID_VERSION = 13;
    private static final short FIRST_LEADER_HINT_VERSION = 16;
    private static final short FIRST_STORAGE_ERROR_VERSION = 6;

    record TopicKey(String name, Uuid topicId) {}

    private final short version;
    private final boolean readCommitted;
    private final boolean external;
    private final FetchResponseData response = new FetchResponseData();
    private final Map<TopicKey, FetchableTopicResponse> topics = new HashMap<>();
    private boolean hasRefusedPartition;
    private long recordBytes;

    FetchResponseBuilder(short version, boolean readCommitted, boolean external) {
        this.external = external;
        this.version = version;
        this.readCommitted = readCommitted;
    }

    /** Adds a partition that the image lacks or that the client may not read. */
    void addRefusedPartition(FetchRequestData.FetchTopic topic, int index, Errors error) {
        hasRefusedPartition = true;
        addPartition(new TopicKey(topic.topic(), topic.topicId()), index, error)
                .setHighWatermark(-1)
                .setRecords(new BufferRecords(Unpooled.EMPTY_BUFFER));
    }

    /** Adds a result and takes over its records. */
    void addRead(TopicKey sessionTopic, ReadSession.PartitionRead read, MetadataImage image) {
        recordBytes += read.records().readableBytes();
        TopicKey topic = version >= FIRST_TOPIC_ID_VERSION
                ? new TopicKey("", sessionTopic.topicId())
                : new TopicKey(sessionTopic.name(), Uuid.ZERO_UUID);
        PartitionData partition = addPartition(topic, read.partitionId().index(), read.error())
                .setHighWatermark(read.highWatermark())
                .setLastStableOffset(read.lastStableOffset())
                .setLogStartOffset(read.logStartOffset())
                .setPreferredReadReplica(read.preferredReplicaId())
                .setRecords(new BufferRecords(read.records()));
        for (AbortedTransaction aborted :
                AbortedTransactionOrder.sortByFirstBatch(read.abortedTransactions(), read.records())) {
            partition
                    .abortedTransactions()
                    .add(new FetchResponseData.AbortedTransaction()
                            .setProducerId(aborted.producerId())
                            .setFirstOffset(aborted.firstOffset()));
        }
        LogPosition divergingPosition = read.divergingPosition();
        if (divergingPosition != null) {
            partition.divergingEpoch().setEpoch(divergingPosition.epoch()).setEndOffset(divergingPosition.endOffset());
        }
        LeaderHint hint = version >= FIRST_LEADER_HINT_VERSION
                ? LeaderHint.findHint(image, read.partitionId(), read.error())
                : null;
        if (hint != null) {
            BrokerRegistration leader = hint.leader();
            partition.currentLeader().setLeaderId(leader.brokerId()).setLeaderEpoch(hint.leaderEpoch());
            if (response.nodeEndpoints().find(leader.brokerId()) == null) {
                response.nodeEndpoints()
                        .add(new FetchResponseData.NodeEndpoint()
                                .setNodeId(leader.brokerId())
                                .setHost(leader.selectClientAddress(external).host())
                                .setPort(leader.selectClientAddress(external).port())
                                .setRack(leader.rack()));
            }
        }
    }

    long getRecordBytes() {
        return recordBytes;
    }

    boolean hasRefusedPartition() {
        return hasRefusedPartition;
    }

    FetchResponseData buildResponse(int sessionId) {
        return response.setSessionId(sessionId);
    }

    private PartitionData addPartition(TopicKey topic, int index, Errors error) {
        hasRefusedPartition |= error == Errors.UNKNOWN_TOPIC_ID || error == Errors.UNKNOWN_TOPIC_OR_PARTITION;
        PartitionData partition = new PartitionData()
                .setPartitionIndex(index)
                .setErrorCode(translateError(error).code());
        if (!readCommitted) {
            partition.setAbortedTransactions(null);
        }
        topics.computeIfAbsent(topic, this::addTopic).partitions().add(partition);
        return partition;
    }

    private FetchableTopicResponse addTopic(TopicKey topic) {
        FetchableTopicResponse topicResponse =
                new FetchableTopicResponse().setTopic(topic.name()).setTopicId(topic.topicId());
        response.responses().add(topicResponse);
        return topicResponse;
    }

    /** Replaces an error that the request's version does not define with a retriable one that it defines. */
    private Errors translateError(Errors error) {
        if (error == Errors.UNKNOWN_TOPIC_ID && version < FIRST_TOPIC_ID_VERSION) {
            return Errors.UNKNOWN_TOPIC_OR_PARTITION;
        }
        return error == Errors.KAFKA_STORAGE_ERROR && version < FIRST_STORAGE_ERROR_VERSION
                ? Errors.NOT_LEADER_OR_FOLLOWER
                : error;
    }
}
