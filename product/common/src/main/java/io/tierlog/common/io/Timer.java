package io.tierlog.common.io;

/** A scheduled task. */
public interface Timer {
    /** Prevents the task from running, if it has not run. Called on the event loop that scheduled it. */
    void cancel();
}
