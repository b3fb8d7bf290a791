package io.tierlog.coordinator;

import io.tierlog.common.Backoff;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.coordinator.log.OffsetsLog;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Coordinates the groups of one partition during one leader epoch. After any failure of the log it discards its state and
 * loads it again, so that memory never differs from the log. Owned by the shard.
 */
final class PartitionCoordinator {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionCoordinator.class);

    private final EventLoop loop;
    private final CoordinatorMetrics metrics;
    private final Function<Consumer<Throwable>, LoadedPartition> partitionFactory;
    private final OffsetsLog.Leadership leadership;
    private final Backoff backoff;
    private @Nullable LoadedPartition partition;
    private @Nullable Timer reloadTimer;
    private boolean appendOutcomeUnknown;
    private boolean failureLogged;

    /** Creates a coordinator; {@code partitionFactory} returns an empty state that reports failures to its argument. */
    PartitionCoordinator(
            EventLoop loop,
            OffsetsLog.Leadership leadership,
            RandomGenerator random,
            CoordinatorMetrics metrics,
            Function<Consumer<Throwable>, LoadedPartition> partitionFactory) {
        this.loop = loop;
        this.metrics = metrics;
        this.partitionFactory = partitionFactory;
        this.leadership = leadership;
        this.backoff = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1), random);
    }

    int getLeaderEpoch() {
        return leadership.leaderEpoch();
    }

    void startLoading() {
        reloadTimer = null;
        partition = partitionFactory.apply(this::onFailure);
        partition.loadGroups(appendOutcomeUnknown, () -> {
            appendOutcomeUnknown = false;
            failureLogged = false;
            backoff.reset();
            LOG.debug("Loaded the groups of {}", leadership);
        });
    }

    <T> void executeRequest(GroupOperation<T> operation, CompletableFuture<T> response) {
        if (partition != null && partition.isLoaded()) {
            partition.executeRequest(operation, response);
        } else {
            response.completeExceptionally(new RequestException(
                    Errors.COORDINATOR_LOAD_IN_PROGRESS,
                    "The groups of partition=%s are loading".formatted(leadership.partitionId())));
        }
    }

    void onImageChanged() {
        if (partition != null) {
            partition.onImageChanged();
        }
    }

    void close() {
        if (reloadTimer != null) {
            reloadTimer.cancel();
        }
        discardState("its leader epoch ended");
    }

    private void onFailure(Throwable failure) {
        metrics.recordFailure();
        if (!failureLogged) {
            failureLogged = true;
            if (failure instanceof RequestException) {
                LOG.info(
                        "The groups of {} are unavailable until they can be loaded: {}",
                        leadership,
                        failure.getMessage());
            } else {
                LOG.error("The groups of {} are unavailable until they can be loaded", leadership, failure);
            }
        }
        appendOutcomeUnknown |= partition != null && partition.hasUncommittedRecords();
        reloadTimer = loop.schedule(backoff.computeNextDelay(), this::startLoading);
        discardState(String.valueOf(failure.getMessage()));
    }

    private void discardState(String reason) {
        LoadedPartition discarded = partition;
        partition = null;
        if (discarded != null) {
            discarded.close(new RequestException(
                    Errors.NOT_COORDINATOR,
                    "The coordinator of partition=%s has stopped: %s".formatted(leadership.partitionId(), reason)));
        }
    }
}
