package io.tierlog.coordinator;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.coordinator.log.OffsetsLog;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.Errors;

/** Runs a coordinator for each partition of the offsets topic that this broker leads and this shard owns. Owned by the shard. */
final class ShardCoordinator {
    private final int brokerId;
    private final EventLoop loop;
    private final Function<OffsetsLog.Leadership, PartitionCoordinator> coordinatorFactory;
    private final Predicate<PartitionId> ownership;
    private final NavigableMap<PartitionId, PartitionCoordinator> coordinators = new TreeMap<>();

    ShardCoordinator(
            int brokerId,
            EventLoop loop,
            Predicate<PartitionId> ownership,
            Function<OffsetsLog.Leadership, PartitionCoordinator> coordinatorFactory) {
        this.brokerId = brokerId;
        this.loop = loop;
        this.coordinatorFactory = coordinatorFactory;
        this.ownership = ownership;
    }

    /** Follows the leadership in the current state of {@code offsetsTopic}. */
    void updateCoordinators(Topic offsetsTopic) {
        for (int index = 0; index < offsetsTopic.partitions().size(); index++) {
            PartitionId partitionId = new PartitionId(offsetsTopic.topicId(), index);
            if (ownership.test(partitionId)) {
                updateCoordinator(
                        partitionId, offsetsTopic.partitions().get(index).state());
            }
        }
    }

    /** Runs {@code operation} on this shard. Thread-safe. */
    <T> CompletableFuture<T> submitRequest(PartitionId partitionId, GroupOperation<T> operation) {
        CompletableFuture<T> response = new CompletableFuture<>();
        loop.execute(() -> {
            PartitionCoordinator coordinator = coordinators.get(partitionId);
            if (coordinator != null) {
                coordinator.executeRequest(operation, response);
            } else {
                response.completeExceptionally(new RequestException(
                        Errors.NOT_COORDINATOR,
                        "brokerId=%d is not the writable leader of partition=%s".formatted(brokerId, partitionId)));
            }
        });
        return response;
    }

    private void updateCoordinator(PartitionId partitionId, PartitionState state) {
        boolean leads = state.leaderId() == brokerId && state.hasWritableLeader();
        PartitionCoordinator coordinator = coordinators.get(partitionId);
        if (coordinator != null) {
            if (leads && coordinator.getLeaderEpoch() == state.leaderEpoch()) {
                coordinator.onImageChanged();
                return;
            }
            coordinators.remove(partitionId);
            coordinator.close();
        }
        if (leads) {
            coordinator = coordinatorFactory.apply(new OffsetsLog.Leadership(partitionId, state.leaderEpoch()));
            coordinators.put(partitionId, coordinator);
            coordinator.startLoading();
        }
    }
}
