package io.tierlog.storage.producer;

/** The memory of the {@link TransactionIndex} entries of all logs of one shard. Owned by the shard's event loop. */
public final class TransactionBudget {
    /** The objects of one entry, and its copies in a checkpoint. */
    private static final int ENTRY_BYTES = 128;

    /** An index with fewer entries is exempt, because an upload would free too little. */
    static final int MIN_LIMITED_ENTRY_COUNT = 8;

    private final long maxEntryCount;
    private long entryCount;
    private int nonEmptyIndexCount;

    TransactionBudget(long maxBytes) {
        this.maxEntryCount = maxBytes / ENTRY_BYTES;
    }

    void updateIndex(int previousEntryCount, int newEntryCount) {
        entryCount += newEntryCount - previousEntryCount;
        nonEmptyIndexCount += Integer.signum(newEntryCount) - Integer.signum(previousEntryCount);
    }

    long getUsedBytes() {
        return Math.min(entryCount, maxEntryCount) * ENTRY_BYTES;
    }

    /** From half of the budget on, selects the indexes that can free at least half of the mean entry count. */
    boolean requiresEviction(int completedCount) {
        return entryCount >= maxEntryCount / 2
                && completedCount >= MIN_LIMITED_ENTRY_COUNT
                && 2L * completedCount * nonEmptyIndexCount >= entryCount;
    }

    boolean refusesTransaction(int indexEntryCount) {
        return entryCount >= maxEntryCount && indexEntryCount >= MIN_LIMITED_ENTRY_COUNT;
    }
}
