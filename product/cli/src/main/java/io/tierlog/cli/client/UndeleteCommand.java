package io.tierlog.cli.client;

import io.tierlog.cli.support.DurableChangeCommand;
import io.tierlog.metadata.DeletedTopicName;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.server.operator.PendingDeletionSummary;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "undelete",
        description = "Undo a topic's deletion, lowered retention and DeleteRecords requests within deletion.delay.ms.")
@SuppressWarnings("NullAway.Init")
final class UndeleteCommand extends DurableChangeCommand {
    @Option(
            names = "--topic",
            order = 0,
            required = true,
            paramLabel = "NAME",
            description = "The topic. NAME~ID, as 'status' shows it, selects one of several deleted topics.")
    String topic;

    @Option(
            names = "--as",
            order = 1,
            paramLabel = "NAME",
            description = "A new name for a deleted topic whose name is in use again.")
    @Nullable
    String newName;

    @Override
    protected void runChange(OperatorClient client) throws IOException, InterruptedException {
        PendingDeletionSummary undone = client.sendRequest(new OperatorRequest.UndeleteTopic(topic, newName));
        awaitSnapshot(client, "The undelete");
        // A broker with older metadata would still tell consumers that the records are out of range.
        awaitBrokers(
                client,
                new OperatorRequest.ConfirmMetadata(),
                "The undelete is in force, but a broker has not applied it");
        String name = newName != null ? newName : DeletedTopicName.getOriginalName(topic);
        printResult(
                Map.of("topic", name, "undone", undone),
                "Undeleted %s: restored %s".formatted(name, undone.formatParts()));
    }
}
