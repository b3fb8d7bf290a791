package io.tierlog.controller;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.access.AclEntry;
import io.tierlog.metadata.access.AclFilter;
import io.tierlog.metadata.rpc.ChangeOrigin.Arrival;
import io.tierlog.metadata.rpc.ChangedResource;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.wire.BrokerMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an administrative change that has waited in a broker while another connection changed the same resource. Its client
 * may have timed out, so it could undo later changes. Serves one leadership, and is owned by the controller's loop.
 */
final class RecentChanges {
    /** Exceeds the error of an arrival time. Changes that are this close count as concurrent, and either order is valid. */
    private static final long TOLERANCE_MS = 1000;

    private static final int MAX_RESOURCE_COUNT = 100_000;

    private static final int MAX_ACL_REMOVAL_COUNT = 10_000;

    private record PartitionResource(String topicName, int index) {}

    /** A filter can be meant for a binding that does not exist yet, so it supersedes every delayed addition that it matches. */
    private record AclRemoval(AclBindingFilter filter, LastChange change) {}

    private record LastChange(ChangeTime time, @Nullable Long connectionId) {}

    /**
     * Each clock gives a lower bound on the time between an arrival and a change. Cluster time omits pauses and outages of the controllers. The
     * monotonic clock omits the network's delay and the earlier leaderships.
     *
     * @param nanos on this controller's monotonic clock; null for a change of an earlier leadership
     */
    private record ChangeTime(long clusterTimeMs, @Nullable Long nanos) {
        long computeDelayMs(ArrivalTime arrival) {
            long clusterDelayMs = clusterTimeMs - arrival.clusterTimeMs();
            return nanos == null
                    ? clusterDelayMs
                    : Math.max(clusterDelayMs, TimeUnit.NANOSECONDS.toMillis(nanos - arrival.nanos()));
        }
    }

    /** An {@link Arrival} with {@code nanos} on this controller's monotonic clock. */
    private record ArrivalTime(long connectionId, long clusterTimeMs, long nanos) {}

    private final Clock clock;

    private final SequencedMap<Object, LastChange> changesByResource = new LinkedHashMap<>();

    /** Newest first. A repeated filter replaces no entry, because it may itself be delayed. */
    private final Deque<AclRemoval> aclRemovals = new ArrayDeque<>();

    /** No change that is missing from {@link #changesByResource} is later. */
    private ChangeTime unknownChangeTime;

    /** {@code startTimeMs} is at least the cluster time of the last change in the previous leaderships. */
    RecentChanges(Clock clock, long startTimeMs) {
        this.clock = clock;
        this.unknownChangeTime = new ChangeTime(startTimeMs, null);
    }

    /** Returns the result of {@code decision}, unless the request of {@code message} is superseded. {@code image} precedes the decision. */
    Object decideRequest(MetadataImage image, BrokerMessage.Request message, Supplier<Object> decision) {
        if (!(message.request() instanceof ControllerRequest.Attributed<?> attributed)) {
            return decision.get();
        }
        long nowNanos = clock.getMonotonicNanos();
        Arrival reported = attributed.arrival();
        ArrivalTime arrival = reported == null
                ? null
                : new ArrivalTime(
                        reported.connectionId(),
                        reported.clusterTimeMs(),
                        nowNanos - (message.sendNanos() - reported.brokerNanos()));
        List<?> resources = attributed.getTraits().resources().stream()
                .map(resource -> resolveResource(image, resource))
                .toList();
        if (arrival != null) {
            for (Object resource : resources) {
                requireNoLaterChange(resource, arrival);
                if (resource instanceof PartitionResource partition) {
                    requireNoLaterChange(new ChangedResource.TopicName(partition.topicName()), arrival);
                }
            }
        }
        // A rejection counts too: it tells its client that an earlier attempt has had no effect.
        LastChange change = new LastChange(
                new ChangeTime(image.clusterTimeMs(), nowNanos), arrival == null ? null : arrival.connectionId());
        if (attributed.request() instanceof ControllerRequest.AlterAcls alter) {
            if (alter.addedAcls().isEmpty()) {
                recordAclRemoval(alter.removalFilter(), change);
            } else if (arrival != null) {
                // The decision rejects the other additions as invalid.
                alter.addedAcls().stream()
                        .filter(AclEntry::hasSpecificValues)
                        .forEach(acl -> requireNoLaterRemoval(acl.toBinding(), arrival));
            }
        }
        resources.forEach(resource -> changesByResource.putLast(resource, change));
        while (changesByResource.size() > MAX_RESOURCE_COUNT) {
            unknownChangeTime = changesByResource.pollFirstEntry().getValue().time();
        }
        return decision.get();
    }

    private void recordAclRemoval(@Nullable AclFilter filter, LastChange change) {
        aclRemovals.addFirst(new AclRemoval(filter == null ? AclBindingFilter.ANY : filter.toBindingFilter(), change));
        if (aclRemovals.size() > MAX_ACL_REMOVAL_COUNT) {
            // One entry that matches every binding replaces the two oldest.
            aclRemovals.removeLast();
            ChangeTime evictedTime = aclRemovals.removeLast().change().time();
            aclRemovals.addLast(new AclRemoval(AclBindingFilter.ANY, new LastChange(evictedTime, null)));
        }
    }

    private void requireNoLaterRemoval(AclBinding binding, ArrivalTime arrival) {
        aclRemovals.stream()
                .takeWhile(removal -> removal.change().time().computeDelayMs(arrival) > 0)
                .filter(removal -> removal.filter().matches(binding))
                .forEach(removal -> requireNotSuperseded(removal.change(), arrival));
    }

    private void requireNoLaterChange(Object resource, ArrivalTime arrival) {
        requireNotSuperseded(
                changesByResource.getOrDefault(resource, new LastChange(unknownChangeTime, null)), arrival);
    }

    private static void requireNotSuperseded(LastChange change, ArrivalTime arrival) {
        long delayMs = change.time().computeDelayMs(arrival);
        if (delayMs > TOLERANCE_MS && !Long.valueOf(arrival.connectionId()).equals(change.connectionId())) {
            // A client that still waits repeats the request after this error.
            throw new RequestException(
                    Errors.NOT_CONTROLLER,
                    "The request may have been delayed for %d ms or more, and could undo a later change of its resource. It was not applied; repeat it if it is still intended"
                            .formatted(delayMs));
        }
    }

    /** A topic is identified by its name, because a delayed request resolves the name to the re-created topic. */
    private static Object resolveResource(MetadataImage image, ChangedResource resource) {
        if (resource instanceof ChangedResource.TopicId(UUID topicId)) {
            return new ChangedResource.TopicName(getTopicName(image, topicId));
        }
        return resource instanceof ChangedResource.Partition(PartitionId partitionId)
                ? new PartitionResource(getTopicName(image, partitionId.topicId()), partitionId.index())
                : resource;
    }

    private static String getTopicName(MetadataImage image, UUID topicId) {
        Topic topic = image.getTopic(topicId);
        return topic == null ? topicId.toString() : topic.getOriginalName();
    }
}
