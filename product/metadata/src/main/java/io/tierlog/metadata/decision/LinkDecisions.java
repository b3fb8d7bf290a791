package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.Feature;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicLink;
import io.tierlog.metadata.TopicLink.State;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;

/** Links, and the states of their topics. Every request is idempotent, and is checked as a whole before it adds a record. */
final class LinkDecisions {
    private static final Pattern NAME_PATTERN = Pattern.compile("[a-zA-Z0-9._-]{1,249}");
    /** Each link has threads and connections on every broker. */
    private static final int MAX_LINK_COUNT = 8;

    private static final int MAX_REPLICATION_FACTOR = 3;

    private final PendingEntry entry;
    private final TopicDecisions topics;
    private final RecoveryDecisions recovery;

    LinkDecisions(PendingEntry entry, TopicDecisions topics, RecoveryDecisions recovery) {
        this.entry = entry;
        this.topics = topics;
        this.recovery = recovery;
    }

    /** Throws if the link of {@code topic} determines its partition count. */
    static void requireOwnPartitionCount(Topic topic) {
        TopicLink link = topic.link();
        if (link != null && link.state() != State.PROMOTED) {
            throw createRefusal("Topic '%s' has the partitions of the source of the link '%s'"
                    .formatted(topic.name(), link.linkName()));
        }
    }

    void createLink(ControllerRequest.CreateLink request) {
        Feature.LINKS.requireEnabled(entry.getImage().featureLevel());
        Link link = request.link();
        if (!NAME_PATTERN.matcher(link.name()).matches() || link.maxBytesPerSecond() < 0) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "A link needs a name of 1 to 249 ASCII letters, digits, '.', '_' or '-', and a rate limit that is not negative");
        }
        Link previous = entry.getImage().links().get(link.name());
        if (previous == null) {
            if (entry.getImage().links().size() >= MAX_LINK_COUNT) {
                throw createRefusal("The cluster has reached the limit of %d links".formatted(MAX_LINK_COUNT));
            }
            entry.addRecord(new MetadataRecord.LinkChanged(link));
            return;
        }
        Link replacement = link.withPromotedTopics(previous.promotedTopics());
        if (replacement.equals(previous)) {
            return;
        }
        if (!request.replace()) {
            throw new RequestException(
                    Errors.DUPLICATE_RESOURCE,
                    "The link '%s' already exists with other options; add --replace to change them"
                            .formatted(link.name()));
        }
        if (!link.source().clusterId().equals(previous.source().clusterId())) {
            throw createRefusal("The source of the link '%s' has clusterId=%s, but %s has clusterId=%s"
                    .formatted(
                            link.name(),
                            previous.source().clusterId(),
                            link.source(),
                            link.source().clusterId()));
        }
        entry.addRecord(new MetadataRecord.LinkChanged(replacement));
    }

    void deleteLink(String name) {
        entry.getImage().requireLink(name);
        for (Topic topic : entry.getImage().topics().values()) {
            if (topic.hasLink(name)) {
                entry.addRecord(new MetadataRecord.TopicLinkChanged(topic.topicId(), null));
            }
        }
        entry.addRecord(new MetadataRecord.LinkDeleted(name));
    }

    void importTopic(ControllerRequest.ImportTopic request) {
        Link link = entry.getImage().requireLink(request.linkName());
        if (link.promotedTopics().contains(request.name())
                || !link.source().clusterId().equals(request.sourceClusterId())) {
            throw createRefusal("The link '%s' no longer follows topic '%s'".formatted(link.name(), request.name()));
        }
        Topic topic = entry.getImage().getTopic(request.name());
        if (topic == null) {
            createTopic(request);
            return;
        }
        TopicLink topicLink = requireTopicLink(topic, link.name());
        if (!topicLink.sourceTopicId().equals(request.sourceTopicId())) {
            throw createRefusal("Topic '%s' was created again in the source".formatted(topic.name()));
        }
        if (!topicLink.sourceSettings().equals(request.settings())) {
            applySettingChanges(topic, topicLink, request.settings());
        }
        if (request.firstOffsets().size() > topic.partitions().size()) {
            recovery.requireKnownPartitionCount(topic.topicId());
            topics.createPartitions(
                    new ControllerRequest.CreatePartitions(
                            topic.topicId(), request.firstOffsets().size(), List.of(), false),
                    request.firstOffsets()
                            .subList(
                                    topic.partitions().size(),
                                    request.firstOffsets().size()));
        }
    }

    void stopImport(PartitionId partitionId, String reason) {
        Topic topic = entry.getImage().getTopic(partitionId.topicId());
        TopicLink link = topic == null ? null : topic.link();
        if (link != null
                && link.state() == State.FOLLOWING
                && !link.stopReasons().containsKey(partitionId.index())) {
            entry.addRecord(new MetadataRecord.ImportStopped(partitionId, reason));
        }
    }

    void promoteTopics(ControllerRequest.PromoteTopics request) {
        Link link = entry.getImage().requireLink(request.linkName());
        List<MetadataRecord> records = new ArrayList<>();
        List<String> promotedTopics = new ArrayList<>(link.promotedTopics());
        for (ControllerRequest.TopicEnd end : request.topics()) {
            Topic topic = entry.requireVisibleTopic(end.topicId());
            TopicLink topicLink = requireTopicLink(topic, link.name());
            if (topicLink.state() != State.FOLLOWING) {
                continue;
            }
            if (!topicLink.stopReasons().isEmpty()
                    || end.endOffsets().size() != topic.partitions().size()) {
                throw createRefusal("Topic '%s' has a stopped or a new partition; see 'tierlog link status'"
                        .formatted(topic.name()));
            }
            promotedTopics.add(topic.name());
            records.add(new MetadataRecord.TopicLinkChanged(
                    topic.topicId(), topicLink.withState(State.PROMOTED, end.endOffsets(), null)));
        }
        if (!records.isEmpty()) {
            records.forEach(entry::addRecord);
            entry.addRecord(new MetadataRecord.LinkChanged(link.withPromotedTopics(List.copyOf(promotedTopics))));
        }
    }

    void reverseTopics(ControllerRequest.ReverseTopics request) {
        List<MetadataRecord> records = new ArrayList<>();
        for (UUID topicId : request.topicIds()) {
            Topic topic = entry.requireVisibleTopic(topicId);
            TopicLink link = requireTopicLink(topic, request.linkName());
            if (link.state().compareTo(request.state()) >= 0) {
                continue;
            }
            if (link.state() == State.FOLLOWING || !link.state().isFollowedBy(request.state())) {
                throw createRefusal("Topic '%s' cannot change from %s to %s"
                        .formatted(topic.name(), link.state(), request.state()));
            }
            TopicLink.Reversal reversal = link.state() == State.PROMOTED
                    ? new TopicLink.Reversal(request.producerId(), listStartOffsets(topic, link))
                    : link.reversal();
            records.add(new MetadataRecord.TopicLinkChanged(
                    topicId, link.withState(request.state(), link.promotionOffsets(), reversal)));
        }
        records.forEach(entry::addRecord);
    }

    /** Returns each partition's first visible offset from its promotion on. */
    private static List<Long> listStartOffsets(Topic topic, TopicLink link) {
        return IntStream.range(0, topic.partitions().size())
                .mapToObj(index -> Math.max(
                        link.getPromotionOffset(index),
                        topic.partitions().get(index).remoteLog().logStartOffset()))
                .toList();
    }

    private void createTopic(ControllerRequest.ImportTopic request) {
        int replicationFactor = Math.min(
                MAX_REPLICATION_FACTOR, entry.getImage().listAssignableBrokers().size());
        UUID topicId = topics.createTopic(
                        new ControllerRequest.CreateTopic(
                                request.name(),
                                request.firstOffsets().size(),
                                replicationFactor,
                                List.of(),
                                request.settings(),
                                false),
                        request.firstOffsets())
                .topicId();
        entry.addRecord(new MetadataRecord.TopicLinkChanged(
                topicId,
                new TopicLink(
                        request.linkName(),
                        request.sourceTopicId(),
                        State.FOLLOWING,
                        request.settings(),
                        new TreeMap<>(),
                        List.of(),
                        null)));
    }

    private void applySettingChanges(Topic topic, TopicLink link, SortedMap<String, String> settings) {
        SortedMap<String, String> changedSettings = new TreeMap<>(settings);
        changedSettings.entrySet().removeAll(link.sourceSettings().entrySet());
        List<String> removedSettings = link.sourceSettings().keySet().stream()
                .filter(name -> !settings.containsKey(name))
                .toList();
        topics.alterSettings(new ControllerRequest.AlterTopicSettings(
                topic.topicId(), changedSettings, removedSettings, false, false));
        entry.addRecord(new MetadataRecord.TopicLinkChanged(topic.topicId(), link.withSourceSettings(settings)));
    }

    private static TopicLink requireTopicLink(Topic topic, String linkName) {
        if (!topic.hasLink(linkName)) {
            throw new RequestException(
                    Errors.TOPIC_ALREADY_EXISTS,
                    "Topic '%s' exists in this cluster, and does not belong to the link '%s'"
                            .formatted(topic.name(), linkName));
        }
        return Objects.requireNonNull(topic.link());
    }

    private static RequestException createRefusal(String message) {
        return new RequestException(Errors.POLICY_VIOLATION, message);
    }
}
