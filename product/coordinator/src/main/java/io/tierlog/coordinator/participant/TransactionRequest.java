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

    /**
     * The transaction that a request refers to; {@code outcome} is null while it is open.
     *
     * @param remoteAck whether its writes to the participant must wait for the bucket, whatever the topic's setting becomes
     */
    record Response(
            String transactionalId,
            long number,
            boolean remoteAck,
            @Nullable Outcome outcome) {
        public static final Response DONE = new Response("", UNKNOWN_NUMBER, false, null);

        public static Response fromOutcome(String transactionalId, Outcome outcome) {
            return new Response(transactionalId, outcome.number(), false, outcome);
        }
    }

    /** Why a participant queries an open transaction. */
    enum Cause {
        ROUTINE,
        /** An operator aborts the transaction unless it is decided. */
        OPERATOR_ABORT
    }

    /** Asks the coordinator to confirm that {@code participant} is part of the open transaction of {@code producer}. */
    record Enlist(PartitionId target, PartitionId participant, ProducerIdentity producer, TransactionalWrite write)
            implements TransactionRequest {}

    /** Asks the coordinator for the state of a transaction that is open in {@code participant}; {@code loss} follows its first write. */
    record Resolve(
            PartitionId target,
            PartitionId participant,
            ProducerIdentity producer,
            long number,
            Cause cause,
            Loss loss,
            @Nullable FirstWrite firstWrite)
            implements TransactionRequest {}

    /** Tells the coordinator where the open transaction begins in {@code participant}, so that its decision applies after a lost tail. */
    record Identify(
            PartitionId target, PartitionId participant, ProducerIdentity producer, long number, FirstWrite firstWrite)
            implements TransactionRequest {}

    /** Makes a participant apply {@code outcome}. The response proves that its marker is committed. */
    record Complete(PartitionId target, Outcome outcome) implements TransactionRequest {}

    /**
     * Precedes a commit. The response proves that the bucket has all writes of the transaction to {@code target}, and all earlier
     * markers. {@code PRODUCER_FENCED} means that the transaction must be aborted.
     *
     * @param lostEndOffset the end of the last lost tail of {@code target} when the transaction added it
     * @param survivesLostTail whether only {@link Loss#UPLOADED_RECORDS} prevents the commit
     * @param requiresOpenTransaction whether the coordinator may have lost an abort that {@code target} has applied
     */
    record Persist(
            PartitionId target,
            ProducerIdentity producer,
            long lostEndOffset,
            boolean survivesLostTail,
            boolean requiresOpenTransaction)
            implements TransactionRequest {}
}
