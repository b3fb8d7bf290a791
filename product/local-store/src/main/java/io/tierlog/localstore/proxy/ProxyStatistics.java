package io.tierlog.localstore.proxy;

import java.util.Map;

/**
 * The traffic through a fault proxy since it started.
 *
 * @param trafficByPath the traffic of each {@code /bucket/key}, for the first 200,000 distinct paths
 * @param faultCounts the number of requests that each fault was injected into
 */
public record ProxyStatistics(
        Traffic total, Map<String, Traffic> trafficByPath, Map<Fault, Long> faultCounts, int heldRequestCount) {
    /** Received requests, failed ones included, and their bodies' bytes. */
    public record Traffic(long requestCount, long putCount, long getCount, long uploadedBytes, long downloadedBytes) {
        static final Traffic NONE = new Traffic(0, 0, 0, 0, 0);

        Traffic addTraffic(Traffic other) {
            return new Traffic(
                    requestCount + other.requestCount,
                    putCount + other.putCount,
                    getCount + other.getCount,
                    uploadedBytes + other.uploadedBytes,
                    downloadedBytes + other.downloadedBytes);
        }
    }

    public long getFaultCount(Fault fault) {
        return faultCounts.getOrDefault(fault, 0L);
    }
}
