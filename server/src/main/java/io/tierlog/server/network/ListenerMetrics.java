package io.tierlog.server.network;

import io.tierlog.common.Metrics;
import java.util.concurrent.atomic.LongAdder;

/** The counters of the client listener. Thread-safe. */
record ListenerMetrics(
        LongAdder requests,
        LongAdder receivedBytes,
        LongAdder sentBytes,
        LongAdder rejectedConnections,
        LongAdder invalidRequests,
        LongAdder evictedConnections,
        LongAdder migratedConnections) {

    static ListenerMetrics register(Metrics metrics) {
        return new ListenerMetrics(
                metrics.createCounter("client_requests_total", "Requests received from clients"),
                metrics.createCounter("client_received_bytes_total", "Request bytes received from clients"),
                metrics.createCounter("client_sent_bytes_total", "Response bytes sent to clients"),
                metrics.createCounter(
                        "client_connections_rejected_total", "Connections closed at the connection limit"),
                metrics.createCounter(
                        "client_invalid_requests_total", "Connections closed because of a malformed request"),
                metrics.createCounter("client_connections_evicted_total", "Stalled connections closed to free memory"),
                metrics.createCounter(
                        "client_connections_migrated_total", "Connections moved to the shard that they write to"));
    }
}
