package io.tierlog.coordinator.transaction;

import io.tierlog.common.RequestException;
import io.tierlog.common.transaction.ProducerIds;
import io.tierlog.coordinator.log.StateLog;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.metadata.Topic;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.common.protocol.Errors;

/**
 * The unused producer ids of one coordinator. It takes only the ids of a block that map to its partition, so a participant finds
 * the coordinator from a batch header. Owned by the shard.
 */
final class ProducerIdPool {
    private static final int REFILL_COUNT = 16;

    private final TransactionHost host;
    private final StateLog log;
    private final ArrayDeque<Long> producerIds = new ArrayDeque<>();
    private CompletableFuture<Void> allocation = CompletableFuture.completedFuture(null);

    ProducerIdPool(TransactionHost host, StateLog log) {
        this.host = host;
        this.log = log;
    }

    /** Completes when the pool has an id or an allocation has failed. */
    CompletableFuture<Void> awaitId() {
        return producerIds.isEmpty() ? allocateBlock() : CompletableFuture.completedFuture(null);
    }

    /** Returns whether {@link #takeIdentity} would succeed, and otherwise starts an allocation. */
    boolean hasId() {
        var _ = awaitId();
        return !producerIds.isEmpty();
    }

    /** Returns the first epoch of an unused id, or throws a retriable error. */
    ProducerIdentity takeIdentity() {
        if (producerIds.size() <= REFILL_COUNT) {
            allocateBlock();
        }
        if (producerIds.isEmpty()) {
            throw new RequestException(
                    Errors.COORDINATOR_LOAD_IN_PROGRESS, "The controller has not allocated producer ids");
        }
        return new ProducerIdentity(producerIds.remove(), (short) 0);
    }

    private CompletableFuture<Void> allocateBlock() {
        if (allocation.isDone()) {
            CompletableFuture<Void> started = new CompletableFuture<>();
            allocation = started;
            Runnable finish = () -> log.runTask(() -> started.complete(null));
            host.getEventLoop()
                    .handleCompletion(
                            host.allocateProducerIds(),
                            block -> {
                                Topic topic =
                                        Objects.requireNonNull(host.getImage().getTopic(Topic.OFFSETS_TOPIC_NAME));
                                LongStream.range(block.firstId(), block.firstId() + block.count())
                                        .map(ProducerIds::markTransactional)
                                        .filter(id -> ProducerIdentity.findCoordinatorIndex(id, topic)
                                                == log.getPartitionId().index())
                                        .forEach(producerIds::add);
                                finish.run();
                            },
                            _ -> finish.run());
        }
        return allocation;
    }
}
