package io.tierlog.controller;

import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.DemotionCause;
import io.tierlog.metadata.wire.BrokerDelays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares each broker's delays with those of its peers, twice a second, and decides which brokers are demoted. Only the
 * demotions are stored, so a new active controller observes the brokers anew. See {@code journal/demotion.md}.
 */
final class DemotionPolicy {
    /** An outlier's delay is at least this multiple of its peers'. */
    private static final int OUTLIER_RATIO = 4;

    /** The ratio for round trips, which differ more between healthy brokers whose links are saturated. */
    private static final int NETWORK_OUTLIER_RATIO = 8;

    /** A peer counts with its highest delay of this many ticks, so that a disturbance of all brokers has no outlier. */
    private static final int PEER_TICKS = 10;

    /** A broker is demoted if it was an outlier in this many consecutive ticks, or in half of {@link #LONG_WINDOW_TICKS}. */
    private static final int CONSECUTIVE_TICKS = 5;

    private static final int LONG_WINDOW_TICKS = 60;

    /** A demoted broker returns after this many normal ticks. The number doubles with each recent demotion. */
    private static final int RETURN_TICKS = 60;

    private static final int MAX_DOUBLINGS = 6;

    /** Each tick in which a demoted broker is still slow cancels this many normal ones. */
    private static final int OUTLIER_PENALTY_TICKS = 8;

    /** One earlier demotion is forgotten after each half hour without another. */
    private static final int FORGET_TICKS = 3_600;

    /** Up to this traffic, a broker's own load is not considered as the cause of its delay. */
    private static final double HARMLESS_BYTES_PER_SECOND = 50e6;

    /** Above it, a normal peer must carry this share of the outlier's traffic. Otherwise the delay would move with the load. */
    private static final double COMPARABLE_TRAFFIC_RATIO = 0.7;

    /** A broker's new state; {@code cause} is null if its demotion ends. */
    record Change(BrokerRegistration broker, @Nullable DemotionCause cause, BrokerDelays delays) {}

    private static final class History {
        final ArrayDeque<BrokerDelays> recentDelays = new ArrayDeque<>();

        /** Bit n is set if the broker was an outlier n ticks ago. */
        long outlierBits;

        int normalTicks;
        int demotionCount;
    }

    private record Observation(BrokerRegistration broker, BrokerDelays delays, double traffic, History history) {}

    private Map<UUID, History> historiesByStartId = Map.of();

    /**
     * Advances by one tick, and returns the changes, which the caller must apply.
     *
     * @param getDelays returns the last report of a broker id, or null without a recent heartbeat
     * @param getTraffic returns the bytes per second that a broker id receives and replicates
     */
    List<Change> decideChanges(
            Collection<BrokerRegistration> brokers,
            IntFunction<@Nullable BrokerDelays> getDelays,
            IntToDoubleFunction getTraffic) {
        List<Observation> observations = observeBrokers(brokers, getDelays, getTraffic);
        List<BrokerRegistration> demotedBrokers = new ArrayList<>(
                brokers.stream().filter(BrokerRegistration::isDemoted).toList());
        List<Change> changes = new ArrayList<>();
        for (Observation observation : observations) {
            BrokerRegistration broker = observation.broker();
            DemotionCause cause = findCause(observation, selectPeers(broker, observations));
            History history = observation.history();
            if (broker.isDemoted()) {
                if (countTowardsReturn(history, cause != null)) {
                    changes.add(new Change(broker, null, observation.delays()));
                }
            } else if (countTowardsDemotion(history, cause != null)
                    && demotedBrokers.stream().allMatch(other -> isSameRack(broker, other))
                    && 2 * (demotedBrokers.size() + 1) < observations.size()) {
                history.normalTicks = 0;
                demotedBrokers.add(broker);
                changes.add(new Change(broker, cause, observation.delays()));
            }
        }
        return changes;
    }

    private List<Observation> observeBrokers(
            Collection<BrokerRegistration> brokers,
            IntFunction<@Nullable BrokerDelays> getDelays,
            IntToDoubleFunction getTraffic) {
        Map<UUID, History> histories = new LinkedHashMap<>();
        List<Observation> observations = new ArrayList<>();
        for (BrokerRegistration broker : brokers) {
            History history = historiesByStartId.getOrDefault(broker.startId(), new History());
            histories.put(broker.startId(), history);
            BrokerDelays delays = getDelays.apply(broker.brokerId());
            if (delays != null && broker.status() == BrokerRegistration.Status.ACTIVE) {
                history.recentDelays.add(delays);
                if (history.recentDelays.size() > PEER_TICKS) {
                    history.recentDelays.remove();
                }
                double traffic = getTraffic.applyAsDouble(broker.brokerId()) + 1e6 * delays.sentMegabytesPerSecond();
                observations.add(new Observation(broker, delays, traffic, history));
            }
        }
        historiesByStartId = histories;
        // Of two outliers in different racks, the more persistent one is demoted.
        observations.sort(Comparator.comparingInt(observation -> -Long.bitCount(observation.history().outlierBits)));
        return observations;
    }

    /** Returns the brokers of other racks, since a rack can be slow as a whole, or else all other brokers. */
    private static List<Observation> selectPeers(BrokerRegistration broker, List<Observation> observations) {
        List<Observation> others = observations.stream()
                .filter(other -> other.broker().brokerId() != broker.brokerId())
                .toList();
        List<Observation> otherRacks = others.stream()
                .filter(other -> !isSameRack(broker, other.broker()))
                .toList();
        return otherRacks.isEmpty() ? others : otherRacks;
    }

    /** Returns the measurement in which {@code subject} is an outlier now, or null. The limits of a demoted broker are halved. */
    private static @Nullable DemotionCause findCause(Observation subject, List<Observation> peers) {
        boolean demoted = subject.broker().isDemoted();
        for (DemotionCause cause : DemotionCause.values()) {
            long delayMs = (demoted ? 2L : 1L) * subject.delays().getDelayMs(cause);
            if (delayMs < getThresholdMs(cause)) {
                continue;
            }
            long ratio = cause == DemotionCause.SLOW_NETWORK ? NETWORK_OUTLIER_RATIO : OUTLIER_RATIO;
            List<Observation> fasterPeers = peers.stream()
                    .filter(peer -> peer.history().recentDelays.stream()
                            .allMatch(delays -> ratio * delays.getDelayMs(cause) <= delayMs))
                    .toList();
            if (2 * fasterPeers.size() > peers.size()
                    && (demoted
                            || subject.traffic() <= HARMLESS_BYTES_PER_SECOND
                            || fasterPeers.stream()
                                    .anyMatch(
                                            peer -> peer.traffic() >= COMPARABLE_TRAFFIC_RATIO * subject.traffic()))) {
                return cause;
            }
        }
        return null;
    }

    /** Below these delays, a broker leaves room for a p99 of 50 ms. */
    private static int getThresholdMs(DemotionCause cause) {
        return switch (cause) {
            case SLOW_DISK, SLOW_NETWORK -> 20;
            case PAUSES -> 80;
        };
    }

    /** Records a tick of a broker that is not demoted, and returns whether it is a persistent outlier. */
    private static boolean countTowardsDemotion(History history, boolean isOutlier) {
        history.outlierBits = (history.outlierBits << 1 | (isOutlier ? 1 : 0)) & ((1L << LONG_WINDOW_TICKS) - 1);
        if (++history.normalTicks >= FORGET_TICKS) {
            history.normalTicks = 0;
            history.demotionCount = Math.max(0, history.demotionCount - 1);
        }
        return isOutlier
                && (Long.numberOfTrailingZeros(~history.outlierBits) >= CONSECUTIVE_TICKS
                        || 2 * Long.bitCount(history.outlierBits) >= LONG_WINDOW_TICKS);
    }

    /** Records a tick of a demoted broker, and returns whether its demotion ends. */
    private static boolean countTowardsReturn(History history, boolean isOutlier) {
        history.normalTicks = Math.max(0, history.normalTicks + (isOutlier ? -OUTLIER_PENALTY_TICKS : 1));
        if (history.normalTicks < RETURN_TICKS << history.demotionCount) {
            return false;
        }
        history.demotionCount = Math.min(history.demotionCount + 1, MAX_DOUBLINGS);
        history.normalTicks = 0;
        history.outlierBits = 0;
        return true;
    }

    private static boolean isSameRack(BrokerRegistration first, BrokerRegistration second) {
        return first.rack() != null && first.rack().equals(second.rack());
    }
}
