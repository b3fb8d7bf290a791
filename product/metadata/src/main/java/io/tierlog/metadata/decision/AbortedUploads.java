package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PendingDeletion;
import java.util.List;
import java.util.Optional;

/**
 * Finds the aborted uploads that may hold the only copy of their records. The loss of a leader aborts its open uploads,
 * also complete ones; until a writable leader proves that a disk has those records, the objects are not deleted.
 */
public final class AbortedUploads {
    private AbortedUploads() {}

    public static boolean isWithheld(MetadataImage image, PendingDeletion deletion) {
        return findWithheldUpload(image, deletion).isPresent();
    }

    public static List<OpenUpload> listWithheldUploads(MetadataImage image, PartitionId partitionId) {
        return image.deletionQueue().deletions().values().stream()
                .filter(deletion -> deletion.partitionId().equals(partitionId))
                .flatMap(deletion -> findWithheldUpload(image, deletion).stream())
                .toList();
    }

    private static Optional<OpenUpload> findWithheldUpload(MetadataImage image, PendingDeletion deletion) {
        if (!deletion.reason().isAborted()
                || !(deletion.target() instanceof PendingDeletion.SingleObject(OpenUpload object))) {
            return Optional.empty();
        }
        Partition partition = image.getPartition(deletion.partitionId());
        return partition != null
                        && !partition.state().hasWritableLeader()
                        && object.kind() == OpenUpload.Kind.SEGMENT
                        && object.startOffset() >= partition.remoteLog().endOffset()
                ? Optional.of(object)
                : Optional.empty();
    }
}
