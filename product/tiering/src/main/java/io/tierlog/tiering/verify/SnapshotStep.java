package io.tierlog.tiering.verify;

import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Futures;
import io.tierlog.objectformat.IncrementId;
import io.tierlog.objectformat.IncrementListing;
import io.tierlog.objectformat.MetadataIncrement;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectformat.SnapshotId;
import io.tierlog.objectstore.ObjectListings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Reads and decodes the snapshots and increments that a restore would use; see {@link HistoryVerifier#verifySnapshots}. */
final class SnapshotStep {
    private interface ContentDecoder {
        Object decodeContent(byte[] content) throws IOException;
    }

    private final HistoryVerifier verifier;
    private final String prefix;
    private final String incrementPrefix;

    SnapshotStep(HistoryVerifier verifier, UUID clusterId) {
        this.verifier = verifier;
        this.prefix = MetadataListing.formatPrefix(clusterId);
        this.incrementPrefix = IncrementId.formatPrefix(clusterId);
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
                progress = progress.thenCompose(_ -> checkObject(
                                id.formatKey(),
                                id,
                                content -> id.decodeSnapshot(content).position()))
                        .thenAccept(finding -> finding.ifPresent(damage::add));
            }
            return progress.thenCompose(_ -> checkIncrements(snapshots.getLast(), damage))
                    .thenApply(_ -> new SnapshotReport(snapshots.size(), damage));
        });
    }

    private CompletableFuture<List<SnapshotId>> listSnapshots() {
        return verifier.retryCall(() -> ObjectListings.listKeys(verifier.store, prefix))
                .thenApply(keys -> MetadataListing.parseKeys(keys).listUsableSnapshots());
    }

    /** Checks the increments that continue {@code oldest}, which include those of the newer snapshot. */
    private CompletableFuture<?> checkIncrements(SnapshotId oldest, List<SnapshotReport.Damage> damage) {
        return verifier.retryCall(() -> ObjectListings.listKeys(verifier.store, incrementPrefix))
                .thenCompose(keys -> {
                    IncrementListing listing = IncrementListing.parseKeys(keys);
                    List<IncrementId> chain = listing.findChain(oldest.generation(), oldest.index());
                    long endIndex =
                            chain.isEmpty() ? oldest.index() : chain.getLast().endIndex();
                    CompletableFuture<?> progress = !listing.hasPublishedEntriesAfter(oldest.generation(), endIndex)
                            ? CompletableFuture.allOf()
                            : confirmDamage(
                                            oldest,
                                            new SnapshotReport.Damage(
                                                    ChainReport.Kind.MISSING,
                                                    incrementPrefix,
                                                    "No metadata increment continues index=" + endIndex))
                                    .thenAccept(finding -> finding.ifPresent(damage::add));
                    for (String key : chain.stream()
                            .flatMap(id -> listing.listKeys(id).stream())
                            .toList()) {
                        progress = progress.thenCompose(_ -> checkObject(
                                        key,
                                        oldest,
                                        content -> MetadataIncrement.decodeObject(content, key)
                                                .id()))
                                .thenAccept(finding -> finding.ifPresent(damage::add));
                    }
                    return progress.thenApply(_ -> true);
                });
    }

    private CompletableFuture<Optional<SnapshotReport.Damage>> checkObject(
            String key, SnapshotId snapshot, ContentDecoder check) {
        return verifier.retryCall(() -> verifier.store
                        .getObject(key)
                        .thenCompose(content -> verifier.coldReads.runLocalTask(
                                HistoryVerifier.CLIENT_KEY, () -> check.decodeContent(content))))
                .thenApply(_ -> Optional.<SnapshotReport.Damage>empty())
                .exceptionallyCompose(error -> {
                    Throwable cause = Futures.unwrapCause(error);
                    ChainReport.Kind kind = cause instanceof CorruptDataException
                            ? ChainReport.Kind.CORRUPT
                            : ChainReport.Kind.UNREADABLE;
                    return confirmDamage(
                            snapshot, new SnapshotReport.Damage(kind, key, String.valueOf(cause.getMessage())));
                });
    }

    /** A failure counts only if newer snapshots have not replaced {@code snapshot} meanwhile. */
    private CompletableFuture<Optional<SnapshotReport.Damage>> confirmDamage(
            SnapshotId snapshot, SnapshotReport.Damage damage) {
        return listSnapshots()
                .thenApply(snapshots -> snapshots.contains(snapshot) ? Optional.of(damage) : Optional.empty());
    }
}
