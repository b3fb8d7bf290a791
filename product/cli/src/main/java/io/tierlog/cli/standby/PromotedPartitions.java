package io.tierlog.cli.standby;

import io.tierlog.cli.operator.RecoveryRequests;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.FailureMessages;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.controller.standby.PartitionSurvey;
import io.tierlog.controller.standby.PromotionRecord;
import io.tierlog.metadata.PartitionState;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.ClusterDescription.BrokerEntry;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Recovers the partitions of a promotion in the running cluster, as {@code partition recover} does. It skips those that are done. */
final class PromotedPartitions {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MESSAGE_INTERVAL = Duration.ofSeconds(5);

    /** Each broker replays its own stream, so the recoveries wait this long for the last ones. */
    private static final Duration BROKER_TIMEOUT = Duration.ofSeconds(60);

    /** A recovery whose broker has failed needs another request. */
    private static final Duration REPETITION_INTERVAL = Duration.ofSeconds(60);

    private final OperatorClient client;
    private final PromotionRecord promotion;
    private final Consumer<String> messageSink;
    private final Set<PartitionId> requestedPartitions = ConcurrentHashMap.newKeySet();
    private volatile String waitReason = "";

    PromotedPartitions(OperatorClient client, PromotionRecord promotion, Consumer<String> messageSink) {
        this.client = client;
        this.promotion = promotion;
        this.messageSink = messageSink;
    }

    /** Returns when every partition accepts writes, with the partitions as they are then. */
    Map<PartitionId, PartitionEntry> recoverPartitions(Duration timeout) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long unreachableNanos = startNanos;
        long progressNanos = startNanos;
        long messageNanos = startNanos - MESSAGE_INTERVAL.toNanos();
        int pendingCount = promotion.partitions().size();
        while (!hasElapsed(startNanos, timeout)) {
            ClusterDescription cluster = describeCluster();
            if (cluster == null) {
                unreachableNanos = System.nanoTime();
            } else {
                Map<PartitionId, PartitionEntry> entries = indexPartitions(cluster);
                List<PartitionSurvey> pending = promotion.partitions().stream()
                        .filter(partition -> isPending(entries.get(partition.partitionId())))
                        .toList();
                if (pending.isEmpty()) {
                    return entries;
                }
                if (pending.size() != pendingCount) {
                    progressNanos = System.nanoTime();
                } else if (hasElapsed(progressNanos, REPETITION_INTERVAL)) {
                    progressNanos = System.nanoTime();
                    requestedPartitions.clear();
                }
                pendingCount = pending.size();
                List<Integer> awaitedBrokerIds = listBrokerIds(cluster, BrokerEntry::awaitedSinceRestore);
                waitReason =
                        awaitedBrokerIds.isEmpty() ? "" : "the brokers %s have not started".formatted(awaitedBrokerIds);
                if (awaitedBrokerIds.isEmpty() || hasElapsed(unreachableNanos, BROKER_TIMEOUT)) {
                    requestRecoveries(pending, entries, listBrokerIds(cluster, _ -> true));
                }
            }
            if (hasElapsed(messageNanos, MESSAGE_INTERVAL)) {
                messageNanos = System.nanoTime();
                messageSink.accept(formatProgress(pendingCount));
            }
            Thread.sleep(POLL_INTERVAL);
        }
        throw new CommandException("After %d s: %s. See 'tierlog status', and run this command again to continue"
                .formatted(timeout.toSeconds(), formatProgress(pendingCount)));
    }

    private String formatProgress(int pendingCount) {
        int count = promotion.partitions().size();
        return "%d of %d partitions accept writes%s"
                .formatted(count - pendingCount, count, waitReason.isEmpty() ? "" : "; " + waitReason);
    }

    /** Returns null until a broker of the promoted cluster has a controller. */
    private @Nullable ClusterDescription describeCluster() {
        try {
            ClusterDescription cluster = client.sendRequest(new OperatorRequest.DescribeCluster());
            if (cluster.clusterId().equals(promotion.clusterId()) && cluster.generation() == promotion.generation()) {
                waitReason = "the controllers are unreachable";
                return cluster.controllerReachable() ? cluster : null;
            }
            waitReason = "the bootstrap server belongs to generation %d of the cluster %s"
                    .formatted(cluster.generation(), cluster.clusterId());
        } catch (IOException | RequestException failure) {
            waitReason = "no broker answers: " + FailureMessages.describeFailure(failure);
        }
        return null;
    }

    /** A partition above its planned end has had its gap, so a promotion gives up nothing of what was written since. */
    private void requestRecoveries(
            List<PartitionSurvey> pending, Map<PartitionId, PartitionEntry> entries, List<Integer> brokerIds)
            throws IOException {
        List<PartitionSurvey> partitions = pending.stream()
                .filter(partition -> {
                    PartitionEntry entry = Objects.requireNonNull(entries.get(partition.partitionId()));
                    return entry.readOnly()
                            && entry.remoteEndOffset() <= partition.endOffset()
                            && (entry.unreadableTail() != null
                                    || !requestedPartitions.contains(partition.partitionId()));
                })
                .toList();
        RecoveryRequests.callForPartitions(partitions, partition -> {
            try {
                client.sendRequest(new OperatorRequest.RecoverPartition(
                        partition.topic(),
                        partition.partitionId().index(),
                        brokerIds,
                        /* provenOnly= */ true,
                        /* keepUnproven= */ false,
                        /* skipUnreadable= */ true));
                requestedPartitions.add(partition.partitionId());
            } catch (IOException | RequestException failure) {
                waitReason = partition.formatName() + ": " + FailureMessages.describeFailure(failure);
            }
            return partition;
        });
    }

    private static boolean isPending(@Nullable PartitionEntry entry) {
        return entry != null
                && (entry.leaderId() == PartitionState.NO_LEADER
                        || entry.readOnly()
                        || entry.isr().size() < entry.minIsrSize());
    }

    private static Map<PartitionId, PartitionEntry> indexPartitions(ClusterDescription cluster) {
        Map<PartitionId, PartitionEntry> entries = new HashMap<>();
        cluster.topics()
                .forEach(topic -> topic.partitions()
                        .forEach(entry -> entries.put(new PartitionId(topic.topicId(), entry.index()), entry)));
        return entries;
    }

    private static List<Integer> listBrokerIds(ClusterDescription cluster, Predicate<BrokerEntry> filter) {
        return cluster.brokers().stream()
                .filter(filter)
                .map(BrokerEntry::brokerId)
                .toList();
    }

    private static boolean hasElapsed(long startNanos, Duration duration) {
        return System.nanoTime() - startNanos >= duration.toNanos();
    }
}
