package io.tierlog.controller.raft;

import io.tierlog.controller.consensus.ConsensusLog;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.runtime.system.FileSystemDisk;
import io.tierlog.runtime.system.SystemEnvironment;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** One real Ratis member in this JVM, whose state is the list of its entries. */
final class RaftTestNode implements ConsensusLog.StateMachine {
    final RaftConfig config;
    final List<String> entries = new CopyOnWriteArrayList<>();
    final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    volatile String lineage = "";

    /** Delays every Raft call and report of this node, since each of them reads the lineage. */
    volatile Duration callDelay = Duration.ZERO;

    /** Selects, by the name of a {@link RatisTransport} method, the outgoing calls that wait for {@link #releaseCalls}. */
    volatile Predicate<String> holdCondition = _ -> false;

    volatile boolean hasHeldCall;
    final AtomicInteger capturedSnapshotCount = new AtomicInteger();

    /** The encoding of a snapshot waits for this. */
    volatile CompletableFuture<Void> snapshotPermission = CompletableFuture.completedFuture(null);

    private final CompletableFuture<Void> callPermission = new CompletableFuture<>();
    private volatile long leaderTerm = ConsensusLog.NOT_LEADER;
    private SystemEnvironment system;
    private RatisConsensusLog log;

    RaftTestNode(RaftConfig config) {
        this.config = config;
    }

    void format() throws IOException {
        RatisConsensusLog.formatMember(new FileSystemDisk(), config);
    }

    void start() throws IOException {
        system = SystemEnvironment.create(fatalErrors::add);
        log = new RatisConsensusLog(system.getEnvironment(), config);
        log.start(this);
    }

    void releaseCalls() {
        callPermission.complete(null);
    }

    void stop() throws IOException {
        if (log != null) {
            log.close();
            system.close();
            log = null;
            leaderTerm = ConsensusLog.NOT_LEADER;
        }
    }

    RatisConsensusLog getLog() {
        return log;
    }

    boolean isLeader() {
        return leaderTerm != ConsensusLog.NOT_LEADER;
    }

    void eraseDisk() throws IOException {
        FileUtils.deleteFully(config.dataDirectory());
    }

    void copyDiskTo(Path target) throws IOException {
        copyTree(config.dataDirectory(), target);
    }

    void restoreDiskFrom(Path source) throws IOException {
        eraseDisk();
        copyTree(source, config.dataDirectory());
    }

    @Override
    public boolean applyEntry(MetadataPosition position, byte[] entry) {
        return entries.add(new String(entry, StandardCharsets.UTF_8));
    }

    @Override
    public Supplier<byte[]> captureSnapshot() {
        byte[] snapshot = String.join("\n", entries).getBytes(StandardCharsets.UTF_8);
        capturedSnapshotCount.incrementAndGet();
        return () -> {
            snapshotPermission.join();
            return snapshot;
        };
    }

    @Override
    public void restoreSnapshot(byte[] snapshot) {
        entries.clear();
        if (snapshot != null) {
            entries.addAll(new String(snapshot, StandardCharsets.UTF_8).lines().toList());
        }
    }

    @Override
    public String getLineage() {
        LockSupport.parkNanos(callDelay.toNanos());
        if (!callPermission.isDone()
                && StackWalker.getInstance()
                        .walk(frames ->
                                frames.anyMatch(frame -> frame.getClassName().equals(RatisTransport.class.getName())
                                        && holdCondition.test(frame.getMethodName())))) {
            hasHeldCall = true;
            callPermission.join();
        }
        return lineage;
    }

    @Override
    public void onLeadershipChanged(long term) {
        leaderTerm = term;
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
