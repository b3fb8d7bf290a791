package io.tierlog.server.network;

import io.tierlog.common.WindowLimit;
import java.util.Collection;

/**
 * Decides when the Produce responses of one connection are sent. A producer sends nothing while {@link #WINDOW_SIZE} requests
 * await the bucket, and one PUT completes several of them together. Delaying some responses gives it a free slot at
 * regular intervals, also during a slow PUT. It does no I/O, and is owned by the connection's shard. See
 * journal/reply-pacing.md.
 */
final class ResponsePacer {
    /** The limit of requests in flight of an idempotent producer, and the default of most clients. */
    static final int WINDOW_SIZE = 5;

    /** No response is delayed to make the interval between two responses shorter than this. */
    private static final long TARGET_INTERVAL_NANOS = 20_000_000;

    static final long MAX_INTERVAL_NANOS = 50_000_000;

    /** A client that has not used a free slot within this time has nothing to send, and may be waiting in a flush. */
    private static final long IDLE_TIMEOUT_NANOS = 20_000_000;

    /** Limits the effect of a store outage or an idle period on the estimates. */
    private static final long MAX_SAMPLE_NANOS = WINDOW_SIZE * MAX_INTERVAL_NANOS;

    private static final int DURATION_SAMPLE_COUNT = 32;
    private static final int DURATION_DEVIATION_FACTOR = 3;

    /** Each consecutive request with a full batch removes one of this many parts of the delay. */
    private static final int MAX_FULL_REQUEST_COUNT = 4;

    private final BatchLimit batchLimit = new BatchLimit();
    private final RequestGrowth requestGrowth = new RequestGrowth();
    private long meanDurationNanos;
    private long durationDeviationNanos;
    private long lastRequestNanos;
    private long lastResponseNanos;
    private int fullRequestCount;

    /** Bit n is set if the request before the last n came from a backlog: its window was full, and its batches too. */
    private int limitedRequestBits;

    private int requestsSinceFullWindow = WINDOW_SIZE;

    private boolean lastRequestFilledWindow;
    private boolean lastResponseOpenedWindow;
    private boolean hasLargerWindow;

    /** Records the start of a request that allows pacing; {@code inFlightCount} includes it. */
    void recordRequest(BatchSummary batches, int inFlightCount, long nowNanos) {

        batchLimit.addBatch(batches.largestBatchBytes(), batches.largestBatchRecordCount());
        fullRequestCount = batchLimit.isFull(batches.largestBatchBytes(), batches.largestBatchRecordCount())
                ? Math.min(fullRequestCount + 1, MAX_FULL_REQUEST_COUNT)
                : 0;
        long intervalNanos = nowNanos - lastRequestNanos;
        // The size of a request from a backlog does not depend on its interval.
        if (intervalNanos >= 0 && intervalNanos <= MAX_SAMPLE_NANOS && fullRequestCount < MAX_FULL_REQUEST_COUNT) {
            requestGrowth.addRequest(intervalNanos, batches.recordCount(), lastRequestFilledWindow);
        }
        lastRequestNanos = nowNanos;
        lastRequestFilledWindow = inFlightCount == WINDOW_SIZE;
        hasLargerWindow |= inFlightCount > WINDOW_SIZE;
        requestsSinceFullWindow = lastRequestFilledWindow ? 0 : Math.min(requestsSinceFullWindow + 1, WINDOW_SIZE);
        limitedRequestBits = limitedRequestBits << 1
                | (requestsSinceFullWindow < WINDOW_SIZE && fullRequestCount == MAX_FULL_REQUEST_COUNT ? 1 : 0);
    }

    /** Describes the last recorded request. */
    WindowLimit getWindowLimit() {
        return new WindowLimit((limitedRequestBits >> WINDOW_SIZE & 1) != 0, (limitedRequestBits & 1) != 0);
    }

    /** Records the time from the start of a request that allows pacing to its completion. */
    void recordCompletion(long durationNanos) {
        long sampleNanos = Math.min(durationNanos, MAX_SAMPLE_NANOS);
        if (meanDurationNanos == 0) {
            meanDurationNanos = sampleNanos;
            durationDeviationNanos = sampleNanos / 4;
        }
        long errorNanos = sampleNanos - meanDurationNanos;
        meanDurationNanos += errorNanos / DURATION_SAMPLE_COUNT;
        durationDeviationNanos += (Math.abs(errorNanos) - durationDeviationNanos) / DURATION_SAMPLE_COUNT;
    }

    /**
     * Returns 0 if the response to the first of {@code inFlightRequests}, which is complete, must be sent now. Otherwise the caller
     * asks again after the returned nanoseconds, and whenever a request starts or completes.
     */
    long admitResponse(Collection<? extends PacedRequest> inFlightRequests, long nowNanos) {
        long intervalNanos = computeIntervalNanos(inFlightRequests);
        long delayNanos = intervalNanos - (nowNanos - lastResponseNanos);
        if (intervalNanos > 0 && delayNanos > 0) {
            return delayNanos;
        }
        lastResponseNanos = nowNanos;
        lastResponseOpenedWindow = inFlightRequests.size() == WINDOW_SIZE;
        return 0;
    }

    /** Returns the minimum time from the last response to the next, which may be negative. */
    private long computeIntervalNanos(Collection<? extends PacedRequest> inFlightRequests) {
        boolean isWindowFull = inFlightRequests.size() == WINDOW_SIZE;
        if (hasLargerWindow || !(isWindowFull || lastResponseOpenedWindow) || !requestGrowth.isProportional()) {
            return 0;
        }
        int completeCount = 0;
        // The next slot comes from the first incomplete request or, without one, from the successor of the last
        // response.
        long horizonNanos = meanDurationNanos + DURATION_DEVIATION_FACTOR * durationDeviationNanos;
        boolean foundIncomplete = false;
        for (PacedRequest request : inFlightRequests) {
            if (!request.allowsPacing()) {
                return 0;
            }
            if (!foundIncomplete && request.isComplete()) {
                completeCount++;
            } else if (!foundIncomplete) {
                foundIncomplete = true;
                horizonNanos += request.getStartNanos() - lastResponseNanos;
            }
        }
        long intervalNanos =
                Math.min(horizonNanos / (completeCount + 1), horizonNanos - completeCount * TARGET_INTERVAL_NANOS);
        return Math.min(intervalNanos, isWindowFull ? MAX_INTERVAL_NANOS : IDLE_TIMEOUT_NANOS)
                * (MAX_FULL_REQUEST_COUNT - fullRequestCount)
                / MAX_FULL_REQUEST_COUNT;
    }
}
