package io.tierlog.cli.client;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.TextTable;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.RequestException;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "group",
        description = "List or describe consumer groups, or reset their offsets.",
        subcommands = {GroupCommand.ListGroups.class, GroupCommand.Describe.class, GroupCommand.ResetOffsets.class})
@SuppressWarnings("NullAway.Init")
public final class GroupCommand {
    private GroupCommand() {}

    @Command(name = "list", description = "List the consumer groups.")
    static final class ListGroups extends ClientCommand {
        record Group(
                String group,
                @Nullable String type,
                @Nullable String state) {}

        @Override
        protected void runCommand() throws Exception {
            try (Admin admin = createAdmin()) {
                List<Group> groups = admin.listGroups().all().get().stream()
                        .map(listing -> new Group(
                                listing.groupId(),
                                listing.type().map(Object::toString).orElse(null),
                                listing.groupState().map(Object::toString).orElse(null)))
                        .sorted(Comparator.comparing(Group::group))
                        .toList();
                TextTable table = new TextTable("GROUP", "TYPE", "STATE");
                groups.forEach(group -> table.addRow(group.group(), group.type(), group.state()));
                printResult(Map.of("groups", groups), table.toString());
            }
        }
    }

    @Command(name = "describe", description = "Show a group's committed offsets, lag and assignment.")
    static final class Describe extends ClientCommand {
        @Option(names = "--group", required = true, paramLabel = "NAME", description = "The group.")
        String group;

        record Partition(
                String topic,
                int index,
                @Nullable Long committedOffset,
                @Nullable Long endOffset,
                @Nullable Long lag,
                @Nullable String member) {}

        record Result(String group, String state, int memberCount, List<Partition> partitions) {}

        @Override
        protected void runCommand() throws Exception {
            try (Admin admin = createAdmin()) {
                ConsumerGroupDescription description = Objects.requireNonNull(
                        admin.describeConsumerGroups(List.of(group)).all().get().get(group));
                if (description.groupState() == GroupState.DEAD) {
                    throw new CommandException("The group " + group + " does not exist");
                }
                List<Partition> partitions = describePartitions(admin, description.members());
                TextTable table = new TextTable("TOPIC", "PARTITION", "COMMITTED", "END", "LAG", "MEMBER");
                partitions.forEach(partition -> table.addRow(
                        partition.topic(),
                        partition.index(),
                        partition.committedOffset(),
                        partition.endOffset(),
                        partition.lag(),
                        partition.member()));
                Result result = new Result(
                        group,
                        description.groupState().toString(),
                        description.members().size(),
                        partitions);
                printResult(
                        result, "State: %s\nMembers: %d\n\n%s".formatted(result.state(), result.memberCount(), table));
            }
        }

        private List<Partition> describePartitions(Admin admin, Collection<MemberDescription> members)
                throws IOException, ExecutionException, InterruptedException {
            Map<TopicPartition, OffsetAndMetadata> commits = admin.listConsumerGroupOffsets(group)
                    .partitionsToOffsetAndMetadata()
                    .get();
            Map<TopicPartition, String> owners = new HashMap<>();
            members.forEach(member -> member.assignment()
                    .topicPartitions()
                    .forEach(partition -> owners.put(partition, member.clientId() + " " + member.host())));
            Set<TopicPartition> groupPartitions = new TreeSet<>(
                    Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition));
            groupPartitions.addAll(commits.keySet());
            groupPartitions.addAll(owners.keySet());
            for (String topic : commits.keySet().stream()
                    .map(TopicPartition::topic)
                    .distinct()
                    .toList()) {
                groupPartitions.addAll(PartitionOffsets.listPartitions(admin, topic, null));
            }
            List<Partition> partitions = new ArrayList<>();
            Map<TopicPartition, Long> endOffsets = new OffsetLookup(admin, createOperatorClient())
                    .listProvenOffsets(groupPartitions, ListOffsetsRequest.LATEST_TIMESTAMP);
            Map<TopicPartition, PartitionEntry> entries = describeLogs();
            groupPartitions.forEach(partition -> {
                Long endOffset = endOffsets.get(partition);
                Optional<Long> committedOffset =
                        Optional.ofNullable(commits.get(partition)).map(OffsetAndMetadata::offset);
                partitions.add(new Partition(
                        partition.topic(),
                        partition.partition(),
                        committedOffset.orElse(null),
                        endOffset,
                        committedOffset
                                .map(offset -> endOffset == null
                                        ? null
                                        : computeLag(offset, endOffset, entries.get(partition)))
                                .orElse(null),
                        owners.get(partition)));
            });
            return partitions;
        }

        /** A commit above the end keeps its negative lag, which shows the mistake. */
        private static long computeLag(long committedOffset, long endOffset, @Nullable PartitionEntry entry) {
            return entry == null || committedOffset > endOffset
                    ? endOffset - committedOffset
                    : new OffsetRange(Math.max(committedOffset, entry.logStartOffset()), endOffset)
                            .countOffsetsOutside(entry.gaps());
        }

        private Map<TopicPartition, PartitionEntry> describeLogs() throws IOException {
            Map<TopicPartition, PartitionEntry> entries = new HashMap<>();
            try {
                createOperatorClient()
                        .sendRequest(new OperatorRequest.DescribeCluster())
                        .topics()
                        .forEach(topic -> topic.partitions()
                                .forEach(entry -> entries.put(new TopicPartition(topic.name(), entry.index()), entry)));
            } catch (RequestException e) {
                if (e.getError() != Errors.CLUSTER_AUTHORIZATION_FAILED) {
                    throw e;
                }
                printMessage(
                        "Warning: without Describe on the cluster, the lag includes deleted offsets and the gaps of recoveries");
            }
            return entries;
        }
    }

    @Command(name = "reset-offsets", description = "Move the committed offsets of a group that has no active member.")
    static final class ResetOffsets extends ClientCommand {
        @Option(names = "--group", required = true, paramLabel = "NAME", description = "The group.")
        String group;

        @Mixin
        PartitionSelection selection;

        @Option(
                names = "--to",
                required = true,
                paramLabel = "POSITION",
                converter = StartPosition.Converter.class,
                description = StartPosition.SYNTAX + ".")
        StartPosition position;

        @Option(names = "--dry-run", description = "Show the new offsets without committing them.")
        boolean dryRun;

        record NewOffsets(String group, String topic, boolean committed, Map<Integer, Long> offsets) {}

        @Override
        protected void runCommand() throws Exception {
            try (Admin admin = createAdmin()) {
                Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
                Map<Integer, Long> offsets = new TreeMap<>();
                TextTable table = new TextTable("PARTITION", "NEW OFFSET");
                OffsetLookup lookup = new OffsetLookup(admin, createOperatorClient());
                Map<TopicPartition, Long> endOffsets = lookup.listReadableEnds(
                                selection.listPartitions(admin), this::printMessage)
                        .offsets();
                position.resolveOffsets(lookup, endOffsets).forEach((partition, offset) -> {
                    commits.put(partition, new OffsetAndMetadata(offset));
                    offsets.put(partition.partition(), offset);
                });
                offsets.forEach(table::addRow);
                if (!dryRun) {
                    commitOffsets(admin, commits);
                }
                printResult(
                        new NewOffsets(group, selection.topic, !dryRun, offsets),
                        table + (dryRun ? "Dry run: nothing was committed" : ""));
            }
        }

        private void commitOffsets(Admin admin, Map<TopicPartition, OffsetAndMetadata> commits)
                throws ExecutionException, InterruptedException {
            try {
                admin.alterConsumerGroupOffsets(group, commits).all().get();
            } catch (ExecutionException failure) {
                if (failure.getCause() instanceof UnknownMemberIdException) {
                    throw new CommandException("The group " + group + " has active members; stop them first");
                }
                throw failure;
            }
        }
    }
}
