package io.tierlog.server.network;

/**
 * A lower bound on the monotonic time at which the socket of one connection received the requests that have not started. Input
 * waits there while the event loop is paused, and while reading is turned off. Owned by the connection's shard.
 */
final class InputArrival {
    private long arrivalNanos;
    private boolean isDrained = true;
    private long resumeNanos;

    InputArrival(long acceptNanos) {
        this.arrivalNanos = acceptNanos;
    }

    /**
     * Records a read that starts a frame while no earlier input waits.
     *
     * @param pollNanos see {@link RequestProcessor#getPollNanos}
     */
    void recordFirstRead(long pollNanos) {
        if (isDrained || pollNanos - resumeNanos > 0) {
            arrivalNanos = pollNanos;
        }
    }

    /** Records that the socket has been read, and that every request has started. */
    void recordDrain() {
        isDrained = true;
    }

    void recordResumedReading(long nowNanos) {
        isDrained = false;
        resumeNanos = nowNanos;
    }

    long getArrivalNanos() {
        return arrivalNanos;
    }
}
