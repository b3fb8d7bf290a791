package io.tierlog.broker.control;

import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TopicChange;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.wire.AppliedPosition;
import io.tierlog.metadata.wire.ControllerMessage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Builds a broker's image from snapshots and deltas, and never moves it backwards. Owned by the metadata client's loop. */
final class ImageFollower {
    private @Nullable MetadataImage image;

    /** The position of {@code image}, or without one the position from the disk. */
    private @Nullable AppliedPosition highestApplied;

    /** The image at the last {@link #takeChanges}. */
    private MetadataImage comparedImage = MetadataImage.EMPTY;

    /** Includes every topic that differs between {@link #comparedImage} and {@link #image}. */
    private final NavigableSet<UUID> changedTopicIds = new TreeSet<>();

    private ByteArrayOutputStream snapshotBuffer = new ByteArrayOutputStream();

    @Nullable
    MetadataImage getImage() {
        return image;
    }

    @Nullable
    AppliedPosition getHighestApplied() {
        return highestApplied;
    }

    void setStoredPosition(AppliedPosition position) {
        highestApplied = position;
    }

    void discardPartialSnapshot() {
        snapshotBuffer = new ByteArrayOutputStream();
    }

    /** Adds a chunk, and with the last one replaces the image. Throws if the snapshot is older than the highest position. */
    void applyChunk(ControllerMessage.SnapshotChunk chunk) throws IOException {
        snapshotBuffer.writeBytes(chunk.content());
        if (!chunk.last()) {
            return;
        }
        MetadataImage snapshot = MetadataCodec.decodeSnapshot(snapshotBuffer.toByteArray());
        discardPartialSnapshot();
        if (highestApplied != null && !isAtOrAfter(snapshot, highestApplied)) {
            throw new IOException("its snapshot of clusterId=%s, generation=%d, index=%d lacks %s"
                    .formatted(
                            snapshot.clusterId(),
                            snapshot.generation(),
                            snapshot.position().index(),
                            highestApplied));
        }
        changedTopicIds.addAll(comparedImage.topics().keySet());
        changedTopicIds.addAll(snapshot.topics().keySet());
        setImage(snapshot, chunk.leadershipId());
    }

    /** Applies a delta. Throws if it does not directly follow the image. */
    void applyDelta(ControllerMessage.Delta delta) throws IOException {
        if (image == null || image.position().index() != delta.entry().baseIndex()) {
            throw new IOException("its delta with baseIndex=%d does not follow %s"
                    .formatted(delta.entry().baseIndex(), highestApplied));
        }
        setImage(
                image.applyEntry(delta.position(), delta.entry().records(), changedTopicIds::add),
                delta.entry().leadershipId());
    }

    /** Returns the topics that have changed since the previous call. After a delta, the cost does not depend on the other topics. */
    List<TopicChange> takeChanges() {
        MetadataImage current = Objects.requireNonNull(image);
        List<TopicChange> changes = TopicChange.listChanges(comparedImage, current, changedTopicIds);
        comparedImage = current;
        changedTopicIds.clear();
        return changes;
    }

    private void setImage(MetadataImage newImage, long leadershipId) {
        image = newImage;
        highestApplied =
                new AppliedPosition(newImage.clusterId(), newImage.generation(), newImage.position(), leadershipId);
    }

    private static boolean isAtOrAfter(MetadataImage snapshot, AppliedPosition applied) {
        return snapshot.clusterId().equals(applied.clusterId())
                && (snapshot.generation() > applied.generation()
                        || (snapshot.generation() == applied.generation()
                                && snapshot.position().index()
                                        >= applied.position().index()));
    }
}
