package io.tierlog.tiering.verify;

import java.util.List;

/** The check of consecutive tail objects. */
public record TailReport(List<Damage> damage) {
    /** One tail object that a recovery might need, and could not replay. */
    public record Damage(ChainReport.Kind kind, String key, String message) {}
}
