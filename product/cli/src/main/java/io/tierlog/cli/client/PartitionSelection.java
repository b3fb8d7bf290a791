package io.tierlog.cli.client;

import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select all partitions of a topic, or one. */
@SuppressWarnings("NullAway.Init")
final class PartitionSelection {
    @Option(names = "--topic", required = true, paramLabel = "NAME", description = "The topic.")
    String topic;

    @Option(names = "--partition", paramLabel = "N", description = "Only this partition.")
    @Nullable
    Integer partitionIndex;

    List<TopicPartition> listPartitions(Admin admin) throws ExecutionException, InterruptedException {
        return PartitionOffsets.listPartitions(admin, topic, partitionIndex);
    }
}
