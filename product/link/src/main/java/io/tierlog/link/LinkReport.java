package io.tierlog.link;

import io.tierlog.metadata.TopicLink;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One broker's view of the links. Each link has all its partitions, but only their leaders know their progress.
 *
 * @param links in name order
 */
public record LinkReport(List<Entry> links) {
    /**
     * One link, without its credentials.
     *
     * @param bytesPerSecond the recent rate of the copy from the source
     * @param remainingSeconds until the copy reaches the source's end at the recent rates; null if it is not approaching it
     * @param problems what belongs to no partition
     */
    public record Entry(
            String name,
            String sourceBootstrapServers,
            String topicPattern,
            long maxBytesPerSecond,
            boolean ageFromTimestamps,
            long bytesPerSecond,
            @Nullable Long remainingSeconds,
            List<String> problems,
            List<PartitionEntry> partitions) {}

    /**
     * One partition.
     *
     * @param endOffset the end of the readable records in this cluster, or null if it is unknown
     * @param sourceEndOffset null if it is unknown
     * @param lag the offsets that remain to be copied, in the direction of {@code state}; null if that is unknown
     * @param stopped whether the copy has ended for good, because of {@code problem}
     */
    public record PartitionEntry(
            String topic,
            int partition,
            TopicLink.State state,
            long startOffset,
            @Nullable Long endOffset,
            @Nullable Long sourceEndOffset,
            @Nullable Long lag,
            boolean stopped,
            @Nullable String problem) {}

    /** Combines the reports of brokers. The remaining time is unknown unless every partition has a known lag. */
    public static LinkReport mergeReports(List<LinkReport> reports) {
        return new LinkReport(reports.stream()
                .flatMap(report -> report.links().stream())
                .collect(Collectors.groupingBy(Entry::name, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(LinkReport::mergeEntries)
                .toList());
    }

    private static Entry mergeEntries(List<Entry> entries) {
        Map<String, SortedMap<Integer, PartitionEntry>> topics = new TreeMap<>();
        entries.stream()
                .flatMap(entry -> entry.partitions().stream())
                .forEach(partition -> topics.computeIfAbsent(partition.topic(), _ -> new TreeMap<>())
                        .merge(
                                partition.partition(),
                                partition,
                                (first, second) -> first.endOffset() == null
                                                && (second.endOffset() != null || second.problem() != null)
                                        ? second
                                        : first));
        List<PartitionEntry> partitions = topics.values().stream()
                .flatMap(topic -> topic.values().stream())
                .toList();
        boolean isTimeKnown = entries.stream().allMatch(entry -> entry.remainingSeconds() != null)
                && partitions.stream().allMatch(partition -> partition.lag() != null);
        Entry first = entries.getFirst();
        return new Entry(
                first.name(),
                first.sourceBootstrapServers(),
                first.topicPattern(),
                first.maxBytesPerSecond(),
                first.ageFromTimestamps(),
                entries.stream().mapToLong(Entry::bytesPerSecond).sum(),
                isTimeKnown
                        ? entries.stream()
                                .map(Entry::remainingSeconds)
                                .filter(Objects::nonNull)
                                .max(Comparator.naturalOrder())
                                .orElseThrow()
                        : null,
                entries.stream()
                        .flatMap(entry -> entry.problems().stream())
                        .distinct()
                        .toList(),
                partitions);
    }
}
