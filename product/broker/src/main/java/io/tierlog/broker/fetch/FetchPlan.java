package io.tierlog.broker.fetch;

import io.tierlog.common.LogPosition;
import io.tierlog.storage.TailRange;
import org.apache.kafka.common.protocol.Errors;

/** What a fetch does for one partition. {@link FetchPlanner} decides it, and {@link PartitionFetcher} carries it out. */
sealed interface FetchPlan {
    /** The records at {@code offset} are in the tail cache; {@code hasRemainder} means that readable ones follow {@code range}. */
    record TailRead(long offset, TailRange range, boolean hasRemainder) implements FetchPlan {}

    /** The records in {@code [offset, limitOffset)} must come from a disk or the store. */
    record ColdRead(long offset, long limitOffset) implements FetchPlan {}

    /** The consumer has all readable records. */
    record AwaitRecords() implements FetchPlan {}

    /** The position is in a gap that ends at the read limit, {@code endOffset}. */
    record SkipGap(long endOffset) implements FetchPlan {}

    /** This node cannot answer yet. The fetch waits, and ends with a retriable error unless that changes. */
    record AwaitLeadership() implements FetchPlan {}

    /** The position is outside this node's log, which proves that it is out of range only with {@code evidence}. */
    record ProveOutOfRange(OutOfRangeProof.Evidence evidence) implements FetchPlan {}

    /** The position has been removed for good. */
    record OutOfRange() implements FetchPlan {}

    /** The position is beyond {@code epochEnd}, where the consumer's last fetched epoch ends. */
    record Diverged(LogPosition epochEnd) implements FetchPlan {}

    /** The consumer should read from {@code replicaId}, a follower in its rack. */
    record Redirect(int replicaId) implements FetchPlan {}

    /** The client must act on {@code error}. */
    record Refuse(Errors error) implements FetchPlan {}
}
