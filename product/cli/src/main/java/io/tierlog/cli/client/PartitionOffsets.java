package io.tierlog.cli.client;

import io.tierlog.cli.support.CommandException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** Look-ups of partitions and offsets that several commands share. */
public final class PartitionOffsets {
    private PartitionOffsets() {}

    static TopicDescription describeTopic(Admin admin, String topic) throws ExecutionException, InterruptedException {
        try {
            return Objects.requireNonNull(
                    admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic));
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof UnknownTopicOrPartitionException) {
                throw new CommandException("The topic " + topic + " does not exist; 'tierlog topic create' creates it");
            }
            throw failure;
        }
    }

    /** Returns every partition of {@code topic}, or only {@code partitionIndex} if that is not null. */
    public static List<TopicPartition> listPartitions(Admin admin, String topic, @Nullable Integer partitionIndex)
            throws ExecutionException, InterruptedException {
        int partitionCount = describeTopic(admin, topic).partitions().size();
        if (partitionIndex == null) {
            return IntStream.range(0, partitionCount)
                    .mapToObj(index -> new TopicPartition(topic, index))
                    .toList();
        }
        if (partitionIndex < 0 || partitionIndex >= partitionCount) {
            throw new CommandException("--partition is %d, but the topic %s has the partitions 0 to %d"
                    .formatted(partitionIndex, topic, partitionCount - 1));
        }
        return List.of(new TopicPartition(topic, partitionIndex));
    }

    /** Returns the offsets in the order of {@code partitions}; -1 where no record is at or after a given time. */
    public static Map<TopicPartition, Long> listOffsets(
            Admin admin, Collection<TopicPartition> partitions, OffsetSpec spec)
            throws ExecutionException, InterruptedException {
        var result =
                admin.listOffsets(partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> spec)));
        Map<TopicPartition, Long> offsets = new LinkedHashMap<>();
        for (TopicPartition partition : partitions) {
            offsets.put(partition, result.partitionResult(partition).get().offset());
        }
        return offsets;
    }
}
