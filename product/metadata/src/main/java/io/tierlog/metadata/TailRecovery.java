package io.tierlog.metadata;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.AddedField;
import org.jspecify.annotations.Nullable;

/**
 * A recovery in progress: {@code brokerId}, as the read-only leader, uploads its log up to the start of {@code gap}. The
 * gap is recorded with the last segment.
 *
 * @param unreadableOffset the offset below {@code gap} for which the latest replay found no readable tail object
 * @param skipsUnreadable whether the operator has allowed the gap to start at {@code unreadableOffset}
 */
public record TailRecovery(
        int brokerId,
        OffsetRange gap,
        @AddedField @Nullable Long unreadableOffset,
        @AddedField boolean skipsUnreadable) {
    /** Returns the offsets whose replay has failed, if the recovery waits for the operator because of them. */
    public @Nullable OffsetRange findBlockingRange() {
        return unreadableOffset == null || skipsUnreadable
                ? null
                : new OffsetRange(unreadableOffset, gap.startOffset());
    }
}
