package io.tierlog.server.network;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the {@link LimitedProducer}s of all shards. Thread-safe. */
final class LimitedProducers {
    private static final long MIN_RECORD_AGE_MS = 500;

    /** Clients give a record up within five minutes, so an older timestamp is the time of its event. */
    private static final long MAX_RECORD_AGE_MS = 300_000;

    private static final int MAX_PRODUCER_COUNT = 100;
    private static final int MAX_CLIENT_ID_LENGTH = 100;

    private final Map<List<String>, LimitedProducer> producersByName = new LinkedHashMap<>();

    /** Adds the producer of {@code connection}, whose window is full, if {@code recordAgeMs} shows a backlog. */
    void addProducer(
            ClientConnection connection, String clientId, int windowSize, int largestBatchBytes, long recordAgeMs) {
        if (recordAgeMs < MIN_RECORD_AGE_MS || recordAgeMs > MAX_RECORD_AGE_MS) {
            return;
        }
        LimitedProducer producer = new LimitedProducer(
                clientId.substring(0, Math.min(clientId.length(), MAX_CLIENT_ID_LENGTH))
                        .replaceAll("\\p{C}", "?"),
                connection.getRemoteAddress().getAddress().getHostAddress(),
                connection.getSession().isLibrdkafka(),
                windowSize,
                largestBatchBytes,
                recordAgeMs);
        synchronized (this) {
            if (producersByName.size() < MAX_PRODUCER_COUNT) {
                producersByName.put(List.of(producer.clientId(), producer.host()), producer);
            }
        }
    }

    /** Returns the producers that were added since the previous call. */
    synchronized List<LimitedProducer> takeProducers() {
        List<LimitedProducer> producers = List.copyOf(producersByName.values());
        producersByName.clear();
        return producers;
    }
}
