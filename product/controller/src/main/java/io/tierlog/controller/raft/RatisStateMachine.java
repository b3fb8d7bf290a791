package io.tierlog.controller.raft;

import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import io.tierlog.controller.consensus.ConsensusLog;
import io.tierlog.metadata.MetadataPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Adapts a {@link ConsensusLog.StateMachine} to Ratis, and keeps its snapshots in files. */
final class RatisStateMachine extends BaseStateMachine {
    /** The reply to an entry that was accepted. */
    static final Message ACCEPTED = Message.valueOf("accepted");

    /** The position at which the initial snapshot of a restored cluster is installed. */
    private static final TermIndex INITIAL_SNAPSHOT_POSITION = TermIndex.valueOf(1, 0);

    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final ConsensusLog.StateMachine delegate;
    private final Disk disk;
    private final Path initialSnapshotPath;
    private final int maxSnapshotLagEntries;
    private final Runnable roleChangeListener;
    private final Consumer<RaftConfiguration> configurationListener;
    private final Consumer<Throwable> failureHandler;
    private volatile @Nullable Path receiveDirectory;
    private volatile @Nullable VoterFile voterFile;
    private volatile @Nullable PendingSnapshot pendingSnapshot;
    private volatile long damagedSnapshotIndex = RaftLog.INVALID_LOG_INDEX;

    /** {@code configurationListener} receives the stored configuration, before Ratis starts its election timer. */
    RatisStateMachine(
            ConsensusLog.StateMachine delegate,
            Disk disk,
            Path initialSnapshotPath,
            int maxSnapshotLagEntries,
            Runnable roleChangeListener,
            Consumer<RaftConfiguration> configurationListener,
            Consumer<Throwable> failureHandler) {
        this.configurationListener = configurationListener;
        this.delegate = delegate;
        this.disk = disk;
        this.initialSnapshotPath = initialSnapshotPath;
        this.maxSnapshotLagEntries = maxSnapshotLagEntries;
        this.roleChangeListener = roleChangeListener;
        this.failureHandler = failureHandler;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        // An interrupted installation leaves received files, and may leave no snapshot directory.
        receiveDirectory = raftStorage.getStorageDir().getTmpDir().toPath();
        FileUtils.deleteFully(receiveDirectory);
        disk.createDirectories(raftStorage.getStorageDir().getStateMachineDir().toPath());
        storage.init(raftStorage);
        voterFile =
                new VoterFile(disk, raftStorage.getStorageDir().getCurrentDir().toPath());
        voterFile.verifyFile();
        if (disk.exists(initialSnapshotPath)) {
            if (storage.getLatestSnapshot() == null) {
                byte[] content = disk.readFile(initialSnapshotPath);
                startSnapshot(INITIAL_SNAPSHOT_POSITION, () -> content).publishSnapshot(storage);
            }
            disk.delete(initialSnapshotPath);
        }
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
        SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
        configurationListener.accept(StoredLog.recoverLog(
                disk,
                raftStorage,
                snapshot == null ? null : snapshot.getTermIndex(),
                server.getDivision(groupId).getRaftConf()));
    }

    /** Throws unless the snapshot at {@code index} is the latest one and matches its digest. */
    void verifySnapshot(long index) throws IOException {
        SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
        if (snapshot == null || snapshot.getIndex() != index || index == damagedSnapshotIndex) {
            throw new PeerCallException("The snapshot at index=%d is being replaced".formatted(index));
        }
        try {
            FileInfo file = snapshot.getFile();
            if (!MD5FileUtil.computeMd5ForFile(file.getPath().toFile()).equals(file.getFileDigest())) {
                throw new CorruptDataException("The snapshot %s does not match its digest".formatted(file.getPath()));
            }
        } catch (IOException e) {
            if (!Thread.currentThread().isInterrupted()) {
                damagedSnapshotIndex = index;
            }
            throw e;
        }
    }

    /** Returns whether the latest snapshot has failed {@link #verifySnapshot}, or its file is missing. */
    boolean isSnapshotDamaged() throws IOException {
        SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
        if (snapshot != null && !disk.exists(snapshot.getFile().getPath())) {
            damagedSnapshotIndex = snapshot.getIndex();
        }
        return snapshot != null && snapshot.getIndex() == damagedSnapshotIndex;
    }

    /** Ratis calls this after the last chunk of the leader's snapshot, before that replaces the snapshots and the log. */
    @Override
    public void pause() {
        syncReceivedSnapshots();
        if (getLifeCycleState() == LifeCycle.State.RUNNING) {
            getLifeCycle().transition(LifeCycle.State.PAUSING);
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public void reinitialize() throws IOException {
        discardPendingSnapshot();
        try {
            getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
        } catch (IOException | RuntimeException e) {
            failureHandler.accept(e);
            throw e;
        }
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        boolean accepted;
        try {
            accepted = delegate.applyEntry(
                    new MetadataPosition(entry.getTerm(), entry.getIndex()),
                    entry.getStateMachineLogEntry().getLogData().toByteArray());
        } catch (IOException | RuntimeException e) {
            failureHandler.accept(e);
            throw new IllegalStateException("Cannot apply the metadata entry at index=" + entry.getIndex(), e);
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(accepted ? ACCEPTED : Message.EMPTY);
    }

    /**
     * Ratis calls this on the thread that applies entries, after each batch of them until it returns an index. It waits
     * for the file only after {@code maxSnapshotLagEntries} further entries, which bounds the length of the log, or
     * if the file replaces a damaged one.
     */
    @Override
    public long takeSnapshot() throws IOException {
        TermIndex position = getLastAppliedTermIndex();
        PendingSnapshot snapshot = pendingSnapshot;
        if (snapshot == null) {
            snapshot = startSnapshot(position, delegate.captureSnapshot());
            pendingSnapshot = snapshot;
        }
        if (!snapshot.isDone()
                && position.getIndex() - snapshot.getIndex() < maxSnapshotLagEntries
                && !isSnapshotDamaged()) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        try {
            snapshot.publishSnapshot(storage);
        } finally {
            pendingSnapshot = null;
        }
        return snapshot.getIndex();
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        try {
            Objects.requireNonNull(voterFile).updateCopy();
        } catch (IOException e) {
            failureHandler.accept(e);
        }
    }

    @Override
    public void notifyLeaderReady() {
        roleChangeListener.run();
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
        roleChangeListener.run();
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        failureHandler.accept(new IOException("Cannot write the metadata log", cause));
    }

    /** Ratis closes a member by itself in several cases, and this is the only call that all of them make. */
    @Override
    public void close() {
        discardPendingSnapshot();
        failureHandler.accept(new IllegalStateException(
                "This controller has left the quorum: it was removed, or its metadata log failed"));
    }

    /** Ratis acknowledges a received snapshot without a sync. It keeps each in a subdirectory of its own. */
    private void syncReceivedSnapshots() {
        Path parent = Objects.requireNonNull(receiveDirectory);
        try {
            for (String directoryName : disk.listDirectory(parent)) {
                Path directory = parent.resolve(directoryName);
                for (String fileName : disk.listDirectory(directory)) {
                    try (DiskFile file = disk.openFile(directory.resolve(fileName), Disk.Mode.WRITE)) {
                        file.sync();
                    }
                }
                disk.syncDirectory(directory);
            }
        } catch (IOException e) {
            failureHandler.accept(e);
            throw new UncheckedIOException("Cannot sync the received snapshot in " + parent, e);
        }
    }

    private PendingSnapshot startSnapshot(TermIndex position, Supplier<byte[]> encoder) {
        return new PendingSnapshot(disk, initialSnapshotPath.resolveSibling("next-snapshot"), position, encoder);
    }

    private void discardPendingSnapshot() {
        PendingSnapshot snapshot = pendingSnapshot;
        if (snapshot != null) {
            snapshot.waitUntilDone();
            pendingSnapshot = null;
        }
    }

    private void loadSnapshot() throws IOException {
        SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
        if (snapshot == null) {
            delegate.restoreSnapshot(null);
            return;
        }
        Path path = snapshot.getFile().getPath();
        // A snapshot from the leader replaces the whole directory, and Ratis syncs neither directory.
        Path directory = Objects.requireNonNull(path.getParent());
        disk.syncDirectory(directory);
        disk.syncDirectory(Objects.requireNonNull(directory.getParent()));
        delegate.restoreSnapshot(disk.readFile(path));
        setLastAppliedTermIndex(snapshot.getTermIndex());
    }
}
