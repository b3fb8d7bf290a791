package io.tierlog.systemtests.history.checker;

import static io.tierlog.systemtests.history.checker.ViolationKind.CONFLICTING_RECORDS;
import static io.tierlog.systemtests.history.checker.ViolationKind.EARLY_ACKNOWLEDGEMENT;
import static io.tierlog.systemtests.history.checker.ViolationKind.LATEST_OFFSET_TOO_LOW;
import static io.tierlog.systemtests.history.checker.ViolationKind.LOST_COMMIT;
import static io.tierlog.systemtests.history.checker.ViolationKind.LOST_RECORD;
import static io.tierlog.systemtests.history.checker.ViolationKind.MOVED_RECORD;
import static io.tierlog.systemtests.history.checker.ViolationKind.NON_RETRIABLE_ERROR;
import static io.tierlog.systemtests.history.checker.ViolationKind.SKIPPED_OFFSET;
import static io.tierlog.systemtests.history.checker.ViolationKind.UNJUSTIFIED_OUT_OF_RANGE;
import static io.tierlog.systemtests.history.checker.ViolationKind.UNWRITTEN_OFFSET;
import static io.tierlog.systemtests.history.event.Event.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Failure;
import io.tierlog.systemtests.history.event.Event.QueryKind;
import io.tierlog.systemtests.history.event.Event.Role;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Skips, and the loss of records that were read before the bucket had them. The ISR has the brokers 1 to 3. */
class ReadAheadCheckTest extends CheckerFixture {
    private static final long SKIP_END_OFFSET = 3 + 65_536;
    private static final String COMMITTED = "committed";
    private static final Event REMOTE_ACK_ONLY = new Event.RemoteAckOnly();

    @BeforeEach
    void describePartition() {
        events.add(REMOTE_ACK_ONLY);
        addIsr(1, 2, 3);
    }

    @Test
    void acceptsASkipAfterACrashOfEveryReplica() throws IOException {
        addCrash(1, 2, 3);
        addAnswer(QueryKind.LATEST, SKIP_END_OFFSET);
        addAnswer(QueryKind.LATEST_STABLE, SKIP_END_OFFSET);
        addAnswer(QueryKind.LATEST_TIERED, SKIP_END_OFFSET - 1);
        CheckReport report = finishHistoryAfterSkip(SKIP_END_OFFSET);
        assertThat(report.getViolationKinds()).as(report.formatText()).isEmpty();
        assertThat(report.getCounter(HistoryChecker.SKIPS)).isEqualTo(1);
    }

    @Test
    void acceptsASkipAtTheEndOnlyAfterACrash() throws IOException {
        addCrash(1, 2, 3);
        events.add(new Event.LoadEnd(advanceTime()));
        events.add(new Event.FinalReadStart(advanceTime()));
        addRead(FINAL, 0, 0, 1, 2);
        addAnswer(QueryKind.LATEST, SKIP_END_OFFSET);
        events.add(new Event.HistoryEnd());
        assertThat(checkEvents().getViolationKinds()).isEmpty();
        events.removeIf(event -> event instanceof Event.BrokerCrash);
        advanceTime();
        assertThat(checkEvents().getViolationKinds()).containsExactly(UNWRITTEN_OFFSET);
    }

    @Test
    void acceptsASkipAfterReportedCrashes() throws IOException {
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            reportedCrashes.add(ReportedCrash.parseCrash(brokerId + ",1970-01-01T00:00:03.6Z,1970-01-01T00:00:03.9Z"));
        }
        assertViolationsAfterSkip();
    }

    /** A graceful stop is no event of a history. */
    @Test
    void detectsASkipWithoutACrash() throws IOException {
        assertThat(finishHistoryAfterSkip(SKIP_END_OFFSET).getViolationKinds()).contains(SKIPPED_OFFSET, LOST_RECORD);
    }

    @Test
    void detectsASkipWhileAnInSyncReplicaRuns() throws IOException {
        addCrash(1, 2, 4);
        addIsr(3);
        assertUnexplainedSkip(SKIP_END_OFFSET);
    }

    @Test
    void acceptsASkipAfterACrashOfAShrunkenIsr() throws IOException {
        addIsr(1, 2);
        addCrash(1, 2);
        assertViolationsAfterSkip();
    }

    @Test
    void detectsASkipAfterOneCrashBelowTheMinimumIsr() throws IOException {
        addIsr(1);
        addCrash(1);
        assertUnexplainedSkip(SKIP_END_OFFSET);
    }

    @Test
    void detectsASkipThatOnlyAnEarlierIsrExplains() throws IOException {
        addIsr(1, 2);
        addIsr(1, 2, 3);
        addSend(IDEMPOTENT, 3);
        addCrash(1, 2);
        assertThat(finishHistoryAfterSkip(SKIP_END_OFFSET, 3).getViolationKinds())
                .containsExactlyInAnyOrder(SKIPPED_OFFSET, LOST_RECORD);
    }

    @Test
    void detectsASkipAfterCrashesWithACommitBetweenThem() throws IOException {
        addCrash(1);
        addSend(IDEMPOTENT, 3);
        addCrash(2, 3);
        assertThat(finishHistoryAfterSkip(SKIP_END_OFFSET, 3).getViolationKinds())
                .containsExactlyInAnyOrder(SKIPPED_OFFSET, LOST_RECORD);
    }

    @Test
    void detectsASkipAboveARecordThatWasSentAfterTheCrash() throws IOException {
        addCrash(1, 2, 3);
        addSend(IDEMPOTENT, 3);
        assertThat(finishHistoryAfterSkip(SKIP_END_OFFSET, 3).getViolationKinds())
                .containsExactlyInAnyOrder(SKIPPED_OFFSET, LOST_RECORD);
    }

    @Test
    void detectsASkipBeforeTheCrash() throws IOException {
        addAnswer(QueryKind.LATEST, SKIP_END_OFFSET);
        addCrash(1, 2, 3);
        assertThat(finishHistoryAfterSkip(SKIP_END_OFFSET).getViolationKinds())
                .containsExactlyInAnyOrder(SKIPPED_OFFSET, LOST_RECORD, UNWRITTEN_OFFSET);
    }

    @Test
    void detectsALatestOffsetInsideASkipBeforeTheCrash() throws IOException {
        addAnswer(QueryKind.LATEST, 100);
        addCrash(1, 2, 3);
        assertViolationsAfterSkip(UNWRITTEN_OFFSET);
    }

    @Test
    void detectsASkipWithoutRemoteAcknowledgements() throws IOException {
        events.remove(REMOTE_ACK_ONLY);
        addCrash(1, 2, 3);
        assertUnexplainedSkip(SKIP_END_OFFSET);
    }

    @Test
    void acceptsASkipOnceRemoteAcknowledgementsHaveStarted() throws IOException {
        events.remove(REMOTE_ACK_ONLY);
        events.add(new Event.RemoteAckStart(0, advanceTime()));
        addCrash(1, 2, 3);
        assertViolationsAfterSkip();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void detectsASkipBeyondOneMarginForEachCrash(int crashCount) throws IOException {
        IntStream.range(0, crashCount).forEach(_ -> addCrash(1, 2, 3));
        assertUnexplainedSkip(3 + crashCount * 65_536L + 1);
    }

    @Test
    void acceptsTwoAdjacentSkips() throws IOException {
        addCrash(1, 2, 3);
        addCrash(1, 2, 3);
        assertThat(finishHistoryAfterSkip(SKIP_END_OFFSET + 65_536).getViolationKinds())
                .isEmpty();
    }

    @Test
    void acceptsTheLossOfAnUncommittedReadWithEveryDisk() throws IOException {
        addUnacknowledgedRead(READER);
        addRollback(3, 0, 1, 2);
        addTruncation(4);
        CheckReport report = finishHistoryAfterSkip(SKIP_END_OFFSET);
        assertThat(report.getViolationKinds()).as(report.formatText()).isEmpty();
        assertThat(report.getCounter(HistoryChecker.SKIPPED_RECORDS)).isEqualTo(1);
    }

    @Test
    void acceptsARetryOfALostRecordAboveTheSkip() throws IOException {
        long startNanos = advanceTime();
        addRead(READER, 3, nextRecordId++);
        addRollback(3, 0, 1, 2);
        events.add(new Event.Send(IDEMPOTENT, 0, startNanos, advanceTime(), 3, 3, 30, SKIP_END_OFFSET, null));
        assertThat(finishHistoryAcrossRange(new int[] {0, 1, 2}, SKIP_END_OFFSET, 3)
                        .getViolationKinds())
                .isEmpty();
    }

    @Test
    void detectsARetryOfARecordThatHasSurvivedTheCrash() throws IOException {
        long startNanos = advanceTime();
        nextRecordId++;
        addCrash(1, 2, 3);
        events.add(new Event.Send(IDEMPOTENT, 0, startNanos, advanceTime(), 3, 3, 30, SKIP_END_OFFSET, null));
        assertThat(finishHistoryAcrossRange(new int[] {0, 1, 2, 3}, SKIP_END_OFFSET, 3)
                        .getViolationKinds())
                .containsExactly(MOVED_RECORD);
    }

    @Test
    void detectsTheLossOfAReadRecordWithIntactDisks() throws IOException {
        addUnacknowledgedRead(READER);
        addCrash(1, 2, 3);
        assertUnexplainedSkip(SKIP_END_OFFSET);
    }

    @ParameterizedTest
    @CsvSource({"4, false", "3, true"})
    void detectsTheLossOfAReadRecordThatHasACopy(long bucketEndOffset, boolean isOnADisk) throws IOException {
        addUnacknowledgedRead(READER);
        addRollback(bucketEndOffset, IntStream.range(0, isOnADisk ? 4 : 3).toArray());
        assertUnexplainedSkip(SKIP_END_OFFSET);
    }

    @Test
    void detectsTheLossOfAnAcknowledgedRecordInASkip() throws IOException {
        addSend(IDEMPOTENT, 3);
        addRollback(3, 0, 1, 2);
        assertUnexplainedSkip(SKIP_END_OFFSET);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void detectsTheLossOfAStableRecordInASkip(boolean isListed) throws IOException {
        addStableRecord(isListed);
        addRollback(3, 0, 1, 2);
        assertUnexplainedSkip(SKIP_END_OFFSET);
    }

    @Test
    void detectsTheLossOfAReadRecordBeyondTheMargin() throws IOException {
        addUnacknowledgedRead(READER);
        addRollback(3, 0, 1, 2);
        assertUnexplainedSkip(SKIP_END_OFFSET + 1);
    }

    @Test
    void detectsTheReuseOfAnOffsetThatWasRead() throws IOException {
        addUnacknowledgedRead(READER);
        addRollback(3, 0, 1, 2);
        addSend(IDEMPOTENT, 3);
        assertThat(finishHistory(0, 0, 1, 2, 4).getViolationKinds()).contains(CONFLICTING_RECORDS);
    }

    @Test
    void detectsATruncationWithoutALostRecord() throws IOException {
        addUnacknowledgedRead(READER);
        addRollback(3, 0, 1, 2);
        addTruncation(3);
        assertViolationsAfterSkip(UNJUSTIFIED_OUT_OF_RANGE);
    }

    @Test
    void detectsOutOfRangeInsideASkip() throws IOException {
        addUnacknowledgedRead(READER);
        addRollback(3, 0, 1, 2);
        addOutOfRange(4);
        assertViolationsAfterSkip(UNJUSTIFIED_OUT_OF_RANGE);
    }

    @Test
    void acceptsTheTruncationOfAScanOnlyAcrossADiskLoss() throws IOException {
        long startNanos = advanceTime();
        addDiskLoss(3);
        Failure truncation = new Failure("LogTruncationException", false, "");
        events.add(new Event.FailedPoll("keys-leader", startNanos, advanceTime(), truncation));
        assertViolations();
        events.add(new Event.FailedPoll("keys-leader", advanceTime(), advanceTime(), truncation));
        assertViolations(NON_RETRIABLE_ERROR);
    }

    @Test
    void acceptsAGapOverAnUncommittedRead() throws IOException {
        addUnacknowledgedRead(READER);
        assertThat(finishHistoryAfterGap().getViolationKinds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void detectsAGapOverAStableRecord(boolean isListed) throws IOException {
        addStableRecord(isListed);
        assertThat(finishHistoryAfterGap().getViolationKinds()).containsExactly(EARLY_ACKNOWLEDGEMENT);
    }

    @Test
    void detectsAGapOverALatestOffsetBeyondTheMargin() throws IOException {
        addAnswer(QueryKind.LATEST, SKIP_END_OFFSET + 1);
        assertThat(finishHistoryAfterGap().getViolationKinds()).contains(EARLY_ACKNOWLEDGEMENT);
    }

    @Test
    void comparesTheStableOffsetOnlyWithStableRecords() throws IOException {
        addUnacknowledgedRead(READER);
        addAnswer(QueryKind.LATEST_STABLE, 3);
        assertThat(finishHistory(0, 0, 1, 2, 3).getViolationKinds()).isEmpty();
        addAnswer(QueryKind.LATEST_STABLE, 2);
        assertThat(finishHistory(0, 0, 1, 2, 3).getViolationKinds()).containsExactly(LATEST_OFFSET_TOO_LOW);
    }

    @Test
    void acceptsTheLossOfOnlyAnUnacknowledgedCommitWithEveryDisk() throws IOException {
        addCommit(1, null);
        addCommit(2, TIMEOUT);
        addCommitFetch(2);
        addRollback(3, 0, 1, 2);
        addCommitFetch(1);
        assertViolations();
        addCommitFetch(NONE);
        assertViolations(LOST_COMMIT);
    }

    @Test
    void detectsTheLossOfAFetchedCommitWithIntactDisks() throws IOException {
        addCommit(1, null);
        addCommit(2, TIMEOUT);
        addCommitFetch(2);
        addCrash(1, 2, 3);
        addCommitFetch(1);
        assertViolations(LOST_COMMIT);
    }

    @Test
    void detectsTheLossOfACommitThatWasFetchedAfterTheLossOfEveryDisk() throws IOException {
        addCommit(1, null);
        addCommit(2, TIMEOUT);
        addRollback(3, 0, 1, 2);
        addCommitFetch(2);
        addCommitFetch(1);
        assertViolations(LOST_COMMIT);
    }

    @Test
    void detectsTheLossOfAFetchedCommitThatPrecedesAnAcknowledgedOneOfAnotherPartition() throws IOException {
        addCommit(1, null);
        addCommit(2, TIMEOUT);
        addCommitFetch(2);
        events.add(new Event.PartitionCreation(advanceTime(), new Event.Partition("topic", 1, NONE)));
        events.add(new Event.Commit("group", 1, 0, advanceTime(), advanceTime(), 3, 0, null));
        addRollback(3, 0, 1, 2);
        addCommitFetch(1);
        assertThat(finishHistory(0, 0, 1, 2).getViolationKinds()).contains(LOST_COMMIT);
    }

    private void addIsr(int... brokerIds) {
        events.add(new Event.IsrChange(0, advanceTime(), brokerIds));
    }

    private void addCrash(int... brokerIds) {
        long startNanos = advanceTime();
        long endNanos = advanceTime();
        IntStream.of(brokerIds).forEach(brokerId -> events.add(new Event.BrokerCrash(brokerId, startNanos, endNanos)));
    }

    private void addRollback(long bucketEndOffset, int... storedRecordIds) {
        addCrash(1, 2, 3);
        addDiskLoss(bucketEndOffset, storedRecordIds);
    }

    private void addTruncation(long offset) {
        events.add(new Event.OutOfRange(READER, 0, advanceTime(), advanceTime(), offset, true));
    }

    /** {@code client} reads record 3 at offset 3, which only acks=1 has acknowledged. */
    private void addUnacknowledgedRead(String client) {
        addSend(ACKS_1, 3);
        addRead(client, 3, 3);
    }

    /** {@code read_committed} lists or returns record 3, which only acks=1 has acknowledged. */
    private void addStableRecord(boolean isListed) {
        if (isListed) {
            addUnacknowledgedRead(READER);
            addAnswer(QueryKind.LATEST_STABLE, 4);
        } else {
            events.add(new Event.ClientStart(COMMITTED, Role.COMMITTED_CONSUMER));
            addUnacknowledgedRead(COMMITTED);
        }
    }

    private void assertUnexplainedSkip(long endOffset) throws IOException {
        assertThat(finishHistoryAfterSkip(endOffset).getViolationKinds())
                .containsExactlyInAnyOrder(SKIPPED_OFFSET, LOST_RECORD);
    }

    private void assertViolationsAfterSkip(ViolationKind... expectedKinds) throws IOException {
        assertThat(finishHistoryAfterSkip(SKIP_END_OFFSET).getViolationKinds())
                .containsExactlyInAnyOrder(expectedKinds);
    }

    private CheckReport finishHistoryAfterGap() throws IOException {
        addRollback(3);
        addGap(3);
        return finishHistoryAfterSkip(GAP_END_OFFSET);
    }

    /** Adds a record at {@code endOffset}. The final read has the records 0 to 2, {@code survivingRecordIds} and that one. */
    private CheckReport finishHistoryAfterSkip(long endOffset, int... survivingRecordIds) throws IOException {
        int recordId = nextRecordId;
        addSend(IDEMPOTENT, endOffset);
        if (events.contains(new Event.ClientStart(COMMITTED, Role.COMMITTED_CONSUMER))) {
            addRead(COMMITTED, endOffset, recordId);
        }
        return finishHistoryAcrossRange(
                IntStream.concat(IntStream.range(0, 3), IntStream.of(survivingRecordIds))
                        .toArray(),
                endOffset,
                recordId);
    }
}
