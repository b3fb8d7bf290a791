package io.tierlog.server.network;

import io.tierlog.common.WindowLimit;
import org.jspecify.annotations.Nullable;

/** One request in flight and its response. Used on the shard of its connection. */
public abstract class Exchange implements PacedRequest {
    private final ClientConnection connection;
    private boolean complete;
    private boolean paceable;
    RequestKind kind = RequestKind.EXCLUSIVE;
    int chargedBytes;
    int frameBytes;

    /** See {@link ClientConnection#createOrderListener}. */
    boolean isOrdered;

    /** Set only by {@link #enablePacing}. */
    long startNanos;

    /** The memory of a frame that took several reads, which is released with the response. */
    FrameBudget.@Nullable Reservation reservation;

    /** The part of {@link #chargedBytes} that {@link #reservation} covers. */
    int reservedBytes;

    /** Ends the request's use of the window of {@link RequestPacer}. */
    @Nullable
    Runnable pacingRelease;

    /** When the request started, or 0 if its latency is not measured. */
    long sampledStartNanos;

    long sampledCompletionNanos;

    protected Exchange(ClientConnection connection) {
        this.connection = connection;
    }

    /** Starts the work, which ends with one call of {@link #markComplete}, possibly within this call. Must not throw. */
    protected abstract void start();

    /** Returns whether this request takes effect before any that starts now, although it is not complete. */
    protected boolean allowsPipelining() {
        return isOrdered;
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

    /** Lets {@link ResponsePacer} delay the response. Called within {@link #start}, for a write that waits for the bucket. */
    protected final WindowLimit enablePacing(BatchSummary batches) {
        paceable = true;
        return connection.startPacing(this, batches);
    }

    /** Ends the delay of this response and of those before it, at the latest when this request completes. */
    protected final void disablePacing() {
        paceable = false;
    }

    protected final void markComplete() {
        complete = true;
        connection.recordCompletion(this);
    }

    @Override
    public final boolean isComplete() {
        return complete;
    }

    @Override
    public final boolean allowsPacing() {
        return paceable;
    }

    @Override
    public final long getStartNanos() {
        return startNanos;
    }
}
