package io.tierlog.server.network;

import io.tierlog.common.Histogram;
import io.tierlog.common.Metrics;
import io.tierlog.common.ProduceStage;
import java.net.SocketAddress;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.protocol.ApiKeys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The counters of the client listener. Thread-safe. */
record ListenerMetrics(
        LongAdder produceRequests,
        LongAdder fetchRequests,
        LongAdder otherRequests,
        Histogram produceDuration,
        Histogram pacingDuration,
        LongAdder receivedBytes,
        LongAdder sentBytes,
        LongAdder rejectedConnections,
        LongAdder invalidRequests,
        LongAdder evictedConnections,
        LongAdder migratedConnections,
        LimitedProducers limitedProducers,
        AtomicLong nextLogNanos) {
    static final String REQUEST_BYTES_NAME = "client_request_bytes";
    static final String REQUEST_BYTES_HELP = "Incomplete frames and Produce requests in flight";

    private static final Logger LOG = LoggerFactory.getLogger(ListenerMetrics.class);

    /** Bounds the log volume that clients can cause. */
    private static final long LOG_INTERVAL_NANOS = 500_000_000;

    /** Reading the clock twice for every request would show in the cost of small requests. */
    private static final int SAMPLING_INTERVAL = 64;

    /** Counts a request that is about to start, and may select it for the latency histogram. */
    void recordRequest(Exchange exchange, short apiKey) {
        if (apiKey != ApiKeys.PRODUCE.id) {
            (apiKey == ApiKeys.FETCH.id ? fetchRequests : otherRequests).increment();
            return;
        }
        produceRequests.increment();
        if (ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) == 0) {
            exchange.sampledStartNanos = System.nanoTime();
        }
    }

    void recordCompletion(Exchange exchange) {
        if (exchange.sampledStartNanos != 0) {
            exchange.sampledCompletionNanos = System.nanoTime();
        }
    }

    void recordResponse(Exchange exchange) {
        if (exchange.sampledStartNanos != 0) {
            long nowNanos = System.nanoTime();
            produceDuration.recordDuration(nowNanos - exchange.sampledStartNanos);
            pacingDuration.recordDuration(nowNanos - exchange.sampledCompletionNanos);
        }
    }

    void reportInvalidRequest(SocketAddress client, RuntimeException cause) {
        invalidRequests.increment();
        long nowNanos = System.nanoTime();
        long dueNanos = nextLogNanos.get();
        if (nowNanos - dueNanos >= 0 && nextLogNanos.compareAndSet(dueNanos, nowNanos + LOG_INTERVAL_NANOS)) {
            LOG.warn("Closing the connection of client={} after an invalid request: {}", client, cause.toString());
        }
    }

    private static LongAdder createRequestCounter(Metrics metrics, String api) {
        return metrics.createCounter("client_requests_total{api=\"" + api + "\"}", "Requests received from clients");
    }

    static ListenerMetrics register(Metrics metrics) {
        return new ListenerMetrics(
                createRequestCounter(metrics, "produce"),
                createRequestCounter(metrics, "fetch"),
                createRequestCounter(metrics, "other"),
                metrics.createHistogram(
                        "client_produce_seconds",
                        "Time from the start of a Produce request to its response, for one request in "
                                + SAMPLING_INTERVAL),
                ProduceStage.PACING.createHistogram(metrics),
                metrics.createCounter("client_received_bytes_total", "Request bytes received from clients"),
                metrics.createCounter("client_sent_bytes_total", "Response bytes sent to clients"),
                metrics.createCounter(
                        "client_connections_rejected_total", "Connections closed at the connection limit"),
                metrics.createCounter(
                        "client_invalid_requests_total", "Connections closed because of a malformed request"),
                metrics.createCounter("client_connections_evicted_total", "Stalled connections closed to free memory"),
                metrics.createCounter(
                        "client_connections_migrated_total", "Connections moved to the shard that they write to"),
                new LimitedProducers(),
                new AtomicLong(System.nanoTime()));
    }
}
