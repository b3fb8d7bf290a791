package io.tierlog.tiering.tail;

import io.tierlog.common.Histogram;
import io.tierlog.common.Metrics;
import io.tierlog.common.ProduceStage;
import java.util.concurrent.atomic.LongAdder;

/** The measurements of one broker's tail stream. The durations have at most one sample for each key. */
record TailMetrics(
        LongAdder objectCount,
        LongAdder objectBytes,
        LongAdder hedgeCount,
        LongAdder repeatedBytes,
        Histogram slotWait,
        Histogram collection,
        Histogram putWait,
        Histogram put) {
    static TailMetrics createMetrics(Metrics metrics) {
        return new TailMetrics(
                metrics.createCounter("tail_objects_total", "Tail objects written."),
                metrics.createCounter("tail_object_bytes_total", "Bytes of the tail objects written."),
                metrics.createCounter(
                        "tail_hedges_total", "PUTs of a tail object that were sent while an earlier one was running."),
                metrics.createCounter(
                        "tail_repeated_bytes_total",
                        "Bytes that were sent again, in a hedge or in a later tail object."),
                metrics.createHistogram(
                        "tail_slot_wait_seconds",
                        "Time from the first request for a tail object until its collection may start."),
                metrics.createHistogram(
                        "tail_collection_seconds", "Time to copy and compress the batches of a requested tail object."),
                ProduceStage.PUT_WAIT.createHistogram(metrics),
                ProduceStage.PUT.createHistogram(metrics));
    }
}
