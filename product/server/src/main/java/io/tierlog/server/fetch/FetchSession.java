package io.tierlog.server.fetch;

import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.fetch.FetchResponseBuilder.TopicKey;
import io.tierlog.server.network.ClientConnection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntConsumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of one fetch, or of a connection's incremental fetch session (KIP-227). A session belongs to its
 * connection: clients start a new one after a disconnection, so no cache or eviction is needed. Owned by the shard.
 */
final class FetchSession implements ClientConnection.ShardState {
    private final int sessionId;
    private final boolean usesTopicIds;
    private final ReadSession reader;
    private final IntConsumer partitionCountListener;
    private final Set<PartitionId> partitionIds = new HashSet<>();
    private final Map<UUID, TopicKey> topicKeys = new HashMap<>();
    private @Nullable Map<String, UUID> confirmedTopicIds;
    private @Nullable Permissions confirmedPermissions;
    private int nextEpoch = FetchMetadata.nextEpoch(FetchMetadata.INITIAL_EPOCH);

    /** Creates a session; {@code partitionCountListener} receives each change of its partition count. */
    FetchSession(int sessionId, boolean usesTopicIds, ReadSession reader, IntConsumer partitionCountListener) {
        this.sessionId = sessionId;
        this.usesTopicIds = usesTopicIds;
        this.reader = reader;
        this.partitionCountListener = partitionCountListener;
    }

    int getSessionId() {
        return sessionId;
    }

    /** Accepts the next incremental request, or throws {@link RequestException}. */
    void advanceEpoch(int epoch, boolean requestUsesTopicIds) {
        if (epoch != nextEpoch) {
            throw new RequestException(
                    Errors.INVALID_FETCH_SESSION_EPOCH, "sessionEpoch=%d, expected %d".formatted(epoch, nextEpoch));
        }
        if (requestUsesTopicIds != usesTopicIds) {
            throw new RequestException(
                    Errors.FETCH_SESSION_TOPIC_ID_ERROR, "A session cannot switch between topic names and ids");
        }
        nextEpoch = FetchMetadata.nextEpoch(nextEpoch);
    }

    /** Returns whether {@code permissions} allow reading every topic that the session has had. */
    boolean confirmPermissions(Permissions permissions) {
        if (!permissions.equals(confirmedPermissions)
                && !topicKeys.values().stream()
                        .allMatch(key -> permissions.allowsTopic(key.name(), AclOperation.READ))) {
            return false;
        }
        confirmedPermissions = permissions;
        return true;
    }

    /** Returns whether no topic that the session has had is visible under another name or id. */
    @SuppressWarnings("ReferenceEquality") // An unchanged map keeps its identity from one image to the next.
    boolean confirmTopicIds(MetadataImage image) {
        if (confirmedTopicIds != image.topicIdsByName()) {
            for (var entry : topicKeys.entrySet()) {
                Topic topic = image.getVisibleTopic(entry.getKey());
                if (topic != null && !createTopicKey(topic).equals(entry.getValue())) {
                    return false;
                }
            }
            confirmedTopicIds = image.topicIdsByName();
        }
        return true;
    }

    private static TopicKey createTopicKey(Topic topic) {
        return new TopicKey(topic.name(), ImageQueries.convertToKafkaId(topic.getClientTopicId()));
    }

    void updatePartition(Topic topic, FetchRequestData.FetchPartition partition) {
        PartitionId partitionId = new PartitionId(topic.topicId(), partition.partition());
        if (partitionIds.add(partitionId)) {
            topicKeys.put(topic.topicId(), createTopicKey(topic));
            partitionCountListener.accept(1);
        }
        reader.updatePartition(
                partitionId,
                partition.fetchOffset(),
                partition.currentLeaderEpoch(),
                partition.lastFetchedEpoch(),
                Math.max(0, partition.partitionMaxBytes()));
    }

    void removePartition(PartitionId partitionId) {
        if (partitionIds.remove(partitionId)) {
            partitionCountListener.accept(-1);
            reader.removePartition(partitionId);
        }
    }

    boolean isEmpty() {
        return partitionIds.isEmpty();
    }

    /** Returns the name and id under which a topic was added, even if it has been deleted since. */
    TopicKey getTopicKey(UUID topicId) {
        return Objects.requireNonNull(topicKeys.get(topicId));
    }

    ReadSession getReader() {
        return reader;
    }

    @Override
    public void close() {
        partitionCountListener.accept(-partitionIds.size());
        reader.close();
    }
}
