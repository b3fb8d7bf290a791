package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import java.time.Duration;
import java.time.Instant;

/** A crash that the history lacks, because the recorder did not inject it. The times are those of the recording machine. */
public record ReportedCrash(int brokerId, Instant startTime, Instant endTime) {
    /** Parses {@code BROKER_ID,START_TIME,END_TIME}. */
    public static ReportedCrash parseCrash(String text) {
        String[] fields = text.split(",", -1);
        if (fields.length != 3) {
            throw new IllegalArgumentException("Expected BROKER_ID,START_TIME,END_TIME");
        }
        return new ReportedCrash(Integer.parseInt(fields[0]), Instant.parse(fields[1]), Instant.parse(fields[2]));
    }

    Event.BrokerCrash createEvent(Instant historyStartTime) {
        return new Event.BrokerCrash(
                brokerId,
                Duration.between(historyStartTime, startTime).toNanos(),
                Duration.between(historyStartTime, endTime).toNanos());
    }
}
