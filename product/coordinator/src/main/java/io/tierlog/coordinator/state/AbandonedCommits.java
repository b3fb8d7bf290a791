package io.tierlog.coordinator.state;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.participant.Outcome;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.coordinator.participant.TransactionRequest;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.apache.kafka.common.protocol.Errors;

/**
 * Refuses one TxnOffsetCommit for each abort that keeps the producer's epoch. KafkaJS aborts after a timeout without closing the
 * connection, so the next request there may belong to the aborted transaction. Only a current one is repeated. Owned by the shard.
 */
final class AbandonedCommits {
    /** Beyond it, the entry of the oldest abort is removed. */
    private static final int MAX_PRODUCER_COUNT = 1024;

    private record Entry(long lastNumber, int refusalCount) {}

    private final SequencedMap<ProducerIdentity, Entry> entries = new LinkedHashMap<>();

    /** Records a marker, which may be a repetition. */
    void recordOutcome(Outcome outcome) {
        Entry entry = entries.getOrDefault(outcome.producer(), new Entry(TransactionRequest.UNKNOWN_NUMBER, 0));
        if (!outcome.committed() && !outcome.endsEpoch() && outcome.number() > entry.lastNumber()) {
            entries.putLast(outcome.producer(), new Entry(outcome.number(), entry.refusalCount() + 1));
            if (entries.size() > MAX_PRODUCER_COUNT) {
                entries.pollFirstEntry();
            }
        }
    }

    /** Throws the only error after which KafkaJS repeats the request, while an aborted transaction of {@code producer} may have a request in flight. */
    void admitCommit(ProducerIdentity producer) {
        Entry entry = entries.get(producer);
        if (entry != null && entry.refusalCount() > 0) {
            entries.put(producer, new Entry(entry.lastNumber(), entry.refusalCount() - 1));
            throw new RequestException(
                    Errors.UNKNOWN_TOPIC_OR_PARTITION,
                    "The offsets may belong to an aborted transaction of %s".formatted(producer));
        }
    }
}
