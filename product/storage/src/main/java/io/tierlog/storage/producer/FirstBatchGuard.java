package io.tierlog.storage.producer;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import java.util.LinkedHashMap;
import org.apache.kafka.common.protocol.Errors;

/**
 * Decides which batch is the first of a producer whose state a partition may have lost. Such a batch can have any sequence,
 * but it may have overtaken an earlier one that was refused, or that went to another broker. Clients retry their batches in
 * sequence order, so the lowest sequence seen is accepted when it arrives for the second time. A sequence gap is confirmed
 * in the same way. Owned by the shard's event loop.
 */
final class FirstBatchGuard {
    static final int ENTRY_BYTES = 96;

    private record Key(PartitionId partitionId, long producerId) {}

    /** It holds only in {@code leaderEpoch}: another leader may have acknowledged that batch, which is then never sent again. */
    private record Candidate(int leaderEpoch, int epoch, int sequence) {}

    private final LinkedHashMap<Key, Candidate> candidates = new LinkedHashMap<>();
    private final long maxCount;

    FirstBatchGuard(long maxCount) {
        this.maxCount = maxCount;
    }

    /** Throws a retriable error with {@code cause}, unless the batch is the producer's oldest. */
    void checkFirstBatch(
            PartitionId partitionId, int leaderEpoch, long producerId, int epoch, int sequence, String cause) {
        Key key = new Key(partitionId, producerId);
        Candidate received = new Candidate(leaderEpoch, epoch, sequence);
        Candidate lowest = candidates.get(key);
        if (received.equals(lowest)) {
            return;
        }
        if (lowest == null
                || leaderEpoch != lowest.leaderEpoch()
                || epoch > lowest.epoch()
                || (epoch == lowest.epoch() && isEarlier(sequence, lowest.sequence()))) {
            candidates.put(key, received);
            if (candidates.size() > maxCount) {
                candidates.pollFirstEntry();
            }
        }
        // Every client retries this error. OUT_OF_ORDER_SEQUENCE_NUMBER and UNKNOWN_PRODUCER_ID are fatal for some.
        throw new RequestException(
                Errors.LEADER_NOT_AVAILABLE,
                "producerId=%d sent sequence=%d, but %s; retry from the oldest batch"
                        .formatted(producerId, sequence, cause));
    }

    /** Called when a batch is refused for any reason. A later batch must then arrive twice again, since this one still precedes it. */
    void recordRefusal(PartitionId partitionId, long producerId, int epoch, int sequence) {
        candidates.computeIfPresent(
                new Key(partitionId, producerId),
                (_, lowest) -> epoch == lowest.epoch()
                                && sequence != lowest.sequence()
                                && isEarlier(sequence, lowest.sequence())
                        ? null
                        : lowest);
    }

    /** Called when the partition has received the producer's first batch. */
    void removeProducer(PartitionId partitionId, long producerId) {
        if (!candidates.isEmpty()) {
            candidates.remove(new Key(partitionId, producerId));
        }
    }

    /** Sequence numbers wrap from {@link Integer#MAX_VALUE} to 0. */
    private static boolean isEarlier(int sequence, int otherSequence) {
        return ((otherSequence - sequence) & Integer.MAX_VALUE) < 1 << 30;
    }
}
