package io.tierlog.localstore.proxy;

import io.tierlog.localstore.proxy.ProxyStatistics.Traffic;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Accumulates {@link ProxyStatistics}. Thread-safe. */
final class TrafficCounter {
    private static final int MAX_PATH_COUNT = 200_000;

    private final Map<String, Traffic> trafficByPath = new HashMap<>();
    private final Map<Fault, Long> faultCounts = new EnumMap<>(Fault.class);
    private Traffic total = Traffic.NONE;

    void countRequest(String path, String method) {
        addTraffic(path, new Traffic(1, method.equals("PUT") ? 1 : 0, method.equals("GET") ? 1 : 0, 0, 0));
    }

    void countBytes(String path, long uploadedBytes, long downloadedBytes) {
        addTraffic(path, new Traffic(0, 0, 0, uploadedBytes, downloadedBytes));
    }

    synchronized void countFault(Fault fault) {
        faultCounts.merge(fault, 1L, Long::sum);
    }

    synchronized ProxyStatistics getStatistics(int heldRequestCount) {
        return new ProxyStatistics(total, new TreeMap<>(trafficByPath), new EnumMap<>(faultCounts), heldRequestCount);
    }

    private synchronized void addTraffic(String path, Traffic traffic) {
        total = total.addTraffic(traffic);
        if (trafficByPath.size() < MAX_PATH_COUNT || trafficByPath.containsKey(path)) {
            trafficByPath.merge(path, traffic, Traffic::addTraffic);
        }
    }
}
