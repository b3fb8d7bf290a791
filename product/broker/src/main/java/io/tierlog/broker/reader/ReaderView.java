package io.tierlog.broker.reader;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionList;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicChange;
import io.tierlog.metadata.wire.ReaderRegistration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The metadata of a reader at one time. Immutable.
 *
 * @param clusterImage the image of the metadata log
 * @param clientImage what clients are told: the readers are its brokers, and each partition has one of them as its read-only
 *     leader. Leader epochs are absent, because clients ignore a new leader in an epoch that they have cached
 */
public record ReaderView(MetadataImage clusterImage, List<ReaderRegistration> readers, MetadataImage clientImage) {
    public static final ReaderView EMPTY = new ReaderView(MetadataImage.EMPTY, List.of(), MetadataImage.EMPTY);

    /** A client that has used the brokers keeps one address for each id. */
    private static final int NODE_ID_OFFSET = 1_000_000;

    private static final PartitionState NO_LEADER_STATE = createState(PartitionState.NO_LEADER, List.of());
    private static final UUID NO_ID = new UUID(0, 0);

    /** Returns the id under which clients know the reader with {@code node.id=readerId}. */
    public static int computeNodeId(int readerId) {
        return NODE_ID_OFFSET + readerId;
    }

    /** Returns the view after {@code changes}. Unless the readers have changed, its cost depends only on the changed partitions. */
    ReaderView applyChanges(MetadataImage image, List<TopicChange> changes, List<ReaderRegistration> newReaders) {
        boolean sameReaders = newReaders.equals(readers);
        TreePMap<Integer, BrokerRegistration> nodes = sameReaders ? clientImage.brokers() : describeNodes(newReaders);
        Map<Integer, PartitionState> states = new TreeMap<>();
        nodes.keySet().forEach(nodeId -> states.put(nodeId, createState(nodeId, List.of(nodeId))));
        TreePMap<UUID, Topic> topics = sameReaders ? clientImage.topics() : TreePMap.empty();
        for (TopicChange change : sameReaders
                ? changes
                : TopicChange.listChanges(
                        MetadataImage.EMPTY, image, image.topics().keySet())) {
            Topic topic = change.current();
            topics = topic == null
                    ? topics.minus(Objects.requireNonNull(change.previous()).topicId())
                    : topics.plus(
                            topic.topicId(),
                            assignPartitions(topic, change.previous(), topics.get(topic.topicId()), states));
        }
        return new ReaderView(image, newReaders, image.withPlacement(nodes, topics));
    }

    private static Topic assignPartitions(
            Topic topic, @Nullable Topic previous, @Nullable Topic assigned, Map<Integer, PartitionState> states) {
        if (previous == null
                || assigned == null
                || previous.partitions().size() != topic.partitions().size()) {
            return topic.withPartitions(IntStream.range(0, topic.partitions().size())
                    .mapToObj(index -> new Partition(
                            selectLeaderState(new PartitionId(topic.topicId(), index), states),
                            topic.partitions().get(index).remoteLog()))
                    .toList());
        }
        PartitionList partitions = PartitionList.copyOf(assigned.partitions());
        for (int index : topic.listChangedIndexes(previous.partitions())) {
            partitions = partitions.withPartition(
                    index,
                    new Partition(
                            partitions.get(index).state(),
                            topic.partitions().get(index).remoteLog()));
        }
        return topic.withPartitions(partitions);
    }

    /** Rendezvous hashing: a reader that starts or stops moves only its own partitions. All releases must agree on the hash. */
    private static PartitionState selectLeaderState(PartitionId partitionId, Map<Integer, PartitionState> states) {
        long partitionHash = mixBits(partitionId.topicId().getLeastSignificantBits() + partitionId.index());
        return states.values().stream()
                .max(Comparator.comparingLong(state -> mixBits(partitionHash + state.leaderId())))
                .orElse(NO_LEADER_STATE);
    }

    /** The finalizer of SplitMix64. */
    private static long mixBits(long value) {
        long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }

    private static TreePMap<Integer, BrokerRegistration> describeNodes(List<ReaderRegistration> readers) {
        TreePMap<Integer, BrokerRegistration> nodes = TreePMap.empty();
        for (ReaderRegistration reader : readers) {
            int nodeId = computeNodeId(reader.readerId());
            nodes = nodes.plus(
                    nodeId,
                    new BrokerRegistration(
                            nodeId,
                            0,
                            NO_ID,
                            NO_ID,
                            reader.clientAddress(),
                            reader.externalAddress(),
                            reader.clientAddress(),
                            reader.rack(),
                            1,
                            BrokerRegistration.Status.ACTIVE,
                            false,
                            null,
                            0));
        }
        return nodes;
    }

    private static PartitionState createState(int leaderId, List<Integer> replicas) {
        return new PartitionState(
                replicas,
                replicas,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                leaderId,
                LogPosition.NO_EPOCH,
                0,
                1,
                true,
                false,
                LogPosition.NO_EPOCH,
                0,
                List.of(),
                null,
                ReadAhead.INITIAL,
                false);
    }
}
