package io.tierlog.broker.control;

import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Disk;
import io.tierlog.metadata.AssignmentChanges;
import io.tierlog.metadata.AssignmentSnapshot;
import io.tierlog.metadata.codec.MetadataCodec;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two files of an {@link AssignmentSnapshot}: a base, and the changes since. The base is written again only after the changes
 * have had as many entries, so a write does not grow with the partitions that stay the same. Blocking, and not thread-safe.
 */
final class AssignmentStore {
    private static final Logger LOG = LoggerFactory.getLogger(AssignmentStore.class);
    private static final BlobFormat BASE_FORMAT = new BlobFormat("Assignments", 0x544C4153, 1);
    private static final BlobFormat CHANGES_FORMAT = new BlobFormat("Assignment changes", 0x544C4143, 1);

    private final Disk disk;
    private final Path basePath;
    private final Path changesPath;

    /** Null unless this process has written it, and the outcome is known. */
    private @Nullable AssignmentSnapshot base;

    private long changedEntryCount;
    private boolean hasDamage;

    AssignmentStore(Disk disk, Path dataDirectory) {
        this.disk = disk;
        this.basePath = dataDirectory.resolve("assignments");
        this.changesPath = dataDirectory.resolve("assignment-changes");
    }

    /** Returns nothing without a base, or if either file is damaged. */
    Optional<AssignmentSnapshot> readSnapshot() throws IOException {
        try {
            Optional<AssignmentChanges> changes = readFile(changesPath, CHANGES_FORMAT, AssignmentChanges.class);
            return readFile(basePath, BASE_FORMAT, AssignmentSnapshot.class)
                    .map(stored ->
                            changes.map(later -> later.applyChanges(stored)).orElse(stored));
        } catch (CorruptDataException e) {
            LOG.warn("{}; the broker continues without its stored assignments", e.getMessage());
            hasDamage = true;
            return Optional.empty();
        }
    }

    void writeSnapshot(AssignmentSnapshot snapshot, int featureLevel) throws IOException {
        if (base != null) {
            AssignmentChanges changes = AssignmentChanges.computeChanges(base, snapshot);
            changedEntryCount += changes.countEntries();
            if (changedEntryCount < snapshot.countEntries()) {
                disk.replaceFile(changesPath, CHANGES_FORMAT.encode(MetadataCodec.encodeValue(changes, featureLevel)));
                return;
            }
        }
        base = null;
        disk.replaceFile(basePath, BASE_FORMAT.encode(MetadataCodec.encodeValue(snapshot, featureLevel)));
        if (hasDamage) {
            // The earlier changes no longer apply, but the next start would reject them again.
            disk.replaceFile(
                    changesPath,
                    CHANGES_FORMAT.encode(MetadataCodec.encodeValue(
                            AssignmentChanges.computeChanges(snapshot, snapshot), featureLevel)));
            hasDamage = false;
        }
        base = snapshot;
        changedEntryCount = 0;
    }

    private <T> Optional<T> readFile(Path path, BlobFormat format, Class<T> type) throws IOException {
        try {
            return Optional.of(MetadataCodec.decodeValue(
                    format.decode(disk.readFile(path), path).payload(), type));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }
}
