package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Checks a history file against the promises. It reads nothing else, and uses no code of the product. */
public final class HistoryChecker {
    /** Well above the longest fault of the tests plus a group's session timeout, which is 45 s. */
    public static final Duration DEFAULT_MAX_STALL = Duration.ofSeconds(90);

    public static final String LEADER_CHANGES = "leader epoch changes in the logs";
    public static final String REMOTE_READS = "records read from a leader below its earliest local offset";
    public static final String FOLLOWER_READS = "records read from followers";
    public static final String EXPIRED_RECORDS = "records removed by retention";
    public static final String DELETED_RECORDS = "records removed by DeleteRecords";
    public static final String HELD_REMOVALS = "attempts to remove held records";
    public static final String UNDELETES = "undeleted topics";
    public static final String GAPS = "gaps";
    public static final String LOST_RECORDS = "records inside gaps";
    public static final String SKIPS = "skips after a crash of every in-sync replica";
    public static final String SKIPPED_RECORDS = "records inside skips, which only read_uncommitted returned";
    public static final String TAIL_SECTIONS = "sections of tail objects at a disk loss";
    public static final String REMOTE_ACKNOWLEDGEMENTS = "records acknowledged with remote.ack.enable";
    public static final String COMMITS = "acknowledged offset commits";
    public static final String ASSIGNMENTS = "partition assignments with an acknowledged commit";
    public static final String REFUSALS = "refused unauthorized calls: ";
    public static final String AUDITED_CHANGES = "changes found in the audit log";
    public static final String COMPACTED_SCANS = "complete scans of compacted records: ";
    public static final String COMMITTED_TRANSACTIONS = "transactions committed";
    public static final String ABORTED_TRANSACTIONS = "transactions aborted with records";
    public static final String TRANSACTIONAL_READS = "transactional records read: ";
    public static final String ENTITY_CHANGES = "checked changes of entities: ";
    public static final String APPEND_TIMES = "records read with LogAppendTime";
    public static final String ERRORS = "errors";

    private HistoryChecker() {}

    public static CheckReport checkHistory(Path file, Duration maxStall, List<TimeInterval> excludedIntervals)
            throws IOException {
        return checkHistory(file, maxStall, excludedIntervals, List.of());
    }

    /**
     * Reads {@code file} several times, because a read can be checked only when the outcome of every send is known.
     *
     * @param excludedIntervals disjoint intervals that do not count towards {@code maxStall}
     */
    public static CheckReport checkHistory(
            Path file, Duration maxStall, List<TimeInterval> excludedIntervals, List<ReportedCrash> crashes)
            throws IOException {
        HistoryIndex index = new HistoryIndex();
        GapIndex gaps = new GapIndex();
        HistoryFile.readEvents(file, gaps::addGap);
        if (!gaps.isEmpty()) {
            HistoryFile.readEvents(file, gaps::addUsedOffsets);
        }
        HistoryFile.readEvents(file, event -> index.addEvent(gaps.removeUnusedOffsets(event)));
        if (!index.complete) {
            throw new IOException(file + " is incomplete: the recorder did not finish");
        }
        CheckReport report = new CheckReport();
        Instant startTime = Instant.ofEpochMilli(index.startTimeMs);
        crashes.forEach(crash -> index.addEvent(crash.createEvent(startTime)));
        report.setStartTime(startTime);
        report.addCount("seconds of load", TimeUnit.NANOSECONDS.toSeconds(index.loadEndNanos));
        UndoCheck undoCheck = new UndoCheck(report);
        EntityCheck entityCheck = new EntityCheck(index, report);
        AppendTimeCheck appendTimeCheck = new AppendTimeCheck(index, report);
        CompactionCheck compactionCheck = new CompactionCheck(index, report);
        TransactionCheck transactionCheck = new TransactionCheck(index, report);
        RecordCheck recordCheck = new RecordCheck(index, report);
        ProgressCheck progressCheck = new ProgressCheck(index, report, maxStall, excludedIntervals);
        HistoryFile.readEvents(file, recordedEvent -> {
            Event event = gaps.removeUnusedOffsets(recordedEvent);
            progressCheck.checkEvent(event);
            undoCheck.checkEvent(event);
            entityCheck.checkEvent(event);
            appendTimeCheck.checkEvent(event);
            if (event instanceof Event.Read read) {
                recordCheck.checkRead(read);
            } else if (event instanceof Event.KeyEvent keyEvent) {
                compactionCheck.checkEvent(keyEvent);
            } else if (event instanceof Event.TransactionEvent transactionEvent) {
                transactionCheck.checkEvent(transactionEvent);
            } else if (event instanceof Event.Call call) {
                ErrorCheck.checkCall(call, index, report);
            }
        });
        index.partitions.forEach(partition -> new SkipCheck(index, partition, report).findSkips());
        recordCheck.checkLogs();
        progressCheck.checkCompletion();
        undoCheck.checkAuditLog();
        entityCheck.checkCompletion();
        appendTimeCheck.checkCompletion();
        compactionCheck.checkCompletion();
        transactionCheck.checkCompletion();
        for (PartitionHistory partition : index.partitions) {
            new TailCheck(index, partition, report).checkTail();
            new LossCheck(index, partition, report).checkGaps();
            new OffsetCheck(partition, report).checkAnswers();
            new DeletionCheck(partition, report).checkDeletions();
        }
        new CommitCheck(index, report).checkCommits();
        return report;
    }
}
