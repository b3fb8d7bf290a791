package io.tierlog.cli.client;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.TextTable;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "topic",
        description = "Create, list, describe, alter, delete, undelete or purge topics.",
        subcommands = {
            TopicCommand.Create.class,
            TopicCommand.ListNames.class,
            TopicCommand.Describe.class,
            TopicCommand.Alter.class,
            TopicCommand.Delete.class,
            UndeleteCommand.class,
            PurgeCommand.class
        })
@SuppressWarnings("NullAway.Init")
public final class TopicCommand {
    private TopicCommand() {}

    abstract static class SingleTopicCommand extends ClientCommand {
        @Option(names = "--topic", order = 0, required = true, paramLabel = "NAME", description = "The topic.")
        String topic;

        ConfigResource getConfigResource() {
            return new ConfigResource(ConfigResource.Type.TOPIC, topic);
        }
    }

    @Command(name = "create", description = "Create a topic.")
    static final class Create extends SingleTopicCommand {
        @Option(names = "--partitions", order = 1, paramLabel = "N", description = "Default: the cluster's.")
        @Nullable
        Integer partitionCount;

        @Option(names = "--replication-factor", order = 2, paramLabel = "N", description = "Default: the cluster's.")
        @Nullable
        Short replicationFactor;

        @Option(
                names = "--config",
                order = 3,
                paramLabel = "KEY=VALUE",
                description = "A topic setting, such as retention.ms.")
        Map<String, String> settings = new LinkedHashMap<>();

        @Override
        protected void runCommand() throws Exception {
            try (Admin admin = createAdmin()) {
                var result = admin.createTopics(List.of(
                        new NewTopic(topic, Optional.ofNullable(partitionCount), Optional.ofNullable(replicationFactor))
                                .configs(settings)));
                int createdPartitionCount = result.numPartitions(topic).get();
                int replicaCount = result.replicationFactor(topic).get();
                printResult(
                        Map.of(
                                "topic",
                                topic,
                                "partitionCount",
                                createdPartitionCount,
                                "replicationFactor",
                                replicaCount),
                        "Created %s: partitions=%d, replication factor=%d"
                                .formatted(topic, createdPartitionCount, replicaCount));
            }
        }
    }

    @Command(name = "list", description = "List the topics.")
    static final class ListNames extends ClientCommand {
        @Override
        protected void runCommand() throws Exception {
            try (Admin admin = createAdmin()) {
                Set<String> names = new TreeSet<>(admin.listTopics().names().get());
                printResult(Map.of("topics", names), String.join("\n", names));
            }
        }
    }

    @Command(
            name = "describe",
            description = "Show a topic's explicit settings, and each partition's replicas and offsets.")
    static final class Describe extends SingleTopicCommand {
        /** The offsets are null without a leader; {@code remoteEndOffset} and {@code endOffset} are exclusive. */
        record Partition(
                int index,
                @Nullable Integer leaderId,
                List<Integer> replicas,
                List<Integer> isr,
                @Nullable Long startOffset,
                @Nullable Long localStartOffset,
                @Nullable Long remoteEndOffset,
                @Nullable Long endOffset) {}

        record Result(String topic, Map<String, String> settings, List<Partition> partitions) {}

        @Override
        protected void runCommand() throws Exception {
            try (Admin admin = createAdmin()) {
                Result result = describeTopic(admin);
                TextTable table = new TextTable(
                        "PARTITION", "LEADER", "REPLICAS", "ISR", "START", "LOCAL START", "REMOTE END", "END");
                result.partitions()
                        .forEach(partition -> table.addRow(
                                partition.index(),
                                partition.leaderId(),
                                partition.replicas(),
                                partition.isr(),
                                partition.startOffset(),
                                partition.localStartOffset(),
                                partition.remoteEndOffset(),
                                partition.endOffset()));
                printResult(
                        result,
                        "Topic: %s\nSettings: %s\n\n%s"
                                .formatted(topic, result.settings().isEmpty() ? "defaults" : result.settings(), table));
            }
        }

        private Result describeTopic(Admin admin) throws IOException, ExecutionException, InterruptedException {
            List<TopicPartitionInfo> infos =
                    PartitionOffsets.describeTopic(admin, topic).partitions();
            List<TopicPartition> onlinePartitions = infos.stream()
                    .filter(info -> info.leader() != null && !info.leader().isEmpty())
                    .map(info -> new TopicPartition(topic, info.partition()))
                    .toList();
            var startOffsets = PartitionOffsets.listOffsets(admin, onlinePartitions, OffsetSpec.earliest());
            var localStartOffsets = PartitionOffsets.listOffsets(admin, onlinePartitions, OffsetSpec.earliestLocal());
            var remoteEndOffsets = PartitionOffsets.listOffsets(admin, onlinePartitions, OffsetSpec.latestTiered());
            remoteEndOffsets.replaceAll((_, lastOffset) -> lastOffset + 1);
            var endOffsets = new OffsetLookup(admin, createOperatorClient())
                    .listProvenOffsets(onlinePartitions, ListOffsetsRequest.LATEST_TIMESTAMP);
            List<Partition> partitions = new ArrayList<>();
            for (TopicPartitionInfo info : infos) {
                TopicPartition partition = new TopicPartition(topic, info.partition());
                partitions.add(new Partition(
                        info.partition(),
                        startOffsets.containsKey(partition)
                                ? Integer.valueOf(info.leader().id())
                                : null,
                        info.replicas().stream().map(Node::id).toList(),
                        info.isr().stream().map(Node::id).toList(),
                        startOffsets.get(partition),
                        localStartOffsets.get(partition),
                        remoteEndOffsets.get(partition),
                        endOffsets.get(partition)));
            }
            Map<String, String> settings = new TreeMap<>();
            admin.describeConfigs(List.of(getConfigResource())).all().get().values().stream()
                    .flatMap(config -> config.entries().stream())
                    .filter(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
                    .forEach(entry -> settings.put(entry.name(), entry.value()));
            return new Result(topic, settings, partitions);
        }
    }

    @Command(name = "alter", description = "Change a topic's settings, or add partitions.")
    static final class Alter extends SingleTopicCommand {
        @Option(names = "--config", order = 1, paramLabel = "KEY=VALUE", description = "A setting to change.")
        Map<String, String> settings = new LinkedHashMap<>();

        @Option(
                names = "--delete-config",
                order = 2,
                paramLabel = "KEY",
                description = "A setting to return to its default.")
        List<String> deletedSettings = new ArrayList<>();

        @Option(
                names = "--partitions",
                order = 3,
                paramLabel = "N",
                description = "The new, larger partition count. Keys then map to other partitions.")
        @Nullable
        Integer partitionCount;

        @Option(
                names = "--dry-run",
                order = 4,
                description = "Validate the change and show which records it would delete, without applying it.")
        boolean dryRun;

        @Override
        protected void runCommand() throws Exception {
            List<AlterConfigOp> changes = new ArrayList<>();
            settings.forEach((key, value) ->
                    changes.add(new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET)));
            deletedSettings.forEach(
                    key -> changes.add(new AlterConfigOp(new ConfigEntry(key, null), AlterConfigOp.OpType.DELETE)));
            checkUsage(!changes.isEmpty() || partitionCount != null, "Give --config, --delete-config or --partitions");
            try (Admin admin = createAdmin()) {
                if (!changes.isEmpty()) {
                    admin.incrementalAlterConfigs(
                                    Map.of(getConfigResource(), changes),
                                    new AlterConfigsOptions().validateOnly(dryRun))
                            .all()
                            .get();
                }
                if (partitionCount != null) {
                    admin.createPartitions(
                                    Map.of(topic, NewPartitions.increaseTo(partitionCount)),
                                    new CreatePartitionsOptions().validateOnly(dryRun))
                            .all()
                            .get();
                }
                if (dryRun) {
                    RetentionDryRun result = RetentionDryRun.fetchResult(
                            createOperatorClient(),
                            admin.describeCluster().nodes().get(),
                            new OperatorRequest.PreviewRetention(topic, settings, deletedSettings));
                    printResult(result, result.formatText());
                } else {
                    printResult(Map.of("topic", topic), "Altered " + topic);
                }
            }
        }
    }

    @Command(name = "delete", description = "Delete a topic. 'topic undelete' can restore it for deletion.delay.ms.")
    static final class Delete extends SingleTopicCommand {
        @Override
        protected void runCommand() throws Exception {
            try (Admin admin = createAdmin()) {
                admin.deleteTopics(List.of(topic)).all().get();
                printResult(Map.of("topic", topic), "Deleted " + topic);
                printMessage(
                        "Its records stay in the bucket for deletion.delay.ms; see 'topic undelete' and 'topic purge'");
            }
        }
    }
}
