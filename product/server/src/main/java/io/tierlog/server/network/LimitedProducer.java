package io.tierlog.server.network;

/**
 * A producer whose window of requests is nearly always full, and whose records are old when they arrive.
 *
 * @param clientId without control characters
 * @param windowSize the most requests that it has had in flight
 * @param recordAgeMs the age of the oldest record of a request at its arrival, by its timestamp
 */
public record LimitedProducer(
        String clientId, String host, boolean isLibrdkafka, int windowSize, int largestBatchBytes, long recordAgeMs) {
    /** The window of an idempotent producer. A client with a larger one is limited by its buffers or by the broker. */
    public static final int MAX_WINDOW_SIZE = 5;
}
