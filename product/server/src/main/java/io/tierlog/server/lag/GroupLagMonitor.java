package io.tierlog.server.lag;

import io.tierlog.common.Metrics;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;

/**
 * Samples the lag of the groups that one broker coordinates, one group at a time. The end offsets of their topics come from the active controller,
 * so no other broker is asked. Thread-safe; the sampling has its own event loop.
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
    private final ControllerClient controller;
    private final EndOffsetHistory history = new EndOffsetHistory();

    /** The end offsets of the current sample, by topic id. A topic joins it with the first group that has offsets for it. */
    private Map<UUID, long[]> endOffsets = new HashMap<>();

    /** They stand in for the reports that a new or unreachable controller lacks. */
    private Map<UUID, long[]> previousEndOffsets = Map.of();

    private volatile List<GroupLag> lags = List.of();

    public GroupLagMonitor(
            NodeEnvironment environment,
            Supplier<MetadataImage> imageSupplier,
            GroupCoordinator coordinator,
            ControllerClient controller) {
        this.environment = environment;
        this.imageSupplier = imageSupplier;
        this.loop = environment.threads().createEventLoop("group-lag");
        this.coordinator = coordinator;
        this.controller = controller;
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
        previousEndOffsets = endOffsets;
        endOffsets = new HashMap<>();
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
                response -> sampleEndOffsets(response.topics(), () -> {
                    response.topics().forEach(offsets -> addLag(groupId, offsets, sample));
                    continuation.run();
                }),
                _ -> continuation.run());
    }

    /** Adds the topics of {@code groupOffsets} to {@link #endOffsets}, and then runs {@code onSampled}. */
    private void sampleEndOffsets(List<OffsetFetchResponseTopics> groupOffsets, Runnable onSampled) {
        MetadataImage image = imageSupplier.get();
        List<UUID> addedTopicIds = new ArrayList<>();
        for (OffsetFetchResponseTopics offsets : groupOffsets) {
            Topic topic = image.getTopic(offsets.name());
            if (topic != null && !endOffsets.containsKey(topic.topicId())) {
                addedTopicIds.add(topic.topicId());
                endOffsets.put(
                        topic.topicId(),
                        Arrays.copyOf(
                                previousEndOffsets.getOrDefault(topic.topicId(), new long[0]),
                                topic.partitions().size()));
            }
        }
        if (addedTopicIds.isEmpty() || !controller.isConnected()) {
            onSampled.run();
            return;
        }
        loop.handleCompletion(
                controller.sendRequest(new ControllerRequest.DescribeEndOffsets(addedTopicIds)),
                response -> {
                    response.topics().forEach(this::raiseEndOffsets);
                    onSampled.run();
                },
                _ -> onSampled.run());
    }

    private void raiseEndOffsets(ControllerRequest.TopicEndOffsets reported) {
        long[] offsets = Objects.requireNonNull(endOffsets.get(reported.topicId()));
        for (int index = 0;
                index < Math.min(offsets.length, reported.endOffsets().size());
                index++) {
            offsets[index] = Math.max(offsets[index], reported.endOffsets().get(index));
        }
    }

    private void finishSample(List<GroupLag> sample) {
        lags = sample;
        loop.schedule(SAMPLE_INTERVAL, this::startSample);
    }

    private void addLag(String groupId, OffsetFetchResponseTopics offsets, Queue<GroupLag> sample) {
        MetadataImage image = imageSupplier.get();
        Topic topic = image.getTopic(offsets.name());
        long[] sampledOffsets = topic == null ? null : endOffsets.get(topic.topicId());
        if (topic == null || sampledOffsets == null) {
            return;
        }
        long recordCount = 0;
        long ageMs = 0;
        for (OffsetFetchResponsePartitions committed : offsets.partitions()) {
            int index = committed.partitionIndex();
            if (index >= sampledOffsets.length) {
                continue;
            }
            RemoteLog log = topic.partitions().get(index).remoteLog();
            long startOffset = log.skipGaps(Math.max(committed.committedOffset(), log.logStartOffset()));
            long endOffset = Math.max(log.endOffset(), sampledOffsets[index]);
            if (startOffset < endOffset) {
                recordCount += new OffsetRange(startOffset, endOffset).countOffsetsOutside(log.gaps());
                ageMs = Math.max(ageMs, history.computeAgeMs(new PartitionId(topic.topicId(), index), startOffset));
                ageMs = Math.max(ageMs, computeUploadAgeMs(image, log, startOffset));
            }
        }
        sample.add(new GroupLag(groupId, topic.name(), recordCount, ageMs));
        if (sample.size() > MAX_LAG_COUNT) {
            sample.remove();
        }
    }

    /** Returns the time since the first recent segment with {@code offset} or a later one was uploaded, or 0. It needs no earlier sample. */
    private static long computeUploadAgeMs(MetadataImage image, RemoteLog log, long offset) {
        return log.segments().stream()
                .filter(segment -> segment.endOffset() > offset)
                .findFirst()
                .map(segment -> image.clusterTimeMs() - segment.commitTimeMs())
                .orElse(0L);
    }
}
