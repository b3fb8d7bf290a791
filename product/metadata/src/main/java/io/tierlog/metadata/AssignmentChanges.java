package io.tierlog.metadata;

import io.tierlog.metadata.AssignmentSnapshot.TopicAssignment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The difference between an {@link AssignmentSnapshot} and the earlier one at {@code baseIndex} of {@code baseGeneration}.
 *
 * @param header the later snapshot without its topics
 * @param topics the new and the changed ones
 */
public record AssignmentChanges(
        int baseGeneration,
        long baseIndex,
        AssignmentSnapshot header,
        List<TopicChanges> topics,
        List<UUID> removedTopicIds) {
    /** {@code assignment} has only the partitions with {@code partitionIndexes}, which ascend and include every added one. */
    public record TopicChanges(TopicAssignment assignment, List<Integer> partitionIndexes) {}

    /** {@code later} is of the same generation as {@code base}, so no topic has lost a partition. */
    public static AssignmentChanges computeChanges(AssignmentSnapshot base, AssignmentSnapshot later) {
        Map<UUID, TopicAssignment> remainingTopics = indexTopics(base);
        List<TopicChanges> topics = new ArrayList<>();
        for (TopicAssignment topic : later.topics()) {
            TopicAssignment previous = remainingTopics.remove(topic.topicId());
            if (!topic.equals(previous)) {
                List<Integer> indexes = IntStream.range(0, topic.partitions().size())
                        .filter(index -> previous == null || !hasSamePartition(previous, topic, index))
                        .boxed()
                        .toList();
                topics.add(new TopicChanges(
                        new TopicAssignment(
                                topic.topicId(),
                                topic.name(),
                                topic.config(),
                                indexes.stream().map(topic.partitions()::get).toList(),
                                indexes.stream()
                                        .map(topic.deletedEndOffsets()::get)
                                        .toList(),
                                indexes.stream().map(topic.firstOffsets()::get).toList()),
                        indexes));
            }
        }
        return new AssignmentChanges(
                base.generation(),
                base.index(),
                later.withTopics(List.of()),
                topics,
                List.copyOf(remainingTopics.keySet()));
    }

    /** Returns the number of topics and partitions in these changes. */
    public int countEntries() {
        return removedTopicIds.size()
                + topics.stream()
                        .mapToInt(topic -> 1 + topic.partitionIndexes().size())
                        .sum();
    }

    /** Returns the later snapshot, or {@code base} itself if these changes are those of another base. */
    public AssignmentSnapshot applyChanges(AssignmentSnapshot base) {
        if (base.generation() != baseGeneration
                || base.index() != baseIndex
                || !base.clusterId().equals(header.clusterId())) {
            return base;
        }
        Map<UUID, TopicAssignment> mergedTopics = indexTopics(base);
        removedTopicIds.forEach(mergedTopics::remove);
        for (TopicChanges changes : topics) {
            mergedTopics.merge(
                    changes.assignment().topicId(),
                    changes.assignment(),
                    (previous, changed) -> new TopicAssignment(
                            changed.topicId(),
                            changed.name(),
                            changed.config(),
                            setElements(previous.partitions(), changes.partitionIndexes(), changed.partitions()),
                            setElements(
                                    previous.deletedEndOffsets(),
                                    changes.partitionIndexes(),
                                    changed.deletedEndOffsets()),
                            setElements(previous.firstOffsets(), changes.partitionIndexes(), changed.firstOffsets())));
        }
        return header.withTopics(List.copyOf(mergedTopics.values()));
    }

    private static Map<UUID, TopicAssignment> indexTopics(AssignmentSnapshot snapshot) {
        Map<UUID, TopicAssignment> topicsById = new TreeMap<>();
        snapshot.topics().forEach(topic -> topicsById.put(topic.topicId(), topic));
        return topicsById;
    }

    private static boolean hasSamePartition(TopicAssignment previous, TopicAssignment topic, int index) {
        return index < previous.partitions().size()
                && previous.partitions().get(index).equals(topic.partitions().get(index))
                && previous.deletedEndOffsets()
                        .get(index)
                        .equals(topic.deletedEndOffsets().get(index))
                && previous.firstOffsets()
                        .get(index)
                        .equals(topic.firstOffsets().get(index));
    }

    private static <T> List<T> setElements(List<T> previous, List<Integer> indexes, List<T> values) {
        List<T> elements = new ArrayList<>(previous);
        for (int position = 0; position < indexes.size(); position++) {
            int index = indexes.get(position);
            if (index < elements.size()) {
                elements.set(index, values.get(position));
            } else {
                elements.add(values.get(position));
            }
        }
        return elements;
    }
}
