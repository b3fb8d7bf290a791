package io.tierlog.tiering.read;

import io.tierlog.common.Metrics;
import io.tierlog.common.PartitionId;
import io.tierlog.common.transaction.OpenTransaction;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts, once each, the transactions that a read takes as aborted because their marker is in a gap. Thread-safe. */
final class LostMarkerReporter {
    private static final Logger LOG = LoggerFactory.getLogger(LostMarkerReporter.class);
    private static final int MAX_REMEMBERED_COUNT = 10_000;

    private record Key(PartitionId partitionId, long firstOffset) {}

    private final SequencedSet<Key> reportedKeys = new LinkedHashSet<>();
    private final LongAdder lostOutcomeCount;

    LostMarkerReporter(Metrics metrics) {
        this.lostOutcomeCount = metrics.createCounter(
                "transaction_outcomes_lost_total", "Aborts of transactions whose outcome may have been in a lost tail");
    }

    synchronized void reportTransaction(PartitionId partitionId, OpenTransaction transaction) {
        if (!reportedKeys.add(new Key(partitionId, transaction.firstOffset()))) {
            return;
        }
        if (reportedKeys.size() > MAX_REMEMBERED_COUNT) {
            reportedKeys.removeFirst();
        }
        lostOutcomeCount.increment();
        LOG.warn(
                "The transaction of producerId={} from offset={} of partition={} counts as aborted, because its marker is lost in a gap; other partitions may have committed it",
                transaction.producerId(),
                transaction.firstOffset(),
                partitionId);
    }
}
