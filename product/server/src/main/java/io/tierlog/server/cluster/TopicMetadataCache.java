package io.tierlog.server.cluster;

import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import io.tierlog.server.api.ImageQueries;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;

/**
 * The encoded Metadata entry of each topic. An entry survives the frequent images that change only cluster time or remote
 * segments, so a response for thousands of partitions usually costs one array copy. Owned by one shard.
 */
final class TopicMetadataCache {
    private record Encoding(short version, int authorizedOperations) {}

    private static final class Entry {
        private final Map<Encoding, byte[]> encodings = new HashMap<>();
        private Topic topic;

        Entry(Topic topic) {
            this.topic = topic;
        }
    }

    /** A topic entry that the generated response class writes from its cached bytes. */
    private static final class EncodedTopic extends MetadataResponseTopic {
        private final byte[] encoded;

        EncodedTopic(String name, byte[] encoded) {
            this.encoded = encoded;
            setName(name);
        }

        @Override
        public void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short version) {
            size.addBytes(encoded.length);
        }

        @Override
        public void write(Writable writable, ObjectSerializationCache cache, short version) {
            writable.writeByteArray(encoded);
        }
    }

    private final Map<UUID, Entry> entries = new HashMap<>();
    private MetadataImage cachedImage = MetadataImage.EMPTY;

    /** Returns the response entry of {@code topic}, which belongs to {@code image}. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    MetadataResponseTopic getTopicMetadata(MetadataImage image, Topic topic, short version, int authorizedOperations) {
        if (image.brokers() != cachedImage.brokers()) {
            entries.clear();
        } else if (image.topicIdsByName() != cachedImage.topicIdsByName()) {
            entries.keySet().removeIf(topicId -> image.getVisibleTopic(topicId) == null);
        }
        cachedImage = image;
        Entry entry = entries.computeIfAbsent(topic.topicId(), _ -> new Entry(topic));
        if (entry.topic != topic && !hasSameStates(entry.topic, topic)) {
            entry.encodings.clear();
        }
        entry.topic = topic;
        return new EncodedTopic(
                topic.name(),
                entry.encodings.computeIfAbsent(
                        new Encoding(version, authorizedOperations), encoding -> encodeTopic(image, topic, encoding)));
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean hasSameStates(Topic first, Topic second) {
        return first.name().equals(second.name())
                && first.partitions().size() == second.partitions().size()
                && second.listChangedIndexes(first.partitions()).stream()
                        .allMatch(index -> first.partitions().get(index).state()
                                == second.partitions().get(index).state());
    }

    private static byte[] encodeTopic(MetadataImage image, Topic topic, Encoding encoding) {
        MetadataResponseTopic result = new MetadataResponseTopic()
                .setName(topic.name())
                .setTopicId(ImageQueries.convertToKafkaId(topic.getClientTopicId()))
                .setIsInternal(topic.getPolicy().internal())
                .setTopicAuthorizedOperations(encoding.authorizedOperations());
        for (Partition partition : topic.partitions()) {
            PartitionState state = partition.state();
            int leaderId = ImageQueries.getListedLeaderId(image, state);
            result.partitions()
                    .add(new MetadataResponsePartition()
                            .setErrorCode(
                                    (leaderId == PartitionState.NO_LEADER ? Errors.LEADER_NOT_AVAILABLE : Errors.NONE)
                                            .code())
                            .setPartitionIndex(result.partitions().size())
                            .setLeaderId(leaderId)
                            .setLeaderEpoch(state.leaderEpoch())
                            .setReplicaNodes(state.replicas())
                            .setIsrNodes(state.isr())
                            .setOfflineReplicas(ImageQueries.getOfflineReplicas(image, state)));
        }
        return MessageUtil.byteBufferToArray(
                MessageUtil.toByteBufferAccessor(result, encoding.version()).buffer());
    }
}
