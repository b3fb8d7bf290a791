package io.tierlog.systemtests.history.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.history.checker.TransactionHistory.Losses;
import io.tierlog.systemtests.history.checker.TransactionHistory.Position;
import io.tierlog.systemtests.history.checker.TransactionHistory.Transaction;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants the results of defects in a history, and expects the check to name them. */
class TransactionHistoryTest {
    private static final List<String> READER_NAMES = List.of("reader");

    private final TransactionHistory history = new TransactionHistory();

    /**
     * Transaction 0 is committed, 1 is aborted, and the commit of 2 has timed out. Transaction N has offset N in both partitions.
     * Character N of a partition's column is the transaction that was read at offset N.
     */
    @ParameterizedTest
    @CsvSource({
        "0--,  0--, 0,  ,",
        "0-2,  0-2, 2,  ,",
        "01-,  0--, 0,  , open or aborted transactionId=1",
        "01-,  0--, 0, 1, open or aborted transactionId=1",
        "0--,  ---, 0,  , lacks Position[partition=1",
        "---,  ---, 0,  , of the committed transactionId=0",
        "0-2,  0--, 2,  , of the committed transactionId=2",
        "0--,  0--, 2,  , of the committed transactionId=2",
        "0-2,  0-2, 0,  , expected {group=2}",
        "0--,  0--, 1, 1, offset of the aborted",
        "0--0, 0--, 0,  , duplicate",
        "0--,  ---, 0, 1,",
        "0--,  ---, 0, 2, of the committed transactionId=0"
    })
    void reportsExactlyTheWrongReads(
            String firstPartition, String secondPartition, long groupOffset, Long gapOffset, String expectedViolation) {
        Transaction committed = writeTransaction(null);
        history.requestCommit(committed);
        history.acknowledgeCommit(committed);
        history.requestCommit(writeTransaction(writeTransaction(committed)));
        addReads(0, firstPartition);
        addReads(1, secondPartition);
        Losses losses = gapOffset == null
                ? Losses.NONE
                : new Losses(true, (position, lastOffset) -> position.offset() <= gapOffset && gapOffset <= lastOffset);

        List<String> violations = history.findViolations(READER_NAMES, Map.of("group", groupOffset), losses);

        if (expectedViolation == null) {
            assertThat(violations).isEmpty();
        } else {
            assertThat(violations).anyMatch(violation -> violation.contains(expectedViolation));
        }
    }

    @Test
    void reportsAReadBeforeTheCommit() {
        Transaction transaction = writeTransaction(null);
        addReads(0, "0");
        history.requestCommit(transaction);
        addReads(1, "0");

        assertThat(history.findViolations(READER_NAMES, Map.of("group", 0L), Losses.NONE))
                .singleElement()
                .asString()
                .contains("open or aborted");
    }

    @Test
    void acceptsNoLossWithRemoteAcknowledgements() {
        history.startRemoteAcknowledgements();
        history.requestCommit(writeTransaction(null));
        addReads(0, "0");

        assertThat(history.findViolations(READER_NAMES, Map.of(), new Losses(true, (_, _) -> true)))
                .satisfiesExactly(
                        violation -> assertThat(violation).contains("lacks Position[partition=1"),
                        violation -> assertThat(violation).contains("expected {group=0}"));
    }

    private Transaction writeTransaction(Transaction predecessor) {
        Transaction transaction = history.beginTransaction("group", predecessor);
        history.acknowledgeWrite(transaction, new Position(0, transaction.id));
        history.acknowledgeWrite(transaction, new Position(1, transaction.id));
        return transaction;
    }

    private void addReads(int partition, String transactionIds) {
        for (int offset = 0; offset < transactionIds.length(); offset++) {
            if (transactionIds.charAt(offset) != '-') {
                history.addRead("reader", new Position(partition, offset), transactionIds.charAt(offset) - '0');
            }
        }
    }
}
