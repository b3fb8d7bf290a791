package io.tierlog.controller.raft;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Passes incoming calls to a Ratis server one at a time. Ratis writes entries after it has released its lock, so a concurrent
 * vote would miss them (RATIS-2644), and a concurrent snapshot would drop them (RATIS-2902). On a stalled disk, this also keeps
 * calls from taking all threads of the Raft port. Thread-safe.
 */
final class GuardedServer implements RaftServerProtocol {
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SYNC_CHECK_INTERVAL = Duration.ofMillis(1);

    private final RaftServerProtocol server;
    private final LongSupplier syncedIndexSupplier;
    private final ReentrantLock lock = new ReentrantLock(true);

    GuardedServer(RaftServerProtocol server, LongSupplier syncedIndexSupplier) {
        this.server = server;
        this.syncedIndexSupplier = syncedIndexSupplier;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        return callExclusively(() -> server.requestVote(request));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return callExclusively(() -> {
            AppendEntriesReplyProto reply = server.appendEntries(limitCommitIndex(request));
            if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS && request.getEntriesCount() > 0) {
                waitForSync(reply.getMatchIndex());
            }
            return reply;
        });
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return callExclusively(() -> server.installSnapshot(request));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return callExclusively(() -> server.startLeaderElection(request));
    }

    /** Without a previous entry, Ratis commits one entry more than the request has compared: index 0 for a heartbeat. */
    private static AppendEntriesRequestProto limitCommitIndex(AppendEntriesRequestProto request) {
        if (request.hasPreviousLog()) {
            return request;
        }
        long lastIndex = request.getEntriesCount() == 0
                ? -1
                : request.getEntriesList().getLast().getIndex();
        return request.toBuilder()
                .setLeaderCommit(Math.min(request.getLeaderCommit(), lastIndex))
                .build();
    }

    /** Ratis acknowledges index 0, and entries that replace truncated ones, before their sync (RATIS-2906). */
    private void waitForSync(long index) throws IOException {
        long startNanos = System.nanoTime();
        while (syncedIndexSupplier.getAsLong() < index) {
            if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
                throw new PeerCallException("it has not synced the entry at index=" + index);
            }
            Delays.sleepBeforeRetry(SYNC_CHECK_INTERVAL);
        }
    }

    private <R> R callExclusively(CheckedSupplier<R, IOException> call) throws IOException {
        try {
            if (!lock.tryLock(WAIT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
                throw new PeerCallException("it has not completed an earlier Raft call");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while waiting for an earlier Raft call");
        }
        try {
            return call.get();
        } finally {
            lock.unlock();
        }
    }
}
