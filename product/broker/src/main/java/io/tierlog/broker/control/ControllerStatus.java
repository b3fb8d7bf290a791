package io.tierlog.broker.control;

import io.tierlog.common.Endpoint;
import io.tierlog.metadata.placement.MoveStatus;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the {@code controllers} setting, as a broker's connection to it shows.
 *
 * @param haltReason set if {@code state} is {@link State#HALTED}
 * @param problem why it is {@link State#WAITING}, or why the active controller cannot use the bucket
 * @param replicaMoves set if {@code state} is {@link State#ACTIVE}
 */
public record ControllerStatus(
        Endpoint address,
        State state,
        @Nullable String haltReason,
        @Nullable String problem,
        @Nullable MoveStatus replicaMoves) {
    public ControllerStatus(Endpoint address, State state, @Nullable String haltReason, @Nullable String problem) {
        this(address, state, haltReason, problem, null);
    }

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
