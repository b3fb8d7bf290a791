package io.tierlog.systemtests.history.checker;

import static io.tierlog.systemtests.history.checker.ViolationKind.CHANGED_RECORD;
import static io.tierlog.systemtests.history.checker.ViolationKind.COMMIT_BY_REPLACED_MEMBER;
import static io.tierlog.systemtests.history.checker.ViolationKind.CONFLICTING_RECORDS;
import static io.tierlog.systemtests.history.checker.ViolationKind.EARLIEST_OFFSET_TOO_LOW;
import static io.tierlog.systemtests.history.checker.ViolationKind.EVICTION_BEFORE_UPLOAD;
import static io.tierlog.systemtests.history.checker.ViolationKind.LATEST_OFFSET_TOO_LOW;
import static io.tierlog.systemtests.history.checker.ViolationKind.LOST_COMMIT;
import static io.tierlog.systemtests.history.checker.ViolationKind.LOST_RECORD;
import static io.tierlog.systemtests.history.checker.ViolationKind.MOVED_RECORD;
import static io.tierlog.systemtests.history.checker.ViolationKind.NON_RETRIABLE_ERROR;
import static io.tierlog.systemtests.history.checker.ViolationKind.NO_PROGRESS;
import static io.tierlog.systemtests.history.checker.ViolationKind.REORDERED_RECORD;
import static io.tierlog.systemtests.history.checker.ViolationKind.SKIPPED_OFFSET;
import static io.tierlog.systemtests.history.checker.ViolationKind.SURVIVING_COPY_GIVEN_UP;
import static io.tierlog.systemtests.history.checker.ViolationKind.TIERED_OFFSET_TOO_LOW;
import static io.tierlog.systemtests.history.checker.ViolationKind.UNAUTHORIZED_ACCESS;
import static io.tierlog.systemtests.history.checker.ViolationKind.UNJUSTIFIED_DELETION;
import static io.tierlog.systemtests.history.checker.ViolationKind.UNJUSTIFIED_OUT_OF_RANGE;
import static io.tierlog.systemtests.history.checker.ViolationKind.UNSENT_COMMIT;
import static io.tierlog.systemtests.history.checker.ViolationKind.UNSENT_RECORD;
import static io.tierlog.systemtests.history.checker.ViolationKind.UNWRITTEN_OFFSET;
import static io.tierlog.systemtests.history.checker.ViolationKind.WRONG_LEADER_EPOCH;
import static io.tierlog.systemtests.history.checker.ViolationKind.WRONG_TIMESTAMP_OFFSET;
import static io.tierlog.systemtests.history.event.Event.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.systemtests.history.event.Checksums;
import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Failure;
import io.tierlog.systemtests.history.event.Event.QueryKind;
import io.tierlog.systemtests.history.event.Event.Role;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryCheckerTest extends CheckerFixture {
    @Test
    void reportsALostCreationOfAnEntity() throws IOException {
        addQuotaChange(true, null);
        assertViolations(ViolationKind.LOST_ENTITY_CHANGE);
        events.add(new Event.Entity(Event.EntityKind.QUOTA, "client"));
        assertViolations();
    }

    @Test
    void reportsALostDeletionOfAnEntityUnlessARestoreFollows() throws IOException {
        addQuotaChange(true, null);
        addQuotaChange(false, null);
        events.add(new Event.Entity(Event.EntityKind.QUOTA, "client"));
        assertViolations(ViolationKind.LOST_ENTITY_CHANGE);
        events.add(new Event.Restore(advanceTime()));
        assertViolations();
    }

    @Test
    void acceptsATimedOutCreationThatFollowsItsDeletion() throws IOException {
        addQuotaChange(true, TIMEOUT);
        addQuotaChange(false, null);
        events.add(new Event.Entity(Event.EntityKind.QUOTA, "client"));
        assertViolations();
    }

    @Test
    void reportsADecreasingAppendTime() throws IOException {
        events.addAll(List.of(new Event.AppendTimeRead(0, 20), new Event.AppendTimeRead(1, 20)));
        assertViolations();
        events.add(new Event.AppendTimeRead(2, 19));
        assertViolations(ViolationKind.WRONG_APPEND_TIME);
    }

    @Test
    void comparesAppendTimesWithTheirAcknowledgements() throws IOException {
        events.add(new Event.AppendTimeSend(advanceTime(), 0, 20));
        assertViolations(ViolationKind.LOST_RECORD);
        events.add(new Event.AppendTimeRead(0, 21));
        assertViolations(ViolationKind.WRONG_APPEND_TIME);
    }

    @Test
    void acceptsCorrectHistory() throws IOException {
        addRead(READER, 1, 1, 2);
        addAnswer(QueryKind.LATEST, 3);
        addTimestampAnswer(QueryKind.TIMESTAMP, 5, 1, 10);
        addTimestampAnswer(QueryKind.TIMESTAMP, 21, NONE, NONE);
        addTimestampAnswer(QueryKind.MAX_TIMESTAMP, NONE, 2, 20);
        addAnswer(QueryKind.EARLIEST_LOCAL, 2);
        addAnswer(QueryKind.LATEST_TIERED, 1);
        addRead(READER, 0, 0);
        CheckReport report = finishHistory(0, 0, 1, 2);
        assertThat(report.getViolationKinds()).isEmpty();
        assertThat(report.getCounter(HistoryChecker.REMOTE_READS)).isEqualTo(1);
    }

    @Test
    void acceptsEitherOutcomeOfUnconfirmedSends() throws IOException {
        addSend(ACKS_1, 3);
        addFailedSend(TIMEOUT);
        addFailedSend(TIMEOUT);
        assertThat(finishHistory(0, 0, 1, 2, 5).getViolationKinds()).isEmpty();
    }

    @Test
    void acceptsOldAnswerToConcurrentQuery() throws IOException {
        long startNanos = advanceTime();
        addSend(IDEMPOTENT, 3);
        events.add(new Event.OffsetQuery(QueryKind.LATEST, 0, startNanos, advanceTime(), NONE, 3, NONE, null));
        assertThat(finishHistory(0, 0, 1, 2, 3).getViolationKinds()).isEmpty();
    }

    @Test
    void detectsLostRecord() throws IOException {
        assertThat(finishHistory(0, 0, 1).getViolationKinds())
                .containsExactlyInAnyOrder(LOST_RECORD, LATEST_OFFSET_TOO_LOW);
    }

    @Test
    void requiresRecordThatIsAcknowledgedWithoutOffset() throws IOException {
        addSend(IDEMPOTENT, NONE);
        assertThat(finishHistory(0, 0, 1, 2, 3).getViolationKinds()).isEmpty();
        assertViolations(LOST_RECORD);
    }

    @Test
    void detectsUnacknowledgedRecordThatIsMissingAfterRead() throws IOException {
        addFailedSend(TIMEOUT);
        addRead(READER, 3, 3);
        assertThat(finishHistory(0, 0, 1, 2).getViolationKinds()).contains(LOST_RECORD);
    }

    @Test
    void detectsTwoAcknowledgementsOfOneOffset() throws IOException {
        addSend(IDEMPOTENT, 2);
        assertThat(finishHistory(0, 0, 1, 2).getViolationKinds()).containsExactly(CONFLICTING_RECORDS);
    }

    @Test
    void detectsReadersThatDisagree() throws IOException {
        addFailedSend(TIMEOUT);
        addFailedSend(TIMEOUT);
        addRead(READER, 3, 3);
        assertThat(finishHistory(0, 0, 1, 2, 4).getViolationKinds()).containsExactly(CONFLICTING_RECORDS);
    }

    @Test
    void detectsDuplicateOfAcknowledgedRecord() throws IOException {
        assertThat(finishHistory(0, 0, 1, 2, 2).getViolationKinds()).contains(UNWRITTEN_OFFSET);
        addSend(ACKS_1, 3);
        assertThat(finishHistory(0, 0, 1, 2, 2).getViolationKinds()).containsExactly(MOVED_RECORD);
    }

    @Test
    void detectsDuplicateOfFailedSend() throws IOException {
        addFailedSend(TIMEOUT);
        addFailedSend(TIMEOUT);
        assertThat(finishHistory(0, 0, 1, 2, 3, 3).getViolationKinds()).containsExactly(MOVED_RECORD);
    }

    @Test
    void detectsAcks1RecordAtOtherOffset() throws IOException {
        addSend(ACKS_1, 4);
        assertThat(finishHistory(0, 0, 1, 2, 3).getViolationKinds()).containsExactly(MOVED_RECORD);
    }

    @Test
    void detectsReorderingWithinProducer() throws IOException {
        long startNanos = advanceTime();
        events.add(new Event.Send(IDEMPOTENT, 0, startNanos, advanceTime(), 3, 3, 30, 4, null));
        events.add(new Event.Send(IDEMPOTENT, 0, startNanos + 1, advanceTime(), 4, 4, 40, 3, null));
        assertThat(finishHistory(0, 0, 1, 2, 4, 3).getViolationKinds()).containsExactly(REORDERED_RECORD);
    }

    @Test
    void detectsReorderingInRealTime() throws IOException {
        addSend(IDEMPOTENT, 4);
        addSend(ACKS_1, 3);
        assertThat(finishHistory(0, 0, 1, 2, 4, 3).getViolationKinds()).containsExactly(REORDERED_RECORD);
    }

    @Test
    void detectsRecordThatWasNeverSent() throws IOException {
        addRead(READER, 1, 77);
        assertViolations(UNSENT_RECORD);
    }

    @Test
    void detectsChangedContent() throws IOException {
        events.add(new Event.Read(READER, 0, advanceTime(), advanceTime(), 1, 1, 0, false, new int[] {1}, 99));
        assertViolations(CHANGED_RECORD);
    }

    @Test
    void detectsChangedLeaderEpoch() throws IOException {
        events.add(new Event.Read(READER, 0, advanceTime(), advanceTime(), 1, 1, 7, false, new int[] {1}, 1));
        assertViolations(WRONG_LEADER_EPOCH);
    }

    @Test
    void detectsSkippedOffset() throws IOException {
        events.add(new Event.Read(READER, 0, advanceTime(), advanceTime(), 0, 1, 0, false, new int[] {1}, 1));
        assertViolations(SKIPPED_OFFSET);
    }

    @Test
    void detectsLatestOffsetBelowAcknowledgement() throws IOException {
        addAnswer(QueryKind.LATEST, 2);
        assertViolations(LATEST_OFFSET_TOO_LOW);
    }

    @Test
    void detectsReadAboveHighWatermark() throws IOException {
        addSend(ACKS_1, 3);
        addRead(READER, 3, 3);
        addAnswer(QueryKind.LATEST, 3);
        assertThat(finishHistory(0, 0, 1, 2, 3).getViolationKinds()).containsExactly(LATEST_OFFSET_TOO_LOW);
    }

    @Test
    void detectsLatestOffsetAheadOfSends() throws IOException {
        addAnswer(QueryKind.LATEST, 4);
        addSend(IDEMPOTENT, 3);
        assertThat(finishHistory(0, 0, 1, 2, 3).getViolationKinds()).contains(UNWRITTEN_OFFSET);
    }

    @Test
    void detectsEarliestOffsetBelowDeletion() throws IOException {
        addDeletion(2, null);
        addAnswer(QueryKind.EARLIEST, 1);
        assertThat(finishHistory(2, 2).getViolationKinds()).containsExactly(EARLIEST_OFFSET_TOO_LOW);
    }

    @Test
    void detectsDecreasingTieredOffset() throws IOException {
        addAnswer(QueryKind.LATEST_TIERED, 1);
        addAnswer(QueryKind.LATEST_TIERED, NONE);
        assertViolations(TIERED_OFFSET_TOO_LOW);
    }

    @Test
    void detectsEvictionBeforeUpload() throws IOException {
        addAnswer(QueryKind.EARLIEST_LOCAL, 2);
        addAnswer(QueryKind.LATEST_TIERED, 0);
        assertViolations(EVICTION_BEFORE_UPLOAD);
    }

    @Test
    void detectsTimestampAnswerThatSkipsRecord() throws IOException {
        addTimestampAnswer(QueryKind.TIMESTAMP, 5, 2, 20);
        assertViolations(WRONG_TIMESTAMP_OFFSET);
    }

    @Test
    void detectsMissingTimestampAnswer() throws IOException {
        addTimestampAnswer(QueryKind.TIMESTAMP, 20, NONE, NONE);
        assertViolations(WRONG_TIMESTAMP_OFFSET);
    }

    @Test
    void detectsWrongMaximumTimestamp() throws IOException {
        addTimestampAnswer(QueryKind.MAX_TIMESTAMP, NONE, 1, 10);
        assertViolations(WRONG_TIMESTAMP_OFFSET);
    }

    @Test
    void acceptsEffectOfFailedDeletion() throws IOException {
        addDeletion(2, TIMEOUT);
        addOutOfRange(1);
        assertThat(finishHistory(2, 2).getViolationKinds()).isEmpty();
    }

    @Test
    void detectsDeletionBeyondRequest() throws IOException {
        addDeletion(1, null);
        assertThat(finishHistory(2, 2).getViolationKinds()).containsExactly(UNJUSTIFIED_DELETION);
    }

    @Test
    void acceptsRetentionOnlyAfterItsPeriod() throws IOException {
        retentionMs = 30_000;
        assertThat(finishHistory(2, 2).getViolationKinds()).containsExactly(UNJUSTIFIED_DELETION);
        timeNanos += 30 * SECOND_NANOS;
        assertThat(finishHistory(2, 2).getViolationKinds()).isEmpty();
    }

    @Test
    void detectsOutOfRangeAtLogEnd() throws IOException {
        addOutOfRange(3);
        assertViolations(UNJUSTIFIED_OUT_OF_RANGE);
    }

    @Test
    void detectsOutOfRangeBeforeDeletion() throws IOException {
        addOutOfRange(1);
        addDeletion(2, null);
        assertThat(finishHistory(2, 2).getViolationKinds()).containsExactly(UNJUSTIFIED_OUT_OF_RANGE);
    }

    @Test
    void detectsNonRetriableError() throws IOException {
        addFailedSend(new Failure("UnknownServerException", false, ""));
        assertViolations(NON_RETRIABLE_ERROR);
    }

    @Test
    void detectsCorruptionError() throws IOException {
        events.add(new Event.FailedPoll(
                READER, advanceTime(), advanceTime(), new Failure("CorruptRecordException", true, "")));
        assertViolations(NON_RETRIABLE_ERROR);
    }

    @ParameterizedTest
    @CsvSource({"true, 1, 0, true", "false, 1, 0, false", "true, 0, 0, false", "true, 1, 20, false"})
    void acceptsAPositionRaceOnlyOfTheConsumerProtocolAtALeaderChange(
            boolean usesConsumerProtocol, int nextEpoch, int delaySeconds, boolean isAccepted) throws IOException {
        if (usesConsumerProtocol) {
            events.add(new Event.ConsumerProtocolStart(READER));
        }
        addRead(READER, 0, 0);
        events.add(new Event.Read(
                READER,
                0,
                advanceTime(),
                advanceTime(),
                1,
                1,
                nextEpoch,
                false,
                new int[] {1},
                Checksums.appendChecksum(0, 1)));
        timeNanos += delaySeconds * SECOND_NANOS;
        Failure race = new Failure(
                "IllegalStateException", false, "Cannot set a new position without a valid current position");
        events.add(new Event.FailedPoll(READER, advanceTime(), advanceTime(), race));
        events.add(new Event.HistoryEnd());

        assertThat(checkEvents().getViolationKinds().contains(NON_RETRIABLE_ERROR))
                .isEqualTo(!isAccepted);
    }

    @Test
    void acceptsLateEffectOfFailedCommit() throws IOException {
        addCommitFetch(NONE);
        addCommit(1, TIMEOUT);
        addCommit(2, null);
        addCommitFetch(2);
        addCommitFetch(1);
        assertViolations();
    }

    @Test
    void detectsOverwrittenCommit() throws IOException {
        addCommit(1, null);
        addCommit(2, null);
        addCommitFetch(1);
        assertViolations(LOST_COMMIT);
    }

    @Test
    void detectsCommitThatIsMissingAfterFetch() throws IOException {
        addCommit(1, TIMEOUT);
        addCommitFetch(1);
        addCommitFetch(NONE);
        assertViolations(LOST_COMMIT);
    }

    @Test
    void detectsCommitThatWasNeverSent() throws IOException {
        addCommitFetch(2);
        assertViolations(UNSENT_COMMIT);
    }

    @Test
    void detectsCommitByReplacedMember() throws IOException {
        addMemberCommit(0, 1, null);
        addMemberCommit(advanceTime(), 2, null);
        addMemberCommit(0, 3, new Failure("CommitFailedException", false, ""));
        assertViolations();
        addMemberCommit(0, 4, null);
        assertViolations(COMMIT_BY_REPLACED_MEMBER);
    }

    @Test
    void acceptsLateReceiptOfObsoleteAssignment() throws IOException {
        addMemberCommit(0, 1, null);
        addMemberCommit(advanceTime(), 2, new Failure("CommitFailedException", false, ""));
        addMemberCommit(0, 3, null);
        assertViolations();
    }

    @Test
    void detectsUnauthorizedAccess() throws IOException {
        addUnauthorizedCall(new Failure("TopicAuthorizationException", false, ""));
        addUnauthorizedCall(TIMEOUT);
        assertViolations();
        addUnauthorizedCall(null);
        assertViolations(UNAUTHORIZED_ACCESS);
    }

    @Test
    void detectsRefusalOfAuthorizedClient() throws IOException {
        addFailedSend(new Failure("TopicAuthorizationException", false, ""));
        assertViolations(NON_RETRIABLE_ERROR);
    }

    @Test
    void detectsStall() throws IOException {
        timeNanos += HistoryChecker.DEFAULT_MAX_STALL.toNanos();
        assertViolations(NO_PROGRESS);
    }

    @Test
    void deductsAnExcludedIntervalInsideAStall() throws IOException {
        excludedIntervals.add(new TimeInterval(timeNanos, timeNanos + 30 * SECOND_NANOS));
        timeNanos += HistoryChecker.DEFAULT_MAX_STALL.toNanos();
        assertViolations();
    }

    @Test
    void deductsNoExcludedTimeOutsideAStall() throws IOException {
        timeNanos += HistoryChecker.DEFAULT_MAX_STALL.toNanos();
        // The longest stall lasts from 0 to the end of the load, 93.5 s. Only 1.5 s of the intervals lie inside it.
        excludedIntervals.add(new TimeInterval(-60 * SECOND_NANOS, SECOND_NANOS));
        excludedIntervals.add(new TimeInterval(timeNanos, timeNanos + 60 * SECOND_NANOS));
        assertViolations(NO_PROGRESS);
    }

    @Test
    void detectsLiveConsumerThatStopsEarly() throws IOException {
        events.add(new Event.ClientStart("live", Role.LIVE_CONSUMER));
        addRead("live", 0, 0, 1);
        assertViolations(NO_PROGRESS);
    }

    @Test
    void refusesIncompleteHistory() {
        assertThatThrownBy(this::checkEvents).hasMessageContaining("incomplete");
    }

    @Test
    void acceptsGapOverRecordsWithoutACopy() throws IOException {
        addDiskLoss(1, 0, 1);
        addGap(2);
        addAnswer(QueryKind.LATEST, GAP_END_OFFSET);
        addSend(IDEMPOTENT, GAP_END_OFFSET);
        addAnswer(QueryKind.LATEST_TIERED, GAP_END_OFFSET - 1);
        addTimestampAnswer(QueryKind.TIMESTAMP, 15, GAP_END_OFFSET, 30);
        CheckReport report = finishHistoryAcrossGap(new int[] {0, 1}, 3);
        assertThat(report.getViolationKinds()).as(report.formatText()).isEmpty();
        assertThat(report.getCounter(HistoryChecker.LOST_RECORDS)).isEqualTo(1);
    }

    @Test
    void detectsGapOverRecordOnADisk() throws IOException {
        addDiskLoss(1, 0, 1, 2);
        assertViolationsAfterGap(SURVIVING_COPY_GIVEN_UP);
    }

    @Test
    void detectsGapOverRecordInTheBucket() throws IOException {
        addDiskLoss(3);
        assertViolationsAfterGap(SURVIVING_COPY_GIVEN_UP);
    }

    @Test
    void detectsGapOverRecordInATailObject() throws IOException {
        addDiskLoss(1);
        events.add(new Event.StoredTail(0, timeNanos, 1, 3));
        assertViolationsAfterGap(SURVIVING_COPY_GIVEN_UP);
    }

    @Test
    void detectsEarlyAcknowledgement() throws IOException {
        events.add(new Event.RemoteAckStart(0, 0));
        addDiskLoss(2);
        assertViolationsAfterGap(ViolationKind.EARLY_ACKNOWLEDGEMENT);
    }

    @Test
    void detectsLossOnTheDefault() throws IOException {
        events.add(new Event.RemoteAckOnly());
        addDiskLoss(2);
        assertViolationsAfterGap(ViolationKind.EARLY_ACKNOWLEDGEMENT);
    }

    @Test
    void detectsLostCommitOnTheDefault() throws IOException {
        events.add(new Event.RemoteAckOnly());
        addCommit(1, null);
        addCommit(2, TIMEOUT);
        addCommitFetch(2);
        addDiskLoss(3);
        events.add(new Event.Gap(NONE, advanceTime(), 5, GAP_END_OFFSET));
        addCommitFetch(1);
        assertViolations();
        addCommitFetch(NONE);
        assertViolations(LOST_COMMIT);
    }

    @Test
    void acceptsLossWithinTheRecoveryPoint() throws IOException {
        events.add(new Event.HealthyKill(advanceTime()));
        addDiskLoss(2);
        assertViolationsAfterGap();
    }

    @Test
    void detectsLossBeforeTheRecoveryPoint() throws IOException {
        timeNanos += 2 * SECOND_NANOS;
        events.add(new Event.HealthyKill(advanceTime()));
        addDiskLoss(2);
        assertViolationsAfterGap(ViolationKind.RECOVERY_POINT_MISSED);
    }

    @Test
    void detectsHoleInTheTail() throws IOException {
        addDiskLoss(0, 0, 1, 2);
        events.add(new Event.StoredTail(0, timeNanos, 0, 1));
        events.add(new Event.StoredTail(0, timeNanos, 2, 3));
        assertViolations(ViolationKind.HOLE_IN_TAIL);
    }

    @Test
    void acceptsGapOverAHoleBetweenObjects() throws IOException {
        addDiskLoss(1);
        events.add(new Event.StoredObject(0, timeNanos, 2, 3));
        events.add(new Event.Gap(0, advanceTime(), 1, 2));
        addRead(FINAL, 0, 0);
        assertThat(finishHistory(2, 2).getViolationKinds()).doesNotContain(SURVIVING_COPY_GIVEN_UP, LOST_RECORD);
    }

    @Test
    void detectsGapWithoutDiskLoss() throws IOException {
        assertViolationsAfterGap(SURVIVING_COPY_GIVEN_UP);
    }

    @Test
    void acceptsGapOverOffsetAtWhichADiskHasAnotherRecord() throws IOException {
        addDiskLoss(0, 0, 1, 77);
        assertViolationsAfterGap();
    }

    @Test
    void detectsLossBelowAGap() throws IOException {
        addDiskLoss(0);
        addGap(2);
        addSend(IDEMPOTENT, GAP_END_OFFSET);
        assertThat(finishHistoryAcrossGap(new int[] {0}, 3).getViolationKinds())
                .containsExactlyInAnyOrder(LOST_RECORD, SKIPPED_OFFSET);
    }

    @Test
    void detectsReuseOfALostOffset() throws IOException {
        addDiskLoss(2);
        addSend(IDEMPOTENT, 2);
        assertThat(finishHistory(0, 0, 1, 3).getViolationKinds()).contains(CONFLICTING_RECORDS);
    }

    @Test
    void acceptsLowerEarliestOffsetOnlyAfterRestore() throws IOException {
        addDeletion(2, null);
        assertThat(finishHistory(0, 0, 1, 2).getViolationKinds()).contains(EARLIEST_OFFSET_TOO_LOW);
        events.add(new Event.Restore(advanceTime()));
        assertViolations();
    }

    @Test
    void acceptsLostCommitOnlyAfterGapInTheOffsetsTopic() throws IOException {
        addCommit(1, null);
        addCommit(2, null);
        addDiskLoss(3);
        addCommitFetch(1);
        assertViolations(LOST_COMMIT);
        events.add(new Event.Gap(NONE, advanceTime(), 5, GAP_END_OFFSET));
        assertViolations();
        addCommit(3, null);
        addCommitFetch(1);
        assertViolations(LOST_COMMIT);
    }

    @Test
    void reportsTheRemovalOfHeldRecords() throws IOException {
        events.add(new Event.HeldRemoval("topic", advanceTime(), advanceTime(), false));
        assertViolations();
        events.add(new Event.HeldRemoval("topic", advanceTime(), advanceTime(), true));
        assertViolations(ViolationKind.UNJUSTIFIED_DELETION);
    }

    @Test
    void reportsAnUndeleteOfTooFewOrTooManyRecords() throws IOException {
        events.add(new Event.Undelete("topic", advanceTime(), advanceTime(), 1, 3, new long[] {1, 2}));
        assertViolations();
        events.add(new Event.Undelete("topic", advanceTime(), advanceTime(), 1, 3, new long[] {0, 1}));
        assertViolations(ViolationKind.LOST_RECORD, ViolationKind.EARLIEST_OFFSET_TOO_LOW);
    }

    @Test
    void reportsAChangeThatTheAuditLogLacks() throws IOException {
        events.add(new Event.AuditedChange("CreateHold", "topic", advanceTime()));
        events.add(new Event.AuditEntry("CreateHold", "topic:other"));
        assertViolations(ViolationKind.LOST_AUDIT_EVENT);
        events.add(new Event.AuditEntry("CreateHold", "topic:topic"));
        assertViolations();
    }

    @Test
    void reportsATransactionThatIsInvisibleOrStaysOpen() throws IOException {
        events.add(new Event.TransactionStart("producer", 0, NONE));
        events.add(new Event.TransactionWrite(0, 0, 5));
        events.add(new Event.TransactionCommitRequest(0));
        events.add(new Event.TransactionCommit("producer", advanceTime(), 0));
        events.add(new Event.TransactionRead("first", advanceTime(), 0, 5, 0));
        events.add(new Event.TransactionReadEnd("first", advanceTime(), true));
        events.add(new Event.TransactionsEnd(advanceTime(), true, true, Map.of("producer", 0L)));
        assertViolations();
        events.add(new Event.TransactionReadEnd("second", advanceTime(), true));
        assertViolations(ViolationKind.NON_ATOMIC_TRANSACTION);
        events.add(new Event.TransactionsEnd(advanceTime(), false, true, Map.of("producer", 0L)));
        assertViolations(ViolationKind.NON_ATOMIC_TRANSACTION, ViolationKind.NO_PROGRESS);
    }
}
