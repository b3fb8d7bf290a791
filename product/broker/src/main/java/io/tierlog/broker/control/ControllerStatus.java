package io.tierlog.broker.control;

import io.tierlog.common.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the {@code controllers} setting, as a broker's connection to it shows.
 *
 * @param haltReason set if {@code state} is {@link State#HALTED}
 * @param problem why it is {@link State#WAITING}, or why the active controller cannot use the bucket
 */
public record ControllerStatus(
        Endpoint address,
        State state,
        @Nullable String haltReason,
        @Nullable String problem) {
    /** What a controller last reported. */
    public enum State {
        ACTIVE,
        STANDBY,
        /** Running, but in no quorum, for example at the vote gate. */
        WAITING,
        HALTED,
        UNREACHABLE
    }
}
