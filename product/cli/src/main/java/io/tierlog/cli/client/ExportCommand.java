package io.tierlog.cli.client;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.server.operator.RetainedFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = {
            "Print the records that 'partition recover' skipped or whose objects are damaged, from the brokers that have retained a copy.",
            "It omits aborted transactions, and warns of those without a marker. The records can include some that were never acknowledged. Exits with 1 if a copy is damaged and no other is intact."
        })
@SuppressWarnings("NullAway.Init")
public final class ExportCommand extends ClientCommand {
    @Option(names = "--topic", required = true, paramLabel = "NAME", description = "The topic.")
    String topic;

    @Option(names = "--partition", required = true, paramLabel = "INDEX", description = "The partition.")
    int partitionIndex;

    @Mixin
    ExportPrinter.Format format;

    /** One broker's copy of a segment. */
    private record Copy(ClusterDescription.BrokerEntry broker, String name, RetainedFiles listing) {}

    private interface BatchVisitor {
        void visitBatch(RecordBatch batch) throws IOException;
    }

    @Override
    protected void runCommand() throws IOException {
        OperatorClient client = createOperatorClient();
        Collection<List<Copy>> segments = listSegments(client);
        TransactionOutcomes outcomes = readOutcomes(client, segments);
        // The copies of a segment differ in length and in where they are damaged, and tail blocks overlap segments.
        VisitedBatches visitedBatches = new VisitedBatches();
        int damagedSegmentCount = 0;
        try (var printer = new ExportPrinter(format, beginStreamedResult(), this::printMessage)) {
            for (List<Copy> copies : segments) {
                boolean hasIntactCopy = false;
                for (Copy copy : copies) {
                    BatchVisitor visitor = batch -> {
                        if (visitedBatches.addBatch(batch)
                                && !copy.listing().isInHistory(batch.baseOffset(), batch.partitionLeaderEpoch())) {
                            printer.printBatch(new TopicPartition(topic, partitionIndex), batch, outcomes, _ -> true);
                        }
                    };
                    hasIntactCopy |= visitCopy(client, copy, visitor, this::printMessage);
                }
                damagedSegmentCount += hasIntactCopy ? 0 : 1;
            }
        }
        if (damagedSegmentCount > 0) {
            throw new CommandException("%d of %d segments have no intact copy, so records may be missing"
                    .formatted(damagedSegmentCount, segments.size()));
        }
    }

    /** Returns the copies of each segment, in offset order. */
    private Collection<List<Copy>> listSegments(OperatorClient client) throws IOException {
        SortedMap<String, List<Copy>> copiesByName = new TreeMap<>();
        for (ClusterDescription.BrokerEntry broker :
                client.sendRequest(new OperatorRequest.DescribeCluster()).brokers()) {
            if (broker.status() != BrokerRegistration.Status.ACTIVE) {
                printMessage("Warning: broker %d is down, so its copies are not included".formatted(broker.brokerId()));
                continue;
            }
            RetainedFiles listing =
                    client.sendRequest(broker.address(), new OperatorRequest.ListRetainedFiles(topic, partitionIndex));
            listing.names()
                    .forEach(name -> copiesByName
                            .computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(new Copy(broker, name, listing)));
        }
        if (copiesByName.isEmpty()) {
            printMessage("No running broker has retained records of %s-%d".formatted(topic, partitionIndex));
        }
        return copiesByName.values();
    }

    /** Reads the copies of one broker after another, because a transaction can span segments. */
    private TransactionOutcomes readOutcomes(OperatorClient client, Collection<List<Copy>> segments)
            throws IOException {
        TransactionOutcomes outcomes = new TransactionOutcomes();
        for (Copy copy : segments.stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingInt(entry -> entry.broker().brokerId()))
                .toList()) {
            visitCopy(client, copy, outcomes::addBatch, _ -> {});
        }
        return outcomes;
    }

    /** Visits the intact batches of {@code copy}, and returns whether all of it is intact. */
    private boolean visitCopy(OperatorClient client, Copy copy, BatchVisitor visitor, Consumer<String> warningSink)
            throws IOException {
        Path file = Files.createTempFile("tierlog-export-", ".log");
        try (FileChannel channel = FileChannel.open(file);
                Arena arena = Arena.ofConfined()) {
            downloadCopy(client, copy, file);
            var batches = new RetainedBatches(
                    copy.name(),
                    channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena)
                            .asByteBuffer());
            for (RecordBatch batch = batches.readNextBatch(); batch != null; batch = batches.readNextBatch()) {
                visitor.visitBatch(batch);
            }
            if (batches.getSkippedBytes() > 0) {
                warningSink.accept("Warning: %d bytes of %s on broker %d are damaged, and were skipped"
                        .formatted(
                                batches.getSkippedBytes(),
                                copy.name(),
                                copy.broker().brokerId()));
            }
            return batches.getSkippedBytes() == 0;
        } finally {
            Files.delete(file);
        }
    }

    private void downloadCopy(OperatorClient client, Copy copy, Path file) throws IOException {
        byte[] content;
        do {
            content = client.sendRequest(
                            copy.broker().address(),
                            new OperatorRequest.ReadRetainedFile(topic, partitionIndex, copy.name(), Files.size(file)))
                    .content();
            Files.write(file, content, StandardOpenOption.APPEND);
        } while (content.length > 0);
    }
}
