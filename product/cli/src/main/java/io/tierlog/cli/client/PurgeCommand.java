package io.tierlog.cli.client;

import io.tierlog.cli.support.ClusterFlusher;
import io.tierlog.cli.support.DurableChangeCommand;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.server.operator.PurgeScope;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "purge",
        description = "Remove for good, and now, what 'topic undelete' could restore. Visible records stay.")
@SuppressWarnings("NullAway.Init")
final class PurgeCommand extends DurableChangeCommand {
    @Option(
            names = "--topic",
            order = 0,
            required = true,
            paramLabel = "NAME",
            description =
                    "Every topic that has or had this name. NAME~ID, as 'status' shows it, selects one deleted topic.")
    String topic;

    @Override
    protected void runChange(OperatorClient client) throws IOException, InterruptedException {
        PurgeScope scope = client.sendRequest(new OperatorRequest.PurgeTopic(topic));
        printMessage(
                "The purge cannot be undone any more. Waiting until the bucket and the brokers have removed the records");
        if (scope.visibleTopicId() != null) {
            // A local segment is deleted only below the remote end offset.
            new ClusterFlusher(client, topic, false).flushPartitions(getRemainingTime());
        }
        awaitSnapshot(client, "The purge");
        List<Integer> fencedIds = awaitBrokers(
                client,
                new OperatorRequest.CompletePurge(scope),
                "The purge continues, but has not completed within %d s".formatted(timeoutSeconds));
        printResult(
                Map.of("topic", topic, "unconfirmedBrokerIds", fencedIds),
                "Purged " + topic
                        + (fencedIds.isEmpty()
                                ? ""
                                : ". The brokers %s are down, and keep their copies until they start"
                                        .formatted(fencedIds)));
    }
}
