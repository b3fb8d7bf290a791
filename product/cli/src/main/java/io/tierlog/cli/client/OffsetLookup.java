package io.tierlog.cli.client;

import io.tierlog.common.Endpoint;
import io.tierlog.server.operator.OperatorClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/**
 * Looks up offsets that depend on the end of a partition. A new leader below {@code min.insync.replicas} may be unable to prove
 * that end, like a reader while the partition has no leader. The admin client would retry the refusal until its timeout,
 * although records are readable.
 */
final class OffsetLookup {
    private static final short LIST_OFFSETS_VERSION = 7;
    private static final short API_VERSIONS_VERSION = 3;
    private static final short FETCH_VERSION = 12;

    /** @param unprovenPartitions those that may have committed records at or above their entry in {@code offsets} */
    record ReadableEnds(Map<TopicPartition, Long> offsets, Set<TopicPartition> unprovenPartitions) {}

    private final Admin admin;
    private final OperatorClient client;
    private final boolean isReader;
    private final boolean isBucketReader;

    OffsetLookup(Admin admin, OperatorClient client) throws IOException {
        this.admin = admin;
        this.client = client;
        // A reader offers no transaction requests.
        var versions = (ApiVersionsResponse) client.sendKafkaRequest(
                Endpoint.parse(client.findResponsiveServer()),
                new ApiVersionsRequest.Builder().build(API_VERSIONS_VERSION));
        this.isReader = versions.apiVersion(ApiKeys.END_TXN.id) == null;
        // Only a reader without controllers has ACLs of its own.
        this.isBucketReader = isReader && versions.apiVersion(ApiKeys.CREATE_ACLS.id) != null;
    }

    /**
     * Returns the offsets for {@code timestamp}, a time or a constant of {@link ListOffsetsRequest}, without the partitions whose
     * leader cannot prove the answer. An offset is -1 if no record is at or after the time.
     */
    Map<TopicPartition, Long> listProvenOffsets(Collection<TopicPartition> partitions, long timestamp)
            throws ExecutionException, InterruptedException {
        List<TopicPartition> provenPartitions = new ArrayList<>(partitions);
        groupCandidatesByLeader(partitions)
                .forEach((leader, ledPartitions) ->
                        provenPartitions.removeAll(findRefusals(leader, ledPartitions, timestamp)));
        OffsetSpec spec = OffsetSpec.forTimestamp(timestamp);
        if (timestamp < 0) {
            spec = timestamp == ListOffsetsRequest.LATEST_TIMESTAMP ? OffsetSpec.latest() : OffsetSpec.earliest();
        }
        return PartitionOffsets.listOffsets(admin, provenPartitions, spec);
    }

    /** Returns the end of the readable records of each partition, and passes a warning if that may not be the latest offset. */
    ReadableEnds listReadableEnds(Collection<TopicPartition> partitions, Consumer<String> warningListener)
            throws ExecutionException, InterruptedException, IOException {
        Map<TopicPartition, Long> endOffsets = listProvenOffsets(partitions, ListOffsetsRequest.LATEST_TIMESTAMP);
        Set<TopicPartition> unprovenPartitions = new LinkedHashSet<>();
        for (var entry :
                groupCandidatesByLeader(listMissing(partitions, endOffsets)).entrySet()) {
            fetchHighWatermarks(entry.getKey(), entry.getValue()).forEach((partition, offset) -> {
                endOffsets.put(partition, offset);
                unprovenPartitions.add(partition);
                warningListener.accept(
                        "Warning: %s %s and readable up to offset %d; later records may appear when its replicas return"
                                .formatted(
                                        partition,
                                        isReader ? "is without a leader" : "is below min.insync.replicas",
                                        offset));
            });
        }
        // These partitions have changed their leader or ISR since the first request.
        endOffsets.putAll(
                PartitionOffsets.listOffsets(admin, listMissing(partitions, endOffsets), OffsetSpec.latest()));
        return new ReadableEnds(endOffsets, unprovenPartitions);
    }

    /** Returns whether the bootstrap server is a reader. */
    boolean isReader() {
        return isReader;
    }

    /** Returns whether the bootstrap server has {@code metadata.source=bucket}. */
    boolean isBucketReader() {
        return isBucketReader;
    }

    private static List<TopicPartition> listMissing(
            Collection<TopicPartition> partitions, Map<TopicPartition, Long> offsets) {
        return partitions.stream()
                .filter(partition -> !offsets.containsKey(partition))
                .toList();
    }

    /** Returns the partitions that their leader may refuse. A reader does not show the ISR. */
    private Map<Endpoint, List<TopicPartition>> groupCandidatesByLeader(Collection<TopicPartition> partitions)
            throws ExecutionException, InterruptedException {
        Map<String, TopicDescription> topics = admin.describeTopics(partitions.stream()
                        .map(TopicPartition::topic)
                        .distinct()
                        .toList())
                .allTopicNames()
                .get();
        Map<Endpoint, List<TopicPartition>> partitionsByLeader = new LinkedHashMap<>();
        for (TopicPartition partition : partitions) {
            TopicPartitionInfo info = Objects.requireNonNull(topics.get(partition.topic()))
                    .partitions()
                    .get(partition.partition());
            Node leader = info.leader();
            if (leader != null
                    && !leader.isEmpty()
                    && (isReader || info.isr().size() < info.replicas().size())) {
                partitionsByLeader
                        .computeIfAbsent(new Endpoint(leader.host(), leader.port()), _ -> new ArrayList<>())
                        .add(partition);
            }
        }
        return partitionsByLeader;
    }

    private Set<TopicPartition> findRefusals(Endpoint leader, List<TopicPartition> partitions, long timestamp) {
        var targets = partitions.stream()
                .collect(Collectors.toMap(
                        partition -> partition,
                        partition -> new ListOffsetsRequestData.ListOffsetsPartition()
                                .setPartitionIndex(partition.partition())
                                .setTimestamp(timestamp)));
        ListOffsetsRequest request = ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(targets))
                .build(LIST_OFFSETS_VERSION);
        try {
            return ((ListOffsetsResponse) client.sendKafkaRequest(leader, request))
                    .topics().stream()
                            .flatMap(topic -> topic.partitions().stream()
                                    .filter(result -> result.errorCode() == Errors.OFFSET_NOT_AVAILABLE.code())
                                    .map(result -> new TopicPartition(topic.name(), result.partitionIndex())))
                            .collect(Collectors.toSet());
        } catch (IOException _) {
            // The admin client waits for the next leader.
            return Set.of();
        }
    }

    /** A fetch below the log start offset reads no record, and its error comes with the high watermark. */
    private Map<TopicPartition, Long> fetchHighWatermarks(Endpoint leader, List<TopicPartition> partitions)
            throws IOException {
        Map<TopicPartition, FetchRequest.PartitionData> positions = new LinkedHashMap<>();
        partitions.forEach(partition ->
                positions.put(partition, new FetchRequest.PartitionData(Uuid.ZERO_UUID, -1, -1, 0, Optional.empty())));
        FetchResponse response = (FetchResponse) client.sendKafkaRequest(
                leader,
                FetchRequest.Builder.forConsumer(FETCH_VERSION, 0, 0, positions).build(FETCH_VERSION));
        Map<TopicPartition, Long> highWatermarks = new LinkedHashMap<>();
        response.responseData(Map.of(), FETCH_VERSION).forEach((partition, result) -> {
            if (result.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
                highWatermarks.put(partition, Math.max(result.highWatermark(), result.logStartOffset()));
            } else if (!(Errors.forCode(result.errorCode()).exception() instanceof RetriableException)) {
                Errors.forCode(result.errorCode()).maybeThrow();
            }
        });
        return highWatermarks;
    }
}
