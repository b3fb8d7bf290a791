package io.tierlog.systemtests.history.checker;

import static io.tierlog.systemtests.history.event.Event.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.history.event.Checksums;
import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Failure;
import io.tierlog.systemtests.history.event.Event.QueryKind;
import io.tierlog.systemtests.history.event.Event.Role;
import io.tierlog.systemtests.history.event.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Histories of one partition that starts with records 0 to 2 at offsets 0 to 2. Each call takes the next second. */
abstract class CheckerFixture {
    static final long SECOND_NANOS = 1_000_000_000;
    static final long GAP_END_OFFSET = 1L << 40;
    static final Failure TIMEOUT = new Failure("TimeoutException", true, "no response");
    static final String IDEMPOTENT = "idempotent";
    static final String ACKS_1 = "acks-1";
    static final String READER = "reader";
    static final String FINAL = "final";

    @TempDir
    Path directory;

    final List<Event> events = new ArrayList<>();
    final List<TimeInterval> excludedIntervals = new ArrayList<>();
    final List<ReportedCrash> reportedCrashes = new ArrayList<>();
    long timeNanos;
    long retentionMs = NONE;
    int nextRecordId;

    @BeforeEach
    void writeThreeRecords() {
        events.add(new Event.ClientStart(IDEMPOTENT, Role.IDEMPOTENT_PRODUCER));
        events.add(new Event.ClientStart(ACKS_1, Role.LEADER_ACKNOWLEDGED_PRODUCER));
        events.add(new Event.ClientStart(READER, Role.SEEKING_CONSUMER));
        events.add(new Event.ClientStart(FINAL, Role.FINAL_CONSUMER));
        IntStream.range(0, 3).forEach(offset -> addSend(IDEMPOTENT, offset));
    }

    /** One disk survives with {@code storedRecordIds} from offset 0 on. */
    void addDiskLoss(long bucketEndOffset, int... storedRecordIds) {
        events.add(new Event.DiskLoss(advanceTime()));
        events.add(new Event.StoredObject(0, timeNanos, 0, bucketEndOffset));
        events.add(new Event.StoredRecords(0, timeNanos, 0, storedRecordIds));
    }

    void addGap(long startOffset) {
        events.add(new Event.Gap(0, advanceTime(), startOffset, GAP_END_OFFSET));
    }

    /** Adds a gap from offset 2 on and one later record, and checks the history. */
    void assertViolationsAfterGap(ViolationKind... expectedKinds) throws IOException {
        addGap(2);
        addSend(IDEMPOTENT, GAP_END_OFFSET);
        assertThat(finishHistoryAcrossGap(new int[] {0, 1}, 3).getViolationKinds())
                .containsExactlyInAnyOrder(expectedKinds);
    }

    CheckReport finishHistoryAcrossGap(int[] recordIdsBeforeGap, int recordIdAfterGap) throws IOException {
        return finishHistoryAcrossRange(recordIdsBeforeGap, GAP_END_OFFSET, recordIdAfterGap);
    }

    /** The final read has {@code firstRecordIds} from offset 0 on, and then only {@code lastRecordId} at {@code lastOffset}. */
    CheckReport finishHistoryAcrossRange(int[] firstRecordIds, long lastOffset, int lastRecordId) throws IOException {
        events.add(new Event.LoadEnd(advanceTime()));
        events.add(new Event.FinalReadStart(advanceTime()));
        addRead(FINAL, 0, firstRecordIds);
        events.add(new Event.Read(
                FINAL,
                0,
                advanceTime(),
                advanceTime(),
                firstRecordIds.length,
                lastOffset,
                0,
                false,
                new int[] {lastRecordId},
                Checksums.appendChecksum(0, lastRecordId)));
        addAnswer(QueryKind.LATEST, lastOffset + 1);
        addAnswer(QueryKind.EARLIEST, 0);
        events.add(new Event.HistoryEnd());
        return checkEvents();
    }

    long advanceTime() {
        timeNanos += SECOND_NANOS / 2;
        return timeNanos;
    }

    /** A record's checksum is its identifier, and its timestamp ten times that. */
    void addSend(String client, long offset) {
        int recordId = nextRecordId++;
        events.add(new Event.Send(
                client, 0, advanceTime(), advanceTime(), recordId, recordId, recordId * 10L, offset, null));
    }

    void addFailedSend(Failure failure) {
        int recordId = nextRecordId++;
        events.add(new Event.Send(
                IDEMPOTENT, 0, advanceTime(), advanceTime(), recordId, recordId, recordId * 10L, NONE, failure));
    }

    void addRead(String client, long offset, int... recordIds) {
        long checksum = 0;
        for (int recordId : recordIds) {
            checksum = Checksums.appendChecksum(checksum, recordId);
        }
        events.add(
                new Event.Read(client, 0, advanceTime(), advanceTime(), offset, offset, 0, false, recordIds, checksum));
    }

    void addAnswer(QueryKind kind, long offset) {
        addTimestampAnswer(kind, NONE, offset, NONE);
    }

    void addTimestampAnswer(QueryKind kind, long targetTimestamp, long offset, long timestamp) {
        events.add(
                new Event.OffsetQuery(kind, 0, advanceTime(), advanceTime(), targetTimestamp, offset, timestamp, null));
    }

    void addDeletion(long offset, Failure failure) {
        events.add(new Event.DeleteRecords(
                0, advanceTime(), advanceTime(), offset, failure == null ? offset : NONE, failure));
    }

    void addOutOfRange(long offset) {
        events.add(new Event.OutOfRange(READER, 0, advanceTime(), advanceTime(), offset, false));
    }

    void addCommit(long offset, Failure failure) {
        addMemberCommit(0, offset, failure);
    }

    void addMemberCommit(long assignmentNanos, long offset, Failure failure) {
        events.add(
                new Event.Commit("group", 0, assignmentNanos, advanceTime(), advanceTime(), offset, offset, failure));
    }

    void addUnauthorizedCall(Failure failure) {
        events.add(new Event.UnauthorizedCall("Fetch", 0, advanceTime(), advanceTime(), failure));
    }

    void addQuotaChange(boolean creation, Failure failure) {
        events.add(new Event.EntityChange(
                Event.EntityKind.QUOTA, "client", creation, advanceTime(), advanceTime(), failure));
    }

    void addCommitFetch(long offset) {
        events.add(new Event.CommitFetch("group", 0, advanceTime(), advanceTime(), offset, offset, null));
    }

    void assertViolations(ViolationKind... expectedKinds) throws IOException {
        assertThat(finishHistory(0, 0, 1, 2).getViolationKinds()).containsExactlyInAnyOrder(expectedKinds);
    }

    /** Checks the events so far, followed by a final read of {@code recordIds} from {@code startOffset}. */
    CheckReport finishHistory(long startOffset, int... recordIds) throws IOException {
        int eventCount = events.size();
        events.add(new Event.LoadEnd(advanceTime()));
        events.add(new Event.FinalReadStart(advanceTime()));
        addRead(FINAL, startOffset, recordIds);
        addAnswer(QueryKind.LATEST, startOffset + recordIds.length);
        addAnswer(QueryKind.EARLIEST, startOffset);
        events.add(new Event.HistoryEnd());
        CheckReport report = checkEvents();
        events.subList(eventCount, events.size()).clear();
        return report;
    }

    CheckReport checkEvents() throws IOException {
        Path file = directory.resolve(timeNanos + ".gz");
        try (HistoryFile.Writer writer = new HistoryFile.Writer(file)) {
            writer.writeEvent(
                    new Event.Header(0, 5000, new Event.Partition[] {new Event.Partition("topic", 0, retentionMs)}));
            for (Event event : events) {
                writer.writeEvent(event);
            }
        }
        return HistoryChecker.checkHistory(file, HistoryChecker.DEFAULT_MAX_STALL, excludedIntervals, reportedCrashes);
    }
}
