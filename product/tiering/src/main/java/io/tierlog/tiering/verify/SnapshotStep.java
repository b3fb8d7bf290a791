package io.tierlog.tiering.verify;

import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Futures;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectformat.SnapshotId;
import io.tierlog.objectstore.ObjectListings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Reads and decodes the snapshots that a restore would use; see {@link HistoryVerifier#verifySnapshots}. */
final class SnapshotStep {
    private final HistoryVerifier verifier;
    private final String prefix;

    SnapshotStep(HistoryVerifier verifier, UUID clusterId) {
        this.verifier = verifier;
        this.prefix = MetadataListing.formatPrefix(clusterId);
    }

    CompletableFuture<SnapshotReport> runStep() {
        return listSnapshots().thenCompose(snapshots -> {
            if (snapshots.isEmpty()) {
                return CompletableFuture.completedFuture(new SnapshotReport(
                        0,
                        List.of(new SnapshotReport.Damage(
                                ChainReport.Kind.MISSING, prefix, "The bucket holds no metadata snapshot"))));
            }
            List<SnapshotReport.Damage> damage = new ArrayList<>();
            // One at a time, since a decoded snapshot is as large as the broker's image.
            CompletableFuture<?> progress = CompletableFuture.allOf();
            for (SnapshotId id : snapshots) {
                progress = progress.thenCompose(_ -> checkSnapshot(id))
                        .thenAccept(finding -> finding.ifPresent(damage::add));
            }
            return progress.thenApply(_ -> new SnapshotReport(snapshots.size(), damage));
        });
    }

    private CompletableFuture<List<SnapshotId>> listSnapshots() {
        return verifier.retryCall(() -> ObjectListings.listKeys(verifier.store, prefix))
                .thenApply(keys -> MetadataListing.parseKeys(keys).listUsableSnapshots());
    }

    /** A failure counts only if newer snapshots have not replaced this one meanwhile. */
    private CompletableFuture<Optional<SnapshotReport.Damage>> checkSnapshot(SnapshotId id) {
        return verifier.retryCall(() -> verifier.store
                        .getObject(id.formatKey())
                        .thenCompose(content -> verifier.coldReads.runLocalTask(
                                HistoryVerifier.CLIENT_KEY,
                                () -> id.decodeSnapshot(content).position())))
                .thenApply(_ -> Optional.<SnapshotReport.Damage>empty())
                .exceptionallyCompose(error -> listSnapshots().thenApply(snapshots -> {
                    Throwable cause = Futures.unwrapCause(error);
                    ChainReport.Kind kind = cause instanceof CorruptDataException
                            ? ChainReport.Kind.CORRUPT
                            : ChainReport.Kind.UNREADABLE;
                    return snapshots.contains(id)
                            ? Optional.of(
                                    new SnapshotReport.Damage(kind, id.formatKey(), String.valueOf(cause.getMessage())))
                            : Optional.empty();
                }));
    }
}
