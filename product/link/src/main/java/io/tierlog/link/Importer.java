package io.tierlog.link;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/** Copies the partitions of one link that this broker leads. {@link #copyPartitions} runs on a thread of its own, which owns the state. */
final class Importer {
    /** For all links together: the bytes that may await their acknowledgement, and also those that fetches in flight may ask for. */
    private static final long WINDOW_BYTES =
            Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32);

    private static final int MAX_FETCH_BYTES = 4 << 20;
    private static final int MAX_PARTITION_FETCH_BYTES = 1 << 20;
    private static final int IDLE_WAIT_MS = 250;
    /** The wait for records while a partition that the fetch omits may soon need one. */
    private static final int BUSY_WAIT_MS = 20;

    /** Each fetch lists all partitions, so one that has returned few bytes delays the next to the same leader. */
    private static final long SMALL_FETCH_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    private static final int SMALL_FETCH_BYTES = 128 << 10;

    private static final long SCAN_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    /** Later versions name topics only by id. */
    private static final short LAST_FETCH_VERSION_WITH_NAMES = 12;

    private final LinkHost host;
    private final Link link;
    private final ClusterClient sourceCluster;
    private final ClusterClient localCluster;
    private final ImportMeter meter = new ImportMeter(System.nanoTime());
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    /** A partition that has got records moves to the end, because a response serves partitions in the order of the request. */
    private final LinkedHashSet<PartitionImport> fetchOrder = new LinkedHashSet<>();

    private final Map<PartitionId, PartitionImport> imports = new ConcurrentHashMap<>();
    private final Map<Node, Long> nextFetchNanos = new HashMap<>();
    private Map<UUID, Topic> scannedTopics = Map.of();
    private long nextScanNanos = System.nanoTime();
    private volatile @Nullable ClusterConnection wakeUpTarget;

    Importer(LinkHost host, Link link, ClusterClient sourceCluster, ClusterClient localCluster) {
        this.host = host;
        this.link = link;
        this.sourceCluster = sourceCluster;
        this.localCluster = localCluster;
    }

    ImportMeter.Rates getRates() {
        return imports.isEmpty() ? new ImportMeter.Rates(0, 0) : meter.getRates();
    }

    @Nullable
    String findProblem(PartitionId partitionId) {
        PartitionImport partition = imports.get(partitionId);
        return partition == null ? null : partition.getProblem();
    }

    /** Returns when the thread is interrupted or no partition is left. After an exception, the next call starts over. */
    void copyPartitions() {
        imports.clear();
        fetchOrder.clear();
        scanImage();
        if (imports.isEmpty()) {
            return;
        }
        try (ClusterConnection source = new ClusterConnection(sourceCluster);
                ClusterConnection local = new ClusterConnection(localCluster)) {
            wakeUpTarget = source;
            setTopics(source, local);
            while (!imports.isEmpty() && !Thread.currentThread().isInterrupted()) {
                runIteration(source, local);
            }
        } finally {
            wakeUpTarget = null;
        }
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    private void runIteration(ClusterConnection source, ClusterConnection local) {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
        long nowNanos = System.nanoTime();
        meter.advanceTime(nowNanos);
        if (nowNanos - nextScanNanos >= 0 && host.getImage().topics() != scannedTopics) {
            nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
            scanImage();
            setTopics(source, local);
        }
        long windowBytes = WINDOW_BYTES / Math.max(1, host.getImage().links().size());
        nextFetchNanos.values().removeIf(timeNanos -> nowNanos - timeNanos >= 0);
        List<PartitionImport> localReads = new ArrayList<>();
        List<PartitionImport> sourceReads = new ArrayList<>();
        boolean isPartitionOmitted = false;
        for (PartitionImport partition : fetchOrder) {
            PartitionImport.Phase phase = partition.getPhase(nowNanos);
            boolean hasCapacity = partition.getPendingBytes() < windowBytes / 2;
            isPartitionOmitted |= !hasCapacity;
            switch (phase) {
                case IDLE -> partition.findEndOffset();
                case READING_LAST_RECORD -> localReads.add(partition);
                case COMPARING, COPYING -> {
                    if (hasCapacity) {
                        sourceReads.add(partition);
                    }
                }
                case WAITING -> {}
            }
        }
        sendFetches(local, localReads, windowBytes, IDLE_WAIT_MS);
        String clusterId = source.getClusterId();
        if (clusterId != null && !clusterId.equals(link.source().clusterId())) {
            sourceReads.forEach(partition ->
                    partition.setProblem("The source's address leads to another cluster, with clusterId=" + clusterId));
            source.refreshMetadata();
        } else if (meter.getPendingBytes() < windowBytes && meter.getAllowedBytes() > 0) {
            sendFetches(
                    source,
                    sourceReads,
                    Math.min(windowBytes, meter.getAllowedBytes()),
                    isPartitionOmitted ? BUSY_WAIT_MS : IDLE_WAIT_MS);
        }
        local.poll(0);
        source.poll(tasks.isEmpty() ? BUSY_WAIT_MS : 0);
    }

    private void scanImage() {
        scannedTopics = host.getImage().topics();
        Set<PartitionId> ledPartitions = new HashSet<>();
        int partitionCount = 0;
        for (Topic topic : host.listTopics(link.name())) {
            for (int index = 0;
                    topic.followsSource() && index < topic.partitions().size();
                    index++) {
                if (LinkHost.getLink(topic).stopReasons().containsKey(index)) {
                    continue;
                }
                partitionCount++;
                PartitionState state = topic.partitions().get(index).state();
                if (state.hasWritableLeader() && state.leaderId() == host.brokerId()) {
                    PartitionId partitionId = new PartitionId(topic.topicId(), index);
                    ledPartitions.add(partitionId);
                    PartitionImport current = imports.get(partitionId);
                    if (current == null || current.getLeaderEpoch() != state.leaderEpoch()) {
                        imports.put(partitionId, new PartitionImport(host, this::postTask, meter, topic, index));
                    }
                }
            }
        }
        imports.keySet().retainAll(ledPartitions);
        fetchOrder.retainAll(new HashSet<>(imports.values()));
        fetchOrder.addAll(imports.values());
        meter.setLimit((double) link.maxBytesPerSecond() * ledPartitions.size() / Math.max(1, partitionCount));
    }

    private void setTopics(ClusterConnection source, ClusterConnection local) {
        Set<String> names = fetchOrder.stream()
                .map(partition -> partition.getName().topic())
                .collect(Collectors.toSet());
        source.setTopics(names);
        local.setTopics(names);
    }

    private void postTask(Runnable task) {
        tasks.add(task);
        ClusterConnection connection = wakeUpTarget;
        if (connection != null) {
            connection.wakeUp();
        }
    }

    /** Sends one fetch to each idle leader of {@code partitions}. All leaders share {@code totalBytes}. */
    private void sendFetches(
            ClusterConnection connection, List<PartitionImport> partitions, long totalBytes, int maxWaitMs) {
        Map<Node, Map<PartitionImport, FetchRequest.PartitionData>> fetchesByNode = new HashMap<>();
        for (PartitionImport partition : partitions) {
            ClusterConnection.Leader leader = connection.findLeader(partition.getName());
            FetchRequest.PartitionData fetch =
                    leader == null ? null : partition.createFetch(leader, MAX_PARTITION_FETCH_BYTES);
            if (leader != null && fetch != null) {
                fetchesByNode
                        .computeIfAbsent(leader.node(), _ -> new LinkedHashMap<>())
                        .put(partition, fetch);
            } else {
                connection.refreshMetadata();
            }
        }
        int maxBytes = Math.clamp(totalBytes / Math.max(1, fetchesByNode.size()), 1, MAX_FETCH_BYTES);
        fetchesByNode.forEach((node, fetches) -> {
            if (!nextFetchNanos.containsKey(node) && connection.prepareNode(node)) {
                sendFetch(connection, node, fetches, maxBytes, maxWaitMs);
            }
        });
    }

    private void sendFetch(
            ClusterConnection connection,
            Node node,
            Map<PartitionImport, FetchRequest.PartitionData> fetches,
            int maxBytes,
            int maxWaitMs) {
        Map<TopicPartition, FetchRequest.PartitionData> request = new LinkedHashMap<>();
        Map<Uuid, String> topicNames = new HashMap<>();
        Map<PartitionImport, Integer> attempts = new LinkedHashMap<>();
        fetches.forEach((partition, fetch) -> {
            request.put(partition.getName(), fetch);
            topicNames.put(fetch.topicId, partition.getName().topic());
            attempts.put(partition, partition.startFetch());
        });
        short maxVersion = topicNames.containsKey(Uuid.ZERO_UUID)
                ? LAST_FETCH_VERSION_WITH_NAMES
                : ApiKeys.FETCH.latestVersion(false);
        long startNanos = System.nanoTime();
        var _ = connection
                .sendRequest(
                        node,
                        FetchRequest.Builder.forConsumer(maxVersion, maxWaitMs, 1, request)
                                .setMaxBytes(maxBytes))
                // The task runs outside the client's callback, which would swallow its exceptions.
                .whenComplete((response, failure) -> tasks.add(() -> {
                    Map<TopicPartition, FetchResponseData.PartitionData> results =
                            failure == null ? indexResults((FetchResponse) response, topicNames) : Map.of();
                    if (results.values().stream()
                                    .mapToLong(FetchResponse::recordsSize)
                                    .sum()
                            < Math.min(SMALL_FETCH_BYTES, maxBytes)) {
                        nextFetchNanos.put(node, startNanos + SMALL_FETCH_INTERVAL_NANOS);
                    }
                    attempts.forEach((partition, attempt) -> {
                        FetchResponseData.PartitionData result = results.get(partition.getName());
                        if (failure != null) {
                            partition.setProblem(ClusterClient.describeFailure(failure));
                        } else if (result != null && result.errorCode() != Errors.NONE.code()) {
                            connection.refreshMetadata();
                        }
                        if (fetchOrder.contains(partition) && partition.finishFetch(attempt, result)) {
                            fetchOrder.addLast(partition);
                        }
                    });
                }));
    }

    private static Map<TopicPartition, FetchResponseData.PartitionData> indexResults(
            FetchResponse response, Map<Uuid, String> topicNames) {
        Map<TopicPartition, FetchResponseData.PartitionData> results = new HashMap<>();
        for (FetchResponseData.FetchableTopicResponse topic : response.data().responses()) {
            String name = topic.topicId().equals(Uuid.ZERO_UUID) ? topic.topic() : topicNames.get(topic.topicId());
            topic.partitions()
                    .forEach(result -> results.put(new TopicPartition(name, result.partitionIndex()), result));
        }
        return results;
    }
}
