package io.tierlog.link;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Requests to the partition leaders of one cluster, on the network layer of the stock client. Its consumer and producer cannot
 * serve here, because they hide batches, markers and sequences. Owned by one thread, except for {@link #wakeUp}.
 */
final class ClusterConnection implements AutoCloseable {
    private static final int REQUEST_TIMEOUT_MS = 30_000;
    private static final int METADATA_MAX_AGE_MS = 30_000;
    private static final int MIN_BACKOFF_MS = 100;
    private static final int MAX_BACKOFF_MS = 1_000;

    /** The leader of a partition; {@code topicId} is zero if the cluster has none. */
    record Leader(Node node, Optional<Integer> epoch, Uuid topicId) {}

    private final Metrics metrics = new Metrics();
    private final Metadata metadata;
    private final NetworkClient client;
    private Set<String> topicNames = Set.of();

    ClusterConnection(ClusterClient cluster) {
        AdminClientConfig config = new AdminClientConfig(cluster.getSettings());
        List<String> servers = config.getList(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG);
        LogContext logContext = new LogContext();
        metadata =
                new Metadata(
                        MIN_BACKOFF_MS,
                        MAX_BACKOFF_MS,
                        METADATA_MAX_AGE_MS,
                        logContext,
                        new ClusterResourceListeners()) {
                    @Override
                    protected MetadataRequest.Builder newMetadataRequestBuilder() {
                        return new MetadataRequest.Builder(List.copyOf(topicNames), false);
                    }
                };
        ClientUtils.maybeBootstrapMetadataSynchronously(config, servers, metadata);
        client = ClientUtils.createNetworkClient(
                config,
                servers,
                config.getString(CommonClientConfigs.CLIENT_ID_CONFIG),
                metrics,
                "link",
                logContext,
                new ApiVersions(),
                Time.SYSTEM,
                1,
                REQUEST_TIMEOUT_MS,
                metadata,
                null,
                new DefaultHostResolver(),
                null,
                null);
    }

    void setTopics(Set<String> names) {
        if (!topicNames.containsAll(names)) {
            metadata.requestUpdate(true);
        }
        topicNames = names;
    }

    void refreshMetadata() {
        metadata.requestUpdate(false);
    }

    /** Returns null until the cluster has answered. */
    @Nullable
    String getClusterId() {
        return metadata.fetch().clusterResource().clusterId();
    }

    @Nullable
    Leader findLeader(TopicPartition partition) {
        Metadata.LeaderAndEpoch leader = metadata.currentLeader(partition);
        if (leader.leader.isEmpty()) {
            refreshMetadata();
            return null;
        }
        return new Leader(
                leader.leader.get(), leader.epoch, metadata.topicIds().getOrDefault(partition.topic(), Uuid.ZERO_UUID));
    }

    /** Returns whether {@code node} is connected and has no request in flight. Otherwise it connects. */
    boolean prepareNode(Node node) {
        if (client.connectionFailed(node)) {
            refreshMetadata();
        }
        return client.ready(node, Time.SYSTEM.milliseconds());
    }

    /** Sends {@code request} to a prepared node. The future completes within {@link #poll}. */
    CompletableFuture<AbstractResponse> sendRequest(Node node, AbstractRequest.Builder<?> request) {
        CompletableFuture<AbstractResponse> result = new CompletableFuture<>();
        long nowMs = Time.SYSTEM.milliseconds();
        client.send(
                client.newClientRequest(node.idString(), request, nowMs, true, REQUEST_TIMEOUT_MS, response -> {
                    if (response.hasResponse()) {
                        result.complete(response.responseBody());
                    } else {
                        refreshMetadata();
                        result.completeExceptionally(
                                response.versionMismatch() != null
                                        ? response.versionMismatch()
                                        : new NetworkException("The connection to %s:%d has ended"
                                                .formatted(node.host(), node.port())));
                    }
                }),
                nowMs);
        return result;
    }

    /** Polls until {@code query} returns a value, or throws after a timeout. */
    <T> T awaitValue(String description, Supplier<@Nullable T> query) {
        long deadlineMs = Time.SYSTEM.hiResClockMs() + REQUEST_TIMEOUT_MS;
        for (T value = query.get(); ; value = query.get()) {
            if (value != null) {
                return value;
            }
            if (Time.SYSTEM.hiResClockMs() > deadlineMs
                    || Thread.currentThread().isInterrupted()) {
                throw new KafkaException("Timed out waiting for " + description);
            }
            poll(MIN_BACKOFF_MS);
        }
    }

    /** Returns the leader of {@code partition} once it is prepared. */
    Leader awaitLeader(TopicPartition partition) {
        return awaitValue("the leader of " + partition, () -> {
            Leader leader = findLeader(partition);
            return leader != null && prepareNode(leader.node()) ? leader : null;
        });
    }

    AbstractResponse awaitResponse(CompletableFuture<AbstractResponse> response) {
        return awaitValue("a response", () -> response.isDone() ? ClusterClient.awaitResult(response) : null);
    }

    void poll(long timeoutMs) {
        client.poll(timeoutMs, Time.SYSTEM.milliseconds());
    }

    void wakeUp() {
        client.wakeup();
    }

    @Override
    public void close() {
        try (metrics) {
            client.close();
        }
    }
}
