package io.tierlog.benchmark.catalog;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.wire.AppliedPosition;
import io.tierlog.metadata.wire.ControllerMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePSet;
import org.pcollections.PSet;

/** The one image of all {@link BrokerStub}s, so that the benchmark decodes each delta once. One stub feeds it; any thread reads it. */
final class SharedImage {
    /** An image, the entry that it ends with, and the partitions that each broker leads in it. */
    record State(MetadataImage image, AppliedPosition position, Map<Integer, PSet<PartitionId>> ledPartitions) {}

    private final List<byte[]> chunks = new ArrayList<>();
    private volatile @Nullable State state;

    @Nullable
    State getState() {
        return state;
    }

    MetadataImage getImage() {
        State current = state;
        return current == null ? MetadataImage.EMPTY : current.image();
    }

    void applyChunk(ControllerMessage.SnapshotChunk chunk) {
        chunks.add(chunk.content());
        if (chunk.last()) {
            MetadataImage image = MetadataCodec.decodeSnapshot(
                    ByteBufUtil.getBytes(Unpooled.wrappedBuffer(chunks.toArray(byte[][]::new))));
            chunks.clear();
            setImage(image, chunk.leadershipId());
        }
    }

    void applyDelta(ControllerMessage.Delta delta) {
        if (delta.entry().baseIndex() != getImage().position().index()) {
            throw new IllegalStateException("baseIndex=%d does not continue %s"
                    .formatted(delta.entry().baseIndex(), getImage().position()));
        }
        setImage(
                getImage().applyEntry(delta.position(), delta.entry().records()),
                delta.entry().leadershipId());
    }

    private void setImage(MetadataImage image, long leadershipId) {
        State previous = state;
        Map<Integer, PSet<PartitionId>> ledPartitions =
                new HashMap<>(previous == null ? Map.of() : previous.ledPartitions());
        for (Topic topic : image.topics().values()) {
            Topic previousTopic = getImage().getTopic(topic.topicId());
            List<Partition> previousPartitions = previousTopic == null ? List.of() : previousTopic.partitions();
            for (int index : topic.listChangedIndexes(previousPartitions)) {
                PartitionId partitionId = new PartitionId(topic.topicId(), index);
                int leaderId = topic.partitions().get(index).state().leaderId();
                int previousId = index < previousPartitions.size()
                        ? previousPartitions.get(index).state().leaderId()
                        : PartitionState.NO_LEADER;
                if (leaderId != previousId && !topic.name().equals(SyntheticCatalog.TOPIC)) {
                    ledPartitions.computeIfPresent(previousId, (_, partitionIds) -> partitionIds.minus(partitionId));
                    ledPartitions.put(
                            leaderId,
                            ledPartitions
                                    .getOrDefault(leaderId, HashTreePSet.empty())
                                    .plus(partitionId));
                }
            }
        }
        state = new State(
                image,
                new AppliedPosition(image.clusterId(), image.generation(), image.position(), leadershipId),
                ledPartitions);
    }
}
