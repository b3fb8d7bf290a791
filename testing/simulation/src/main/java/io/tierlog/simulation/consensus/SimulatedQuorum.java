package io.tierlog.simulation.consensus;

import io.tierlog.common.config.NodeConfig;
import io.tierlog.controller.consensus.ConsensusLog;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.NodeRelease;
import io.tierlog.simulatedio.SimulatedNetwork;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A trusted consensus log for simulated controllers. It never loses or reorders a committed entry, but it changes leaders,
 * notifies replaced leaders after a delay, stalls without a majority, and hides the outcome of appends. It follows
 * the crashes, pauses and network partitions of its nodes; it does not use their disks.
 */
public final class SimulatedQuorum {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final int ELECTION_TIMEOUT_TICKS = 3;
    private static final int SNAPSHOT_INTERVAL_ENTRIES = 32;
    private static final Duration UNKNOWN_OUTCOME_DELAY = Duration.ofMillis(500);

    record CommittedEntry(MetadataPosition position, byte[] content) {}

    /** The state after {@code entryCount} entries; {@code content} is null for the empty state. */
    record Snapshot(int entryCount, byte @Nullable [] content) {}

    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<SimulatedNode> nodes;
    private final Map<String, SimulatedConsensusLog> membersByNodeName = new LinkedHashMap<>();
    private final List<CommittedEntry> entries = new ArrayList<>();
    private final Snapshot initialSnapshot;
    private Snapshot snapshot;
    private @Nullable SimulatedConsensusLog leader;
    private long term;
    private long lastIndex;
    private int leaderlessTickCount = ELECTION_TIMEOUT_TICKS;
    private boolean available = true;
    private boolean electionsEnabled = true;
    private double unknownOutcomeProbability;

    /** Creates the quorum of a new cluster, whose voters are {@code nodes}. */
    public SimulatedQuorum(Simulation simulation, List<SimulatedNode> nodes) {
        this(simulation, nodes, null);
    }

    /** Creates a quorum that starts from {@link Controller#encodeInitialSnapshot}, as after a restore. */
    public SimulatedQuorum(Simulation simulation, List<SimulatedNode> nodes, byte @Nullable [] initialSnapshot) {
        this.simulation = simulation;
        this.random = new SplittableRandom(simulation.getRandom().nextLong());
        this.nodes = List.copyOf(nodes);
        this.initialSnapshot = new Snapshot(0, initialSnapshot);
        this.snapshot = this.initialSnapshot;
        simulation.schedule(TICK_INTERVAL, this::handleTick);
    }

    /** Returns the log for the process that now runs on {@code node}. Call it after each start of the node. */
    public ConsensusLog createLog(SimulatedNode node) {
        SimulatedConsensusLog member = new SimulatedConsensusLog(this, node);
        membersByNodeName.put(node.getName(), member);
        return member;
    }

    /** Returns the node that can commit entries, as far as the quorum has noticed failures, or null. */
    public @Nullable SimulatedNode getLeader() {
        return leader == null ? null : leader.getNode();
    }

    /** Without availability nothing commits and no leader is elected, whatever the state of the nodes. */
    public void setAvailable(boolean isAvailable) {
        available = isAvailable;
    }

    /** Without automatic elections, a leader keeps its term through pauses and partitions. */
    public void setElectionsEnabled(boolean enabled) {
        electionsEnabled = enabled;
    }

    /** Keeps the first {@code entryCount} entries, as if all controllers returned with old disks. They must be stopped. */
    public void discardEntriesAfter(int entryCount) {
        entries.subList(entryCount, entries.size()).clear();
        snapshot = initialSnapshot;
        leader = null;
        MetadataPosition lastPosition = entries.isEmpty()
                ? new MetadataPosition(0, 0)
                : entries.getLast().position();
        term = lastPosition.term();
        lastIndex = lastPosition.index();
    }

    /** Sets how often an append fails although it has been committed, or is committed later. */
    public void setUnknownOutcomeProbability(double probability) {
        unknownOutcomeProbability = probability;
    }

    /** Elects a random member at once. The former leader is notified within two seconds. */
    public void changeLeader() {
        removeLeader();
        electLeader(membersByNodeName.values().stream()
                .filter(this::reachesMajority)
                .toList());
    }

    void transferLeadership(SimulatedConsensusLog requester) {
        List<SimulatedConsensusLog> successors = membersByNodeName.values().stream()
                .filter(member -> !member.equals(requester) && areConnected(requester, member))
                .filter(this::reachesMajority)
                .toList();
        if (requester.equals(leader) && !successors.isEmpty()) {
            removeLeader();
            electLeader(successors);
        }
    }

    /** The node ids count from 1. */
    List<NodeRelease> listReleases(SimulatedConsensusLog requester) {
        List<NodeRelease> releases = new ArrayList<>();
        for (SimulatedNode node : nodes) {
            SimulatedConsensusLog member = membersByNodeName.get(node.getName());
            releases.add(new NodeRelease(
                    NodeConfig.Role.CONTROLLER,
                    releases.size() + 1,
                    member != null && areConnected(requester, member)
                            ? node.getEnvironment().release()
                            : null));
        }
        return releases;
    }

    private void electLeader(List<SimulatedConsensusLog> candidates) {
        if (!candidates.isEmpty()) {
            SimulatedConsensusLog winner = candidates.get(random.nextInt(candidates.size()));
            leader = winner;
            leaderlessTickCount = 0;
            winner.deliverEntries();
            winner.reportLeadership(++term);
        }
    }

    Snapshot getSnapshot() {
        return snapshot;
    }

    List<CommittedEntry> getEntries() {
        return entries;
    }

    /** Offers the state after {@code entryCount} entries as the snapshot from which later members start. */
    void offerSnapshot(int entryCount, Supplier<byte[]> content) {
        if (entryCount - snapshot.entryCount() >= SNAPSHOT_INTERVAL_ENTRIES) {
            snapshot = new Snapshot(entryCount, content.get());
        }
    }

    void appendEntry(SimulatedConsensusLog proposer, byte[] content, CompletableFuture<Boolean> result) {
        boolean isHidden = random.nextDouble() < unknownOutcomeProbability;
        boolean isLost = isHidden && random.nextInt(3) == 0;
        if (isHidden) {
            proposer.failAppend(result, drawDelay(Duration.ofMillis(50)));
        }
        simulation.schedule(drawDelay(isHidden ? Duration.ofMillis(150) : Duration.ofMillis(5)), () -> {
            if (!proposer.equals(leader) || isLost || !canCommit(proposer)) {
                proposer.failAppend(result, drawDelay(UNKNOWN_OUTCOME_DELAY));
                return;
            }
            // Ratis puts entries of its own between those of the state machine.
            lastIndex += 1 + random.nextInt(2);
            if (!isHidden) {
                proposer.expectEntry(lastIndex, result);
            }
            entries.add(new CommittedEntry(new MetadataPosition(term, lastIndex), content));
            replicateEntries();
        });
    }

    private void handleTick() {
        simulation.schedule(TICK_INTERVAL, this::handleTick);
        if (leader != null && reachesMajority(leader)) {
            leaderlessTickCount = 0;
            replicateEntries();
        } else if (electionsEnabled && ++leaderlessTickCount > ELECTION_TIMEOUT_TICKS && random.nextBoolean()) {
            changeLeader();
        }
    }

    private void removeLeader() {
        SimulatedConsensusLog formerLeader = leader;
        long formerTerm = term;
        leader = null;
        if (formerLeader != null) {
            simulation.schedule(drawDelay(Duration.ofSeconds(2)), () -> formerLeader.reportDeposition(formerTerm));
        }
    }

    private void replicateEntries() {
        SimulatedConsensusLog source = Objects.requireNonNull(leader);
        membersByNodeName.values().stream()
                .filter(member -> member.equals(source) || areConnected(source, member))
                .forEach(SimulatedConsensusLog::deliverEntries);
    }

    /** An entry that has left its leader commits even if the leader has stopped since. */
    private boolean canCommit(SimulatedConsensusLog proposer) {
        long followerCount = membersByNodeName.values().stream()
                .filter(member -> !member.equals(proposer) && areConnected(proposer, member))
                .count();
        return available && followerCount + 1 > nodes.size() / 2;
    }

    private boolean reachesMajority(SimulatedConsensusLog member) {
        return member.isResponsive() && canCommit(member);
    }

    private boolean areConnected(SimulatedConsensusLog source, SimulatedConsensusLog target) {
        SimulatedNetwork network = simulation.getNetwork();
        return target.isResponsive()
                && !network.isBlocked(source.getNode(), target.getNode())
                && !network.isBlocked(target.getNode(), source.getNode());
    }

    private Duration drawDelay(Duration maximum) {
        return Duration.ofNanos(1 + random.nextLong(maximum.toNanos()));
    }
}
