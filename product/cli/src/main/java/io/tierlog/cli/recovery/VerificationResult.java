package io.tierlog.cli.recovery;

import io.tierlog.common.Units;
import io.tierlog.tiering.verify.BucketReport;
import io.tierlog.tiering.verify.ChainReport;
import io.tierlog.tiering.verify.SnapshotReport;
import io.tierlog.tiering.verify.TailReport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code verify}. The last seven components are empty if the bucket was not listed.
 *
 * @param sizeBytes the size, as produced, of the batches that were read
 * @param objectCount the segment objects and manifest pages
 * @param queuedObjectCount the objects that wait for their deletion
 */
record VerificationResult(
        int partitionCount,
        long segmentCount,
        long sizeBytes,
        List<DamageEntry> damage,
        List<GapEntry> gaps,
        List<SnapshotReport.Damage> snapshotDamage,
        List<TailReport.Damage> tailDamage,
        long tailObjectCount,
        long objectCount,
        long queuedObjectCount,
        List<String> unknownObjects,
        List<BucketReport.IncompleteUpload> incompleteUploads) {
    record DamageEntry(
            String topic,
            int partition,
            ChainReport.Kind kind,
            long startOffset,
            long endOffset,
            @Nullable String key,
            String message) {}

    record GapEntry(String topic, int partition, long startOffset, long endOffset) {}

    String formatText() {
        List<String> lines = new ArrayList<>();
        damage.forEach(entry -> lines.add("%s %s-%d [%d, %d)%s: %s"
                .formatted(
                        entry.kind(),
                        entry.topic(),
                        entry.partition(),
                        entry.startOffset(),
                        entry.endOffset(),
                        entry.key() == null ? "" : " in " + entry.key(),
                        entry.message())));
        snapshotDamage.forEach(entry ->
                lines.add("%s metadata snapshot %s: %s".formatted(entry.kind(), entry.key(), entry.message())));
        tailDamage.forEach(
                entry -> lines.add("%s tail object %s: %s".formatted(entry.kind(), entry.key(), entry.message())));
        gaps.forEach(gap -> lines.add("Gap in %s-%d: 'partition recover' skipped the offsets [%d, %d)"
                .formatted(gap.topic(), gap.partition(), gap.startOffset(), gap.endOffset())));
        unknownObjects.forEach(
                key -> lines.add("Unknown to the metadata log, and never deleted by the cluster: " + key));
        incompleteUploads.stream()
                .filter(upload -> upload.state() != BucketReport.UploadState.IN_PROGRESS)
                .forEach(upload ->
                        lines.add("Incomplete multipart upload (%s): %s".formatted(upload.state(), upload.key())));
        lines.add("Read %d segments (%s) of %d partitions: %s"
                .formatted(
                        segmentCount,
                        Units.formatBytes(sizeBytes),
                        partitionCount,
                        damage.isEmpty() ? "no damage" : damage.size() + " damaged ranges"));
        if (objectCount + tailObjectCount > 0) {
            lines.add("Listed %d objects and %d tail objects: %d queued for deletion, %d unknown"
                    .formatted(objectCount, tailObjectCount, queuedObjectCount, unknownObjects.size()));
        }
        return String.join("\n", lines);
    }
}
