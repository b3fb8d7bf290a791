package io.tierlog.metadata;

import io.tierlog.common.format.Feature;
import io.tierlog.common.format.RequiresFeature;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The relation of a topic to the topic of the same name in the source of a {@link Link}.
 *
 * @param sourceTopicId zero if the source has no topic ids
 * @param sourceSettings the settings that were copied last; only their changes are applied, so a local change stays
 * @param stopReasons by partition index: why the copy has ended for good
 * @param promotionOffsets each partition's end offset at the promotion; empty before it
 * @param reversal null before {@link State#REVERSING}
 */
@RequiresFeature(Feature.LINKS)
public record TopicLink(
        String linkName,
        UUID sourceTopicId,
        State state,
        SortedMap<String, String> sourceSettings,
        SortedMap<Integer, String> stopReasons,
        List<Long> promotionOffsets,
        @Nullable Reversal reversal) {

    /** A topic passes through these states in order. */
    public enum State {
        /** Only the link appends. */
        FOLLOWING,
        PROMOTED,
        /** Writable, while the records from after the promotion are copied to the source. */
        REVERSING,
        /** Read-only, while the last records and the group offsets are copied to the source. */
        DRAINING,
        /** Read-only; the source has everything. */
        REVERSED;

        public boolean isFollowedBy(State next) {
            return switch (this) {
                case FOLLOWING -> next == PROMOTED;
                case PROMOTED -> next == REVERSING;
                case REVERSING -> next == DRAINING;
                case DRAINING -> next == REVERSED;
                case REVERSED -> false;
            };
        }
    }

    /**
     * What a broker needs to resume the copy to the source, which it does by counting records.
     *
     * @param producerId the id under which the records are written there
     * @param startOffsets where each partition's count begins. An undelete may lower the log start offset later
     */
    @RequiresFeature(Feature.LINKS)
    public record Reversal(long producerId, List<Long> startOffsets) {}

    public Reversal getReversal() {
        return Objects.requireNonNull(reversal);
    }

    public boolean acceptsWrites() {
        return state == State.PROMOTED || state == State.REVERSING;
    }

    public boolean isReversing() {
        return state == State.REVERSING || state == State.DRAINING;
    }

    /** Returns 0 for a partition that was added after the promotion. */
    public long getPromotionOffset(int partitionIndex) {
        return partitionIndex < promotionOffsets.size() ? promotionOffsets.get(partitionIndex) : 0;
    }

    /** Returns the offset from which the copy to the source needs every record, or {@link Long#MAX_VALUE}. */
    public long findHoldOffset(int partitionIndex) {
        return isReversing() ? getReversal().startOffsets().get(partitionIndex) : Long.MAX_VALUE;
    }

    /** Returns whether every record of the partition below {@code endOffset} was copied from the source. */
    public boolean isImported(int partitionIndex, long endOffset) {
        return state == State.FOLLOWING || endOffset <= getPromotionOffset(partitionIndex);
    }

    public TopicLink withSourceSettings(SortedMap<String, String> settings) {
        return new TopicLink(linkName, sourceTopicId, state, settings, stopReasons, promotionOffsets, reversal);
    }

    public TopicLink withState(State newState, List<Long> offsets, @Nullable Reversal newReversal) {
        return new TopicLink(linkName, sourceTopicId, newState, sourceSettings, stopReasons, offsets, newReversal);
    }

    TopicLink withStopReason(int partitionIndex, String reason) {
        SortedMap<Integer, String> reasons = new TreeMap<>(stopReasons);
        reasons.put(partitionIndex, reason);
        return new TopicLink(linkName, sourceTopicId, state, sourceSettings, reasons, promotionOffsets, reversal);
    }
}
