package io.tierlog.cli.placement;

import io.tierlog.broker.ReplicaStatus;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.FailureMessages;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.Units;
import io.tierlog.runtime.system.ParallelCalls;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.server.operator.PlacementDescription;
import io.tierlog.server.operator.PlacementDescription.BrokerPlacement;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.RetriableException;

/** Runs moves on a cluster and reports their progress. The cluster completes a started move without this process. */
final class MoveExecutor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MAX_LISTED_MOVES = 10;

    private final OperatorClient client;
    private final Consumer<String> messageSink;
    private final List<Move> moves;
    private final MoveSchedule schedule;

    private long lastReportNanos = System.nanoTime() - REPORT_INTERVAL_NANOS;
    private long lastProgressNanos = System.nanoTime();
    private long maxCopiedBytes;
    private int minRemainingCount;

    MoveExecutor(OperatorClient client, Consumer<String> messageSink, List<Move> moves, int maxMovesPerBroker) {
        this.client = client;
        this.messageSink = messageSink;
        this.moves = moves;
        this.schedule = new MoveSchedule(moves, maxMovesPerBroker);
        this.minRemainingCount = moves.size();
    }

    static long sumCopyBytes(List<Move> moves) {
        return moves.stream().mapToLong(Move::getCopyBytes).sum();
    }

    /** Returns when every move is complete, and fails after {@code stallTimeout} without a copied byte or a completed move. */
    void runMoves(Duration stallTimeout) throws InterruptedException {
        while (true) {
            try {
                runStep();
            } catch (IOException failure) {
                reportRetry(failure);
            } catch (RequestException failure) {
                if (!(failure.getError().exception() instanceof RetriableException)) {
                    throw failure;
                }
                reportRetry(failure);
            }
            List<Move> remainingMoves = schedule.getRemainingMoves();
            if (remainingMoves.isEmpty()) {
                return;
            }
            if (System.nanoTime() - lastProgressNanos > stallTimeout.toNanos()) {
                throw new CommandException(
                        "No progress for %d s; %d moves remain, among them %s. A move needs a writable leader and a running target with free disk space: see 'tierlog status', then run the command again"
                                .formatted(
                                        stallTimeout.toSeconds(),
                                        remainingMoves.size(),
                                        remainingMoves.stream()
                                                .limit(MAX_LISTED_MOVES)
                                                .map(Move::formatName)
                                                .toList()));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void runStep() throws IOException, InterruptedException {
        PlacementDescription placement = client.sendRequest(new OperatorRequest.DescribePlacement());
        MoveSchedule.Step step = schedule.advanceSchedule(placement);
        client.sendRequest(new OperatorRequest.MoveReplicas(step.startingMoves().stream()
                .map(move -> new OperatorRequest.MoveReplicas.Target(move.getPartitionId(), move.targetReplicas()))
                .toList()));
        if (schedule.getRemainingMoves().isEmpty() || System.nanoTime() - lastReportNanos >= REPORT_INTERVAL_NANOS) {
            reportProgress(placement, step);
        }
    }

    private void reportProgress(PlacementDescription placement, MoveSchedule.Step step) throws InterruptedException {
        List<Move> remainingMoves = schedule.getRemainingMoves();
        long totalBytes = sumCopyBytes(moves);
        List<BrokerPlacement> activeBrokers =
                placement.brokers().stream().filter(ClusterLoad::isActive).toList();
        long copiedBytes = totalBytes
                - sumCopyBytes(remainingMoves)
                + ParallelCalls.applyToAll(activeBrokers, broker -> fetchCopiedBytes(broker, step.runningMoves()))
                        .stream()
                        .mapToLong(Long::longValue)
                        .sum();
        lastReportNanos = System.nanoTime();
        if (copiedBytes > maxCopiedBytes || remainingMoves.size() < minRemainingCount) {
            lastProgressNanos = lastReportNanos;
            maxCopiedBytes = Math.max(maxCopiedBytes, copiedBytes);
            minRemainingCount = remainingMoves.size();
        }
        messageSink.accept("Copied %s of %s; %d of %d moves complete, %d running"
                .formatted(
                        Units.formatBytes(maxCopiedBytes),
                        Units.formatBytes(totalBytes),
                        moves.size() - remainingMoves.size(),
                        moves.size(),
                        step.runningMoves().size() + step.startingMoves().size()));
    }

    /** Returns the bytes of the broker's new replicas, each limited to its estimate; 0 if the broker does not answer. */
    private long fetchCopiedBytes(BrokerPlacement broker, List<Move> runningMoves) {
        List<Move> incomingMoves = runningMoves.stream()
                .filter(move -> move.listAddedBrokers().contains(broker.brokerId()))
                .toList();
        if (incomingMoves.isEmpty()) {
            return 0;
        }
        try {
            Map<PartitionId, ReplicaStatus> replicas = ClusterLoad.indexReplicas(
                    client.sendRequest(broker.address(), new OperatorRequest.DescribeBroker()));
            long copiedBytes = 0;
            for (Move move : incomingMoves) {
                ReplicaStatus replica = replicas.get(move.getPartitionId());
                copiedBytes += replica == null ? 0 : Math.min(replica.sizeBytes(), move.bytesPerReplica());
            }
            return copiedBytes;
        } catch (IOException | RequestException _) {
            return 0;
        }
    }

    private void reportRetry(Exception failure) {
        if (System.nanoTime() - lastReportNanos >= REPORT_INTERVAL_NANOS) {
            lastReportNanos = System.nanoTime();
            messageSink.accept("Retrying: " + FailureMessages.describeFailure(failure));
        }
    }
}
