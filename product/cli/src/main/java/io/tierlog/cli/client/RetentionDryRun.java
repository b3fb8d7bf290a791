package io.tierlog.cli.client;

import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.FailureMessages;
import io.tierlog.cli.support.TextTable;
import io.tierlog.common.Endpoint;
import io.tierlog.common.RequestException;
import io.tierlog.common.Units;
import io.tierlog.runtime.system.ParallelCalls;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.server.operator.RetentionPreviews;
import io.tierlog.tiering.retention.RetentionPreview;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;

/**
 * What a change of a topic's settings would delete. This is the document of {@code topic alter --dry-run --json}.
 *
 * @param partitions one entry for each partition and cause
 */
record RetentionDryRun(String topic, int partitionCount, long deletedBytes, List<Deletion> partitions) {
    private static final int MAX_LISTED_PARTITION_COUNT = 50;

    /** The offsets {@code [startOffset, endOffset)} of one partition, and with {@link Cause#RETENTION} their size as produced, or else 0. */
    record Deletion(int partition, long startOffset, long endOffset, long sizeBytes, Cause cause) {}

    enum Cause {
        RETENTION("all, at once"),
        RETENTION_AFTER_UPLOAD("up to all, as the newest are uploaded"),
        COMPACTION("superseded records and tombstones; compaction cannot be undone");

        private final String description;

        Cause(String description) {
            this.description = description;
        }
    }

    /** Queries every broker. It fails unless all partitions are covered, since a partial result would understate the deletion. */
    static RetentionDryRun fetchResult(
            OperatorClient client, Collection<Node> brokers, OperatorRequest.PreviewRetention request)
            throws InterruptedException {
        List<Exception> failures = new CopyOnWriteArrayList<>();
        List<RetentionPreviews> answers = ParallelCalls.applyToAll(brokers, broker -> {
            try {
                return client.sendRequest(new Endpoint(broker.host(), broker.port()), request);
            } catch (IOException | RequestException failure) {
                failures.add(failure);
                return new RetentionPreviews(0, List.of());
            }
        });
        int partitionCount = answers.stream()
                .mapToInt(RetentionPreviews::topicPartitionCount)
                .reduce(1, Math::max);
        SortedMap<Integer, RetentionPreview> previews = new TreeMap<>();
        answers.forEach(answer -> answer.partitions()
                .forEach(preview -> previews.put(preview.partitionId().index(), preview)));
        if (previews.size() < partitionCount && !failures.isEmpty()) {
            throw new CommandException(
                    "The dry run would be incomplete: " + FailureMessages.describeFailure(failures.getFirst()));
        }
        if (previews.size() < partitionCount) {
            throw new CommandException(
                    "%d of %d partitions have no leader or have just changed it, so the dry run would be incomplete; see 'tierlog status'"
                            .formatted(partitionCount - previews.size(), partitionCount));
        }
        List<Deletion> deletions = previews.values().stream()
                .flatMap(RetentionDryRun::listDeletions)
                .filter(deletion -> deletion.endOffset() > deletion.startOffset())
                .toList();
        return new RetentionDryRun(
                request.topic(),
                previews.size(),
                deletions.stream().mapToLong(Deletion::sizeBytes).sum(),
                deletions);
    }

    private static Stream<Deletion> listDeletions(RetentionPreview preview) {
        int index = preview.partitionId().index();
        long retainedOffset = preview.offsets().endOffset();
        return Stream.of(
                new Deletion(
                        index, preview.offsets().startOffset(), retainedOffset, preview.sizeBytes(), Cause.RETENTION),
                new Deletion(index, retainedOffset, preview.expiringEndOffset(), 0, Cause.RETENTION_AFTER_UPLOAD),
                new Deletion(index, retainedOffset, preview.compactedEndOffset(), 0, Cause.COMPACTION));
    }

    String formatText() {
        if (partitions.isEmpty()) {
            return "Dry run: the change is valid, and would delete no record of %s now. Nothing was changed."
                    .formatted(topic);
        }
        TextTable table = new TextTable("PARTITION", "OFFSETS", "SIZE", "DELETED RECORDS");
        partitions.stream()
                .limit(MAX_LISTED_PARTITION_COUNT)
                .forEach(deletion -> table.addRow(
                        deletion.partition(),
                        Units.formatOffsets(deletion.startOffset(), deletion.endOffset()),
                        deletion.cause() == Cause.RETENTION ? Units.formatBytes(deletion.sizeBytes()) : "-",
                        deletion.cause().description));
        return "Dry run: the change would delete records in %d of the %d partitions of %s, %s of them at once. Nothing was changed.\n\n%s%s"
                .formatted(
                        partitions.stream().map(Deletion::partition).distinct().count(),
                        partitionCount,
                        topic,
                        Units.formatBytes(deletedBytes),
                        table,
                        partitions.size() > MAX_LISTED_PARTITION_COUNT ? "... (--json lists all partitions)" : "");
    }
}
