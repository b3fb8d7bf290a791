package io.tierlog.simulation.consensus;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.controller.consensus.ConsensusLog;
import io.tierlog.metadata.NodeRelease;
import io.tierlog.simulatedio.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One process's view of a {@link SimulatedQuorum}. It acts on an event loop of that process, so it pauses and terminates with it. */
final class SimulatedConsensusLog implements ConsensusLog {
    private final SimulatedQuorum quorum;
    private final SimulatedNode node;
    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final Map<Long, CompletableFuture<Boolean>> resultsByIndex = new HashMap<>();
    private @Nullable StateMachine stateMachine;

    /** The number of entries that have been queued on the loop; -1 before the first snapshot. */
    private int deliveredCount = -1;

    private long reportedTerm = NOT_LEADER;

    SimulatedConsensusLog(SimulatedQuorum quorum, SimulatedNode node) {
        this.quorum = quorum;
        this.node = node;
        this.environment = node.getEnvironment();
        this.loop = environment.threads().createEventLoop("consensus");
    }

    @Override
    public void start(StateMachine newStateMachine) {
        stateMachine = newStateMachine;
    }

    @Override
    public CompletableFuture<Boolean> appendEntry(byte[] entry) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        quorum.appendEntry(this, entry, result);
        return result;
    }

    @Override
    public void requestLeadershipTransfer() {
        quorum.transferLeadership(this);
    }

    @Override
    public CompletableFuture<List<NodeRelease>> fetchReleases() {
        return CompletableFuture.completedFuture(quorum.listReleases(this));
    }

    SimulatedNode getNode() {
        return node;
    }

    boolean isResponsive() {
        return stateMachine != null
                && node.isRunning()
                && !node.isPaused()
                && node.getEnvironment().equals(environment);
    }

    /** Completes {@code result} when this member applies the entry at {@code index}. */
    void expectEntry(long index, CompletableFuture<Boolean> result) {
        resultsByIndex.put(index, result);
    }

    void failAppend(CompletableFuture<Boolean> result, Duration delay) {
        loop.execute(() -> loop.schedule(
                delay,
                () -> result.completeExceptionally(new TimeoutException("The outcome of the append is unknown"))));
    }

    /** Queues the entries that this member lacks, after the quorum's snapshot if it is behind that. */
    void deliverEntries() {
        StateMachine target = Objects.requireNonNull(stateMachine);
        SimulatedQuorum.Snapshot snapshot = quorum.getSnapshot();
        if (deliveredCount < snapshot.entryCount()) {
            deliveredCount = snapshot.entryCount();
            runOnLoop(() -> target.restoreSnapshot(snapshot.content()));
        }
        while (deliveredCount < quorum.getEntries().size()) {
            SimulatedQuorum.CommittedEntry entry = quorum.getEntries().get(deliveredCount++);
            int entryCount = deliveredCount;
            runOnLoop(() -> {
                boolean accepted = target.applyEntry(entry.position(), entry.content());
                quorum.offerSnapshot(entryCount, () -> target.captureSnapshot().get());
                CompletableFuture<Boolean> result =
                        resultsByIndex.remove(entry.position().index());
                if (result != null) {
                    result.complete(accepted);
                }
            });
        }
    }

    void reportLeadership(long term) {
        reportedTerm = term;
        loop.execute(() -> Objects.requireNonNull(stateMachine).onLeadershipChanged(term));
    }

    /** Reports the end of the leadership in {@code term}, unless this member has been elected again. */
    void reportDeposition(long term) {
        if (reportedTerm == term) {
            reportLeadership(NOT_LEADER);
        }
    }

    private interface StateMachineCall {
        void run() throws IOException;
    }

    private void runOnLoop(StateMachineCall call) {
        loop.execute(() -> {
            try {
                call.run();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
