package io.tierlog.link;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.RequestException;
import io.tierlog.common.TopicIds;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicLink;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.jspecify.annotations.Nullable;

/** Moves promoted topics back to the source: it starts the {@link Exporter}, ends the writes here, and translates the group offsets. */
record Reversal(
        LinkHost host, Link link, ClusterClient source, ClusterClient local, ClusterClient imports, Exporter exporter) {
    private static final int SCAN_WAIT_MS = 10;

    /** {@code selection} returns the topics from the current image. */
    CutoverStep reverseTopics(Supplier<List<Topic>> selection, ChangeOrigin origin) {
        if (selection.get().stream().allMatch(Topic::followsSource)) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION, "No selected topic of the link '%s' is promoted".formatted(link.name()));
        }
        startExport(filterTopics(selection.get(), TopicLink.State.PROMOTED), origin);
        List<Topic> writableTopics = filterTopics(selection.get(), TopicLink.State.REVERSING);
        if (!writableTopics.isEmpty()) {
            EndOffsets ends = EndOffsets.fetchOffsets(local, LinkHost.listPartitions(writableTopics));
            ends.awaitQuietPeriod();
            Optional<CutoverStep> obstacle = findObstacle(ends)
                    .or(() -> ends.findChangedPartition()
                            .map(partition -> CutoverStep.createBlocked(
                                    "%s still gets records in this cluster; stop its producers. The copy to the source continues"
                                            .formatted(partition))));
            if (obstacle.isPresent()) {
                return obstacle.get();
            }
            changeState(writableTopics, TopicLink.State.DRAINING, 0, origin);
        }
        List<Topic> drainingTopics = filterTopics(selection.get(), TopicLink.State.DRAINING);
        String warning = "";
        if (!drainingTopics.isEmpty()) {
            EndOffsets ends = EndOffsets.fetchOffsets(local, LinkHost.listPartitions(drainingTopics));
            Optional<CutoverStep> obstacle = findObstacle(ends);
            if (obstacle.isPresent()) {
                return obstacle.get();
            }
            warning = copyGroupOffsets(ends.offsets().keySet());
            changeState(drainingTopics, TopicLink.State.REVERSED, 0, origin);
        }
        return CutoverStep.createDone(filterTopics(selection.get(), TopicLink.State.REVERSED), warning);
    }

    private static List<Topic> filterTopics(List<Topic> topics, TopicLink.State state) {
        return topics.stream()
                .filter(topic -> LinkHost.getLink(topic).state() == state)
                .toList();
    }

    private void changeState(List<Topic> topics, TopicLink.State state, long producerId, ChangeOrigin origin) {
        ClusterClient.awaitResult(host.controller()
                .sendRequest(new ControllerRequest.ReverseTopics(
                                link.name(), topics.stream().map(Topic::topicId).toList(), state, producerId)
                        .withOrigin(origin)));
    }

    private void startExport(List<Topic> topics, ChangeOrigin origin) {
        if (topics.isEmpty()) {
            return;
        }
        var descriptions = ClusterClient.awaitResult(source.obtainAdmin()
                .describeTopics(topics.stream().map(Topic::name).toList())
                .allTopicNames());
        for (Topic topic : topics) {
            TopicDescription description = Objects.requireNonNull(descriptions.get(topic.name()));
            if (!TopicIds.convertFromKafkaId(description.topicId())
                    .equals(LinkHost.getLink(topic).sourceTopicId())) {
                throw new RequestException(
                        Errors.POLICY_VIOLATION, "Topic '%s' was created again in the source".formatted(topic.name()));
            }
            if (description.partitions().size() < topic.partitions().size()) {
                throw new RequestException(
                        Errors.POLICY_VIOLATION,
                        "Topic '%s' has %d partitions; add the missing ones to the source"
                                .formatted(topic.name(), topic.partitions().size()));
            }
        }
        List<TopicPartition> partitions = LinkHost.listPartitions(topics);
        EndOffsets sourceEnds = EndOffsets.fetchOffsets(source, partitions);
        for (Topic topic : topics) {
            for (TopicPartition partition : LinkHost.listPartitions(List.of(topic))) {
                long promotionOffset = LinkHost.getLink(topic).getPromotionOffset(partition.partition());
                if (sourceEnds.getOffset(partition) != promotionOffset) {
                    throw new RequestException(
                            Errors.POLICY_VIOLATION,
                            "The source's %s has changed since the promotion: it ends at offset=%d instead of %d"
                                    .formatted(partition, sourceEnds.getOffset(partition), promotionOffset));
                }
            }
        }
        changeState(topics, TopicLink.State.REVERSING, allocateProducerId(partitions.getFirst()), origin);
    }

    private long allocateProducerId(TopicPartition partition) {
        try (ClusterConnection connection = new ClusterConnection(source)) {
            connection.setTopics(Set.of(partition.topic()));
            var request = new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                    .setTransactionalId(null)
                    .setTransactionTimeoutMs(Integer.MAX_VALUE));
            var response = (InitProducerIdResponse) connection.awaitResponse(
                    connection.sendRequest(connection.awaitLeader(partition).node(), request));
            response.error().maybeThrow();
            return response.data().producerId();
        }
    }

    private Optional<CutoverStep> findObstacle(EndOffsets ends) {
        for (TopicPartition partition : ends.offsets().keySet()) {
            PartitionExport export = exporter.findExport(partition);
            String problem = export == null ? "The copy has not started" : export.getProblem();
            if (problem != null) {
                return Optional.of(CutoverStep.createBlocked(partition + ": " + problem));
            }
        }
        long remainingCount = ends.countRemainingOffsets(
                partition -> getExport(partition).getPosition().offset());
        return ends.findOpenTransaction()
                .map(partition -> CutoverStep.createBlocked("This cluster has an open transaction in " + partition))
                .or(() ->
                        remainingCount > 0 ? Optional.of(CutoverStep.createCopying(remainingCount)) : Optional.empty());
    }

    private PartitionExport getExport(TopicPartition partition) {
        PartitionExport export = exporter.findExport(partition);
        if (export == null) {
            throw new KafkaException("The copy of %s has moved to another broker".formatted(partition));
        }
        return export;
    }

    /**
     * Copies the offsets that have changed here since their import, and those that the source lacks. Returns a warning about the groups that have
     * members in the source, whose offsets stay.
     */
    private String copyGroupOffsets(Set<TopicPartition> partitions) {
        SortedMap<String, KafkaFuture<Void>> commits = new TreeMap<>();
        try (Consumer<byte[], byte[]> consumer = exporter.createConsumer(SCAN_WAIT_MS)) {
            var localOffsets = local.listGroupOffsets(true);
            var importedOffsets = imports.listGroupOffsets(localOffsets.keySet(), false);
            var sourceOffsets = source.listGroupOffsets(localOffsets.keySet(), false);
            localOffsets.forEach((groupId, offsets) -> {
                Map<TopicPartition, OffsetAndMetadata> translatedOffsets = new HashMap<>();
                ClusterClient.awaitResult(offsets).forEach((partition, offset) -> {
                    if (offset == null || !partitions.contains(partition)) {
                        return;
                    }
                    OffsetAndMetadata imported = findOffset(importedOffsets, groupId, partition);
                    if (imported == null
                            || imported.offset() != offset.offset()
                            || findOffset(sourceOffsets, groupId, partition) == null) {
                        long sourceOffset = getExport(partition)
                                .translateOffset(offset.offset(), range -> countRecords(consumer, partition, range));
                        translatedOffsets.put(partition, new OffsetAndMetadata(sourceOffset, offset.metadata()));
                    }
                });
                if (!translatedOffsets.isEmpty()) {
                    commits.put(
                            groupId,
                            source.obtainAdmin()
                                    .alterConsumerGroupOffsets(groupId, translatedOffsets)
                                    .all());
                }
            });
        }
        List<String> activeGroups = new ArrayList<>();
        commits.forEach((groupId, commit) -> {
            try {
                ClusterClient.awaitResult(commit);
            } catch (UnknownMemberIdException e) {
                activeGroups.add(groupId);
            }
        });
        return activeGroups.isEmpty()
                ? ""
                : "These groups have members in the source, and keep their offsets there: "
                        + String.join(", ", activeGroups);
    }

    private static @Nullable OffsetAndMetadata findOffset(
            Map<String, KafkaFuture<Map<TopicPartition, OffsetAndMetadata>>> offsets,
            String groupId,
            TopicPartition partition) {
        return ClusterClient.awaitResult(Objects.requireNonNull(offsets.get(groupId)))
                .get(partition);
    }

    private static long countRecords(Consumer<byte[], byte[]> consumer, TopicPartition partition, OffsetRange range) {
        consumer.assign(List.of(partition));
        consumer.seek(partition, range.startOffset());
        long recordCount = 0;
        for (long position = range.startOffset(); position < range.endOffset(); ) {
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(ClusterClient.TIMEOUT_MS))) {
                recordCount += record.offset() < range.endOffset() ? 1 : 0;
            }
            if (consumer.position(partition) == position) {
                throw new KafkaException("Cannot read %s at offset=%d".formatted(partition, position));
            }
            position = consumer.position(partition);
        }
        return recordCount;
    }
}
