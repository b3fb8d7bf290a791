package io.tierlog.link;

import io.tierlog.common.io.Futures;
import io.tierlog.coordinator.consumer.TopicPattern;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsResult;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.network.Selectable;
import org.jspecify.annotations.Nullable;

/** Blocking calls of the stock admin client to one cluster. It connects at the first call. Thread-safe. */
final class ClusterClient implements AutoCloseable {
    static final int TIMEOUT_MS = 10_000;
    static final String CLIENT_ID = "tierlog-link";

    private final Map<String, Object> settings;
    private @Nullable Admin admin;
    private boolean closed;

    ClusterClient(Map<String, String> connectionSettings, String clientId) {
        settings = new HashMap<>(connectionSettings);
        settings.put(CommonClientConfigs.CLIENT_ID_CONFIG, clientId);
        settings.put(CommonClientConfigs.METRIC_REPORTER_CLASSES_CONFIG, "");
        settings.put(CommonClientConfigs.ENABLE_METRICS_PUSH_CONFIG, false);
        settings.put(CommonClientConfigs.RECEIVE_BUFFER_CONFIG, Selectable.USE_DEFAULT_BUFFER_SIZE);
        settings.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, TIMEOUT_MS);
        settings.put(CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG, TIMEOUT_MS);
    }

    static ClusterClient createForSource(String bootstrapServers, Map<String, String> securitySettings) {
        Map<String, String> settings = new HashMap<>(securitySettings);
        settings.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
        return new ClusterClient(settings, CLIENT_ID);
    }

    /** Returns the result of {@code future}, or throws its unchecked failure, or else a {@link KafkaException}. */
    static <T> T awaitResult(Future<T> future) {
        try {
            return future.get();
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure
                    ? failure
                    : new KafkaException("No answer arrived", e.getCause());
        }
    }

    static String describeFailure(Throwable failure) {
        Throwable cause = Futures.unwrapCause(failure);
        String message =
                Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
        return cause.getCause() == null ? message : message + ": " + describeFailure(cause.getCause());
    }

    Map<String, Object> getSettings() {
        return Collections.unmodifiableMap(settings);
    }

    synchronized Admin obtainAdmin() {
        if (closed) {
            throw new KafkaException("The link has been changed or deleted");
        }
        if (admin == null) {
            admin = Admin.create(settings);
        }
        return admin;
    }

    String fetchClusterId() {
        return Objects.requireNonNullElse(
                awaitResult(obtainAdmin().describeCluster().clusterId()), "");
    }

    /** Returns the names that {@code pattern} matches, without those of internal topics. */
    List<String> listTopics(String pattern) {
        TopicPattern compiled = new TopicPattern(pattern);
        return awaitResult(obtainAdmin().listTopics().names()).stream()
                .filter(name -> !name.startsWith("__") && compiled.matchesName(name))
                .sorted()
                .toList();
    }

    Map<TopicPartition, Long> fetchEndOffsets(Collection<TopicPartition> partitions, IsolationLevel isolation) {
        return awaitResult(listOffsets(partitions, OffsetSpec.latest(), new ListOffsetsOptions(isolation))
                        .all())
                .entrySet()
                .stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().offset()));
    }

    ListOffsetsResult listOffsets(Collection<TopicPartition> partitions, OffsetSpec spec, ListOffsetsOptions options) {
        return obtainAdmin()
                .listOffsets(partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> spec)), options);
    }

    /** Returns the pending offsets of every consumer group. With {@code requireStable}, they wait for open transactions. */
    Map<String, KafkaFuture<Map<TopicPartition, OffsetAndMetadata>>> listGroupOffsets(boolean requireStable) {
        return listGroupOffsets(
                awaitResult(obtainAdmin().listGroups().all()).stream()
                        .filter(group -> !group.type().equals(Optional.of(GroupType.SHARE)))
                        .map(GroupListing::groupId)
                        .toList(),
                requireStable);
    }

    Map<String, KafkaFuture<Map<TopicPartition, OffsetAndMetadata>>> listGroupOffsets(
            Collection<String> groupIds, boolean requireStable) {
        ListConsumerGroupOffsetsResult result = obtainAdmin()
                .listConsumerGroupOffsets(
                        groupIds.stream()
                                .distinct()
                                .collect(Collectors.toMap(groupId -> groupId, _ -> new ListConsumerGroupOffsetsSpec())),
                        new ListConsumerGroupOffsetsOptions().requireStable(requireStable));
        return groupIds.stream()
                .distinct()
                .collect(Collectors.toMap(groupId -> groupId, result::partitionsToOffsetAndMetadata));
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (admin != null) {
            admin.close(Duration.ZERO);
        }
    }
}
