package io.tierlog.cli.operator;

import io.tierlog.cli.support.Polling;
import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.rpc.PartitionCopies;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.TopicPartition;

/** What {@code partition recover} shows of one partition before it changes anything. */
record CopiesReport(TopicPartition partition, PartitionCopies allCopies) {
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);

    /** Describes the copies, after the running replicas have reported their logs or {@link #REPORT_TIMEOUT} has passed. */
    static CopiesReport fetchReport(OperatorClient client, TopicPartition partition)
            throws IOException, InterruptedException {
        OperatorRequest.DescribeCopies request =
                new OperatorRequest.DescribeCopies(partition.topic(), partition.partition());
        AtomicReference<PartitionCopies> copies = new AtomicReference<>();
        Polling.waitUntil(REPORT_TIMEOUT, () -> {
            PartitionCopies latestCopies = RecoveryRequests.sendRequest(client, request);
            copies.set(latestCopies);
            return latestCopies.pendingBrokerIds().isEmpty();
        });
        return new CopiesReport(partition, Objects.requireNonNull(copies.get()));
    }

    String formatText(boolean provenOnly, boolean keepUnproven) {
        PartitionCopies copies = allCopies.selectRecords(provenOnly, keepUnproven);
        List<String> lines = new ArrayList<>();
        lines.add("Copies of " + partition + ":");
        lines.add("bucket: "
                + (copies.remoteEndOffset() == 0 ? "nothing" : "up to offset " + (copies.remoteEndOffset() - 1)));
        if (copies.objectEndOffset() > copies.remoteEndOffset()) {
            lines.add(
                    "bucket: further segments, not committed or above a missing one, up to offset %d; a recovery keeps them"
                            .formatted(copies.objectEndOffset() - 1));
        }
        long gapStartOffset = copies.findGapStartOffset();
        long replayEndOffset =
                gapStartOffset > copies.objectEndOffset() ? gapStartOffset : copies.findReplayEndOffset();
        if (replayEndOffset > copies.getRecoverableEndOffset()) {
            lines.add("bucket: tail objects up to offset %d; a recovery keeps them".formatted(replayEndOffset - 1));
        }
        if (copies.findFirstMissingOffset() < gapStartOffset) {
            lines.add(
                    "bucket: no readable segment has offset %d, and no tail object lists it, so a recovery stops there unless it finds the records in them. If a segment was unreadable during a restore, repair it and restore again"
                            .formatted(copies.findFirstMissingOffset()));
        }
        copies.listLostRanges()
                .forEach(hole -> lines.add(
                        "bucket: no readable segment has the offsets %d to %d; a recovery makes them a gap of their own"
                                .formatted(hole.startOffset(), hole.endOffset() - 1)));
        copies.copies().forEach(copy -> lines.add("broker %d: %s".formatted(copy.brokerId(), formatCopy(copy))));
        copies.pendingBrokerIds()
                .forEach(brokerId -> lines.add("broker %d: has not reported its log".formatted(brokerId)));
        copies.unreachableBrokerIds()
                .forEach(brokerId -> lines.add("broker %d: not running; its disk may hold more".formatted(brokerId)));

        lines.add("A recovery keeps %s, and starts the gap at offset %d"
                .formatted(
                        copies.getRecoverableEndOffset() > copies.remoteEndOffset()
                                ? "the log of broker "
                                        + copies.copies().getFirst().brokerId()
                                : "what the bucket holds",
                        gapStartOffset));
        long provenEndOffset = allCopies.selectRecords(true, false).findGapStartOffset();
        long unprovenEndOffset = allCopies.findGapStartOffset();
        if (provenEndOffset < unprovenEndOffset) {
            int brokerId = allCopies.copies().getFirst().brokerId();
            lines.add(
                    "The restore lost the elections after its snapshot. If broker %d stopped before the other replicas, a later leader may have replaced its offsets %d to %d. "
                                    .formatted(brokerId, provenEndOffset, unprovenEndOffset - 1)
                            + (gapStartOffset < unprovenEndOffset
                                    ? "They stay in the gap, and 'partition export' prints them. If no replica ran longer, --keep-unproven serves them instead"
                                    : "They are kept. If a disk is an old copy, or a broker that was added since the snapshot is missing, add --proven-only, which keeps them for 'partition export' instead"));
        }
        if (copies.committedEndOffset() > gapStartOffset) {
            lines.add("At least the offsets %d to %d were committed, and no running broker can serve them"
                    .formatted(gapStartOffset, copies.committedEndOffset() - 1));
        }
        OffsetRange unreadableTail = copies.unreadableTail();
        if (unreadableTail != null) {
            lines.add(
                    "The previous recovery could not read the tail object with offset %d. If it stays unreadable, --skip-unreadable gives up the offsets %d to %d too"
                            .formatted(
                                    unreadableTail.startOffset(),
                                    unreadableTail.startOffset(),
                                    unreadableTail.endOffset() - 1));
        }
        return String.join("\n  ", lines);
    }

    private String formatCopy(PartitionCopies.LogCopy copy) {
        String usablePart = copy.recoverableEndOffset() > allCopies.remoteEndOffset()
                ? "up to offset %d (leader epoch %d)"
                        .formatted(
                                copy.recoverableEndOffset() - 1, copy.position().epoch())
                : "nothing beyond the bucket";
        return copy.position().endOffset() > copy.recoverableEndOffset()
                ? "%s; its further records, up to offset %d, are damaged or may have been replaced by a later leader, and stay on its disk"
                        .formatted(usablePart, copy.position().endOffset() - 1)
                : usablePart;
    }
}
