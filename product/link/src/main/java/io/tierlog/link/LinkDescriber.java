package io.tierlog.link;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicLink;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Builds one broker's part of a {@link LinkReport}. It queries the source each time, so that an old answer cannot hide a lag. */
record LinkDescriber(
        LinkHost host, Link link, ClusterClient source, ClusterClient local, Importer importer, Exporter exporter) {
    private static final int TIMEOUT_MS = 4_000;

    LinkReport.Entry describeLink(List<String> problems) {
        List<Topic> topics = host.listTopics(link.name());
        List<TopicPartition> reportedPartitions = topics.stream()
                .flatMap(topic -> LinkHost.listPartitions(List.of(topic)).stream()
                        .filter(partition -> isReporter(topic, partition.partition())))
                .toList();
        ListOffsetsOptions options = new ListOffsetsOptions().timeoutMs(TIMEOUT_MS);
        ListOffsetsResult localEnds = local.listOffsets(reportedPartitions, OffsetSpec.latest(), options);
        ListOffsetsResult sourceEnds = source.listOffsets(reportedPartitions, OffsetSpec.latest(), options);
        Set<TopicPartition> reportedSet = new HashSet<>(reportedPartitions);
        List<LinkReport.PartitionEntry> partitions = new ArrayList<>();
        long lag = 0;
        boolean isLagKnown = true;
        for (Topic topic : topics) {
            for (TopicPartition partition : LinkHost.listPartitions(List.of(topic))) {
                if (!reportedSet.contains(partition)) {
                    partitions.add(createEntry(topic, partition.partition(), null, null, null, null));
                    continue;
                }
                LinkReport.PartitionEntry entry = describePartition(
                        topic, partition, localEnds.partitionResult(partition), sourceEnds.partitionResult(partition));
                partitions.add(entry);
                lag += Objects.requireNonNullElse(entry.lag(), 0L);
                isLagKnown &= entry.lag() != null && !entry.stopped();
            }
        }
        ImportMeter.Rates rates = importer.getRates();
        Long remainingSeconds = !isLagKnown || (lag > 0 && rates.netOffsetsPerSecond() <= 0)
                ? null
                : (Long) (lag == 0 ? 0 : (long) Math.ceil(lag / rates.netOffsetsPerSecond()));
        return new LinkReport.Entry(
                link.name(),
                link.source().bootstrapServers(),
                link.topicPattern(),
                link.maxBytesPerSecond(),
                link.ageFromTimestamps(),
                rates.bytesPerSecond(),
                remainingSeconds,
                problems,
                partitions);
    }

    private boolean isReporter(Topic topic, int index) {
        return LinkHost.getLink(topic).isReversing()
                ? host.isCoordinator()
                : topic.partitions().get(index).state().leaderId() == host.brokerId();
    }

    private LinkReport.PartitionEntry describePartition(
            Topic topic,
            TopicPartition partition,
            Future<ListOffsetsResult.ListOffsetsResultInfo> localEnd,
            Future<ListOffsetsResult.ListOffsetsResultInfo> sourceEnd) {
        int index = partition.partition();
        TopicLink topicLink = LinkHost.getLink(topic);
        Long endOffset = null;
        long sourceEndOffset;
        try {
            endOffset = ClusterClient.awaitResult(localEnd).offset();
            sourceEndOffset = ClusterClient.awaitResult(sourceEnd).offset();
        } catch (KafkaException e) {
            return createEntry(
                    topic,
                    index,
                    endOffset,
                    null,
                    null,
                    "The end offset in %s is unknown: %s"
                            .formatted(
                                    endOffset == null ? "this cluster" : "the source",
                                    ClusterClient.describeFailure(e)));
        }
        if (topic.followsSource()) {
            // The copy may have passed the answer of the source.
            return createEntry(
                    topic,
                    index,
                    endOffset,
                    sourceEndOffset,
                    Math.max(0, sourceEndOffset - endOffset),
                    importer.findProblem(new PartitionId(topic.topicId(), index)));
        }
        if (topicLink.isReversing()) {
            PartitionExport export = exporter.findExport(partition);
            return export == null
                    ? createEntry(topic, index, endOffset, sourceEndOffset, null, null)
                    : createEntry(
                            topic,
                            index,
                            endOffset,
                            sourceEndOffset,
                            new OffsetRange(export.getPosition().offset(), endOffset)
                                    .countOffsetsOutside(topic.partitions()
                                            .get(index)
                                            .remoteLog()
                                            .gaps()),
                            export.getProblem());
        }
        boolean hasGrown =
                topicLink.state() == TopicLink.State.PROMOTED && sourceEndOffset > topicLink.getPromotionOffset(index);
        return createEntry(
                topic,
                index,
                endOffset,
                sourceEndOffset,
                0L,
                hasGrown
                        ? "The source has got records since the promotion at offset=%d, which this cluster lacks"
                                .formatted(topicLink.getPromotionOffset(index))
                        : null);
    }

    private static LinkReport.PartitionEntry createEntry(
            Topic topic,
            int index,
            @Nullable Long endOffset,
            @Nullable Long sourceEndOffset,
            @Nullable Long lag,
            @Nullable String problem) {
        TopicLink topicLink = LinkHost.getLink(topic);
        String stopReason = topicLink.stopReasons().get(index);
        return new LinkReport.PartitionEntry(
                topic.name(),
                index,
                topicLink.state(),
                topic.partitions().get(index).remoteLog().firstOffset(),
                endOffset,
                sourceEndOffset,
                lag,
                stopReason != null,
                stopReason != null ? stopReason : problem);
    }
}
