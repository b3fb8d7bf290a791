package io.tierlog.broker.fetch;

import java.util.ArrayList;
import java.util.List;

/** What one shard found for one fetch when it examined the changed partitions. Handed to the session's shard afterwards. */
final class ShardFetchResult {
    /** The result for one partition, with the limit that only the first batch of a response may exceed. */
    record Entry(ReadSession.PartitionRead read, int maxBytes) {}

    private final long fetchIndex;
    private final ReadSession.FetchOptions options;
    private final boolean takesRecords;
    private final int maxBytes;
    private final List<Entry> entries = new ArrayList<>();
    private final ColdReadRound coldReadRound = new ColdReadRound();
    private long recordBytes;
    private RoundOutcome outcome = RoundOutcome.CAUGHT_UP;

    /** Creates a round that reads up to {@code maxBytes}, or without {@code takesRecords} only measures them. */
    ShardFetchResult(long fetchIndex, ReadSession.FetchOptions options, boolean takesRecords, int maxBytes) {
        this.fetchIndex = fetchIndex;
        this.options = options;
        this.takesRecords = takesRecords;
        this.maxBytes = maxBytes;
    }

    /** Returns the index of the fetch in its session, which all of its rounds share. */
    long getFetchIndex() {
        return fetchIndex;
    }

    ReadSession.FetchOptions getOptions() {
        return options;
    }

    boolean takesRecords() {
        return takesRecords;
    }

    ColdReadRound getColdReadRound() {
        return coldReadRound;
    }

    int getMaxBytes() {
        return maxBytes;
    }

    int getRemainingBytes() {
        return (int) Math.max(maxBytes - recordBytes, 0);
    }

    /** Returns whether {@code sizeBytes} of records fit into the limits, which the first records always do. */
    boolean acceptsRecords(int sizeBytes, int partitionMaxBytes) {
        return recordBytes == 0 || sizeBytes <= Math.min(partitionMaxBytes, getRemainingBytes());
    }

    void countRecords(int sizeBytes) {
        recordBytes += sizeBytes;
    }

    long getRecordBytes() {
        return recordBytes;
    }

    void addEntry(ReadSession.PartitionRead read, int partitionMaxBytes) {
        entries.add(new Entry(read, partitionMaxBytes));
    }

    List<Entry> getEntries() {
        return entries;
    }

    void addOutcome(RoundOutcome partitionOutcome) {
        outcome = outcome.combineWith(partitionOutcome);
    }

    RoundOutcome getOutcome() {
        return outcome;
    }
}
