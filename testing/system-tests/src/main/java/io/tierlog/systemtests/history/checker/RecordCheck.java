package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Checksums;
import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Read;
import io.tierlog.systemtests.history.event.Event.Role;
import io.tierlog.systemtests.history.event.Event.Send;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Builds each partition's one log from all acknowledgements and reads, and reports whatever does not fit into it. */
final class RecordCheck {
    private static final int UNKNOWN_EPOCH = Integer.MIN_VALUE;

    private final HistoryIndex index;
    private final CheckReport report;
    /** Each send takes one offset, and at most one more in each gap and skip. Each crash can cause one skip. */
    private final long maxEndOffset;

    private final int[] offsetsByRecordId;
    private final List<int[]> leaderEpochs = new ArrayList<>();

    /** The checks of jumps and repeated records, which need the skips. */
    private final List<Runnable> deferredChecks = new ArrayList<>();

    RecordCheck(HistoryIndex index, CheckReport report) {
        this.index = index;
        this.report = report;
        maxEndOffset = index.sends.size()
                        * (1L
                                + index.crashes.size()
                                + index.partitions.stream()
                                        .mapToInt(partition -> partition.gaps.size())
                                        .max()
                                        .orElse(0))
                + index.crashes.size() * SkipCheck.MARGIN;
        offsetsByRecordId = new int[index.sends.size()];
        Arrays.fill(offsetsByRecordId, Event.NONE);
        for (PartitionHistory partition : index.partitions) {
            int[] epochs = new int[(int) Math.min(partition.committedEnd.getFinalValue(), maxEndOffset)];
            Arrays.fill(epochs, UNKNOWN_EPOCH);
            leaderEpochs.add(epochs);
        }
        for (Send send : index.sends) {
            if (send != null && index.isDurable(send) && send.offset() != Event.NONE) {
                addRecord(send, send.offset(), send.endNanos(), send.client());
            }
        }
    }

    void checkRead(Read read) {
        PartitionHistory partition = index.partitions.get(read.partition());
        if (read.firstOffset() != read.position()) {
            deferredChecks.add(() -> checkJump(partition, read));
        }
        long expectedChecksum = 0;
        long offset = read.firstOffset();
        for (int recordId : read.recordIds()) {
            Send send = index.findSend(recordId);
            if (send == null || send.partition() != read.partition() || send.startNanos() > read.endNanos()) {
                reportRead(
                        ViolationKind.UNSENT_RECORD,
                        read,
                        "offset=%d holds recordId=%d, whose send is %s".formatted(offset, recordId, send));
                return;
            }
            expectedChecksum = Checksums.appendChecksum(expectedChecksum, send.checksum());
            if (addRecord(send, offset, read.endNanos(), read.client())) {
                checkLeaderEpoch(read, (int) offset);
                if (index.roles.get(read.client()) == Role.FINAL_CONSUMER) {
                    partition.finalReadOffsets.set((int) offset);
                } else if (index.isStable(read)) {
                    partition.stableReadOffsets.set((int) offset);
                }
            }
            offset++;
        }
        if (read.checksum() != expectedChecksum) {
            reportRead(ViolationKind.CHANGED_RECORD, read, "a value, header or timestamp differs from the sent one");
        }
        report.addCount("records read by " + index.roles.get(read.client()), read.recordIds().length);
        if (read.fromFollower()) {
            report.addCount(HistoryChecker.FOLLOWER_READS, read.recordIds().length);
        } else if (read.getEndOffset() <= partition.localStart.getValueBefore(read.startNanos())) {
            report.addCount(HistoryChecker.REMOTE_READS, read.recordIds().length);
        }
    }

    /** Runs after the last read, and after {@link SkipCheck}. */
    void checkLogs() {
        deferredChecks.forEach(Runnable::run);
        for (int partitionIndex = 0; partitionIndex < index.partitions.size(); partitionIndex++) {
            PartitionHistory partition = index.partitions.get(partitionIndex);
            checkOrder(partition);
            checkEpochOrder(partition, leaderEpochs.get(partitionIndex));
            checkFinalRead(partition);
        }
        for (Send send : index.sends) {
            if (send != null) {
                String outcome = send.failure() == null ? "acknowledged" : "failed";
                if (send.failure() == null && send.offset() == Event.NONE) {
                    outcome = "acknowledged without an offset";
                    checkPresence(send);
                }
                String presence = offsetsByRecordId[send.recordId()] == Event.NONE ? "never seen" : "in the log";
                report.addCount("sends of " + index.roles.get(send.client()) + ": " + outcome + ", " + presence, 1);
            }
        }
    }

    private void checkJump(PartitionHistory partition, Read read) {
        // A consumer that passes a gap may still find the records that a following skip has lost.
        if (read.firstOffset() != partition.skipGaps(read.position())
                && read.firstOffset() != partition.findNextUsableOffset(read.position())) {
            reportRead(ViolationKind.SKIPPED_OFFSET, read, "it asked for offset=" + read.position());
        }
    }

    /** A record without an offset was committed at its acknowledgement, and a reader must have found it there. */
    private void checkPresence(Send send) {
        PartitionHistory partition = index.partitions.get(send.partition());
        long offset = offsetsByRecordId[send.recordId()];
        long endOffset = partition
                .findAnswerAfter(Event.QueryKind.LATEST, send.endNanos())
                .orElse(Long.MAX_VALUE);
        // If no reader found it, it can only be at an offset that was deleted or lost before anyone read it.
        boolean present = offset == Event.NONE
                ? LongStream.range(
                                        partition.committedEnd.getValueBefore(send.startNanos()),
                                        Math.min(endOffset, partition.logStart.getFinalValue()))
                                .anyMatch(candidate -> partition.findRecord(candidate) == null)
                        || partition.gaps.stream()
                                .anyMatch(gap -> gap.timeNanos() > send.startNanos() && gap.startOffset() < endOffset)
                : offset < endOffset;
        if (!present) {
            report.addViolation(
                    ViolationKind.LOST_RECORD,
                    send.endNanos(),
                    "%s: %s was not below the next latest offset=%d".formatted(partition.partition, send, endOffset));
        }
    }

    /** Enters {@code send} at {@code offset}, and returns false if that offset cannot exist. */
    private boolean addRecord(Send send, long offset, long timeNanos, String client) {
        PartitionHistory partition = index.partitions.get(send.partition());
        if (offset < 0 || offset >= maxEndOffset) {
            report.addViolation(
                    ViolationKind.UNWRITTEN_OFFSET,
                    timeNanos,
                    "%s: %s got offset=%d, with only %d sends"
                            .formatted(partition.partition, client, offset, index.sends.size()));
            return false;
        }
        long knownOffset = send.offset() != Event.NONE ? send.offset() : offsetsByRecordId[send.recordId()];
        // A producer may send a record again whose first copy is lost.
        if (knownOffset != offset && knownOffset != Event.NONE) {
            deferredChecks.add(() -> {
                if (!partition.isInGapOrSkip(Math.min(offset, knownOffset))) {
                    report.addViolation(
                            ViolationKind.MOVED_RECORD,
                            timeNanos,
                            "%s: %s got at offset=%d the record of offset=%d: %s"
                                    .formatted(partition.partition, client, offset, knownOffset, send));
                }
            });
        }
        offsetsByRecordId[send.recordId()] = Math.max(offsetsByRecordId[send.recordId()], (int) offset);
        Send known = partition.findRecord(offset);
        if (known == null) {
            HistoryIndex.setElement(partition.log, (int) offset, send);
        } else if (known.recordId() != send.recordId()) {
            report.addViolation(
                    ViolationKind.CONFLICTING_RECORDS,
                    timeNanos,
                    "%s: at offset=%d, %s got %s, and another client %s"
                            .formatted(partition.partition, offset, client, send, known));
        }
        return true;
    }

    private void checkLeaderEpoch(Read read, int offset) {
        int[] epochs = leaderEpochs.get(read.partition());
        if (epochs[offset] != UNKNOWN_EPOCH && epochs[offset] != read.leaderEpoch()) {
            reportRead(
                    ViolationKind.WRONG_LEADER_EPOCH,
                    read,
                    "another reader got leaderEpoch=%d at offset=%d".formatted(epochs[offset], offset));
        }
        epochs[offset] = read.leaderEpoch();
    }

    private void checkOrder(PartitionHistory partition) {
        Map<String, Integer> previousRecordIds = new HashMap<>();
        for (int offset = 0; offset < partition.log.size(); offset++) {
            Send send = partition.log.get(offset);
            if (send == null) {
                continue;
            }
            long committedEndOffset = partition.committedEnd.getValueBefore(send.startNanos());
            if (offset < committedEndOffset) {
                report.addViolation(
                        ViolationKind.REORDERED_RECORD,
                        send.startNanos(),
                        "%s: offset=%d was sent after the commit of endOffset=%d: %s"
                                .formatted(partition.partition, offset, committedEndOffset, send));
            }
            if (partition.isInGapOrSkip(offset)) {
                continue;
            }
            Integer previousRecordId = previousRecordIds.put(send.client(), send.recordId());
            if (index.roles.get(send.client()) == Role.IDEMPOTENT_PRODUCER
                    && previousRecordId != null
                    && previousRecordId > send.recordId()) {
                report.addViolation(
                        ViolationKind.REORDERED_RECORD,
                        send.endNanos(),
                        "%s: offset=%d follows the later recordId=%d of its producer: %s"
                                .formatted(partition.partition, offset, previousRecordId, send));
            }
        }
    }

    private void checkEpochOrder(PartitionHistory partition, int[] epochs) {
        int previousEpoch = UNKNOWN_EPOCH;
        for (int offset = 0; offset < epochs.length; offset++) {
            if (epochs[offset] == UNKNOWN_EPOCH || epochs[offset] == previousEpoch) {
                continue;
            }
            if (epochs[offset] < previousEpoch) {
                report.addViolation(
                        ViolationKind.WRONG_LEADER_EPOCH,
                        index.loadEndNanos,
                        "%s: leaderEpoch=%d at offset=%d follows leaderEpoch=%d"
                                .formatted(partition.partition, epochs[offset], offset, previousEpoch));
            } else if (previousEpoch != UNKNOWN_EPOCH) {
                report.addCount(HistoryChecker.LEADER_CHANGES, 1);
            }
            previousEpoch = epochs[offset];
        }
    }

    /** Whether the log start offset was allowed to pass an offset is the subject of {@link DeletionCheck}. */
    private void checkFinalRead(PartitionHistory partition) {
        BitSet readOffsets = (BitSet) partition.finalReadOffsets.clone();
        partition.skips.forEach(skip -> readOffsets.set((int) skip.startOffset(), (int) skip.endOffset()));
        long endOffset = partition.committedEnd.getValueBefore(index.finalReadStartNanos);
        partition.gaps.forEach(gap -> readOffsets.set((int) gap.startOffset(), (int) gap.endOffset()));
        int missingOffset =
                readOffsets.nextClearBit(Math.clamp(partition.logStart.getFinalValue(), 0, Integer.MAX_VALUE));
        if (missingOffset < endOffset) {
            report.addViolation(
                    ViolationKind.LOST_RECORD,
                    index.finalReadStartNanos,
                    "%s: the final read lacks offset=%d, below the committed endOffset=%d: %s"
                            .formatted(
                                    partition.partition,
                                    missingOffset,
                                    endOffset,
                                    partition.findRecord(missingOffset)));
        }
    }

    private void reportRead(ViolationKind kind, Read read, String detail) {
        report.addViolation(
                kind,
                read.endNanos(),
                "%s: %s read [%d, %d) in leaderEpoch=%d, but %s"
                        .formatted(
                                index.partitions.get(read.partition()).partition,
                                read.client(),
                                read.firstOffset(),
                                read.getEndOffset(),
                                read.leaderEpoch(),
                                detail));
    }
}
