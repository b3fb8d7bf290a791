package io.tierlog.metadata.decision;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.Hold;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.SettingDescription;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicLink;
import io.tierlog.metadata.access.AclEntry;
import io.tierlog.metadata.access.AuditAction;
import io.tierlog.metadata.access.QuotaEntity;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.access.ScramCredential;
import io.tierlog.metadata.access.ScramIdentity;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Describes one request for the audit log, from the images before and after its decision. */
final class ChangeDescriber {
    /** One long value must not displace the other settings of a change. */
    private static final int MAX_SETTING_LENGTH = 100;

    private final Requester requester;
    private final MetadataImage oldImage;
    private final MetadataImage newImage;
    private final List<AuditAction> actions = new ArrayList<>();

    ChangeDescriber(Requester requester, MetadataImage oldImage, MetadataImage newImage) {
        this.requester = requester;
        this.oldImage = oldImage;
        this.newImage = newImage;
    }

    static String formatBroker(@Nullable BrokerRegistration broker) {
        return broker == null
                ? ""
                : "address=%s, rack=%s, directory=%s, drained=%s"
                        .formatted(
                                broker.clientAddress(),
                                Objects.requireNonNullElse(broker.rack(), "(none)"),
                                broker.directoryId(),
                                broker.drained());
    }

    /** Returns the denied attempt if {@code request} is a removal, which a hold may have refused. */
    Optional<AuditAction> describeRefusal(ControllerRequest<?> request, String reason) {
        UUID topicId = switch (request) {
            case ControllerRequest.DeleteTopic delete -> delete.topicId();
            case ControllerRequest.PurgeTopic purge -> purge.topicId();
            case ControllerRequest.AdvanceLogStart advance ->
                advance.partitionId().topicId();
            default -> null;
        };
        return Optional.ofNullable(topicId)
                .map(id -> AuditAction.createDenial(requester, getOperation(request), formatTopicResource(id), reason));
    }

    List<AuditAction> describeChange(ControllerRequest<?> request, Object result) {
        String operation = getOperation(request);
        switch (request) {
            case ControllerRequest.CreateTopic _ ->
                addTopicChange(operation, ((ControllerRequest.CreatedTopic) result).topicId());
            case ControllerRequest.DeleteTopic delete -> addTopicChange(operation, delete.topicId());
            case ControllerRequest.UndeleteTopic undelete -> addTopicChange(operation, undelete.topicId());
            case ControllerRequest.PurgeTopic purge -> addTopicChange(operation, purge.topicId());
            case ControllerRequest.CreatePartitions create -> addTopicChange(operation, create.topicId());
            case ControllerRequest.AlterTopicSettings alter -> addTopicChange(operation, alter.topicId());
            case ControllerRequest.CreateHold create ->
                addHoldChange(operation, create.topicId(), create.hold().name());
            case ControllerRequest.DeleteHold(String name) ->
                oldImage.topics().values().stream()
                        .filter(topic -> topic.findHold(name) != null)
                        .forEach(topic -> addHoldChange(operation, topic.topicId(), name));
            case ControllerRequest.AdvanceLogStart advance ->
                addPartitionChange(
                        operation,
                        advance.partitionId(),
                        partition -> "startOffset=" + partition.remoteLog().logStartOffset());
            case ControllerRequest.ReassignPartition reassign ->
                describeReassignment(operation, reassign.partitionId());
            case ControllerRequest.ElectPreferredLeader elect ->
                addPartitionChange(
                        operation,
                        elect.partitionId(),
                        partition -> "leader=" + partition.state().leaderId());
            case ControllerRequest.RecoverPartition recover -> addRecovery(operation, recover, (OffsetRange) result);
            case ControllerRequest.DiscardObject discard ->
                addDiscard(operation, discard.partitionId(), List.of(discard.offsets()));
            case ControllerRequest.DiscardTail discard ->
                addDiscard(operation, discard.partitionId(), ((ControllerRequest.DiscardedTail) result).ranges());
            case ControllerRequest.SetBrokerDrained drain -> addBrokerChange(operation, drain.brokerId());
            case ControllerRequest.UnregisterBroker removal -> addBrokerChange(operation, removal.brokerId());
            case ControllerRequest.CreateLink create ->
                addLinkChange(operation, create.link().name());
            case ControllerRequest.DeleteLink delete -> addLinkChange(operation, delete.name());
            case ControllerRequest.ImportTopic topic ->
                addTopicChange(
                        operation,
                        Objects.requireNonNull(newImage.getTopic(topic.name())).topicId());
            case ControllerRequest.PromoteTopics promote ->
                promote.topics().forEach(topic -> addTopicChange(operation, topic.topicId()));
            case ControllerRequest.ReverseTopics reverse ->
                reverse.topicIds().forEach(topicId -> addTopicChange(operation, topicId));
            case ControllerRequest.FinalizeUpgrade _ ->
                addChange(operation, "cluster", image -> "featureLevel=" + image.featureLevel());
            case ControllerRequest.EnableDeletion _ ->
                addChange(
                        operation,
                        "cluster",
                        image -> "deletionEnabled=" + image.deletionQueue().enabled());
            case ControllerRequest.AlterScramCredential alter ->
                addChange(
                        operation,
                        "user:" + alter.identity().userName(),
                        image -> formatCredential(image, alter.identity()));
            case ControllerRequest.AlterAcls alter ->
                Stream.concat(alter.removedAcls().stream(), alter.addedAcls().stream())
                        .distinct()
                        .forEach(acl -> addAclChange(operation, acl));
            case ControllerRequest.AlterQuotas alter ->
                addChange(
                        operation,
                        formatQuotaResource(alter.entity()),
                        image -> formatValues(
                                image.accessControl().quotas().getOrDefault(alter.entity(), new TreeMap<>())));
            default -> addChange(operation, "cluster", _ -> "");
        }
        return actions;
    }

    private static String getOperation(ControllerRequest<?> request) {
        return request instanceof ControllerRequest.AdvanceLogStart
                ? "DeleteRecords"
                : request.getClass().getSimpleName();
    }

    private void addChange(String operation, String resource, Function<MetadataImage, String> formatter) {
        actions.add(new AuditAction(
                requester, operation, resource, false, formatter.apply(oldImage), formatter.apply(newImage)));
    }

    /** Lists the properties that differ; of a created or removed topic, all but the default settings. */
    private void addTopicChange(String operation, UUID topicId) {
        Topic oldTopic = oldImage.getTopic(topicId);
        Topic newTopic = newImage.getTopic(topicId);
        Map<String, String> oldValues = listProperties(oldTopic, newTopic != null);
        Map<String, String> newValues = listProperties(newTopic, oldTopic != null);
        oldValues.entrySet().removeIf(property -> newValues.remove(property.getKey(), property.getValue()));
        actions.add(new AuditAction(
                requester,
                operation,
                formatTopicResource(topicId),
                false,
                formatValues(oldValues),
                formatValues(newValues)));
    }

    private static Map<String, String> listProperties(@Nullable Topic topic, boolean includesDefaults) {
        Map<String, String> properties = new LinkedHashMap<>();
        if (topic == null) {
            return properties;
        }
        properties.put("name", topic.getOriginalName());
        properties.put("id", topic.topicId().toString());
        properties.put("state", topic.isDeleted() ? "deleted" : "visible");
        properties.put("partitions", Integer.toString(topic.partitions().size()));
        TopicLink link = topic.link();
        if (link != null) {
            properties.put("link", "%s (%s)".formatted(link.linkName(), link.state()));
        }
        long hiddenCount = topic.partitions().stream()
                .mapToLong(Partition::countHiddenOffsets)
                .sum();
        if (includesDefaults || hiddenCount > 0) {
            properties.put("hiddenOffsets", Long.toString(hiddenCount));
        }
        for (SettingDescription setting : topic.describeSettings()) {
            boolean isExplicit = topic.config().explicitSettings().containsKey(setting.name());
            if (isExplicit || includesDefaults) {
                properties.put(
                        setting.name(),
                        AuditAction.truncateText(setting.value(), MAX_SETTING_LENGTH)
                                + (isExplicit ? "" : " (default)"));
            }
        }
        return properties;
    }

    /** Omits the client settings, which hold credentials. */
    private void addLinkChange(String operation, String name) {
        addChange(operation, "link:" + name, image -> {
            Link link = image.links().get(name);
            return link == null
                    ? ""
                    : "source=%s, topics=%s, maxBytesPerSecond=%d, ageFromTimestamps=%s"
                            .formatted(
                                    link.source().bootstrapServers(),
                                    link.topicPattern(),
                                    link.maxBytesPerSecond(),
                                    link.ageFromTimestamps());
        });
    }

    private void addHoldChange(String operation, UUID topicId, String holdName) {
        addChange(operation, formatTopicResource(topicId), image -> {
            Hold hold = Objects.requireNonNull(image.getTopic(topicId)).findHold(holdName);
            return hold == null ? "" : "hold=%s, from=%s".formatted(hold.name(), hold.position());
        });
    }

    List<AuditAction> describeReassignment(String operation, PartitionId partitionId) {
        addPartitionChange(
                operation,
                partitionId,
                partition -> "replicas=" + partition.state().getTargetReplicas());
        return actions;
    }

    private void addPartitionChange(String operation, PartitionId partitionId, Function<Partition, String> formatter) {
        addChange(
                operation,
                formatTopicResource(partitionId.topicId()),
                image -> "partition=%d, %s"
                        .formatted(
                                partitionId.index(),
                                formatter.apply(Objects.requireNonNull(image.getPartition(partitionId)))));
    }

    private void addRecovery(String operation, ControllerRequest.RecoverPartition request, OffsetRange gap) {
        int index = request.partitionId().index();
        actions.add(new AuditAction(
                requester,
                operation,
                formatTopicResource(request.partitionId().topicId()),
                false,
                "partition=%d, read-only".formatted(index),
                "partition=%d, gap=[%d, %d), abandonedBrokers=%s%s%s"
                        .formatted(
                                index,
                                gap.startOffset(),
                                gap.endOffset(),
                                request.abandonedBrokerIds(),
                                request.keepUnproven() ? ", keepUnproven=true" : "",
                                request.skipUnreadable() ? ", skipUnreadable=true" : "")));
    }

    private void addDiscard(String operation, PartitionId partitionId, List<OffsetRange> ranges) {
        actions.add(new AuditAction(
                requester,
                operation,
                formatTopicResource(partitionId.topicId()),
                false,
                "",
                "partition=%d, offsets=%s"
                        .formatted(
                                partitionId.index(),
                                ranges.stream()
                                        .map(range -> "[%d, %d)".formatted(range.startOffset(), range.endOffset()))
                                        .collect(Collectors.joining(", ")))));
    }

    private void addBrokerChange(String operation, int brokerId) {
        addChange(operation, "broker:" + brokerId, image -> formatBroker(image.getBroker(brokerId)));
    }

    private void addAclChange(String operation, AclEntry acl) {
        String binding = "%s %s %s, host=%s, pattern=%s"
                .formatted(acl.permissionType(), acl.principal(), acl.operation(), acl.host(), acl.patternType());
        if (oldImage.accessControl().acls().contains(acl)
                != newImage.accessControl().acls().contains(acl)) {
            addChange(
                    operation,
                    AuditAction.formatResource(acl.resourceType(), acl.resourceName()),
                    image -> image.accessControl().acls().contains(acl) ? binding : "");
        }
    }

    private String formatTopicResource(UUID topicId) {
        Topic topic = oldImage.topics().getOrDefault(topicId, newImage.getTopic(topicId));
        return AuditAction.formatResource(
                ResourceType.TOPIC, topic == null ? topicId.toString() : topic.getOriginalName());
    }

    /** Omits the salt and the keys. */
    private static String formatCredential(MetadataImage image, ScramIdentity identity) {
        ScramCredential credential = image.accessControl().credentials().get(identity);
        return credential == null
                ? ""
                : "mechanism=%s, iterations=%d"
                        .formatted(identity.mechanism().mechanismName(), credential.iterationCount());
    }

    private static String formatQuotaResource(QuotaEntity entity) {
        List<String> parts = new ArrayList<>();
        if (entity.userName() != null) {
            parts.add("user:" + formatQuotaName(entity.userName()));
        }
        if (entity.clientId() != null) {
            parts.add("client-id:" + formatQuotaName(entity.clientId()));
        }
        return String.join(",", parts);
    }

    private static String formatQuotaName(String name) {
        return name.equals(QuotaEntity.DEFAULT_NAME) ? "<default>" : name;
    }

    private static String formatValues(Map<String, ?> values) {
        return values.entrySet().stream()
                .map(value -> value.getKey() + "="
                        + (value.getValue() instanceof Double rate
                                ? BigDecimal.valueOf(rate).stripTrailingZeros().toPlainString()
                                : value.getValue()))
                .collect(Collectors.joining(", "));
    }
}
