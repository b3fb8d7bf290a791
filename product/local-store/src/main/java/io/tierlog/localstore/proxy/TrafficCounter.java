package io.tierlog.localstore.proxy;

import io.tierlog.common.Histogram;
import io.tierlog.common.Metrics;
import io.tierlog.localstore.proxy.ProxyStatistics.Traffic;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Accumulates {@link ProxyStatistics}. Thread-safe. */
final class TrafficCounter {
    private static final int MAX_PATH_COUNT = 200_000;

    private final Map<String, Traffic> trafficByPath = new HashMap<>();
    private final Map<String, Traffic> trafficByPrefix = new HashMap<>();
    private final Map<Fault, Long> faultCounts = new EnumMap<>(Fault.class);
    private final Histogram putDurations = new Metrics().createHistogram("put_seconds", "Forwarding of a PUT");
    private Traffic total = Traffic.NONE;

    void countRequest(String path, String method) {
        addTraffic(path, new Traffic(1, method.equals("PUT") ? 1 : 0, method.equals("GET") ? 1 : 0, 0, 0));
    }

    void countBytes(String path, long uploadedBytes, long downloadedBytes) {
        addTraffic(path, new Traffic(0, 0, 0, uploadedBytes, downloadedBytes));
    }

    /** Returns the times from the end of a PUT's injected latency until the back end's response. */
    Histogram getPutDurations() {
        return putDurations;
    }

    synchronized void countFault(Fault fault) {
        faultCounts.merge(fault, 1L, Long::sum);
    }

    synchronized Traffic getTotalTraffic() {
        return total;
    }

    synchronized ProxyStatistics getStatistics(int heldRequestCount) {
        return new ProxyStatistics(total, new TreeMap<>(trafficByPath), new EnumMap<>(faultCounts), heldRequestCount);
    }

    /** Returns the traffic of the keys that start with {@code prefix} and a slash. {@code prefix} has no slash. */
    synchronized Traffic getPrefixTraffic(String prefix) {
        return trafficByPrefix.getOrDefault(prefix, Traffic.NONE);
    }

    private synchronized void addTraffic(String path, Traffic traffic) {
        total = total.addTraffic(traffic);
        mergeTraffic(trafficByPath, path, traffic);
        String[] components = path.split("/", 4);
        if (components.length == 4) {
            mergeTraffic(trafficByPrefix, components[2], traffic);
        }
    }

    private static void mergeTraffic(Map<String, Traffic> trafficByName, String name, Traffic traffic) {
        if (trafficByName.size() < MAX_PATH_COUNT || trafficByName.containsKey(name)) {
            trafficByName.merge(name, traffic, Traffic::addTraffic);
        }
    }
}
