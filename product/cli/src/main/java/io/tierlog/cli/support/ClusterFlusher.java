package io.tierlog.cli.support;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.runtime.system.ParallelCalls;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.ClusterDescription.BrokerEntry;
import io.tierlog.server.operator.FlushResult;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/** Uploads every record that was committed before the call. Repeats its requests while leadership moves. */
public final class ClusterFlusher {
    /**
     * Short, so that a frozen broker delays the retry on its successor only briefly. Each request covers the records
     * committed until then, so a later round gets twice the duration of the longest one, until that exceeds the upload lag.
     */
    private static final long INITIAL_ROUND_TIMEOUT_MS = 10_000;

    private static final Duration WRITE_STOP_RENEWAL_INTERVAL = Duration.ofSeconds(3);

    private static final int MAX_LISTED_PARTITION_COUNT = 5;

    private final OperatorClient client;
    private final @Nullable String topic;
    private final boolean stopWrites;
    private final Set<PartitionId> flushedPartitions = new HashSet<>();
    private final Map<PartitionId, String> failureMessages = new HashMap<>();
    private List<PendingPartition> pendingPartitions = List.of();
    private String clusterFailure = "";
    private long roundTimeoutMs = INITIAL_ROUND_TIMEOUT_MS;

    private record PendingPartition(PartitionId id, String name, int leaderId) {}

    private record Round(
            int brokerId, FlushResult result, @Nullable Exception failure) {}

    /** {@code topic} and {@code stopWrites} are those of {@link OperatorRequest.Flush}. */
    public ClusterFlusher(OperatorClient client, @Nullable String topic, boolean stopWrites) {
        this.client = client;
        this.topic = topic;
        this.stopWrites = stopWrites;
    }

    /** Returns the number of flushed partitions, or throws a {@link CommandException} that names the others. */
    public int flushPartitions(Duration timeout) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        ClusterDescription initialCluster = client.sendRequest(new OperatorRequest.DescribeCluster());
        if (topic != null
                && initialCluster.topics().stream()
                        .noneMatch(entry -> entry.name().equals(topic))) {
            throw new CommandException("The topic " + topic + " does not exist");
        }
        List<Thread> renewals = stopWrites
                ? initialCluster.brokers().stream()
                        .map(broker -> Thread.startVirtualThread(() -> renewWriteStop(broker)))
                        .toList()
                : List.of();
        try {
            return awaitUploads(initialCluster, timeout, deadlineNanos);
        } finally {
            renewals.forEach(Thread::interrupt);
        }
    }

    /** Keeps the flushed partitions of {@code broker} from accepting writes again, until this thread is interrupted. */
    private void renewWriteStop(BrokerEntry broker) {
        try {
            while (true) {
                Thread.sleep(WRITE_STOP_RENEWAL_INTERVAL);
                flushBroker(broker, 1);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private int awaitUploads(ClusterDescription initialCluster, Duration timeout, long deadlineNanos)
            throws IOException, InterruptedException {
        // Only partitions that exist now can hold records that were committed before the call.
        Set<PartitionId> requiredPartitions = new HashSet<>();
        listUnflushedPartitions(initialCluster).forEach(partition -> requiredPartitions.add(partition.id()));
        if (!Polling.waitUntil(timeout, () -> runRound(requiredPartitions, deadlineNanos))) {
            throw new CommandException("%d of %d partitions were not flushed within %d s%s%s"
                    .formatted(
                            pendingPartitions.size(),
                            requiredPartitions.size(),
                            timeout.toSeconds(),
                            clusterFailure,
                            describePendingPartitions()));
        }
        // A restore finds segments by itself, but only those of the partitions that a snapshot has.
        if (!Polling.waitUntil(
                Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime())), this::confirmSnapshot)) {
            throw new CommandException(
                    "The records are uploaded, but the controllers did not confirm a metadata snapshot in the bucket within %d s, so a restore may lack recent topics%s"
                            .formatted(timeout.toSeconds(), clusterFailure));
        }
        return requiredPartitions.size();
    }

    private boolean confirmSnapshot() {
        try {
            return client.sendRequest(new OperatorRequest.ConfirmSnapshot());
        } catch (IOException | RequestException failure) {
            clusterFailure = ": " + describeRetriableFailure(failure);
            return false;
        }
    }

    /** Throws a {@link CommandException} if {@code failure} is a denied permission, which a retry would not change. */
    private static String describeRetriableFailure(Exception failure) {
        String message = FailureMessages.describeFailure(failure);
        if (failure instanceof RequestException refusal
                && refusal.getError().exception() instanceof AuthorizationException) {
            throw new CommandException(message);
        }
        return message;
    }

    /** Sends one request to each leader of a pending partition, and returns whether none remains. */
    private boolean runRound(Set<PartitionId> requiredPartitions, long deadlineNanos) throws InterruptedException {
        ClusterDescription cluster;
        try {
            cluster = client.sendRequest(new OperatorRequest.DescribeCluster());
        } catch (IOException | RequestException failure) {
            clusterFailure = ": " + describeRetriableFailure(failure);
            return false;
        }
        clusterFailure = cluster.controllerReachable() ? "" : ": the controllers are unreachable";
        pendingPartitions = listUnflushedPartitions(cluster).stream()
                .filter(partition -> requiredPartitions.contains(partition.id()))
                .toList();
        List<BrokerEntry> leaders = cluster.brokers().stream()
                .filter(broker ->
                        pendingPartitions.stream().anyMatch(partition -> partition.leaderId() == broker.brokerId()))
                .toList();
        long startNanos = System.nanoTime();
        int timeoutMs = Math.clamp(
                Math.min(roundTimeoutMs, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - startNanos)),
                1,
                Integer.MAX_VALUE);
        ParallelCalls.applyToAll(leaders, leader -> flushBroker(leader, timeoutMs))
                .forEach(this::recordRound);
        roundTimeoutMs = Math.max(roundTimeoutMs, 2 * TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        pendingPartitions = pendingPartitions.stream()
                .filter(partition -> !flushedPartitions.contains(partition.id()))
                .toList();
        return pendingPartitions.isEmpty();
    }

    private Round flushBroker(BrokerEntry broker, int timeoutMs) {
        try {
            FlushResult result =
                    client.sendRequest(broker.address(), new OperatorRequest.Flush(topic, stopWrites, timeoutMs));
            return new Round(broker.brokerId(), result, null);
        } catch (IOException | RequestException failure) {
            return new Round(broker.brokerId(), new FlushResult(List.of(), List.of()), failure);
        }
    }

    private void recordRound(Round round) {
        flushedPartitions.addAll(round.result().flushedPartitions());
        round.result().failures().forEach(failure -> failureMessages.put(failure.partitionId(), failure.message()));
        for (PendingPartition partition : pendingPartitions) {
            if (round.failure() != null && partition.leaderId() == round.brokerId()) {
                failureMessages.put(
                        partition.id(),
                        "broker " + round.brokerId() + ": " + describeRetriableFailure(round.failure()));
            }
        }
    }

    private List<PendingPartition> listUnflushedPartitions(ClusterDescription cluster) {
        return cluster.topics().stream()
                .filter(entry -> topic == null || entry.name().equals(topic))
                .flatMap(entry -> entry.partitions().stream()
                        .map(partition -> new PendingPartition(
                                new PartitionId(entry.topicId(), partition.index()),
                                entry.name() + "-" + partition.index(),
                                partition.leaderId())))
                .filter(partition -> !flushedPartitions.contains(partition.id()))
                .toList();
    }

    private String describePendingPartitions() {
        return pendingPartitions.stream()
                .limit(MAX_LISTED_PARTITION_COUNT)
                .map(partition -> "\n  " + partition.name() + ": "
                        + (partition.leaderId() < 0
                                ? "no leader"
                                : failureMessages.getOrDefault(partition.id(), "the leader is not ready")))
                .collect(Collectors.joining());
    }
}
