package io.tierlog.cli.standby;

import io.tierlog.cli.client.ExportPrinter;
import io.tierlog.cli.client.TransactionOutcomes;
import io.tierlog.cli.client.VisitedBatches;
import io.tierlog.cli.recovery.RestoreTarget;
import io.tierlog.cli.support.BaseCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.common.PartitionId;
import io.tierlog.controller.restore.MetadataLoader;
import io.tierlog.controller.standby.ReplicaBucket;
import io.tierlog.controller.standby.SkippedRecords;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = {
            "Print the records that a promotion has skipped, and that the bucket holds or has received since. It reads only the bucket.",
            "It omits aborted transactions, and warns of those without a marker. The records can include some that were never acknowledged."
        })
@SuppressWarnings("NullAway.Init")
final class StandbyExportCommand extends BaseCommand {
    @Mixin
    RestoreTarget target;

    @Option(
            names = "--topic",
            required = true,
            paramLabel = "NAME",
            description = "The topic, or the id of one whose metadata had not arrived.")
    String topicName;

    @Option(names = "--partition", paramLabel = "INDEX", description = "The partition. Default: all.")
    @Nullable
    Integer partitionIndex;

    @Mixin
    ExportPrinter.Format format;

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        try (ObjectStore store = target.openStore(target.loadConfig().store())) {
            MetadataImage image = MetadataLoader.loadImage(store, target.selectCluster(store), new TreeMap<>());
            ReplicaBucket bucket = new ReplicaBucket(store);
            SkippedRecords records = new SkippedRecords(
                    bucket, image, findTopicId(image), index -> partitionIndex == null || partitionIndex == index);
            try (var printer = new ExportPrinter(format, beginStreamedResult(), this::printMessage)) {
                for (PartitionId partitionId : records.getPartitionIds()) {
                    exportPartition(records, partitionId, printer);
                }
            }
            if (!bucket.getDamageByKey().isEmpty()) {
                throw new CommandException(
                        "Records may be missing, because objects are damaged: " + bucket.getDamageByKey());
            }
        }
    }

    private UUID findTopicId(MetadataImage image) {
        Topic topic = image.getTopic(topicName);
        if (topic != null) {
            return topic.topicId();
        }
        try {
            return UUID.fromString(topicName);
        } catch (IllegalArgumentException _) {
            throw new CommandException("The topic " + topicName + " does not exist");
        }
    }

    private void exportPartition(SkippedRecords records, PartitionId partitionId, ExportPrinter printer)
            throws IOException, InterruptedException {
        TransactionOutcomes outcomes = new TransactionOutcomes();
        VisitedBatches visitedBatches = new VisitedBatches();
        records.visitBatches(partitionId, batch -> {
            if (visitedBatches.addBatch(batch)) {
                outcomes.addBatch(batch);
            }
        });
        TopicPartition partition = new TopicPartition(topicName, partitionId.index());
        VisitedBatches printedOffsets = new VisitedBatches();
        records.visitBatches(
                partitionId,
                batch -> printer.printBatch(
                        partition,
                        batch,
                        outcomes,
                        offset -> records.isSkipped(partitionId, offset) && printedOffsets.addOffset(offset)));
    }
}
