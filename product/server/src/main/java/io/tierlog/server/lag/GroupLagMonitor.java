package io.tierlog.server.lag;

import io.tierlog.common.Metrics;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;

/**
 * Samples the lag of the groups that one broker coordinates, one group at a time. The end offsets come from the metadata,
 * so no other broker is asked. Thread-safe; the sampling has its own event loop, since it visits every partition.
 */
public final class GroupLagMonitor {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(10);
    private static final Duration GROUP_INTERVAL = Duration.ofMillis(5);

    /** The number of pairs of a group and a topic that are reported: those with the most records. */
    private static final int MAX_LAG_COUNT = 1000;

    private static final Comparator<GroupLag> BY_RECORD_COUNT = Comparator.comparingLong(GroupLag::recordCount);

    private final NodeEnvironment environment;
    private final Supplier<MetadataImage> imageSupplier;
    private final EventLoop loop;
    private final GroupCoordinator coordinator;
    private final EndOffsetHistory history = new EndOffsetHistory();
    private volatile List<GroupLag> lags = List.of();

    public GroupLagMonitor(
            NodeEnvironment environment, Supplier<MetadataImage> imageSupplier, GroupCoordinator coordinator) {
        this.environment = environment;
        this.imageSupplier = imageSupplier;
        this.loop = environment.threads().createEventLoop("group-lag");
        this.coordinator = coordinator;
        registerGauges("group_lag_records", "Records of a topic after the committed offsets of a group", lag ->
                (double) lag.recordCount());
        registerGauges(
                "group_lag_seconds",
                "A lower bound on the age of the oldest record of a topic that a group has not consumed",
                lag -> lag.ageMs() / 1e3);
        loop.execute(this::startSample);
    }

    /** Returns the latest complete sample. */
    public List<GroupLag> getLags() {
        return lags;
    }

    private void registerGauges(String name, String help, ToDoubleFunction<GroupLag> value) {
        environment
                .metrics()
                .registerFamily(
                        name,
                        help,
                        Metrics.Type.GAUGE,
                        () -> lags.stream()
                                .collect(Collectors.toMap(
                                        lag -> Metrics.formatLabel("group", lag.groupId()) + ","
                                                + Metrics.formatLabel("topic", lag.topic()),
                                        value::applyAsDouble)));
    }

    private void startSample() {
        MetadataImage image = imageSupplier.get();
        Map<UUID, long[]> endOffsets = new HashMap<>();
        for (Topic topic : image.topics().values()) {
            endOffsets.put(
                    topic.topicId(),
                    IntStream.range(0, topic.partitions().size())
                            .mapToLong(index -> findEndOffset(image, topic, index))
                            .toArray());
        }
        history.addSample(environment.clock().getMonotonicNanos() / 1_000_000, endOffsets);
        // While a coordinator loads, the groups are unknown, and are left out until the next sample.
        loop.handleCompletion(
                coordinator.listGroups(),
                groups -> sampleNextGroup(groups.iterator(), new PriorityQueue<>(BY_RECORD_COUNT)),
                _ -> finishSample(List.of()));
    }

    private void sampleNextGroup(Iterator<ListedGroup> groups, Queue<GroupLag> sample) {
        if (!groups.hasNext()) {
            finishSample(List.copyOf(sample));
            return;
        }
        String groupId = groups.next().groupId();
        Runnable continuation = () -> loop.schedule(GROUP_INTERVAL, () -> sampleNextGroup(groups, sample));
        loop.handleCompletion(
                coordinator.fetchOffsets(
                        new OffsetFetchRequestGroup().setGroupId(groupId).setTopics(null)),
                response -> {
                    response.topics().forEach(offsets -> addLag(groupId, offsets, sample));
                    continuation.run();
                },
                _ -> continuation.run());
    }

    private void finishSample(List<GroupLag> sample) {
        lags = sample;
        loop.schedule(SAMPLE_INTERVAL, this::startSample);
    }

    private void addLag(String groupId, OffsetFetchResponseTopics offsets, Queue<GroupLag> sample) {
        MetadataImage image = imageSupplier.get();
        Topic topic = image.getTopic(offsets.name());
        if (topic == null) {
            return;
        }
        long recordCount = 0;
        long ageMs = 0;
        for (OffsetFetchResponsePartitions committed : offsets.partitions()) {
            int index = committed.partitionIndex();
            if (index >= topic.partitions().size()) {
                continue;
            }
            RemoteLog log = topic.partitions().get(index).remoteLog();
            long startOffset = log.skipGaps(Math.max(committed.committedOffset(), log.logStartOffset()));
            long endOffset = findEndOffset(image, topic, index);
            if (startOffset < endOffset) {
                recordCount += endOffset
                        - startOffset
                        - log.gaps().stream()
                                .filter(gap -> gap.startOffset() >= startOffset)
                                .mapToLong(gap -> gap.endOffset() - gap.startOffset())
                                .sum();
                ageMs = Math.max(ageMs, history.computeAgeMs(new PartitionId(topic.topicId(), index), startOffset));
            }
        }
        sample.add(new GroupLag(groupId, topic.name(), recordCount, ageMs));
        if (sample.size() > MAX_LAG_COUNT) {
            sample.remove();
        }
    }

    private static long findEndOffset(MetadataImage image, Topic topic, int index) {
        return Math.max(
                topic.partitions().get(index).remoteLog().endOffset(),
                image.getCommittedLog(new PartitionId(topic.topicId(), index)).endOffset());
    }
}
