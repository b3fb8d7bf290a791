package io.tierlog.broker.control;

import io.tierlog.common.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the {@code controllers} setting, as a broker's connection to it shows.
 *
 * @param haltReason set if {@code state} is {@link State#HALTED}
 */
public record ControllerStatus(
        Endpoint address, State state, @Nullable String haltReason) {
    /** What a controller last reported. */
    public enum State {
        ACTIVE,
        STANDBY,
        HALTED,
        UNREACHABLE
    }
}
