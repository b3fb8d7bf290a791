package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.checker.TransactionHistory.Position;
import io.tierlog.systemtests.history.checker.TransactionHistory.Transaction;
import io.tierlog.systemtests.history.event.Event;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replays the events of the transactions into a {@link TransactionHistory}, and reports its contradictions. */
final class TransactionCheck {
    private final HistoryIndex index;
    private final CheckReport report;
    private final TransactionHistory history = new TransactionHistory();
    private final List<Transaction> transactions = new ArrayList<>();
    private final List<String> completeReaders = new ArrayList<>();
    private Event.@Nullable TransactionsEnd finalState;

    TransactionCheck(HistoryIndex index, CheckReport report) {
        this.index = index;
        this.report = report;
    }

    /** Takes the events in the order of writing. */
    void checkEvent(Event.TransactionEvent event) {
        switch (event) {
            case Event.TransactionStart start ->
                transactions.add(history.beginTransaction(
                        start.client(),
                        start.predecessorId() == Event.NONE ? null : transactions.get(start.predecessorId())));
            case Event.TransactionRemoteAckStart _ -> history.startRemoteAcknowledgements();
            case Event.TransactionWrite write ->
                history.acknowledgeWrite(
                        transactions.get(write.transactionId()), new Position(write.partition(), write.offset()));
            case Event.TransactionCommitRequest request ->
                history.requestCommit(transactions.get(request.transactionId()));
            case Event.TransactionCommit commit -> history.acknowledgeCommit(transactions.get(commit.transactionId()));
            case Event.TransactionFailure failure ->
                report.addCount(
                        "restarts of transactional producers: "
                                + failure.failure().exceptionName(),
                        1);
            case Event.TransactionRead read -> {
                report.addCount(HistoryChecker.TRANSACTIONAL_READS + read.client(), 1);
                history.addRead(read.client(), new Position(read.partition(), read.offset()), read.transactionId());
            }
            case Event.TransactionReadEnd end when end.reachedEnd() -> completeReaders.add(end.client());
            case Event.TransactionReadEnd end ->
                report.addViolation(ViolationKind.NO_PROGRESS, end.timeNanos(), end.toString());
            case Event.TransactionsEnd end -> finalState = end;
        }
    }

    /** Runs after the last event. */
    void checkCompletion() {
        Event.TransactionsEnd end = finalState;
        if (end == null) {
            return;
        }
        report.addCount(HistoryChecker.COMMITTED_TRANSACTIONS, history.countCommits());
        report.addCount(HistoryChecker.ABORTED_TRANSACTIONS, history.countAbortsWithRecords());
        if (!end.allClosed() || !end.allEvicted()) {
            report.addViolation(ViolationKind.NO_PROGRESS, end.timeNanos(), end.toString());
        }
        var losses = new TransactionHistory.Losses(
                index.hasLostTail(),
                (position, lastOffset) -> index.hasGap(
                        Event.Workload.TRANSACTIONAL, position.partition(), position.offset(), lastOffset));
        history.findViolations(completeReaders, end.groupOffsets(), losses)
                .forEach(
                        message -> report.addViolation(ViolationKind.NON_ATOMIC_TRANSACTION, end.timeNanos(), message));
    }
}
