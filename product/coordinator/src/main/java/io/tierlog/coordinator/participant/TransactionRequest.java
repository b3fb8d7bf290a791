package io.tierlog.coordinator.participant;

import io.tierlog.common.PartitionId;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request of one broker to the leader of the partition {@link #target}. Each may be repeated, and may arrive late. */
public sealed interface TransactionRequest {
    long UNKNOWN_NUMBER = -1;

    PartitionId target();

    /** Delivers requests. Called on one shard; the futures complete on any thread and fail with {@link RequestException}. */
    @FunctionalInterface
    interface Sender {
        CompletableFuture<Response> sendRequest(TransactionRequest request);
    }

    /** The transaction that a request refers to; {@code outcome} is null while it is open. */
    record Response(
            String transactionalId, long number, @Nullable Outcome outcome) {
        public static final Response DONE = new Response("", UNKNOWN_NUMBER, null);
    }

    /** Why a participant queries an open transaction. */
    enum Cause {
        ROUTINE,
        /** A lost tail follows the transaction's first write, so further writes and markers may be missing. */
        LOST_TAIL,
        /** An operator aborts the transaction unless it is decided. */
        OPERATOR_ABORT
    }

    /** Asks the coordinator to confirm that {@code participant} is part of the open transaction of {@code producer}. */
    record Enlist(PartitionId target, PartitionId participant, ProducerIdentity producer, TransactionalWrite write)
            implements TransactionRequest {}

    /** Asks the coordinator for the state of a transaction that is open in {@code participant}. */
    record Resolve(PartitionId target, PartitionId participant, ProducerIdentity producer, long number, Cause cause)
            implements TransactionRequest {}

    /** Makes a participant apply {@code outcome}. The response proves that its marker is committed. */
    record Complete(PartitionId target, Outcome outcome) implements TransactionRequest {}

    /** Waits until the bucket has all offsets that are staged in a partition of the offsets topic. */
    record Persist(PartitionId target) implements TransactionRequest {}
}
