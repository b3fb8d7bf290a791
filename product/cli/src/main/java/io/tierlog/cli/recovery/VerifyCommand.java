package io.tierlog.cli.recovery;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.CommonClientConfigs;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = {
            "Read the remote history, and check every object against the metadata log. Exits with 1 on any damage.",
            "The brokers read the objects within their cold read budget, so it is safe on a live cluster. Recorded gaps,"
                    + " objects that the metadata log does not know and incomplete multipart uploads are reported too."
        })
public final class VerifyCommand extends ClientCommand {
    /** One request reads at least a whole segment, and yields to live traffic. */
    private static final int STEP_TIMEOUT_MS = 600_000;

    @Option(
            names = "--topic",
            paramLabel = "NAME",
            description =
                    "Verify only this topic, and skip the metadata snapshots, the tail objects and the listing of the bucket.")
    @Nullable
    String topic;

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        ClusterDescription cluster = createOperatorClient().sendRequest(new OperatorRequest.DescribeCluster());
        if (!cluster.controllerReachable()) {
            throw new CommandException("No controller is reachable, and verify needs current metadata");
        }
        List<ClusterDescription.TopicEntry> topics = cluster.topics().stream()
                .filter(entry -> topic == null || entry.name().equals(topic))
                .toList();
        if (topic != null && topics.isEmpty()) {
            throw new CommandException("The topic '%s' does not exist".formatted(topic));
        }
        Map<String, Object> properties = createClientProperties();
        properties.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, STEP_TIMEOUT_MS);
        OperatorClient client = new OperatorClient(
                (String) Objects.requireNonNull(properties.get(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG)),
                properties);
        VerificationResult result =
                new Verification(client, cluster, this::printMessage).verifyHistory(topics, topic == null);
        printResult(result, result.formatText());
        if (!result.damage().isEmpty()) {
            throw new CommandException("The remote history is damaged or unreadable in %d offset ranges"
                    .formatted(result.damage().size()));
        }
        if (!result.tailDamage().isEmpty()) {
            throw new CommandException(
                    "%d tail objects are damaged or unreadable. Run 'tierlog flush', which uploads their records from the disks"
                            .formatted(result.tailDamage().size()));
        }
        if (!result.snapshotDamage().isEmpty()) {
            throw new CommandException(
                    "A metadata snapshot that a restore would use is damaged or unreadable. The active controller replaces it; see 'tierlog status' if this lasts");
        }
    }
}
