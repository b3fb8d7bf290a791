package io.tierlog.simulation.client;

import io.tierlog.common.PartitionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;

/** What producers did with their transactions, against which the records of {@code read_committed} readers are checked. */
public final class TransactionHistory {
    /** One transaction. Its id is in each of its records, and is the offset that it sends to its producer's group. */
    public static final class Transaction {
        final long id;
        final String groupId;
        final int lossCount;
        final Set<Position> acknowledgedRecords = new LinkedHashSet<>();
        boolean hasOffset;
        boolean commitRequested;
        boolean commitAcknowledged;

        Transaction(long id, String groupId, int lossCount) {
            this.id = id;
            this.groupId = groupId;
            this.lossCount = lossCount;
        }
    }

    record Position(PartitionId partitionId, long offset) {}

    private final IntSupplier lossCounter;
    private final List<Transaction> transactions = new ArrayList<>();

    /** {@code lossCounter} changes with every event after which earlier transactions may be partly lost. */
    TransactionHistory(IntSupplier lossCounter) {
        this.lossCounter = lossCounter;
    }

    Transaction beginTransaction(String groupId) {
        transactions.add(new Transaction(transactions.size(), groupId, lossCounter.getAsInt()));
        return transactions.getLast();
    }

    /** Holds after every loss too. */
    void checkVisibleRecord(Position position, long transactionId) {
        if (!transactions.get((int) transactionId).commitRequested) {
            throw new AssertionError(
                    "Isolation: %s belongs to the open or aborted transactionId=%d".formatted(position, transactionId));
        }
    }

    /** Checks a reader's transaction ids by position, and the groups' offsets, once no transaction is open. */
    void checkAtomicity(Map<Position, Long> visibleRecords, Map<String, Long> groupOffsets) {
        Map<Long, Set<Position>> positionsById = visibleRecords.keySet().stream()
                .collect(Collectors.groupingBy(visibleRecords::get, Collectors.toSet()));
        Map<String, Long> expectedOffsets = new HashMap<>();
        for (Transaction transaction : transactions) {
            Set<Position> visible = positionsById.getOrDefault(transaction.id, Set.of());
            boolean hasGroupOffset = Long.valueOf(transaction.id).equals(groupOffsets.get(transaction.groupId));
            if (hasGroupOffset && !transaction.commitRequested) {
                throw new AssertionError("Isolation: groupId=%s has the offset of the aborted transactionId=%d"
                        .formatted(transaction.groupId, transaction.id));
            }
            if (transaction.lossCount != lossCounter.getAsInt()
                    || (visible.isEmpty() && !transaction.commitAcknowledged && !hasGroupOffset)) {
                continue;
            }
            if (!visible.equals(transaction.acknowledgedRecords)) {
                throw new AssertionError("Atomicity: the committed transactionId=%d shows %s of %s"
                        .formatted(transaction.id, visible, transaction.acknowledgedRecords));
            }
            if (transaction.hasOffset) {
                expectedOffsets.put(transaction.groupId, transaction.id);
            }
        }
        if (!groupOffsets.entrySet().containsAll(expectedOffsets.entrySet())) {
            throw new AssertionError(
                    "Atomicity: the groups have offsets=%s, expected %s".formatted(groupOffsets, expectedOffsets));
        }
    }
}
