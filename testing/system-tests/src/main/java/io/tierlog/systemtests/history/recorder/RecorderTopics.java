package io.tierlog.systemtests.history.recorder;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;

/** The topics of a recording. Their segments are small and leave the brokers soon, so that both tiers serve reads. */
final class RecorderTopics {
    private static final long SHORT_RETENTION_MS = 20_000;

    private record Topic(
            String suffix, int partitionCount, long retentionMs, int segmentBytes, long localRetentionMs) {}

    private static final Topic TRIMMED = new Topic("trimmed", 3, Event.NONE, 128 << 10, 5000);
    private static final Topic EVICTED = new Topic("evicted", 8, Event.NONE, 256 << 10, 1000);
    private static final List<Topic> TOPICS = List.of(
            EVICTED,
            new Topic("cached", 3, Event.NONE, 4 << 20, 60_000),
            new Topic("expiring", 3, SHORT_RETENTION_MS, 64 << 10, 3000),
            TRIMMED);

    private RecorderTopics() {}

    static List<Partition> createTopics(Admin admin, String namePrefix)
            throws ExecutionException, InterruptedException {
        List<NewTopic> newTopics = new ArrayList<>(TransactionalWorkload.describeTopics(namePrefix));
        newTopics.add(CompactedWorkload.describeTopic(namePrefix));
        newTopics.add(AppendTimeWorkload.describeTopic(namePrefix));
        List<Partition> partitions = new ArrayList<>();
        for (Topic topic : TOPICS) {
            String name = namePrefix + "-" + topic.suffix();
            newTopics.add(new NewTopic(name, topic.partitionCount(), (short) 3)
                    .configs(Map.of(
                            "min.insync.replicas",
                            "2",
                            "remote.storage.enable",
                            "true",
                            "compression.type",
                            topic.equals(TRIMMED) ? "zstd" : "producer",
                            "segment.ms",
                            "30000",
                            "segment.bytes",
                            Integer.toString(topic.segmentBytes()),
                            "retention.ms",
                            Long.toString(topic.retentionMs()),
                            "local.retention.ms",
                            Long.toString(topic.localRetentionMs()))));
            IntStream.range(0, topic.partitionCount())
                    .forEach(index -> partitions.add(new Partition(name, index, topic.retentionMs())));
        }
        admin.createTopics(newTopics).all().get();
        return partitions;
    }

    /** Returns the partition that CreatePartitions adds next. */
    static Partition getNextPartition(String namePrefix, List<TopicPartition> existingPartitions) {
        String name = namePrefix + "-" + EVICTED.suffix();
        long partitionCount = existingPartitions.stream()
                .filter(partition -> partition.topic().equals(name))
                .count();
        return new Partition(name, (int) partitionCount, EVICTED.retentionMs());
    }

    /** Returns whether the workload calls DeleteRecords on {@code topic}. */
    static boolean isTrimmed(String topic) {
        return topic.endsWith("-" + TRIMMED.suffix());
    }
}
