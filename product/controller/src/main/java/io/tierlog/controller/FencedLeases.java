package io.tierlog.controller;

import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Bounds the time for which fenced brokers may still serve clients. A broker's lease is renewed by the controller, or by a majority of the
 * brokers whose images do not show it as fenced. Serves one leadership, and is owned by the controller's loop.
 */
final class FencedLeases {
    /** The addition covers the different rates of two clocks. */
    private static final long LEASE_NANOS =
            ControllerRequest.LEASE_DURATION.plus(Duration.ofMillis(200)).toNanos();

    private static final long UNBOUNDED = Long.MAX_VALUE;

    /**
     * @param round the round of {@link PropagationBarrier} that includes the fencing
     * @param expiryNanos a running time, or {@link #UNBOUNDED} while the broker may be able to renew its lease
     * @param voterIds the brokers that were not drained at the fencing. The holder does not count those that are added later
     */
    private record Lease(long round, long expiryNanos, List<Integer> voterIds) {}

    private final FailureDetector detector;
    private final RunningClock runningClock;

    /** Has each fenced broker, unless it has stopped gracefully or has not started since a restore. */
    private final Map<Integer, Lease> leasesByBrokerId = new TreeMap<>();

    FencedLeases(FailureDetector detector, RunningClock runningClock) {
        this.detector = detector;
        this.runningClock = runningClock;
    }

    /** Called with each image that changes a broker, and with the first one. {@code round} includes {@code image}. */
    void updateBrokers(MetadataImage image, long round) {
        List<Integer> fencedIds = image.brokers().values().stream()
                .filter(broker -> broker.status() == BrokerRegistration.Status.FENCED
                        && !broker.awaitsRegistration()
                        && !detector.hasStoppedGracefully(broker.brokerId()))
                .map(BrokerRegistration::brokerId)
                .toList();
        leasesByBrokerId.keySet().retainAll(fencedIds);
        List<Integer> voterIds = image.listAssignableBrokers().stream()
                .map(BrokerRegistration::brokerId)
                .toList();
        fencedIds.forEach(brokerId -> leasesByBrokerId.putIfAbsent(brokerId, new Lease(round, UNBOUNDED, voterIds)));
    }

    /** Bounds the leases that cannot be renewed, now that every broker that is not fenced has confirmed {@code confirmedRound}. */
    void recordConfirmation(MetadataImage image, long confirmedRound) {
        leasesByBrokerId.replaceAll((brokerId, lease) -> lease.expiryNanos() == UNBOUNDED
                        && lease.round() <= confirmedRound
                        && !mayReachMajority(image, brokerId, lease.voterIds())
                ? new Lease(lease.round(), runningClock.getRunningNanos() + LEASE_NANOS, lease.voterIds())
                : lease);
    }

    boolean hasFencedBroker() {
        return !leasesByBrokerId.isEmpty();
    }

    /** Returns the brokers that have not confirmed {@code round}, and may have a valid lease. */
    List<Integer> listStaleBrokers(MetadataImage image, long round) {
        return image.brokers().values().stream()
                .filter(broker -> getAppliedRound(broker.brokerId()) < round && mayHaveLease(broker))
                .map(BrokerRegistration::brokerId)
                .toList();
    }

    private boolean mayHaveLease(BrokerRegistration broker) {
        Lease lease = leasesByBrokerId.get(broker.brokerId());
        return lease == null
                ? broker.status() != BrokerRegistration.Status.FENCED
                : lease.expiryNanos() > runningClock.getRunningNanos();
    }

    private long getAppliedRound(int brokerId) {
        BrokerSession session = detector.findSession(brokerId);
        return session == null ? 0 : session.getConfirmedRound();
    }

    /** Only fenced brokers can lack the fencing of {@code brokerId}, and it asks none whose fencing it has applied. */
    private boolean mayReachMajority(MetadataImage image, int brokerId, List<Integer> voterIds) {
        long appliedRound = getAppliedRound(brokerId);
        List<BrokerRegistration> voters = image.listAssignableBrokers().stream()
                .filter(broker -> voterIds.contains(broker.brokerId()))
                .toList();
        long confirmingCount = voters.stream()
                .map(voter -> leasesByBrokerId.get(voter.brokerId()))
                .filter(lease -> lease != null && lease.round() > appliedRound)
                .count();
        return 2 * confirmingCount > voters.size();
    }
}
