package io.tierlog.link;

import com.google.re2j.Pattern;
import io.tierlog.common.RequestException;
import io.tierlog.common.TopicIds;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.TopicLink;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;

/** Creates the source's matching topics in this cluster, and follows their partition counts and settings. Owned by one thread. */
final class TopicSynchronizer {
    /** These describe the source's brokers or storage, and not the topic's records. */
    private static final Pattern EXCLUDED_SETTINGS = Pattern.compile(
            ".*throttled\\.replicas|min\\.insync\\.replicas|unclean\\.leader\\.election\\.enable|remote\\..*|max\\.decompressed\\.message\\.bytes|message\\.format\\.version|confluent\\..*");

    private static final int MAX_PENDING_REQUEST_COUNT = 32;

    /**
     * The outcome of one pass, by topic name.
     *
     * @param failures why a topic differs from the source's
     * @param skippedSettings the settings that this cluster does not accept
     */
    record Result(SortedMap<String, String> failures, SortedMap<String, List<String>> skippedSettings) {}

    private final LinkHost host;
    private final Link link;
    private final ClusterClient source;

    TopicSynchronizer(LinkHost host, Link link, ClusterClient source) {
        this.host = host;
        this.link = link;
        this.source = source;
    }

    /** Returns the topic's own settings that this cluster accepts, and adds the names of the refused ones to {@code skippedNames}. */
    static SortedMap<String, String> selectSettings(Config config, List<String> skippedNames) {
        SortedMap<String, String> settings = new TreeMap<>();
        // In descending order, a total limit precedes the local limit that it bounds.
        config.entries().stream()
                .filter(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG
                        && !EXCLUDED_SETTINGS.matches(entry.name()))
                .sorted(Comparator.comparing(ConfigEntry::name).reversed())
                .forEach(entry -> {
                    settings.put(entry.name(), entry.value());
                    try {
                        TopicConfig.parseSettings(settings);
                    } catch (RequestException refusal) {
                        settings.remove(entry.name());
                        skippedNames.add(entry.name());
                    }
                });
        return settings;
    }

    Result synchronizeTopics() {
        String clusterId = source.fetchClusterId();
        if (!clusterId.equals(link.source().clusterId())) {
            throw new KafkaException("The source's address leads to clusterId=%s instead of %s"
                    .formatted(clusterId, link.source().clusterId()));
        }
        Set<String> names = new TreeSet<>(source.listTopics(link.topicPattern()));
        host.listTopics(link.name()).forEach(topic -> names.add(topic.name()));
        host.getImage().requireLink(link.name()).promotedTopics().forEach(names::remove);
        var descriptions = source.obtainAdmin().describeTopics(names).topicNameValues();
        var configs = source.obtainAdmin()
                .describeConfigs(
                        names.stream().map(TopicSynchronizer::createResource).toList())
                .values();
        Result result = new Result(new TreeMap<>(), new TreeMap<>());
        Map<String, Future<?>> changes = new HashMap<>();
        for (String name : names) {
            try {
                List<String> skippedNames = new ArrayList<>();
                TopicDescription description =
                        ClusterClient.awaitResult(Objects.requireNonNull(descriptions.get(name)));
                var settings = selectSettings(
                        ClusterClient.awaitResult(Objects.requireNonNull(configs.get(createResource(name)))),
                        skippedNames);
                if (!skippedNames.isEmpty()) {
                    result.skippedSettings().put(name, skippedNames);
                }
                requestChange(description, settings).ifPresent(change -> changes.put(name, change));
            } catch (ApiException e) {
                result.failures().put(name, ClusterClient.describeFailure(e));
            }
            if (changes.size() >= MAX_PENDING_REQUEST_COUNT) {
                awaitChanges(changes, result);
            }
        }
        awaitChanges(changes, result);
        return result;
    }

    private Optional<Future<?>> requestChange(TopicDescription description, SortedMap<String, String> settings) {
        UUID sourceTopicId = TopicIds.convertFromKafkaId(description.topicId());
        Topic topic = host.getImage().getTopic(description.name());
        TopicLink topicLink = topic == null ? null : topic.link();
        int knownCount = topic == null ? 0 : topic.partitions().size();
        int partitionCount = description.partitions().size();
        if (topicLink != null
                && topicLink.linkName().equals(link.name())
                && topicLink.sourceTopicId().equals(sourceTopicId)
                && topicLink.sourceSettings().equals(settings)
                && knownCount >= partitionCount) {
            return Optional.empty();
        }
        List<TopicPartition> partitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(description.name(), index))
                .toList();
        var offsets = ClusterClient.awaitResult(
                source.listOffsets(partitions, OffsetSpec.earliest(), new ListOffsetsOptions())
                        .all());
        List<Long> firstOffsets = partitions.stream()
                .map(partition -> Objects.requireNonNull(offsets.get(partition)).offset())
                .toList();
        return Optional.of(host.controller()
                .sendRequest(new ControllerRequest.ImportTopic(
                                link.name(),
                                link.source().clusterId(),
                                description.name(),
                                sourceTopicId,
                                firstOffsets,
                                settings)
                        .withRequester(Requester.createForNode("link:" + link.name()))));
    }

    private static void awaitChanges(Map<String, Future<?>> changes, Result result) {
        changes.forEach((name, change) -> {
            try {
                ClusterClient.awaitResult(change);
            } catch (RequestException refusal) {
                result.failures().put(name, String.valueOf(refusal.getMessage()));
            }
        });
        changes.clear();
    }

    private static ConfigResource createResource(String topicName) {
        return new ConfigResource(ConfigResource.Type.TOPIC, topicName);
    }
}
