package io.tierlog.tiering.verify;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Futures;
import io.tierlog.objectstore.ObjectStoreException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one step through a partition's remote history.
 *
 * @param nextOffset where the next step starts; the history is verified when it reaches {@code limitOffset}
 * @param gaps the offsets that {@code partition recover} skipped, which are not damage
 * @param sizeBytes the size, as produced, of the batches in the {@code segmentCount} segments that were read
 */
public record ChainReport(
        long nextOffset,
        long limitOffset,
        List<OffsetRange> gaps,
        int segmentCount,
        long sizeBytes,
        List<Damage> damage) {
    /** Offsets that cannot be read from the store; {@code key} is null for a fault of the chain itself. */
    public record Damage(
            Kind kind,
            long startOffset,
            long endOffset,
            @Nullable String key,
            String message) {}

    /** What is wrong. */
    public enum Kind {
        /** The entries have a hole or an overlap. */
        BROKEN_CHAIN,
        MISSING,
        CORRUPT,
        /** The store kept failing, or a newer release wrote the object, so its state is unknown. */
        UNREADABLE;

        static Kind classifyFailure(Throwable error) {
            return switch (Futures.unwrapCause(error)) {
                case CorruptDataException _ -> CORRUPT;
                case ObjectStoreException failure
                when failure.getReason() == ObjectStoreException.Reason.NOT_FOUND -> MISSING;
                default -> UNREADABLE;
            };
        }
    }
}
