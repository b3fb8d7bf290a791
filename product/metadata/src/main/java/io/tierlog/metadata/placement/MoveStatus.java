package io.tierlog.metadata.placement;

/**
 * What the active controller reports about replica moves.
 *
 * @param runningCount the reassignments in progress, those of operators included
 * @param plannedCount the moves that the controller has planned and not yet started
 * @param activity what it does or waits for; empty if nothing is due
 */
public record MoveStatus(int runningCount, int plannedCount, String activity) {
    public static final MoveStatus IDLE = new MoveStatus(0, 0, "");
}
