package io.tierlog.storage.batch;

import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Clock;
import org.apache.kafka.common.protocol.Errors;

/** The record timestamps that a topic accepts at one moment. Both limits are inclusive. */
public record TimestampRange(long minTimestamp, long maxTimestamp) {
    public static final TimestampRange UNLIMITED = new TimestampRange(Long.MIN_VALUE, Long.MAX_VALUE);

    /** Returns the range around the current time. Without limits, which is the default, it does not read {@code clock}. */
    public static TimestampRange createRange(Clock clock, long beforeMaxMs, long afterMaxMs) {
        if (beforeMaxMs == Long.MAX_VALUE && afterMaxMs == Long.MAX_VALUE) {
            return UNLIMITED;
        }
        long nowMs = clock.getWallClockMillis();
        return new TimestampRange(nowMs - beforeMaxMs, nowMs + Math.min(afterMaxMs, Long.MAX_VALUE - nowMs));
    }

    void checkTimestamp(long timestamp) {
        if ((timestamp < minTimestamp || timestamp > maxTimestamp) && timestamp != RecordBatches.NO_TIMESTAMP) {
            throw new RequestException(
                    Errors.INVALID_TIMESTAMP,
                    "A record has timestamp=%d, but message.timestamp.%s.max.ms allows only [%d, %d]"
                            .formatted(
                                    timestamp,
                                    timestamp < minTimestamp ? "before" : "after",
                                    minTimestamp,
                                    maxTimestamp));
        }
    }
}
