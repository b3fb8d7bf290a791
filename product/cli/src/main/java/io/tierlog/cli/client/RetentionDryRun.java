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
import org.apache.kafka.common.Node;

/**
 * What a change of a topic's settings would delete now. This is the document of {@code topic alter --dry-run --json}.
 *
 * @param partitions those that would lose records
 */
record RetentionDryRun(String topic, int partitionCount, long deletedBytes, List<Deletion> partitions) {
    private static final int MAX_LISTED_PARTITION_COUNT = 50;

    /** The offsets {@code [startOffset, endOffset)} of one partition, and their size as produced. */
    record Deletion(int partition, long startOffset, long endOffset, long sizeBytes) {}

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
                .filter(preview ->
                        preview.offsets().endOffset() > preview.offsets().startOffset())
                .map(preview -> new Deletion(
                        preview.partitionId().index(),
                        preview.offsets().startOffset(),
                        preview.offsets().endOffset(),
                        preview.sizeBytes()))
                .toList();
        return new RetentionDryRun(
                request.topic(),
                previews.size(),
                deletions.stream().mapToLong(Deletion::sizeBytes).sum(),
                deletions);
    }

    String formatText() {
        if (partitions.isEmpty()) {
            return "Dry run: the change is valid, and would delete no record of %s now. Nothing was changed."
                    .formatted(topic);
        }
        TextTable table = new TextTable("PARTITION", "DELETED OFFSETS", "SIZE");
        partitions.stream()
                .limit(MAX_LISTED_PARTITION_COUNT)
                .forEach(deletion -> table.addRow(
                        deletion.partition(),
                        Units.formatOffsets(deletion.startOffset(), deletion.endOffset()),
                        Units.formatBytes(deletion.sizeBytes())));
        return "Dry run: the change would delete %s in %d of the %d partitions of %s now. Nothing was changed.\n\n%s%s"
                .formatted(
                        Units.formatBytes(deletedBytes),
                        partitions.size(),
                        partitionCount,
                        topic,
                        table,
                        partitions.size() > MAX_LISTED_PARTITION_COUNT ? "... (--json lists all partitions)" : "");
    }
}
