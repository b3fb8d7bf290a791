package io.tierlog.tiering.verify;

import java.util.List;

/** The check of the metadata snapshots that a restore would use. */
public record SnapshotReport(int snapshotCount, List<Damage> damage) {
    /** One snapshot that cannot be used; {@code key} is the prefix of the snapshots if there is none. */
    public record Damage(ChainReport.Kind kind, String key, String message) {}
}
