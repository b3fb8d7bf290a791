package io.tierlog.server.network;

import org.jspecify.annotations.Nullable;

/** One request in flight and its response. Used on the shard of its connection. */
public abstract class Exchange {
    private final ClientConnection connection;
    private boolean complete;
    int chargedBytes;
    int frameBytes;

    /** See {@link ClientConnection#createAppliedListener}. */
    boolean isApplied;

    /** The memory of a frame that took several reads, which is released with the response. */
    FrameBudget.@Nullable Reservation reservation;

    /** The part of {@link #chargedBytes} that {@link #reservation} covers. */
    int reservedBytes;

    /** Ends the request's use of the window of {@link RequestPacer}. */
    @Nullable
    Runnable pacingRelease;

    /** When the request started, or 0 if its latency is not measured. */
    long sampledStartNanos;

    protected Exchange(ClientConnection connection) {
        this.connection = connection;
    }

    /** Starts the work, which ends with one call of {@link #markComplete}, possibly within this call. Must not throw. */
    protected abstract void start();

    /** Returns whether a following Produce request may start before this one is answered. */
    protected boolean allowsPipelining() {
        return false;
    }

    /** Writes the response, if there is one, and releases all buffers. Called once, on a closed connection too. */
    protected abstract void writeResponse(ResponseWriter writer);

    protected final ClientConnection getConnection() {
        return connection;
    }

    /** Starts the requests that have waited for {@link #allowsPipelining}, which has become true after {@link #start}. */
    protected final void resumePipelining() {
        connection.scheduleFlush();
    }

    /** Closes the connection, because its request is malformed or exceeds a limit. */
    protected final void closeConnection(RuntimeException cause) {
        connection.reportInvalidRequest(cause);
        connection.close();
    }

    protected final void markComplete() {
        complete = true;
        connection.scheduleFlush();
    }

    final boolean isComplete() {
        return complete;
    }
}
