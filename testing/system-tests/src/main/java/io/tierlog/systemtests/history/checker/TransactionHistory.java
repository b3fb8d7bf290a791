package io.tierlog.systemtests.history.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What transactional producers did, and what {@code read_committed} readers received. Each transaction writes one record to
 * each partition, and sends its id as the offset of its group.
 */
final class TransactionHistory {
    record Position(int partition, long offset) {}

    static final class Transaction {
        final int id;
        private final String groupId;
        private final Map<Integer, Long> acknowledgedOffsets = new HashMap<>();
        private @Nullable Transaction successor;
        private boolean commitRequested;
        private boolean commitAcknowledged;

        private Transaction(int id, String groupId) {
            this.id = id;
            this.groupId = groupId;
        }
    }

    /** {@code hasGap} tests whether a gap lies between a position and a later offset of its partition, both inclusive. */
    record Losses(boolean hasLostTail, BiPredicate<Position, Long> hasGap) {
        static final Losses NONE = new Losses(false, (_, _) -> false);
    }

    private final List<Transaction> transactions = new ArrayList<>();
    private final Map<String, Map<Position, Integer>> idsByReader = new HashMap<>();
    private final List<String> readViolations = new ArrayList<>();
    private int firstRemoteAckId = Integer.MAX_VALUE;

    /** No lost tail may affect the transactions that begin from now on. */
    void startRemoteAcknowledgements() {
        firstRemoteAckId = transactions.size();
    }

    /** {@code predecessor} is the previous transaction of the same producer instance. */
    Transaction beginTransaction(String groupId, @Nullable Transaction predecessor) {
        Transaction transaction = new Transaction(transactions.size(), groupId);
        transactions.add(transaction);
        if (predecessor != null) {
            predecessor.successor = transaction;
        }
        return transaction;
    }

    void acknowledgeWrite(Transaction transaction, Position position) {
        transaction.acknowledgedOffsets.put(position.partition(), position.offset());
    }

    /** Every write of {@code transaction} must have been acknowledged. */
    void requestCommit(Transaction transaction) {
        transaction.commitRequested = true;
    }

    void acknowledgeCommit(Transaction transaction) {
        transaction.commitAcknowledged = true;
    }

    long countCommits() {
        return transactions.stream()
                .filter(transaction -> transaction.commitAcknowledged)
                .count();
    }

    long countAbortsWithRecords() {
        return transactions.stream()
                .filter(transaction -> !transaction.commitRequested && !transaction.acknowledgedOffsets.isEmpty())
                .count();
    }

    void addRead(String readerName, Position position, int transactionId) {
        idsByReader.computeIfAbsent(readerName, _ -> new HashMap<>()).put(position, transactionId);
        if (!transactions.get(transactionId).commitRequested) {
            readViolations.add("reader=%s got %s of the open or aborted transactionId=%d"
                    .formatted(readerName, position, transactionId));
        }
    }

    /** Returns the contradictions, once no transaction is open and each of {@code readerNames} has read to the end. */
    List<String> findViolations(List<String> readerNames, Map<String, Long> groupOffsets, Losses losses) {
        List<String> violations = new ArrayList<>(readViolations);
        Set<Integer> committedIds = new TreeSet<>();
        idsByReader.values().forEach(ids -> committedIds.addAll(ids.values()));
        groupOffsets.values().forEach(offset -> committedIds.add(offset.intValue()));
        transactions.stream()
                .filter(transaction -> transaction.commitAcknowledged)
                .forEach(transaction -> committedIds.add(transaction.id));
        for (String readerName : readerNames) {
            Map<Position, Integer> readIds = idsByReader.getOrDefault(readerName, Map.of());
            readIds.forEach((position, id) -> {
                Long offset = transactions.get(id).acknowledgedOffsets.get(position.partition());
                if (offset != null
                        && offset != position.offset()
                        && !losses.hasGap().test(position, position.offset())) {
                    violations.add(
                            "reader=%s got a duplicate of transactionId=%d at %s".formatted(readerName, id, position));
                }
            });
            for (int id : committedIds) {
                transactions.get(id).acknowledgedOffsets.forEach((partition, offset) -> {
                    Position position = new Position(partition, offset);
                    if (!Integer.valueOf(id).equals(readIds.get(position))
                            && mustBeVisible(transactions.get(id), position, losses)) {
                        violations.add("reader=%s lacks %s of the committed transactionId=%d"
                                .formatted(readerName, position, id));
                    }
                });
            }
        }
        groupOffsets.forEach((groupId, offset) -> {
            if (!transactions.get(offset.intValue()).commitRequested) {
                violations.add("groupId=%s has the offset of the aborted transactionId=%d".formatted(groupId, offset));
            }
        });
        Map<String, Long> expectedOffsets = committedIds.stream()
                .map(transactions::get)
                .collect(Collectors.toMap(
                        transaction -> transaction.groupId, transaction -> (long) transaction.id, Math::max));
        if (expectedOffsets.values().stream().noneMatch(id -> mayBeLost(id, losses))
                && !groupOffsets.equals(expectedOffsets)) {
            violations.add("The groups have offsets=%s, expected %s".formatted(groupOffsets, expectedOffsets));
        }
        return violations;
    }

    private boolean mayBeLost(long transactionId, Losses losses) {
        return losses.hasLostTail() && transactionId < firstRemoteAckId;
    }

    /** After a lost tail, the successor's record proves that the marker has survived, if no gap lies before that record. */
    private boolean mustBeVisible(Transaction transaction, Position position, Losses losses) {
        Long nextOffset = transaction.successor == null
                ? null
                : transaction.successor.acknowledgedOffsets.get(position.partition());
        return !mayBeLost(transaction.id, losses)
                || (nextOffset != null && !losses.hasGap().test(position, nextOffset));
    }
}
