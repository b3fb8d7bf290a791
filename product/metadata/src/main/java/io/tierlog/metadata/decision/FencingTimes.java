package io.tierlog.metadata.decision;

import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import java.util.HashMap;
import java.util.Map;

/**
 * Since when each broker is fenced, in cluster time. Every controller follows its images with one, so a change of the active controller
 * delays no replacement. Owned by the controller's loop.
 */
public final class FencingTimes {
    private Map<Integer, BrokerRegistration> brokers = Map.of();
    private Map<Integer, Long> startTimesMs = Map.of();

    /** {@code image} follows the previous one by one entry. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    public void followImage(MetadataImage image) {
        if (image.brokers() == brokers) {
            return;
        }
        brokers = image.brokers();
        Map<Integer, Long> previousTimesMs = startTimesMs;
        startTimesMs = new HashMap<>();
        for (BrokerRegistration broker : brokers.values()) {
            if (broker.status() == BrokerRegistration.Status.FENCED) {
                startTimesMs.put(
                        broker.brokerId(), previousTimesMs.getOrDefault(broker.brokerId(), image.clusterTimeMs()));
            }
        }
    }

    /** Starts again from a snapshot, before which any broker may have been active. */
    public void resetImage(MetadataImage image) {
        brokers = Map.of();
        startTimesMs = Map.of();
        followImage(image);
    }

    /** Returns {@code nowMs} for a broker that is not fenced. */
    long getStartTimeMs(int brokerId, long nowMs) {
        return startTimesMs.getOrDefault(brokerId, nowMs);
    }
}
