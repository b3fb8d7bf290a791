package io.tierlog.metadata.decision;

import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.placement.BrokerState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Derives each broker's {@link BrokerState}. Serves one leadership, and is owned by the thread that decides. */
final class BrokerSurvey {
    private final FencingTimes fencingTimes;
    private final @Nullable Duration replaceDelay;
    private Map<Integer, BrokerState> states = Map.of();
    private List<Integer> missingIds = List.of();
    private boolean hasWideFailure;

    /** The brokers of a rack return one after the other, so the delay of the last ones starts here. */
    private long lastWideFailureMs = Long.MIN_VALUE;

    BrokerSurvey(FencingTimes fencingTimes, @Nullable Duration replaceDelay) {
        this.fencingTimes = fencingTimes;
        this.replaceDelay = replaceDelay;
    }

    void surveyBrokers(MetadataImage image, PartitionIndex index) {
        missingIds = image.brokers().keySet().stream()
                .filter(brokerId -> !image.isBrokerActive(brokerId) && index.getReplicaCount(brokerId) > 0)
                .toList();
        hasWideFailure = isWideFailure(image, index);
        lastWideFailureMs = hasWideFailure ? image.clusterTimeMs() : lastWideFailureMs;
        states = new TreeMap<>();
        for (BrokerRegistration broker : image.brokers().values()) {
            states.put(broker.brokerId(), classifyBroker(broker, image.clusterTimeMs()));
        }
    }

    /** The returned map never changes. */
    Map<Integer, BrokerState> getStates() {
        return states;
    }

    BrokerState getState(int brokerId) {
        return Objects.requireNonNull(states.get(brokerId));
    }

    /** Returns the brokers that have replicas and are not active. */
    List<Integer> listMissingBrokers() {
        return missingIds;
    }

    List<Integer> listMissingBrokers(BrokerState state) {
        return missingIds.stream()
                .filter(brokerId -> getState(brokerId) == state)
                .toList();
    }

    /** Returns whether so many brokers are missing that they probably share a cause, and that their replicas would overload the others. */
    boolean hasWideFailure() {
        return hasWideFailure;
    }

    private BrokerState classifyBroker(BrokerRegistration broker, long nowMs) {
        long fencedMs = nowMs - Math.max(lastWideFailureMs, fencingTimes.getStartTimeMs(broker.brokerId(), nowMs));
        if (broker.status() == BrokerRegistration.Status.FENCED
                && replaceDelay != null
                && fencedMs >= replaceDelay.toMillis()) {
            return BrokerState.LOST;
        } else if (broker.drained()) {
            return BrokerState.DRAINED;
        } else if (broker.status() != BrokerRegistration.Status.ACTIVE) {
            return BrokerState.DOWN;
        }
        return broker.isDemoted() ? BrokerState.DEMOTED : BrokerState.AVAILABLE;
    }

    /** Drained brokers, and stopped ones without replicas, are no longer part of the cluster. */
    private static boolean isWideFailure(MetadataImage image, PartitionIndex index) {
        Map<String, Integer> memberCounts = new HashMap<>();
        Map<String, Integer> missingCounts = new HashMap<>();
        int memberCount = 0;
        int missingCount = 0;
        for (BrokerRegistration broker : image.listAssignableBrokers()) {
            boolean isActive = image.isBrokerActive(broker.brokerId());
            String rack = Objects.requireNonNullElse(broker.rack(), "");
            if (isActive || index.getReplicaCount(broker.brokerId()) > 0) {
                memberCounts.merge(rack, 1, Integer::sum);
                memberCount++;
                missingCounts.merge(rack, isActive ? 0 : 1, Integer::sum);
                missingCount += isActive ? 0 : 1;
            }
        }
        return (missingCount > 2 && 3 * missingCount > memberCount)
                || missingCounts.entrySet().stream()
                        .anyMatch(rack -> rack.getValue() > 1
                                && 2 * rack.getValue() > memberCounts.getOrDefault(rack.getKey(), 0));
    }
}
